package waves.control.leader.impediments;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import waves.KnownBug;
import waves.control.leader.leases.LeaderAttempt;
import waves.control.leader.leases.LeaderAttemptTest;
import waves.control.ledger.Ledger;
import waves.control.proto.Attempt;
import waves.control.proto.AttemptReport;
import waves.control.proto.Outcome;
import waves.control.proto.Step;
import waves.site.Vm;

final class ImpedimentTrackerTest {
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void failuresCloseADestinationUnlessItOnlyRefusedThoseGuests(boolean refused) {
    var tracker = new ImpedimentTracker(new Ledger(), _ -> true);
    for (String vm : List.of("one", "two", "three")) {
      LeaderAttempt flight = LeaderAttemptTest.flight();
      flight.vm = new Vm(vm, "a0", 1, 1, "", "", "", 1, 0, null, null, List.of());
      flight.attempt = Attempt.newBuilder().setOutcome(Outcome.ABORTED).build();
      flight.reports.hearDestination(
          AttemptReport.newBuilder().setStep(Step.FAILED).setRefusedGuest(refused).build());
      tracker.decided(flight, List.of(), 0);
    }
    assertThat(tracker.current().hosts()).as("while it is offered other guests").isEmpty();
    tracker.tick(10);
    assertThat(tracker.current().hosts().containsKey("b0")).isEqualTo(!refused);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void oneGuestIsEnoughToBlameADestinationThatStartsNoEmptyOne(boolean startsNothing) {
    var tracker = new ImpedimentTracker(new Ledger(), _ -> true);
    for (int i = 0; i < 2; i++) {
      LeaderAttempt flight = LeaderAttemptTest.flight();
      flight.attempt = Attempt.newBuilder().setOutcome(Outcome.ABORTED).build();
      flight.reports.hearDestination(
          AttemptReport.newBuilder().setStep(Step.FAILED).setHostAtFault(startsNothing).build());
      tracker.decided(flight, List.of(), 0);
    }
    assertThat(tracker.current().hosts().values().stream().anyMatch(host -> host.atFault()))
        .isEqualTo(startsNothing);
  }

  @Test
  @KnownBug(value = "only-destination-is-not-called-failing", failsWith = "the closed hosts")
  void anOnlyDestinationThatCannotTryAnEmptyGuestIsBlamedToo() {
    var tracker = new ImpedimentTracker(new Ledger(), _ -> true);
    for (int i = 0; i < 6; i++) {
      LeaderAttempt flight = LeaderAttemptTest.flight();
      flight.vm = new Vm("vm" + i, "a0", 1, 1, "", "", "", 1, 0, null, null, List.of());
      flight.attempt = Attempt.newBuilder().setOutcome(Outcome.ABORTED).build();
      flight.reports.hearDestination(AttemptReport.newBuilder().setStep(Step.FAILED).build());
      tracker.decided(flight, List.of(), 0);
    }
    assertThat(tracker.current().hosts().values())
        .hasSize(1)
        .as("the closed hosts")
        .allMatch(host -> host.atFault());
  }

  @ParameterizedTest
  @CsvSource({"0, 3, true", "3, 0, true", "2, 2, false", "2, 3, true"})
  void aGuestIsGivenUpOnlyOnceItHasFailedThriceAtOneEnd(
      int atSource, int atDestination, boolean givenUp) {
    var tracker = new ImpedimentTracker(new Ledger(), _ -> true);
    var failed = AttemptReport.newBuilder().setStep(Step.FAILED).setRefusedGuest(true).build();
    for (int i = 0; i < atSource + atDestination; i++) {
      LeaderAttempt flight = LeaderAttemptTest.flight();
      flight.attempt = Attempt.newBuilder().setOutcome(Outcome.ABORTED).build();
      if (i < atSource) {
        flight.reports.hearSource(failed, 0);
      } else {
        flight.reports.hearDestination(failed);
      }
      tracker.decided(flight, List.of(), 0);
    }
    assertThat(tracker.current().guests()).hasSize(givenUp ? 1 : 0);
  }

  @Test
  void failuresAtDifferentStagesAreNotTakenForTheGuestsOwn() {
    var tracker = new ImpedimentTracker(new Ledger(), _ -> true);
    for (int i = 0; i < 2; i++) {
      LeaderAttempt flight = LeaderAttemptTest.flight();
      flight.attempt = Attempt.newBuilder().setOutcome(Outcome.ABORTED).build();
      flight.reports.hearDestination(
          AttemptReport.newBuilder().setStep(Step.FAILED).setRefusedGuest(true).build());
      tracker.decided(flight, List.of(), 0);
    }
    LeaderAttempt lost = LeaderAttemptTest.flight();
    lost.attempt = Attempt.newBuilder().setOutcome(Outcome.REVERTED).build();
    lost.reports.hearDestination(AttemptReport.newBuilder().setStep(Step.LOST).build());
    tracker.concluded(lost, 0);
    assertThat(tracker.current().guests()).isEmpty();
  }
}
