package waves.cli.survey;

import static waves.site.Units.GBPS;

import java.io.IOException;
import java.io.PrintWriter;
import java.time.Duration;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import waves.cli.common.ProgressLine;
import waves.cli.status.StatusText;
import waves.control.flows.SampleQuality;
import waves.planner.assessment.Assessment;
import waves.scheduler.api.ApiClient;
import waves.scheduler.api.SampledFlows;
import waves.scheduler.api.SampledFlows.Coverage;
import waves.site.Flow;
import waves.site.Site;
import waves.site.Vm;

/**
 * What a survey has learnt of who talks to whom.
 *
 * @param foundGroups the busiest first
 */
record TrafficSurvey(Coverage coverage, List<FoundGroup> foundGroups) {
  private static final Duration PERIOD = Duration.ofSeconds(3);
  private static final double PRECISE_SHARE = 0.99;

  /** With no flow sampled in this time, none is coming. */
  private static final double QUIET_S = 40;

  private static final int MOST_GROUPS_SHOWN = 5;

  /** VMs that talk mostly to each other, and that no one declared group holds. */
  record FoundGroup(List<String> vms, List<String> apps, double bytesPerS) {}

  /** Waits until nearly all traffic is in flows whose rates are precise, or for this long. */
  static SampledFlows precise(ApiClient client, double longestS)
      throws IOException, InterruptedException {
    long began = System.nanoTime();
    try (ProgressLine progress = new ProgressLine()) {
      while (true) {
        SampledFlows now = client.traffic();
        SampleQuality quality = now.coverage().quality();
        double waitedS = (System.nanoTime() - began) / 1e9;
        if (quality.preciseShare() >= PRECISE_SHARE
            || waitedS >= (quality.seenShare() > 0 ? longestS : Math.min(longestS, QUIET_S))) {
          return now;
        }
        progress.update(
            Math.max(quality.preciseShare(), waitedS / longestS),
            "%.0f%% of the traffic measured precisely".formatted(100 * quality.preciseShare()));
        Thread.sleep(PERIOD);
      }
    }
  }

  /** The plan is that of the site with the sampled flows. */
  static TrafficSurvey of(SampledFlows sampled, Site site, Assessment plan) {
    List<Assessment.Group> groups = sampled.coverage().watchedVms() > 0 ? plan.groups() : List.of();
    Map<String, Integer> groupOf = new HashMap<>();
    for (int group = 0; group < groups.size(); group++) {
      for (String vm : groups.get(group).vms()) {
        groupOf.put(vm, group);
      }
    }
    double[] inside = new double[groups.size()];
    for (Flow flow : sampled.flows()) {
      if (groupOf.get(flow.from()) instanceof Integer group
          && group.equals(groupOf.get(flow.to()))) {
        inside[group] += flow.bytesPerS();
      }
    }
    boolean[] undeclared = new boolean[groups.size()];
    for (Vm vm : site.vms()) {
      if (groupOf.get(vm.name()) instanceof Integer group) {
        undeclared[group] |= !groups.get(group).declared().equals(List.of(vm.affinityGroup()));
      }
    }
    return new TrafficSurvey(
        sampled.coverage(),
        IntStream.range(0, groups.size())
            .filter(group -> undeclared[group] && inside[group] > 0)
            .mapToObj(group ->
                new FoundGroup(groups.get(group).vms(), groups.get(group).apps(), inside[group]))
            .sorted(Comparator.comparingDouble(group -> -group.bytesPerS))
            .toList());
  }

  void print(PrintWriter out) {
    if (coverage.watchedVms() == 0) {
      out.println(
          "No host gives flow samples, so only traffic.csv and app labels order the moves.");
    } else {
      printCoverage(out);
    }
    if (!coverage.badDatagrams().isEmpty()) {
      List<String> hosts =
          coverage.badDatagrams().stream()
              .map(bad -> "%s (%,d)".formatted(bad.host(), bad.count()))
              .toList();
      out.println("Bad sFlow datagrams were dropped on: " + StatusText.names(hosts));
    }
    if (!foundGroups.isEmpty()) {
      out.printf("Groups that talk but are not declared: %,d. The busiest:%n", foundGroups.size());
    }
    for (FoundGroup group : foundGroups.stream().limit(MOST_GROUPS_SHOWN).toList()) {
      out.printf(
          "  %4d VMs %7.2f Gbps  %s%n",
          group.vms.size(),
          group.bytesPerS / GBPS,
          group.apps.isEmpty()
              ? StatusText.names(group.vms)
              : "apps " + StatusText.names(group.apps));
    }
  }

  private void printCoverage(PrintWriter out) {
    SampleQuality quality = coverage.quality();
    out.printf(
        "Flow samples watch %,d of %,d VMs, and have seen about %.0f%% of the traffic between"
            + " VMs.%n",
        coverage.watchedVms(), coverage.vms(), 100 * coverage.seenShare());
    if (quality.foreignShare() + quality.ambiguousShare() > 0) {
      out.printf(
          "Of the sampled traffic, %.1f%% has an address that no VM has (see ips in vms.csv), and"
              + " %.1f%% could be any of several VMs'.%n",
          100 * quality.foreignShare(), 100 * quality.ambiguousShare());
    }
    if (!coverage.hostsWithoutSamples().isEmpty()) {
      out.println("No flow samples from: " + StatusText.names(coverage.hostsWithoutSamples()));
    }
  }
}
