package waves.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import waves.audit.evidence.Event;
import waves.control.proto.Attempt;
import waves.world.Fault;

/** One host of a group of four begins to stall, shortly before the group is fit to stop. */
class StallingHostsTest {
  private static final double STALL_S = 0.12;
  private static final double AWAKE_S = 0.06;

  private final Drill drill = group();

  /** When the group stops if nothing stalls. */
  private final double calmS = group().untilSeen(Event.Stopped.class).simulation.scene.nowS();

  private static Drill group() {
    return new Drill(Drill.hall(4, Drill::inGroup)).evacuate();
  }

  private double nowS() {
    return drill.simulation.scene.nowS();
  }

  /** Returns whether a guest was stopped in the spell. */
  private boolean stallUntil(boolean source, double untilS) {
    drill.until(() -> nowS() > calmS - 0.7);
    Attempt attempt = drill.ledger().attempts().all().iterator().next();
    while (nowS() < untilS && drill.events(Event.Stopped.class).isEmpty()) {
      String host = source ? attempt.getSource() : attempt.getDestination();
      drill.fault(Fault.Action.PAUSE, host, STALL_S).pass(STALL_S + AWAKE_S);
    }
    return !drill.events(Event.Stopped.class).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void theGroupIsStoppedOnlyOnceTheSpellIsOver(boolean source) {
    assertThat(stallUntil(source, calmS + 4)).isFalse();
    assertThat(drill.pass(1.5).ledger().fleet().vmsLeft()).isZero();
    assertThat(drill.finish().aborts()).isZero();
  }

  @Test
  void aHostThatGoesOnStallingIsNotWaitedForLong() {
    assertThat(stallUntil(false, calmS + 8)).isTrue();
  }
}
