package waves.simulation;

import static java.util.stream.Collectors.toSet;
import static org.assertj.core.api.Assertions.assertThat;
import static waves.site.Units.GBPS;

import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import waves.KnownBug;
import waves.audit.Summary;
import waves.audit.evidence.Event;
import waves.control.ledger.inventory.Inventories;
import waves.control.ledger.rows.VmState;
import waves.control.proto.Attempt;
import waves.control.proto.Cancel;
import waves.control.proto.Command;
import waves.control.proto.Cordon;
import waves.control.proto.MoveVms;
import waves.control.proto.Reply;
import waves.control.proto.SetBudget;
import waves.control.proto.SetVmLimits;
import waves.control.proto.SplitState;
import waves.site.CompressionPolicy;
import waves.site.Host;
import waves.site.Limits;
import waves.site.Link;
import waves.site.Site;
import waves.site.Vm;
import waves.site.VmRules;
import waves.world.Defects;
import waves.world.Fault;
import waves.world.LinkLoad;
import waves.world.Steps;
import waves.world.World;

/** Whatever happens while a staged group is split, it is whole again in time. */
class StagedGroupsTest {
  private static Drill split() {
    return split(Drill.groupToStage());
  }

  private static Drill split(World world) {
    var drill = new Drill(world).evacuate();
    return drill.until(() -> drill.ledger().fleet().isSplit("group"));
  }

  @Test
  void onOneStreamItsSmallestMemberCrossesFirstThoughItsDestinationIsReadyLast() {
    World world =
        Drill.hall(
            3,
            vm ->
                Drill.inGroup(vm)
                    .withMemory(vm.name().equals("vm2") ? 3L << 30 : 6L << 30)
                    .withLimits(0.3, 0)
                    .withGuesses(4e8, 2L << 30));
    var drill = new Drill(world.withSite(world.site().withStaging()));
    drill.ask(Command.newBuilder().setSurvey(Inventories.encode(world.site())));
    drill.ask(
        Command.newBuilder()
            .setSetBudget(SetBudget.newBuilder().setLink("link").setBytesPerS(8e8)));
    drill.evacuate();
    drill.until(() -> !drill.ledger().attempts().ofVm("vm2").isEmpty());
    String host = drill.ledger().attempts().ofVm("vm2").iterator().next().getDestination();
    drill.fault(Fault.Action.PAUSE, host, 0.5).untilSeen(Event.Sending.class);
    assertThat(drill.events(Event.Sending.class).getFirst().vm()).isEqualTo("vm2");
  }

  @Test
  void membersThatCrossInTurnMayAllGoToTheOneHostThatIsFastEnough() {
    World world =
        Drill.hall(
            12, vm -> Drill.inGroup(vm.name().equals("vm0") ? vm.on("b1") : vm).withLimits(0.3, 0));
    List<Vm> vms = world.site().vms();
    world = Drill.writing(world, 400, vms.stream().map(Vm::name).toArray(String[]::new));
    List<Host> hosts =
        world.site().hosts().stream()
            .filter(host -> host.name().matches("a.*|b0|b1"))
            .map(host -> host.slowedTo(Map.of("b0", 1.25e9, "b1", 3e8)))
            .toList();
    var drill = new Drill(world.withSite(world.site().withHosts(hosts)));

    drill.fault(Fault.Action.KILL, "b0", 30).evacuate().pass(45);

    assertThat(drill.status()).noneMatch(read -> read.standing() == Event.Standing.BLOCKED);
    drill.pass(200);
    assertThat(vms).allMatch(vm -> drill.runs(vm.name()).getLast().startsWith("b"));
  }

  @Test
  void aPauseLongerThanTheSplitLimitLetsItFinish() {
    Drill drill = split();
    drill.ask(Command.newBuilder().setSetPaused(true));
    Summary summary = drill.pass(700).finish();
    assertThat(summary.moved()).isEqualTo(5);
    assertThat(summary.stagedGroups()).isEqualTo(1);
    assertThat(summary.throttleS()).isZero();
  }

  @Test
  void aCancelLetsItFinish() {
    Drill drill = split();
    var reply = drill.ask(Command.newBuilder().setCancel(Cancel.newBuilder().setEverything(true)));
    assertThat(reply.getContinuingList()).isNotEmpty();
    assertThat(drill.finish().moved()).isEqualTo(5);
  }

