package waves.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static waves.control.proto.Reply.Result.ACCEPTED;
import static waves.control.proto.Reply.Result.REFUSED;
import static waves.scheduler.api.VmStatus.State.IN_DOUBT;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import waves.KnownBug;
import waves.audit.evidence.Event;
import waves.control.ledger.inventory.Inventories;
import waves.control.proto.Command;
import waves.control.proto.GuestState;
import waves.control.proto.Reply;
import waves.scheduler.api.VmStatus;
import waves.scheduler.view.StatusReader;
import waves.site.Power;
import waves.site.Site;
import waves.world.Defects;
import waves.world.Fault;
import waves.world.World;

/** Who may resume or destroy a copy, when a switchover goes wrong. */
class DoubtTest {
  private static final String VM = "vm0";

  private static final Site HALL = Drill.hall(2).site();
  private final Site site = HALL.withVms(HALL.vms().subList(0, 1));
  private Drill drill = new Drill(World.asGuessed(site));
  private Runnable powerOn = () -> {};

  @Test
  void noMateCrossesInAPauseToJoinAMemberThatIsInDoubt() {
    drill = new Drill(Drill.groupToStage());
    List<String> first = new ArrayList<>();
    drill.at(
        Fault.Step.RESUME,
        attempt -> {
          first.add(attempt.getVm());
          drill.fault(Fault.Action.CUT_OUT, attempt.getDestination(), 2);
          drill.ledger().attempts().all().stream()
              .filter(mate -> mate.getId() != attempt.getId())
              .forEach(mate -> drill.fault(Fault.Action.PAUSE, mate.getSource(), 20));
        });
    drill.evacuate().until(() -> !first.isEmpty() && drill.runs(first.getFirst()).size() == 2);
    powerOn = drill.pass(1).simulation.injector.cutPower(drill.runs(first.getFirst()).getLast());
    drill.pass(2).ask(Command.newBuilder().setSetPaused(true));
    powerOn.run();

    drill.pass(120);

    assertThat(drill.look(reader -> reader.vm(first.getFirst())).state()).isEqualTo(IN_DOUBT);
    assertThat(drill.events(Event.Stopped.class)).hasSize(1);
  }

  @Test
  void aGuestThatIsLostAfterItsResumeStaysWithItsNewestNvram() {
    SimulatedHypervisor source = drill.simulation.halls.host("a0").hypervisor;
    source.hasLocalState = true;
    source.changed();
    drill.fault(Fault.Action.KILL, "a0", 1).pass(10);
    String destination = powerFailsAfterTheResume();

    Runnable sourceOn = drill.simulation.injector.cutPower("a0");
    drill.pass(30);
    sourceOn.run();
    hostOff(destination);
    drill.pass(30);
    assertThat(vm().reason()).contains("newest NVRAM and TPM state are on " + destination);
    powerOn.run();
    drill.pass(60);
    assertThat(vm().state()).isEqualTo(VmStatus.State.GONE);
    assertThat(vm().host()).isEqualTo(destination);
  }

  /** Returns the destination, which has run the guest and lost power before it could say so. */
  private String powerFailsAfterTheResume() {
    drill.at(
        Fault.Step.RESUME,
        attempt -> drill.fault(Fault.Action.CUT_OUT, attempt.getDestination(), 2));
    drill.evacuate().until(() -> drill.runs(VM).size() == 2);
    String destination = drill.runs(VM).getLast();
    powerOn = drill.pass(1).simulation.injector.cutPower(destination);
    drill.pass(10);
    return destination;
  }

  private String inDoubt() {
    String destination = powerFailsAfterTheResume();
    powerOn.run();
    drill.pass(5);
    assertThat(vm().state()).isEqualTo(IN_DOUBT);
    return destination;
  }

