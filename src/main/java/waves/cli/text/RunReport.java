package waves.cli.text;

import static java.util.stream.Collectors.toMap;
import static waves.site.Units.GBPS;

import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import waves.audit.GuestHistory;
import waves.audit.GuestHistory.Pause;
import waves.audit.PromiseVerdict;
import waves.audit.RunEvidence;
import waves.audit.Summary;
import waves.audit.Timeline;
import waves.audit.evidence.Event;
import waves.cli.common.Exit;
import waves.report.BurnDown;
import waves.report.LinkUse;
import waves.report.Notice;
import waves.report.Rack;
import waves.report.Report;
import waves.report.Report.Figure;
import waves.report.Report.Happening;
import waves.report.Report.Heading;
import waves.report.Report.Promise;
import waves.report.Report.Source;
import waves.report.Report.Tone;
import waves.report.ReportFigures;
import waves.report.VmRow;
import waves.report.Wave;
import waves.site.Link;
import waves.site.Site;
import waves.site.Times;

/** The report of a simulation or a lab run, from the evidence that the audit read. */
public final class RunReport {
  private static final int MOST_HAPPENINGS = 2000;

  private final RunEvidence night;
  private final Timeline timeline;
  private final Summary summary;

  private RunReport(RunEvidence night, Summary summary) {
    this.night = night;
    this.timeline = new Timeline(night);
    this.summary = summary;
  }

  public static Report of(RunEvidence night, Summary summary) {
    return new RunReport(night.evacuation(1), summary).report();
  }

  private Report report() {
    Map<String, String> left =
        summary.blocked().stream().collect(toMap(Summary.Blocked::vm, Summary.Blocked::reason));
    List<VmRow> vms =
        timeline.due().stream().map(guest -> row(guest, left.get(guest.vm().name()))).toList();
    List<Notice> notices = findings();
    notices.addAll(Notice.about(VmRow.BLOCKED, vms));
    List<Promise> promises = new ArrayList<>();
    summary
        .promises()
        .forEach((name, is) ->
            promises.add(new Promise(name, SummaryText.verdict(summary, name), tone(is))));
    Site site = timeline.site();
    double endS = left.isEmpty() ? summary.timeS() : night.since(timeline.endS());
    return new Report(
        heading(site, vms),
        figures(vms),
        promises,
        notices,
        BurnDown.of(vms),
        site.crossings().stream().map(link -> use(link, endS)).toList(),
        Rack.atEnd(site, vms),
        Wave.asRun(vms, summary.timeS()),
        List.of(),
        log(),
        vms,
        hostDrains().map(RunReport::line).toList(),
        List.of());
  }

  private Stream<Summary.Drain> hostDrains() {
    return summary.drains().stream().filter(drain -> !drain.name().equals(Summary.EVACUATION));
  }

  private static Report.Drain line(Summary.Drain drain) {
    boolean done = drain.blocked().isEmpty();
    return new Report.Drain(
        drain.name(),
        done ? "nothing left" : "blocked",
        done ? Tone.GOOD : Tone.WARNING,
        drain.moved(),
        drain.blocked().size(),
        done ? drain.doneS() : null,
        null,
        Notice.names(drain.blocked().stream().map(vm -> vm.vm() + ": " + vm.reason()).toList()));
  }

  private Heading heading(Site site, List<VmRow> vms) {
    boolean lab =
        timeline.interventions().stream()
            .noneMatch(event -> event instanceof Event.Run run && run.bytesPerRealByte() == 0);
    int left = summary.blocked().size();
    String verdict =
        left > 0
            ? ReportFigures.count(left) + " left in the hall"
            : summary.late() ? "Emptied, late" : "Emptied in time";
    int undrained = hostDrains().mapToInt(drain -> drain.blocked().size()).sum();
    boolean evacuated =
        hostDrains().findAny().isEmpty() || hostDrains().count() < summary.drains().size();
    if (undrained > 0) {
      verdict =
          (evacuated ? verdict + "; " : "")
              + ReportFigures.count(undrained)
              + " left on drained hosts";
    } else if (!evacuated) {
      verdict = "Drained";
    }
    int moved = evacuated ? summary.moved() : hostDrains().mapToInt(Summary.Drain::moved).sum();
    left = evacuated ? left : undrained;
    if (!summary.allHeld()) {
      boolean broken = summary.promises().containsValue(PromiseVerdict.BROKEN);
      verdict += broken ? "; a promise broke" : "; a promise is unknown";
    }
    return new Heading(
        lab ? Source.LAB : Source.SIMULATION,
        site.evacuation().from(),
        String.join(", ", site.evacuation().targets()),
        SummaryText.exitStatus(summary) == Exit.OK ? Tone.GOOD : Tone.ALARM,
        verdict,
        System.currentTimeMillis(),
        lab ? Math.round(timeline.startS() * 1000) : null,
        null,
        null,
        summary.moved() > 0 ? summary.timeS() : null,
        null,
        evacuated ? summary.deadlineS() : null,
        moved + left,
        moved,
        left,
        VmRow.blockedBytes(vms),
        null,
        null);
  }

