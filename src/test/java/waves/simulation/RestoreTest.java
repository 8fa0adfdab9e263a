package waves.simulation;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;
import waves.KnownBug;
import waves.audit.evidence.Event;
import waves.control.ledger.Eras;
import waves.control.ledger.inventory.Inventories;
import waves.control.proto.AskDrain;
import waves.control.proto.Cancel;
import waves.control.proto.Command;
import waves.control.proto.EventRecord;
import waves.control.proto.EventRecord.Kind;
import waves.control.proto.GuestState;
import waves.control.proto.Outcome;
import waves.control.proto.Reply;
import waves.scheduler.api.VmStatus;
import waves.scheduler.view.StatusReader;
import waves.site.Power;
import waves.site.Site;
import waves.site.VmDisks;
import waves.world.Fault;
import waves.world.World;

/** Every scheduler is restored from a backup that was taken in a move. */
class RestoreTest {
  private static final String VM = "vm0";
  private static final String SOURCE = "a0";

  private Drill drill = restorable(1);
  private int backup;
  private String destination = "";

  private static Drill restorable(int vms) {
    return Drill.restorable(Drill.hall(vms));
  }

  private SimulatedHypervisor hypervisor(String host) {
    return drill.simulation.halls.host(host).hypervisor;
  }

  private GuestState stateOn(String host) {
    return hypervisor(host).condition(VM);
  }

  private VmStatus row() {
    return drill.look(StatusReader::snapshot).vms().getFirst();
  }

  private void backUpInMidCopy() {
    drill.evacuate().until(() -> !drill.ledger().attempts().all().isEmpty());
    destination = drill.ledger().attempts().ofVm(VM).getFirst().getDestination();
    backup = drill.pass(0.2).simulation.log.size();
    assertThat(drill.events(Event.Stopped.class)).isEmpty();
  }

  /** The source keeps its stopped copy, and the guest runs at its destination. */
  private void switchOverWhileSourceIs(Fault.Action lost) {
    drill.at(Fault.Step.RESUME, _ -> drill.fault(lost, SOURCE, 8));
    backUpInMidCopy();
    drill.until(() -> drill.runs(VM).size() == 2).pass(1);
    assertThat(stateOn(SOURCE)).isEqualTo(GuestState.PAUSED);
  }

  private void restore() {
    drill.restore(backup);
  }

  private void assertItLandedOnce() {
    assertThat(drill.runs(VM)).containsExactly(SOURCE, destination);
    assertThat(stateOn(SOURCE)).isEqualTo(GuestState.ABSENT);
    assertThat(drill.ledger().attempts().all()).isEmpty();
    assertThat(row().state()).isEqualTo(VmStatus.State.MOVED);
    assertThat(row().host()).isEqualTo(destination);
  }

  @Test
  void onlyTheOperatorGivesUpDisksOnWhichTheLostLogMayHaveRunTheGuest() {
    drill = Drill.restorable(Drill.hall(1, vm -> vm.withDisks(new VmDisks("", 1L << 30, 0.0))));
    switchOverWhileSourceIs(Fault.Action.KILL);
    restore();
    drill.simulation.halls.host(SOURCE).shutDown(VM);
    drill.simulation.halls.host(destination).shutDown(VM);
    drill.pass(60);
    assertThat(row().state()).isEqualTo(VmStatus.State.IN_DOUBT);
    assertThat(row().reason()).contains("If it ran on %s, its newest disks".formatted(destination));
    drill.ask(Command.newBuilder().setResolveVm(VM));
    assertThat(drill.pass(10).ledger().attempts().all()).isEmpty();
  }

