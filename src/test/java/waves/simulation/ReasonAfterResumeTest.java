package waves.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashSet;
import java.util.Set;
import org.junit.jupiter.api.Test;
import waves.audit.evidence.Event;
import waves.control.proto.Command;
import waves.planner.api.ClusterView;
import waves.planner.api.Dispatcher;

/** A read can come between a command and the dispatcher's next turn. */
class ReasonAfterResumeTest {
  private final Set<String> reasons = new HashSet<>();

  @Test
  void aLoneVmIsNeverSaidToWaitForAGroup() {
    Parts parts = this::askedBeforeEachTurn;
    Drill drill = new Drill(Drill.hall(1), parts).evacuate().untilSeen(Event.Receiving.class);
    drill.pass(1).ask(Command.newBuilder().setSetPaused(true));
    drill.pass(3).ask(Command.newBuilder().setSetPaused(false));
    drill.pass(1);

    assertThat(reasons)
        .noneMatch(reason -> reason.contains("group"))
        .anyMatch(reason -> reason.contains("about to go on"));
  }

  private Dispatcher askedBeforeEachTurn(ClusterView cluster) {
    Dispatcher real = Policies.waves(Order.GRAPH).dispatcher(cluster);
    return Tap.on(
        Dispatcher.class,
        real,
        (method, args, passOn) -> {
          if (method.equals("steer")) {
            reasons.add(real.waits((double) args.getLast()).of("vm0"));
          }
          return passOn.get();
        });
  }
}
