package waves.world;

import java.util.Locale;
import org.jspecify.annotations.Nullable;

/**
 * Something that goes wrong for {@code forS} seconds.
 *
 * @param step if set, the fault waits from {@code atS} for a switchover to reach this step, and a
 *     busy target is then a host of that switchover
 * @param amount for a clock: seconds jumped, or seconds gained each second; for a slow host, the
 *     share of its speed that is left
 */
public record Fault(
    double atS, Action action, Target target, double forS, @Nullable Step step, double amount) {

  public enum Action {
    /** Killed, then started again on its disk. */
    KILL,
    /** Frozen, then woken. */
    PAUSE,
    /** It can reach no other node, nor be reached. */
    CUT,
    /** Killed, then started again on an empty disk. */
    WIPE,
    /** Killed, then started again on an older copy of its disk. */
    REWIND,
    /** What others send to it is lost. */
    CUT_IN,
    /** What it sends is lost. */
    CUT_OUT,
    /** Nothing passes between the halls. Its target is {@code halls}. */
    CUT_HALLS,
    /** The hypervisor process of a move on the target's host dies, with its copy of the guest. */
    KILL_HYPERVISOR,
    /** Writes to its disk fail. */
    FULL_DISK,
    CLOCK_JUMP,
    CLOCK_DRIFT,
    /** A host, and each of its streams, sends and takes only a share of what it could. */
    SLOW,
    /** The libvirt daemon of the target's host is killed, then started again. It is never drawn. */
    KILL_LIBVIRT
  }

  /** The moments of a switchover that a fault can be aimed at. */
  public enum Step {
    /** The source has stopped the guest. */
    STOPPED,
    /** The destination has the full state, and has not yet said so. */
    RECEIVED,
    /** The commit is logged, and the destination is about to resume the guest. */
    RESUME
  }

  public enum Kind {
    LEADER,
    FOLLOWER,
    SCHEDULER,
    ALL_SCHEDULERS,
    AGENT,
    RACK,
    BUSY_SOURCE,
    BUSY_DESTINATION,
    HALLS;

    public boolean isScheduler() {
      return this == LEADER || this == FOLLOWER || this == SCHEDULER || this == ALL_SCHEDULERS;
    }

    boolean isNamed() {
      return this == SCHEDULER || this == AGENT || this == RACK;
    }
  }

  /**
   * Whom a fault hits.
   *
   * @param name a scheduler's number from 0, a host or a rack; empty for the other kinds
   */
  public record Target(Kind kind, String name) {
    public static Target of(Kind kind) {
      return new Target(kind, "");
    }

    @Override
    public String toString() {
      return name.isEmpty() ? word(kind) : word(kind) + ":" + name;
    }
  }

  public static Fault of(double atS, Action action, Target target, double forS) {
    return new Fault(atS, action, target, forS, null, 0);
  }

  /** The same fault, at its time whatever is going on then. */
  public Fault atNoStep() {
    return new Fault(atS, action, target, forS, null, amount);
  }

  public Fault at(double otherS) {
    return new Fault(otherS, action, target, forS, step, amount);
  }

  /** An action, kind or step as {@code faults.csv} spells it. */
  public static String word(Enum<?> value) {
    return value.name().toLowerCase(Locale.ROOT).replace('_', '-');
  }
}
