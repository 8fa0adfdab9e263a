package waves.cli.survey;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.entry;

import java.util.List;
import org.junit.jupiter.api.Test;
import waves.scheduler.api.Measurements;
import waves.site.Vm;
import waves.site.VmDisks;
import waves.world.DiskLoad;
import waves.world.GuestLoad;

class WrittenLabTest {
  private static Vm vm(String name, long diskBytes) {
    return new Vm(name, "a", 1L << 30, 1, "", "", "", 0.3, 0, null, null, List.of())
        .withDisks(new VmDisks("", diskBytes, 1e6));
  }

  @Test
  void aRehearsalGetsTheMeasuredWritesOfEachDiskThatTheFilesState() {
    List<Vm> vms = List.of(vm("db", 1L << 30), vm("unmeasured", 1L << 30), vm("unstated", 0));
    List<Measurements.Guest> measured =
        List.of(
            new Measurements.Guest("db", 0, 0, 0, null, 150e6),
            new Measurements.Guest("unmeasured", 0, 0, 0, null, null),
            new Measurements.Guest("unstated", 0, 0, 0, null, 150e6));
    assertThat(SurveyCommand.diskLoads(vms, measured))
        .containsOnly(entry("db", new DiskLoad(new GuestLoad(150e6, 1L << 30, 0), 1)));
  }
}
