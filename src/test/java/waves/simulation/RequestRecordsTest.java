package waves.simulation;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.TextFormat;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import waves.control.ledger.inventory.Inventories;
import waves.control.proto.Command;
import waves.control.proto.EventRecord;
import waves.control.proto.Reply;
import waves.report.Notice;
import waves.report.Report;
import waves.report.VmRow;
import waves.scheduler.api.DrainStatus;
import waves.scheduler.api.HostStatus;
import waves.scheduler.api.RackStatus;
import waves.scheduler.api.Verdict;
import waves.scheduler.api.VmStatus;
import waves.site.Evacuation;
import waves.site.Site;
import waves.site.SiteReader;
import waves.world.Fault;
import waves.world.World;

/** A request's record is made of the moves that happened, and every view reads the same one. */
class RequestRecordsTest {
  private Drill drill = new Drill(Drill.hall(1));

  private void survey(World world) {
    drill = new Drill(world);
    drill.simulation.begin(Command.newBuilder().setSurvey(Inventories.encode(world.site())));
    drill.pass(5);
  }

  /** Gives a command in protobuf's text format, and lets half a minute pass. */
  private Reply give(String text) throws IOException {
    Reply reply = drill.ask(TextFormat.parse(text, Command.class).toBuilder());
    assertThat(reply.getResult()).as(reply.getMessage()).isEqualTo(Reply.Result.ACCEPTED);
    drill.pass(30);
    return reply;
  }

  private Report report(String drain) {
    return drill.lookAtRacks().reportOfDrain(drain);
  }

  private DrainStatus drain(String name) {
    return drill.lookAtRacks().drains().stream()
        .filter(one -> one.name().equals(name))
        .findAny()
        .orElseThrow();
  }

  private VmStatus vm(String name) {
    return drill.look(reader -> reader.vm(name));
  }

  private static String figure(Report report, String label) {
    return report.figures().stream()
        .filter(one -> one.label().equals(label))
        .findAny()
        .orElseThrow()
        .value();
  }

  private List<String> rackEvents(EventRecord.Kind kind) {
    return requireNonNull(drill.ledger().events().after(0, Integer.MAX_VALUE)).stream()
        .filter(event -> event.getKind() == kind && event.getHall().equals("b"))
        .map(EventRecord::getRack)
        .toList();
  }

  private Verdict verdict() {
    return drill.lookAtRacks().status().verdict();
  }

  /** The site's evacuation is of hall a, whose racks have the same names as those of hall b. */
  @Test
  void aDrainedHallsRacksAreAnnouncedAsSafeUntilTheirHostsAreGivenBack() throws IOException {
    World world = Drill.hall(2, vm -> vm.on(vm.host().replace('a', 'b')));
    survey(world);
    var follower = new EventFollower(drill.simulation);
    give("set_paused: true");
    give("drain { hall: 'b' to_halls: 'a' }");
    assertThat(rackEvents(EventRecord.Kind.RACK_SAFE)).containsExactly("r2");

    give("set_paused: false");
    assertThat(rackEvents(EventRecord.Kind.RACK_SAFE)).containsExactlyInAnyOrder("r0", "r1", "r2");
    give("steer_drain { done: 'b1' }");
    assertThat(rackEvents(EventRecord.Kind.RACK_UNSAFE)).containsExactly("r1");
    assertThat(follower.errors()).isEmpty();

    give("steer_drain { name: 'b' end: true }");
    assertThat(rackEvents(EventRecord.Kind.RACK_UNSAFE)).containsExactly("r1", "r0", "r2");
  }

