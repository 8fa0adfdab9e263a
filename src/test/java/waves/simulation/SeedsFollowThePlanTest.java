package waves.simulation;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.DoubleFunction;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;
import waves.KnownBug;
import waves.audit.Summary;
import waves.audit.evidence.Event;
import waves.control.proto.Command;
import waves.control.proto.Entry;
import waves.control.proto.Evacuate;
import waves.control.proto.MoveVms;
import waves.control.proto.SetBudget;
import waves.control.proto.SteerDrain;
import waves.control.proto.ToScheduler;
import waves.control.proto.Transfer;
import waves.control.replica.Replicas;
import waves.planner.assessment.Assessment;
import waves.planner.assessment.FitAnswer;
import waves.planner.work.Blocked;
import waves.scheduler.api.WhatIf;
import waves.scheduler.view.StatusReader;
import waves.site.Evacuation;
import waves.site.Flow;
import waves.site.Host;
import waves.site.Link;
import waves.site.Moment;
import waves.site.Site;
import waves.site.Store;
import waves.site.Units;
import waves.site.Vm;
import waves.site.VmDisks;
import waves.world.Defects;
import waves.world.DiskLoad;
import waves.world.Fault;
import waves.world.GuestLoad;
import waves.world.LinkLoad;
import waves.world.Steps;
import waves.world.World;

/** Seeds are placed, ordered and given up by the same facts as the night is planned by. */
final class SeedsFollowThePlanTest {
  private static final double LINK_BYTES_PER_S = 40 * Units.GBPS;

  private static Vm withDisk(Vm vm, double gib) {
    return vm.withDisks(new VmDisks("", (long) (gib * Units.GIB), 0.0));
  }

  private static Vm until(Vm vm, double closesS) {
    return vm.withRules(vm.rules().withWindow(null, Moment.after(closesS)));
  }

  private static Host host(String name, long gib, double gbps) {
    return new Host(name, name.substring(0, 1), name, gib << 30, 64, gbps * Units.GBPS);
  }

  /**
   * The hall {@code a}, which is emptied to these hosts. Each link has the name of its far hall.
   */
  private static Site site(int vms, UnaryOperator<Vm> change, Host... targets) {
    Site site = Drill.hall(vms, change).site();
    List<Host> hosts = new ArrayList<>(site.hosts().subList(0, vms));
    hosts.addAll(List.of(targets));
    List<String> halls = hosts.stream().map(Host::hall).distinct().skip(1).toList();
    List<Link> links = new ArrayList<>();
    halls.forEach(hall -> links.add(new Link(hall, "a", hall, LINK_BYTES_PER_S, 0)));
    return site.withHosts(hosts)
        .withLinks(links)
        .withEvacuation(new Evacuation("a", halls, 3600.0, null));
  }

  private static Site twoHalls(double diskGib) {
    return site(8, vm -> withDisk(vm, diskGib), host("b0", 64, 25), host("c0", 64, 25));
  }

  private static List<String> seeds(Drill drill) {
    return drill.ledger().transfers().all().stream().map(Transfer::getDestination).toList();
  }

  @ParameterizedTest
  @ValueSource(doubles = {0, 0.03})
  void noSeedGoesToAHallWhoseLinkHasNoRoom(double freeShare) {
    Site site = twoHalls(4);
    var load = new LinkLoad(LINK_BYTES_PER_S, (1 - freeShare) * LINK_BYTES_PER_S);
    var drill =
        new Drill(
            new World(site, Map.of(), Map.of("c", Steps.constant(load)), List.of(), List.of()));
    drill.survey(site);

    assertThat(seeds(drill.evacuate().pass(1))).hasSize(8).containsOnly("b0");
  }

  @Test
  void seedsOutlastAnOutageForAsLongAsTheyTookToCopyAndThenLeaveItsHall() {
    Site site = twoHalls(40);
    var drill = new Drill(World.asGuessed(site));
    drill.simulation.prepare(2, _ -> {});
    List<String> before = seeds(drill.pass(90));
    drill.ask(
        Command.newBuilder().setSetBudget(SetBudget.newBuilder().setLink("c").setBytesPerS(0)));

    assertThat(seeds(drill.evacuate().pass(75))).filteredOn("c0"::equals).hasSize(4);
    assertThat(before).filteredOn("c0"::equals).hasSize(4);
    assertThat(drill.pass(150).ledger().fleet().residents("b0")).hasSize(8);
  }

