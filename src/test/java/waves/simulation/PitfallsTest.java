package waves.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static waves.world.Fault.Action.CUT;
import static waves.world.Fault.Action.KILL;
import static waves.world.Fault.Action.WIPE;
import static waves.world.Fault.Kind.ALL_SCHEDULERS;
import static waves.world.Fault.Kind.LEADER;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import waves.audit.Summary;
import waves.audit.evidence.Event;
import waves.audit.evidence.Event.Standing;
import waves.control.Timing;
import waves.control.ledger.inventory.Inventories;
import waves.control.proto.Attempt;
import waves.control.proto.Cancel;
import waves.control.proto.Command;
import waves.control.proto.Cordon;
import waves.control.proto.MoveVms;
import waves.control.proto.Reply;
import waves.control.proto.SetBudget;
import waves.world.Fault.Step;

/** Faults that users of other migration systems have reported, each with its right outcome. */
class PitfallsTest {
  /** KubeVirt 15373. */
  @Test
  void aSourceCutOffJustAfterTheCommitNeverRunsTheGuestAgain() {
    var drill = new Drill(Drill.hall(1));
    drill.at(Step.RESUME, _ -> drill.fault(CUT, "a0", 60));
    drill.evacuate().until(() -> drill.runs("vm0").size() == 2).fault(KILL, "a0", 1).finish();
    assertThat(drill.runs("vm0")).containsOnlyOnce("a0").hasSize(2);
  }

  /** Nova 1628606. */
  @Test
  void statusNamesTheDestinationThoughTheSourceCannotCleanUp() {
    Parts stuck =
        Spoilt.agents(_ -> (method, _, passOn) -> method.equals("destroy") ? null : passOn.get());
    var drill = new Drill(Drill.hall(1), stuck).evacuate().pass(60);
    assertThat(drill.events(Event.Destroyed.class)).isEmpty();
    Event.StatusRead status = drill.status().getFirst();
    assertThat(status.standing()).isEqualTo(Standing.MOVED);
    assertThat(drill.runs("vm0")).containsExactly("a0", status.host());
  }

  /** Nova 1753676. */
  @Test
  void aMoveWhoseLeaderAndThenAgentDieIsRequeued() {
    var drill = new Drill(Drill.hall(1)).evacuate().untilSeen(Event.Sending.class).pass(0.5);
    Summary summary = drill.fault(KILL, LEADER, 10).pass(0.2).fault(KILL, "a0", 10).finish();
    assertThat(summary.moved()).isEqualTo(1);
    assertThat(summary.aborts()).isEqualTo(1);
  }

  @Test
  void withNoSchedulerSendingEndsWithItsLeaseAndTheMoveIsLaterAdopted() {
    var drill = new Drill(Drill.hall(1)).evacuate().untilSeen(Event.Sending.class).pass(0.5);
    drill.fault(KILL, ALL_SCHEDULERS, 10).pass(Timing.LEASE_S);
    double carriedBytes = drill.simulation.halls.links.carriedBytes();
    assertThat(drill.pass(8).simulation.halls.links.carriedBytes()).isEqualTo(carriedBytes);
    Summary summary = drill.finish();
    assertThat(summary.moved()).isEqualTo(1);
    assertThat(summary.aborts()).isZero();
  }

  /** KubeVirt 18763. */
  @Test
  void aDestinationAgentWipedAfterTheCommitKeepsTheGuestRunning() {
    var drill = new Drill(Drill.hall(1));
    drill.evacuate().until(() -> drill.runs("vm0").size() == 2).pass(1);
    drill.fault(WIPE, drill.runs("vm0").getLast(), 1).finish();
    assertThat(drill.events(Event.Stopped.class)).hasSize(1);
    assertThat(drill.events(Event.Destroyed.class)).extracting("host").containsExactly("a0");
  }

  /** Nova 1949808. The cancel arrives at every millisecond of the switchover's end, too. */
  @Test
  void aCancelInAnyPhaseHasOneOutcomeAndFreesEveryReservation() {
    var undisturbed = new Drill(Drill.hall(1)).evacuate();
    double zeroS = undisturbed.simulation.scene.nowS();
    undisturbed.finish();
    double receivingS = undisturbed.events(Event.Receiving.class).getFirst().atS() - zeroS;
    double stopS = undisturbed.events(Event.Stopped.class).getFirst().atS() - zeroS;
    double resumeS = undisturbed.events(Event.Running.class).getLast().atS() - zeroS;
    for (double atS : List.of(0.0, receivingS, (receivingS + stopS) / 2, stopS - 0.002, stopS)) {
      assertThat(movedDespiteCancelAt(atS)).isZero();
    }
    List<Integer> racing =
        IntStream.range(-20, 3)
            .mapToObj(ms -> movedDespiteCancelAt(resumeS + ms / 1000.0))
            .toList();
    assertThat(racing).startsWith(0).endsWith(1);
  }

  private static int movedDespiteCancelAt(double atS) {
    var drill = new Drill(Drill.hall(1)).evacuate().pass(atS);
    Reply reply = drill.ask(Command.newBuilder().setCancel(Cancel.newBuilder().addVms("vm0")));
    int moved = drill.finish().moved();
    assertThat(reply.getVms()).as("VMs that the cancel says it stopped").isEqualTo(1 - moved);
    return moved;
  }