  @Test
  void aDrainWaitsForItsStartThroughAFailoverAndItsDeadlineCountsFromThere() throws IOException {
    survey(Drill.hall(2));
    long startMs = Scene.EPOCH_MS + 100_000;
    String ask = "drain { hall: 'a' to_halls: 'b' within_s: 60 start_epoch_ms: %d }";
    assertThat(give(ask.formatted(startMs)).getMessage()).contains("it starts at");
    drill.fault(Fault.Action.KILL, Fault.Kind.LEADER, 1).pass(10);
    give(ask.formatted(startMs + 5_000));
    var later = TextFormat.parse(ask.formatted(startMs + 600_000), Command.class).toBuilder();
    assertThat(drill.ask(later).getMessage()).contains("does not change its start");
    assertThat(drain("a"))
        .returns(DrainStatus.State.SCHEDULED, DrainStatus::state)
        .returns(null, DrainStatus::firstMoveEpochMs)
        .returns(startMs + 60_000, DrainStatus::deadlineEpochMs);
    assertThat(verdict().headline()).isEqualTo("Drain scheduled");

    drill.pass(70);

    assertThat(drain("a"))
        .returns(DrainStatus.State.DONE, DrainStatus::state)
        .returns(false, DrainStatus::late);
    assertThat(drain("a").firstMoveEpochMs()).isBetween(startMs, startMs + 5_000);
    assertThat(verdict().headline()).isEqualTo("Drained");
  }

  @Test
  void aResumeStartsAScheduledDrainAtOnceAndItsStartLiftsNoOtherPause() throws IOException {
    survey(Drill.hall(2));
    long startMs = Scene.EPOCH_MS + 150_000;
    give("drain { hosts: 'a0' to_halls: 'b' start_epoch_ms: %d }".formatted(startMs));
    give("drain { hosts: 'a1' to_halls: 'b' start_epoch_ms: %d }".formatted(startMs));
    give("steer_drain { name: 'a0' resume: true }");
    assertThat(drain("a0").state()).isEqualTo(DrainStatus.State.DONE);

    give("steer_drain { name: 'a1' pause: 'wait' }");
    drill.pass(100);
    assertThat(drain("a1"))
        .returns(DrainStatus.State.PAUSED, DrainStatus::state)
        .returns("wait", DrainStatus::reason);
  }

  @Test
  void aDrainedHallsReportHasTheLinksUseAndALateOneGetsThatVerdict() throws IOException {
    survey(Drill.hall(8));
    give("drain { hall: 'a' to_halls: 'b' within_s: 1 }");
    drill.pass(60);

    assertThat(report("a").links()).isNotEmpty().allMatch(link -> !link.steps().isEmpty());
    assertThat(verdict().headline()).isEqualTo("Drained late");
  }

  /** Two hosts with a VM of 4 GiB each. The drain has emptied the first onto the second. */
  private void rollHalfWay() throws IOException {
    World world = Drill.hall(2);
    Site site = world.site();
    survey(
        world.withSite(
            site.withHosts(site.hosts().subList(0, 2))
                .withLinks(List.of())
                .withEvacuation(Evacuation.NONE)));
    give("drain { name: 'roll' hosts: ['a0', 'a1'] at_once: 1 }");
  }

  @Test
  void aVmThatARollingDrainHasMovedOnceCountsAsMoved() throws IOException {
    rollHalfWay();
    assertThat(report("roll").heading())
        .returns(1, Report.Heading::movedVms)
        .returns(2, Report.Heading::dueVms);
    assertThat(figure(report("roll"), "Memory moved")).isEqualTo("4.0 GiB");

    give("steer_drain { name: 'roll' end: true }");
    assertThat(report("roll").heading())
        .returns(1, Report.Heading::movedVms)
        .returns(2, Report.Heading::dueVms);
    assertThat(report("roll").vms()).map(VmRow::state).containsExactly("moved", "cancelled");
  }

  @Test
  void aVmWhoseHostAwaitsItsTurnIsWaitingInEveryView() throws IOException {
    rollHalfWay();

    assertThat(List.of(vm("vm0"), vm("vm1")))
        .allSatisfy(vm -> {
          assertThat(vm.state()).isEqualTo(VmStatus.State.WAITING);
          assertThat(vm.reason()).contains("turn has not come", "roll");
        });
    assertThat(drill.lookAtRacks().vms(VmStatus.State.WAITING)).hasSize(2);
    assertThat(report("roll").vms()).map(VmRow::state).containsOnly("waiting");
  }

