package waves.simulation;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import waves.audit.Audit;
import waves.audit.RunEvidence;
import waves.audit.Summary;
import waves.audit.evidence.Event;
import waves.control.host.HostEffects;
import waves.control.host.TransferEffects;
import waves.control.ledger.inventory.Inventories;
import waves.control.ledger.rows.DiskCopies;
import waves.control.proto.AskDrain;
import waves.control.proto.Cancel;
import waves.control.proto.Command;
import waves.control.proto.Cordon;
import waves.control.proto.DeleteSetAside;
import waves.control.proto.Evacuate;
import waves.control.proto.MoveVms;
import waves.control.proto.SteerDrain;
import waves.control.proto.ToScheduler;
import waves.control.proto.Transfer;
import waves.planner.SeedForecast;
import waves.planner.api.ClusterView;
import waves.planner.api.Directives;
import waves.planner.api.Dispatcher;
import waves.planner.assessment.Assessment;
import waves.planner.cost.Backlog;
import waves.scheduler.api.DiskStatus;
import waves.scheduler.api.DiskStatus.SeedState;
import waves.scheduler.api.VmStatus;
import waves.scheduler.view.StatusReader;
import waves.site.Evacuation;
import waves.site.Flow;
import waves.site.Host;
import waves.site.HostDisks;
import waves.site.Link;
import waves.site.Moment;
import waves.site.Site;
import waves.site.Store;
import waves.site.Units;
import waves.site.Vm;
import waves.site.VmDisks;
import waves.world.Defects;
import waves.world.Fault;
import waves.world.World;

/** Disks that move, from the request to the clearing up. Each takes about 17 s to seed. */
final class SeedingTest {
  private static final long DISK_BYTES = 20L << 30;

  private static World hall(int vms) {
    return Drill.hall(vms, SeedingTest::withLocalDisk);
  }

  private static Vm withLocalDisk(Vm vm) {
    return vm.withDisks(new VmDisks("", DISK_BYTES, 2 * Units.MB));
  }

  private static Drill preparing(World world) {
    var drill = new Drill(world);
    drill.simulation.prepare(2, _ -> {});
    return drill;
  }

  private static DiskCopies transfers(Drill drill) {
    return requireNonNull(drill.simulation.ledger()).transfers();
  }

  @Test
  void anUnpreparedNightSeedsEachDiskBeforeItsGuestMoves() {
    Drill drill = new Drill(hall(4)).evacuate();
    Summary summary = drill.finish();
    assertThat(summary.findings()).isEmpty();
    assertThat(summary.moved()).isEqualTo(4);
    assertThat(summary.aborts()).isZero();
    assertThat(summary.diskTb() * 1e12).isBetween(4.0 * DISK_BYTES, 4.05 * DISK_BYTES);
    assertThat(transfers(drill.pass(5)).all()).isEmpty();
    assertThat(transfers(drill).setAside()).hasSize(4);
  }

  @Test
  void seedsGoOnThoughNoLeaderLastsTenSeconds() {
    for (int tenths = 20; tenths <= 40; tenths++) {
      Drill drill = preparing(hall(1)).pass(3);
      // The second leader takes the lanes away, and may not live to log that they are free.
      drill.fault(Fault.Action.KILL, Fault.Kind.LEADER, 1).pass(tenths / 10.0);
      drill.fault(Fault.Action.KILL, Fault.Kind.ALL_SCHEDULERS, 7).pass(13);
      for (int i = 0; i < 15; i++) {
        drill.fault(Fault.Action.KILL, Fault.Kind.LEADER, 1).pass(7);
      }
      assertThat(images(drill, Event.ImageState.SEEDED)).as("after %d tenths", tenths).hasSize(1);
    }
  }

  @Test
  void theDiskWritesThatAMoveCarriesAreNotChargedAsMemory() {
    World world = Drill.hall(1, vm -> vm.withDisks(new VmDisks("", DISK_BYTES, 40 * Units.MB)));
    Drill drill = preparing(world).pass(60).evacuate();
    Summary summary = drill.finish();
    assertThat(summary.diskTb() * 1e3).isGreaterThan(0.02 * summary.sentGb());
    assertThat(drill.ledger().fleet().get("vm0").journey().getSentBytes())
        .isCloseTo(summary.sentGb() * 1e9, withinPercentage(1));
  }

  @Test
  void aPreparedNightCarriesOnlyLateWrites() {
    Summary summary = preparing(hall(4)).pass(60).evacuate().finish();
    assertThat(summary.findings()).isEmpty();
    assertThat(summary.moved()).isEqualTo(4);
    assertThat(summary.prepareS()).isBetween(20.0, 40.0);
    assertThat(summary.prepareTb() * 1e12).isBetween(4.0 * DISK_BYTES, 4.05 * DISK_BYTES);
    assertThat(summary.diskTb() * 1e12).isBetween(1.0, 0.05 * DISK_BYTES);
  }

