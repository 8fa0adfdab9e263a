package waves.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import waves.audit.Audit;
import waves.audit.Night;
import waves.audit.Summary;
import waves.audit.evidence.Event;
import waves.control.ledger.Inventories;
import waves.control.proto.Cancel;
import waves.control.proto.Command;
import waves.control.proto.Cordon;
import waves.control.proto.Evacuate;
import waves.control.proto.Reply;
import waves.report.Report;
import waves.report.VmRow;
import waves.scheduler.view.NightReport;
import waves.scheduler.view.PastNights;
import waves.site.Host;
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

    var run = new Night(drill.simulation.scene.world, List.of(drill.simulation.evidence()));
    for (Summary night : List.of(first, Audit.judge(run, 2))) {
      assertThat(night.moved()).isEqualTo(3);
      assertThat(night.timeS()).isBetween(3.0, 30.0);
      assertThat(night.late()).isFalse();
    }
    var record = drill.ledger().archive().records().getFirst();
    Report report = NightReport.of(PastNights.snapshot("leader", record).night());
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

  @Test
  void itIsRefusedWhileVmsAreDueOrIfNoneHasLeft() {
    var drill = new Drill(Drill.hall(2)).evacuate();
    assertThat(askBack(drill).getMessage()).contains("wait for them or cancel them");
    drill.ask(Command.newBuilder().setCancel(Cancel.newBuilder().setEverything(true)));
    assertThat(askBack(drill.pass(2)).getMessage()).contains("no VM that began in a runs in b");
  }
}
