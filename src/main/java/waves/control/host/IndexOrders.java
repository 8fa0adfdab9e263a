package waves.control.host;

import java.util.HashMap;
import java.util.Map;
import waves.control.proto.IndexDisks;
import waves.control.proto.IndexState;
import waves.control.proto.ToScheduler;

/**
 * Passes on the orders to index, each for what is left of its lease. A host with no move sends no
 * reports, so the answers tell the leader this agent's time.
 */
final class IndexOrders {
  private final HostEffects effects;
  private final Map<String, String> schedulerByVm = new HashMap<>();
  private double heardAtS;

  IndexOrders(HostEffects effects) {
    this.effects = effects;
  }

  void take(String scheduler, IndexDisks order, double nowS) {
    schedulerByVm.put(order.getVm(), scheduler);
    heardAtS = nowS;
    // A start in the future is on the clock of an earlier agent.
    double ageS = order.hasFromS() ? Math.abs(nowS - order.getFromS()) : 0;
    double leftS = Math.max(0, order.getForS() - ageS);
    if (leftS > 0 || order.getBytesPerS() == 0) {
      effects.index(order.toBuilder().setForS(leftS).build());
    } else {
      answer(IndexState.newBuilder().setVm(order.getVm()).setLapsed(true).build());
    }
  }

  void answer(IndexState state) {
    if (schedulerByVm.get(state.getVm()) instanceof String scheduler) {
      IndexState.Builder timed = state.toBuilder().setSentAfterS(heardAtS);
      effects.send(scheduler, ToScheduler.newBuilder().setIndexState(timed).build());
    }
  }
}
