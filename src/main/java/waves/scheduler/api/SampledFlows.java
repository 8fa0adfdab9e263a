package waves.scheduler.api;

import java.util.List;
import waves.control.flows.SampleQuality;
import waves.site.Flow;

/**
 * What flow samples have shown the present leader.
 *
 * @param flows the likeliest traffic: the samples, weighed against the inventory's traffic data
 */
public record SampledFlows(Coverage coverage, List<Flow> flows) {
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