  @Test
  void aGuestThatHasMovedOnIsNotToBeBootedAgain() {
    drill = Drill.restorable(Drill.hall(1, vm -> vm.withDisks(new VmDisks("", 1L << 30, 0.0))));
    backUpInMidCopy();
    drill.until(() -> drill.runs(VM).size() == 2).pass(10);
    drill.ask(Command.newBuilder().setDrain(AskDrain.newBuilder().addHosts(destination)));
    String third = drill.until(() -> drill.runs(VM).size() == 3).pass(10).runs(VM).getLast();
    restore();

    assertThat(drill.pass(60).ledger().attempts().all()).hasSize(1);
    assertThat(row().reason()).contains("runs on " + third).doesNotContain("boot it");
    assertThat(drill.ask(Command.newBuilder().setResolveVm(VM)).getResult())
        .isEqualTo(Reply.Result.ACCEPTED);
    assertThat(drill.pass(30).runs(VM)).hasSize(3);
    assertThat(row().host()).isEqualTo(third);
  }

  @Test
  void aVmThatIsShutOffAtItsSourceHasMoreThanTheDestinationsCopy() {
    List<String> defined = new ArrayList<>();
    drill =
        new Drill(
            Drill.hall(1),
            Spoilt.listings((host, listing) ->
                listing.addAllShutOff(host.equals(SOURCE) ? defined : List.of())));
    drill.simulation.log.disks = Map.of("all", 1L);
    drill.at(
        Fault.Step.RECEIVED,
        _ -> {
          drill.fault(Fault.Action.KILL, Fault.Kind.ALL_SCHEDULERS, 20);
          drill.simulation.log.disks = Map.of("all", 2L);
        });
    backUpInMidCopy();
    drill.untilSeen(Event.Stopped.class).pass(5);
    defined.add(VM);
    drill.simulation.halls.host(SOURCE).shutDown(VM);
    // Real agents start over in a new era.
    drill.pass(25);
    Drill.hall(1).site().hosts().forEach(host -> drill.fault(Fault.Action.KILL, host.name(), 0.2));
    drill.pass(30);

    assertThat(stateOn(destination)).isEqualTo(GuestState.PAUSED);
    assertThat(row().reason()).contains(SOURCE + " has the VM shut off");
    Reply reply = resolve();
    assertThat(reply.getResult()).as(reply.getMessage()).isEqualTo(Reply.Result.ACCEPTED);
    drill.pass(5);
    assertThat(stateOn(destination)).isEqualTo(GuestState.ABSENT);
    assertThat(drill.ledger().attempts().all()).isEmpty();
  }

  @Test
  void filesCannotDropAHostOfAShutOffVmInDoubtWhoseBarsWouldThenStay() {
    World world =
        Drill.hall(1, vm -> vm.withDisks(new VmDisks("", 1L << 30, 0.0)).withPower(Power.SHUT_OFF));
    drill = Drill.restorable(world);
    List<Runnable> cures = new ArrayList<>();
    drill
        .evacuate()
        .at(
            Fault.Step.STOPPED,
            _ -> {
              destination = drill.ledger().attempts().ofVm(VM).getFirst().getDestination();
              backup = drill.simulation.log.size();
              cures.add(drill.simulation.injector.cutPower(SOURCE));
              cures.add(drill.simulation.injector.cutPower(destination));
              restore();
            });
    drill.until(() -> !cures.isEmpty()).pass(10);
    drill.ask(Command.newBuilder().setResolveHostOff(SOURCE));
    drill.ask(Command.newBuilder().setResolveHostOff(destination));
    Site site = world.site();
    Site fewer =
        site.withHosts(
            site.hosts().stream().filter(host -> !host.name().equals(destination)).toList());
    Command.Builder drop = Command.newBuilder().setSurvey(Inventories.encode(fewer));

    assertThat(drill.pass(5).ask(drop).getMessage()).contains("waves resolve " + VM);
    assertThat(resolve().getResult()).isEqualTo(Reply.Result.ACCEPTED);
    assertThat(drill.pass(1).ask(drop).getResult()).isEqualTo(Reply.Result.ACCEPTED);
    cures.forEach(Runnable::run);

    drill.pass(60);
    assertThat(hypervisor(row().host()).shutOff()).containsExactly(VM);
    assertThat(stateOn(destination)).isEqualTo(GuestState.ABSENT);
    assertThat(row().state()).isEqualTo(VmStatus.State.MOVED);
  }

