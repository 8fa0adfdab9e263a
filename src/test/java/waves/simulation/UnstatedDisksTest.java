package waves.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import waves.scheduler.api.LedgerCopy;
import waves.site.Vm;
import waves.site.VmDisks;
import waves.world.World;

class UnstatedDisksTest {
  @Test
  void aSurveyFindsTheDisksThatARehearsalWouldLeaveOut() {
    List<Vm> bare = Drill.hall(3).site().vms();
    var disk = new VmDisks("", 500L << 30, null);
    World world = Drill.hall(3, vm -> vm.name().equals("vm2") ? vm : vm.withDisks(disk));
    List<Vm> rows = List.of(bare.get(0), bare.get(1).withDisks(disk), bare.get(2));
    var drill = new Drill(world);
    drill.survey(world.site().withVms(rows));

    LedgerCopy ledger = drill.look(reader -> reader.ledgerCopy().get());
    assertThat(ledger.vmsWithUnstatedDisks(world.site().withVms(rows))).containsExactly("vm0");
  }
}