  @Test
  void itMovesBackWhenAMemberCopiesButCanNeverBeStopped() {
    Drill drill = split();
    String last = drill.events(Event.Sending.class).getLast().vm();
    var limits = SetVmLimits.newBuilder().setVm(last);
    drill.ask(Command.newBuilder().setSetVmLimits(limits.setMaxDowntimeS(0.001)));
    drill.pass(1500).ask(Command.newBuilder().setSetVmLimits(limits.setMaxDowntimeS(0.3)));
    Summary summary = drill.finish();
    assertThat(summary.moved()).isEqualTo(5);
    assertThat(summary.longestSplitS()).isLessThan(600);
  }

  @Test
  void membersThatCanNeverBeStoppedLeaveTheLinksToOtherVms() {
    World hall =
        Drill.hall(
            7, vm -> vm.name().matches("vm[56]") ? vm : Drill.inGroup(vm).withLimits(0.3, 0));
    World world =
        Drill.writing(
            hall.withSite(hall.site().withStaging()), 800, "vm0", "vm1", "vm2", "vm3", "vm4");
    var drill = new Drill(world).evacuate();
    drill.ask(Command.newBuilder().setCancel(Cancel.newBuilder().addVms("vm5").addVms("vm6")));
    drill.until(() -> drill.ledger().fleet().isSplit("group"));
    for (Vm vm : world.site().vms().subList(0, 5)) {
      if (drill.ledger().fleet().get(vm.name()).host().hall().equals("a")) {
        var limits = SetVmLimits.newBuilder().setVm(vm.name()).setMaxDowntimeS(0.001);
        assertThat(drill.ask(Command.newBuilder().setSetVmLimits(limits)).getResult())
            .isEqualTo(Reply.Result.ACCEPTED);
      }
    }

    drill.ask(Command.newBuilder().setMove(MoveVms.newBuilder().addVms("vm5").addVms("vm6")));

    drill.pass(12);
    assertThat(List.of("vm5", "vm6")).allMatch(vm -> drill.runs(vm).getLast().startsWith("b"));
  }

  @Test
  void itTurnsRoundTooWhenItStallsOnItsWayHome() {
    var drill = new Drill(Drill.groupToStage()).evacuate();
    drill.until(() -> drill.ledger().fleet().vmsLeft() == 0).pass(5);
    drill.ask(Command.newBuilder().setMove(MoveVms.newBuilder().addVms("vm0").setBack(true)));
    drill.until(() -> drill.ledger().fleet().isSplit("group"));
    String last = drill.events(Event.Sending.class).getLast().host();
    drill.fault(Fault.Action.KILL, last, 900).pass(600);
    assertThat(drill.ledger().fleet().isSplit("group")).isFalse();
  }

  @Test
  void itMovesBackWhenAMemberCannotFollowAndCrossesOnceItCan() {
    Drill drill = split();
    String last = drill.events(Event.Sending.class).getLast().host();
    drill.fault(Fault.Action.KILL, last, 900).pass(800);
    assertThat(drill.ledger().fleet().vmsLeft()).isEqualTo(5);
    Summary summary = drill.finish();
    assertThat(summary.moved()).isEqualTo(5);
    assertThat(summary.longestSplitS()).isLessThan(600);
  }

  @Test
  void oneThatKeepsMovingBackIsBlockedUntilItsLimitsChange() {
    var drill = new Drill(Drill.groupToStage()).evacuate();
    for (int turn = 0; turn < 5; turn++) {
      for (int waitedS = 0; !drill.ledger().fleet().isSplit("group"); waitedS++) {
        assertThat(waitedS).isLessThan(1000);
        drill.pass(1);
      }
      drill.fault(Fault.Action.KILL, drill.events(Event.Sending.class).getLast().host(), 600);
      assertThat(drill.pass(599).ledger().fleet().isSplit("group")).isFalse();
    }
    assertThat(drill.pass(600).ledger().fleet().vmsLeft()).isEqualTo(5);
    assertThat(drill.look(reader -> reader.vm("vm0")).reason()).contains("moved back 5 times");
    assertThat(drill.status()).allMatch(read -> read.standing() == Event.Standing.BLOCKED);

    var limits = SetVmLimits.newBuilder().setVm("vm0").setMaxDowntimeS(0.31);
    drill.ask(Command.newBuilder().setSetVmLimits(limits));
    assertThat(drill.pass(200).ledger().fleet().vmsLeft()).isZero();
  }

