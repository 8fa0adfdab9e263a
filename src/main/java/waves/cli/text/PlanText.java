package waves.cli.text;

import static waves.site.Times.words;

import java.io.PrintWriter;
import java.util.DoubleSummaryStatistics;
import java.util.List;
import java.util.Objects;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import waves.planner.assessment.Assessment;
import waves.planner.assessment.Assessment.Group;
import waves.planner.assessment.Assessment.WaveView;
import waves.planner.assessment.FitAnswer;
import waves.planner.assessment.Headers;
import waves.planner.work.Blocked;
import waves.report.PlanReport;
import waves.site.Site;
import waves.site.Units;

/** A plan, in words for people. */
public final class PlanText {
  private static final int MOST_BLOCKED_SHOWN = 10;
  private static final int MOST_GROUPS_SHOWN = 5;
  private static final int MOST_NAMES_SHOWN = 3;

  private PlanText() {}

  public static void print(Site site, Assessment plan, PrintWriter out) {
    printVerdict(site, plan, out);
    printGroups(plan, out);
    printWaves(plan.waves(), out);
  }

  /** Whether it fits, what binds, what is blocked, and what would make it fit. */
  public static void printVerdict(Site site, Assessment plan, PrintWriter out) {
    if (!site.hasEvacuation()) {
      out.println("The site has no `evacuate`, so nothing has to move. See: waves drain --help");
      return;
    } else if (plan.vms() == 0) {
      out.printf("In %s, nothing has to move.%n", site.evacuation().from());
      printStaying(plan, out);
      return;
    }
    out.printf(
        "%s: %,d VM%s, %s, from %s to %s.%n",
        verdict(plan),
        plan.vms(),
        plan.vms() == 1 ? "" : "s",
        Units.size(plan.memoryBytes()),
        site.evacuation().from(),
        String.join(", ", site.evacuation().targets()));
    plan.unknowns().forEach(unknown -> out.println("  not known " + unknown.reason()));
    String range =
        Objects.equals(plan.earliestS(), plan.latestS())
            ? ""
            : " (%s to %s)".formatted(time(plan.earliestS()), time(plan.latestS()));
    out.printf(
        "  takes     %s%s%s%n",
        time(plan.timeS()), range, plan.blocked().isEmpty() ? "" : ", for the VMs that can move");
    Double deadlineS = plan.deadlineS();
    if (deadlineS != null) {
      out.printf("  deadline  %s%n", deadlineS > 0 ? words(deadlineS) : "already past");
    }
    String headers = Headers.warning(plan);
    if (headers != null) {
      out.println("  headers   " + headers);
    } else if (!site.namesEveryMtu() && plan.timeS() != null) {
      out.println(
          "  headers   counted at 1,500 where site.yaml names no mtu; jumbo frames save 6%");
    }
    out.printf("  floor     %s, for each VM's memory once and uncompressed%n", time(plan.floorS()));
    out.printf(
        "  sends     %s of memory, as %s on the wire, beside %.3f TB of chatter%n",
        Units.size(plan.sentBytes()), Units.size(plan.wireBytes()), plan.chatterBytes() / 1e12);
    out.printf(
        "  rates     %.0f%% of guests measured, %.0f%% guessed, %.0f%% unknown; %s%n",
        100 * plan.measuredShare(),
        100 * plan.guessedShare(),
        100 * Math.max(0, 1 - plan.measuredShare() - plan.guessedShare()),
        plan.linksMeasured() ? "links measured" : "tenants taken to leave the links' budgets free");
    if (site.limits().compression()) {
      out.printf(
          "  zstd      its gain is measured or stated for %.0f%% of guests; others count as raw%n",
          100 * plan.packedShare());
    }
    if (plan.referredShare() > 0) {
      out.printf(
          "  on disk   %.0f%% of the memory in use crosses as references, as measured or stated%n",
          100 * plan.referredShare());
    }
    if (plan.indexS() instanceof Double indexS && indexS > 0) {
      out.printf(
          "  indexes   %snot counted on; waves prepare needs about %s to make them, and measure"
              + " their gain%n",
          plan.referredShare() > 0 ? "those of the other VMs are " : "", words(indexS));
    }
    if (plan.diskBytes() > 0) {
      out.printf(
          "  disks     %s of them cross during the evacuation; to seed that beforehand takes %s%n",
          Units.size(plan.diskBytes()),
          site.limits().compression()
              ? "at most %s, since disks count as raw until their seeds show how they compress"
                  .formatted(time(plan.prepareS()))
              : time(plan.prepareS()));
    }
    printPrecedent(plan, out);
    printStaying(plan, out);
    plan.binds().forEach(bind -> out.println("  bound by  " + bind));
    plan.unchecked().forEach(what -> out.println("  unchecked " + what));
    printBlocked(plan.blocked(), out);
    if (!plan.remedies().isEmpty()) {
      out.printf("%nTo make it fit:%n");
      plan.remedies().forEach(remedy -> out.println("  " + remedy));
    }
  }

