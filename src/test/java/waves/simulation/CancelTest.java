package waves.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import waves.control.proto.Cancel;
import waves.control.proto.Command;
import waves.control.proto.Exclude;

class CancelTest {
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aMoveThatWasCancelledWhileExcludedStaysCancelled(boolean everything) {
    var drill = new Drill(Drill.hall(1)).evacuate().pass(1);
    var exclude = Exclude.newBuilder().addVms("vm0");
    var cancel = Cancel.newBuilder();
    drill.ask(Command.newBuilder().setExclude(exclude.setExcluded(true)));
    drill.ask(
        Command.newBuilder()
            .setCancel(everything ? cancel.setEverything(true) : cancel.addVms("vm0")));
    drill.ask(Command.newBuilder().setExclude(exclude.setExcluded(false)));

    assertThat(drill.pass(300).ledger().fleet().get("vm0").host().hall()).isEqualTo("a");
  }
}
