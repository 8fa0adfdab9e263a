package waves.simulation;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static waves.simulation.PlanAndNightTest.stored;

import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import waves.audit.Summary;
import waves.control.proto.AskDrain;
import waves.control.proto.Command;
import waves.control.proto.Evacuate;
import waves.control.proto.SetBudget;
import waves.planner.SeedForecast;
import waves.planner.assessment.Assessment;
import waves.planner.cost.Backlog;
import waves.planner.work.Blocked;
import waves.site.Host;
import waves.site.Link;
import waves.site.Site;
import waves.site.Units;
import waves.site.VmDisks;
import waves.world.World;

/** What "Fits" says of a hall with exact inputs and no faults is true. */
class TrueFitTest {
  private static Assessment fromFiles(World world, double preparedS) {
    Backlog work = Backlog.of(world.site(), Scene.EPOCH_MS);
    return Assessment.of(SeedForecast.after(preparedS, work, Map.of()), Map.of(), Map.of());
  }

  @ParameterizedTest
  @CsvSource({
    "headers-on-a-slow-store, 100",
    "slow-disk-behind-other-seeds, 0",
    "preparation-leaves-whole-disks, 600",
    "last-seed-before-a-long-move, 0",
    "second-plan-deals-halls-worse, 0",
    "slow-host-starved-by-its-rack, 0",
    "vm-makes-way-among-halls, 0",
    "room-that-only-a-search-finds, 0"
  })
  void aHallThatFitsIsEmptiedWithinItsDoubt(String hall, double preparedS) throws Exception {
    World world = stored(hall);
    Assessment plan = fromFiles(world, preparedS);
    assertThat(plan.fits()).isTrue();
    var drill = new Drill(world);
    if (preparedS > 0) {
      drill.simulation.prepare(preparedS, _ -> {});
    }
    Summary night = drill.evacuate().finish();
    assertThat(night.blocked()).isEmpty();
    assertThat(night.timeS()).isLessThan(requireNonNull(plan.timeS()) + plan.doubtS());
  }

  @Test
  void guestsThatNeedNearlyAWholeStreamGainLittleOnWhatOthersLeave() throws Exception {
    World world = stored("guests-near-their-streams-rate");
    assertThat(new Drill(world).evacuate().finish().timeS())
        .isLessThan(1.08 * requireNonNull(fromFiles(world, 0).timeS()));
  }

  @ParameterizedTest
  @CsvSource({"compressed-group-writes-its-disks", "throttled-group-writes-its-disks"})
  void whatShrinksAGroupsWritesToMemoryIsNotCountedOnForItsDisks(String hall) throws Exception {
    assertThat(fromFiles(stored(hall), 0).blocked())
        .extracting(Blocked::cause)
        .containsOnly(Blocked.Cause.WRITES_TOO_FAST);
  }

  @Test
  void aDisksWritesMustFitBesideWhatItsGuestsMemoryKeepsOfTheStream() throws Exception {
    assertThat(fromFiles(stored("disk-writer-beside-a-thin-path"), 0).blocked())
        .extracting(Blocked::vm)
        .containsExactly("v3");
  }

  @Test
  void noChatterIsBlamedForWhatDisksTake() throws Exception {
    assertThat(fromFiles(stored("silent-guests-with-disks"), 0).binds())
        .isNotEmpty()
        .noneMatch(bind -> bind.contains("chatter"));
  }

  @Test
  void aPlanCountsTheRoundTripThatProbesFound() {
    World world = Drill.hall(1, vm -> vm.withLimits(0.15, 0));
    var drill = new Drill(world);
    assertThat(drill.survey(world.site()).unchecked())
        .anyMatch(what -> what.contains("round trip"));

    for (double roundTripS : List.of(0.08, 0.002)) {
      drill.view(view -> view, core -> core::read).probedPaths(Map.of("link", roundTripS));
      Assessment plan = drill.whatIf().ofHall(world.site());
      assertThat(plan.fits()).isEqualTo(roundTripS < 0.01);
      assertThat(plan.binds()).noneMatch(what -> what.contains("writes"));
      assertThat(plan.unchecked()).noneMatch(what -> what.contains("round trip"));
    }
  }

  @Test
  void aPlanNamesWhatItCouldNotCheck() {
    World world = Drill.hall(1);
    assertThat(fromFiles(world, 0).unchecked())
        .anyMatch(what -> what.contains("on 3 of 3 hosts"))
        .anyMatch(what -> what.contains("huge pages"))
        .anyMatch(what -> what.contains("saved images"));
    assertThat(uncheckedWhereAllAreAskedBut("b1"))
        .anyMatch(what -> what.contains("on 1 of 3 hosts such as b1"));
    assertThat(uncheckedWhereAllAreAskedBut("a1")).noneMatch(what -> what.contains("hosts"));
  }

