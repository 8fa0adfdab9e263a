package waves.audit;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import waves.audit.evidence.Event;
import waves.audit.evidence.Event.Action;
import waves.audit.evidence.Event.Outcome;
import waves.audit.evidence.Event.Scope;
import waves.audit.evidence.Event.Standing;

/** Where the audit's two excuses for shut-off VMs begin and end. */
class ShutOffAuditTest {
  @Test
  void statusMayGiveAShutOffVmUpFromTheWordThatItsHostIsOffUntilThatHostIsHeardAgain() {
    assertThat(givenUpAt(39, declaredOff(Outcome.ACKNOWLEDGED, "a1"))).isFalse();
    assertThat(givenUpAt(41, declaredOff(Outcome.ACKNOWLEDGED, "a1"))).isTrue();
    assertThat(givenUpAt(99, declaredOff(Outcome.ACKNOWLEDGED, "a1"))).isTrue();
    assertThat(givenUpAt(120, declaredOff(Outcome.ACKNOWLEDGED, "a1"))).isFalse();
  }

  @Test
  void onlyAWordAboutItsOwnHostThatWasNotRefusedLetsStatusGiveItUp() {
    assertThat(givenUpAt(50, declaredOff(Outcome.REFUSED, "a1"))).isFalse();
    assertThat(givenUpAt(50, declaredOff(Outcome.ACKNOWLEDGED, "a2"))).isFalse();
  }

  @Test
  void thatWordExcusesNothingAboutAGuestThatItsOwnerHadStarted() {
    History night =
        declaredOff(Outcome.ACKNOWLEDGED, "a1").add(new Event.Resumed(25, "solo", "a1"));
    assertThat(givenUpAt(50, night)).isFalse();
  }

  /**
   * The host of solo, which is shut off, is away from 30 s to 100 s. The word that it is off may
   * end any request for its guests, so solo is asked for again afterwards.
   */
  private static History declaredOff(Outcome outcome, String host) {
    return History.withGroupMoved()
        .add(new Event.ShutOff(0.5, "solo", "a1"))
        .fault(30, 100, Scope.AGENTS, "a1")
        .ask(40, Action.HOST_OFF, 0, outcome, host)
        .ask(40.5, Action.MOVE, 0, "solo");
  }

  /** Whether the audit lets status drop the request for solo at that time. */
  private static boolean givenUpAt(double atS, History night) {
    return night
        .read(atS, "solo", "a1", Standing.UNREQUESTED)
        .judge()
        .findings()
        .getOrDefault("durable", List.of())
        .stream()
        .noneMatch(finding -> finding.contains("lost the acknowledged request for solo"));
  }

  @Test
  void aShutOffVmTakesMemoryOnceTheClusterMustHaveHeardOfItsStart() {
    assertThat(isFreeForWeb(shutOffOnB1(), 95)).isTrue();
    assertThat(isFreeForWeb(shutOffOnB1().add(new Event.Resumed(90, "solo", "b1")), 95)).isTrue();
    assertThat(isFreeForWeb(shutOffOnB1().add(new Event.Resumed(88, "solo", "b1")), 95)).isFalse();
  }

  @Test
  void aStartOnAnotherHostIsNotHiddenByThisOnesSilence() {
    History night =
        large()
            .add(new Event.ShutOff(0.5, "solo", "a1"))
            .add(new Event.Resumed(2, "solo", "a1"))
            .fault(3, 4, Scope.AGENTS, "b1")
            .add(new Event.Receiving(3, "solo", "b1"));
    assertThat(isFreeForWeb(night, 13)).isFalse();
  }

  private static History large() {
    return new History().soloMemory(3_500_000_000L);
  }

  private static History shutOffOnB1() {
    return large()
        .add(new Event.ShutOff(0.5, "solo", "a1"))
        .add(new Event.Receiving(5, "solo", "b1", true))
        .add(new Event.Stopped(10, "solo", "a1", 0, 42))
        .add(new Event.Running(10.05, "solo", "b1", 1, 42, true))
        .add(new Event.Destroyed(10.1, "solo", "a1"));
  }

  /** Whether the audit lets web be sent to b1 then, which has no room for it beside solo. */
  private static boolean isFreeForWeb(History night, double atS) {
    return night
        .move("web", "a1", "b1", atS + 5, 0.05)
        .move("db", "a2", "b2", atS + 5, 0.05)
        .judge()
        .findings()
        .getOrDefault("placement", List.of())
        .stream()
        .noneMatch(finding -> finding.contains("web was sent to b1"));
  }
}
