package waves.released.format5;

import org.jspecify.annotations.Nullable;
import waves.released.format5.proto.Settings;
import waves.released.site.Evacuation;

/**
 * An evacuation's times, and how commands change them. Each time is 0 until it is set.
 *
 * @param deadlineGiven the operator set the deadline, so the site's own does not apply
 */
public record EvacuationClock(
    long acknowledgedEpochMs, long startEpochMs, long deadlineEpochMs, boolean deadlineGiven) {

  /** A client works out {@code now} on its own clock. */
  private static final long SKEW_MS = 5_000;

  static EvacuationClock of(Settings settings) {
    return new EvacuationClock(
        settings.getAcknowledgedEpochMs(),
        settings.getStartEpochMs(),
        settings.getDeadlineEpochMs(),
        settings.getDeadlineGiven());
  }

  void writeTo(Settings.Builder settings) {
    settings
        .setAcknowledgedEpochMs(acknowledgedEpochMs)
        .setStartEpochMs(startEpochMs)
        .setDeadlineEpochMs(deadlineEpochMs)
        .setDeadlineGiven(deadlineGiven);
  }

  /** When moves may begin, at the earliest now. */
  public long beginsEpochMs(long nowEpochMs) {
    return Math.max(nowEpochMs, startEpochMs);
  }

  /** For other halls. Times that the operator set, and that lie ahead, still hold. */
  public EvacuationClock forOtherHalls(long nowEpochMs) {
    boolean keepsDeadline = deadlineGiven && deadlineEpochMs > nowEpochMs;
    return new EvacuationClock(
        0,
        startEpochMs > nowEpochMs ? startEpochMs : 0,
        keepsDeadline ? deadlineEpochMs : 0,
        keepsDeadline);
  }

  /** Whether a repeat may name this start, since it would change next to nothing. */
  boolean startsAbout(long askedEpochMs, long nowEpochMs) {
    return Math.abs(Math.max(askedEpochMs, nowEpochMs) - beginsEpochMs(nowEpochMs)) <= SKEW_MS;
  }

  /**
   * After an {@code evacuate}. The clock starts afresh for more VMs that come with a start of their
   * own, or after a night that is over and past its deadline. A repeat leaves it alone, but that
   * nothing moves before a start that it names.
   *
   * @param addsVms it asks for some that were not due
   * @param idle no VM was due
   */
  public EvacuationClock afterEvacuate(
      Evacuation site, @Nullable Long askedStart, boolean addsVms, boolean idle, long nowEpochMs) {
    long start = askedStart == null ? startEpochMs : askedStart;
    boolean afresh = start != startEpochMs || (idle && deadlineEpochMs <= nowEpochMs);
    if (acknowledgedEpochMs == 0 || (addsVms && afresh)) {
      return lapsed(nowEpochMs).restarted(site, start, nowEpochMs);
    }
    return start > beginsEpochMs(nowEpochMs)
        ? new EvacuationClock(acknowledgedEpochMs, start, deadlineEpochMs, deadlineGiven)
        : this;
  }

  /** The operator's deadline overrides the site's only until it has passed. */
  EvacuationClock lapsed(long nowEpochMs) {
    if (!deadlineGiven || deadlineEpochMs > nowEpochMs) {
      return this;
    }
    return new EvacuationClock(
        acknowledgedEpochMs, startEpochMs, acknowledgedEpochMs == 0 ? 0 : deadlineEpochMs, false);
  }

  private EvacuationClock restarted(Evacuation site, long start, long nowEpochMs) {
    long deadline =
        deadlineGiven ? deadlineEpochMs : site.deadlineEpochMs(Math.max(nowEpochMs, start));
    return new EvacuationClock(nowEpochMs, start, deadline, deadlineGiven);
  }

  /**
   * After {@code schedule --start}. The site's {@code within} counts from the new start, unless the
   * night is under way: a break in it does not put the deadline off.
   */
  EvacuationClock withStart(Evacuation site, long start, boolean idle, long nowEpochMs) {
    long begins = Math.max(nowEpochMs, start);
    boolean follows =
        acknowledgedEpochMs != 0
            && !deadlineGiven
            && begins != beginsEpochMs(nowEpochMs)
            && (idle || nowEpochMs < startEpochMs);
    long deadline = follows ? site.deadlineEpochMs(begins) : deadlineEpochMs;
    return new EvacuationClock(acknowledgedEpochMs, start, deadline, deadlineGiven);
  }

  EvacuationClock withDeadline(long deadline) {
    return new EvacuationClock(acknowledgedEpochMs, startEpochMs, deadline, deadline != 0);
  }
}
