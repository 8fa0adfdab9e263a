package waves.simulation;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import waves.audit.evidence.Event;
import waves.control.ledger.inventory.Inventories;
import waves.control.proto.Command;
import waves.control.proto.MoveVms;
import waves.report.Report;
import waves.report.VmRow;
import waves.scheduler.view.StatusReader;
import waves.site.Site;
import waves.site.Units;
import waves.world.Fault;
import waves.world.World;

/** A VM's row in a cluster's report, against what happened to it. */
class TrueReportTest {
  @Test
  void aResidentThatWasFetchedAndLeftAgainStillBeganWhereItDid() {
    Drill drill = new Drill(Drill.hall(2, vm -> vm.name().equals("vm0") ? vm.on("b0") : vm));
    move(drill.evacuate().pass(30), true);
    move(drill, false);

    assertThat(drill.runs("vm0")).hasSize(3);
    assertThat(row(drill).from()).isEqualTo("b0");
  }

  @Test
  void aColdMoveHasItsDestination() {
    World world = Drill.hall(2);
    Drill drill = new Drill(world).evacuate();
    drill.ask(Command.newBuilder().setSetPaused(true));
    drill.pass(25).simulation.halls.host("a0").hypervisor.delete("vm0");
    drill.simulation.halls.host("b1").hypervisor.boot(world.site().vms().getFirst());

    assertThat(row(drill.pass(45))).extracting(VmRow::from, VmRow::to).containsExactly("a0", "b1");
  }

  @Test
  void aPauseThatWasNotTimedLeavesTheOthersAsABound() {
    Drill drill = new Drill(Drill.hall(2)).evacuate().pass(30);
    long timedMs = Math.round(1e3 * drill.ledger().fleet().get("vm0").journey().getPauseS());
    drill.at(Fault.Step.RESUME, move -> drill.fault(Fault.Action.CUT_OUT, "a0", 3));
    drill.ask(Command.newBuilder().setMove(MoveVms.newBuilder().addVms("vm0").setBack(true)));
    drill.until(() -> drill.runs("vm0").size() == 3).pass(1);
    drill.fault(Fault.Action.KILL, "a0", 15).pass(40);

    assertThat(row(drill).pauseS()).isNull();
    assertThat(row(drill).unmeasured()).contains("at least " + timedMs + " ms");
    assertThat(report(drill).figures())
        .anySatisfy(figure -> assertThat(figure.value()).endsWith("ms, of those timed"));
  }

  @Test
  void aGuestThatDiesStoppedHasNoTimedPause() {
    Drill drill = new Drill(Drill.hall(1));
    drill.at(Fault.Step.RESUME, move -> drill.fault(Fault.Action.KILL, move.getDestination(), 10));
    drill.evacuate().untilSeen(Event.Stopped.class).pass(1);
    drill.simulation.injector.killCopies(drill.ledger().attempts().ofVm("vm0").getFirst());

    assertThat(row(drill.pass(40)).pauseS()).isNull();
  }

  @Test
  void aPauseThatNoLeaderHeardOfIsNotGuessed() {
    Drill drill =
        new Drill(Drill.hall(1, vm -> vm.withLimits(2, 0)), Policies.waves(Order.GRAPH), 0.02);
    drill.evacuate().until(() -> drill.ledger().fleet().get("vm0").host().hall().equals("b"));
    drill
        .fault(Fault.Action.KILL, drill.ledger().fleet().get("vm0").host().name(), 3)
        .fault(Fault.Action.KILL, "a0", 3)
        .fault(Fault.Action.KILL, Fault.Kind.LEADER, 3);
    assertTrueOrUnknown(drill.pass(60));
  }

  @Test
  void twoLateMessagesDoNotLengthenAPause() {
    Drill drill = new Drill(Drill.hall(1, vm -> vm.withLimits(2, 0)));
    drill.at(
        Fault.Step.RECEIVED, move -> drill.fault(Fault.Action.CUT_OUT, move.getDestination(), 0.3));
    drill.at(
        Fault.Step.RESUME, move -> drill.fault(Fault.Action.CUT_OUT, move.getDestination(), 0.5));
    assertTrueOrUnknown(drill.evacuate().pass(60));
  }

  @Test
  void norDoTwoThatAreEquallyLate() {
    Drill drill = new Drill(Drill.hall(1, vm -> vm.withLimits(2, 0)));
    for (Fault.Step step : List.of(Fault.Step.RECEIVED, Fault.Step.RESUME)) {
      drill.at(step, move -> drill.fault(Fault.Action.CUT_OUT, move.getDestination(), 0.3));
    }
    assertTrueOrUnknown(drill.evacuate().pass(60));
  }

