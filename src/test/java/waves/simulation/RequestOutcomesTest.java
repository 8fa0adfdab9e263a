package waves.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.TextFormat;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;
import waves.KnownBug;
import waves.control.ledger.inventory.Inventories;
import waves.control.proto.Command;
import waves.control.proto.Reply;
import waves.scheduler.api.DrainStatus;
import waves.scheduler.api.FleetFilter;
import waves.scheduler.api.FleetHost;
import waves.world.Fault;
import waves.world.World;

/** A request that is over with no reason has met its aim, and one that waits changes no other. */
class RequestOutcomesTest {
  private Drill drill = surveyed(Drill.hall(3));

  private static Drill surveyed(World world) {
    var drill = new Drill(world);
    drill.simulation.begin(Command.newBuilder().setSurvey(Inventories.encode(world.site())));
    return drill.pass(5);
  }

  private Reply send(String text) throws IOException {
    return drill.ask(TextFormat.parse(text, Command.class).toBuilder());
  }

  /** Gives a command in protobuf's text format, and lets this long pass. */
  private Reply give(String text, double thenS) throws IOException {
    Reply reply = send(text);
    assertThat(reply.getResult()).as(reply.getMessage()).isEqualTo(Reply.Result.ACCEPTED);
    drill.pass(thenS);
    return reply;
  }

  private List<DrainStatus> drains() {
    return drill.lookAtRacks().drains();
  }

  private DrainStatus drain(String name) {
    return drains().stream().filter(one -> one.name().equals(name)).findAny().orElseThrow();
  }

  private DrainStatus openedBy(Reply reply) {
    return drains().stream()
        .filter(one -> one.is(reply.getRequest(), reply.getEpochMs()))
        .findAny()
        .orElseThrow();
  }

  private String hostOf(String vm) {
    return drill.ledger().fleet().get(vm).host().name();
  }

  @Test
  void aMoveWhoseGuestEndsSaysSo() throws IOException {
    Reply move = give("move { vms: 'vm0' to: 'b1' }", 1);
    drill.simulation.halls.host("a0").hypervisor.delete("vm0");
    drill.pass(30);
    assertThat(openedBy(move).reason()).contains("cannot move 1 VM", "vm0");
  }

  @Test
  void aMoveIsNotOverUntilItsGuestHasLanded() throws IOException {
    Reply move = give("move { vms: 'vm0' to: 'b1' }", 0);
    drill.until(() -> hostOf("vm0").equals("b1"));
    drill.fault(Fault.Action.PAUSE, "b1", 5);
    assertThat(openedBy(move).state()).isEqualTo(DrainStatus.State.RUNNING);
  }

  @Test
  void aMoveThatAnotherReplacesKeepsItsOwnOutcome() throws IOException {
    Reply first = give("move { vms: 'vm0' to: 'b1' }", 1);
    Reply second = give("move { vms: 'vm0' to: 'a3' }", 30);

    assertThat(openedBy(first).reason()).contains("did not move 1 VM");
    assertThat(openedBy(second))
        .returns("move-vm0", DrainStatus::name)
        .returns(DrainStatus.State.ENDED, DrainStatus::state)
        .returns(null, DrainStatus::reason);
  }

  @Test
  void aStoppedMemberFollowsItsGroupThoughALaterMoveHasTakenTheName() throws IOException {
    World world = Drill.hall(2, Drill::inGroup);
    drill = surveyed(world);
    drill.simulation.halls.host("a1").hypervisor.delete("vm1");
    drill.pass(10);
    give("move { vms: 'vm0' to: 'b1' }", 180);
    give("move { vms: 'vm0' to: 'b2' }", 30);
    assertThat(hostOf("vm0")).isEqualTo("b2");

    drill.simulation.halls.host("a1").hypervisor.boot(world.site().vms().getLast());
    drill.pass(60);
    assertThat(hostOf("vm1")).startsWith("b");
  }

  @Test
  void aPutBackSaysThatItLeftTheGuestOfAnEvacuatedHost() throws IOException {
    give("drain { hosts: 'a0' put_back: true }", 30);
    give("evacuate { racks: 'r0' }", 5);
    give("steer_drain { done: 'a0' }", 30);

    assertThat(drain("a0").reason()).isEqualTo("it did not put back 1 VM");
  }

  @Test
  void aGuestIsPutBackThoughTheDrainThatMovedItOnIsForgotten() throws IOException {
    give("drain { hosts: 'a0' put_back: true }", 30);
    String shelter = hostOf("vm0");
    for (int turn = 0; turn < 2; turn++) {
      give("drain { hosts: '%s' }".formatted(shelter), 30);
      give("steer_drain { done: '%s' }".formatted(shelter), 1);
    }
    give("steer_drain { done: 'a0' }", 30);

    assertThat(hostOf("vm0")).isEqualTo("a0");
  }