  private VmRow row(GuestHistory guest, @Nullable String whyLeft) {
    Double firstSentS = guest.firstSentS();
    Pause last = null;
    Double longestS = null;
    for (Pause pause : guest.pauses()) {
      last = pause.moved() ? pause : last;
      longestS = Math.max(pause.downtimeS(), longestS == null ? 0 : longestS);
    }
    return new VmRow(
        guest.vm().name(),
        whyLeft == null ? VmRow.MOVED : VmRow.BLOCKED,
        guest.vm().app(),
        guest.vm().affinityGroup(),
        guest.memoryToMove(),
        guest.vm().host(),
        last == null ? null : guest.host(),
        firstSentS == null ? null : night.since(firstSentS),
        last == null ? null : night.since(last.resumeS()),
        guest.attempts(),
        Math.round(guest.sentBytes()),
        null,
        longestS,
        guest.throttleS(),
        whyLeft == null ? "" : whyLeft,
        null,
        null,
        "");
  }

  private List<Figure> figures(List<VmRow> vms) {
    List<Figure> figures = new ArrayList<>();
    if (summary.blocked().isEmpty() && summary.ratio() != null && summary.floorS() != null) {
      String ratio = "%.3f× %s".formatted(summary.ratio(), Times.words(summary.floorS()));
      figures.add(new Figure("Time over floor", ratio));
    }
    figures.addAll(ReportFigures.costs(vms, summary.linkGb() * 1e9));
    if (summary.prepareS() + summary.prepareTb() > 0) {
      figures.add(
          new Figure(
              "Preparation",
              "%s, ready in %s"
                  .formatted(
                      ReportFigures.memory(summary.prepareTb() * 1e12),
                      Times.words(summary.prepareS()))));
    }
    if (summary.referredShare() > 0) {
      figures.add(
          new Figure(
              "Memory sent as references", "%.0f%%".formatted(100 * summary.referredShare())));
    }
    if (summary.diskTb() > 0) {
      figures.add(new Figure("Disks in the night", ReportFigures.memory(summary.diskTb() * 1e12)));
    }
    figures.add(
        new Figure(
            "Fullest second", "%.1f%% of budget".formatted(100 * summary.peakBudgetShare())));
    if (summary.bytesPerRealByte() > 0) {
      figures.add(
          new Figure("One real byte is", "%,.0f bytes".formatted(summary.bytesPerRealByte())));
    }
    for (Event event : timeline.interventions()) {
      if (event instanceof Event.Run run && run.shrink() > 1) {
        figures.add(new Figure("Site shrunk", "%,.0f times".formatted(run.shrink())));
        break;
      }
    }
    return figures;
  }

  private List<Notice> findings() {
    List<Notice> notices = new ArrayList<>();
    summary
        .promises()
        .forEach((promise, verdict) -> {
          for (String ground : summary.findings().getOrDefault(promise, List.of())) {
            notices.add(new Notice(tone(verdict), verdict.word(), promise, ground, null));
          }
        });
    return notices;
  }

  /** Steps last a second or more, since the budget is a promise about whole seconds. */
  private LinkUse use(Link link, double endS) {
    var use = new LinkUse.Builder(endS);
    int steps = endS > 0 ? Math.clamp((long) endS, 1, LinkUse.MOST_STEPS) : 0;
    for (int i = 1; i <= steps; i++) {
      double untilS = endS * i / steps;
      double toS = timeline.startS() + untilS;
      Timeline.Load load = timeline.load(link, toS - endS / steps, toS);
      use.add(untilS, load.migration(), load.chatter(), load.tenants(), load.budget());
    }
    return use.build(link.name(), link.bytesPerS());
  }

  private List<Happening> log() {
    List<Happening> log = new ArrayList<>();
    for (Event event : timeline.interventions()) {
      double atS = night.since(event.atS());
      if (event instanceof Event.FaultBegan fault) {
        String what =
            "%s %s %s".formatted(fault.action(), word(fault.scope()), Notice.names(fault.names()));
        log.add(new Happening(atS, "fault", what.strip(), true));
      } else if (event instanceof Event.Request request) {
        log.add(new Happening(atS, "client", words(request), false));
      }
    }
    return log.subList(Math.max(0, log.size() - MOST_HAPPENINGS), log.size());
  }

  private static String words(Event.Request request) {
    String value =
        switch (request.action()) {
          case BUDGET -> " to %.1f Gbps".formatted(request.value() / GBPS);
          case MAX_DOWNTIME -> " to %.0f ms".formatted(request.value() * 1000);
          case MAX_THROTTLE -> " to %.0f%%".formatted(request.value() * 100);
          case START, DEADLINE -> " " + Instant.ofEpochSecond((long) request.value());
          default -> "";
        };
    boolean acknowledged = request.outcome() == Event.Outcome.ACKNOWLEDGED;
    return (word(request.action()) + " " + Notice.names(request.names())).strip()
        + value
        + (acknowledged ? "" : " (" + word(request.outcome()) + ")");
  }

  private static String word(Enum<?> constant) {
    return constant.name().toLowerCase(Locale.ROOT).replace('_', ' ');
  }

  private static Tone tone(PromiseVerdict verdict) {
    return switch (verdict) {
      case HELD -> Tone.GOOD;
      case UNKNOWN -> Tone.WARNING;
      case BROKEN -> Tone.ALARM;
    };
  }
}