  @Test
  void aVmThatAwaitsItsTurnIsNotToldToMoveToAnotherHall() throws IOException {
    survey(Drill.hall(2));
    give("drain { name: 'roll' hosts: ['a0', 'a1'] at_once: 1 }");

    assertThat(vm("vm1"))
        .returns(VmStatus.State.WAITING, VmStatus::state)
        .returns(null, VmStatus::fix);
  }

  @Test
  void theAuditKnowsThatTheReturnOfADrainWasAskedFor() throws IOException {
    survey(Drill.hall(2));
    give("drain { hall: 'a' to_halls: 'b' }");
    give("drain { hosts: '%s' }".formatted(drill.runs("vm0").getLast()));
    give("steer_drain { name: 'a' end: true send_back: true }");

    assertThat(drill.runs("vm0")).hasSize(4).endsWith("a0");
    drill.finish();
  }

  @Test
  void aSecondMoveIsCountedAndIsNoRetry() throws IOException {
    rollHalfWay();
    give("steer_drain { done: 'a0' }");
    Report report = report("roll");

    assertThat(List.of("Moves", "Memory moved", "Tried again"))
        .map(label -> figure(report, label))
        .containsExactly("3", "12.0 GiB", "none");
    assertThat(report.vms().getFirst())
        .extracting(VmRow::from, VmRow::via, VmRow::to)
        .containsExactly("a0", "a1", "a0");
  }

  @Test
  void aMoveBackUndoesAllOfARollingDrainsMoves() throws IOException {
    rollHalfWay();
    give("steer_drain { done: 'a0' }");
    give("steer_drain { done: 'a1' }");

    assertThat(give("move { vms: 'vm0' back: true }").getMessage()).contains("nothing moves");
    give("move { vms: 'vm1' back: true }");
    assertThat(drill.runs("vm0")).containsExactly("a0", "a1", "a0");
    assertThat(drill.runs("vm1")).containsExactly("a1", "a0", "a1");
  }

  @Test
  void anEvacuationsFiguresOutlastABlockedDrainAndADeletion() throws IOException {
    drill = new Drill(Drill.hall(2)).evacuate().pass(60);
    Report before = drill.lookAtRacks().report();
    String host = drill.runs("vm0").getLast();
    for (String other : List.of("b0", "b1", "b2")) {
      give("cordon { host: '%s' cordoned: true }".formatted(other));
    }
    give("drain { hosts: '%s' }".formatted(host));
    Report drained = drill.lookAtRacks().report();
    assertThat(drained.vms()).isEqualTo(before.vms());
    assertThat(drained.notices()).map(Notice::label).contains("blocked");

    drill.simulation.halls.host(host).shutDown("vm0");
    assertThat(drill.pass(30).lookAtRacks().report().figures()).isEqualTo(before.figures());
  }

  @Test
  void aReturnFromTwoHallsIsShownAsTheWayBack() throws IOException {
    drill = new Drill(World.asGuessed(SiteReader.read(Path.of("examples/drains"), _ -> {})));
    Report out = drill.evacuate().pass(120).lookAtRacks().report();
    give("evacuate { back: true }");
    Report back = drill.pass(120).lookAtRacks().report();

    assertThat(back.heading())
        .returns(out.heading().toHall(), Report.Heading::fromHall)
        .returns("hall-a", Report.Heading::toHall);
    assertThat(figure(back, "Memory moved")).isEqualTo(figure(out, "Memory moved"));
    assertThat(back.notices()).isEmpty();
    assertThat(vm("mail").fix()).isNull();
  }

  @Test
  void aDrainedVmThatWasDeletedIsGoneAndKeepsItsFigures() throws IOException {
    survey(Drill.hall(1));
    give("drain { hosts: 'a0' }");
    List<Report.Figure> figures = report("a0").figures();
    drill.simulation.halls.host(drill.runs("vm0").getLast()).shutDown("vm0");
    drill.pass(30);
    give("resolve_gone: 'vm0'");

    assertThat(report("a0").vms()).map(VmRow::state).containsExactly("gone");
    assertThat(report("a0").figures()).isEqualTo(figures);
    assertThat(drain("a0").reason()).isNull();
  }