  @Test
  void norOfAGuestInDoubtWhoseDiskCopiesWouldThenBlockItForGood() {
    World world = Drill.hall(1, vm -> vm.withDisks(new VmDisks("", 1L << 30, 0.0)));
    drill = Drill.restorable(world);
    backUpInMidCopy();
    Runnable sourceOn = drill.simulation.injector.cutPower(SOURCE);
    drill.simulation.injector.cutPower(destination);
    restore();
    drill.pass(10).ask(Command.newBuilder().setResolveHostOff(SOURCE));
    drill.ask(Command.newBuilder().setResolveHostOff(destination));
    Site site = world.site();
    Site fewer =
        site.withHosts(
            site.hosts().stream().filter(host -> !host.name().equals(destination)).toList());
    Command.Builder drop = Command.newBuilder().setSurvey(Inventories.encode(fewer));

    assertThat(drill.pass(5).ask(drop).getMessage()).contains("waves resolve " + VM);
    assertThat(resolve().getResult()).isEqualTo(Reply.Result.ACCEPTED);
    assertThat(drill.pass(1).ask(drop).getResult()).isEqualTo(Reply.Result.ACCEPTED);
    sourceOn.run();
    hypervisor(SOURCE).boot(site.vms().getFirst());

    drill.pass(60);
    assertThat(row().state()).isEqualTo(VmStatus.State.MOVED);
  }

  @Test
  void aCopyThatIsEndedBeforeTheRestoreLeavesTheGuestAtItsDestination() {
    switchOverWhileSourceIs(Fault.Action.KILL);
    drill.simulation.halls.host(SOURCE).shutDown(VM);
    restore();
    drill.pass(60);
    assertItLandedOnce();
  }

  /** One that is cut off or frozen lives through the restore, and has never heard the commit. */
  @ParameterizedTest
  @ValueSource(strings = {"KILL", "CUT", "PAUSE"})
  void aSourceDropsItsCopyOfAGuestThatRunsAtItsDestination(Fault.Action lost) {
    switchOverWhileSourceIs(lost);
    restore();
    drill.pass(60);
    assertItLandedOnce();
  }

  /** The disks show nothing, as when the schedulers come back with their memory. */
  private void restoreUnnoticed() {
    Map<String, Long> disks = drill.simulation.log.disks;
    restore();
    drill.simulation.log.disks = disks;
  }

  @ParameterizedTest
  @ValueSource(strings = {"KILL", "CUT", "PAUSE"})
  void aDestinationThatKnowsMoreThanTheLogKeepsItsSourceFromResuming(Fault.Action lost) {
    switchOverWhileSourceIs(lost);
    restoreUnnoticed();
    drill.pass(60);
    assertItLandedOnce();
  }

  /** The source is back 7 s after the restore, and the destination 2 s later, in the roll call. */
  @ParameterizedTest
  @ValueSource(strings = {"KILL", "CUT", "PAUSE"})
  void soItDoesIfItIsHeardAfterItsSource(Fault.Action lost) {
    switchOverWhileSourceIs(lost);
    Map<String, Long> disks = drill.simulation.log.disks;
    drill
        .fault(Fault.Action.CUT, destination, 9)
        .fault(Fault.Action.KILL, Fault.Kind.ALL_SCHEDULERS, 6);
    drill.simulation.log.restore(backup);
    drill.simulation.log.disks = disks;
    drill.pass(60);
    assertItLandedOnce();
  }