  @Test
  void noCordonOrSurveyClosesItsWayBack() {
    Drill drill = split();
    String last = drill.events(Event.Sending.class).getLast().host();
    drill.fault(Fault.Action.KILL, last, 900).pass(20);
    Site site = drill.simulation.scene.world.site();
    Site now = site.withVms(drill.ledger().fleet().all().stream().map(VmState::vm).toList());
    for (Vm vm : site.vms()) {
      assertThat(cordon(drill, vm.host(), true).getMessage()).contains("group group is split");
    }
    assertThat(cordon(drill, "a5", true).getResult()).isEqualTo(Reply.Result.ACCEPTED);
    Set<String> used = now.vms().stream().map(Vm::host).collect(toSet());
    List<Host> kept =
        site.hosts().stream().filter(h -> h.hall().equals("b") || used.contains(h.name())).toList();
    assertThat(survey(drill, now.withHosts(kept)).getResult()).isEqualTo(Reply.Result.REFUSED);
    assertThat(survey(drill, now).getResult()).isEqualTo(Reply.Result.ACCEPTED);

    assertThat(drill.pass(780).ledger().fleet().vmsLeft()).isEqualTo(5);
    assertThat(drill.finish().longestSplitS()).isLessThan(600);
  }

  @Test
  void itIsNotSplitWhileACordonClosesItsWayBack() {
    var drill = new Drill(Drill.groupToStage()).evacuate();
    drill.until(() -> drill.ledger().attempts().all().stream().anyMatch(Attempt::getStaged));
    cordon(drill, "a3", true);
    assertThat(drill.pass(120).ledger().fleet().vmsLeft()).isEqualTo(5);
    assertThat(drill.look(reader -> reader.vm("vm0")).fix()).isEqualTo("waves cordon --undo a3");
    cordon(drill, "a3", false);
    assertThat(drill.finish().moved()).isEqualTo(5);
  }

  @ParameterizedTest
  @ValueSource(doubles = {0, 0.1, 5})
  void noBudgetStrandsIt(double gbps) {
    Drill drill = split();
    assertThat(budget(drill, gbps).getMessage()).contains("group group is split", "waves pause");
    assertThat(drill.finish().moved()).isEqualTo(5);
  }

  @Test
  void norDoTwoBudgetsThatAreSentAtOnce() {
    World world = Drill.groupToStage();
    List<Link> links =
        Stream.of("link", "other").map(name -> new Link(name, "a", "b", 20 * GBPS, 0)).toList();
    Drill drill = split(world.withSite(changed(world.site(), links, world.site().limits())));
    drill.simulation.operator.ask(budget("other", 0), _ -> {});
    drill.simulation.operator.ask(budget("link", 0), _ -> {});
    assertThat(drill.pass(1).ledger().controls().budgets()).hasSize(1);
  }

  @Test
  void aBudgetOnWhichItCanFinishIsTaken() {
    Drill drill = split();
    assertThat(budget(drill, 10).getResult()).isEqualTo(Reply.Result.ACCEPTED);
    assertThat(drill.finish().moved()).isEqualTo(5);
  }

  @Test
  void noLimitStrandsIt() {
    World hall = Drill.hall(5, vm -> Drill.inGroup(vm).withLimits(0.3, 0.5));
    Drill drill =
        split(
            Drill.writing(
                hall.withSite(hall.site().withStaging()), 1700, "vm0", "vm1", "vm2", "vm3", "vm4"));
    var none = SetVmLimits.newBuilder().setVm("vm0").setWithGroup(true).setMaxThrottle(0);
    assertThat(drill.ask(Command.newBuilder().setSetVmLimits(none)).getMessage())
        .contains("group group is split");
    assertThat(drill.finish().moved()).isEqualTo(5);
  }

