package waves.report;

import static java.util.stream.Collectors.toMap;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import waves.planner.assessment.Assessment;
import waves.planner.assessment.Assessment.MoveView;
import waves.planner.assessment.Assessment.WaveView;
import waves.planner.assessment.Headers;
import waves.planner.assessment.LinkForecast;
import waves.planner.work.Blocked;
import waves.report.Report.Figure;
import waves.report.Report.Heading;
import waves.report.Report.Source;
import waves.report.Report.Tone;
import waves.site.Shell;
import waves.site.Site;
import waves.site.Times;
import waves.site.Vm;

/** The report of a night that has yet to begin. */
public final class PlanReport {
  private static final String EXCLUDED = "excluded";

  private PlanReport() {}

  public static Report of(Assessment plan, long nowEpochMs) {
    return of(plan, List.of(), nowEpochMs);
  }

  /** The VMs of the hall that the plan is not asked to move. */
  public static List<String> staying(Assessment plan) {
    List<Vm> inHall = plan.basis().site().moving();
    if (inHall.size() == plan.vms()) {
      return List.of();
    }
    Set<String> due = new HashSet<>();
    plan.waves().forEach(wave -> wave.moves().forEach(move -> due.add(move.vm())));
    plan.blocked().forEach(vm -> due.add(vm.vm()));
    return inHall.stream()
        .filter(vm -> !vm.takesNoRoom())
        .map(Vm::name)
        .filter(vm -> !due.contains(vm))
        .toList();
  }

  /** The plan is for the whole hall, and the doubts are a cluster's about what else that holds. */
  public static Report of(Assessment plan, List<String> doubts, long nowEpochMs) {
    List<String> excluded = staying(plan);
    List<String> verdict = new ArrayList<>();
    verdict.add(
        switch (plan.answer()) {
          case FITS -> plan.atRisk() ? "Fits, but at risk" : "Fits";
          case NOT_KNOWN -> "Not known whether it fits";
          case DOES_NOT_FIT -> "Does not fit";
        });
    plan.unknowns().forEach(unknown -> verdict.add(unknown.reason()));
    if (!excluded.isEmpty()) {
      verdict.add(ReportFigures.count(excluded.size()) + " to stay in the hall");
    }
    verdict.addAll(doubts);
    Site site = plan.basis().site();
    List<VmRow> vms = rows(site, plan, Set.copyOf(excluded));
    int planned = (int) vms.stream().filter(vm -> vm.switchS() != null).count();
    var heading =
        new Heading(
            Source.PLAN,
            site.evacuation().from(),
            String.join(", ", site.evacuation().targets()),
            !plan.fits()
                ? Tone.ALARM
                : plan.atRisk() || verdict.size() > 1 ? Tone.WARNING : Tone.GOOD,
            String.join("; ", verdict),
            nowEpochMs,
            null,
            null,
            null,
            plan.timeS(),
            null,
            plan.deadlineS(),
            plan.vms(),
            planned,
            plan.blocked().size(),
            VmRow.blockedBytes(vms),
            null,
            null);
    boolean ends = plan.timeS() != null;
    return new Report(
        heading,
        figures(plan, vms),
        List.of(),
        notices(plan, vms),
        BurnDown.of(vms),
        ends ? links(plan.basis().links()) : List.of(),
        Rack.atEnd(site, vms),
        ends ? plan.waves().stream().map(PlanReport::wave).toList() : List.of(),
        List.of(),
        List.of(),
        vms,
        List.of(),
        List.of());
  }

  private static List<VmRow> rows(Site site, Assessment plan, Set<String> excluded) {
    Map<String, MoveView> moves = new HashMap<>();
    if (plan.timeS() != null) {
      plan.waves().forEach(wave -> wave.moves().forEach(move -> moves.put(move.vm(), move)));
    }
    Map<String, String> blocked =
        plan.blocked().stream().collect(toMap(Blocked::vm, Blocked::reason));
    List<VmRow> rows = new ArrayList<>();
    for (Vm vm : site.moving()) {
      MoveView move = moves.get(vm.name());
      String reason = blocked.get(vm.name());
      String state = reason != null ? VmRow.BLOCKED : move != null ? VmRow.PLANNED : "staying";
      if (excluded.contains(vm.name())) {
        state = EXCLUDED;
        reason = "It is excluded. Run: " + Shell.command("waves exclude --undo", vm.name());
      }
      rows.add(
          new VmRow(
              vm.name(),
              state,
              vm.app(),
              vm.affinityGroup(),
              vm.memoryBytes(),
              vm.host(),
              move == null ? null : move.to(),
              move == null ? null : move.startS(),
              move == null ? null : move.endS(),
              null,
              null,
              null,
              move == null ? null : move.pauseS(),
              null,
              reason != null ? reason : vm.isShutOff() ? "It is shut off." : "",
              null,
              null,
              ""));
    }
    return rows;
  }

