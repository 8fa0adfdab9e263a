package waves.scheduler;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import waves.control.proto.AttemptReport;
import waves.control.proto.Outcome;
import waves.control.proto.Report;
import waves.control.proto.Step;

class OpeningTest {
  private double nowS = 600;
  private final Opening opening = new Opening(() -> nowS);

  @Test
  void endsSoonAfterItFirstServesAndNeverComesAgain() {
    assertThat(opening.lasts()).isTrue();
    opening.serves();
    nowS += Opening.QUIET_S / 2;
    hear(Outcome.COMMITTED);
    assertThat(opening.lasts()).isTrue();

    nowS += Opening.QUIET_S * 0.6;
    opening.serves();
    hear(Outcome.UNDECIDED);
    assertThat(opening.lasts()).isFalse();
  }

  @Test
  void lastsWhileASourceAsksForAnOutcomeButNotForEver() {
    opening.serves();
    for (double endS = nowS + Opening.LONGEST_S; nowS < endS; nowS += 0.25) {
      assertThat(opening.lasts()).isTrue();
      hear(Outcome.UNDECIDED);
    }
    assertThat(opening.lasts()).isFalse();
  }

  private void hear(Outcome outcome) {
    var side = AttemptReport.newBuilder().setStep(Step.READY).setOutcome(outcome);
    opening.heard(Report.newBuilder().addAttempts(side).build());
  }
}
