package waves.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import waves.audit.evidence.Event;
import waves.control.proto.Command;
import waves.control.proto.Cordon;
import waves.control.proto.Evacuate;
import waves.world.Fault;

/** What becomes of a VM whose destination stops answering. */
class SilentDestinationsTest {
  @Test
  void aCopyThatHasJustBegunGoesToAnotherHostWithinSeconds() {
    Drill drill = new Drill(Drill.hall(1)).evacuate().untilSeen(Event.Receiving.class).pass(1);
    String silent = destinations(drill).getFirst();

    drill.fault(Fault.Action.CUT, silent, 100).pass(20);

    assertThat(drill.runs("vm0").getLast()).startsWith("b").isNotEqualTo(silent);
    drill.pass(100).finish();
  }

  @Test
  void aCopyThatIsNearlyDoneWaitsOutAShortSilence() {
    Drill drill =
        new Drill(Drill.ofLargeGuests(1)).evacuate().untilSeen(Event.Receiving.class).pass(30);

    drill.fault(Fault.Action.CUT, destinations(drill).getFirst(), 20).finish();

    assertThat(destinations(drill)).hasSize(1);
  }

  @Test
  void noHostIsBlamedWhileNothingPassesBetweenTheHalls() {
    Drill drill = new Drill(Drill.hall(2)).evacuate().untilSeen(Event.Receiving.class).pass(1);

    drill.fault(Fault.Action.CUT_HALLS, Fault.Kind.HALLS, 20).finish();

    assertThat(destinations(drill)).hasSize(2);
  }

  @Test
  void commandsDoNotRestartTheWaitForAVmsOwnHost() {
    Drill drill = new Drill(Drill.hall(1)).evacuate();
    drill.until(() -> drill.ledger().fleet().vmsLeft() == 0).pass(3);
    drill.fault(Fault.Action.CUT, "a0", 200).pass(8);

    drill.ask(Command.newBuilder().setEvacuate(Evacuate.newBuilder().setBack(true)));
    for (int turn = 0; turn < 8; turn++) {
      var cordon = Cordon.newBuilder().setHost("b1").setCordoned(turn % 2 == 0);
      drill.pass(10).ask(Command.newBuilder().setCordon(cordon));
    }

    assertThat(drill.runs("vm0").getLast()).isEqualTo("a1");
  }

  private static List<String> destinations(Drill drill) {
    return drill.events(Event.Receiving.class).stream().map(Event.Receiving::host).toList();
  }
}
