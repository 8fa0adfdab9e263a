package waves.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Objects;
import org.junit.jupiter.api.Test;
import waves.control.proto.AskDrain;
import waves.control.proto.Command;
import waves.control.proto.EventRecord;
import waves.control.proto.MoveVms;
import waves.control.proto.Reply;
import waves.report.Report.Tone;
import waves.scheduler.api.Status;
import waves.scheduler.api.Trouble;
import waves.scheduler.api.Trouble.Kind;
import waves.scheduler.api.Verdict;
import waves.scheduler.view.StatusReader;
import waves.site.Vm;
import waves.site.VmDisks;
import waves.world.Fault;

/** The headline says what is happening now, worst first, and each trouble is an event too. */
class HeadlineTest {
  static Drill emptied() {
    return new Drill(Drill.hall(3)).evacuate().pass(40);
  }

  /** Boots a second copy of the VM by hand, on its old host. */
  static Drill bootAgain(Drill drill, String name) {
    Vm vm = drill.ledger().fleet().get(name).vm();
    String host = drill.runs(name).getFirst();
    drill.simulation.halls.host(host).hypervisor.boot(vm.on(host));
    return drill.pass(25);
  }

  static Drill drainHostOf(Drill drill, String vm) {
    var asked = AskDrain.newBuilder().setName("patch").addHosts(drill.runs(vm).getLast());
    assertThat(drill.ask(Command.newBuilder().setDrain(asked)).getResult())
        .isEqualTo(Reply.Result.ACCEPTED);
    return drill;
  }

  private static Verdict verdict(Drill drill) {
    return drill.lookAtRacks().status().verdict();
  }

  private static List<String> told(Drill drill) {
    return Objects.requireNonNull(drill.ledger().events().after(0, Integer.MAX_VALUE)).stream()
        .filter(event -> event.getTrouble() != EventRecord.Trouble.NO_TROUBLE)
        .map(event ->
            "%s %s %s"
                .formatted(
                    event.getKind(),
                    event.getTrouble(),
                    event.getVm().isEmpty() ? event.getHost() : event.getVm())
                .strip())
        .toList();
  }

  @Test
  void anOldEvacuationIsNotCalledDoneWhileADrainRunsOrKeepsItsHosts() {
    Drill drill = emptied();
    assertThat(verdict(drill).headline()).isEqualTo("Done");

    Status status = drainHostOf(drill, "vm0").lookAtRacks().status();
    assertThat(status.verdict().headline()).isEqualTo("Draining");
    assertThat(status.verdict().outcome()).isEqualTo(Verdict.Outcome.DONE);
    assertThat(status.drainWords())
        .startsWith("drain \"patch\" has made 0 of")
        .endsWith("The last evacuation is over, with 3 of 3 VMs moved.");
    assertThat(verdict(drill.pass(60)).headline()).isEqualTo("Drained");
    assertThat(told(drill)).isEmpty();
  }

  @Test
  void troublesComeWorstFirstAndEachIsAnnouncedOnceThroughAFailover() {
    Drill drill = emptied().fault(Fault.Action.KILL, "a2", 900).pass(20);
    assertThat(verdict(drill).headline()).isEqualTo("1 host silent");
    drill.ask(Command.newBuilder().setSetPaused(true));
    assertThat(verdict(drill).headline()).isEqualTo("Paused");
    drill.simulation.halls.host(drill.runs("vm1").getLast()).shutDown("vm1");
    assertThat(verdict(drill.pass(25)).headline()).isEqualTo("1 VM lost");
    assertThat(verdict(bootAgain(drill, "vm0")).headline()).isEqualTo("1 VM running on two hosts");

    Verdict verdict = verdict(drill.fault(Fault.Action.KILL, Fault.Kind.LEADER, 900).pass(40));
    assertThat(verdict.tone()).isEqualTo(Tone.ALARM);
    assertThat(verdict.troubles())
        .extracting(Trouble::kind)
        .containsExactly(Kind.RUNS_TWICE, Kind.LOST, Kind.PAUSED, Kind.SILENT_HOST);
    assertThat(verdict.troubles().getFirst().text())
        .contains("\"vm0\"", "also runs on host \"a0\"");

    drill.simulation.halls.host("a0").shutDown("vm0");
    drill.pass(25).ask(Command.newBuilder().setResolveGone("vm1"));
    drill.pass(2).ask(Command.newBuilder().setSetPaused(false));
    drill.ask(Command.newBuilder().setResolveHostOff("a2"));
    assertThat(verdict(drill.pass(2)).troubles()).isEmpty();
    assertThat(told(drill))
        .containsExactly(
            "TROUBLE SILENT_HOST a2",
            "TROUBLE PAUSED",
            "TROUBLE LOST vm1",
            "TROUBLE RUNS_TWICE vm0",
            "TROUBLE_OVER RUNS_TWICE vm0",
            "TROUBLE_OVER LOST vm1",
            "TROUBLE_OVER PAUSED",
            "TROUBLE_OVER SILENT_HOST a2");
  }

  @Test
  void aGuestThatWasMovedByHandIsNotSaidToRunTwiceThoughItsOldHostHasYetToListAgain() {
    Drill drill = emptied().pass(150);
    drill.simulation.halls.host(drill.runs("vm0").getLast()).shutDown("vm0");
    bootAgain(drill, "vm0");
    assertThat(told(drill)).isEmpty();
  }

