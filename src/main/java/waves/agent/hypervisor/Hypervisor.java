package waves.agent.hypervisor;

import java.io.Closeable;
import java.io.IOException;
import java.nio.channels.ReadableByteChannel;
import java.nio.channels.WritableByteChannel;
import java.time.Instant;
import java.util.List;
import java.util.Optional;

/**
 * One host's hypervisor, as far as every move needs it. All else is a {@link Capability}. It fences
 * nothing: told to, it runs two copies of a VM.
 *
 * <p>Every call blocks until it has taken effect. Calls come from many threads. The commands for
 * one VM come one at a time, but {@link #awaitFullState} runs beside them and must hold up nothing.
 * An {@link IOException} means that the call was refused or its outcome is unknown; the agent then
 * asks for {@link #guests} again.
 *
 * <p>An order may be days old, and a name is no proof of a copy. So what takes an attempt's number
 * acts only on a copy that the attempt {@linkplain #owns owns}, and checks that itself.
 *
 * <p>A guest that is {@linkplain Guest.State#PAUSED paused} or asleep when its sending begins is
 * <em>idle</em>, and moves by the same calls. Its stop takes it out of its owner's hands, so that
 * nobody can run it, and a resume gives it back in the state that it had. If its owner resumes it
 * before the stop, the sending fails.
 *
 * <p>A migration stream is a blocking channel, and closing it wakes a thread that waits on it. A
 * driver should buffer little: what it holds at the stop lengthens the pause.
 */
public interface Hypervisor extends Closeable {
  /** Every copy of a VM on this host. */
  List<Guest> guests() throws IOException;

  /** One VM's copy. A switchover waits for this, so it should wait for no other guest. */
  Optional<Guest> guest(String vm) throws IOException;

  /** Says that the VM's next sending will need a throttle, for a driver that must know ahead. */
  void expectThrottle(String vm);

  /**
   * Starts pre-copy. It is held: rounds go on, as fast as the stream is read, until {@link
   * #stopAndFinish}. If the stream is closed early the sending ends, as by {@link #cancel}.
   *
   * @param attempt which {@linkplain #owns owns} the copy from now on
   * @return the stream, which ends after the final copy
   */
  ReadableByteChannel startSending(String vm, long attempt) throws IOException;

  /** How far the VM's sending has come. */
  PreCopyProgress progress(String vm) throws IOException;

  /**
   * Slows a guest that is being sent, until this is called with 0 or the sending ends. A driver may
   * refuse a throttle that it was not told to {@linkplain #expectThrottle expect}.
   */
  void throttle(String vm, double percent) throws IOException;

  /**
   * Stops the guest, and lets the stream run to its end. Returns once the guest is stopped.
   *
   * @throws StopRefusedException if this call has certainly not stopped it
   */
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

  /** When a guest last stopped or resumed here, if the hypervisor times that itself. */
  Optional<Instant> turnedAt(String vm);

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
  void settle(String vm, long attempt, Ending ending) throws IOException;

  /** Empty if this hypervisor cannot do that. */
  default <T extends Capability> Optional<T> capability(Class<T> kind) {
    return Optional.of(this).filter(kind::isInstance).map(kind::cast);
  }

  /** Detaches. Guests stay as they are. */
  @Override
  void close() throws IOException;
}
