package waves.agent.hypervisor;

import java.io.Closeable;
import java.io.IOException;
import java.nio.channels.ReadableByteChannel;
import java.nio.channels.WritableByteChannel;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Supplier;
import waves.agent.compression.Codec;
import waves.agent.compression.ZstdCodec;

/**
 * One host's hypervisor. It fences nothing: told to, it runs two copies of a VM.
 *
 * <p>Every call blocks until it has taken effect. Calls come from many threads. The commands for
 * one VM come one at a time, but {@link #sampleDirtyBytes} and {@link #awaitFullState} run beside
 * them and must hold up nothing. An {@link IOException} means that the call was refused or its
 * outcome is unknown; the agent then asks for {@link #guests} again.
 *
 * <p>An order may be days old, and a name is no proof of a copy. So what takes an attempt's number
 * acts only on a copy that the attempt {@linkplain #owns owns}, and checks that itself.
 *
 * <p>A migration stream is a blocking channel, and closing it wakes a thread that waits on it. A
 * driver should buffer little: what it holds at the stop lengthens the pause.
 */
public interface Hypervisor extends Closeable {
  /** Every copy of a VM on this host. */
  List<Guest> guests() throws IOException;

  /**
   * Waits until a guest has started or ended, and returns the names of all. It is only a hint that
   * they should be listed, and runs all the time, so it must cost little.
   */
  default Set<String> awaitGuestsOtherThan(Set<String> known) throws IOException {
    return Glances.untilOtherThan(known, () -> known);
  }

  /** One VM's copy. A switchover waits for this, so it should wait for no other guest. */
  default Optional<Guest> guest(String vm) throws IOException {
    return guests().stream().filter(guest -> guest.vm().equals(vm)).findAny();
  }

  /**
   * A running guest's MAC addresses, and its IP addresses if they are known, to match flow samples
   * to it. It is asked at each listing.
   */
  default List<String> addresses(String vm) throws IOException {
    return List.of();
  }

  /** Watches a running guest for a while, and returns how many distinct bytes it wrote. */
  long sampleDirtyBytes(String vm, double windowS) throws IOException;

  /**
   * Some of a running guest's memory, to judge how far it compresses: runs of pages drawn evenly
   * over all of it, less the empty ones. It runs beside other commands, and never stops the guest.
   *
   * @return nothing, from a driver that cannot read a guest's memory
   */
  default Optional<byte[]> samplePages(String vm, int mostBytes) throws IOException {
    return Optional.empty();
  }

  /** Makes what compresses the VM's stream. Only a stand-in has a reason to change it. */
  default Supplier<Codec> codecs(String vm) {
    return ZstdCodec::new;
  }

  /**
   * The running guests, by what each needs of a destination, such as a CPU, in the driver's terms.
   */
  default Map<String, List<String>> guestsByCpu() throws IOException {
    return Map.of();
  }

  /** Why this host cannot give a guest what it needs so, if it cannot. */
  default Optional<String> cpuObjection(String cpu) throws IOException {
    return Optional.empty();
  }

  /** Present if every copy must begin with one. */
  default Optional<Handshake> handshake() {
    return Optional.empty();
  }

  /**
   * Says that an attempt has begun, whose destination may now open the VM's disks. A driver with no
   * {@link #handshake} learns only so from when they must stay as they are.
   */
  default void expectSending(String vm, long attempt) throws IOException {}

  /** Says that the VM's next sending will need a throttle, for a driver that must know ahead. */
  default void expectThrottle(String vm) {}

  /**
   * Starts pre-copy. It is held: rounds go on, as fast as the stream is read, until {@link
   * #stopAndFinish}. If the stream is closed early the sending ends, as by {@link #cancel}.
   *
   * @param attempt which {@linkplain #owns owns} the copy from now on
   * @return the stream, which ends after the final copy
   */
  ReadableByteChannel startSending(String vm, long attempt) throws IOException;

  /** How far the VM's sending has come. */
  Progress progress(String vm) throws IOException;

  /**
   * Once it could send what it knows of in this time, the VM's sending keeps looking for dirty
   * pages. It is 0 for one that looks only between rounds.
   */
  default double sweepS(String vm) throws IOException {
    return 0;
  }

  /**
   * Slows a guest that is being sent, until this is called with 0 or the sending ends. A driver may
   * refuse a throttle that it was not told to {@linkplain #expectThrottle expect}.
   */
  void throttle(String vm, double percent) throws IOException;

