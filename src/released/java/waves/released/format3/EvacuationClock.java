package waves.released.format3;

import org.jspecify.annotations.Nullable;
import waves.released.format3.proto.Settings;
import waves.released.site.Evacuation;

/**
 * An evacuation's times, and how commands change them. The ledger and the check that a hall fits
 * both go by it. Each time is 0 until it is set.
 *
 * @param deadlineGiven the operator set the deadline, so the site's own does not apply
 */
record EvacuationClock(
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
   * In format 2 a start of now was no new one, and the first evacuation kept any given deadline.
   */
  EvacuationClock afterEvacuateV2(
      Evacuation site, @Nullable Long askedStart, boolean addsVms, boolean idle, long nowEpochMs) {
    long start = askedStart == null ? startEpochMs : askedStart;
    long begins = Math.max(nowEpochMs, start);
    boolean first = acknowledgedEpochMs == 0;
    boolean expired = !first && deadlineEpochMs <= nowEpochMs;
    boolean afresh = idle ? start != startEpochMs || expired : begins != beginsEpochMs(nowEpochMs);
    if (!first && !(addsVms && afresh)) {
      return this;
    }
    return (first ? this : lapsed(nowEpochMs)).restarted(site, start, nowEpochMs);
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

  /** After an {@code evacuate} of format 1, in which only the first could set the start. */
  EvacuationClock afterEvacuateV1(Evacuation site, @Nullable Long askedStart, long nowEpochMs) {
    boolean first = acknowledgedEpochMs == 0;
    long start = first && askedStart != null ? askedStart : startEpochMs;
    return new EvacuationClock(
        first ? nowEpochMs : acknowledgedEpochMs,
        start,
        deadlineEpochMs == 0 ? site.deadlineEpochMs(Math.max(nowEpochMs, start)) : deadlineEpochMs,
        false);
  }

  /** Format 1 did not record who set the deadline. One that is not the site's was given. */
  EvacuationClock guessingWhoSetTheDeadline(Evacuation site) {
    long own = site.deadlineEpochMs(Math.max(acknowledgedEpochMs, startEpochMs));
    return new EvacuationClock(
        acknowledgedEpochMs,
        startEpochMs,
        deadlineEpochMs,
        deadlineEpochMs != 0 && (acknowledgedEpochMs == 0 || deadlineEpochMs != own));
  }
}