  @Test
  void theDiskOfASplitGroupGoesBeforeOtherMovesAndSeeds() {
    World world =
        Drill.hall(
            24,
            vm ->
                switch (vm.name()) {
                  case "vm0" -> Drill.inGroup(vm.on("b0"));
                  case "vm1" -> withLocalDisk(Drill.inGroup(vm));
                  default -> vm.withMemory(32L << 30);
                });

    assertThat(new Drill(world).evacuate().pass(40).runs("vm1")).hasSize(2);
  }

  @Test
  void norIsItCompressedOnCoresThatAreSlowerThanTheLink() {
    World world = Drill.hall(2, vm -> Drill.inGroup(vm.name().equals("vm0") ? vm.on("b0") : vm));
    Site site = world.site();
    Site slow =
        site.withVms(List.of(site.vms().getFirst(), withLocalDisk(site.vms().getLast())))
            .withLimits(site.limits().withCompression(true))
            .withHosts(site.hosts().stream().map(host -> host.withMigrationCores(0.2)).toList());

    assertThat(new Drill(world.withSite(slow)).evacuate().pass(40).runs("vm1")).hasSize(2);
  }

  @Test
  void aGroupThatWasFoundSplitTurnsBackToAHostThatMayTakeIt() {
    World world =
        Drill.hall(
            2,
            vm ->
                vm.name().equals("vm0")
                    ? withLocalDisk(Drill.inGroup(vm.on("b0")))
                    : Drill.inGroup(vm).withLimits(0.3, 0));
    Tap turningBack =
        (_, _, passOn) -> {
          Object result = passOn.get();
          if (result instanceof Directives directives) {
            directives.advances.clear();
            directives.retreats.add("group");
          }
          return result;
        };
    Drill drill =
        new Drill(Drill.writing(world, 5000, "vm1"), Spoilt.dispatchers(() -> turningBack))
            .evacuate();

    assertThat(drill.pass(60).runs("vm0")).containsExactly("b0", "a1");
  }

  @Test
  void aSeedDoesNotTieItsGroupToAHallThatHasNoRoomForTheRest() {
    Site two = Drill.hall(2, vm -> withLocalDisk(Drill.inGroup(vm).withMemory(40L << 30))).site();
    List<Host> hosts = new ArrayList<>(two.hosts());
    List.of("c0", "c1").forEach(name -> hosts.add(new Host(name, "c", name, 64L << 30, 16, 1e9)));
    Site site =
        two.withHosts(hosts)
            .withLinks(List.of(two.links().getFirst(), new Link("other", "a", "c", 5e9, 0)))
            .withEvacuation(new Evacuation("a", List.of("b", "c"), 3600.0, null));
    var drill = new Drill(World.asGuessed(site));
    drill.survey(site);
    drill.ask(cordon("c0", true));
    Transfer first = transfers(drill.evacuate().pass(5)).all().iterator().next();
    drill.ask(cordon("c0", false));
    Stream.of("b0", "b1", "b2")
        .filter(host -> !host.equals(first.getDestination()))
        .forEach(host -> drill.ask(cordon(host, true)));

    assertThat(drill.pass(400).runs("vm0").getLast()).startsWith("c");
  }

  @Test
  void theSeedOfAVmWhoseWindowHasPassedGivesUpItsRoom() {
    Site site =
        Drill.hall(
                2,
                vm ->
                    withLocalDisk(vm.withMemory(40L << 30))
                        .withRules(
                            vm.rules()
                                .withWindow(
                                    null, vm.name().equals("vm0") ? Moment.after(200) : null)))
            .site();
    site =
        site.withHosts(
            site.hosts().stream().filter(host -> !host.name().matches("b[12]")).toList());
    var drill = new Drill(World.asGuessed(site));
    drill.survey(site);
    drill.simulation.begin(Command.newBuilder().setEvacuate(Evacuate.newBuilder().addHosts("a0")));
    drill.pass(5).ask(Command.newBuilder().setSetPaused(true));
    drill.pass(250).ask(Command.newBuilder().setMove(MoveVms.newBuilder().addVms("vm1")));
    drill.ask(Command.newBuilder().setSetPaused(false));

    assertThat(drill.pass(600).runs("vm1")).containsExactly("a1", "b0");
  }

  static Command.Builder cordon(String host, boolean on) {
    return Command.newBuilder().setCordon(Cordon.newBuilder().setHost(host).setCordoned(on));
  }