  /** Nova 1644248. */
  @Test
  void aSlowlyConvergingGuestIsNotTakenForStalled() {
    var world = Drill.hall(1, vm -> vm.withLimits(0.3, 0));
    Summary summary = new Drill(Drill.writing(world, 1000, "vm0")).evacuate().finish();
    assertThat(summary.moved()).isEqualTo(1);
    assertThat(summary.aborts()).isZero();
    assertThat(summary.bytesRatio()).as("many rounds").isGreaterThan(2);
  }

  /** KubeVirt 15146. */
  @Test
  void fiftyRequestsAcrossAChangeOfLeaderStayInBudget() {
    var drill = new Drill(Drill.hall(51));
    drill.ask(
        Command.newBuilder().setSurvey(Inventories.encode(drill.simulation.scene.world.site())));
    drill.simulation.begin(move(50));
    drill.untilSeen(Event.Sending.class);
    for (int i = 0; i < 50; i++) {
      drill.simulation.operator.ask(move(i), _ -> {});
      drill.pass(0.0002);
      if (i == 25) {
        drill.fault(CUT, LEADER, 5);
      }
    }
    Summary summary = drill.pass(10).finish();
    assertThat(summary.moved()).isEqualTo(51);
    assertThat(summary.peakBudgetShare()).isBetween(0.9, 1.0);
  }

  private static Command.Builder move(int vm) {
    return Command.newBuilder().setMove(MoveVms.newBuilder().addVms("vm" + vm));
  }

  /** CloudStack 14026. */
  @Test
  void askingAgainHalfwayMovesNothingTwice() {
    var drill = new Drill(Drill.hall(12)).evacuate();
    drill.until(() -> drill.ledger().fleet().vmsLeft() <= 6);
    long deadlineMs = drill.ledger().settings().getDeadlineEpochMs();
    assertThat(drill.ask(drill.simulation.evacuation()).getVms()).isBetween(1, 6);
    drill.status();
    assertThat(drill.finish().moved()).isEqualTo(12);
    assertThat(drill.events(Event.Sending.class)).hasSize(12);
    assertThat(drill.ledger().settings().getDeadlineEpochMs()).isEqualTo(deadlineMs);
  }

  /** CloudStack 12045. */
  @Test
  void movesToADestinationThatIsCordonedOrDiesArePlacedAgain() {
    for (boolean cordoned : List.of(true, false)) {
      var drill = new Drill(Drill.hall(6)).evacuate().untilSeen(Event.Sending.class);
      Attempt attempt = drill.ledger().attempts().all().iterator().next();
      String host = attempt.getDestination();
      if (cordoned) {
        drill.ask(
            Command.newBuilder().setCordon(Cordon.newBuilder().setHost(host).setCordoned(true)));
      } else {
        drill.fault(KILL, host, 300);
      }
      Summary summary = drill.finish();
      assertThat(summary.moved()).isEqualTo(6);
      assertThat(summary.timeS()).isLessThan(120);
      assertThat(drill.events(Event.Running.class)).extracting("host").doesNotContain(host);
    }
  }

  /** oVirt 1090109. */
  @Test
  void aMoveThatWaitsForHoursStillRuns() {
    var drill = new Drill(Drill.hall(3)).evacuate();
    SetBudget.Builder budget = SetBudget.newBuilder().setLink("link");
    drill.ask(Command.newBuilder().setSetBudget(budget.setBytesPerS(0)));
    assertThat(drill.pass(2 * 3600).ledger().fleet().vmsLeft()).isEqualTo(3);
    drill.ask(Command.newBuilder().setSetBudget(budget.clearBytesPerS()));
    assertThat(drill.finish().moved()).isEqualTo(3);
  }

  /** Ganeti 1539. */
  @Test
  void tenFinalCopiesInOneSecondKeepTheBudgetAndThePauseLimit() {
    var drill = new Drill(Drill.hall(10, Drill::inGroup)).evacuate();
    Summary summary = drill.finish();
    List<Event.Stopped> stops = drill.events(Event.Stopped.class);
    assertThat(stops).hasSize(10);
    assertThat(stops.getLast().atS() - stops.getFirst().atS()).isLessThan(1);
    assertThat(summary.aborts()).isZero();
  }

  /** cubecos 1440. */
  @Test
  void whenTheLastOfSixIsStuckStatusSaysFiveOfSixAndWhy() {
    var world = Drill.hall(6, vm -> vm.withLimits(0.3, 0));
    var drill = new Drill(Drill.writing(world, 3000, "vm3")).evacuate();
    Summary summary = drill.finish();
    assertThat(summary.moved()).isEqualTo(5);
    assertThat(summary.blocked()).extracting("vm").containsExactly("vm3");
    Event.StatusRead stuck =
        drill.events(Event.StatusRead.class).reversed().stream()
            .filter(read -> read.vm().equals("vm3"))
            .findFirst()
            .orElseThrow();
    assertThat(stuck.standing()).isEqualTo(Standing.BLOCKED);
    assertThat(stuck.reason()).contains("writes");
  }
}
