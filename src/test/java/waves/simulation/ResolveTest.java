package waves.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import waves.control.proto.Command;
import waves.control.proto.Reply;
import waves.world.Fault;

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

  @Test
  void aNewLeaderDoesNotTakeAHostAsOffThatItHasMerelyNotHeardYet() {
    Reply reply = hostOffDuringAFailover(Fault.Action.PAUSE, 3);
    assertThat(reply.getResult()).isEqualTo(Reply.Result.REFUSED);
    assertThat(reply.getMessage()).contains("the agent of a1 still answers");
  }

  @Test
  void aNewLeaderTakesAHostAsOffThatStaysSilent() {
    assertThat(hostOffDuringAFailover(Fault.Action.KILL, 60).getResult())
        .isEqualTo(Reply.Result.ACCEPTED);
  }

  private static Reply hostOffDuringAFailover(Fault.Action onAgent, double forS) {
    return new Drill(Drill.hall(2))
        .evacuate()
        .pass(1)
        .fault(onAgent, "a1", forS)
        .fault(Fault.Action.KILL, Fault.Kind.LEADER, 60)
        .pass(0.1)
        .ask(Command.newBuilder().setResolveHostOff("a1"));
  }
}
