package waves.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import waves.control.ledger.Ledger;
import waves.control.ledger.LedgerSnapshots;
import waves.control.ledger.inventory.Inventories;
import waves.control.proto.AskDrain;
import waves.control.proto.Command;
import waves.control.proto.MoveVms;
import waves.scheduler.api.DrainStatus;
import waves.scheduler.api.Status;
import waves.scheduler.view.StatusSnapshot;
import waves.world.World;

/** What a cluster with several drains does first, and what it says of each. */
class DrainAnswersTest {
  private static Drill surveyed(int vms) {
    World world = Drill.hall(vms);
    var drill = new Drill(world);
    drill.simulation.begin(Command.newBuilder().setSurvey(Inventories.encode(world.site())));
    return drill.pass(30);
  }

  private static Command.Builder drain(AskDrain.Builder asked) {
    return Command.newBuilder().setDrain(asked);
  }

  private static Command.Builder moveBack(String vm) {
    return Command.newBuilder().setMove(MoveVms.newBuilder().addVms(vm).setBack(true));
  }

  private static AskDrain.Builder toHallB(String name, int from, int to) {
    return AskDrain.newBuilder()
        .setName(name)
        .addToHalls("b")
        .addAllHosts(IntStream.range(from, to).mapToObj(i -> "a" + i).toList());
  }

  @Test
  void eachReportNamesTheHostOfItsOwnSwitchover() {
    var drill = new Drill(Drill.hall(1)).evacuate().pass(20);
    String first = drill.ledger().fleet().get("vm0").host().name();
    drill.ask(drain(AskDrain.newBuilder().addHosts(first)));
    StatusSnapshot read = drill.pass(20).lookAtRacks();
    assertThat(read.report().vms().getFirst().to()).isEqualTo(first);
    assertThat(read.reportOfDrain(first).vms().getFirst().to())
        .isEqualTo(drill.runs("vm0").getLast())
        .isNotEqualTo(first);
  }

  @Test
  void aMoveBackThatNoHostCanTakeIsShownAsBlocked() {
    Drill drill = surveyed(1);
    drill.ask(drain(toHallB("old", 0, 2)));
    drill.pass(20).ask(moveBack("vm0"));
    StatusSnapshot read = drill.pass(20).lookAtRacks();
    for (List<DrainStatus> drains : List.of(read.drains(), read.status().drains())) {
      assertThat(drains)
          .filteredOn(drain -> drain.state() == DrainStatus.State.BLOCKED)
          .singleElement()
          .extracting(DrainStatus::reason)
          .asString()
          .startsWith("vm0: ");
    }
  }

  @Test
  void statusTellsTheMovesBackFromThoseOfTheEvacuation() {
    var drill = new Drill(Drill.hall(3)).evacuate().pass(30);
    drill.ask(moveBack("vm0"));
    StatusSnapshot read = drill.pass(30).lookAtRacks();
    Status.Counts counts = read.status().vms();
    assertThat(read.drains())
        .extracting(DrainStatus::moved)
        .containsExactly(counts.moved() - counts.returned(), counts.returned())
        .containsExactly(2, 1);
    assertThat(counts.words()).isEqualTo("3 of 3 VMs moved (1 of them back)");
  }

  @Test
  void countersAreLoggedForADrainThoughNotAsPartOfANight() {
    Drill drill = surveyed(20);
    drill.ask(drain(toHallB("all", 0, 20)));
    Ledger restored = LedgerSnapshots.restore(LedgerSnapshots.take(drill.pass(12).ledger()));
    assertThat(restored.history().latestUsage().getLinks(0).hasCounted()).isTrue();
    assertThat(restored.history().usage()).isEmpty();
  }

  @Test
  void aRollingDrainIsLateAtOnceIfItsFirstHostsAloneNeedLongerThanItsDeadline() {
    Drill drill = surveyed(30);
    // The link needs 25 s for the first twenty.
    drill.ask(drain(toHallB("roll", 0, 30).setAtOnce(20).setWithinS(15)));

    assertThat(drill.pass(3).lookAtRacks().drains())
        .singleElement()
        .matches(drain -> drain.late() && drain.forecastEpochMs() == null);
  }

  @Test
  void ofOnePriorityTheEarlierDeadlineIsKept() {
    Drill drill = surveyed(60);
    drill.ask(drain(toHallB("calm", 0, 40).setWithinS(600)));
    // The link needs 25 s for these alone.
    drill.pass(5).ask(drain(toHallB("soon", 40, 60).setWithinS(32)));
    assertThat(drill.pass(120).lookAtRacks().drains())
        .hasSize(2)
        .allMatch(drain -> drain.left() == 0 && !drain.late());
  }
}
