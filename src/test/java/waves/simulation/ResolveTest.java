package waves.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import waves.control.proto.Command;
import waves.control.proto.Reply;

class ResolveTest {
  @Test
  void aRefusalIsLoggedSoThatALateRepeatResolvesNothing() {
    var drill = new Drill(Drill.hall(1)).evacuate().pass(1);
    Command.Builder resolve = Command.newBuilder().setResolveVm("vm0");
    Reply reply = drill.ask(resolve);
    assertThat(reply.getResult()).isEqualTo(Reply.Result.REFUSED);
    assertThat(reply.getMessage()).contains("has not reported it gone");
    assertThat(drill.ledger().history().action(resolve.getId()))
        .isNotNull()
        .extracting(action -> action.getReply())
        .isEqualTo(reply);
  }
}
