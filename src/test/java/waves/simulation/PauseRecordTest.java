package waves.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import waves.world.Fault;

class PauseRecordTest {
  @ParameterizedTest
  @EnumSource
  void theLoggedPauseIsTheGuestsOwnThoughTheSchedulersFail(Fault.Step step) {
    var drill = new Drill(Drill.hall(1));
    drill.at(step, _ -> drill.fault(Fault.Action.KILL, Fault.Kind.ALL_SCHEDULERS, 10));
    double pauseS = drill.evacuate().finish().longestPauseMs() / 1000;
    assertThat(drill.ledger().fleet().get("vm0").state().getPauseS())
        .isCloseTo(pauseS, within(0.01));
  }
}