  @Test
  void aVmsStatusHasItsLatestSwitchover() throws IOException {
    drill.evacuate().pass(60);
    give("drain { name: 'later' hosts: '%s' }".formatted(drill.runs("vm0").getLast()));

    assertThat(vm("vm0"))
        .returns(drill.runs("vm0").getLast(), VmStatus::switchedTo)
        .returns(drain("later").lastSwitchoverEpochMs(), VmStatus::switchedEpochMs);
  }

  @Test
  void anUrgentDrainIsNotCalledLateForTheMovesThatGiveWayToIt() throws IOException {
    drill = new Drill(World.asGuessed(SiteReader.read(Path.of("examples/drains"), _ -> {})));
    drill.survey(drill.simulation.scene.world.site());
    give("set_budget { link: 'a-b' bytes_per_s: 2.5e8 }");
    give("set_budget { link: 'a-core' bytes_per_s: 2.5e8 }");
    drill.evacuate().pass(5);
    drill.ask(
        TextFormat.parse(
            "drain { name: 'sick' hosts: 'b-3' to_halls: 'hall-c' within_s: 15 }", Command.class)
            .toBuilder());

    for (int i = 0; i < 10; i++) {
      drill.pass(0.5);
      assertThat(drain("sick").late()).isFalse();
    }
    assertThat(drain("sick").left()).isZero();
  }

  @Test
  void aVmThatNeedsAClosedHostIsBlockedWithItsName() throws IOException {
    drill.evacuate().pass(60);
    Site swapped = Drill.hall(1).site().withEvacuation(new Evacuation("b", "a", 3600.0, null));
    assertThat(drill.survey(swapped).fits()).as("the swapped evacuation fits").isTrue();
    give("move { vms: 'vm0' }");
    assertThat(vm("vm0"))
        .returns(VmStatus.State.BLOCKED, VmStatus::state)
        .returns("waves cordon --undo a0", VmStatus::fix);

    give("cordon { host: 'a1' }");
    assertThat(drill.runs("vm0")).endsWith("a1");
  }

  @Test
  void aDrainsReturnCountsAnExcludedVmAndItsRepeatQueuesACancelledOne() throws IOException {
    String back = "steer_drain { name: 'a' end: true send_back: true }";
    survey(Drill.hall(2));
    give("drain { hall: 'a' to_halls: 'b' }");
    give("exclude { vms: 'vm0' excluded: true }");
    give("set_paused: true");
    give(back);
    give("cancel { vms: 'vm1' }");
    give("set_paused: false");
    assertThat(drain("return-a")).returns(DrainStatus.State.BLOCKED, DrainStatus::state);
    assertThat(report("return-a").vms()).map(VmRow::state).containsExactly("excluded", "cancelled");
    var retry = TextFormat.parse("steer_drain { retry: 'vm1' }", Command.class).toBuilder();
    assertThat(drill.ask(retry).getMessage()).contains("repeat that `waves return`");

    give(back);
    assertThat(drill.runs("vm1")).endsWith("a1");
    assertThat(drain("return-a")).returns(0, DrainStatus::givenUp).returns(1, DrainStatus::left);
  }

  @Test
  void aVmThatIsCancelledInAPausedReturnIsCountedAndCalledCancelled() throws IOException {
    survey(Drill.hall(2));
    give("drain { hall: 'a' to_halls: 'b' }");
    give("set_paused: true");
    give("steer_drain { name: 'a' end: true send_back: true }");
    give("steer_drain { name: 'return-a' pause: 'by hand' }");

    assertThat(give("cancel { vms: 'vm1' }").getVms()).isEqualTo(1);
    assertThat(vm("vm1").state()).isEqualTo(VmStatus.State.CANCELLED);
    assertThat(vm("vm1").reason()).contains("return-a");

    give("set_paused: false");
    give("move { vms: 'vm1' back: true }");
    assertThat(vm("vm1"))
        .returns(VmStatus.State.MOVED, VmStatus::state)
        .returns("a1", VmStatus::host);
  }