  private static List<String> uncheckedWhereAllAreAskedBut(String bare) {
    World world = Drill.hall(1);
    return new Drill(
            world, Spoilt.listings((host, listing) -> listing.setTellsNeeds(!host.equals(bare))))
        .survey(world.site())
        .unchecked();
  }

  /**
   * The night moves vm0. An urgent drain is moving a guest of this size from another hall to b0.
   */
  private static Assessment besideADrainOf(long gib, double budgetGbps) {
    return besideADrainOf(gib, budgetGbps, Evacuate.getDefaultInstance());
  }

  private static Assessment besideADrainOf(long gib, double budgetGbps, Evacuate night) {
    Site site = Drill.hall(2).site();
    site =
        site.withHosts(
                Stream.of("a", "b", "c")
                    .map(hall -> new Host(hall + 0, hall, "r", 64L << 30, 16, 10 * Units.GBPS))
                    .toList())
            .withLinks(
                List.of(site.links().getFirst(), new Link("c", "c", "b", 40 * Units.GBPS, 0)))
            .withVms(
                List.of(
                    site.vms().getFirst(), site.vms().getLast().on("c0").withMemory(gib << 30)));
    var drill = new Drill(World.asGuessed(site));
    drill.survey(site);
    drill.ask(
        Command.newBuilder()
            .setDrain(AskDrain.newBuilder().addHosts("c0").addToHalls("b").setPriority(1)));
    var budget = SetBudget.newBuilder().setLink("c").setBytesPerS(budgetGbps * Units.GBPS);
    drill.pass(1).ask(Command.newBuilder().setSetBudget(budget));
    return drill.whatIf().evacuate(site, night).plan();
  }

  @Test
  void aNightIsPlannedInTheRoomAndTheRateThatAnUrgentDrainLeaves() {
    assertThat(besideADrainOf(62, 28).fits()).isFalse();
    assertThat(besideADrainOf(62, 0).fits()).isFalse();
    assertThat(besideADrainOf(48, 0).timeS()).isLessThan(10);
    var later = Evacuate.newBuilder().setStartEpochMs(Scene.EPOCH_MS + 3_600_000).build();
    assertThat(besideADrainOf(62, 28, later).fits()).isFalse();
    assertThat(besideADrainOf(48, 28, later).timeS()).isLessThan(10);
    Assessment plan = besideADrainOf(48, 28);
    assertThat(plan.fits()).isTrue();
    assertThat(plan.timeS()).isGreaterThan(40);
    assertThat(plan.vms()).isOne();
    assertThat(plan.waves()).flatMap(Assessment.WaveView::moves).hasSize(1);
  }

  @ParameterizedTest
  @CsvSource({"a0, false", "b0, true"})
  void aGuestIsPlannedOnlyForAgentsThatCanShareItsStream(String outdated, boolean fits) {
    World world = Drill.hall(1);
    Parts mixed =
        Spoilt.listings((host, listing) -> listing.setStreamFormat(host.equals(outdated) ? 0 : 1));
    assertThat(new Drill(world, mixed).survey(world.site()).fits()).isEqualTo(fits);
  }

  @ParameterizedTest
  @CsvSource({"b, 1", "d, 1", "b, 0", "d, 0"})
  void aLongDrainOnALinkOfItsOwnAddsLittleToTheNightsTimeOrDoubt(String to, long diskGib) {
    Site site = Drill.hall(2).site();
    site =
        site.withHosts(
                Stream.of("a", "b", "c", "d")
                    .map(hall -> new Host(hall + 0, hall, "r", 256L << 30, 16, 25 * Units.GBPS))
                    .toList())
            .withLinks(List.of(site.links().getFirst(), new Link("c", "c", to, Units.GBPS, 0)))
            .withVms(
                List.of(
                    site.vms()
                        .getFirst()
                        .withMemory(32L << 30)
                        .withDisks(new VmDisks("", diskGib << 30, 0.0)),
                    site.vms()
                        .getLast()
                        .on("c0")
                        .withMemory(128L << 30)
                        .withDisks(new VmDisks("", diskGib << 40, 0.0))));
    var drill = new Drill(World.asGuessed(site));
    Assessment alone = drill.survey(site);
    drill.ask(
        Command.newBuilder()
            .setDrain(AskDrain.newBuilder().addHosts("c0").addToHalls(to).setPriority(1)));
    Assessment beside = drill.pass(1).whatIf().ofHall(site);
    assertThat(beside.fits()).isTrue();
    assertThat(requireNonNull(beside.timeS()) + beside.doubtS())
        .isLessThan(1.1 * (requireNonNull(alone.timeS()) + alone.doubtS()));
    assertThat(beside.diskBytes()).isEqualTo(alone.diskBytes());
  }
}