  private static DiskStatus disks(Drill drill) {
    return drill.look(reader -> reader.snapshot().disks());
  }

  private static List<Event.Image> images(Drill drill, Event.ImageState state) {
    return drill.events(Event.Image.class).stream()
        .filter(image -> image.state() == state)
        .toList();
  }

  private static String destination(Drill drill) {
    return requireNonNull(transfers(drill).seedOf("vm0")).getDestination();
  }

  static World onStores(World world, double leavingBytesPerS, String movesTo) {
    Site site = world.site();
    return world.withSite(
        site.withVms(site.vms().stream().map(vm -> vm.withStore("old")).toList())
            .withStores(
                List.of(
                    new Store("old", "a", List.of("r0"), leavingBytesPerS, movesTo),
                    new Store("new", "b", List.of(), 0, ""))));
  }

  @Test
  void theWritesThatAMoveCarriesKeepToTheStoresLimit() {
    double limitBytesPerS = 50 * Units.MB;
    World world = Drill.hall(1, vm -> vm.withDisks(new VmDisks("", 2L << 30, 20 * Units.MB)));
    Drill drill = new Drill(onStores(world, limitBytesPerS, "new")).evacuate();
    drill.finish();

    Event.DiskSent late = drill.events(Event.DiskSent.class).getLast();
    assertThat(late.wireBytes() / (late.atS() - late.openedS()))
        .as("the store's reads")
        .isLessThanOrEqualTo(limitBytesPerS);
  }

  private static World withHostDisks(World world, Function<Host, HostDisks> disks) {
    return world.withSite(
        world
            .site()
            .withHosts(
                world.site().hosts().stream()
                    .map(host -> host.withDisks(disks.apply(host)))
                    .toList()));
  }

  @Test
  void aSeedGoesOnThroughRestartsAndFailovers() {
    Drill drill = preparing(hall(1)).pass(3);
    long id = requireNonNull(transfers(drill).seedOf("vm0")).getId();
    drill.fault(Fault.Action.KILL, "a0", 1).pass(5);
    drill.fault(Fault.Action.KILL, destination(drill), 1).pass(5);
    drill.fault(Fault.Action.KILL, Fault.Kind.ALL_SCHEDULERS, 2).pass(40);
    assertThat(disks(drill).seeded()).isEqualTo(1);
    assertThat(transfers(drill).all()).extracting(Transfer::getId).containsExactly(id);
    assertThat(drill.ledger().attempts().allowances(id)).isEmpty();
    assertThat(drill.evacuate().finish().prepareTb() * 1e12).isLessThan(1.05 * DISK_BYTES);
  }

  @Test
  void aCancelClearsTheSeedAwayUnlessAPreparationKeepsIt() {
    Command.Builder cancel =
        Command.newBuilder().setCancel(Cancel.newBuilder().setEverything(true));
    Drill drill = preparing(hall(2)).pass(3).evacuate();
    drill.ask(cancel);
    assertThat(disks(drill.pass(40)).seeded()).isEqualTo(2);
    drill.ask(Command.newBuilder().setSetPreparing(false));
    assertThat(transfers(drill.pass(3)).all()).isEmpty();
    assertThat(images(drill, Event.ImageState.DELETED)).hasSize(2);

    Drill unprepared = new Drill(hall(2)).evacuate().pass(8);
    unprepared.ask(cancel);
    assertThat(transfers(unprepared.pass(3)).all()).isEmpty();
    assertThat(images(unprepared, Event.ImageState.DELETED)).hasSize(2);
  }

  @Test
  void theStepsThatRenewIndexesKeepTheSeeds() {
    Drill drill = preparing(hall(1)).pass(60);
    drill.ask(Command.newBuilder().setSetPreparing(true).setReindex(true));
    assertThat(transfers(drill.pass(12)).all()).hasSize(1);
    assertThat(images(drill, Event.ImageState.DELETED)).isEmpty();
  }

  @Test
  void theSeedOfADeletedVmIsClearedAway() {
    Drill drill = preparing(hall(1)).pass(30);
    drill.simulation.halls.host("a0").shutDown("vm0");
    assertThat(transfers(drill.pass(60)).all()).as("it may be rebooting").hasSize(1);
    assertThat(transfers(drill.pass(90)).all()).isEmpty();
    assertThat(images(drill, Event.ImageState.DELETED)).hasSize(1);
  }

  @Test
  void aCordonedDestinationGivesWayToAnotherOnceTheVmIsDue() {
    Drill drill = preparing(hall(1)).pass(30);
    String first = destination(drill);
    drill.ask(Command.newBuilder().setCordon(Cordon.newBuilder().setHost(first).setCordoned(true)));
    assertThat(destination(drill.pass(60))).isEqualTo(first);
    assertThat(drill.evacuate().finish().moved()).isEqualTo(1);
    assertThat(drill.runs("vm0")).doesNotContain(first);
    assertThat(images(drill, Event.ImageState.DELETED))
        .extracting(Event.Image::host)
        .containsExactly(first);
  }

