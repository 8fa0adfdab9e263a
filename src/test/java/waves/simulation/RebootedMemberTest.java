package waves.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import waves.KnownBug;
import waves.control.ledger.Tracked;
import waves.control.proto.Command;
import waves.control.proto.SetVmLimits;
import waves.control.proto.SplitState;
import waves.scheduler.api.VmStatus;
import waves.scheduler.view.StatusReader;

/** The last member of a staged group is stopped, and is booted in its hall unable to move. */
class RebootedMemberTest {
  private final Drill drill = new Drill(Drill.groupToStage());

  @Test
  void itsGroupIsNotTurnedBackTowardsRacksThatMayBeOff() {
    rebootTheLastMember();

    assertThat(drill.ledger().fleet().splits())
        .map(SplitState::getRetreating)
        .containsExactly(false);
    assertThat(drill.look(StatusReader::snapshot).vms())
        .filteredOn(vm -> vm.state() != VmStatus.State.MOVED)
        .map(VmStatus::state)
        .containsExactly(VmStatus.State.BLOCKED);
  }

  @Test
  @KnownBug(value = "retreat-into-closed-way-after-reboot", failsWith = "groups that are split")
  void itsGroupIsWholeInTime() {
    rebootTheLastMember();

    assertThat(drill.ledger().fleet().splits()).as("groups that are split").isEmpty();
  }

  private void rebootTheLastMember() {
    drill.evacuate().until(() -> behind().size() == 1);
    Tracked last = behind().getFirst();
    SimulatedHost host = drill.simulation.halls.host(last.host().name());
    host.shutDown(last.name());
    drill.until(() -> !drill.ledger().fleet().get(last.name()).present());
    var tooBrief = SetVmLimits.newBuilder().setVm(last.name()).setMaxDowntimeS(0.005);
    drill.pass(5).ask(Command.newBuilder().setSetVmLimits(tooBrief));
    host.hypervisor.boot(last.listed());
    drill.pass(700);
  }

  private List<Tracked> behind() {
    return drill.ledger().fleet().all().stream().filter(Tracked::due).toList();
  }
}