  @Test
  void aGroupSaysWhoseMoveBackItWaitsForAndThenLeavesTogether() throws IOException {
    survey(Drill.hall(2, Drill::inGroup));
    give("drain { hosts: 'a1' }");
    give("steer_drain { name: 'a1' end: true }");
    give("set_paused: true");
    give("drain { hosts: 'a0' to_halls: 'b' }");
    give("move { vms: 'vm1' back: true }");
    drill.ask(Command.newBuilder().setSetPaused(false));
    assertThat(vm("vm0").reason()).contains("once vm1 has moved back");

    drill.pass(60);
    assertThat(List.of(vm("vm0"), vm("vm1"))).map(VmStatus::hall).containsOnly("b");
  }

  @Test
  void aDrainNamesTheGuestsThatDiedWithItsHost() throws IOException {
    survey(Drill.hall(2, vm -> vm.on("a0")));
    give("set_paused: true");
    give("drain { name: 'sick' hosts: 'a0' }");
    drill.fault(Fault.Action.KILL, "a0", 600).pass(30);
    give("resolve_host_off: 'a0' anyway: true");
    give("set_paused: false");

    assertThat(drain("sick").lost()).isEqualTo(2);
    assertThat(drain("sick").reason()).contains("vm0", "vm1");
    assertThat(drain("sick").needsAttention()).isTrue();
    assertThat(report("sick").vms()).map(VmRow::state).containsExactly("gone", "gone");
  }

  @Test
  void aDrainWhoseEmptyHostAwaitsItsProgramIsPausedWithTheCluster() throws IOException {
    survey(Drill.hall(1));
    give("drain { hosts: 'a1' runner: 'ann@one' }");
    give("set_paused: true");

    assertThat(drain("a1").state()).isEqualTo(DrainStatus.State.PAUSED);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aDrainedHallHasRacksAndAReturn(boolean siteHasEvacuation) throws IOException {
    World world = Drill.hall(2);
    survey(
        siteHasEvacuation ? world : world.withSite(world.site().withEvacuation(Evacuation.NONE)));
    give("drain { hall: 'a' to_halls: 'b' }");
    assertThat(drill.lookAtRacksAndDisks().racks())
        .hasSize(3)
        .map(RackStatus::state)
        .containsOnly(HostStatus.State.EMPTY);
    assertThat(report("a").racks()).hasSize(3);
    assertThat(drill.lookAtRacks().report().racks()).hasSize(3);

    assertThat(give("steer_drain { name: 'a' end: true send_back: true }").getVms()).isEqualTo(2);
    assertThat(List.of("vm0", "vm1"))
        .map(vm -> drill.runs(vm).getLast())
        .containsExactly("a0", "a1");
    assertThat(drain("return-a"))
        .returns(DrainStatus.State.ENDED, DrainStatus::state)
        .returns(2, DrainStatus::moved)
        .returns(null, DrainStatus::reason);
    assertThat(report("return-a").vms()).map(VmRow::to).containsExactly("a0", "a1");
    assertThat(give("steer_drain { name: 'a' end: true send_back: true }").getVms()).isZero();
  }

  @Test
  void aRackOfADrainedHallIsNotSafeOnceAHostOfItIsGivenBack() throws IOException {
    survey(Drill.hall(1));
    give("drain { hall: 'b' to_halls: 'a' }");
    give("steer_drain { done: 'b0' }");

    assertThat(drill.lookAtRacksAndDisks().racks("b"))
        .map(RackStatus::state)
        .containsExactly(HostStatus.State.RESERVED, HostStatus.State.EMPTY);
  }

  @Test
  void theReturnOfADrainIsPausedAndEndedAsADrainIs() throws IOException {
    survey(Drill.hall(1));
    give("drain { hall: 'a' to_halls: 'b' }");
    give("set_paused: true");
    give("steer_drain { name: 'a' end: true send_back: true }");
    give("steer_drain { name: 'return-a' pause: 'wait' }");
    give("set_paused: false");
    assertThat(vm("vm0").fix()).isEqualTo("waves drain --resume return-a");

    give("steer_drain { name: 'return-a' end: true }");
    assertThat(drill.runs("vm0")).hasSize(2);
    assertThat(drain("return-a"))
        .returns(DrainStatus.State.ENDED, DrainStatus::state)
        .returns(1, DrainStatus::givenUp);
  }
}
