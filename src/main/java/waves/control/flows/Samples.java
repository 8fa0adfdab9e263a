package waves.control.flows;

import java.util.List;
import java.util.Map;
import waves.site.Flow;

/**
 * What the samples alone say, and how surely: enough to weigh any traffic data against them.
 *
 * @param bytesASample the traffic that one sample stands for; 0 if none has been matched
 * @param seen the flows that have a sample
 * @param watchedS for each host that reports every flow that it samples, for how long it has
 *     watched each of its VMs
 */
public record Samples(
    double bytesASample, List<SeenFlow> seen, List<Map<String, Double>> watchedS) {
  public static final Samples NONE = new Samples(0, List.of(), List.of());

  /**
   * A flow with a sample.
   *
   * @param watchedS for how long its packets had their chance to be sampled and reported
   */
  public record SeenFlow(String from, String to, double bytesPerS, double watchedS) {}

  List<Flow> flows() {
    return seen.stream().map(flow -> new Flow(flow.from, flow.to, flow.bytesPerS)).toList();
  }

  /** The likeliest traffic. With no sample matched, nothing speaks against the data. */
  public List<Flow> weighedAgainst(List<Flow> data) {
    if (bytesASample == 0) {
      return data;
    }
    return data.isEmpty() ? flows() : new Blend(data, this).flows();
  }
}
