package waves.scheduler.api;

import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import waves.control.flows.SampleQuality;
import waves.control.flows.Samples;
import waves.site.Flow;
import waves.site.Site;
import waves.site.Vm;

/**
 * What flow samples have shown the present leader.
 *
 * @param flows the likeliest traffic: the samples, weighed against the inventory's traffic data
 * @param samples the samples alone; an earlier scheduler gives none
 */
public record SampledFlows(Coverage coverage, List<Flow> flows, @Nullable Samples samples) {
  /** The files, with their own traffic data weighed against the samples, if there are any. */
  public Site appliedTo(Site files) {
    if (coverage.seenShare() == 0) {
      return files;
    }
    Set<String> vms = files.vms().stream().map(Vm::name).collect(Collectors.toSet());
    return files.withTraffic(
        (samples == null ? flows : samples.weighedAgainst(files.traffic()))
            .stream()
                .filter(flow -> vms.contains(flow.from()) && vms.contains(flow.to()))
                .toList());
  }

  /**
   * How much the samples show.
   *
   * @param seenShare about how much of all traffic between VMs is in flows that have been sampled
   * @param watchedVms those on hosts that give samples
   * @param hostsWithoutSamples of those that hold VMs
   */
  public record Coverage(
      double seenShare,
      int vms,
      int watchedVms,
      SampleQuality quality,
      List<String> hostsWithoutSamples,
      List<BadDatagrams> badDatagrams) {}

  /** How many datagrams a host's agent has dropped since it started. */
  public record BadDatagrams(String host, long count) {}
}