  private static List<Figure> figures(Assessment plan, List<VmRow> vms) {
    List<Figure> figures = new ArrayList<>();
    if (plan.earliestS() != null && plan.latestS() != null) {
      String range = Times.words(plan.earliestS()) + " to " + Times.words(plan.latestS());
      figures.add(new Figure("Likely range", range));
    }
    if (plan.floorS() != null) {
      figures.add(new Figure("Floor", Times.words(plan.floorS())));
    }
    figures.add(new Figure("Memory", ReportFigures.memory(plan.memoryBytes())));
    if (plan.diskBytes() > 0) {
      figures.add(new Figure("Disks in the night", ReportFigures.memory(plan.diskBytes())));
    }
    double movingBytes = plan.waves().stream().mapToDouble(WaveView::memoryBytes).sum();
    if (movingBytes > 0) {
      figures.add(ReportFigures.sent(plan.sentBytes(), movingBytes));
      figures.add(new Figure("On the wire", ReportFigures.memory(plan.wireBytes())));
    }
    ReportFigures.pauses(vms).ifPresent(figures::add);
    figures.add(
        new Figure("Writes measured", "%.0f%% of VMs".formatted(100 * plan.measuredShare())));
    figures.add(new Figure("Tenants' load", plan.linksMeasured() ? "measured" : "taken as none"));
    return figures;
  }

  private static List<Notice> notices(Assessment plan, List<VmRow> vms) {
    List<Notice> notices = new ArrayList<>();
    Tone tone = plan.fits() ? Tone.PLAIN : Tone.ALARM;
    plan.binds().forEach(text -> notices.add(new Notice(tone, "limit", "", text, null)));
    String headers = Headers.warning(plan);
    if (headers != null) {
      Tone weight = Headers.makeLate(plan) ? Tone.WARNING : Tone.PLAIN;
      notices.add(new Notice(weight, "headers", "", "Packet headers are " + headers, null));
    }
    plan.remedies().forEach(text -> notices.add(new Notice(Tone.PLAIN, "remedy", "", text, null)));
    notices.addAll(Notice.about(VmRow.BLOCKED, vms));
    list(notices, EXCLUDED, staying(plan), "Not due to leave, so the hall will not be empty.");
    list(notices, "split", plan.splitGroups(), "These declared groups are in both halls already.");
    list(notices, "staged", plan.stagedGroups(), "These declared groups will cross VM by VM.");
    list(notices, "throttled", plan.throttled(), "These converge only under a throttle.");
    plan.unchecked()
        .forEach(text -> notices.add(new Notice(Tone.PLAIN, "unchecked", "", text, null)));
    return notices;
  }

  private static void list(List<Notice> notices, String label, List<String> names, String text) {
    if (!names.isEmpty()) {
      notices.add(Notice.warning(label, Notice.names(names), text));
    }
  }

  private static List<LinkUse> links(LinkForecast forecast) {
    List<LinkUse> links = new ArrayList<>();
    for (int i = 0; i < forecast.links().size(); i++) {
      var use = new LinkUse.Builder(forecast.endS());
      forecast.play(i, use::add);
      links.add(use.build(forecast.links().get(i).name(), forecast.links().get(i).bytesPerS()));
    }
    return links;
  }

  private static Wave wave(WaveView wave) {
    int vms = wave.moves().size();
    int atOnce = wave.concurrency().values().stream().mapToInt(Integer::intValue).sum();
    return new Wave(
        wave.number(),
        wave.startS(),
        wave.endS(),
        vms,
        vms,
        wave.memoryBytes(),
        Math.min(vms, atOnce));
  }
}
