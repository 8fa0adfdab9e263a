package waves.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import waves.audit.Audit;
import waves.audit.RunEvidence;
import waves.audit.Summary;
import waves.audit.evidence.Event;
import waves.control.ledger.inventory.Inventories;
import waves.control.proto.Cancel;
import waves.control.proto.Command;
import waves.control.proto.Cordon;
import waves.control.proto.Evacuate;
import waves.control.proto.MoveVms;
import waves.control.proto.Reply;
import waves.planner.assessment.Fit;
import waves.report.Report;
import waves.report.VmRow;
import waves.scheduler.view.EvacuationReport;
import waves.scheduler.view.PastEvacuations;
import waves.site.Host;
import waves.site.Moment;
import waves.site.Site;
import waves.site.Vm;
import waves.world.Fault;
import waves.world.World;

/** The hall is emptied, and the next day filled again. */
class WayBackTest {
  static Drill goBack(Drill drill) {
    Command.Builder back = drill.simulation.evacuation();
    back.getEvacuateBuilder().getInventoryBuilder().setFromHall("b").setToHall("a");
    assertThat(drill.ask(back).getResult()).isEqualTo(Reply.Result.ACCEPTED);
    return drill;
  }

  @Test
  void eachEvacuationHasItsOwnAuditAndReport() {
    var drill = new Drill(Drill.hall(3)).evacuate().pass(4_000);
    Summary first = goBack(drill).finish();

    var run = new RunEvidence(drill.simulation.scene.world, List.of(drill.simulation.evidence()));
    for (Summary night : List.of(first, Audit.judge(run, 2))) {
      assertThat(night.moved()).isEqualTo(3);
      assertThat(night.timeS()).isBetween(3.0, 30.0);
      assertThat(night.late()).isFalse();
    }
    var record = drill.ledger().archive().records().getFirst();
    Report report = EvacuationReport.of(PastEvacuations.snapshot("leader", record).night());
    assertThat(report.heading().verdict()).isEqualTo("Done");
    assertThat(report.vms()).extracting(VmRow::from).containsExactly("a0", "a1", "a2");
    assertThat(report.vms()).extracting(VmRow::to).allMatch(host -> host.startsWith("b"));
  }

  private static Reply askBack(Drill drill) {
    return drill.ask(Command.newBuilder().setEvacuate(Evacuate.newBuilder().setBack(true)));
  }

  private static Drill emptied(World world) {
    var drill = new Drill(world).evacuate();
    return drill.until(() -> drill.ledger().fleet().vmsLeft() == 0).pass(3);
  }

  private static List<String> hosts(Drill drill) {
    return drill.simulation.scene.world.site().vms().stream()
        .map(vm -> drill.runs(vm.name()).getLast())
        .toList();
  }

  @Test
  void eachVmReturnsToItsOwnHostThroughAFailoverAndARepeat() {
    Drill drill =
        emptied(
            Drill.hall(
                6,
                vm ->
                    vm.name().equals("vm5") ? vm.on("b5") : vm.on("a" + vm.name().hashCode() % 2)));
    List<String> began = drill.simulation.scene.world.site().vms().stream().map(Vm::host).toList();
    var follower = new EventFollower(drill.simulation);
    assertThat(drill.ledger().events().safeRacks()).hasSize(7);

    assertThat(askBack(drill).getVms()).isEqualTo(5);
    drill.pass(1).fault(Fault.Action.KILL, Fault.Kind.LEADER, 2).pass(3);
    assertThat(askBack(drill).getResult()).isEqualTo(Reply.Result.ACCEPTED);
    drill.finish();
    assertThat(askBack(drill).getVms()).isZero();

    assertThat(hosts(drill)).isEqualTo(began);
    assertThat(drill.runs("vm5")).containsExactly("b5");
    assertThat(drill.ledger().archive().records()).hasSize(1);
    assertThat(follower.errors()).isEmpty();
  }

  @Test
  void aVmThatWasMovedIntoTheHallAndThenEvacuatedReturns() {
    Drill drill = emptied(Drill.hall(2, vm -> vm.name().equals("vm1") ? vm.on("b1") : vm));
    drill.ask(Command.newBuilder().setMove(MoveVms.newBuilder().addVms("vm1").setBack(true)));
    String takenFrom = drill.pass(30).runs("vm1").getLast();
    drill.ask(drill.simulation.evacuation());

    assertThat(askBack(drill.pass(30)).getVms()).isEqualTo(2);
    drill.finish();
    assertThat(hosts(drill)).containsExactly("a0", takenFrom);
  }