  @Test
  void talkersThatOnlySamplesShowAreSeededInOneHall() {
    Site site = twoHalls(1);
    List<Flow> pairs =
        IntStream.range(0, 4)
            .mapToObj(i -> new Flow("vm" + 2 * i, "vm" + (2 * i + 1), Units.GBPS))
            .toList();
    var drill = new Drill(new World(site, Map.of(), Map.of(), pairs, List.of()));
    drill.survey(site);
    drill.evacuate().pass(60);

    assertThat(pairs)
        .allSatisfy(pair ->
            assertThat(drill.runs(pair.from()).getLast())
                .isEqualTo(drill.runs(pair.to()).getLast()));
  }

  @Test
  void aSeedLeavesAHostThatIsTooSlowForItsGuest() {
    Site site =
        site(
            1,
            vm -> withDisk(vm, 1).withLimits(0.3, 0).withGuesses(300 * Units.MB, null),
            host("b0", 64, 1),
            host("b1", 64, 25));
    var drill = new Drill(World.asGuessed(site));
    drill.survey(site);
    drill.ask(SeedingTest.cordon("b1", true));
    drill.ask(Command.newBuilder().setSetPreparing(true));
    assertThat(seeds(drill.pass(20))).containsExactly("b0");
    drill.ask(SeedingTest.cordon("b1", false));

    Assessment plan = drill.whatIf().ofHall(site);
    assertThat(plan.fits()).isTrue();
    assertThat(drill.evacuate().pass(80).runs("vm0")).containsExactly("a0", "b1");
    assertThat(drill.judge().timeS()).isLessThan(requireNonNull(plan.timeS()) + plan.doubtS());
  }

  private static Drill seededOnTheOnlyHost(World world) {
    var drill = new Drill(world);
    drill.survey(world.site());
    drill.ask(Command.newBuilder().setSetPreparing(true));
    assertThat(seeds(drill.pass(20))).containsExactly("b0");
    return drill;
  }

  @Test
  void aHallDoesNotFitByASeedWhoseHostCanNoLongerTakeItsVm() {
    Site site = site(1, vm -> withDisk(vm, 1), host("b0", 6, 25));
    Drill drill = seededOnTheOnlyHost(World.asGuessed(site));
    assertThat(drill.whatIf().ofHall(site).diskBytes()).isZero();
    Vm vm = site.vms().getFirst();
    Vm choosy = vm.withRules(vm.rules().withPlacement(List.of("gpu"), false, ""));
    assertThat(drill.whatIf().ofHall(site.withVms(List.of(choosy))).fits()).isFalse();
    drill.ask(SeedingTest.cordon("b0", true));
    assertThat(drill.whatIf().ofHall(site).fits()).isFalse();
  }

  @Test
  void aPlanCountsWhatASeedHasFallenBehind() {
    var disk = new VmDisks("", 5L << 30, 30 * Units.MB);
    Site site = site(1, vm -> vm.withDisks(disk), host("b0", 6, 25));
    var writes = new DiskLoad(new GuestLoad(30 * Units.MB, disk.bytes()), 1);
    Drill drill = seededOnTheOnlyHost(World.asGuessed(site).withDisks(Map.of("vm0", writes)));
    drill.ask(Command.newBuilder().setSetPaused(true));
    assertThat(drill.pass(120).whatIf().ofHall(site).diskBytes()).isGreaterThan(2e9);
  }

  @ParameterizedTest
  @CsvSource({"b0, 1, false", "b0, 6, true", "a0, 6, false"})
  void aHallWhoseSeedFailsFitsOnlyIfAnotherHostWouldDo(String bad, int spareGib, boolean fits) {
    Site site = site(1, vm -> withDisk(vm, 1), host("b0", 64, 25), host("b1", spareGib, 25));
    var defect = new Defects.Defect(Defects.Kind.BAD_DISK, bad);
    var drill = new Drill(World.asGuessed(site).withDefects(new Defects(Map.of(defect, 1e9))));
    drill.survey(site);
    drill.ask(Command.newBuilder().setSetPreparing(true));
    assertThat(seeds(drill.pass(30))).containsExactly("b0");
    assertThat(drill.whatIf().ofHall(site).fits()).isEqualTo(fits);
  }

  @ParameterizedTest
  @CsvSource({"100, false", "200, true"})
  void windowsMustHoldTheDisksAndTheMemoryThatShareAPort(double closesS, boolean fits) {
    Site site =
        site(
            4,
            vm ->
                until(withDisk(vm, 1.5), closesS).withMemory(3L << 29).withGuesses(Units.MB, null),
            host("b0", 64, 1));
    assertThat(left(World.asGuessed(site)).isEmpty()).isEqualTo(fits);
  }

