package waves.simulation;

import static com.google.common.base.Preconditions.checkState;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import waves.KnownBug;
import waves.control.proto.AskDrain;
import waves.control.proto.Command;
import waves.report.Report;
import waves.report.VmRow;
import waves.scheduler.view.StatusReader;

/** What the page's report says once an evacuation is over, and its VMs go on living. */
class PresentStateTest {
  private final Drill drill = new Drill(Drill.hall(2)).evacuate().pass(60);

  private int moved() {
    return drill.look(StatusReader::snapshot).status().vms().moved();
  }

  private Report report() {
    return drill.look(StatusReader::snapshot).report();
  }

  @Test
  @KnownBug("page-shows-a-vms-past-for-its-present")
  void aVmThatADrainIsToMoveAgainIsNotShownAsMoved() {
    drill.ask(Command.newBuilder().setSetPaused(true));
    AskDrain.Builder drain = AskDrain.newBuilder().addHosts(drill.runs("vm0").getLast());
    drill.ask(Command.newBuilder().setDrain(drain));
    checkState(drill.pass(5).ledger().fleet().get("vm0").goal() != null);

    assertThat(report().vms())
        .filteredOn(row -> row.vm().equals("vm0"))
        .extracting(VmRow::state)
        .doesNotContain(VmRow.MOVED);
  }

  @Test
  @KnownBug("page-shows-a-vms-past-for-its-present")
  void aFinishedEvacuationsCountOutlastsItsVms() {
    checkState(moved() == 2);
    drill.simulation.halls.host(drill.runs("vm0").getLast()).shutDown("vm0");
    drill.pass(200);

    assertThat(moved()).isEqualTo(2);
  }
}