  @Test
  void aCopyThatWasCommittedIsNeverASeedAgain() {
    Drill drill = new Drill(hall(1));
    drill.at(
        Fault.Step.RECEIVED,
        attempt -> {
          SimulatedHypervisor destination =
              drill.simulation.halls.host(attempt.getDestination()).hypervisor;
          destination.storageCuts++;
          drill.simulation.scene.agenda.after(1, () -> destination.storageCuts--);
        });
    assertThat(drill.evacuate().finish().moved()).isEqualTo(1);
    assertThat(images(drill, Event.ImageState.FLUSHED))
        .extracting(Event.Image::transfer)
        .hasSize(2)
        .doesNotHaveDuplicates();
  }

  /** The destination is cut off before it can say that it runs the guest. Both hosts lose power. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aGuestThatIsLostAfterItsResumeStaysWithItsNewestDisks(boolean declaredOff) {
    Drill drill = new Drill(hall(1));
    drill.at(
        Fault.Step.RESUME,
        attempt -> drill.fault(Fault.Action.CUT_OUT, attempt.getDestination(), 6));
    drill.evacuate().until(() -> drill.runs("vm0").size() == 2).pass(5);
    String destination = drill.runs("vm0").getLast();
    Runnable sourceOn = drill.simulation.injector.cutPower("a0");
    Runnable destinationOn = drill.simulation.injector.cutPower(destination);
    drill.pass(30);
    sourceOn.run();
    if (declaredOff) {
      drill.ask(Command.newBuilder().setResolveHostOff(destination));
      assertThat(drill.pass(5).look(reader -> reader.vm("vm0")).reason())
          .contains("newest disks are on " + destination);
    }
    destinationOn.run();
    assertThat(disks(drill.pass(60)).setAside())
        .extracting(DiskStatus.SetAsideImage::host)
        .containsExactly("a0");
    assertThat(drill.ledger().fleet().get("vm0").host().name()).isEqualTo(destination);
    assertThat(drill.ledger().fleet().get("vm0").present()).isFalse();
    assertThat(drill.ledger().attempts().ofVm("vm0")).isEmpty();
    assertThat(transfers(drill).all()).isEmpty();
  }

  @Test
  void aGuestThatIsBootedFromItsMovedDiskIsFoundThoughItsDestinationStaysOff() {
    Drill drill = bootedOnAThirdHost(onStores(hall(1), 0, "new")).pass(30);

    assertThat(drill.status().getFirst().host()).isEqualTo(drill.runs("vm0").getLast());
    assertThat(images(drill, Event.ImageState.SET_ASIDE))
        .extracting(Event.Image::store)
        .containsExactly("old");
  }

  @Test
  void oneWhoseNewestDiskIsOnThatHostIsFoundOnTheOperatorsWord() {
    Drill drill = bootedOnAThirdHost(hall(1)).pass(30);
    assertThat(drill.status().getFirst().host()).isEqualTo(drill.runs("vm0").get(1));

    drill.ask(Command.newBuilder().setResolveVm("vm0"));

    assertThat(drill.pass(30).status().getFirst().host()).isEqualTo(drill.runs("vm0").getLast());
  }

  /** Its destination loses power after the resume, and the operator ends the source's copy. */
  private static Drill bootedOnAThirdHost(World world) {
    Drill drill = new Drill(world);
    drill.at(
        Fault.Step.RESUME,
        attempt -> drill.fault(Fault.Action.CUT_OUT, attempt.getDestination(), 6));
    drill.evacuate().until(() -> drill.runs("vm0").size() == 2).pass(5);
    String destination = drill.runs("vm0").getLast();
    drill.simulation.injector.cutPower(destination);
    drill.pass(30).ask(Command.newBuilder().setResolveHostOff(destination));
    drill.simulation.injector.cutPower("a0").run();
    drill
        .pass(10)
        .simulation
        .halls
        .host(destination.equals("b0") ? "b1" : "b0")
        .hypervisor
        .boot(world.site().vms().getFirst());
    return drill;
  }