  /** Stops the guest, and lets the stream run to its end. Returns once the guest is stopped. */
  void stopAndFinish(String vm) throws IOException;

  /** Ends the VM's sending and its throttle, if any. A stopped guest stays stopped. */
  void cancel(String vm) throws IOException;

  /**
   * Makes an empty copy of a VM, which stays stopped until {@link #resume}. Refused if the host
   * already has a copy.
   *
   * @param attempt which {@linkplain #owns owns} the copy from now on
   * @param memoryBytes without its {@linkplain Guest#pluggedBytes plugged} memory
   * @return takes the stream, which marks its own end
   */
  WritableByteChannel startReceiving(String vm, long attempt, long memoryBytes) throws IOException;

  /**
   * Returns once the VM's whole state has arrived and been checked. Throws if the state is wrong,
   * the stream is closed first, or the copy is destroyed.
   */
  void awaitFullState(String vm) throws IOException;

  /**
   * Whether the VM's copy here is the very one that the attempt sent from or received into, even if
   * an earlier agent began that. A guest that has been booted since is not, whatever its name or
   * UUID, and nor is one that anything else has since begun to migrate.
   */
  boolean owns(String vm, long attempt) throws IOException;

  /**
   * Undoes the attempt's stop: runs the copy that it stopped here, or fully received. It does
   * nothing to a copy that the attempt never stopped, or that has run since, even if somebody has
   * paused that. It never runs a guest whose disks do not work, however often it is called.
   *
   * @throws ResumeRefusedException if this call has certainly not run it, and never will
   * @throws ForeignCopyException if there is a copy, and the attempt does not own it
   * @throws IOException if there is none, or the outcome is unknown
   */
  void resume(String vm, long attempt) throws IOException;

  /**
   * Stops the attempt's copy, which runs though the log has the VM elsewhere. This counts as the
   * attempt's stop.
   *
   * @throws ForeignCopyException if there is a copy, and the attempt does not own it
   */
  void pause(String vm, long attempt) throws IOException;

  /**
   * Whether it can prove that the copy which it received in that attempt has never run, and that no
   * order to run it is under way, from any agent. A hypervisor that drops such copies by itself
   * must keep this proof.
   */
  default boolean neverResumed(String vm, long attempt) throws IOException {
    return false;
  }

  /** When a guest last stopped or resumed here, if the hypervisor times that itself. */
  default Optional<Instant> turnedAt(String vm) {
    return Optional.empty();
  }

  /**
   * Discards the attempt's copy. With no copy of the VM here, it succeeds.
   *
   * @throws ForeignCopyException if the copy runs, or the attempt does not own it
   */
  void destroy(String vm, long attempt) throws IOException;

  /**
   * Brings all else that the attempt changed here into line with its outcome, and forgets it. This
   * follows the resume or the destroy, comes even if the guest is absent or foreign, and is
   * repeated until it succeeds. It may come again after that, or for an attempt that never began
   * here.
   */
  default void settle(String vm, long attempt, Ending ending) throws IOException {}

  /**
   * By VM, the attempts that it has received and not been told to {@link #settle}. The log is done
   * with a destination just before it can be told {@link Ending#ARRIVED}, so a new agent asks.
   */
  default Map<String, Long> unsettledArrivals() throws IOException {
    return Map.of();
  }

  /**
   * Whether it still keeps this host from starting the VM by itself. {@link #settle} leaves it so
   * if the attempt's own copy is gone, since the guest may have been booted elsewhere.
   */
  default boolean withholdsAutostart(String vm) throws IOException {
    return false;
  }

  /** By VM, the attempts that have turned off the autostart of a guest that is still here. */
  default Map<String, Long> owedAutostarts() throws IOException {
    return Map.of();
  }

  /** For one of those that the log does not know, and so will never {@link #settle}. */
  default void withholdAutostart(String vm, long attempt) throws IOException {}

  /** All VMs whose autostart is withheld, those of earlier agents and earlier boots included. */
  default Set<String> withheldAutostarts() throws IOException {
    return Set.of();
  }

  /**
   * Takes the leader's present word on such a VM. One that runs here and belongs here has its
   * autostart back. It never starts a guest.
   */
  default void reviewAutostart(String vm, boolean belongsHere) throws IOException {}

  /** Detaches. Guests stay as they are. */
  @Override
  void close() throws IOException;
}