  @Test
  void aDestinationThatIsOffLeavesItsGuestInDoubtUntilAWordOnThatGuest() {
    String destination = powerFailsAfterTheResume();
    assertThat(hostOff(destination).getResult()).isEqualTo(ACCEPTED);
    assertThat(drill.pass(30).runs(VM)).containsExactly("a0", destination);
    assertThat(vm().state()).isEqualTo(IN_DOUBT);
    assertThat(vm().reason()).contains("declared off", "may have run there");
    assertThat(vm().fix()).isEqualTo("waves resolve vm0");

    assertThat(resolve().getResult()).isEqualTo(ACCEPTED);
    assertThat(drill.pass(0.2).runs(VM)).containsExactly("a0", destination, "a0");
  }

  @Test
  void withBothHostsOffAResolveLeavesItGoneWhereItLastRan() {
    String destination = powerFailsAfterTheResume();
    drill.simulation.injector.cutPower("a0");
    drill.pass(10);
    hostOff(destination);
    hostOff("a0");
    assertThat(vm().reason()).contains("no copy is left");
    assertThat(resolve().getResult()).isEqualTo(ACCEPTED);
    assertThat(vm().state()).isEqualTo(VmStatus.State.GONE);
    assertThat(vm().host()).isEqualTo(destination);
  }

  @Test
  void aGuestIsNotGivenBackToASourceThatMayHaveLostPower() {
    inDoubt();
    Runnable sourceOn = drill.simulation.injector.cutPower("a0");
    assertThat(resolve().getMessage()).contains("a0 does not answer");
    drill.pass(10);
    assertThat(resolve().getMessage()).contains("a0 does not answer");
    assertThat(vm().state()).isEqualTo(IN_DOUBT);

    sourceOn.run();
    assertThat(drill.pass(5).runs(VM)).hasSize(2);
    assertThat(vm().state()).isEqualTo(VmStatus.State.GONE);
    assertThat(drill.judge().findings()).isEmpty();
  }

  @Test
  void aResolveIsNotRefusedForTheListingsThatLaterCommandsAskFor() {
    inDoubt();
    List<Reply> replies = new ArrayList<>();
    Command.Builder word = Command.newBuilder().setResolveVm(VM);
    drill.simulation.operator.ask(word, replies::add);
    for (int i = 0; i < 3_000 && replies.isEmpty(); i++) {
      drill.pass(0.001).simulation.operator.ask(word, _ -> {});
    }
    assertThat(replies).extracting(Reply::getResult).containsExactly(ACCEPTED);
  }

  @Test
  void aWordWaitsForASourceThatIsSlowToListItsGuests() {
    var slow = new AtomicBoolean();
    drill =
        new Drill(
            World.asGuessed(site),
            Spoilt.agents(host ->
                (method, _, passOn) -> {
                  if (!(slow.get() && host.equals("a0") && method.equals("list"))) {
                    return passOn.get();
                  }
                  drill.simulation.scene.agenda.after(
                      4,
                      () -> {
                        var unused = passOn.get();
                      });
                  return null;
                }));
    inDoubt();
    slow.set(true);

    assertThat(resolve().getResult()).isEqualTo(ACCEPTED);
    assertThat(drill.pass(1).runs(VM).getLast()).isEqualTo("a0");
  }

  @Test
  void anEarlierAttemptsDoubtResolvesNoLaterOne() {
    String first = inDoubt();
    drill.simulation.injector.cutPower(first);
    assertThat(resolve().getMessage()).contains(first + " does not answer");
    Command.Builder word = Command.newBuilder().setResolveVm(VM).setAnyway(true);
    drill.at(
        Fault.Step.RESUME,
        attempt -> drill.fault(Fault.Action.CUT_OUT, attempt.getDestination(), 60));
    assertThat(drill.ask(word.clone()).getResult()).isEqualTo(ACCEPTED);
    drill.until(() -> drill.runs(VM).size() == 4).pass(1);
    assertThat(drill.ask(word.clone()).getMessage()).contains("has not reported it gone");
    assertThat(drill.pass(5).runs(VM)).hasSize(4);
  }