  /** The destination's new agent has the restored log abort the move before the source is heard. */
  @Test
  void aSourceThatHasHeardTheLostCommitHasTheAbortDoubted() {
    backUpInMidCopy();
    drill.until(() -> drill.runs(VM).size() == 2);
    drill.fault(Fault.Action.CUT, SOURCE, 8).fault(Fault.Action.KILL, destination, 2);
    restoreUnnoticed();
    drill.pass(60);
    assertItLandedOnce();
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aReleasesLogBeginsAnEraOnlyOnDisksThatCameIntoQuestionSince(boolean restored) {
    drill.simulation.log.disks = Map.of();
    switchOverWhileSourceIs(Fault.Action.KILL);
    drill.fault(Fault.Action.KILL, destination, 20);
    long lastEpochMs = requireNonNull(drill.ledger().events().after(0, 99)).getLast().getEpochMs();
    drill.restore(restored ? backup : drill.simulation.log.size());
    drill.simulation.log.disks =
        Map.of("all", (restored ? lastEpochMs : 1) << Eras.GENERATION_RANDOM_BITS);
    drill.pass(60);
    assertItLandedOnce();
    assertThat(drill.ledger().era().getNumber() > 0).isEqualTo(restored);
  }

  @Test
  void aSourceDoesNotResumeAGuestThatRunsBehindASilentAgent() {
    switchOverWhileSourceIs(Fault.Action.KILL);
    drill.fault(Fault.Action.KILL, destination, 100);
    restore();
    drill.pass(60);
    assertThat(stateOn(destination)).isEqualTo(GuestState.RUNNING);
    assertThat(stateOn(SOURCE)).as("the source's copy").isEqualTo(GuestState.PAUSED);
    assertThat(row().state()).isEqualTo(VmStatus.State.IN_DOUBT);
    assertThat(row().reason()).contains("until " + destination + " has said what it holds");
    assertThat(resolve().getResult()).isEqualTo(Reply.Result.REFUSED);
    drill.pass(60);
    assertItLandedOnce();
  }

  private Reply resolve() {
    return drill.ask(Command.newBuilder().setResolveVm(VM));
  }

  @Test
  void onlyTheOperatorResumesACopyWhoseGuestHasEndedAtItsDestination() {
    switchOverWhileSourceIs(Fault.Action.KILL);
    drill.simulation.halls.host(destination).shutDown(VM);
    restore();
    drill.pass(60);
    assertThat(stateOn(SOURCE)).isEqualTo(GuestState.PAUSED);
    assertThat(row().fix()).isEqualTo("waves resolve " + VM);
    assertThat(resolve().getResult()).isEqualTo(Reply.Result.ACCEPTED);
    assertThat(drill.pass(2).runs(VM)).containsExactly(SOURCE, destination, SOURCE);
  }

  private void leaveOnlyAStoppedCopyAtTheDestination() {
    switchOverWhileSourceIs(Fault.Action.KILL);
    hypervisor(destination).stop(VM);
    drill.simulation.halls.host(SOURCE).shutDown(VM);
    restore();
    drill.pass(60);
  }

  @Test
  void resolveIsNeitherOfferedNorTakenWhereItWouldEndTheOnlyCopy() {
    leaveOnlyAStoppedCopyAtTheDestination();

    assertThat(row().fix()).isNull();
    assertThat(resolve().getMessage()).contains("holds the only copy");
    drill.pass(5);
    assertThat(stateOn(destination)).isEqualTo(GuestState.PAUSED);

    hypervisor(destination).resume(VM);
    drill.pass(5);
    assertThat(row().state()).isEqualTo(VmStatus.State.MOVED);
  }

  @Test
  void aGuestThatWaitsInDoubtCountsAsStopped() {
    leaveOnlyAStoppedCopyAtTheDestination();

    assertThat(requireNonNull(row().copy()).stoppedForS()).isGreaterThan(50);
  }

  @ParameterizedTest
  @CsvSource({
    "KILL,KILL,2",
    "CUT,KILL,2",
    "KILL,KILL,40",
    "KILL,CUT,40",
    "CUT,CUT,40",
    "PAUSE,PAUSE,40"
  })
  void aSourceWaitsForADestinationThatHasRestartedOrIsSilent(
      Fault.Action source, Fault.Action lost, double forS) {
    switchOverWhileSourceIs(source);
    drill.fault(lost, destination, forS);
    restoreUnnoticed();
    drill.pass(90);

    assertItLandedOnce();
  }

  @Test
  void soItDoesThoughAnotherOfItsMovesHasItsJoinLogged() {
    drill =
        Drill.restorable(
            Drill.hall(2, vm -> vm.name().equals(VM) ? vm : vm.on(SOURCE).withMemory(61L << 30)));
    switchOverWhileSourceIs(Fault.Action.KILL);
    Map<String, Long> disks = drill.simulation.log.disks;
    drill
        .fault(Fault.Action.KILL, destination, 40)
        .fault(Fault.Action.KILL, Fault.Kind.ALL_SCHEDULERS, 8);
    drill.simulation.log.restore(backup);
    drill.simulation.log.disks = disks;

    assertThat(drill.pass(90).runs(VM)).containsExactly(SOURCE, destination);
    assertThat(stateOn(SOURCE)).isEqualTo(GuestState.ABSENT);
  }

  @Test
  void aGuestThatIsBootedOnItsDestinationAcrossAFailoverHasNotSwitchedOver() {
    backUpInMidCopy();
    drill
        .fault(Fault.Action.KILL, Fault.Kind.ALL_SCHEDULERS, 2)
        .fault(Fault.Action.KILL, SOURCE, 12)
        .fault(Fault.Action.KILL, destination, 4);
    drill.simulation.halls.host(SOURCE).shutDown(VM);
    drill.simulation.halls.host(destination).shutDown(VM);
    drill
        .simulation
        .halls
        .host(destination)
        .hypervisor
        .boot(drill.simulation.scene.world.site().vms().getFirst());

    assertThat(drill.pass(30).ledger().fleet().get(VM).switchedEpochMs()).isZero();
    assertThat(row().host()).isEqualTo(destination);
  }

  @Test
  void soItDoesIfACommandAbortsItsMove() {
    switchOverWhileSourceIs(Fault.Action.CUT);
    drill.fault(Fault.Action.KILL, destination, 40);
    restoreUnnoticed();
    drill.ask(Command.newBuilder().setCancel(Cancel.newBuilder().setEverything(true)));

    assertThat(drill.pass(90).runs(VM)).containsExactly(SOURCE, destination);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void theEventsTellOfADoubtedAbortOnlyOnceItStands(boolean wasCommitted) {
    if (wasCommitted) {
      switchOverWhileSourceIs(Fault.Action.KILL);
    } else {
      backUpInMidCopy();
      drill.fault(Fault.Action.KILL, SOURCE, 8);
    }
    drill.fault(Fault.Action.KILL, destination, 40);
    restoreUnnoticed();

    assertThat(drill.pass(90).ledger().events().after(0, 99))
        .filteredOn(event -> event.getAttempt() == 1)
        .extracting(EventRecord::getKind)
        .isEqualTo(
            wasCommitted
                ? List.of(Kind.ADMITTED, Kind.SWITCHOVER, Kind.RESUMED)
                : List.of(Kind.ADMITTED, Kind.ABORTED));
  }

  @Test
  @KnownBug(value = "unnoticed-restore-runs-guest-twice", failsWith = "the source's copy")
  void aSourceDoesNotResumeThoughNothingIsLeftOfTheLostCommit() {
    switchOverWhileSourceIs(Fault.Action.KILL);
    drill.fault(Fault.Action.KILL, destination, 2);
    drill.simulation.halls.host(destination).shutDown(VM);
    restoreUnnoticed();
    drill.pass(12);

    assertThat(drill.runs(VM)).as("the source's copy").containsExactly(SOURCE, destination);
  }

  @Test
  void aPausedGuestWhoseWholeMoveWasLostIsFoundWhereItIs() {
    drill.survey(drill.simulation.scene.world.site());
    backup = drill.simulation.log.size();
    destination = drill.evacuate().pass(30).runs(VM).getLast();
    hypervisor(destination).stop(VM);
    restore();

    assertThat(drill.pass(60).look(StatusReader::snapshot).status().hosts().strays()).isEmpty();
    assertThat(row().host()).isEqualTo(destination);
  }

  @Test
  void aGuestThatItsOwnerHasPausedAtItsDestinationIsNotDropped() {
    switchOverWhileSourceIs(Fault.Action.KILL);
    hypervisor(destination).stop(VM);
    restore();
    drill.pass(60);
    assertThat(List.of(stateOn(SOURCE), stateOn(destination))).containsOnly(GuestState.PAUSED);
    hypervisor(destination).resume(VM);
    drill.pass(5);
    assertThat(stateOn(SOURCE)).isEqualTo(GuestState.ABSENT);
    assertThat(row().host()).isEqualTo(destination);
  }

  @Test
  void aSourceResumesAGuestThatItsDestinationProvesNeverRan() {
    backUpInMidCopy();
    drill.until(
        () -> drill.ledger().attempts().ofVm(VM).getFirst().getOutcome() == Outcome.COMMITTED);
    drill.fault(Fault.Action.KILL, destination, 3);
    restore();
    assertThat(drill.pass(60).runs(VM)).startsWith(SOURCE, SOURCE);
    assertThat(row().state()).isEqualTo(VmStatus.State.MOVED);
  }

  @Test
  void aCommitThatWasRevertedSinceDoesNotStopTheGuestAtItsSource() {
    drill.at(Fault.Step.RESUME, _ -> backup = backup == 0 ? drill.simulation.log.size() : backup);
    drill.evacuate().until(() -> !drill.ledger().attempts().all().isEmpty());
    destination = drill.ledger().attempts().ofVm(VM).getFirst().getDestination();
    hypervisor(destination).storageCuts++;
    drill.until(() -> drill.runs(VM).size() == 2);
    hypervisor(destination).storageCuts--;
    restore();
    assertThat(drill.pass(60).runs(VM)).hasSize(3).startsWith(SOURCE, SOURCE);
    assertThat(drill.events(Event.Stopped.class)).hasSize(2);
    assertThat(row().state()).isEqualTo(VmStatus.State.MOVED);
  }

  @Test
  void noNumberOfTheLostHistoryIsUsedAgain() {
    switchOverWhileSourceIs(Fault.Action.KILL);
    long lost = drill.ledger().events().lastIndex();
    restore();
    drill.pass(60);
    assertThat(drill.ledger().events().lastIndex()).isGreaterThan(lost);
    assertThat(drill.ledger().events().after(lost, 10)).isNull();
    assertThat(drill.ledger().attempts().lastId()).isGreaterThan(Integer.MAX_VALUE);
  }

  static IntStream seeds() {
    return IntStream.range(0, 60);
  }

  /** An agent is lost in a switchover, and the log then goes back to any earlier entry. */
  @ParameterizedTest
  @MethodSource("seeds")
  void noGuestRunsTwiceOrIsLost(int seed) {
    var random = new Random(seed * 7919L);
    Drill night = restorable(3);
    var lost = List.of(Fault.Action.KILL, Fault.Action.CUT, Fault.Action.PAUSE).get(seed % 3);
    boolean atSource = random.nextInt(4) > 0;
    night.at(
        Fault.Step.RESUME,
        move -> night.fault(lost, atSource ? move.getSource() : move.getDestination(), 12));
    night.evacuate().until(() -> night.ledger().attempts().lastId() == 3);
    int first = night.simulation.log.size();
    night.pass(random.nextDouble(8));
    night.restore(random.nextInt(first, night.simulation.log.size() + 1));
    night.pass(120);
    for (String vm : List.of("vm0", "vm1", "vm2")) {
      String host = night.ledger().fleet().get(vm).host().name();
      assertThat(host).startsWith("b");
      assertThat(night.runs(vm)).endsWith(host).containsOnlyOnce(host);
      assertThat(night.ledger().fleet().site().hosts())
          .filteredOn(each ->
              night.simulation.halls.host(each.name()).hypervisor.condition(vm)
                  != GuestState.ABSENT)
          .hasSize(1);
    }
  }
}
