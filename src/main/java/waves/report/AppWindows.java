package waves.report;

import com.google.common.collect.ListMultimap;
import com.google.common.collect.MultimapBuilder;
import com.google.common.collect.Multimaps;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.time.ZoneId;
import java.time.format.DateTimeFormatter;
import java.util.ArrayList;
import java.util.DoubleSummaryStatistics;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import waves.planner.assessment.Assessment;
import waves.site.CsvTable;
import waves.site.OwnFile;
import waves.site.SwitchWindow;
import waves.site.Vm;

/** A plan as tenants are told of it: for each app, when its VMs will switch over, in clock time. */
public final class AppWindows {
  public static final String FILE = "apps.csv";
  private static final OwnFile OWN = new OwnFile(FILE, "app,vms,not_planned,window_from,");

  private static final CsvTable COLUMNS =
      new CsvTable(
          List.of(
              "app",
              "vms",
              "not_planned",
              "window_from",
              "window_until",
              "first_switch",
              "last_switch"),
          List.of());

  /** A window reaches this share of the night beyond the forecast on each side, within bounds. */
  private static final double MARGIN_SHARE = 0.15;

  private static final double LEAST_MARGIN_S = 60;
  private static final double MOST_MARGIN_S = 1800;

  private final Assessment.Basis basis;
  private final ZoneId zone;
  private final double marginMs;
  private final Map<String, Double> switchEpochMs = new HashMap<>();
  private final ListMultimap<String, Vm> groups;

  private AppWindows(Assessment plan, ZoneId zone) {
    this.zone = zone;
    basis = plan.basis();
    groups = Multimaps.index(basis.site().vms(), Vm::affinityGroup);
    double nightS = Objects.requireNonNullElse(plan.timeS(), 0.0);
    marginMs = 1e3 * Math.clamp(MARGIN_SHARE * nightS, LEAST_MARGIN_S, MOST_MARGIN_S);
    plan.waves().stream()
        .filter(_ -> plan.timeS() != null)
        .flatMap(wave -> wave.moves().stream())
        .forEach(move ->
            switchEpochMs.put(move.vm(), (double) basis.beginsEpochMs() + 1e3 * move.endS()));
  }

  /** A VM with no app has a row under its own name. */
  public static void write(Assessment plan, ZoneId zone, Path folder) throws IOException {
    var windows = new AppWindows(plan, zone);
    ListMultimap<String, Vm> apps = MultimapBuilder.treeKeys().arrayListValues().build();
    plan.basis()
        .site()
        .moving()
        .forEach(vm -> apps.put(vm.app().isEmpty() ? vm.name() : vm.app(), vm));
    COLUMNS.write(OWN.in(folder), apps.keySet(), app -> windows.row(app, apps.get(app)));
  }

  private List<?> row(String app, List<Vm> vms) {
    var switches = new DoubleSummaryStatistics();
    var window = new DoubleSummaryStatistics();
    for (Vm vm : vms) {
      if (switchEpochMs.get(vm.name()) instanceof Double atMs) {
        List<Vm> unit = vm.affinityGroup().isEmpty() ? List.of(vm) : groups.get(vm.affinityGroup());
        SwitchWindow own = SwitchWindow.of(unit, basis.acknowledgedEpochMs());
        switches.accept(atMs);
        window.accept(
            Math.max(
                atMs - marginMs, Math.max(own.opensEpochMs(), (double) basis.beginsEpochMs())));
        window.accept(Math.min(atMs + marginMs, own.closesEpochMs()));
      }
    }
    List<Object> cells =
        new ArrayList<>(List.of(ReportCsv.text(app), vms.size(), vms.size() - switches.getCount()));
    for (double atMs :
        List.of(window.getMin(), window.getMax(), switches.getMin(), switches.getMax())) {
      cells.add(Double.isFinite(atMs) ? clock(atMs) : "");
    }
    return cells;
  }

  private String clock(double epochMs) {
    return DateTimeFormatter.ISO_OFFSET_DATE_TIME.format(
        Instant.ofEpochSecond(Math.round(epochMs / 1e3)).atZone(zone));
  }
}
