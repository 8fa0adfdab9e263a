package waves.site;

import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;

/**
 * When a lone VM or a declared group may switch over. An end that nobody set is infinite.
 *
 * @param marginMs how long before it closes guests are no longer stopped, so that a commit which
 *     meets a failover still lands in time
 * @param splitMs how much sooner still, for a commit that splits a group
 * @param reserveMs the same for a group's joint commit, which splits it if a member is lost
 */
public record SwitchWindow(
    double opensEpochMs, double closesEpochMs, double marginMs, double splitMs, double reserveMs) {
  private static final double NEVER = Double.POSITIVE_INFINITY;
  private static final double MOST_MARGIN_MS = 15_000;

  /** The margin takes this share of a short window. */
  private static final double MARGIN_SHARE = 0.25;

  /** The share of the margin in which a guest that has stopped may still be committed. */
  private static final double COMMIT_SHARE = 1.0 / 3;

  /** The share of it that is kept after the opening, since clocks differ. */
  private static final double OPENING_SHARE = 0.1;

  /** A lost member is allowed this long to run again, and this many times its memory's time. */
  private static final double SETTLING_MS = 10_000;

  private static final double COPY_TIMES = 2;

  /** But no more than this share of a window, or a large group could never use a short one. */
  private static final double RESERVE_SHARE = 1.0 / 3;

  public static final SwitchWindow ALWAYS = new SwitchWindow(-NEVER, NEVER, MOST_MARGIN_MS, 0, 0);

  /**
   * The tightest of these VMs' windows.
   *
   * @param acknowledgedEpochMs what seconds count from; until it is set, they never pass
   */
  public static SwitchWindow of(Iterable<Vm> unit, long acknowledgedEpochMs) {
    double opens = -NEVER;
    double closes = NEVER;
    for (Vm vm : unit) {
      if (vm.rules().notBefore() instanceof Moment from && !from.equals(Moment.after(0))) {
        opens = Math.max(opens, epochMs(from, acknowledgedEpochMs));
      }
      if (vm.rules().notAfter() instanceof Moment until) {
        closes = Math.min(closes, epochMs(until, acknowledgedEpochMs));
      }
    }
    double lengthMs = closes == NEVER ? NEVER : closes - Math.max(opens, acknowledgedEpochMs);
    return new SwitchWindow(
        opens, closes, Math.clamp(MARGIN_SHARE * lengthMs, 0, MOST_MARGIN_MS), 0, 0);
  }

  private static double epochMs(Moment moment, long acknowledgedEpochMs) {
    return moment.afterS() != null && acknowledgedEpochMs == 0
        ? NEVER
        : (double) moment.epochMs(acknowledgedEpochMs);
  }

  /**
   * The part of it in which a declared group may be split, since it must stay open for as long as
   * the split may last.
   */
  public SwitchWindow forSplitting(Limits limits) {
    return new SwitchWindow(opensEpochMs, closesEpochMs, marginMs, 1e3 * limits.maxSplitS(), 0);
  }

  /**
   * The part of it in which these VMs may commit together. A destination can lose one of them in
   * the commit, and that one must have time to follow.
   */
  public SwitchWindow forCommitting(List<Vm> together, Limits limits, long acknowledgedEpochMs) {
    if (together.size() < 2 || closesEpochMs == NEVER) {
      return this;
    }
    double bytes = together.stream().mapToDouble(Vm::memoryBytes).max().orElseThrow();
    double againMs = SETTLING_MS + COPY_TIMES * 1e3 * bytes / limits.streamBytesPerS();
    double openMs = closesEpochMs - marginMs - Math.max(opensEpochMs, (double) acknowledgedEpochMs);
    return new SwitchWindow(
        opensEpochMs, closesEpochMs, marginMs, 0, Math.clamp(RESERVE_SHARE * openMs, 0, againMs));
  }

  /**
   * The window of a group that is split. It never closes, since the promise to make a group whole
   * outranks the promise to keep its window.
   */
  public SwitchWindow forRejoining() {
    return new SwitchWindow(opensEpochMs, NEVER, marginMs, 0, 0);
  }

  /** From that time until the first moment at which a guest may be stopped. */
  public double opensInS(long epochMs) {
    return (opensEpochMs + OPENING_SHARE * marginMs - (double) epochMs) / 1e3;
  }

  /** From that time until the last. */
  public double closesInS(long epochMs) {
    return (closesEpochMs - marginMs - splitMs - reserveMs - (double) epochMs) / 1e3;
  }

  public boolean allowsStop(long epochMs) {
    return opensInS(epochMs) <= 0 && closesInS(epochMs) >= 0;
  }

  public boolean allowsCommit(long epochMs) {
    return opensEpochMs <= (double) epochMs
        && 1e3 * closesInS(epochMs) + COMMIT_SHARE * marginMs >= 0;
  }

  /** One of its finite ends, to the second. */
  public static String words(double epochMs) {
    return Instant.ofEpochMilli((long) epochMs).truncatedTo(ChronoUnit.SECONDS).toString();
  }
}
