package waves.report;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.offset;
import static org.assertj.core.api.Assertions.tuple;
import static org.assertj.core.api.Assertions.withinPercentage;

import de.siegmar.fastcsv.reader.CsvReader;
import de.siegmar.fastcsv.reader.NamedCsvRecord;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import waves.planner.assessment.Assessment;
import waves.planner.cost.Backlog;
import waves.planner.links.LinkState;
import waves.planner.model.PastMoves;
import waves.report.Rack.RackState;
import waves.site.Site;
import waves.world.generate.Generator;

class ReportTest {
  @TempDir Path folder;

  static Report planned(Site site) {
    return PlanReport.of(Assessment.of(Backlog.of(site, 0), Map.of(), Map.of()), 0);
  }

  @Test
  void aPlansReportHasThePausesOfItsJson() {
    Backlog backlog = Backlog.of(Generator.hall(20, 1).site(), 0);
    var plan = Assessment.of(backlog, Map.of(), Map.of(), new PastMoves(0, 0, 0, 0.04));
    Report report = PlanReport.of(plan, 0);
    List<Assessment.MoveView> moves =
        plan.waves().stream().flatMap(wave -> wave.moves().stream()).toList();
    assertThat(moves).hasSize(20);
    for (Assessment.MoveView move : moves) {
      assertThat(report.vms())
          .filteredOn(row -> row.vm().equals(move.vm()))
          .singleElement()
          .satisfies(row -> assertThat(row.pauseS()).isCloseTo(move.pauseS(), offset(1e-4)));
    }
    assertThat(report.figures())
        .extracting(Report.Figure::label)
        .contains("Pause, median / longest");
  }

  @Test
  void aNightInWhichNothingLandsReportsWhatItSent() {
    var row =
        new VmRow(
            "vm",
            VmRow.BLOCKED,
            "",
            "",
            1L << 30,
            "a",
            null,
            0.0,
            null,
            3,
            5L << 30,
            null,
            null,
            null,
            "",
            null,
            null,
            "");
    assertThat(ReportFigures.costs(List.of(row), 2L << 30))
        .contains(
            new Report.Figure("Sent", "5.0 GiB"), new Report.Figure("On the links", "2.0 GiB"));
  }

  @Test
  void noNameBecomesAFormula() throws IOException {
    ReportFiles.write(planned(OddNames.site()), folder);
    List<NamedCsvRecord> rows;
    try (var csv = CsvReader.builder().ofNamedCsvRecord(folder.resolve(ReportFiles.CSV))) {
      rows = csv.stream().toList();
    }

    assertThat(rows.stream().map(row -> row.getField("vm")))
        .containsExactly(
            OddNames.MARKUP,
            "'=1+1",
            "'+1",
            "'-1",
            "'@SUM(A1)",
            "a;'=1+1",
            "\"a\", b",
            "почта-1",
            OddNames.BLOCKED);
    assertThat(rows.getFirst().getFields()).contains("'=app", "'=from", "'@to", "8");
  }

  @Test
  void aBlockedVmKeepsItsRackOccupiedAndNamesTheWayOut() {
    Report report = planned(OddNames.site());

    assertThat(report.heading().tone()).isEqualTo(Report.Tone.ALARM);
    assertThat(report.burnDown().getLast().bytes()).isEqualTo(8L << 30);
    assertThat(report.racks())
        .extracting(Rack::rack, Rack::state, Rack::left)
        .containsExactly(
            tuple(OddNames.RACK, RackState.OCCUPIED, 1), tuple("idle", RackState.EMPTY, 0));
    assertThat(report.notices())
        .filteredOn(notice -> notice.subject().equals(OddNames.BLOCKED))
        .singleElement()
        .satisfies(notice ->
            assertThat(notice.text()).contains("waves limits --max-throttle-pct 86 '<i>stuck'"));
  }

  @Test
  void aPlansLinksCarryItsBytesWithinTheirBudgets() {
    Site site = Generator.hall(600, 1).site();
    Assessment plan = Assessment.of(Backlog.of(site, 0), Map.of(), Map.of());
    Report report = PlanReport.of(plan, 0);

    assertThat(report.links().stream().mapToDouble(ReportTest::migrationBytes).sum())
        .isCloseTo(plan.sentBytes(), withinPercentage(2));
    for (LinkUse link : report.links()) {
      assertThat(link.steps())
          .hasSizeLessThanOrEqualTo(LinkUse.MOST_STEPS + 1)
          .allMatch(step -> step.migration() <= step.budget());
    }
    assertThat(report.waves().stream().mapToInt(Wave::vms).sum())
        .isEqualTo(report.heading().movedVms());
  }

  @Test
  void linksWithNoRoomGiveNoTimes() {
    Site site = OddNames.site();
    var down = Map.of(site.outward(site.links().getFirst()), new LinkState(0, 0));
    Report report = PlanReport.of(Assessment.of(Backlog.of(site, 0), Map.of(), down), 0);

    assertThat(report.vms()).extracting(VmRow::switchS).allMatch(Objects::isNull);
    assertThat(report.racks().getFirst().state()).isEqualTo(RackState.OCCUPIED);
  }

  @Test
  void mergedStepsKeepTheirBytesThoughAClockGoesBack() {
    var use = new LinkUse.Builder(1000);
    for (int second = 1; second <= 1000; second++) {
      use.add(second, second % 2 * 2e6, 0, 0, 0);
      use.add(second - 3, 9e9, 0, 0, 0);
    }

    assertThat(migrationBytes(use.build("link", 1))).isCloseTo(1e9, withinPercentage(0.001));
  }

  @Test
  void noticesAreBoundedAndCountWhatTheyLeaveOut() {
    List<VmRow> vms =
        IntStream.range(0, 1500)
            .mapToObj(i ->
                new VmRow(
                    "vm" + i,
                    VmRow.BLOCKED,
                    "",
                    "",
                    1,
                    "a",
                    null,
                    null,
                    null,
                    0,
                    0L,
                    null,
                    null,
                    null,
                    "reason " + i / 10,
                    null,
                    null,
                    ""))
            .toList();
    List<Notice> notices = Notice.about(VmRow.BLOCKED, vms);

    assertThat(notices).hasSize(101);
    assertThat(notices.getFirst().subject()).isEqualTo("vm0, vm1, vm2, vm3 and 6 more");
    assertThat(notices.getLast().subject()).isEqualTo("500 more");
  }

  private static double migrationBytes(LinkUse link) {
    double bytes = 0;
    double fromS = 0;
    for (LinkUse.Step step : link.steps()) {
      bytes += step.migration() * (step.untilS() - fromS);
      fromS = step.untilS();
    }
    return bytes;
  }
}
