package waves.control.host;

import java.util.List;
import org.jspecify.annotations.Nullable;
import waves.control.proto.Attempt;
import waves.control.proto.Belongs;
import waves.control.proto.Booking;
import waves.control.proto.IndexDisks;
import waves.control.proto.Lane;
import waves.control.proto.LaneReading;
import waves.control.proto.Outcome;
import waves.control.proto.ToScheduler;

/**
 * What a {@link HostAgent} asks of the world. No method blocks, or calls the agent back: answers
 * come later, as the events named here. Commands for one VM reach the hypervisor in the order of
 * the calls. Anything that breaks an attempt's stream for good is answered by {@link
 * HostAgent#failed}.
 */
public interface HostEffects {
  /** A time long past. */
  double NOTHING_OWED = Double.NEGATIVE_INFINITY;

  /** May lose the message. */
  void send(String scheduler, ToScheduler message);

  /** Sends to every scheduler. */
  void broadcast(ToScheduler message);

  /** The time of day, which may jump. No lease or pause is timed by it. */
  long epochMs();

  /** Asks for {@link HostAgent#wake} at this time, in place of any earlier request. */
  void wakeAt(double atS);

  /** A later incarnation speaks for this host. The process must end. */
  void superseded();

  /**
   * The log may no longer know all that this incarnation does, so another must begin. May repeat.
   */
  default void logWentBack() {}

  /** A grant breaks an invariant of the leases, and is treated as lost. */
  default void refusedGrant(String scheduler, String why) {}

  /**
   * Whether {@link #settle} first checks a guest that has left, and tells {@link
   * HostAgent#checked}.
   */
  default boolean checksGuests() {
    return false;
  }

  /** Whether the operator has a program for guests that resume here after a move. */
  default boolean hasResumeProgram() {
    return false;
  }

  /** Answered by {@link HostAgent#programEnded}. It holds up no command. */
  default void runResumeProgram(String vm) {}

  /** Answered by {@link HostAgent#listed}. */
  void list();

  /** Answered by {@link HostAgent#sampled}, or not at all. It does not hold up other commands. */
  void sample(String vm, double windowS);

  /** Compresses a few pages. Answered by {@link HostAgent#sampledCompression}, or not at all. */
  default void sampleCompression(String vm) {}

  /** The cores that all streams to and from this host may spend on compression from now on. */
  default void migrationCores(double cores) {}

  /** Whether a source compresses what it sends from now on. It starts raw. */
  default void compress(Attempt attempt, boolean compress) {}

  /**
   * The most memory a second that a source sends as references from now on, in round one. It starts
   * at 0. A source with no index, or whose destination cannot read the disks, sends the pages.
   */
  default void refer(Attempt attempt, double bytesPerS) {}

  /** Until its guest is stopped, the attempt reads its disks no faster than this. 0 is no limit. */
  default void limitReads(Attempt attempt, double bytesPerS) {}

  /** Says whether the order to stop is near, to a source whose progress has been unprepared. */
  default void prepareStop(Attempt attempt, boolean near) {}

  /** Answered by {@link HostAgent#indexed}, or not at all by a host that cannot index disks. */
  default void index(IndexDisks order) {}

  /**
   * Replaces a source's lanes, opening and closing connections to match. By the time that it
   * returns, no byte is sent on the old terms. At {@code untilS} the lanes stop by themselves.
   *
   * @return until when the rates that it has lost must not go to others, since it has counted on
   *     them to make up for a stall
   */
  double lease(Attempt attempt, List<Lane> lanes, double untilS);

  /**
   * Resets the incoming connections of these links, and those whose link is not known yet. By the
   * time that it returns, no reply on them can arrive.
   */
  default void resetIncoming(List<String> links) {}

  /** Begins round one. */
  void startSending(Attempt attempt);

  /** Comes just before {@link #startSending}, for a hypervisor that must know ahead. */
  default void expectThrottle(Attempt attempt) {}

  /** Answered by {@link HostAgent#progressed}, with only the stream's figures before round one. */
  void poll(Attempt attempt);

  /** How the lanes of a source's open stream stand at this moment. */
  default List<LaneReading> readLanes(Attempt attempt) {
    return List.of();
  }

  /** All that a source's open stream has put on the wire by now, or 0. */
  default double carriedBytes(Attempt attempt) {
    return 0;
  }

  void throttle(Attempt attempt, double throttle);

  /** Stops the guest and sends the rest. Answered by {@link HostAgent#confirmed}. */
  void stop(Attempt attempt);

  /**
   * From a {@link #stop} until this call, another process may resume the guest, if it takes the
   * agent for dead or frozen. Returns true only if that has not happened, and now never will.
   */
  default boolean dismissDeputy(Attempt attempt) {
    return true;
  }

  /**
   * Ends the attempt's stream, at either end, and drops what it holds. May be repeated.
   *
   * @return as {@link #lease} does
   */
  double closeStream(Attempt attempt);

  /**
   * Ends whatever migration the source's guest has, and its throttle. With {@code resume}, also
   * undoes the attempt's own stop. Answered by {@link HostAgent#carriedOut}; a guest that is absent
   * counts as success.
   */
  void release(Attempt attempt, boolean resume);

  /**
   * Makes a stopped guest to receive into, and admits the attempt's stream. Answered by {@link
   * HostAgent#prepared}. The stream confirms the full state to the source by itself.
   */
  void receive(Attempt attempt);

  /** Answered by {@link HostAgent#inspected}. */
  void inspect(Attempt attempt);

  /** Runs the destination's own copy. Answered by {@link HostAgent#carriedOut}. */
  void resume(Attempt attempt);

  /** Stops the attempt's own copy. Answered by {@link HostAgent#carriedOut}. */
  void pause(Attempt attempt);

  /** Drops the attempt's own copy, unless it runs. Answered by {@link HostAgent#carriedOut}. */
  void destroy(Attempt attempt);

  /**
   * Tells the hypervisor the final outcome, once the copy has been dealt with. Answered by {@link
   * HostAgent#carriedOut}.
   */
  void settle(Attempt attempt, Outcome outcome);

  /** The same for a guest that has arrived, which the log has settled. It is not answered. */
  default void landed(Attempt attempt) {}

  /**
   * From now on it can tell which arrivals {@linkplain HostAgent#hasLanded have landed}, though an
   * earlier incarnation may not have lived to say so.
   */
  default void joined() {}

  /** The answer to {@link HostAgent#ask}. It may be late, or never come. */
  default void answered(Belongs answer) {}

  /** Null if this host cannot move disks. It then ignores every transfer. */
  default @Nullable TransferEffects transfers() {
    return null;
  }

  /**
   * Makes these, and no others, the bookings that the control plane's driver sees, and then reads
   * how far it has come with each. It is asked once on joining, and then several times a second
   * while there are any. Always answered by {@link HostAgent#bookingsKept}, and not asked again
   * until then.
   */
  default void keepBookings(List<Booking> bookings) {}

  /** This host has just heard that it is the source of a new attempt. */
  default void assigned(Attempt attempt) {}
}
