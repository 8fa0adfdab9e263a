package waves.released.site;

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
   * The window of a group that is split. It never closes, since the promise to make a group whole
   * outranks the promise to keep its window.
   */
  public SwitchWindow forRejoining() {
    return new SwitchWindow(opensEpochMs, NEVER, marginMs, 0, 0);
  }

  /** From that time until the last. */
  public double closesInS(long epochMs) {
    return (closesEpochMs - marginMs - splitMs - reserveMs - (double) epochMs) / 1e3;
  }

  public boolean allowsCommit(long epochMs) {
    return opensEpochMs <= (double) epochMs
        && 1e3 * closesInS(epochMs) + COMMIT_SHARE * marginMs >= 0;
  }
}
