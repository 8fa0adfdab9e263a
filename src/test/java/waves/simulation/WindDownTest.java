package waves.simulation;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import waves.control.proto.Entry;
import waves.world.Fault.Step;

/** A leader that is about to stand again leaves no guest stopped across that election. */
class WindDownTest {
  private final List<String> events = new ArrayList<>();
  private final Drill drill =
      new Drill(
          Drill.hall(1),
          Spoilt.schedulers(_ ->
              (method, args, passOn) -> {
                if (method.equals("submit") && args.get(1) instanceof Entry e && e.hasCommit()) {
                  events.add("commit");
                }
                return passOn.get();
              }));

  @Test
  void itFirstDecidesTheSwitchoverThatItFinds() {
    drill.at(Step.STOPPED, _ -> windDown());

    drill.evacuate().until(() -> events.contains("ready"));

    assertThat(events).startsWith("commit", "ready");
  }

  @Test
  void itStopsNoMoreGuests() {
    drill.evacuate().until(() -> !drill.ledger().attempts().all().isEmpty());
    windDown();

    drill.pass(300);

    assertThat(events).containsOnly("ready");
  }

  @Test
  void itStopsGuestsAgainOnceItHasWon() {
    drill.evacuate().until(() -> !drill.ledger().attempts().all().isEmpty());
    windDown();
    drill.pass(300);

    requireNonNull(requireNonNull(drill.simulation.log.leader()).core()).carryOn();
    drill.pass(300);

    assertThat(events).endsWith("commit");
  }

  private void windDown() {
    SimulatedScheduler leader = requireNonNull(drill.simulation.log.leader());
    requireNonNull(leader.core()).windDown(() -> events.add("ready"), leader.node.nowS());
  }
}
