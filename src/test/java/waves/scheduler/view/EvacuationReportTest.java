package waves.scheduler.view;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import org.junit.jupiter.api.Test;
import waves.report.Report;
import waves.report.Report.Remainder;
import waves.report.VmRow;
import waves.report.Wave;
import waves.scheduler.api.Night;
import waves.site.Json;

class EvacuationReportTest {
  /** Asked for at 1,000 s, long after a trial move there and back. */
  private static final String NIGHT =
      """
      {"status": {"state": "MOVING", "epoch_ms": 1030000, "from_hall": "a", "to_hall": "b",
        "acknowledged_epoch_ms": 1000000, "deadline_epoch_ms": 2000000, "finish_epoch_ms": 1060000,
        "vms": {"due": 2, "moved": 1, "waiting": 1}, "links": [],
        "racks": {"reserved": [], "safe_on_word": []},
        "hosts": {"cordoned": [], "unlisted": [], "silent_guests": [], "strays": [],
          "failing": [], "slow": []},
        "failed_programs": [], "stopped": [], "moving": [], "splits": [], "warnings": [],
        "gone": [],
        "waiting": [{"vms": 1, "example": "wiki", "reason": "why", "routine": true}]},
       "vms": [
        {"vm": "trial", "state": "MOVED", "hall": "a", "home": "a-1", "host": "a-1",
         "started_epoch_ms": 5000, "switched_epoch_ms": 9000},
        {"vm": "mail", "state": "MOVED", "hall": "b", "home": "a-1", "host": "b-1", "attempts": 1,
         "started_epoch_ms": 1002000, "switched_epoch_ms": 1020000},
        {"vm": "native", "state": "STAYING", "hall": "b", "home": "b-1", "host": "b-1"}],
       "hosts": [], "usage": [], "actions": []}
      """;

  @Test
  void aTrialMoveDoesNotStretchTheNight() throws IOException {
    Report report = EvacuationReport.of(Json.MAPPER.readValue(NIGHT, Night.class));

    assertThat(report.heading().nowS()).isEqualTo(30);
    assertThat(report.waves()).extracting(Wave::startS).containsExactly(2.0);
    assertThat(report.vms()).extracting(VmRow::state).containsExactly("returned", "moved");
  }

  @Test
  void theBurnDownDoesNotRiseWhileACommittedGuestIsStopped() throws IOException {
    String night =
        """
        {"status": {"state": "MOVING", "epoch_ms": 1030000, "from_hall": "a", "to_hall": "b",
          "acknowledged_epoch_ms": 1000000, "vms": {"due": 3, "moving": 3}, "bytes_left": 700,
          "links": [], "racks": {"reserved": [], "safe_on_word": []},
        "hosts": {"cordoned": [], "unlisted": [], "silent_guests": [], "strays": [],
          "failing": [], "slow": []},
          "failed_programs": [],
          "stopped": [], "moving": [], "splits": [], "warnings": [], "waiting": [], "gone": []},
         "vms": [
          {"vm": "committed", "state": "STOPPED", "hall": "b", "due_in": "b", "home": "a-1",
           "host": "b-1", "memory_bytes": 400},
          {"vm": "undecided", "state": "STOPPED", "hall": "a", "due_in": "b", "home": "a-1",
           "host": "a-1", "memory_bytes": 200},
          {"vm": "cancelled", "state": "MOVING", "hall": "a", "home": "a-1",
           "host": "a-1", "memory_bytes": 100}],
         "usage": [{"epoch_ms": 1028000, "vms_left": 1, "bytes_left": 200, "links": []}],
         "hosts": [], "actions": []}
        """;

    assertThat(EvacuationReport.of(Json.MAPPER.readValue(night, Night.class)).burnDown())
        .containsExactly(new Remainder(28, 1, 200), new Remainder(30, 1, 200));
  }
}
