package waves.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import waves.control.proto.AskDrain;
import waves.control.proto.Command;
import waves.control.proto.Evacuate;
import waves.control.proto.EventRecord;
import waves.control.proto.Leave;
import waves.control.proto.Reply;
import waves.scheduler.api.DrainStatus;
import waves.scheduler.api.DrainStatus.Stage;
import waves.world.Fault;

/**
 * A shut-off VM occupies its host until it is left on purpose. Here that host is a2, in rack r2.
 */
class ShutOffVmsTest {
  private final List<String> shutOff = new ArrayList<>(List.of("old"));
  private final Drill drill =
      new Drill(
          Drill.hall(2),
          Spoilt.listings(
              (host, listing) -> listing.addAllShutOff(host.equals("a2") ? shutOff : List.of())));

  @Test
  void aRackIsOccupiedUntilItsVmIsLeftWhichOutlastsAFailoverAndCanBeUndone() {
    assertSafe(drill.evacuate().pass(30), "r0", "r1");
    assertThat(drill.lookAtRacks().racks().get(2).reasons().getFirst())
        .startsWith("a2 holds shut-off VMs: old")
        .contains("`waves leave --host a2`");

    assertThat(leave(Leave.newBuilder().addHosts("a2")).getVms()).isEqualTo(1);
    drill.fault(Fault.Action.KILL, Fault.Kind.LEADER, 5);
    assertSafe(drill.pass(30), "r0", "r1", "r2");
    assertThat(drill.lookAtRacks().status().racks().shutOff()).containsExactly("old on a2");
    assertThat(drill.ledger().events().after(0, 1000))
        .filteredOn(event -> event.getKind() == EventRecord.Kind.LEFT_SHUT_OFF)
        .extracting(event -> event.getVm() + ": " + event.getReason())
        .containsExactly("old: left on a2");
    assertThat(drill.lookAtRacks().actions())
        .anyMatch(one -> one.detail().equals("leave --host a2"));

    leave(Leave.newBuilder().addVms("old").setUndo(true));
    assertSafe(drill.pass(5), "r0", "r1");
  }

  @Test
  void anAgentThatOnlyNamesALeftVmCannotVouchForItAfterARestart() {
    drill.evacuate().pass(30);
    leave(Leave.newBuilder().addHosts("a2"));
    drill.fault(Fault.Action.KILL, Fault.Kind.LEADER, 5).fault(Fault.Action.KILL, "a2", 1);
    assertSafe(drill.pass(30), "r0", "r1");

    leave(Leave.newBuilder().addHosts("a2"));
    assertSafe(drill.pass(5), "r0", "r1", "r2");
  }

  @Test
  void aVmThatIsShutOffLaterOrAgainNeedsANewDecision() {
    drill.evacuate().pass(30);
    leave(Leave.newBuilder().addHosts("a2"));
    assertSafe(relist("old", "other"), "r0", "r1");
    assertSafe(relist(), "r0", "r1", "r2");
    assertSafe(relist("old"), "r0", "r1");
  }

  @Test
  void aDefinitionThatIsOnlyNamedMayBeANamesakeOfAVmThatRunsElsewhere() {
    drill.evacuate().pass(30);
    assertSafe(relist("vm1"), "r0", "r1");
  }

  @Test
  void aCommandWithAnUnknownNameIsRefusedWhole() {
    drill.evacuate().pass(30);
    assertThat(leave(Leave.newBuilder().addVms("old").addVms("vm0")).getMessage())
        .contains("no host lists", "vm0");
    assertThat(leave(Leave.newBuilder().addVms("old").addHosts("a9")).getMessage())
        .contains("no host", "a9");
    assertThat(leave(Leave.newBuilder()).getResult()).isEqualTo(Reply.Result.REFUSED);
    assertSafe(drill.pass(5), "r0", "r1");
  }