  @Test
  void onlyThoseWhoseHostIsCordonedGoneOrFullGoElsewhere() {
    Drill drill = emptied(Drill.hall(5));
    Site site = drill.simulation.scene.world.site();
    List<Host> left =
        site.hosts().stream()
            .filter(host -> !host.name().equals("a1"))
            .map(host -> host.name().equals("a2") ? host.withMemory(1L << 30) : host)
            .toList();
    List<Vm> now = site.vms().stream().map(vm -> vm.on(drill.runs(vm.name()).getLast())).toList();
    drill.ask(
        Command.newBuilder().setSurvey(Inventories.encode(site.withHosts(left).withVms(now))));
    drill.ask(Command.newBuilder().setCordon(Cordon.newBuilder().setHost("a0").setCordoned(true)));

    assertThat(askBack(drill).getMessage())
        .startsWith("2 of them, such as vm0, will get another host");
    drill.finish();

    assertThat(hosts(drill)).endsWith("a3", "a4").allMatch(host -> host.matches("a[345]"));
  }

  @Test
  void aGuestThatWasBootedAgainElsewhereStillReturns() {
    Drill drill = emptied(Drill.hall(2));
    String host = drill.runs("vm0").getLast();
    Vm vm = drill.simulation.scene.world.site().vms().getFirst();
    drill.simulation.halls.host(host).hypervisor.delete("vm0");
    drill.simulation.scene.record(
        new Event.Created(
            drill.simulation.scene.nowS(), "vm0", "b2", vm.memoryBytes(), vm.vcpus(), 0));
    drill.simulation.halls.host(host.equals("b2") ? "b1" : "b2").hypervisor.boot(vm);
    drill.pass(45);

    assertThat(askBack(drill).getVms()).isEqualTo(2);
    drill.finish();
    assertThat(hosts(drill)).containsExactly("a0", "a1");
  }

  /** Only the new hall's hosts have labels, and every VM needs them. */
  private static World labelled(World world) {
    Site site = world.site();
    List<String> gpu = List.of("gpu");
    return world.withSite(
        site.withHosts(
                site.hosts().stream()
                    .map(host -> host.hall().equals("b") ? host.withLabels(gpu) : host)
                    .toList())
            .withVms(
                site.vms().stream()
                    .map(vm -> vm.withRules(vm.rules().withPlacement(gpu, false, "")))
                    .toList()));
  }

  private static Fit fitOfWayBack(Drill drill) {
    return drill.whatIf().evacuate(Evacuate.newBuilder().setBack(true).build()).fit();
  }

  @Test
  void needsKeepAVmOffEveryUnlabelledHostButItsOwn() {
    Drill drill = emptied(labelled(Drill.hall(4)));
    drill.ask(Command.newBuilder().setMove(MoveVms.newBuilder().addVms("vm0").setBack(true)));
    assertThat(drill.pass(20).runs("vm0")).endsWith("a0").hasSize(3);
    assertThat(fitOfWayBack(drill).fits()).isTrue();

    drill.ask(Command.newBuilder().setCordon(Cordon.newBuilder().setHost("a1").setCordoned(true)));
    assertThat(fitOfWayBack(drill).fits()).isFalse();
    askBack(drill);
    drill.pass(1).fault(Fault.Action.KILL, Fault.Kind.LEADER, 2).pass(40);
    assertThat(hosts(drill)).startsWith("a0").endsWith("a2", "a3");
    assertThat(drill.look(reader -> reader.vm("vm1")).reason()).contains("needs the labels gpu");

    drill.ask(Command.newBuilder().setCordon(Cordon.newBuilder().setHost("a1")));
    drill.finish();
    assertThat(hosts(drill)).containsExactly("a0", "a1", "a2", "a3");
  }

  @Test
  void aStagedGroupWithNeedsTurnsBackToItsUnlabelledHosts() {
    Drill drill = new Drill(labelled(Drill.groupToStage())).evacuate();
    drill.until(() -> drill.ledger().fleet().isSplit("group"));
    drill.ask(Command.newBuilder().setCancel(Cancel.newBuilder().setEverything(true)));
    drill.ask(Command.newBuilder().setMove(MoveVms.newBuilder().addVms("vm0").setBack(true)));
    drill.finish();
    assertThat(hosts(drill)).containsExactly("a0", "a1", "a2", "a3", "a4");
  }

  @Test
  void aSpreadGroupThatBeganInOneRackReturnsToTwo() {
    Drill drill =
        emptied(
            Drill.hall(
                2,
                vm ->
                    new Vm(
                            vm.name(),
                            "a0",
                            vm.memoryBytes(),
                            2,
                            "",
                            "",
                            "apart",
                            0.3,
                            0,
                            null,
                            null,
                            List.of())
                        .withRules(vm.rules().withPlacement(List.of(), true, ""))));
    assertThat(fitOfWayBack(drill).fits()).isTrue();
    askBack(drill);
    drill.finish();
    assertThat(hosts(drill))
        .contains("a0")
        .doesNotHaveDuplicates()
        .allMatch(host -> host.startsWith("a"));
  }

  private static Vm timed(Vm vm, @Nullable Moment opens, @Nullable Moment closes) {
    return vm.withRules(vm.rules().withWindow(opens, closes));
  }

