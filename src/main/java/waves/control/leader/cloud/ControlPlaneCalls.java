package waves.control.leader.cloud;

import java.util.ArrayDeque;
import java.util.Queue;
import java.util.function.Consumer;
import java.util.function.DoubleConsumer;
import java.util.function.ObjDoubleConsumer;
import waves.control.ControlPlane;
import waves.control.ControlPlane.Standing;
import waves.control.SchedulerEffects;
import waves.control.leader.grants.Prover;

/** Calls the control plane a few times at once, each time after a proof that this leader leads. */
public final class ControlPlaneCalls {
  private static final int MOST_AT_ONCE = 32;

  private final SchedulerEffects effects;
  private final Prover prover;
  private final Queue<DoubleConsumer> answered = new ArrayDeque<>();
  private int underWay;

  public ControlPlaneCalls(SchedulerEffects effects, Prover prover) {
    this.effects = effects;
    this.prover = prover;
  }

  public boolean isFull() {
    return underWay >= MOST_AT_ONCE;
  }

  public void make(
      RepeatedCall repeated,
      ControlPlane.Call call,
      ObjDoubleConsumer<Standing> then,
      double nowS) {
    underWay++;
    repeated.begin(nowS);
    Consumer<Standing> queue =
        standing ->
            answered.add(atS -> {
              repeated.answered(standing, atS);
              then.accept(standing, atS);
            });
    prover.read(_ -> effects.callControlPlane(call, queue), nowS);
  }

  /** Hands over the answers that have come. */
  public void tick(double nowS) {
    while (answered.poll() instanceof DoubleConsumer next) {
      underWay--;
      next.accept(nowS);
    }
  }
}
