package waves.control.host;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import waves.control.proto.AttemptReport;
import waves.control.proto.Grant;

class SlowdownMeterTest {
  private final SlowdownMeter meter = new SlowdownMeter(1);

  /** The source is frozen for 12 s. Its clock leaps by 20 s meanwhile, and the leader's by 100. */
  @Test
  void aGrantThatNamesAnOldReportDoesNotHideTheLeadersLeap() {
    meter.orderStop(700);
    meter.hear(grant(700, 200, 200, 0), 700);
    report(732);

    meter.hear(grant(700, 200, 312, 100), 732);
    meter.hear(grant(732, 312, 312, 100), 732);

    AttemptReport.Builder report = report(732);
    assertThat(report.getUnsure()).isFalse();
    assertThat(report.getStoppedForS()).isEqualTo(12);
  }

  private AttemptReport.Builder report(double nowS) {
    AttemptReport.Builder report = AttemptReport.newBuilder();
    meter.report(report, true, nowS);
    return report;
  }

  private static Grant grant(double reportSentS, double arrivedS, double sentS, double gapsS) {
    Grant.Builder grant = Grant.newBuilder().setTerm(1);
    grant
        .getClocksBuilder()
        .setReportSentAtS(reportSentS)
        .setReportArrivedAtS(arrivedS)
        .setGrantSentAtS(sentS)
        .setLeaderGapsS(gapsS);
    return grant.build();
  }
}