  @Test
  void aGuestIsNotPutBackThoughTheMoveThatPlacedItIsForgotten() throws IOException {
    give("drain { hosts: 'a0' put_back: true }", 30);
    give("move { vms: 'vm0' to: 'b1' }", 30);
    give("drain { name: 'move-vm0' hosts: 'b1' }", 30);
    give("steer_drain { done: 'a0' }", 30);

    assertThat(hostOf("vm0")).startsWith("b");
    assertThat(drain("a0").reason()).isEqualTo("it did not put back 1 VM");
  }

  @Test
  void aDrainsReturnDoesNotUndoALaterEvacuation() throws IOException {
    give("drain { racks: 'r0' hall: 'a' }", 30);
    give("evacuate { hosts: '%s' }".formatted(hostOf("vm0")), 30);

    assertThat(send("steer_drain { name: 'r0' end: true send_back: true }").getMessage())
        .contains("no VM that drain r0 took out of a");
  }

  @Test
  void aScheduledDrainOfAHallSendsNoOtherDrainsGuestAcrossBeforeItsStart() throws IOException {
    give("drain { name: 'patch' hosts: ['a3', 'a0'] at_once: 1 }", 5);
    String ask = "drain { hall: 'a' to_halls: 'b' start_epoch_ms: %d }";
    assertThat(give(ask.formatted(Scene.EPOCH_MS + 100_000), 1).getMessage())
        .contains("drain \"patch\" waits until then");
    give("steer_drain { name: 'patch' done: 'a3' }", 60);
    assertThat(hostOf("vm0")).isEqualTo("a0");

    drill.pass(90);
    assertThat(hostOf("vm0")).startsWith("b");
  }

  @Test
  void theDeadlineOfADrainThatIsStartedEarlyCountsFromThen() throws IOException {
    long startMs = Scene.EPOCH_MS + 36_000_000;
    give("drain { hosts: 'a0' within_s: 1 start_epoch_ms: %d }".formatted(startMs), 1);
    Reply resumed = give("steer_drain { name: 'a0' resume: true }", 30);

    assertThat(drain("a0"))
        .returns(resumed.getEpochMs() + 1_000, DrainStatus::deadlineEpochMs)
        .returns(true, DrainStatus::late);
  }

  @Test
  void aRepeatWithNoStartIsToldOfTheStart() throws IOException {
    give("drain { hosts: 'a0' start_epoch_ms: %d }".formatted(Scene.EPOCH_MS + 36_000_000), 1);
    assertThat(give("drain { hosts: 'a0' }", 1).getMessage()).contains("it starts at");
  }

  @Test
  @KnownBug(value = "drains-move-counts-for-a-waiting-request", failsWith = "the move's reason")
  void aCancelledMoveSaysSoThoughADrainHasMovedItsGuest() throws IOException {
    Reply move = give("move { vms: 'vm0' to: 'b1' }", 0);
    give("cordon { host: 'b1' cordoned: true }", 1);
    give("drain { hosts: 'a0' }", 30);
    give("cancel { vms: 'vm0' }", 5);

    assertThat(openedBy(move).reason()).as("the move's reason").isNotNull();
  }

  @Test
  @KnownBug(value = "reused-name-puts-a-guest-back-on-its-shelter", failsWith = "the guest's host")
  void aGuestStaysHomeThoughTheDrainThatShelteredItIsForgotten() throws IOException {
    give("drain { hosts: 'a0' put_back: true }", 30);
    String shelter = hostOf("vm0");
    give("drain { hosts: '%s' put_back: true }".formatted(shelter), 30);
    give("steer_drain { done: 'a0' }", 30);
    give("drain { hosts: 'a0' put_back: true }", 30);
    give("steer_drain { done: 'a0' }", 30);
    give("steer_drain { done: '%s' }".formatted(shelter), 30);

    assertThat(hostOf("vm0")).as("the guest's host").isEqualTo("a0");
  }

  @Test
  @KnownBug(value = "own-rack-move-outlasts-its-drain", failsWith = "the move's state")
  void aMoveToItsOwnRackEndsWithTheDrainThatCalledForIt() throws IOException {
    give("set_paused: true", 0);
    give("drain { hosts: 'a0' }", 1);
    give("move { vms: 'vm0' to: 'hall:a' }", 1);
    give("steer_drain { name: 'a0' end: true }", 5);

    assertThat(drain("move-vm0").state()).as("the move's state").isEqualTo(DrainStatus.State.ENDED);
  }

  @Test
  void aClosedHostIsNotListedAsUp() throws IOException {
    give("evacuate { hosts: 'a0' }", 30);
    give("cancel { everything: true }", 1);
    assertThat(firstHost().state()).isEqualTo(FleetHost.Service.DRAINING);

    give("cordon { host: 'a0' }", 1);
    assertThat(firstHost().state()).isEqualTo(FleetHost.Service.UP);
  }

  private FleetHost firstHost() {
    return drill.look(reader -> reader.fleet().apply(FleetFilter.ALL).hosts()).getFirst();
  }
}
