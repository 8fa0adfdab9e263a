package waves.control.ledger;

import static org.assertj.core.api.Assertions.assertThat;
import static waves.control.ledger.LedgerFixture.SITE;
import static waves.control.ledger.LedgerFixture.assertAccepted;
import static waves.control.ledger.LedgerFixture.row;
import static waves.control.ledger.LedgerFixture.with;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import waves.control.proto.Command;
import waves.control.proto.Evacuate;
import waves.control.proto.SetSchedule;
import waves.site.Moment;
import waves.site.VmRules;

/** What a later start does to the deadline and to windows. */
class LaterStartsTest {
  private final LedgerFixture log =
      LedgerFixture.surveyed(
          with(SITE, row("spare").withRules(VmRules.NONE.withWindow(null, Moment.after(30)))));

  private boolean windowIsOpen() {
    return Admissions.window(log.ledger, log.get("spare").vm(), false).allowsStop(log.nowMs());
  }

  @Test
  void itReopensNoWindowOfAVmThatItDoesNotAskFor() {
    log.evacuate(Evacuate.newBuilder().addHosts("a2"));
    log.pass(40_000);
    log.evacuate(Evacuate.newBuilder().addHosts("a1").setStartEpochMs(log.nowMs() + 5_000));
    assertThat(windowIsOpen()).isFalse();
    log.cancel("lone");
    log.evacuate(Evacuate.newBuilder().setStartEpochMs(log.nowMs() + 9_000));
    assertThat(windowIsOpen()).isTrue();
  }

  @Test
  void aStartOfNowIsANewOne() {
    log.evacuate(Evacuate.newBuilder().addHosts("a2"));
    log.pass(4_000_000);
    log.evacuate(Evacuate.newBuilder().setStartEpochMs(log.nowMs()));
    assertThat(log.ledger.clock().deadlineEpochMs()).isEqualTo(log.nowMs() + 3_600_000);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aGivenDeadlineThatHasPassedBindsNothing(boolean scheduled) {
    var schedule = SetSchedule.newBuilder();
    log.command(
        Command.newBuilder().setSetSchedule(schedule.setDeadlineEpochMs(log.nowMs() + 5_000)));
    log.pass(10_000);
    if (scheduled) {
      assertAccepted(
          log.command(
              Command.newBuilder().setSetSchedule(schedule.clear().setStartEpochMs(log.nowMs()))));
    }
    log.evacuate(Evacuate.newBuilder());
    assertThat(log.ledger.clock().deadlineEpochMs()).isEqualTo(log.nowMs() + 3_600_000);
  }
}
