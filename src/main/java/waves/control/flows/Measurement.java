package waves.control.flows;

import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import waves.control.flows.Samples.SeenFlow;
import waves.control.proto.FlowSummary;
import waves.control.proto.Listing;
import waves.control.proto.SampledFlow;
import waves.site.Vm;

/**
 * The traffic between VMs by the samples alone. The switches at a flow's two ends sample it apart,
 * so its rate is all its bytes over all the time for which either has watched it.
 */
final class Measurement {
  /** Fewer samples than this are one sample, faded or not. */
  private static final double LONE = 1.5;

  private static final double PRECISE = 300;

  private static final class Tally {
    double bytes;
    double samples;
    double watchedS;
    @Nullable HostFlows lastHost;
  }

  private final Map<VmPair, Tally> tallies = new LinkedHashMap<>();
  private final List<Map<String, Double>> completeHosts = new ArrayList<>();
  private double matchedBytes;
  private double foreignBytes;
  private double ambiguousBytes;
  private double samples;

  Measurement(List<Vm> inventory, Collection<Listing> listings, Collection<FlowSummary> summaries) {
    List<HostFlows> hosts = summaries.stream().map(HostFlows::new).toList();
    var matcher = new EndMatcher(inventory, listings, hosts);
    for (HostFlows host : hosts) {
      if (host.isComplete()) {
        completeHosts.add(host.watchedS());
      }
      for (SampledFlow flow : host.flows()) {
        FlowKey key = FlowKey.of(flow);
        if (matcher.match(key, host) instanceof VmPair pair) {
          add(pair, flow, host);
        } else if (!matcher.knowsBothEnds(key)) {
          foreignBytes += flow.getBytes();
        } else if (matcher.isOfGuest(key, host)) {
          ambiguousBytes += flow.getBytes();
        }
      }
    }
    var watches = new Watches(completeHosts);
    tallies.forEach((pair, tally) -> tally.watchedS += watches.watchedS(pair));
  }

  private void add(VmPair pair, SampledFlow flow, HostFlows host) {
    double watchedS = host.watchedS(pair);
    if (watchedS == 0 || pair.from().equals(pair.to())) {
      return;
    }
    Tally tally = tallies.computeIfAbsent(pair, _ -> new Tally());
    // A new flow counts as if it had run for all the time that its guest was watched.
    double runningS = flow.getRunningS() > 0 ? Math.min(watchedS, flow.getRunningS()) : watchedS;
    tally.bytes += flow.getBytes() * watchedS / runningS;
    tally.samples += flow.getSamples();
    tally.watchedS += host.isComplete() || host.equals(tally.lastHost) ? 0 : watchedS;
    tally.lastHost = host;
    matchedBytes += flow.getBytes();
    samples += flow.getSamples();
  }

  Samples samples() {
    List<SeenFlow> seen = new ArrayList<>(tallies.size());
    tallies.forEach((pair, tally) ->
        seen.add(
            new SeenFlow(pair.from(), pair.to(), tally.bytes / tally.watchedS, tally.watchedS)));
    return new Samples(samples > 0 ? matchedBytes / samples : 0, seen, completeHosts);
  }

  /** Flows that no sample has caught carry about as much as those that just one has. */
  double unseenBytesPerS() {
    return tallies.values().stream()
        .filter(tally -> tally.samples < LONE)
        .mapToDouble(tally -> tally.bytes / tally.watchedS)
        .sum();
  }

  SampleQuality quality() {
    double all = matchedBytes + foreignBytes + ambiguousBytes;
    double bytes = 0;
    double lone = 0;
    double precise = 0;
    for (Tally tally : tallies.values()) {
      bytes += tally.bytes;
      lone += tally.samples < LONE ? tally.bytes : 0;
      precise += tally.samples >= PRECISE ? tally.bytes : 0;
    }
    return new SampleQuality(
        bytes > 0 ? 1 - lone / bytes : 0,
        bytes > 0 ? precise / bytes : 0,
        all > 0 ? foreignBytes / all : 0,
        all > 0 ? ambiguousBytes / all : 0);
  }
}