  @Test
  void theSeedOfAGuestThatIsNotToMoveKeepsNoneOfItsSpreadGroupWaiting() {
    World world = Drill.hall(2, vm -> withLocalDisk(SightingsTest.spread(vm)));
    var drill = new Drill(world);
    drill.simulation.begin(Command.newBuilder().setSurvey(Inventories.encode(world.site())));
    for (String host : List.of("b1", "b2")) {
      drill.ask(
          Command.newBuilder().setCordon(Cordon.newBuilder().setHost(host).setCordoned(true)));
    }
    drill
        .pass(5)
        .ask(Command.newBuilder().setDrain(AskDrain.newBuilder().addHosts("a0").addToHalls("b")));
    drill
        .pass(5)
        .ask(
            Command.newBuilder()
                .setSteerDrain(SteerDrain.newBuilder().setName("a0").setPause("to look")));
    assertThat(transfers(drill.pass(5)).seedOf("vm0")).isNotNull();

    drill.ask(Command.newBuilder().setMove(MoveVms.newBuilder().addVms("vm1")));

    assertThat(drill.pass(90).runs("vm1")).containsExactly("a1", "b0");
    drill.ask(
        Command.newBuilder().setSteerDrain(SteerDrain.newBuilder().setName("a0").setResume(true)));
    assertThat(drill.pass(90).status().getFirst().standing()).isEqualTo(Event.Standing.BLOCKED);
  }

  /** Wiped schedulers have given the number of an earlier VM's attempt out again. */
  @Test
  void aDeletionSparesAnotherVmsImageOfTheSameNumber() {
    Drill drill = new Drill(hall(1), sending(SeedingTest::withTwin)).evacuate().pass(60);
    drill.fault(Fault.Action.CUT, "a0", 60);
    drill.ask(Command.newBuilder().setDeleteSetAside(DeleteSetAside.newBuilder().addVms("vm0")));
    assertThat(disks(drill).setAside())
        .hasSize(2)
        .filteredOn(DiskStatus.SetAsideImage::deleting)
        .extracting(DiskStatus.SetAsideImage::vm)
        .containsExactly("vm0");
  }

  @Test
  void anImageThatItsAgentKeepsIsDeletedOnlyByName() {
    Drill drill = new Drill(hall(1), sending(SeedingTest::allKept)).evacuate().pass(60);
    var everything = DeleteSetAside.newBuilder().setEverything(true);
    assertThat(drill.ask(Command.newBuilder().setDeleteSetAside(everything)).getMessage())
        .contains("waves disks --delete vm0");
    assertThat(disks(drill.pass(30)).setAside())
        .singleElement()
        .matches(image -> image.kept() && !image.deleting());
    drill.ask(Command.newBuilder().setDeleteSetAside(DeleteSetAside.newBuilder().addVms("vm0")));
    assertThat(disks(drill.pass(30)).setAside()).isEmpty();
  }

  /** Agents whose messages to the schedulers are changed on the way. */
  private static Parts sending(UnaryOperator<ToScheduler> change) {
    return Spoilt.agents(_ ->
        (_, args, passOn) -> {
          args.replaceAll(arg -> arg instanceof ToScheduler message ? change.apply(message) : arg);
          return passOn.get();
        });
  }

  private static ToScheduler allKept(ToScheduler message) {
    ToScheduler.Builder changed = message.toBuilder();
    if (message.hasListing()) {
      changed.getListingBuilder().getSetAsideBuilderList().forEach(image -> image.setKept(true));
    }
    return changed.build();
  }

  private static ToScheduler withTwin(ToScheduler message) {
    ToScheduler.Builder changed = message.toBuilder();
    message
        .getListing()
        .getSetAsideList()
        .forEach(image ->
            changed.getListingBuilder().addSetAside(image.toBuilder().setVm("db").setPath("db")));
    return changed.build();
  }

  @Test
  void aFailingDiskBlocksItsVmUntilItIsMended() {
    World world =
        hall(2)
            .withDefects(
                new Defects(Map.of(new Defects.Defect(Defects.Kind.BAD_DISK, "a0"), 60.0)));
    Drill drill = new Drill(world).evacuate().pass(3);
    assertThat(requireNonNull(drill.look(reader -> reader.vm("vm0")).disks()).bytesPerS())
        .isBetween(1.0, 0.2 * Units.GBPS);
    drill.pass(47);
    VmStatus stuck = drill.look(reader -> reader.vm("vm0"));
    assertThat(stuck.state()).isEqualTo(VmStatus.State.BLOCKED);
    assertThat(stuck.reason()).contains("a0", "no space left");
    assertThat(requireNonNull(stuck.disks()).state()).isEqualTo(SeedState.BLOCKED);
    assertThat(drill.runs("vm1")).hasSize(2);
    assertThat(drill.finish().moved()).isEqualTo(2);
  }

  @Test
  void aSeedLeavesDestinationsWhoseDisksFail() {
    Drill drill = new Drill(withBadDisks(Double.POSITIVE_INFINITY, "b0", "b1")).evacuate();
    assertThat(drill.pass(300).finish().moved()).isEqualTo(2);
    assertThat(drill.runs("vm0")).containsExactly("a0", "b2");
  }