  private static void printStaying(Assessment plan, PrintWriter out) {
    List<String> staying = PlanReport.staying(plan);
    if (!staying.isEmpty()) {
      out.println("  staying   not due to leave, so the hall will not be empty: " + names(staying));
    }
  }

  private static void printPrecedent(Assessment plan, PrintWriter out) {
    if (plan.emptyShare() > 0) {
      out.printf("  empty     %.0f%% of memory, as in the moves so far%n", 100 * plan.emptyShare());
    }
    DoubleSummaryStatistics pausesS =
        plan.waves().stream()
            .flatMap(wave -> wave.moves().stream())
            .map(Assessment.MoveView::pauseS)
            .filter(Objects::nonNull)
            .collect(Collectors.summarizingDouble(Double::doubleValue));
    if (pausesS.getCount() > 0) {
      out.printf(
          "  pauses    %.0f ms on average and %.0f at most, going by the moves so far%n",
          1000 * pausesS.getAverage(), 1000 * pausesS.getMax());
    }
  }

  private static String verdict(Assessment plan) {
    if (plan.answer() == FitAnswer.NOT_KNOWN) {
      return "Not known whether it fits";
    } else if (!plan.fits()) {
      return "Does not fit";
    } else if (Headers.makeLate(plan)) {
      return "Fits only without packet headers";
    }
    return plan.atRisk() ? "Fits, unless the unmeasured guests write heavily" : "Fits";
  }

  private static void printBlocked(List<Blocked> blocked, PrintWriter out) {
    if (blocked.isEmpty()) {
      return;
    }
    out.printf("%nBlocked:%n");
    blocked.stream()
        .limit(MOST_BLOCKED_SHOWN)
        .forEach(vm -> out.printf("  %s: %s%n", vm.vm(), vm.reason()));
    if (blocked.size() > MOST_BLOCKED_SHOWN) {
      out.printf("  and %,d more, listed by --json%n", blocked.size() - MOST_BLOCKED_SHOWN);
    }
  }

  private static void printGroups(Assessment plan, PrintWriter out) {
    if (!plan.splitGroups().isEmpty()) {
      out.printf("%nAlready split across the halls, so first: %s%n", names(plan.splitGroups()));
    }
    if (!plan.stagedGroups().isEmpty()) {
      out.printf("%nStaged, in several commits: %s%n", names(plan.stagedGroups()));
    }
    if (!plan.throttled().isEmpty()) {
      out.printf("%nThrottled, unless their writes calm down: %s%n", names(plan.throttled()));
    }
    if (plan.groups().isEmpty()) {
      return;
    }
    out.printf(
        "%nGroups of VMs that are declared together or talk: %,d. The largest:%n",
        plan.groups().size());
    for (Group group : plan.groups().stream().limit(MOST_GROUPS_SHOWN).toList()) {
      out.printf(
          "  %4d VMs  %s; %s%n",
          group.vms().size(),
          group.apps().isEmpty() ? names(group.vms()) : "apps " + names(group.apps()),
          group.declared().isEmpty() ? "none declared" : "declared " + names(group.declared()));
    }
  }

  private static void printWaves(List<WaveView> waves, PrintWriter out) {
    if (waves.isEmpty()) {
      return;
    }
    List<String> links =
        waves.stream().flatMap(wave -> wave.concurrency().keySet().stream()).distinct().toList();
    out.printf(
        "%nwave    starts      ends     VMs        GiB  chatter Gbps  moves at once on %s%n",
        String.join(", ", links));
    for (WaveView wave : waves) {
      out.printf(
          "%4d %9s %9s %,7d %,10.0f %13.1f  %s%n",
          wave.number(),
          words(wave.startS()),
          words(wave.endS()),
          wave.moves().size(),
          wave.memoryBytes() / Units.GIB,
          wave.peakChatterBytesPerS() / Units.GBPS,
          links.stream()
              .map(link -> String.valueOf(wave.concurrency().getOrDefault(link, 0)))
              .collect(Collectors.joining(", ")));
    }
  }

  private static String names(List<String> names) {
    String shown = names.stream().limit(MOST_NAMES_SHOWN).collect(Collectors.joining(", "));
    int more = names.size() - MOST_NAMES_SHOWN;
    return more > 0 ? "%s and %,d more".formatted(shown, more) : shown;
  }

  private static String time(@Nullable Double seconds) {
    return seconds == null ? "for ever" : words(seconds);
  }
}
