package waves.lab;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import waves.lab.cluster.LabLayout;
import waves.lab.cluster.Machines;
import waves.lab.cluster.RunFolder;
import waves.site.BadInput;
import waves.site.Site;
import waves.site.Vm;
import waves.world.Fault;
import waves.world.World;
import waves.world.WorldReader;

class LabSettingsTest {
  @TempDir Path out;
  private final World world = WorldReader.read(Path.of("examples/demo"));
  private final Site site = world.site();

  LabSettingsTest() throws IOException {}

  @Test
  void moreCoresBuyASmallerScaleAndNoneTakesMoreThanTwoPercent() {
    var scale = new Scale(world, 0.005);
    assertThat(scale.choose(null, 128)).isLessThan(scale.choose(null, 2));
    assertThat(scale.allowanceShare(scale.choose(null, 1))).isBetween(0.015, 0.02);
  }

  @Test
  void refusesAScaleWhoseAllowancesAreTooLarge() {
    assertThatThrownBy(() -> new Scale(world, 0.005).choose(100_000, 2))
        .isInstanceOf(BadInput.class)
        .hasMessageContainingAll("scale of 100000", "2% is the most", "The largest scale");
  }

  @Test
  void refusesWhatTheMachineCannotHoldWithTheFigures() {
    var machine = new Capacity(2, 1000, 30_000, 1024);
    assertThatThrownBy(() -> machine.require(new Capacity(1, 45_000, 20_000, 12_000)))
        .isInstanceOf(BadInput.class)
        .hasMessageContainingAll("45000 MiB of memory, and has 1000", "12000 open files")
        .hasMessageNotContaining("cores");
  }

  @Test
  void aGroupNeedsCoresInStepWithItsSize() {
    assertThat(Capacity.peakCores(site, 1, 2)).isBetween(2.0, 2.7);
    List<Vm> forty =
        IntStream.range(0, 40)
            .mapToObj(i ->
                new Vm("vm" + i, "a-1", 1 << 30, 1, "", "mesh", "", 0.3, 0, null, null, List.of()))
            .toList();
    var meshed =
        new Site(site.links(), site.limits(), site.evacuation(), site.hosts(), forty, List.of());
    assertThat(Capacity.peakCores(meshed, 1, 2))
        .as("its hosts do no other work")
        .isBetween(3.5, 4.0);
    assertThat(Capacity.peakCores(meshed, 1, 6)).isEqualTo(6);
  }

  @Test
  void refusesAFaultOnASchedulerThatIsNotThere() {
    var fault = Fault.of(1, Fault.Action.KILL, new Fault.Target(Fault.Kind.SCHEDULER, "3"), 1);
    var settings =
        new LabSettings(world.withFaults(List.of(fault)), out, 1, 3, null, 0, null, null);
    assertThatThrownBy(() -> settings.plan(null)).hasMessageContaining("scheduler:3");
  }

  @Test
  void leavesAFolderThatIsNotALabsAlone() throws IOException {
    Path precious = Files.writeString(Files.createDirectory(out.resolve("data")).resolve("a"), "a");
    assertThatThrownBy(() -> new RunFolder(out).claim(false)).isInstanceOf(BadInput.class);
    assertThat(precious).exists();
  }

  @Test
  void everyMachineWorksOutTheSameLayoutWithTheHallsApart() throws IOException {
    List<String> all = List.of("s0", "s1", "s2", "a", "b");
    LabLayout onA = LabLayout.of(World.asGuessed(site), 3, new Machines(all, "a", out));
    LabLayout onScheduler = LabLayout.of(World.asGuessed(site), 3, new Machines(all, "s1", out));

    assertThat(onA).usingRecursiveComparison().ignoringFields("here").isEqualTo(onScheduler);
    assertThat(onA.agentsHere()).isNotEmpty().allMatch(each -> each.host().hall().equals("hall-a"));
    assertThat(onA.schedulersHere()).isEmpty();
    assertThat(onScheduler.schedulersHere()).hasSize(1);
    assertThat(onScheduler.agentsHere()).isEmpty();
  }
}