  @Test
  void aSeedIsKeptWhereNoOtherHostWouldHelp() {
    Drill drill = new Drill(withBadDisks(400, "a0", "a1")).evacuate().pass(10);
    List<Long> ids = transfers(drill).all().stream().map(Transfer::getId).toList();
    assertThat(transfers(drill.pass(300)).all())
        .extracting(Transfer::getId)
        .hasSize(2)
        .isEqualTo(ids);

    drill = new Drill(withBadDisks(400, "b0", "b1", "b2")).evacuate().pass(300);
    assertThat(drill.look(reader -> reader.vm("vm0")).reason()).contains("no space left");
    assertThat(drill.pass(200).finish().moved()).isEqualTo(2);
  }

  @Test
  void aFailureIsNotHeldAgainstAHostOnceItsMoveIsCalledOff() {
    Drill drill = new Drill(withBadDisks(20, "b0", "b1", "b2"));
    drill.ask(Command.newBuilder().setSurvey(Inventories.encode(hall(2).site())));
    for (String host : List.of("b1", "b2")) {
      var cordon = Command.newBuilder();
      cordon.getCordonBuilder().setHost(host).setCordoned(true);
      drill.ask(cordon);
    }
    var move = Command.newBuilder().setMove(MoveVms.newBuilder().addVms("vm0"));
    drill.simulation.begin(move.clone());
    var cancel = Command.newBuilder();
    cancel.getCancelBuilder().addVms("vm0");
    drill.pass(15).ask(cancel);
    drill.pass(15).ask(move);

    assertThat(drill.pass(120).runs("vm0")).containsExactly("a0", "b0");
  }

  private static World withBadDisks(double untilS, String... hosts) {
    return hall(2)
        .withDefects(
            new Defects(
                Stream.of(hosts)
                    .collect(
                        Collectors.toMap(
                            host -> new Defects.Defect(Defects.Kind.BAD_DISK, host),
                            _ -> untilS))));
  }

  @Test
  void setAsideDisksTakeSpaceUntilACommandDeletesThem() {
    World world =
        withHostDisks(
            hall(1), host -> new HostDisks(host.name().equals("a1") ? 0 : DISK_BYTES, null));
    Drill drill = new Drill(world).evacuate().pass(60);
    drill.ask(Command.newBuilder().setMove(MoveVms.newBuilder().addVms("vm0").setBack(true)));
    assertThat(drill.pass(600).look(reader -> reader.vm("vm0")).reason())
        .contains("20 GiB of local disks");
    assertThat(disks(drill).setAside())
        .extracting(DiskStatus.SetAsideImage::host)
        .containsExactly("a0");
    drill.ask(Command.newBuilder().setDeleteSetAside(DeleteSetAside.newBuilder().addVms("vm0")));
    drill.pass(60).finish();
    assertThat(drill.runs("vm0")).hasSize(3).endsWith("a0");
    assertThat(disks(drill).setAside())
        .extracting(DiskStatus.SetAsideImage::host)
        .containsExactly(drill.runs("vm0").get(1));
  }

  @Test
  void seedingKeepsToTheRatesOfHostsDisksAndOfStores() {
    double bytesPerS = 400 * Units.MB;
    Summary local =
        preparing(withHostDisks(hall(1), _ -> new HostDisks(null, bytesPerS)))
            .pass(80)
            .evacuate()
            .finish();
    assertThat(local.prepareS() * bytesPerS / DISK_BYTES).isBetween(1.0, 1.1);
    Drill shared = preparing(onStores(hall(2), bytesPerS, "new")).pass(150).evacuate();
    assertThat(shared.finish().prepareS() * bytesPerS / DISK_BYTES).isBetween(2.0, 2.2);
    assertThat(shared.ledger().fleet().get("vm1").vm().store()).isEqualTo("new");
  }

  @Test
  void seedsShareTheWholeRateOfTheirStoreForWhatTheyReadAndDoNotSend() {
    double bytesPerS = 100_000 * Units.MB;
    Map<String, Double> allowed = new HashMap<>();
    var parts =
        new Parts() {
          @Override
          public Dispatcher dispatcher(ClusterView cluster) {
            return Policies.waves(Order.GRAPH).dispatcher(cluster);
          }

          @Override
          public HostEffects agent(String name, HostEffects effects) {
            TransferEffects noting =
                Tap.on(
                    TransferEffects.class,
                    Objects.requireNonNull(effects.transfers()),
                    (method, args, passOn) -> {
                      if (method.equals("limitReads")) {
                        allowed.put(name, (Double) args.getLast());
                      }
                      return passOn.get();
                    });
            return Tap.on(
                HostEffects.class,
                effects,
                (method, _, passOn) -> method.equals("transfers") ? noting : passOn.get());
          }
        };
    var _ = new Drill(onStores(hall(2), bytesPerS, "new"), parts).evacuate().pass(5);

    assertThat(allowed.values().stream().mapToDouble(rate -> rate).sum() / bytesPerS)
        .isBetween(0.99, 1.01);
  }

