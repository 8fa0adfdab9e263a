package waves.scheduler.api;

import com.fasterxml.jackson.annotation.JsonEnumDefaultValue;
import java.util.List;
import java.util.Objects;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import waves.report.Report.Tone;

/**
 * The leader's one judgement of the evacuation. Status, {@code --watch}, the page, the saved report
 * and the metrics all show this, and none of them judges for itself.
 *
 * @param tone {@code GOOD} only if the hall is or will be empty on time, with no caveat
 * @param headline what is happening now, in a few words: the worst trouble, or else the work
 * @param notKnown the outcome is {@code IN_DOUBT} only for what the cluster cannot see: no caveat
 *     is a fault that it has found
 * @param caveats what will be amiss even when every VM that is due has moved
 * @param troubles what is wrong now, the worst first
 * @param work the progress of the open work, or else the outcome of the evacuation, in a few words
 * @param drain the drain that {@code work} speaks of, or null if it speaks of the evacuation. The
 *     outcome is always the evacuation's
 */
public record Verdict(
    Outcome outcome,
    Tone tone,
    String headline,
    boolean notKnown,
    List<Caveat> caveats,
    List<Trouble> troubles,
    String work,
    @Nullable String drain) {
  /** Stands in for the verdict of a record that has none. */
  static final Verdict NONE =
      new Verdict(
          Outcome.OPEN,
          Tone.WARNING,
          "No verdict",
          false,
          List.of(),
          List.of(),
          "No verdict",
          null);

  /** An earlier scheduler names no troubles, and its headline is of the work. */
  public Verdict {
    troubles = Objects.requireNonNullElse(troubles, List.of());
    work = Objects.requireNonNullElse(work, headline);
  }

  /** How the evacuation has ended. */
  public enum Outcome {
    /** It has not begun, VMs have yet to move, or their hosts have yet to say what is left. */
    OPEN,
    /** All that was asked for has moved in time, and no caveat is a doubt. */
    DONE,
    /** Nothing is left to move, but a doubt stands. */
    @JsonEnumDefaultValue
    IN_DOUBT,
    /** It ended after its deadline, or VMs were given up. */
    MISSED
  }

  /** What a caveat counts. */
  public enum Kind {
    /** VMs that a cancel has left in the hall. */
    CANCELLED,
    /** VMs in the hall that are not due to leave it. */
    STAYING,
    RETURNING,
    /** Declared groups that have been in both halls for longer than their limit. */
    SPLIT_GROUPS,
    UNKNOWN,
    GONE,
    /** VMs that ended with their host, or in or soon after a switchover. */
    LOST,
    ON_SILENT_HOSTS,
    /** VMs that failed the check after their move. */
    FAILED_CHECKS,
    /** VMs that answered no probe, so that nobody knows whether their move cut them off. */
    UNCHECKED_VMS,
    /** Spread groups in which a VM that was moved now runs too near a mate. */
    BROKEN_SPREADS,
    /** Guests in the hall that nothing will move. */
    STRAYS,
    /** Hosts that the inventory lacks, and that answer or may hold a guest in the hall. */
    UNLISTED_HOSTS,
    /** Hosts of the hall whose agent or hypervisor does not answer. */
    SILENT_HOSTS,
    /** Hosts that are about to say what they hold. */
    UNCHECKED_HOSTS,
    /** Racks that are not safe to power off, for a reason that no other caveat gives. */
    UNSAFE_RACKS,
    /** Drains of hosts that are paused, blocked or late. */
    DRAINS,
    /**
     * VMs whose seed is blocked, or whose index has failed, while only a preparation is under way.
     */
    UNPREPARED,
    /** VMs whose moves are held up with no end in sight. The status's warnings give the cause. */
    STALLED,
    /** Schedulers in what is being emptied, without which the others would be no majority. */
    SCHEDULERS,
    /** Never sent. A client reads as this any value of a later release. */
    @JsonEnumDefaultValue
    UNRECOGNIZED;

    /** Whether it stands for something that the cluster cannot see, and not for a known fault. */
    public boolean isUnknown() {
      return switch (this) {
        case UNKNOWN, LOST, ON_SILENT_HOSTS, SILENT_HOSTS, UNLISTED_HOSTS -> true;
        default -> false;
      };
    }

    /** Whether a plan, which counts only VMs, cannot see it. */
    public boolean escapesPlans() {
      return this == STRAYS || this == UNLISTED_HOSTS || this == SILENT_HOSTS;
    }
  }

  /**
   * One thing that keeps the verdict from being green.
   *
   * @param doubt it also keeps the evacuation from being done. The others are the operator's own
   *     choice, a tenant's, or outside the hosts that were to be emptied
   * @param details the first of the names or reasons behind it
   */
  public record Caveat(Kind kind, int count, String words, boolean doubt, List<String> details) {
    /** What to do about {@link Kind#SCHEDULERS}. */
    public static final String SCHEDULERS_ADVICE =
        "Without them no majority of schedulers is left, and every move stops. Move them before you"
            + " power off: see \"Replacing a scheduler\" in the runbook. First run `waves backup"
            + " FILE`.";
  }

  /** Each trouble in a few words, the worst first. */
  public String troubleWords() {
    return troubles.stream().map(Trouble::headline).collect(Collectors.joining("; "));
  }

  /** Each caveat in a few words, to follow a headline. */
  public String caveatWords() {
    return caveats.stream().map(one -> "; " + one.words()).collect(Collectors.joining());
  }
}
