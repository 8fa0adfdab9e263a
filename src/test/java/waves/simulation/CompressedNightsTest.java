package waves.simulation;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;
import static waves.site.Units.GBPS;
import static waves.site.Units.GIB;
import static waves.site.Units.MB;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import waves.audit.Summary;
import waves.planner.assessment.Assessment;
import waves.planner.cost.Backlog;
import waves.scheduler.api.Status;
import waves.site.CompressionPolicy;
import waves.site.Evacuation;
import waves.site.Link;
import waves.site.Moment;
import waves.site.Site;
import waves.site.Vm;
import waves.site.VmDisks;
import waves.world.DiskLoad;
import waves.world.Fault;
import waves.world.GuestLoad;
import waves.world.GuestMemory;
import waves.world.LinkLoad;
import waves.world.Steps;
import waves.world.World;

/** How the dispatcher spends cores. A core packs 250 MB/s to 0.4, and the link has 3,500 MB/s. */
class CompressedNightsTest {
  private static final GuestMemory USUAL = new GuestMemory(0.4, 250 * MB);

  private static World hall(int vms, double cores, UnaryOperator<Vm> change) {
    World world = Drill.hall(vms, vm -> change.apply(vm.withMemory(16L << 30)));
    Site site = world.site();
    var hosts = site.hosts().stream().map(host -> host.withMigrationCores(cores)).toList();
    return packing(world.withSite(site.withHosts(hosts)), Steps.constant(USUAL));
  }

  private static World packing(World world, Steps<GuestMemory> memory) {
    Map<String, Steps<GuestMemory>> memories = new HashMap<>();
    world.site().vms().forEach(vm -> memories.put(vm.name(), memory));
    return world.withMemories(memories);
  }

  /** Every guest writes so fast to 1 GiB, and tenants leave the link this much. */
  private static World writing(World world, double writesMbS, double roomMbS) {
    Map<String, Steps<GuestLoad>> guests = new HashMap<>();
    var load = Steps.constant(new GuestLoad(writesMbS * MB, (long) GIB));
    world.site().vms().forEach(vm -> guests.put(vm.name(), load));
    var link = Steps.constant(new LinkLoad(40 * GBPS, 40 * GBPS - roomMbS * MB));
    return new World(world.site(), guests, Map.of("link", link), List.of(), List.of())
        .withMemories(world.memories());
  }

  private static Summary night(World world) {
    Summary night = new Drill(world).evacuate().finish();
    assertThat(night.moved()).isEqualTo(world.site().vms().size());
    assertThat(night.aborts()).isZero();
    return night;
  }

  /** Compressing takes more cores than undoing it, so one core is enough only on the way out. */
  @ParameterizedTest
  @CsvSource({"4, 1", "1, 0"})
  void aGroupIsStagedOnlyIfEachMemberCouldComeBack(double destinationCores, int staged) {
    World world =
        hall(2, 4, vm -> Drill.inGroup(vm).on("a0").withMemory(4L << 30).withLimits(0.3, 0));
    var hosts =
        world.site().hosts().stream()
            .map(host -> host.slowedTo(Map.of("a0", 300 * MB)))
            .map(host -> host.hall().equals("b") ? host.withMigrationCores(destinationCores) : host)
            .toList();
    world = writing(world.withSite(world.site().withHosts(hosts).withStaging()), 450, 3000);
    var drill = new Drill(world);
    assertThat(drill.survey(world.site()).stagedGroups()).hasSize(staged);

    Summary night = drill.evacuate().judge();

    assertThat(night.stagedGroups()).isEqualTo(staged);
    assertThat(night.blocked())
        .hasSize(2 - 2 * staged)
        .allMatch(vm -> vm.reason().contains("could not come back"));
  }

