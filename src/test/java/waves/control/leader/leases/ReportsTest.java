package waves.control.leader.leases;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import waves.control.proto.AttemptReport;

class ReportsTest {
  @ParameterizedTest
  @CsvSource({"1, 50, 0.25", "2, 0, 0.25", "2, 50, 0.625", "2, 100, 1"})
  void whatIsLeftOfDisksIsNotCountedOnToCompress(int round, double diskBytes, double packed) {
    AttemptReport.Builder report = AttemptReport.newBuilder();
    report.getCompressibilityBuilder().setPacked(0.25).setCoreBytesPerS(3e8);
    report
        .getProgressBuilder()
        .setRound(round)
        .setRemainingBytes(100)
        .setDiskRemainingBytes(diskBytes);
    var reports = new Reports(0);
    reports.hearSource(report.build(), 0);

    assertThat(requireNonNull(reports.compression()).packed()).isEqualTo(packed);
  }
}