  @Test
  void aGuestInDoubtThatIsBootedAtItsDestinationIsFoundThere() {
    String destination = inDoubt();
    boot(destination);
    drill.pass(2);
    assertThat(vm().state()).isEqualTo(VmStatus.State.MOVED);
    assertThat(resolve().getResult()).isEqualTo(REFUSED);
    assertThat(hypervisor(destination).running()).containsExactly(VM);
    assertThat(hypervisor("a0").guests()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(strings = {"a0", "a1"})
  void aGuestInDoubtWhoseOldCopyIsEndedIsFoundWhereverItIsBooted(String host) {
    inDoubt();
    drill.ask(Command.newBuilder().setSetPaused(true));
    hypervisor("a0").delete(VM);
    boot(host);
    drill.pass(21);
    assertThat(vm().host()).isEqualTo(host);
    assertThat(vm().state()).isEqualTo(VmStatus.State.WAITING);
  }

  @Test
  void aGuestThatHasJustBeenBootedElsewhereIsNotResumedToo() {
    inDoubt();
    boot("a1");
    assertThat(resolve().getMessage()).contains("vm0 is on a1", "stopped copy on a0");
    assertThat(hypervisor("a0").condition(VM)).isEqualTo(GuestState.PAUSED);
  }

  @Test
  void norIsOneThatWasBootedAtItsDestinationAndPaused() {
    String destination = inDoubt();
    boot(destination);
    hypervisor(destination).stop(VM);
    assertThat(resolve().getMessage()).contains("vm0 is on " + destination);
  }

  @Test
  void aSourceThatComesBackSparesAGuestThatWasBootedThereSince() {
    drill.at(Fault.Step.RESUME, _ -> powerOn = drill.simulation.injector.cutPower("a0"));
    drill.evacuate().until(() -> drill.runs(VM).size() == 2).pass(10);
    hypervisor(drill.runs(VM).getLast()).delete(VM);
    drill.ask(Command.newBuilder().setSetPaused(true));
    boot("a0");
    powerOn.run();
    drill.pass(25);
    assertThat(hypervisor("a0").running()).containsExactly(VM);
    assertThat(vm().host()).isEqualTo("a0");
  }

  @Test
  void aDestinationThatComesBackSparesAPausedGuestOfTheSameName() {
    String destination = destinationFailsInMidCopy();
    cancel();
    hypervisor("a0").delete(VM);
    boot(destination);
    hypervisor(destination).stop(VM);
    powerOn.run();
    assertThat(drill.pass(5).ledger().attempts().all()).isEmpty();
    assertThat(hypervisor(destination).condition(VM)).isEqualTo(GuestState.PAUSED);
  }

  @Test
  void aSourceThatComesBackLeavesItsOwnersPauseAlone() {
    drill.evacuate().untilSeen(Event.Sending.class).fault(Fault.Action.KILL, "a0", 5);
    cancel();
    hypervisor("a0").stop(VM);
    assertThat(drill.pass(15).ledger().attempts().all()).isEmpty();
    assertThat(hypervisor("a0").condition(VM)).isEqualTo(GuestState.PAUSED);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aRefusedCopyIsKeptIfItsSourceHasJustDied(boolean withItsHost) {
    drill.at(
        Fault.Step.RESUME,
        attempt -> {
          drill.simulation.injector.cutStorage(attempt.getDestination(), 20);
          if (withItsHost) {
            powerOn = drill.simulation.injector.cutPower("a0");
          } else {
            hypervisor("a0").delete(VM);
          }
        });
    drill.evacuate().untilSeen(Event.Stopped.class).pass(10);
    SimulatedHypervisor destination =
        hypervisor(drill.events(Event.Receiving.class).getLast().host());
    assertThat(destination.condition(VM)).as("the last copy").isEqualTo(GuestState.PAUSED);
    assertThat(vm().reason()).contains(Defects.Kind.NO_RESUME.words, "may be the last");

    drill.pass(15);
    assertThat(destination.running()).containsExactly(VM);
    assertThat(vm().state()).isEqualTo(VmStatus.State.MOVED);
  }

  @Test
  @KnownBug(value = "guest-resumed-in-its-switchover-runs-twice", failsWith = "beside the landed")
  void aGuestThatSomebodyResumesAfterItsCommitRunsOnlyOnce() {
    drill.at(Fault.Step.RESUME, _ -> hypervisor("a0").resume(VM));
    drill.evacuate().until(() -> drill.runs(VM).size() == 3);
    assertThat(hypervisor("a0").running()).as("beside the landed guest").isEmpty();
  }

  @Test
  void aRefusedGuestGoesBackOnceItsSourcesAgentHasRestarted() {
    drill.at(
        Fault.Step.RESUME,
        attempt -> {
          drill.simulation.injector.cutStorage(attempt.getDestination(), 60);
          drill.fault(Fault.Action.KILL, "a0", 5);
        });
    drill.evacuate().untilSeen(Event.Stopped.class).pass(8);
    assertThat(drill.runs(VM)).startsWith("a0", "a0");
  }

  @Test
  void aDestinationThatRefusesTheResumeGivesTheGuestBackAndIsAvoided() {
    Site narrow =
        site.withHosts(site.hosts().stream().filter(host -> host.name().endsWith("0")).toList());
    var defect = new Defects.Defect(Defects.Kind.NO_RESUME, "b0");
    drill = new Drill(World.asGuessed(narrow).withDefects(new Defects(Map.of(defect, 1e6))));
    drill.evacuate().pass(20);
    assertThat(drill.runs(VM)).hasSizeBetween(2, 4).containsOnly("a0");
    assertThat(hypervisor("a0").running()).containsExactly(VM);
    assertThat(drill.look(StatusReader::snapshot).status().hosts().failing())
        .singleElement()
        .satisfies(host -> assertThat(host.reason()).contains("b0", Defects.Kind.NO_RESUME.words));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void noWordEndsTheOnlyCopyOfAGuestWhoseResumeWasRefused(boolean sourceIsBack) {
    drill.at(
        Fault.Step.RESUME,
        attempt -> {
          drill.simulation.injector.cutStorage(attempt.getDestination(), 8);
          drill.fault(Fault.Action.KILL, attempt.getDestination(), 1);
          powerOn = drill.simulation.injector.cutPower("a0");
        });
    String destination = drill.evacuate().pass(30).events(Event.Receiving.class).getLast().host();
    if (sourceIsBack) {
      powerOn.run();
    } else {
      hostOff("a0");
    }

    drill.pass(5);
    assertThat(vm().reason()).doesNotContain("keeps a stopped copy");
    assertThat(resolve().getMessage()).contains(destination + " holds the only copy");
    assertThat(hypervisor(destination).resume(VM)).isTrue();
    drill.pass(5);
    assertThat(vm().state()).isEqualTo(VmStatus.State.MOVED);
  }

  @Test
  void aSourceThatRefusesTheResumeIsShownWithItsCauseUntilItIsMended() {
    drill.at(
        Fault.Step.STOPPED,
        attempt -> {
          drill.simulation.injector.cutStorage("a0", 10);
          drill.fault(Fault.Action.PAUSE, attempt.getDestination(), 2);
        });
    drill.evacuate().untilSeen(Event.Stopped.class).pass(5);
    assertThat(vm().state()).isEqualTo(VmStatus.State.STOPPED);
    assertThat(vm().reason()).contains("On a0: " + Defects.Kind.NO_RESUME.words, "boot it again");
    drill.finish();
  }

  @Test
  void aHostThatDiedInMidCopyKeepsNobodyFromReturning() {
    hostOff(destinationFailsInMidCopy());
    drill.until(() -> drill.ledger().fleet().vmsLeft() == 0).pass(2);
    Command.Builder back = Command.newBuilder();
    back.getEvacuateBuilder().setBack(true);
    assertThat(drill.ask(back).getResult()).isEqualTo(ACCEPTED);
    assertThat(drill.pass(20).runs(VM)).endsWith("a0").hasSize(3);
    assertThat(drill.ledger().attempts().all()).as("its clearing up is still owed").hasSize(1);
  }

  @Test
  void aHostThatDiedInMidCopyCanLeaveTheFiles() {
    String dead = destinationFailsInMidCopy();
    hostOff(dead);
    drill.until(() -> drill.ledger().fleet().vmsLeft() == 0).pass(2);
    Site without =
        site.withHosts(site.hosts().stream().filter(host -> !host.name().equals(dead)).toList());
    assertThat(survey(without).getResult()).isEqualTo(ACCEPTED);
    assertThat(drill.pass(2).ledger().attempts().all()).isEmpty();
  }

  @Test
  void freshFilesThatPutAGuestOnAHostOutdateTheWordThatItIsOff() {
    survey(site);
    drill.pass(1).simulation.injector.cutPower("a0");
    drill.pass(10);
    hostOff("a0");
    assertThat(safeRacks()).contains("r0");
    boot("a0");
    survey(site.withVms(List.of(site.vms().getFirst().withLimits(0.5, 0.5))));
    assertThat(safeRacks()).doesNotContain("r0");
    assertThat(vm().reason()).contains("the agent of a0 does not answer");
  }

  @Test
  void aHostThatStillTakesAStreamIsNotTakenAsOff() {
    drill = new Drill(Drill.writing(World.asGuessed(site), 20_000, VM));
    drill.evacuate().untilSeen(Event.Sending.class);
    String destination = drill.events(Event.Receiving.class).getLast().host();
    var cut =
        new Network.Partition(
            Set.of(drill.simulation.halls.host(destination).node), drill.schedulers());
    drill.simulation.injector.partition(cut, 60);
    drill.pass(8);
    assertThat(hostOff(destination).getMessage()).contains("still answers a0");
  }

  @Test
  void aMoveThatHasNotBegunEndsWithItsGuest() {
    drill.evacuate().untilSeen(Event.Receiving.class);
    drill.fault(Fault.Action.PAUSE, drill.events(Event.Receiving.class).getLast().host(), 1);
    drill.ask(Command.newBuilder().setSetPaused(true));
    assertThat(drill.pass(2).events(Event.Sending.class)).isEmpty();
    hypervisor("a0").delete(VM);
    boot("a1");
    drill.pass(21);
    assertThat(vm().host()).isEqualTo("a1");
  }

  @Test
  void aSourceThatFallsSilentOnTheOrderToStopIsNotSaidToRunItsGuest() {
    drill =
        new Drill(
            World.asGuessed(site),
            Spoilt.agents(_ ->
                (method, _, passOn) -> {
                  if (method.equals("stop")) {
                    Set<SimulatedProcess> source = Set.of(drill.simulation.halls.host("a0").node);
                    drill.simulation.halls.network.partitions.add(
                        new Network.Partition(source, drill.schedulers()));
                  }
                  return passOn.get();
                }),
            // Between nearer halls the source would ask the leader first, and resume the guest.
            0.04);
    drill.evacuate().untilSeen(Event.Stopped.class);
    for (int spanS : List.of(2, 10, 30)) {
      drill.pass(spanS);
      assertThat(hypervisor("a0").running()).isEmpty();
      assertThat(vm().state()).isEqualTo(VmStatus.State.STOPPED);
      assertThat(vm().reason()).contains("a0 was told to stop it");
    }
  }

  @Test
  void aGuestOfASilentHostThatRunsElsewhereIsSaidToDoSo() {
    survey(site);
    drill.pass(1).simulation.injector.cutPower("a0");
    boot("a1");
    drill.pass(21);
    assertThat(vm().reason()).contains("a1 runs a guest of that name");
  }

  @Test
  @KnownBug("status-names-wrong-host")
  void aGuestOfADeadHostIsListedWhereItWasBooted() {
    aGuestOfASilentHostThatRunsElsewhereIsSaidToDoSo();
    assertThat(vm().host()).isEqualTo("a1");
  }

  private String destinationFailsInMidCopy() {
    drill.evacuate().untilSeen(Event.Sending.class).pass(0.2);
    String destination = drill.events(Event.Receiving.class).getLast().host();
    powerOn = drill.simulation.injector.cutPower(destination);
    drill.pass(10);
    return destination;
  }

  private void cancel() {
    Command.Builder command = Command.newBuilder();
    command.getCancelBuilder().addVms(VM);
    drill.ask(command);
  }

  private Reply survey(Site files) {
    return drill.ask(Command.newBuilder().setSurvey(Inventories.encode(files)));
  }

  private Reply hostOff(String host) {
    return drill.ask(Command.newBuilder().setResolveHostOff(host));
  }

  private Reply resolve() {
    return drill.ask(Command.newBuilder().setResolveVm(VM));
  }

  private void boot(String host) {
    hypervisor(host).boot(site.vms().getFirst());
  }

  private SimulatedHypervisor hypervisor(String host) {
    return drill.simulation.halls.host(host).hypervisor;
  }

  private List<String> safeRacks() {
    return drill.look(StatusReader::snapshot).status().racks().safe();
  }

  private VmStatus vm() {
    return drill.look(StatusReader::snapshot).vms().getFirst();
  }

  @Test
  void aGuestIsNotGivenBackWhileASilentHostMayRunIt() {
    String destination = powerFailsAfterTheResume();
    hostOff(destination);
    String third = destination.equals("b2") ? "b1" : "b2";
    boot(third);
    drill.fault(Fault.Action.KILL, third, 30).pass(1);

    assertThat(resolve().getMessage()).contains(third + " does not answer");
    drill.pass(40);
    assertThat(resolve().getMessage()).contains("vm0 is on " + third);
    assertThat(hypervisor("a0").running()).isEmpty();
  }

  @Test
  void norOnceItHasRunOnAThirdHostAndBeenShutOffThere() {
    String destination = powerFailsAfterTheResume();
    hostOff(destination);
    String third = destination.equals("b2") ? "b1" : "b2";
    boot(third);
    drill.pass(25).simulation.halls.host(third).turnAsOwner(VM, Power.SHUT_OFF);
    drill.pass(25);

    assertThat(resolve().getMessage()).contains("vm0 has run on " + third);
    assertThat(hypervisor("a0").running()).isEmpty();
  }

  @Test
  void butItIsOnTheWordThatNoSilentHostRunsIt() {
    String destination = inDoubt();
    drill.fault(Fault.Action.CUT, destination.equals("b2") ? "b1" : "b2", 60).pass(10);

    assertThat(resolve().getMessage()).contains("--anyway");
    assertThat(drill.ask(Command.newBuilder().setResolveVm(VM).setAnyway(true)).getResult())
        .isEqualTo(ACCEPTED);
    assertThat(drill.pass(0.2).runs(VM)).containsExactly("a0", destination, "a0");
  }

  @Test
  void aGuestIsNotGivenBackWhileAHostThatTheFilesLackRunsIt() {
    String destination = powerFailsAfterTheResume();
    hostOff(destination);
    String spare = destination.equals("b2") ? "b1" : "b2";
    drill.survey(
        site.withHosts(site.hosts().stream().filter(host -> !host.name().equals(spare)).toList()));
    boot(spare);

    assertThat(resolve().getMessage()).contains("vm0 is on " + spare);
    assertThat(hypervisor("a0").running()).isEmpty();
  }
}