  @Test
  void aPauseThatOnlyALostSourceKnewIsNotTimed() {
    Drill drill = new Drill(Drill.hall(1));
    drill.at(
        Fault.Step.STOPPED,
        move -> {
          drill.fault(Fault.Action.CUT, move.getDestination(), 5);
          drill.simulation.scene.agenda.after(0.01, () -> drill.fault(Fault.Action.CUT, "a0", 60));
        });
    drill.evacuate().until(() -> drill.runs("vm0").size() == 2).pass(1);
    drill.simulation.injector.cutPower("a0");
    drill.pass(15).ask(Command.newBuilder().setResolveHostOff("a0"));

    assertThat(row(drill).unmeasured()).contains("not timed", "lower bounds");
  }

  @Test
  void aFreezeThatIsTakenForALeapAcrossAFailoverLeavesABound() {
    Drill drill = new Drill(Drill.hall(1));
    Agenda agenda = drill.simulation.scene.agenda;
    var leap =
        new Fault(0, Fault.Action.CLOCK_JUMP, Fault.Target.of(Fault.Kind.LEADER), 1, null, 30.0);
    drill.at(
        Fault.Step.STOPPED,
        _ -> {
          drill.fault(Fault.Action.PAUSE, "a0", 6.6);
          agenda.after(2.6, () -> drill.simulation.injector.inject(leap));
          agenda.after(6.4, () -> drill.fault(Fault.Action.KILL, Fault.Kind.LEADER, 1.3));
        });
    assertTrueOrUnknown(drill.evacuate().pass(60));
  }

  @Test
  void aLeapThatNoLeaderSawDoesNotLengthenAPause() {
    Drill drill = new Drill(Drill.hall(1));
    var leap =
        new Fault(
            0, Fault.Action.CLOCK_JUMP, new Fault.Target(Fault.Kind.AGENT, "a0"), 1, null, 0.5);
    drill.at(
        Fault.Step.STOPPED,
        _ -> {
          drill.fault(Fault.Action.PAUSE, Fault.Kind.ALL_SCHEDULERS, 6);
          drill.simulation.scene.agenda.after(0.01, () -> drill.simulation.injector.inject(leap));
        });
    assertTrueOrUnknown(drill.evacuate().pass(60));
  }

  @ParameterizedTest
  @ValueSource(doubles = {1.1, 1.2, 1.3, 1.4})
  void whatWasSentSinceTheLastReportCounts(double afterS) {
    Drill drill = new Drill(Drill.hall(1)).evacuate().untilSeen(Event.Sending.class).pass(afterS);
    drill.fault(
        Fault.Action.KILL, drill.ledger().attempts().ofVm("vm0").getFirst().getDestination(), 0.01);
    drill.pass(60);
    double trueBytes = drill.events(Event.Sent.class).stream().mapToDouble(Event.Sent::bytes).sum();
    assertThat((double) requireNonNull(row(drill).sentBytes()))
        .isCloseTo(trueBytes, within(0.02 * Units.GIB));
  }

  @Test
  void whatAKilledSourceHadSentIsALowerBound() {
    Drill drill = new Drill(Drill.hall(1)).evacuate().untilSeen(Event.Sending.class).pass(1.2);
    assertThat(row(drill.fault(Fault.Action.KILL, "a0", 2).pass(60)).unmeasured())
        .contains("lower bounds");
  }

  private static void assertTrueOrUnknown(Drill drill) {
    VmRow row = row(drill);
    double trueS = drill.judge().longestPauseMs() / 1e3;
    assertThat(
            row.pauseS() == null
                ? row.unmeasured().contains("not timed")
                : Math.abs(row.pauseS() - trueS) < 0.05)
        .as("the longest pause was %s s: %s", trueS, row)
        .isTrue();
  }

  @Test
  void aVmKeepsItsFiguresThoughFilesDropItWithItsHost() {
    Site site = Drill.hall(2).site();
    Drill drill = new Drill(Drill.hall(2)).evacuate().pass(30);
    VmRow moved = row(drill);
    String host = drill.runs("vm0").getLast();
    drill.simulation.injector.cutPower(host);
    drill.pass(15).ask(Command.newBuilder().setResolveHostOff(host));
    Site rest =
        site.withHosts(site.hosts().stream().filter(one -> !one.name().equals(host)).toList())
            .withVms(List.of(site.vms().getLast()));
    drill.ask(Command.newBuilder().setSurvey(Inventories.encode(rest)));

    assertThat(row(drill))
        .extracting(VmRow::vm, VmRow::state, VmRow::pauseS, VmRow::sentBytes)
        .containsExactly("vm0", "gone", moved.pauseS(), moved.sentBytes());
  }

  private static void move(Drill drill, boolean back) {
    drill.ask(Command.newBuilder().setMove(MoveVms.newBuilder().addVms("vm0").setBack(back)));
    drill.pass(30);
  }

  private static Report report(Drill drill) {
    return drill.look(StatusReader::snapshot).report();
  }

  private static VmRow row(Drill drill) {
    return report(drill).vms().stream().filter(vm -> vm.vm().equals("vm0")).findAny().orElseThrow();
  }
}