  @Test
  void aDrainIsBlockedAndRunsNoProgramAndADecisionEndsWithItsTurn() {
    drill.survey(Drill.hall(2).site());
    DrainStatus blocked = drain(AskDrain.newBuilder());
    assertThat(blocked.state()).isEqualTo(DrainStatus.State.BLOCKED);
    assertThat(blocked.reason()).contains("`waves leave --host a2`", "--leave-shut-off");
    var start = Command.newBuilder();
    start.getSteerDrainBuilder().setName("a2").getProgramStartsBuilder().setHost("a2").setId("run");
    assertThat(drill.ask(start).getMessage()).contains("a2 holds shut-off VMs");

    leave(Leave.newBuilder().addVms("old"));
    assertThat(openDrain().hostsAt(Stage.EMPTY)).containsExactly("a2");
    var end = Command.newBuilder();
    end.getSteerDrainBuilder().setName("a2").setEnd(true);
    drill.ask(end);
    assertThat(drain(AskDrain.newBuilder()).hostsAt(Stage.EMPTY)).isEmpty();
  }

  @Test
  void aDecisionOutlastsTheEndOfAnotherDrainOfItsHost() {
    drill.survey(Drill.hall(2).site());
    drain(AskDrain.newBuilder());
    drain(AskDrain.newBuilder().setName("later"));
    leave(Leave.newBuilder().addVms("old"));

    var end = Command.newBuilder();
    end.getSteerDrainBuilder().setName("later").setEnd(true);
    drill.ask(end);

    assertThat(openDrain().hostsAt(Stage.EMPTY)).containsExactly("a2");
  }

  @Test
  void anEvacuationsOptionOutlastsItsEnd() {
    Command.Builder evacuate = drill.simulation.evacuation();
    evacuate.getEvacuateBuilder().setLeaveShutOff(true);
    drill.simulation.begin(evacuate);
    drill.pass(30);
    assertSafe(drill, "r0", "r1", "r2");

    var end = Command.newBuilder();
    end.getSteerDrainBuilder().setName("evacuation").setEnd(true);
    drill.ask(end);
    assertSafe(drill.pass(5), "r0", "r1", "r2");

    assertThat(drain(AskDrain.newBuilder()).hostsAt(Stage.EMPTY)).isEmpty();
    var endDrain = Command.newBuilder();
    endDrain.getSteerDrainBuilder().setName("a2").setEnd(true);
    drill.ask(endDrain);

    drill.ask(Command.newBuilder().setEvacuate(Evacuate.newBuilder().setAnyway(true)));
    assertSafe(drill.pass(5), "r0", "r1");
    drill.ask(end);
    assertSafe(drill.pass(5), "r0", "r1");
  }

  @Test
  void aDrainMayLeaveAllButThatMakesNoEvacuatedRackSafe() {
    drill.survey(Drill.hall(2).site());
    assertThat(drain(AskDrain.newBuilder()).hostsAt(Stage.EMPTY)).isEmpty();
    assertThat(drain(AskDrain.newBuilder().setLeaveShutOff(true)).state())
        .isEqualTo(DrainStatus.State.DONE);

    assertSafe(drill.evacuate().pass(60), "r0", "r1");
  }

  @Test
  void anEvacuationMayLeaveAllInItsOwnRacks() {
    drill.survey(Drill.hall(2).site());
    for (String rack : List.of("r0", "r2", "r1")) {
      var asked = Evacuate.newBuilder().addRacks(rack).setLeaveShutOff(!rack.equals("r1"));
      drill.ask(Command.newBuilder().setEvacuate(asked.setAnyway(true)));
      assertThat(drill.pass(60).lookAtRacks().status().racks().safe().contains("r2"))
          .isEqualTo(!rack.equals("r0"));
    }
  }

  private Reply leave(Leave.Builder command) {
    return drill.ask(Command.newBuilder().setLeave(command));
  }

  private Drill relist(String... vms) {
    shutOff.clear();
    shutOff.addAll(List.of(vms));
    drill.lookAtRacks();
    return drill.pass(5);
  }

  private DrainStatus drain(AskDrain.Builder asked) {
    drill.pass(10).ask(Command.newBuilder().setDrain(asked.addHosts("a2")));
    return openDrain();
  }

  private DrainStatus openDrain() {
    return drill.pass(10).lookAtRacks().status().drains().stream()
        .filter(one -> one.name().equals("a2") && one.state() != DrainStatus.State.ENDED)
        .findAny()
        .orElseThrow();
  }

  /** Reads and events agree. */
  private static void assertSafe(Drill drill, String... racks) {
    assertThat(drill.lookAtRacks().status().racks().safe()).containsExactly(racks);
    assertThat(drill.ledger().events().safeRacks()).containsExactlyInAnyOrder(racks);
  }
}
