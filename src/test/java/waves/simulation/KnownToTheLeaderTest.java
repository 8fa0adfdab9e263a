package waves.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import waves.control.proto.AskDrain;
import waves.control.proto.Command;
import waves.control.proto.GuestDisk;
import waves.control.proto.ProgramRun;
import waves.control.proto.SetSchedule;
import waves.control.proto.SteerDrain;
import waves.scheduler.api.DiskStatus;
import waves.scheduler.api.DrainStatus;
import waves.scheduler.api.Verdict;
import waves.site.Store;
import waves.site.VmDisks;
import waves.world.Fault;
import waves.world.World;

/** Trouble that the leader knows of shows in its surveys and its status. */
class KnownToTheLeaderTest {
  private static final World WITH_DISK =
      Drill.hall(1, vm -> vm.withDisks(new VmDisks("", 1L << 30, 0.0)));

  private static Drill prepared(World world) {
    var drill = new Drill(world);
    drill.simulation.prepare(120, _ -> {});
    return drill;
  }

  @Test
  void aSurveyNamesTwoDisksThatWouldTakeOnePlace() {
    World world = Drill.hall(1);
    List<Store> stores =
        List.of(
            new Store("one", "a", List.of(), 0, "new"),
            new Store("two", "a", List.of(), 0, "new"),
            new Store("new", "b", List.of(), 0, ""));
    var disk = GuestDisk.newBuilder().setPathInFolder("web.qcow2").setDataBytes(1);

    var drill =
        new Drill(
            world.withSite(world.site().withStores(stores)),
            Spoilt.listings((_, listing) -> {
              listing
                  .addDiskFoldersBuilder()
                  .setStore("new")
                  .setSizeBytes(1L << 40)
                  .setFreeBytes(1L << 40);
              listing
                  .getGuestsBuilderList()
                  .forEach(guest ->
                      guest
                          .addDisks(disk.setName("vda").setStore("one"))
                          .addDisks(disk.setName("vdb").setStore("two")));
            }));

    assertThat(drill.survey(drill.simulation.scene.world.site()).blocked())
        .singleElement()
        .asString()
        .contains("both be web.qcow2");
    assertThat(drill.look(reader -> reader.measurements().get()).servedAfterwards())
        .singleElement()
        .asString()
        .contains("both be web.qcow2");
  }

  @ParameterizedTest
  @ValueSource(strings = {"a", "b"})
  void aSurveyNamesADiskFolderThatAgentsMayNotWrite(String hall) {
    var drill =
        new Drill(
            WITH_DISK,
            Spoilt.listings((host, listing) -> {
              if (host.startsWith(hall)) {
                listing.getDiskFoldersBuilderList().forEach(one -> one.setUnwritable("/images"));
              }
            }));
    drill.survey(WITH_DISK.site());

    assertThat(drill.pass(5).survey(WITH_DISK.site()).blocked())
        .singleElement()
        .asString()
        .contains("write its disk folder /images");
  }

  @Test
  void aSeedOnASilentHostIsNotCalledSeeded() {
    Drill drill = prepared(WITH_DISK);
    drill.fault(Fault.Action.KILL, "b0", 600).fault(Fault.Action.KILL, "b1", 600).pass(20);

    DiskStatus disks = drill.look(reader -> reader.snapshot().disks());

    assertThat(disks.seeded()).isZero();
    assertThat(disks.seeds().getFirst().reason()).contains("does not answer");
  }

  @Test
  void statusHasAnEndedDrainWhoseProgramKeepsAHost() {
    World world = Drill.hall(1);
    world = world.withSite(world.site().withHosts(world.site().hosts().subList(0, 3)));
    var drill = new Drill(world);
    drill.survey(world.site());
    drill.ask(Command.newBuilder().setDrain(AskDrain.newBuilder().addHosts("b0").addToHalls("a")));
    var steer = SteerDrain.newBuilder().setName("b0");
    drill.ask(
        Command.newBuilder()
            .setSteerDrain(
                steer.setProgramStarts(
                    ProgramRun.newBuilder().setHost("b0").setId("1").setRunner("me"))));
    drill.ask(Command.newBuilder().setSteerDrain(steer.setEnd(true)));

    drill.evacuate().pass(30);

    assertThat(drill.lookAtRacks().status().drains())
        .singleElement()
        .matches(DrainStatus::needsAttention);
    assertThat(drill.look(reader -> reader.vm("vm0")).fix()).isEqualTo("waves drains");
  }

  private static Drill pausedPastItsDeadline() {
    Drill drill = new Drill(Drill.ofLargeGuests(1)).evacuate().pass(1);
    drill.ask(
        Command.newBuilder()
            .setSteerDrain(SteerDrain.newBuilder().setName("evacuation").setPause("wait")));
    long soonMs = drill.lookAtRacks().status().epochMs() + 10_000;
    drill.ask(
        Command.newBuilder().setSetSchedule(SetSchedule.newBuilder().setDeadlineEpochMs(soonMs)));
    return drill.pass(20);
  }

  @Test
  void aNightIsLateThoughADrainTookItsLastVm() {
    Drill drill = pausedPastItsDeadline();
    drill.ask(Command.newBuilder().setDrain(AskDrain.newBuilder().addHosts("a0")));

    assertThat(drill.pass(120).lookAtRacks().status().verdict().outcome())
        .isEqualTo(Verdict.Outcome.MISSED);
  }

  @Test
  void andThoughItWasEndedAfterItsDeadline() {
    Drill drill = pausedPastItsDeadline();
    drill.ask(
        Command.newBuilder()
            .setSteerDrain(SteerDrain.newBuilder().setName("evacuation").setEnd(true)));

    assertThat(drill.lookAtRacks().status().verdict().headline()).isEqualTo("Given up, late");
  }
}
