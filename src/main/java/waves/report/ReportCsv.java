package waves.report;

import static waves.site.Units.GIB;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.Objects;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import waves.site.CsvTable;

/** A row for each VM, for a spreadsheet. */
final class ReportCsv {
  private static final CsvTable COLUMNS =
      new CsvTable(
          List.of(
              "vm",
              "state",
              "app",
              "affinity_group",
              "memory_gib",
              "from_host",
              "to_host",
              "start_s",
              "switch_s",
              "start_utc",
              "switch_utc",
              "attempts",
              "sent_gib",
              "pause_ms",
              "throttle_s",
              "reason",
              "wire_gib",
              "unmeasured",
              "via"),
          List.of());

  /** The start of a formula, wherever a spreadsheet of any locale might begin a cell. */
  private static final Pattern FORMULA =
      Pattern.compile("(?<=^|[;\\t\\r\\n])(?=[\\s\\p{Z}\"]*[=+\\-@＝＋－＠])");

  private ReportCsv() {}

  static void write(Report report, Path file) throws IOException {
    Long zeroEpochMs = report.heading().zeroEpochMs();
    COLUMNS.write(
        file,
        report.vms(),
        vm ->
            List.of(
                text(vm.vm()),
                vm.state(),
                text(vm.app()),
                text(vm.group()),
                scaled(vm.memoryBytes(), 1 / GIB),
                text(vm.from()),
                text(Objects.requireNonNullElse(vm.to(), "")),
                scaled(vm.startS(), 1),
                scaled(vm.switchS(), 1),
                utc(zeroEpochMs, vm.startS()),
                utc(zeroEpochMs, vm.switchS()),
                scaled(vm.attempts(), 1),
                scaled(vm.sentBytes(), 1 / GIB),
                scaled(vm.pauseS(), 1000),
                scaled(vm.throttleS(), 1),
                text(vm.reason()),
                scaled(vm.wireBytes(), 1 / GIB),
                vm.unmeasured(),
                text(vm.via())));
  }

  /** Text that no spreadsheet takes for a formula. */
  static String text(String text) {
    return FORMULA.matcher(text).replaceAll("'");
  }

  private static Object scaled(@Nullable Number value, double factor) {
    return value == null ? "" : Math.rint(value.doubleValue() * factor * 1000) / 1000;
  }

  private static String utc(@Nullable Long zeroEpochMs, @Nullable Double atS) {
    return zeroEpochMs == null || atS == null
        ? ""
        : Instant.ofEpochMilli(zeroEpochMs + Math.round(atS * 1000)).toString();
  }
}