  @Test
  void aWindowThatHasClosedIsDroppedAndSecondsCountFromTheReturn() {
    Drill drill =
        emptied(
                Drill.hall(
                    2,
                    vm ->
                        vm.name().equals("vm0")
                            ? timed(vm, null, Moment.at(Scene.EPOCH_MS + 100_000))
                            : timed(vm, Moment.after(50), Moment.after(100))))
            .pass(200);
    assertThat(fitOfWayBack(drill).fits()).isTrue();
    askBack(drill);
    assertThat(drill.pass(45).ledger().fleet().vmsLeft()).isEqualTo(1);
    drill.finish();
    assertThat(hosts(drill)).containsExactly("a0", "a1");
  }

  @Test
  void aVmReturnsThoughItsRequestWasCancelledAndItsOwnHostDropped() {
    Drill drill = emptied(Drill.hall(1));
    drill.ask(Command.newBuilder().setSetPaused(true));
    drill.ask(Command.newBuilder().setMove(MoveVms.newBuilder().addVms("vm0").setBack(true)));
    drill.ask(Command.newBuilder().setCancel(Cancel.newBuilder().setEverything(true)));
    Site site = drill.simulation.scene.world.site();
    Site later =
        site.withHosts(site.hosts().stream().filter(host -> !host.name().equals("a0")).toList())
            .withVms(List.of(site.vms().getFirst().on(hosts(drill).getFirst())));
    assertThat(drill.ask(Command.newBuilder().setSurvey(Inventories.encode(later))).getResult())
        .isEqualTo(Reply.Result.ACCEPTED);
    assertThat(askBack(drill).getVms()).isEqualTo(1);
  }

  @Test
  void soDoesOneThatWasRebootedInTheOtherHallWhenItsHostDied() {
    var drill = new Drill(Drill.hall(1));
    Site site = drill.simulation.scene.world.site();
    drill.survey(site);
    var _ = drill.simulation.injector.cutPower("a0");
    drill.pass(10).ask(Command.newBuilder().setResolveHostOff("a0"));
    drill.simulation.halls.host("b0").hypervisor.boot(site.vms().getFirst());
    Site later =
        site.withHosts(site.hosts().stream().filter(host -> !host.name().equals("a0")).toList())
            .withVms(List.of(site.vms().getFirst().on("b0")));
    drill.pass(5).ask(Command.newBuilder().setSurvey(Inventories.encode(later)));

    assertThat(askBack(drill).getVms()).isEqualTo(1);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aSecondReturnFinishesOneThatWasGivenUp(boolean hostDropped) {
    Drill drill = emptied(Drill.hall(2));
    drill.ask(Command.newBuilder().setSetPaused(true));
    askBack(drill);
    drill.ask(Command.newBuilder().setCancel(Cancel.newBuilder().setEverything(true)));
    Site site = drill.simulation.scene.world.site();
    Site later =
        site.withHosts(site.hosts().subList(hostDropped ? 1 : 0, site.hosts().size()))
            .withVms(
                List.of(site.vms().getFirst().on(hosts(drill).getFirst()), site.vms().getLast()));
    drill.pass(1).ask(Command.newBuilder().setSurvey(Inventories.encode(later)));
    drill.pass(1).ask(Command.newBuilder().setSetPaused(false));
    askBack(drill.pass(1));

    drill.finish();
    assertThat(hosts(drill)).allMatch(host -> host.startsWith("a")).endsWith("a1");
  }

  @Test
  void aWindowThatWasGivenForTheWayBackIsKept() {
    Drill drill = emptied(Drill.hall(1));
    Site site = drill.simulation.scene.world.site();
    Vm vm =
        timed(
            site.vms().getFirst().on(hosts(drill).getFirst()),
            Moment.at(Scene.EPOCH_MS + 300_000),
            Moment.at(Scene.EPOCH_MS + 400_000));
    drill.ask(Command.newBuilder().setSurvey(Inventories.encode(site.withVms(List.of(vm)))));
    askBack(drill);
    assertThat(drill.pass(200).ledger().fleet().vmsLeft()).isEqualTo(1);
    drill.finish();
    assertThat(hosts(drill)).containsExactly("a0");
  }

  @Test
  void aMoveBackAfterTheWindowSaysWhatHoldsIt() {
    Drill drill = emptied(Drill.hall(1, vm -> timed(vm, null, Moment.after(100)))).pass(200);
    drill.ask(Command.newBuilder().setMove(MoveVms.newBuilder().addVms("vm0").setBack(true)));
    assertThat(drill.pass(10).look(reader -> reader.vm("vm0")).reason())
        .contains("window", "has passed");
    assertThat(drill.runs("vm0")).hasSize(2);
  }

  @Test
  void itIsRefusedWhileVmsAreDueOrIfNoneHasLeft() {
    var drill = new Drill(Drill.hall(2)).evacuate();
    assertThat(askBack(drill).getMessage()).contains("wait for them or cancel them");
    drill.ask(Command.newBuilder().setCancel(Cancel.newBuilder().setEverything(true)));
    assertThat(askBack(drill.pass(2)).getMessage()).contains("no VM that began in a runs in b");
  }
}
