package waves.control.ledger;

import waves.control.proto.Attempt;
import waves.control.proto.Cost;
import waves.control.proto.Journey;
import waves.control.proto.Outcome;

/** Adds up what a VM's attempts have cost, so that each figure counts once whoever reports it. */
final class Costs {
  private Costs() {}

  /** A new leader or a new agent may know less than the log does. */
  static Cost withSoFar(Attempt attempt, Cost cost) {
    return attempt.getBytesSoFar() == 0
        ? cost
        : cost.toBuilder()
            .setSentBytes(Math.max(cost.getSentBytes(), attempt.getBytesSoFar()))
            .setWireBytes(Math.max(cost.getWireBytes(), attempt.getWireBytesSoFar()))
            .setThrottleS(Math.max(cost.getThrottleS(), attempt.getThrottleSSoFar()))
            .build();
  }

  /** A decision may come before its leader has heard the source, so it notes what it charged. */
  static Attempt.Builder noting(Attempt attempt, Cost cost) {
    Attempt.Builder next =
        attempt.toBuilder().setReadyAfterS(cost.getReadyAfterS()).setIdle(cost.getIdle());
    next.setChargedBytes(cost.getSentBytes()).setChargedWireBytes(cost.getWireBytes());
    return cost.getThrottleSoFar() ? next.setChargedThrottleS(cost.getThrottleS()) : next;
  }

  static void charge(Fleet fleet, Attempt attempt, Cost cost) {
    if (cost.getSentBytes() > 0 || cost.getThrottleS() > 0 || cost.getPauseS() > 0) {
      fleet.changeJourney(
          attempt,
          sum ->
              sum.setSentBytes(sum.getSentBytes() + cost.getSentBytes())
                  .setWireBytes(sum.getWireBytes() + cost.getWireBytes())
                  .setThrottleS(sum.getThrottleS() + cost.getThrottleS())
                  .setPauseS(Math.max(sum.getPauseS(), cost.getPauseS())));
    }
  }

  /** Charges what a host's settling adds to the attempt's decision. */
  static void chargeSettling(Fleet fleet, Attempt attempt, String host, Cost cost) {
    Cost whole = attempt.getSource().equals(host) ? withSoFar(attempt, cost) : cost;
    charge(fleet, attempt, attempt.getUncharged() ? whole : rest(attempt, cost));
    noteGaps(fleet, attempt, cost.getPauseUnknown(), cost.getCopyUndercounted());
  }

  private static Cost rest(Attempt attempt, Cost cost) {
    Cost.Builder rest = Cost.newBuilder().setPauseS(cost.getPauseS());
    if (attempt.hasChargedThrottleS()) {
      rest.setThrottleS(Math.max(0, cost.getThrottleS() - attempt.getChargedThrottleS()));
    }
    if (attempt.hasChargedBytes()) {
      rest.setSentBytes(Math.max(0, cost.getSentBytes() - attempt.getChargedBytes()));
      rest.setWireBytes(Math.max(0, cost.getWireBytes() - attempt.getChargedWireBytes()));
    }
    return rest.build();
  }

  /** What the source of a failed move had yet to report is lost with it. */
  static void noteSourceLost(Fleet fleet, Attempt attempt) {
    boolean aborted = attempt.getOutcome() == Outcome.ABORTED;
    // The leader that stopped the guest may have lost its office before it could log that.

    noteGaps(fleet, attempt, aborted || attempt.getOutcome() == Outcome.REVERTED, aborted);
  }

  /** Only the destination of a commit can say when its guest ran again. */
  static void noteResumeLost(Fleet fleet, Attempt attempt) {
    noteGaps(fleet, attempt, true, false);
  }

  private static void noteGaps(Fleet fleet, Attempt attempt, boolean pause, boolean copy) {
    if (pause || copy) {
      fleet.changeJourney(
          attempt,
          sum ->
              sum.setPauseUnknown(sum.getPauseUnknown() || pause)
                  .setCopyUndercounted(sum.getCopyUndercounted() || copy));
    }
  }

  static void clear(Journey.Builder sum) {
    sum.clearSentBytes().clearWireBytes().clearSeedWireBytes().clearThrottleS().clearPauseS();
    sum.clearPauseUnknown().clearCopyUndercounted().clearMoves().clearMovedBytes().clearVia();
  }
}
