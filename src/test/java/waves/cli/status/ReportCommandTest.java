package waves.cli.status;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;
import static org.assertj.core.api.Assertions.withinPercentage;

import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import waves.audit.Summary;
import waves.cli.Main;
import waves.report.LinkUse;
import waves.report.Report;
import waves.report.ReportFiles;
import waves.report.VmRow;
import waves.site.Json;

class ReportCommandTest {
  @TempDir Path folder;

  @Test
  void aPlanLeavesItsFiles() throws IOException {
    run("plan", "examples/demo", "--out", folder.resolve("new").toString());

    assertThat(folder.resolve("new").toFile().list())
        .containsExactlyInAnyOrder(ReportFiles.HTML, ReportFiles.CSV, "apps.csv");
    assertThat(Files.readAllLines(folder.resolve("new").resolve(ReportFiles.CSV))).hasSize(15);
  }

  @Test
  void aSimulationsReportAgreesWithItsAuditAndCanBeMadeAgain() throws IOException {
    run("simulate", "examples/demo", "--out", folder.toString());
    Summary summary = Json.read(folder.resolve("summary.json"), Summary.class);
    Path again = folder.resolve("again");
    Report report =
        Json.MAPPER.readValue(
            run("report", folder.toString(), "--json", "--out", again.toString()), Report.class);

    assertThat(again.resolve(ReportFiles.CSV))
        .hasSameTextualContentAs(folder.resolve(ReportFiles.CSV));
    assertThat(report.vms()).hasSize(14).extracting(VmRow::state).containsOnly(VmRow.MOVED);
    assertThat(report.vms()).allMatch(vm -> vm.to() != null && vm.to().startsWith("b-"));
    assertThat(report.burnDown().getLast().atS()).isCloseTo(summary.timeS(), within(0.011));
    assertThat(report.log()).filteredOn(Report.Happening::fault).hasSize(1);
    double meanBytesPerS = 0;
    for (LinkUse link : report.links()) {
      meanBytesPerS +=
          link.steps().stream().mapToLong(LinkUse.Step::migration).average().orElseThrow();
    }
    assertThat(meanBytesPerS * summary.timeS())
        .isCloseTo(
            requireNonNull(summary.linkRatio()) * report.burnDown().getFirst().bytes(),
            withinPercentage(2));
  }

  @Test
  void aRunAndAClusterAreNotAskedAboutTogether() {
    String[] line = {"report", folder.toString(), "--cluster", "cluster.json"};
    var text = new StringWriter();
    assertThat(Main.commandLine(line).setErr(new PrintWriter(text, true)).execute(line))
        .isEqualTo(2);
    assertThat(text.toString()).contains("give either RUN");
  }

  private static String run(String... line) {
    var text = new StringWriter();
    assertThat(Main.commandLine(line).setOut(new PrintWriter(text, true)).execute(line)).isZero();
    return text.toString();
  }
}