  @ParameterizedTest
  @CsvSource({"6, 0.43", "2, 0.46"})
  void asManyStreamsRunAsFillTheLinkCompressed(double cores, double mostRatio) {
    assertThat(night(hall(48, cores, vm -> vm)).ratio()).isLessThan(mostRatio);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 3, 6})
  void aHallWithTooFewCoresToFillTheLinkIsNoSlowerThanRaw(int vms) {
    World world = hall(vms, 1, vm -> vm);
    assertThat(night(world).timeS()).isLessThan(night(world.withMemories(Map.of())).timeS() + 1.5);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void guestsThatOutrunTheirCoresCatchUpRawAndUnthrottled(boolean grouped) {
    World world = writing(hall(4, 2, grouped ? Drill::inGroup : vm -> vm), 600, 2700);
    assertThat(night(world).throttleS()).isZero();
  }

  @Test
  void aGuestThatOnlyCompressionLetsConvergeMoves() {
    assertThat(night(writing(hall(1, 6, vm -> vm.withLimits(0.3, 0)), 600, 400)).timeS())
        .isLessThan(30);
  }

  @Test
  void aGuestWhoseMemoryStopsCompressingGoesOnRaw() {
    var stops = new Steps.Change<>(10, new GuestMemory(1, 250 * MB));
    World world =
        packing(writing(hall(1, 2, vm -> vm), 20, 450), new Steps<>(USUAL, List.of(stops)));
    var drill = new Drill(world).evacuate();
    assertThat(drill.finish().timeS()).isLessThan(41);
    assertThat(drill.schedule.toString()).containsSubsequence(",compress,", ",raw,", ",commit,");
  }

  @ParameterizedTest
  @CsvSource({"60, 0", "130, 1"})
  void aWindowHoldsThoughMemoryStopsCompressingAndTheLeaderDies(double closesS, int moved) {
    var stops = new Steps.Change<>(5, GuestMemory.INCOMPRESSIBLE);
    World hall = hall(1, 4, vm -> vm.withRules(vm.rules().withWindow(null, Moment.after(closesS))));
    // It would take 35 s if it went on compressing, and takes about 80.
    var drill = new Drill(packing(writing(hall, 1, 200), new Steps<>(USUAL, List.of(stops))));
    Summary night =
        drill.evacuate().pass(20).fault(Fault.Action.KILL, Fault.Kind.LEADER, 5).finish();
    assertThat(night.moved()).isEqualTo(moved);
    assertThat(night.blocked()).hasSize(1 - moved).allMatch(vm -> vm.reason().contains("window"));
  }

  @Test
  void aStretchThatDoesNotCompressIsFollowedByCompressionAgain() {
    var changes =
        List.of(new Steps.Change<>(4, GuestMemory.INCOMPRESSIBLE), new Steps.Change<>(10, USUAL));
    // Raw from the fourth second on, it would take 78 s.
    World world = packing(writing(hall(1, 4, vm -> vm), 1, 200), new Steps<>(USUAL, changes));
    assertThat(night(world).timeS()).isLessThan(42);
  }

  @Test
  void anAttemptThatEndsInSuchAStretchIsFollowedByACompressedOne() {
    var changes =
        List.of(new Steps.Change<>(4, GuestMemory.INCOMPRESSIBLE), new Steps.Change<>(11, USUAL));
    var drill =
        new Drill(packing(writing(hall(1, 4, vm -> vm), 1, 200), new Steps<>(USUAL, changes)));
    drill.evacuate().pass(10).fault(Fault.Action.KILL, "a0", 1);
    Summary night = drill.finish();
    assertThat(night.aborts()).isOne();
    // A raw second attempt would end after 90 s.
    assertThat(night.timeS()).isLessThan(60);
  }

  @Test
  void movesThatEachFillTheLinkDoNotTakeItFromEachOther() {
    World world = writing(hall(3, 4, vm -> vm.withMemory(1L << 30).withLimits(0.3, 0)), 22, 50);
    var drill = new Drill(packing(world, Steps.constant(new GuestMemory(0.9, 500 * MB))));
    assertThat(drill.evacuate().finish().aborts()).isZero();
    assertThat(
            drill.schedule.toString().lines().filter(line -> line.matches(".*,rate,.*,0(\\.0*)?,")))
        .hasSizeLessThan(10);
  }

  @Test
  void aDriverThatTakesNoSampleIsCompressedFromWhatItsStreamShows() {
    Tap deaf = (method, _, passOn) -> method.equals("sampledCompression") ? null : passOn.get();
    var drill = new Drill(hall(48, 6, vm -> vm), Spoilt.dispatchers(() -> deaf));
    assertThat(drill.evacuate().finish().ratio()).isLessThan(0.46);
  }

  /** Each host's one core has time for about one of its four guests. */
  @Test
  void scarceCoresAreSpentOnTheGuestsThatShrinkMost() {
    World world =
        hall(
            24,
            1,
            vm -> vm.withMemory(8L << 30).on("a" + Integer.parseInt(vm.name().substring(2)) / 4));
    Map<String, Steps<GuestMemory>> memories = new HashMap<>();
    for (int i = 0; i < 24; i++) {
      memories.put("vm" + i, Steps.constant(new GuestMemory(i % 4 == 3 ? 0.1 : 0.8, 250 * MB)));
    }

    // With the best guests compressed the links carry 0.76 of the memory, and with any, 0.87.
    assertThat(night(world.withMemories(memories)).linkRatio()).isLessThan(0.83);
  }

  @Test
  void statusCountsOnRawForWhatAHostsCoresCannotCompressInTime() {
    var drill = new Drill(hall(12, 1, vm -> vm.withMemory(4L << 30).on("a0"))).evacuate().pass(3);
    Status status = drill.look(reader -> reader.snapshot().status());
    double leftS = (double) (requireNonNull(status.finishEpochMs()) - status.epochMs()) / 1e3;
    assertThat(leftS).isCloseTo(drill.finish().timeS() - 3, withinPercentage(25));
  }

  @Test
  void whatForbidsCompressionIsSentRawAndPlannedSo() {
    World vms = hall(12, 6, vm -> vm.withCompression(new CompressionPolicy(false, 0.4)));
    World all = hall(12, 6, vm -> vm.withCompression(new CompressionPolicy(true, 0.4)));
    Site site = all.site();
    World off =
        all.withSite(
            new Site(
                site.links(),
                site.limits().withCompression(false),
                site.evacuation(),
                site.hosts(),
                site.vms(),
                List.of()));
    for (World world : List.of(vms, off)) {
      var drill = new Drill(world);
      Assessment plan = drill.survey(world.site());
      assertThat(plan.wireBytes()).isCloseTo(plan.sentBytes(), withinPercentage(1));
      assertThat(drill.evacuate().finish().ratio()).isGreaterThan(1);
      assertThat(drill.schedule.toString()).doesNotContain("compress");
    }
  }

  @ParameterizedTest
  @CsvSource({"48, 6", "96, 2"})
  void aSurveysForecastHolds(int vms, double cores) {
    World world = hall(vms, cores, vm -> vm);
    var drill = new Drill(world);
    Assessment plan = drill.survey(world.site());
    assertThat(plan.packedShare()).isEqualTo(1);
    assertThat(plan.wireBytes()).isLessThan(plan.sentBytes());
    assertThat(plan.timeS()).isCloseTo(drill.evacuate().finish().timeS(), withinPercentage(5));
  }

  @Test
  void aHallFitsOnCompressionOnlyOnceThatIsMeasuredOrStated() {
    World world = hall(48, 6, vm -> vm);
    Site site = world.site().withEvacuation(new Evacuation("a", "b", 150.0, null));
    Assessment blind = Assessment.of(Backlog.of(site, 0), Map.of(), Map.of());
    assertThat(blind.fits()).isFalse();
    assertThat(blind.remedies()).anyMatch(words -> words.contains("waves survey"));

    var policy = new CompressionPolicy(true, 0.4);
    Site stated = site.withVms(site.vms().stream().map(vm -> vm.withCompression(policy)).toList());
    assertThat(Assessment.of(Backlog.of(stated, 0), Map.of(), Map.of()).fits()).isTrue();
    assertThat(new Drill(world.withSite(site)).survey(site).fits()).isTrue();
  }

  @Test
  void aGroupWhoseCoresOnlyJustKeepUpGoesOnRaw() {
    var disk = new VmDisks("", 1L << 28, null);
    World world =
        hall(
            3,
            4,
            vm ->
                Drill.inGroup(vm).on("a0").withMemory(1L << 30).withLimits(0.3, 0).withDisks(disk));
    var unstated = new DiskLoad(new GuestLoad(30 * MB, disk.bytes()), 0.4);

    night(
        writing(world, 312, 3500)
            .withDisks(Map.of("vm0", unstated, "vm1", unstated, "vm2", unstated)));
  }

  @Test
  void aGuestWithAFullHotSetIsNotStoppedWithMoreThanALongPathLeavesTimeFor() {
    World hall = Drill.hall(1, vm -> vm.withMemory(1L << 30).withGuesses(1600e6, 256L << 20));
    World world =
        hall.withSite(hall.site().withLinks(List.of(new Link("link", "a", "b", 615e6, 0))))
            .withMemories(Map.of("vm0", Steps.constant(new GuestMemory(0.375, 287e6))));
    for (int seed = 1; seed <= 4; seed++) {
      Setup apart = new Setup(seed, 3, 1, 1, Policies.waves(Order.GRAPH)).apart(0.043);
      assertThat(new Drill(world, apart).evacuate().finish().aborts()).isZero();
    }
  }
}
