package waves.report;

import static java.util.stream.Collectors.toMap;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import waves.planner.Assessment;
import waves.planner.Assessment.MoveView;
import waves.planner.Assessment.WaveView;
import waves.planner.Blocked;
import waves.planner.Headers;
import waves.planner.LinkForecast;
import waves.report.Report.Figure;
import waves.report.Report.Heading;
import waves.report.Report.Source;
import waves.report.Report.Tone;
import waves.site.Site;
import waves.site.Times;
import waves.site.Vm;

/** The report of a night that has yet to begin. */
public final class PlanReport {
  private PlanReport() {}

  public static Report of(Assessment plan, long nowEpochMs) {
    Site site = plan.basis().site();
    List<VmRow> vms = rows(site, plan);
    int planned = (int) vms.stream().filter(vm -> vm.switchS() != null).count();
    var heading =
        new Heading(
            Source.PLAN,
            site.evacuation().from(),
            site.evacuation().to(),
            !plan.fits() ? Tone.ALARM : plan.atRisk() ? Tone.WARNING : Tone.GOOD,
            !plan.fits() ? "Does not fit" : plan.atRisk() ? "Fits, but at risk" : "Fits",
            nowEpochMs,
            null,
            null,
            plan.timeS(),
            null,
            plan.deadlineS(),
            plan.vms(),
            planned,
            plan.blocked().size(),
            VmRow.blockedBytes(vms),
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
        vms);
  }

  private static List<VmRow> rows(Site site, Assessment plan) {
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
      rows.add(
          new VmRow(
              vm.name(),
              reason != null ? VmRow.BLOCKED : move != null ? VmRow.PLANNED : "staying",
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
              reason == null ? "" : reason));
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
    figures.add(new Figure("Memory", Figures.memory(plan.memoryBytes())));
    double movingBytes = plan.waves().stream().mapToDouble(WaveView::memoryBytes).sum();
    if (movingBytes > 0) {
      figures.add(Figures.sent(plan.sentBytes(), movingBytes));
      figures.add(new Figure("On the wire", Figures.memory(plan.wireBytes())));
    }
    Figures.pauses(vms).ifPresent(figures::add);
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
    list(notices, "split", plan.splitGroups(), "These declared groups are in both halls already.");
    list(notices, "staged", plan.stagedGroups(), "These declared groups will cross VM by VM.");
    list(notices, "throttled", plan.throttled(), "These converge only under a throttle.");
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
