package waves.control.flows;

import static java.util.stream.Collectors.toSet;

import com.google.common.base.Suppliers;
import com.google.common.collect.Maps;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;
import waves.control.proto.FlowSummary;
import waves.control.proto.Listing;
import waves.planner.links.SampledTraffic;
import waves.site.Flow;
import waves.site.Host;
import waves.site.Site;
import waves.site.Vm;

/** What the hosts' summaries of one moment add up to. It is worked out when it is first asked. */
public final class TrafficEstimate implements SampledTraffic {
  private record Result(
      Samples samples,
      List<Flow> measured,
      List<Flow> likely,
      double unseenBytesPerSAVm,
      SampleQuality quality) {}

  private final Map<String, FlowSummary> summaries;
  private final Supplier<Result> result;
  private final Supplier<Boolean> coversTheHall;

  TrafficEstimate(
      Site site,
      Set<String> halls,
      Map<String, Listing> listings,
      Map<String, FlowSummary> summaries) {
    this.summaries = Collections.unmodifiableMap(summaries);
    result =
        Suppliers.memoize(() -> {
          Site part = halls.isEmpty() ? site : site.around(halls);
          Set<String> others =
              site.hosts().stream()
                  .filter(host -> !halls.isEmpty() && !halls.contains(host.hall()))
                  .map(Host::name)
                  .collect(toSet());
          return result(
              part,
              new Measurement(
                  part.vms(),
                  Maps.filterKeys(listings, host -> !others.contains(host)).values(),
                  Maps.filterKeys(summaries, host -> !others.contains(host)).values()));
        });
    coversTheHall = Suppliers.memoize(() -> covers(site, summaries.keySet()));
  }

  private static boolean covers(Site site, Set<String> sampledHosts) {
    Set<String> used = site.vms().stream().map(Vm::host).collect(toSet());
    return site.hosts().stream()
        .filter(host -> !site.hasEvacuation() || host.hall().equals(site.evacuation().from()))
        .filter(host -> used.contains(host.name()))
        .allMatch(host -> sampledHosts.contains(host.name()));
  }

  private static Result result(Site site, Measurement measurement) {
    Samples samples = measurement.samples();
    double unseen = measurement.unseenBytesPerS() / Math.max(1, site.vms().size());
    return new Result(
        samples,
        samples.flows(),
        samples.weighedAgainst(site.traffic()),
        unseen,
        measurement.quality());
  }

  @Override
  public List<Flow> measured() {
    return result.get().measured;
  }

  @Override
  public List<Flow> likely() {
    return result.get().likely;
  }

  @Override
  public double unseenBytesPerSAVm() {
    return result.get().unseenBytesPerSAVm;
  }

  @Override
  public boolean coversTheHall() {
    return coversTheHall.get();
  }

  public Samples samples() {
    return result.get().samples;
  }

  public SampleQuality quality() {
    return result.get().quality;
  }

  /** By host, for those whose agents have had a datagram. */
  public Map<String, FlowSummary> summaries() {
    return summaries;
  }
}
