package waves.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import waves.KnownBug;
import waves.audit.evidence.Event;
import waves.control.proto.GuestState;
import waves.world.Fault;

/** Every scheduler is restored from a backup that was taken before a switchover. */
class RestoreTest {
  private static final String VM = "vm0";
  private static final String SOURCE = "a0";

  private final Drill drill = new Drill(Drill.hall(1), Spoilt.agents(this::startingOver));
  private int backup;
  private String destination = "";

  /** As a real agent does. */
  private Tap startingOver(String host) {
    return (method, _, passOn) -> {
      if (method.equals("logWentBack")) {
        node(host).after(0, () -> drill.fault(Fault.Action.KILL, host, 0.2));
      }
      return passOn.get();
    };
  }

  private Node node(String host) {
    return drill.simulation.halls.host(host).node;
  }

  private GuestState stateOn(String host) {
    return drill.simulation.halls.host(host).hypervisor.condition(VM);
  }

  private void switchOver(Runnable atResume) {
    drill.at(Fault.Step.RESUME, _ -> atResume.run());
    drill.evacuate().until(() -> !drill.ledger().attempts().all().isEmpty());
    backup = drill.pass(0.2).simulation.log.size();
    assertThat(drill.events(Event.Stopped.class)).isEmpty();
    drill.until(() -> drill.runs(VM).size() == 2).pass(1);
    destination = drill.runs(VM).getLast();
  }

  private void loseSourceInSwitchover() {
    switchOver(() -> drill.fault(Fault.Action.KILL, SOURCE, 8));
  }

  private void restore() {
    drill.fault(Fault.Action.KILL, Fault.Kind.ALL_SCHEDULERS, 1).simulation.log.restore(backup);
  }

  @Test
  void aCopyThatIsEndedBeforeTheRestoreLeavesTheGuestAtItsDestination() {
    loseSourceInSwitchover();
    drill.simulation.halls.host(SOURCE).shutDown(VM);
    restore();
    assertThat(drill.pass(60).runs(VM)).containsExactly(SOURCE, destination);
    assertThat(drill.ledger().fleet().get(VM).host().name()).isEqualTo(destination);
  }

  @Test
  @KnownBug(value = "restore-runs-guest-twice", failsWith = "the source's copy")
  void aSourceDoesNotResumeAGuestThatRunsBehindASilentAgent() {
    loseSourceInSwitchover();
    drill.fault(Fault.Action.KILL, destination, 100);
    restore();
    drill.pass(60);
    assertThat(stateOn(destination)).isEqualTo(GuestState.RUNNING);
    assertThat(stateOn(SOURCE)).as("the source's copy").isEqualTo(GuestState.PAUSED);
  }
}