  @Test
  void aDrainMovesLocalDisksAndThoseOfAStoreThatItTakesDown() {
    AskDrain.Builder host = AskDrain.newBuilder().addHosts("a0");
    AskDrain.Builder rack = AskDrain.newBuilder().setHall("a").addRacks("r0");
    World shared = onStores(hall(1), 0, "new");
    assertThat(images(drained(hall(1), host), Event.ImageState.FLUSHED)).hasSize(1);
    assertThat(images(drained(shared, rack), Event.ImageState.FLUSHED)).hasSize(1);
    Drill stays = drained(shared, host);
    assertThat(stays.runs("vm0")).containsExactly("a0", "a1");
    assertThat(stays.events(Event.Image.class)).isEmpty();
    assertThat(drained(onStores(hall(1), 0, ""), rack).look(reader -> reader.vm("vm0")).reason())
        .contains("moves_to");
  }

  @Test
  void aPausedDrainKeepsItsSeedThoughAPreparationExpectsTheVmElsewhere() {
    Drill drill = preparing(hall(1));
    drill.ask(Command.newBuilder().setDrain(AskDrain.newBuilder().addHosts("a0")));
    drill.until(
        () -> transfers(drill).all().stream().anyMatch(seed -> seed.getDestination().equals("a1")));

    drill.ask(
        Command.newBuilder()
            .setSteerDrain(SteerDrain.newBuilder().setName("a0").setPause("lunch")));
    drill.pass(60);

    assertThat(transfers(drill).all()).extracting(Transfer::getDestination).containsExactly("a1");
    DiskStatus disks = drill.look(StatusReader::snapshot).status().disks();
    assertThat(List.of(disks.vms(), disks.seeded())).containsExactly(1, 0);
  }

  private static Drill drained(World world, AskDrain.Builder asked) {
    var drill = new Drill(world);
    drill.ask(Command.newBuilder().setSurvey(Inventories.encode(world.site())));
    drill.simulation.begin(Command.newBuilder().setDrain(asked));
    return drill.pass(40);
  }

  @Test
  void aPlanPricesDisksAndSaysHowLongPreparationNeeds() {
    World world = hall(6);
    Site site = world.site().withEvacuation(new Evacuation("a", "b", 30.0, null));
    Assessment unprepared = Assessment.of(Backlog.of(site, 1), Map.of(), Map.of());
    assertThat(unprepared.fits()).isFalse();
    assertThat(unprepared.earliestS()).isGreaterThan(unprepared.prepareS());
    assertThat(unprepared.timeWithHeadersS()).isGreaterThan(unprepared.timeS());
    assertThat(unprepared.remedies().getFirst()).contains("waves prepare");
    assertThat(unprepared.timeS())
        .isCloseTo(new Drill(world).evacuate().finish().timeS(), withinPercentage(25));
    assertThat(unprepared.prepareS())
        .isCloseTo(6 * DISK_BYTES / (28 * Units.GBPS), withinPercentage(3));
    assertThat(
            Assessment.of(SeedForecast.after(60, Backlog.of(site, 1), Map.of()), Map.of(), Map.of())
                .fits())
        .isTrue();
  }

  /** Two VMs have no disks, and the first of them talks to the five that have. */
  static Site talkingToVmsWithDisks() {
    Site site =
        Drill.hall(
                7,
                vm -> vm.name().equals("vm0") || vm.name().equals("vm1") ? vm : withLocalDisk(vm))
            .site();
    List<Flow> talk =
        IntStream.range(2, 7).mapToObj(i -> new Flow("vm0", "vm" + i, 100 * Units.MB)).toList();
    return site.withTraffic(talk);
  }

  @Test
  void aVmThatTalksToOthersWaitsWhileTheirDisksFillTheLinks() {
    Drill drill = preparing(World.asGuessed(talkingToVmsWithDisks())).pass(3).evacuate().pass(8);
    assertThat(drill.runs("vm0")).hasSize(1);
    assertThat(drill.runs("vm1")).hasSize(2);
    assertThat(drill.finish().moved()).isEqualTo(7);
  }

