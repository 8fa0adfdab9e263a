package waves.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import waves.control.ledger.rows.VmState;
import waves.control.proto.Command;
import waves.control.proto.SetVmLimits;
import waves.control.proto.SplitState;
import waves.scheduler.api.VmStatus;
import waves.scheduler.view.StatusReader;

/** The last member of a staged group is stopped, and is booted in its hall unable to move. */
class RebootedMemberTest {
  private final Drill drill = new Drill(Drill.groupToStage());

  @Test
  void afterALongRestItsGroupIsNotTurnedBackTowardsRacksThatMayBeOff() {
    rebootTheLastMember(700);

    assertThat(drill.ledger().fleet().splits())
        .map(SplitState::getRetreating)
        .containsExactly(false);
    assertThat(drill.look(StatusReader::snapshot).vms())
        .filteredOn(vm -> vm.state() != VmStatus.State.MOVED)
        .map(VmStatus::state)
        .containsExactly(VmStatus.State.BLOCKED);
  }

  @Test
  void itsGroupIsWholeInTime() {
    rebootTheLastMember(5);

    assertThat(drill.ledger().fleet().splits()).as("groups that are split").isEmpty();
    assertThat(drill.judge().findings()).doesNotContainKeys("affinity", "safe-racks");
  }

  @Test
  void theRacksThatItsGroupLeftAreSafeOnceTheSplitWouldBeOver() {
    stopTheLastMember();
    List<String> left =
        drill.ledger().fleet().all().stream()
            .filter(VmState::present)
            .map(vm -> drill.ledger().fleet().host(vm.cameFrom()).rack())
            .toList();

    assertThat(drill.pass(60).ledger().events().safeRacks()).doesNotContainAnyElementsOf(left);
    assertThat(drill.pass(600).ledger().events().safeRacks()).containsAll(left);
  }

  @Test
  void aMateThatIsBootedAcrossTurnsBackWithTheRest() {
    drill.evacuate().until(() -> behind().size() == 4);
    VmState stuck = behind().getLast();
    VmState rebooted = behind().get(2);
    var tooBrief = SetVmLimits.newBuilder().setVm(stuck.name()).setMaxDowntimeS(0.005);
    drill.ask(Command.newBuilder().setSetVmLimits(tooBrief));
    drill.simulation.halls.host(rebooted.host().name()).shutDown(rebooted.name());
    drill.pass(2).simulation.halls.host("b5").hypervisor.boot(rebooted.listed());

    assertThat(drill.pass(600).ledger().fleet().splits()).as("groups that are split").isEmpty();
  }

  private VmState stopTheLastMember() {
    drill.evacuate().until(() -> behind().size() == 1);
    VmState last = behind().getFirst();
    drill.simulation.halls.host(last.host().name()).shutDown(last.name());
    drill.until(() -> !drill.ledger().fleet().get(last.name()).present());
    return last;
  }

  private void rebootTheLastMember(double afterS) {
    VmState last = stopTheLastMember();
    var tooBrief = SetVmLimits.newBuilder().setVm(last.name()).setMaxDowntimeS(0.005);
    drill.pass(afterS).ask(Command.newBuilder().setSetVmLimits(tooBrief));
    drill.simulation.halls.host(last.host().name()).hypervisor.boot(last.listed());
    drill.pass(700);
  }

  private List<VmState> behind() {
    return drill.ledger().fleet().all().stream().filter(VmState::due).toList();
  }
}