  @Test
  void aFailoverAndAnAgentsRestartAreNoTrouble() {
    Drill drill = emptied().fault(Fault.Action.KILL, Fault.Kind.LEADER, 5);
    drill.fault(Fault.Action.KILL, "b0", 3).pass(40);
    assertThat(told(drill)).isEmpty();
  }

  @Test
  void aVmThatWaitsLongForASilentAgentIsBlockedThoughCommandsKeepComingAndMovesOnceItAnswers() {
    Drill drill = new Drill(Drill.hall(3)).pass(5).fault(Fault.Action.KILL, "a0", 400).evacuate();
    for (int minute = 0; minute < 6; minute++) {
      assertThat(drill.lookAtRacks().status().blocked()).isEmpty();
      drill.pass(55).ask(Command.newBuilder().setSetPaused(false));
    }
    assertThat(drill.pass(5).lookAtRacks().status().blocked())
        .singleElement()
        .satisfies(vm -> assertThat(vm.reason()).contains("over 5 minutes", "the agent of a0"));
    assertThat(drill.finish().moved()).isEqualTo(3);
  }

  @Test
  void anEvacuationWhoseAgentsNeverRunLongEnoughToOpenAStreamIsStalledUntilTheyRecover() {
    Drill drill = new Drill(Drill.hall(3)).pass(5);
    starve(drill, 1).evacuate();
    Status status = starve(drill, 80).look(StatusReader::snapshot).status();
    assertThat(status.verdict().headline()).isEqualTo("Stalled");
    assertThat(status.finishEpochMs()).isNull();
    assertThat(told(drill)).containsExactly("TROUBLE STALLED");

    assertThat(verdict(drill.pass(120)).headline()).isEqualTo("Done");
    assertThat(told(drill)).containsExactly("TROUBLE STALLED", "TROUBLE_OVER STALLED");
  }

  @Test
  void aMissingForecastIsNeitherStalledNorGreenUntilItHasLasted() {
    Drill drill = new Drill(Drill.hall(3)).pass(5);
    starve(drill, 1).evacuate();
    Status status = starve(drill, 10).look(StatusReader::snapshot).status();
    for (int s = 0; s < 80 && status.finishEpochMs() != null; s++) {
      status = starve(drill, 1).look(StatusReader::snapshot).status();
    }

    assertThat(status.finishEpochMs()).isNull();
    assertThat(told(drill)).isEmpty();
    assertThat(status.verdict().headline()).isNotEqualTo("Stalled");
    assertThat(status.verdict().tone()).isNotEqualTo(Tone.GOOD);
  }

  @Test
  void anEvacuationWhoseSeedsGetNowhereIsStalledUntilTheyMoveAgain() {
    Drill drill = seeding(20);
    var source = new Fault.Target(Fault.Kind.AGENT, "a0");
    drill.simulation.injector.inject(new Fault(0, Fault.Action.SLOW, source, 110, null, 1e-6));
    Status status = drill.pass(100).look(StatusReader::snapshot).status();
    assertThat(status.finishEpochMs()).isNull();
    assertThat(told(drill)).contains("TROUBLE STALLED");
    assertThat(status.verdict().tone()).isEqualTo(Tone.WARNING);

    assertThat(verdict(drill.pass(200)).headline()).isEqualTo("Done");
  }

  @Test
  void anEvacuationWhoseSeedTakesLongIsNotStalled() {
    Drill drill = seeding(400).pass(200);

    assertThat(drill.look(StatusReader::snapshot).status().finishEpochMs()).isNotNull();
    assertThat(told(drill)).isEmpty();
  }

  /** An evacuation of one VM, whose disk has begun to be copied. */
  private static Drill seeding(long diskGib) {
    var disks = new VmDisks("", diskGib << 30, null);
    return new Drill(Drill.hall(1, vm -> vm.withDisks(disks))).evacuate().pass(5);
  }

  /** Lets every agent run for 5 ms in each 100. */
  private static Drill starve(Drill drill, int forS) {
    for (int period = 0; period < 10 * forS; period++) {
      drill
          .simulation
          .halls
          .hosts
          .keySet()
          .forEach(host -> drill.fault(Fault.Action.PAUSE, host, 0.095));
      drill.pass(0.1);
    }
    return drill;
  }

  @Test
  void aMoveToATargetIsNotCalledADrainAndAPauseWithNoEvacuationLeavesNoVmStaying() {
    var drill = new Drill(Drill.ofLargeGuests(3));
    drill.survey(drill.simulation.scene.world.site());
    drill.ask(Command.newBuilder().setMove(MoveVms.newBuilder().addVms("vm0").setTo("b1")));
    assertThat(verdict(drill).headline()).isEqualTo("Moving");

    assertThat(drill.ask(Command.newBuilder().setSetPaused(true)).getMessage())
        .startsWith("paused request ");
    assertThat(verdict(drill).work()).isEqualTo("Move paused");
    assertThat(verdict(drill).caveatWords()).doesNotContain("to stay");
  }

  @Test
  void aPauseSaysWhatItHasStopped() {
    Drill drill = drainHostOf(new Drill(Drill.ofLargeGuests(3)).evacuate().pass(3), "vm0");
    assertThat(drill.ask(Command.newBuilder().setSetPaused(true)).getMessage())
        .startsWith("paused the evacuation, with 3 VMs left; drain \"patch\"");
    assertThat(verdict(drill.pass(5)).troubles())
        .singleElement()
        .extracting(Trouble::text)
        .asString()
        .contains("the evacuation has 3 VMs left", "drain \"patch\" has 1 VM left");
  }
}