  @Test
  void aVmForWhoseDiskNoHostHasSpaceIsBlocked() {
    Summary summary =
        new Drill(
                withHostDisks(
                    hall(2),
                    host ->
                        new HostDisks(
                            host.hall().equals("a") || host.name().equals("b0")
                                ? DISK_BYTES
                                : 1L << 30,
                            null)))
            .evacuate()
            .finish();
    assertThat(summary.moved()).isEqualTo(1);
    assertThat(summary.blocked()).singleElement().asString().contains("20 GiB of local disks");
  }

  @Test
  void aSeedLeavesAHostOnWhichItsGuestWillNotStart() {
    String first = destination(preparing(hall(1)).pass(3));
    World world =
        hall(1)
            .withDefects(
                new Defects(
                    Map.of(
                        new Defects.Defect(Defects.Kind.NO_START, first),
                        Double.POSITIVE_INFINITY)));
    Drill drill = preparing(world).pass(30);
    assertThat(destination(drill)).isEqualTo(first);
    assertThat(drill.evacuate().finish().moved()).isEqualTo(1);
  }

  @Test
  void aGuestThatNoHostLoadsIsBlockedAfterAFewSeeds() {
    Drill drill =
        new Drill(
                hall(4)
                    .withDefects(
                        new Defects(
                            Map.of(
                                new Defects.Defect(Defects.Kind.MISMATCHED, "vm0"),
                                Double.POSITIVE_INFINITY))))
            .evacuate()
            .pass(1800);
    assertThat(drill.look(reader -> reader.vm("vm0")).state()).isEqualTo(VmStatus.State.BLOCKED);
    assertThat(images(drill, Event.ImageState.DELETED)).hasSizeLessThan(4);
  }

  @Test
  void theAuditFindsAMissingFlushADeletedDiskAndOverdrawnSpace() {
    Drill drill = new Drill(hall(1)).evacuate();
    drill.finish();
    Event.Image flushed = images(drill, Event.ImageState.FLUSHED).getFirst();
    Event.Image aside = images(drill, Event.ImageState.SET_ASIDE).getFirst();
    assertThat(
            findings(
                hall(1),
                drill,
                flushed,
                new Event.Image(
                    flushed.atS(),
                    "vm0",
                    "",
                    flushed.host(),
                    "",
                    flushed.transfer(),
                    Event.ImageState.SEEDED)))
        .contains("without a whole copy");
    assertThat(
            findings(
                hall(1),
                drill,
                aside,
                new Event.Image(aside.atS(), "vm0", "", "a0", "", 0, Event.ImageState.DELETED)))
        .contains("unasked");
    assertThat(
            findings(
                hall(1),
                drill,
                aside,
                new Event.Image(
                    aside.atS(),
                    "vm0",
                    "",
                    flushed.host(),
                    "",
                    flushed.transfer(),
                    Event.ImageState.DELETED)))
        .contains("took away the disk");
    assertThat(
            findings(
                withHostDisks(hall(1), _ -> new HostDisks(DISK_BYTES - 1, null)),
                drill,
                aside,
                aside))
        .contains("no space");
  }

  /** What the audit says of the run with one event replaced. */
  private static String findings(World world, Drill drill, Event old, Event forged) {
    List<Event> events =
        drill.simulation.evidence().stream()
            .map(event -> event.equals(old) ? forged : event)
            .toList();
    return Audit.judge(new RunEvidence(world, List.of(events))).findings().toString();
  }

  @Test
  void seededFaultsBreakNoPromise() {
    for (long seed = 1; seed <= 12; seed++) {
      assertThat(new Ordeal(Ordeal.Kind.DISKS, seed, Policies.waves(Order.GRAPH)).run().failures())
          .as("seed %d", seed)
          .isEmpty();
    }
  }

  @Test
  void aStoreTakesOnlyTheSeedsForWhichItHasSpace() {
    Parts smallStore =
        Spoilt.agents(_ ->
            (_, args, passOn) -> {
              args.replaceAll(
                  arg -> arg instanceof ToScheduler message ? withSmallStore(message) : arg);
              return passOn.get();
            });
    var drill = new Drill(onStores(hall(3), 0, "new"), smallStore);
    drill.simulation.prepare(10, _ -> {});
    assertThat(transfers(drill).all()).hasSize(2);
    assertThat(disks(drill).seeds().getFirst().reason())
        .contains("need 20 GiB on store new, where other seeds leave 10 GiB");
  }

  private static ToScheduler withSmallStore(ToScheduler message) {
    ToScheduler.Builder changed = message.toBuilder();
    if (message.hasListing()) {
      changed.getListingBuilder().getDiskFoldersBuilderList().stream()
          .filter(folder -> folder.getStore().equals("new"))
          .forEach(folder -> folder.setFreeBytes(5 * DISK_BYTES / 2));
    }
    return changed.build();
  }
}
