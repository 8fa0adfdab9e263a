package waves.control;

import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import waves.control.proto.Entry;
import waves.control.proto.ToAgent;

/**
 * What a {@link waves.control.replica.SchedulerCore} asks of the world. No method blocks, or calls
 * the core back.
 */
public interface SchedulerEffects {
  /**
   * Appends to the log, in the order of the calls, and in the given term or not at all. If an entry
   * fails, this replica must stop leading in that term.
   */
  void submit(long term, Entry entry);

  /** May lose the message. */
  void send(String host, ToAgent message);

  /**
   * Asks for {@link waves.control.replica.SchedulerCore#wake} at this time, which may be past. It
   * replaces any earlier request.
   */
  void wakeAt(double atS);

  /** The wall clock. It only stamps records, and times the start and the deadline. */
  long epochMs();

  default LoopClock loopClock() {
    return LoopClock.INSTANT;
  }

  /**
   * By scheduler, a number that changes whenever it starts on a disk that may be an old copy. It is
   * asked only of a leader.
   */
  default Map<String, Long> diskGenerations() {
    return Map.of();
  }

  /** Runs the work off the core's thread, then the consumer on it. */
  <T> void background(Supplier<T> work, Consumer<T> then);

  /**
   * As {@link #background}, for a decision that other entries wait for, so it must not wait behind
   * plans. Where work takes no time, as in the simulator, both may run within the call.
   */
  default void decideAside(Runnable work, Runnable then) {
    work.run();
    then.run();
  }

  /**
   * Dials these hosts off the core's thread, and on it names those that answered in time.
   *
   * @param addresses by host and then by link, where its agent last took streams
   */
  default void probe(
      Map<String, Map<String, String>> addresses, double withinS, Consumer<Set<String>> then) {
    background(Set::of, then);
  }

  /**
   * Asks the destinations about all that the guests need, and gives what they say to {@link
   * waves.control.leader.LeaderView#foundMisfits}. It is called only if some agent can tell.
   */
  default void checkFit() {}

  /** Without one, nothing is booked. */
  default boolean hasControlPlane() {
    return false;
  }

  /** Makes the call off the core's thread, and then always gives its answer on that thread. */
  default void callControlPlane(ControlPlane.Call call, Consumer<ControlPlane.Standing> then) {}

  /** What takes the events of a {@link waves.control.leader.leases.LeaseTrace}, if anything. */
  default @Nullable BiConsumer<String, List<Object>> leaseTrace() {
    return null;
  }

  /** The core has met a bug of its own, such as a broken invariant, and goes on as best it can. */
  void faulted(Throwable cause);
}
