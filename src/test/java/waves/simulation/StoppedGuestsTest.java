package waves.simulation;

import static com.google.common.base.Preconditions.checkState;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import waves.KnownBug;
import waves.audit.evidence.Event;
import waves.control.proto.Attempt;
import waves.control.proto.Command;
import waves.control.proto.MoveVms;
import waves.world.Fault;

/** How long a guest stands still when a fault of 25 s strikes in its switchover. */
class StoppedGuestsTest {
  private static final double FAULT_S = 25;
  private static final double LIMIT_S = 0.3;
  private static final String PAUSE = "the first pause";

  private Drill drill = new Drill(Drill.hall(1));

  private double pauseWith(Fault.Step step, Consumer<Attempt> fault) {
    drill.at(step, fault).evacuate();
    return firstPauseS();
  }

  private double firstPauseS() {
    drill.until(() -> drill.runs("vm0").size() == 2);
    double pauseS =
        drill.events(Event.Running.class).getLast().atS()
            - drill.events(Event.Stopped.class).getFirst().atS();
    drill.finish();
    return pauseS;
  }

  /** Its stream from the source goes on. */
  private void cutFromSchedulers(String host) {
    SimulatedProcess node = drill.simulation.halls.host(host).node;
    var cut = new Network.Partition(Set.of(node), drill.schedulers());
    drill.simulation.halls.network.partitions.add(cut);
    node.after(FAULT_S, () -> drill.simulation.halls.network.partitions.remove(cut));
  }

  @Test
  void aCopyThatHasArrivedIsNotThrownAwayForALastCallThatIsALittleLate() {
    Consumer<Attempt> freezeOnceConfirmed =
        attempt -> {
          String host = attempt.getDestination();
          SimulatedProcess node = drill.simulation.halls.host(host).node;
          node.after(0.0001, () -> drill.fault(Fault.Action.PAUSE, host, 0.17));
        };
    assertThat(pauseWith(Fault.Step.RECEIVED, freezeOnceConfirmed)).isLessThan(LIMIT_S);
    assertThat(drill.events(Event.Stopped.class)).hasSize(1);
  }

  @Test
  void aGuestIsNotCommittedToAHostThatNoLongerHearsTheLeader() {
    assertThat(
            pauseWith(Fault.Step.RECEIVED, attempt -> cutFromSchedulers(attempt.getDestination())))
        .isLessThan(LIMIT_S);
  }

  @Test
  @KnownBug(value = "source-agent-fault-leaves-guest-stopped", failsWith = PAUSE)
  void aGuestKeepsItsLimitThoughItsSourcesAgentDiesInThePause() {
    assertThat(
            pauseWith(
                Fault.Step.STOPPED,
                attempt -> drill.fault(Fault.Action.KILL, attempt.getSource(), FAULT_S)))
        .as(PAUSE)
        .isLessThan(LIMIT_S);
  }

  @Test
  void aSourceDoesNotGiveItsGuestUpToSchedulersThatHaveGone() {
    assertThat(
            pauseWith(
                Fault.Step.RECEIVED,
                _ -> drill.fault(Fault.Action.KILL, Fault.Kind.ALL_SCHEDULERS, FAULT_S)))
        .isLessThan(LIMIT_S);
  }

  @Test
  void aBusyLeaderDoesNotPassForADistantOneThatHasNoTimeForTheLastCall() {
    drill =
        new Drill(
            Drill.hall(2, vm -> vm.name().equals("vm0") ? vm.withMemory(16L << 30) : vm),
            Spoilt.agents(host ->
                (method, args, passOn) -> {
                  if (!method.equals("send") || drill.runs("vm1").size() < 2) {
                    return passOn.get();
                  }
                  drill
                      .simulation
                      .halls
                      .host(host)
                      .node
                      .after(
                          0.02,
                          () -> {
                            var _ = passOn.get();
                          });
                  return null;
                }));
    drill.evacuate().until(() -> drill.runs("vm1").size() == 2);
    drill.at(
        Fault.Step.RECEIVED,
        _ -> drill.fault(Fault.Action.KILL, Fault.Kind.ALL_SCHEDULERS, FAULT_S));
    drill.until(() -> drill.runs("vm0").size() == 2);
    assertThat(drill.events(Event.Running.class).getLast().atS())
        .isLessThan(drill.events(Event.Stopped.class).getLast().atS() + LIMIT_S);
  }

  @Test
  @KnownBug(value = "guest-stopped-while-destination-or-majority-is-down", failsWith = PAUSE)
  void aGuestRunsThoughItsDestinationIsCutOffDuringTheCommit() {
    List<String> destination = new ArrayList<>();
    drill.at(
        Fault.Step.RECEIVED,
        attempt -> {
          destination.add(attempt.getDestination());
          drill.simulation.log.commitS = 0.1;
        });
    drill.evacuate().until(() -> !destination.isEmpty()).pass(0.05);
    drill.fault(Fault.Action.CUT_IN, destination.getFirst(), FAULT_S);
    assertThat(firstPauseS()).as(PAUSE).isLessThan(LIMIT_S);
  }

  @Test
  @KnownBug(value = "guest-stopped-while-destination-or-majority-is-down", failsWith = PAUSE)
  void aGuestRunsSoonAfterAFailoverThoughItsDestinationIsSilent() {
    List<String> destination = new ArrayList<>();
    drill =
        new Drill(
            Drill.hall(1),
            Spoilt.agents(_ ->
                (method, _, passOn) -> {
                  // The source is becoming ready.
                  if (method.equals("dismissDeputy") && !destination.isEmpty()) {
                    drill.fault(Fault.Action.KILL, Fault.Kind.LEADER, FAULT_S);
                    cutFromSchedulers(destination.removeFirst());
                  }
                  return passOn.get();
                }));
    drill.at(Fault.Step.RECEIVED, attempt -> destination.add(attempt.getDestination())).evacuate();
    double pauseS = firstPauseS();
    checkState(drill.runs("vm0").get(1).equals("a0"), "it was committed");
    assertThat(pauseS).as(PAUSE).isLessThan(FAULT_S / 2);
  }

  @Test
  void theFailuresOfAMoveThatHasLandedDoNotDelayTheWayBack() {
    drill.evacuate();
    for (int i = 0; i < 8; i++) {
      breakNextCopy("a0");
    }
    drill.until(() -> drill.runs("vm0").size() == 2);
    drill.ask(Command.newBuilder().setMove(MoveVms.newBuilder().addVms("vm0").setBack(true)));
    breakNextCopy(drill.runs("vm0").getLast());
    assertThat(drill.pass(15).runs("vm0")).hasSize(3);
  }

  private void breakNextCopy(String source) {
    int begun = drill.events(Event.Sending.class).size();
    drill.until(() -> drill.events(Event.Sending.class).size() > begun);
    drill.fault(Fault.Action.KILL, source, 1);
  }
}