  @Test
  void aPausedEvacuationIsPlannedWithItsDisksAndSeeds() {
    Site site = site(1, vm -> withDisk(vm, 1), host("b0", 6, 25));
    SteerDrain pause = SteerDrain.newBuilder().setName("evacuation").setPause("not yet").build();
    var unprepared = new Drill(World.asGuessed(site));
    unprepared.survey(site);
    unprepared.ask(Command.newBuilder().setSteerDrain(pause));
    assertThat(unprepared.whatIf().ofHall(site).diskBytes()).isEqualTo(1L << 30);
    Drill prepared = seededOnTheOnlyHost(World.asGuessed(site));
    prepared.ask(Command.newBuilder().setSteerDrain(pause));
    assertThat(prepared.whatIf().ofHall(site).fits()).isTrue();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void theSeedOfAVmWithAWindowGoesBeforeOtherMovesAndSeeds(boolean othersHaveDisks) {
    Site site =
        site(
            12,
            vm ->
                vm.name().equals("vm0")
                    ? until(withDisk(vm, 10), 45)
                    : othersHaveDisks ? withDisk(vm, 100) : vm.withMemory(32L << 30),
            host("b0", 512, 25));
    var drill = new Drill(World.asGuessed(site));

    assertThat(drill.survey(site).fits()).isTrue();
    assertThat(drill.evacuate().pass(45).runs("vm0")).containsExactly("a0", "b0");
  }

  @Test
  void aSeedLeavesAHostThatRefusesItsGuest() {
    Site site = site(1, vm -> withDisk(vm, 20), host("b0", 512, 25), host("b1", 8, 25));
    var refusal = new Defects.Defect(Defects.Kind.NO_START, "b0");
    Drill drill =
        saying(
                World.asGuessed(site).withDefects(new Defects(Map.of(refusal, 1e9))),
                (host, message) -> {
                  if (host.equals("b0") && message.hasReport()) {
                    message
                        .getReportBuilder()
                        .getAttemptsBuilderList()
                        .forEach(one -> one.setRefusedGuest(true));
                  }
                })
            .evacuate();

    assertThat(seeds(drill.pass(5))).containsExactly("b0");
    assertThat(drill.pass(120).runs("vm0")).containsExactly("a0", "b1");
  }

  @Test
  void theSeedOfABlockedVmGivesItsRoomToOneWithNoDisks() {
    Site site =
        site(
            2,
            vm -> vm.name().equals("vm0") ? until(withDisk(vm, 20), 100) : vm,
            host("b0", 6, 25));
    var drill = new Drill(World.asGuessed(site));
    drill.survey(site);
    drill.simulation.begin(Command.newBuilder().setEvacuate(Evacuate.newBuilder().addHosts("a0")));
    drill.pass(5).ask(Command.newBuilder().setSetPaused(true));
    drill.pass(120).ask(Command.newBuilder().setMove(MoveVms.newBuilder().addVms("vm1")));
    drill.ask(Command.newBuilder().setSetPaused(false));

    assertThat(drill.pass(120).runs("vm1")).containsExactly("a1", "b0");
  }

  @Test
  void theSeedOfAVmThatNoHallSuitsIsNotSentToAndFroForEver() {
    Site site =
        site(
            1, vm -> withDisk(vm, 4).withLimits(0.1, 0.99), host("b0", 64, 25), host("c0", 64, 25));
    var drill = new Drill(World.asGuessed(site), Policies.waves(Order.GRAPH), 0.045);

    assertThat(drill.evacuate().pass(1200).events(Event.Image.class))
        .filteredOn(image -> image.state() == Event.ImageState.PARTIAL)
        .hasSizeLessThan(5);
  }

  @Test
  void norAreTheSeedsOfItsGroupLeftInTwoHalls() {
    Site site =
        site(2, vm -> withDisk(Drill.inGroup(vm), 40), host("b0", 64, 25), host("c0", 64, 25));
    Consumer<Entry.Builder> part =
        entry -> {
          entry.getSeedingBuilder().getOpensBuilder(0).setDestination("b0");
          entry.getSeedingBuilder().getOpensBuilder(1).setDestination("c0");
        };
    Function<SimulatedScheduler, Tap> parting =
        replica ->
            (_, args, passOn) -> {
              if (args.size() == 2
                  && args.getLast() instanceof Entry entry
                  && entry.getSeeding().getOpensCount() == 2) {
                args.set(1, Replicas.rewritten(requireNonNull(replica.core()), entry, part));
              }
              return passOn.get();
            };
    Drill drill = new Drill(World.asGuessed(site), Spoilt.schedulers(parting)).evacuate();

    assertThat(seeds(drill.pass(20))).containsExactly("c0", "c0");
  }

  /** A drill in which what each agent says is changed on its way. */
  private static Drill saying(World world, BiConsumer<String, ToScheduler.Builder> change) {
    return new Drill(
        world,
        Spoilt.agents(host ->
            (_, args, passOn) -> {
              args.replaceAll(arg -> {
                if (!(arg instanceof ToScheduler message)) {
                  return arg;
                }
                ToScheduler.Builder changed = message.toBuilder();
                change.accept(host, changed);
                return changed.build();
              });
              return passOn.get();
            }));
  }

  @ParameterizedTest
  @ValueSource(strings = {"of local disks", "on store new", "disks=DIR"})
  void aHallDoesNotFitIfItsAgentsListNoPlaceForADisk(String lack) {
    World local = World.asGuessed(site(1, vm -> withDisk(vm, 2), host("b0", 64, 25)));
    World world = lack.contains("store") ? SeedingTest.onStores(local, 0, "new") : local;
    Drill drill =
        saying(
            world,
            (host, message) -> {
              if (host.equals("b0") && message.hasListing()) {
                var listing = message.getListingBuilder();
                listing.getDiskFoldersBuilderList().forEach(one -> one.setFreeBytes(1L << 30));
                if (lack.contains("DIR")) {
                  listing.clearDiskFolders();
                }
              }
            });
    Assessment plan = drill.survey(world.site());

    assertThat(plan.fits()).isFalse();
    assertThat(plan.blocked().getFirst().reason()).contains(lack);
  }

  @Test
  void aSeedLeavesTheOneHostThatCannotWriteItsStore() {
    Site site = site(1, vm -> withDisk(vm, 2), host("b0", 64, 25), host("b1", 64, 25));
    var failing = new AtomicReference<>(Transfer.getDefaultInstance());
    Drill drill =
        saying(
            SeedingTest.onStores(World.asGuessed(site), 0, "new"),
            (_, message) -> {
              if (message.hasReport()) {
                message.getReportBuilder().getTransfersBuilderList().stream()
                    .filter(one -> one.getTransfer() == requireNonNull(failing.get()).getId())
                    .forEach(one -> one.setFailure("no such folder").setDestinationFailed(true));
              }
            });
    drill.simulation.prepare(2, _ -> {});
    Transfer first = requireNonNull(drill.pass(20).ledger().transfers().seedOf("vm0"));
    failing.set(first);
    drill.fault(Fault.Action.KILL, "a0", 1).pass(10);

    assertThat(drill.evacuate().pass(90).runs("vm0"))
        .hasSize(2)
        .doesNotContain(first.getDestination());
  }

  private static Site writingToDisk(double megabytesPerS, double throttle) {
    var disks = new VmDisks("", 1L << 30, megabytesPerS * Units.MB);
    return site(
        1,
        vm ->
            vm.withMemory(1L << 30)
                .withGuesses(Units.MB, null)
                .withDisks(disks)
                .withLimits(0.3, throttle),
        host("b0", 64, 0.7));
  }

  @ParameterizedTest
  @ValueSource(doubles = {0, 0.99})
  void aGuestThatWritesItsDiskTooFastDoesNotFit(double throttle) {
    Site site = writingToDisk(150, throttle);
    assertThat(new Drill(World.asGuessed(site)).survey(site).blocked())
        .extracting(Blocked::cause)
        .containsExactly(Blocked.Cause.WRITES_TOO_FAST);
  }

  @ParameterizedTest
  @ValueSource(ints = {20, 40, 60, 70, 80})
  void oneThatWritesItMoreSlowlyMovesInItsPlansTime(int megabytesPerS) {
    assertEndsAsPlanned(writingToDisk(megabytesPerS, 0.99));
  }

  @Test
  void disksAndMemoryShareAPortInThePlan() {
    assertEndsAsPlanned(
        site(
            12,
            vm -> withDisk(vm, 1).withMemory(1L << 30).withGuesses(Units.MB, null),
            host("b0", 64, 1)));
  }

  @Test
  void aSlowStoreThatIdlesBehindMovesIsWithinThePlansDoubt() {
    Site site =
        site(
            7,
            vm ->
                vm.name().equals("vm0")
                    ? withDisk(vm, 10).withStore("old")
                    : vm.withMemory(32L << 30),
            host("b0", 512, 100));
    assertEndsAsPlanned(
        site.withStores(
            List.of(
                new Store("old", "a", List.of(), 100 * Units.MB, "new"),
                new Store("new", "b", List.of(), 0, ""))));
  }

  private static void assertEndsAsPlanned(Site site) {
    var drill = new Drill(World.asGuessed(site));
    Assessment plan = drill.survey(site);
    Summary night = drill.evacuate().finish();
    assertThat(night.blocked()).isEmpty();
    assertThat(night.timeS())
        .isBetween(requireNonNull(plan.timeS()) / 2, requireNonNull(plan.timeS()) + plan.doubtS());
  }

  @Test
  void plainVmsLeaveTheOnlyHostsThatSuitOthers() {
    List<String> ssd = List.of("ssd");
    Site site =
        site(
            13,
            vm ->
                vm.name().matches("vm1.")
                    ? vm.withRules(vm.rules().withPlacement(ssd, false, ""))
                    : vm,
            host("b0", 64, 25),
            host("b1", 4, 25).withLabels(ssd),
            host("c0", 8, 25).withLabels(ssd));
    assertThat(left(World.asGuessed(site))).isEmpty();
  }

  static IntStream draws() {
    return IntStream.rangeClosed(1, Integer.getInteger("draws", 25));
  }

  @ParameterizedTest
  @MethodSource("draws")
  void tinyDisksChangeNeitherTheVerdictNorWhichVmsMove(int seed) {
    var random = new SplittableRandom(seed);
    Host[] targets =
        IntStream.range(0, random.nextInt(2, 6))
            .mapToObj(i ->
                host(
                        (i > 0 && random.nextBoolean() ? "c" : "b") + i,
                        64,
                        random.nextInt(3) == 0 ? 1 : 25)
                    .withLabels(random.nextBoolean() ? List.of("ssd") : List.of()))
            .toArray(Host[]::new);
    Site site = site(random.nextInt(2, 9), vm -> drawn(vm, random), targets);
    var load = new LinkLoad(LINK_BYTES_PER_S, random.nextBoolean() ? 0.9 * LINK_BYTES_PER_S : 0);
    var world = new World(site, Map.of(), Map.of("c", Steps.constant(load)), List.of(), List.of());
    Site withDisks = site.withVms(site.vms().stream().map(vm -> withDisk(vm, 0.01)).toList());

    assertThat(left(world.withSite(withDisks))).isEqualTo(left(world));
  }

  private static Vm drawn(Vm vm, SplittableRandom random) {
    Vm sized = vm.withMemory(random.nextLong(1, 5) << 30).withLimits(0.3, 0);
    return switch (random.nextInt(5)) {
      case 0 -> sized.withGuesses(300 * Units.MB, null);
      case 1 -> until(sized, 400);
      case 2 -> sized.withRules(vm.rules().withPlacement(List.of("ssd"), false, ""));
      default -> sized;
    };
  }

  /** The VMs that a night with no faults leaves, which are none just if it was said to fit. */
  private static List<String> left(World world) {
    var drill = new Drill(world);
    Assessment plan = drill.survey(world.site());
    drill.evacuate().pass(30 + 1.5 * requireNonNull(plan.timeS()));
    List<String> left =
        world.site().vms().stream().map(Vm::name).filter(vm -> drill.runs(vm).size() == 1).toList();
    assertThat(left.isEmpty())
        .as("%s are left, and %s blocked", left, plan.blocked())
        .isEqualTo(plan.fits());
    return left;
  }

  @Test
  void aSurveyFindsDiskWritesThatTheFilesLeaveOut() {
    Site stated = writingToDisk(150, 0);
    Site silent =
        stated.withVms(List.of(stated.vms().getFirst().withDisks(new VmDisks("", 1L << 30, null))));

    assertThat(new Drill(World.asGuessed(stated)).survey(silent).fits()).as("it fits").isFalse();
  }

  @Test
  @KnownBug(value = "survey-misses-refused-definition", failsWith = "it fits")
  void aHallDoesNotFitIfItsOnlyDestinationWillNotStartAGuest() {
    Site site = site(1, vm -> vm, host("b0", 64, 25));
    var refusal = new Defects(Map.of(new Defects.Defect(Defects.Kind.NO_START, "b0"), 1e9));

    assertThat(new Drill(World.asGuessed(site).withDefects(refusal)).survey(site).fits())
        .as("it fits")
        .isFalse();
  }

  @Test
  @KnownBug(value = "seeds-were-planned-from-other-facts", failsWith = "talkers that are parted")
  void talkersEndInOneHallThoughTheirSeedsBeganBeforeAnySample() {
    Site site = twoHalls(1);
    List<Flow> pairs =
        IntStream.range(0, 4)
            .mapToObj(i -> new Flow("vm" + 2 * i, "vm" + (2 * i + 1), Units.GBPS))
            .toList();
    var sampled = new AtomicBoolean();
    Drill drill =
        saying(
            new World(site, Map.of(), Map.of(), pairs, List.of()),
            (_, message) -> {
              if (!sampled.get()) {
                message.clearFlows();
              }
            });
    drill.survey(site);
    drill.ask(Command.newBuilder().setSetPreparing(true));
    assertThat(seeds(drill.pass(60))).isNotEmpty();
    sampled.set(true);
    drill.pass(60).evacuate().pass(60);

    assertThat(pairs)
        .filteredOn(
            pair -> !drill.runs(pair.from()).getLast().equals(drill.runs(pair.to()).getLast()))
        .as("talkers that are parted")
        .isEmpty();
  }

  @ParameterizedTest
  @ValueSource(ints = {200, 350})
  void aPlanCountsWhatAGroupsDisksWriteUntilTheLastIsSeeded(int megabytesPerS) {
    Site site = groupWritingToDisk(20, megabytesPerS);
    var drill = new Drill(World.asGuessed(site));
    assertEndsAsPlanned(drill, drill.survey(site));
  }

  @Test
  void itIsNotKnownWhetherAGroupWhoseDisksNearlyFillItsPathEverEnds() {
    Site site = groupWritingToDisk(100, 350);
    var drill = new Drill(World.asGuessed(site));
    drill.survey(site);
    drill.ask(Command.newBuilder().setSetPreparing(true));
    Assessment plan = drill.pass(600).whatIf().ofHall(site);
    assertThat(plan.answer()).isEqualTo(FitAnswer.NOT_KNOWN);
    assertThat(plan.safeDeadlineS()).isNull();
  }

  @Test
  void aPreparedGroupWithBusyDisksEndsByEveryDeadlineThatPlainlyFits() {
    Site site = groupWritingToDisk(100, 300);
    var drill = new Drill(World.asGuessed(site));
    drill.survey(site);
    drill.ask(Command.newBuilder().setSetPreparing(true));
    WhatIf prepared = drill.pass(600).whatIf();
    double safeS = requireNonNull(prepared.ofHall(site).safeDeadlineS());
    DoubleFunction<FitAnswer> within =
        seconds ->
            prepared
                .ofHall(site.withEvacuation(new Evacuation("a", List.of("b"), seconds, null)))
                .answer();
    assertThat(within.apply(safeS)).isEqualTo(FitAnswer.FITS);
    assertThat(within.apply(safeS - 2)).isEqualTo(FitAnswer.NOT_KNOWN);
    assertThat(drill.evacuate().pass(safeS).ledger().fleet().vmsLeft()).isZero();
  }

  private static Site groupWritingToDisk(long gib, int megabytesPerS) {
    var disks = new VmDisks("", gib << 30, megabytesPerS * Units.MB);
    return Drill.hall(8, vm -> Drill.inGroup(vm).withDisks(disks)).site();
  }

  private static void assertEndsAsPlanned(Drill drill, Assessment plan) {
    drill.evacuate().pass(requireNonNull(plan.timeS()) + plan.doubtS());
    assertThat(drill.ledger().fleet().vmsLeft()).as("VMs that are left").isZero();
  }

  @Test
  void aSeedWhoseSourceIsSilentIsNotCalledSeeded() {
    Site site = site(1, vm -> withDisk(vm, 1), host("b0", 64, 25));
    var drill = new Drill(World.asGuessed(site));
    drill.survey(site);
    drill.ask(Command.newBuilder().setSetPreparing(true));
    assertThat(drill.pass(30).look(StatusReader::snapshot).status().disks().seeded()).isOne();

    drill.fault(Fault.Action.KILL, "a0", 60).pass(30);

    assertThat(drill.look(StatusReader::snapshot).status().disks().seeded()).isZero();
  }
}
