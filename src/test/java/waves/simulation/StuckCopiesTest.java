package waves.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import waves.audit.evidence.Event;
import waves.control.proto.Attempt;
import waves.scheduler.api.VmStatus;

/** Copies whose agents and lanes answer, and that deliver nothing. */
class StuckCopiesTest {
  private static final String VM = "vm0";
  private static final double NEXT_TO_NOTHING = 1e-30;

  private static VmStatus row(Drill drill) {
    return drill.look(reader -> reader.vm(VM));
  }

  private static Attempt inMidCopy(Drill drill) {
    drill.evacuate().untilSeen(Event.Sending.class).pass(1);
    return drill.ledger().attempts().ofVm(VM).getFirst();
  }

  /** Returns the cure. */
  private static Runnable hang(Drill drill, String host) {
    SimulatedBrake brake = drill.simulation.halls.host(host).brake;
    brake.apply(NEXT_TO_NOTHING);
    drill.simulation.halls.streams.forEach(Stream::refresh);
    return () -> {
      brake.release(NEXT_TO_NOTHING);
      drill.simulation.halls.streams.forEach(Stream::refresh);
    };
  }

  @Test
  void aCopyIntoAHungHypervisorGivesUpTheLinkAndThenGoesElsewhere() {
    Drill drill = new Drill(Drill.hall(1));
    String hung = inMidCopy(drill).getDestination();
    hang(drill, hung);

    VmStatus stuck = row(drill.pass(6));
    assertThat(stuck.reason()).contains("Stalled", "the hypervisor of " + hung + " takes none");
    assertThat(stuck.copy()).isNotNull().matches(copy -> copy.bytesPerS() < 1e6);

    assertThat(row(drill.pass(39)).lastFailure()).contains("takes none of its memory");

    VmStatus moved = row(drill.pass(60));
    assertThat(moved.state()).as("%s", moved).isEqualTo(VmStatus.State.MOVED);
    assertThat(moved.host()).isNotEqualTo(hung);
  }

  @Test
  void aCopyThatFlowsAgainKeepsWhatItHadSent() {
    Drill drill = new Drill(Drill.hall(1));
    Runnable cure = hang(drill, inMidCopy(drill).getDestination());
    drill.pass(25);
    cure.run();
    assertThat(row(drill.pass(15)).state()).isEqualTo(VmStatus.State.MOVED);
    assertThat(row(drill).attempts()).isEqualTo(1);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aSourceThatHandsOverNothingIsGivenUpAndInTheEndBlocked(boolean answersPolls) {
    boolean[] begun = {false};
    Drill drill =
        new Drill(
            Drill.hall(1),
            Spoilt.agents(_ ->
                (method, _, passOn) -> {
                  begun[0] =
                      method.equals("startSending") || (begun[0] && !method.equals("release"));
                  boolean hangs =
                      method.equals("startSending")
                          || (method.equals("poll") && begun[0] && !answersPolls);
                  return hangs ? null : passOn.get();
                }));
    assertThat(row(drill.evacuate().pass(15)).reason())
        .contains("the hypervisor of a0 hands over none");
    assertThat(row(drill.pass(35)).lastFailure()).contains("hands over none");
    drill.until(() -> row(drill.pass(5)).state() == VmStatus.State.BLOCKED);
  }
}
