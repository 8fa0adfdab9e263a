package waves.control.flows;

import com.google.common.base.Suppliers;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import waves.control.proto.FlowSummary;
import waves.control.proto.Listing;
import waves.planner.SampledTraffic;
import waves.site.Flow;
import waves.site.Site;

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

  TrafficEstimate(Site site, List<Listing> listings, Map<String, FlowSummary> summaries) {
    this.summaries = Collections.unmodifiableMap(summaries);
    result =
        Suppliers.memoize(
            () -> result(site, new Measurement(site.vms(), listings, summaries.values())));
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