  @Test
  void noFilesEndItsCompressionOrRenameItsLinks() {
    Drill drill = split();
    Site raw = drill.simulation.scene.world.site();
    Site site =
        raw.withLimits(raw.limits().withCompression(true))
            .withHosts(raw.hosts().stream().map(host -> host.withMigrationCores(16)).toList());
    assertThat(survey(drill, site).getResult()).isEqualTo(Reply.Result.ACCEPTED);
    var never = new CompressionPolicy(false, null);
    Link link = site.links().getFirst();
    var renamed = new Link("renamed", link.hallA(), link.hallB(), link.bytesPerS(), link.mtu());
    assertThat(
            List.of(
                site.withLimits(site.limits().withCompression(false)),
                site.withVms(site.vms().stream().map(vm -> vm.withCompression(never)).toList()),
                site.withHosts(site.hosts().stream().map(h -> h.withMigrationCores(0)).toList()),
                changed(site, List.of(renamed), site.limits())))
        .allSatisfy(files ->
            assertThat(survey(drill, files).getMessage()).contains("group group is split"));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aGroupThatNoBudgetCouldMakeWholeDoesNotHoldOneUp(boolean evacuating) {
    World hall =
        Drill.hall(
            3,
            vm ->
                switch (vm.name()) {
                  case "vm0" -> Drill.inGroup(vm).withColdMoveReason("GPU");
                  case "vm1" -> Drill.inGroup(vm).on("b0");
                  default -> vm;
                });
    var drill = new Drill(hall);
    if (evacuating) {
      drill.evacuate();
    } else {
      survey(drill, hall.site());
    }
    assertThat(drill.pass(3).ledger().fleet().isSplit("group")).isTrue();
    assertThat(budget(drill, 0).getResult()).isEqualTo(Reply.Result.ACCEPTED);
  }

  @Test
  void noFilesSlowItOrPutARuleOnItsWayBack() {
    Drill drill = split();
    Site site = drill.simulation.scene.world.site();
    List<Host> slow =
        site.hosts().stream().map(host -> host.slowedTo(Map.of(host.name(), GBPS))).toList();
    List<Host> oneRack =
        site.hosts().stream()
            .map(h -> new Host(h.name(), h.hall(), "r", h.memoryBytes(), 16, 25 * GBPS))
            .toList();
    for (Site files :
        List.of(
            changed(site, List.of(new Link("link", "a", "b", GBPS, 0)), site.limits()),
            changed(site, site.links(), site.limits().withMaxSplit(1)),
            site.withHosts(slow),
            site.withVms(site.vms().stream().map(vm -> vm.withLimits(0.02, 0)).toList()),
            site.withHosts(oneRack)
                .withVms(site.vms().stream().map(StagedGroupsTest::spreadByRack).toList()))) {
      assertThat(survey(drill, files).getMessage()).contains("group group is split");
    }
  }

  @Test
  void itIsNotSplitOnABudgetThatWasLoweredDuringItsCopy() {
    World hall = Drill.hall(5, vm -> Drill.inGroup(vm).withLimits(0.3, 0));
    World world =
        Drill.writing(hall.withSite(hall.site().withStaging()), 900, "vm1", "vm2", "vm3", "vm4");
    var drill = new Drill(world).evacuate();
    drill.until(() -> drill.ledger().attempts().all().stream().anyMatch(Attempt::getStaged));
    assertThat(budget(drill, 5).getResult()).isEqualTo(Reply.Result.ACCEPTED);
    assertThat(drill.pass(60).ledger().fleet().vmsLeft()).isEqualTo(5);
    assertThat(drill.look(reader -> reader.vm("vm0")).reason()).contains("writes too fast");
    budget(drill, 28);
    assertThat(drill.finish().moved()).isEqualTo(5);
  }

  @Test
  void norOnOneThatIsLoweredJustAsItsFirstMemberStops() {
    double stopS = split().events(Event.Stopped.class).getFirst().atS();
    for (int halfMs = 0; halfMs < 16; halfMs++) {
      var drill = new Drill(Drill.groupToStage()).evacuate();
      drill.pass(stopS - drill.simulation.scene.nowS() - halfMs / 2e3);
      boolean taken = budget(drill, 0.5).getResult() == Reply.Result.ACCEPTED;

      assertThat(taken && drill.pass(2).ledger().fleet().isSplit("group"))
          .as("step %d", halfMs)
          .isFalse();
    }
  }

  @Test
  @KnownBug(value = "staged-group-split-past-limit", failsWith = "the halls of its members")
  void itIsWholeInTimeThoughThereIsNoMajority() {
    Drill drill = split().fault(Fault.Action.KILL, Fault.Kind.ALL_SCHEDULERS, 700).pass(600);

    assertThat(
            drill.simulation.vms().stream()
                .map(vm -> drill.runs(vm).getLast().charAt(0))
                .distinct())
        .as("the halls of its members")
        .hasSize(1);
  }

  @Test
  @KnownBug(value = "dying-destinations-keep-a-group-split", failsWith = "groups that are split")
  void itIsWholeInTimeThoughOneDestinationAfterAnotherDies() {
    World world =
        Drill.hall(
            2,
            vm -> Drill.inGroup(vm.name().equals("vm1") ? vm.on("b1") : vm.withMemory(48L << 30)));
    var limits = new Limits(0.7, 100 * GBPS, 10 * GBPS, 0.3, 0.99, 100, 4, false);
    var drill = new Drill(world.withSite(changed(world.site(), world.site().links(), limits)));
    drill.simulation.halls.watchSteps((step, move) -> {
      if (step == Fault.Step.RESUME && move.getId() <= 2) {
        drill.simulation.halls.host(move.getDestination()).crash(move);
      }
    });

    assertThat(drill.evacuate().pass(100).ledger().fleet().splits())
        .as("groups that are split")
        .isEmpty();
  }

  @Test
  void itDoesNotTurnIntoAWayThatIsClosed() {
    Drill drill = split();
    for (int i = 0; i <= 5; i++) {
      drill.fault(Fault.Action.KILL, "a" + i, 580);
    }
    assertThat(drill.pass(570).ledger().fleet().splits()).noneMatch(SplitState::getRetreating);
    assertThat(drill.pass(28).ledger().fleet().splits()).isEmpty();
  }

  @Test
  void norIntoOneThatIsClosedByAMemberWhichCannotMove() {
    World hall = Drill.groupToStage();
    var unloadable = new Defects.Defect(Defects.Kind.MISMATCHED, "vm4");
    Drill drill =
        split(hall.withDefects(new Defects(Map.of(unloadable, Double.POSITIVE_INFINITY))));
    drill.until(() -> drill.ledger().fleet().splits().stream().anyMatch(SplitState::getRetreating));
    drill.fault(Fault.Action.KILL, drill.runs("vm0").getLast(), 25);
    assertThat(drill.pass(24).ledger().fleet().splits()).allMatch(SplitState::getRetreating);
    double sinceS = drill.simulation.scene.nowS();
    drill.until(() -> drill.ledger().fleet().splits().isEmpty());
    assertThat(drill.simulation.scene.nowS() - sinceS).isLessThan(30);
    assertThat(drill.ledger().fleet().vmsLeft()).isEqualTo(5);
  }

  @Test
  void itTurnsBackInAPauseToo() {
    Drill drill = split();
    drill.ask(Command.newBuilder().setSetPaused(true));
    drill.fault(Fault.Action.KILL, drill.events(Event.Sending.class).getLast().host(), 900);
    assertThat(drill.pass(595).ledger().fleet().vmsLeft()).isEqualTo(5);
    assertThat(drill.ledger().fleet().splits()).isEmpty();
  }

  @Test
  void itIsWholeInTimeIfTheLinksHaveRoomForTheLastMinute() {
    assertThat(splitThroughASurge(540).ledger().fleet().splits()).isEmpty();
  }

  @Test
  @KnownBug(value = "staged-group-split-past-limit", failsWith = "groups that are split")
  void itIsWholeInTimeThoughTenantsLeaveNoRoom() {
    assertThat(splitThroughASurge(700).ledger().fleet().splits())
        .as("groups that are split")
        .isEmpty();
  }

  /** Tenants fill the link from the moment of the split. The drill ends with its limit. */
  private static Drill splitThroughASurge(double forS) {
    Drill calm = split();
    double splitS =
        calm.simulation.scene.nowS() - calm.events(Event.Request.class).getFirst().atS();
    World world = Drill.groupToStage();
    var free = new LinkLoad(40 * GBPS, 0);
    var load =
        new Steps<>(
            free,
            List.of(
                new Steps.Change<>(splitS, new LinkLoad(40 * GBPS, 40 * GBPS)),
                new Steps.Change<>(splitS + forS, free)));
    Drill drill =
        split(new World(world.site(), world.guests(), Map.of("link", load), List.of(), List.of()));
    assertThat(drill.pass(500).ledger().fleet().isSplit("group")).isTrue();
    return drill.pass(100);
  }

  private static Vm spreadByRack(Vm vm) {
    return new Vm(
            vm.name(),
            vm.host(),
            vm.memoryBytes(),
            2,
            "",
            "group",
            "spread",
            0.3,
            0,
            null,
            null,
            List.of())
        .withRules(VmRules.NONE.withPlacement(List.of(), true, ""));
  }

  private static Site changed(Site site, List<Link> links, Limits limits) {
    return new Site(links, limits, site.evacuation(), site.hosts(), site.vms(), site.traffic());
  }

  private static Reply budget(Drill drill, double gbps) {
    return drill.ask(budget("link", gbps));
  }

  private static Command.Builder budget(String link, double gbps) {
    return Command.newBuilder()
        .setSetBudget(SetBudget.newBuilder().setLink(link).setBytesPerS(gbps * GBPS));
  }

  private static Reply cordon(Drill drill, String host, boolean on) {
    return drill.ask(
        Command.newBuilder().setCordon(Cordon.newBuilder().setHost(host).setCordoned(on)));
  }

  private static Reply survey(Drill drill, Site site) {
    return drill.ask(Command.newBuilder().setSurvey(Inventories.encode(site)));
  }
}
