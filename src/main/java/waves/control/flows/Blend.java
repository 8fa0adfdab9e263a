package waves.control.flows;

import com.google.common.collect.Maps;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import waves.control.flows.Samples.SeenFlow;
import waves.site.Flow;

/**
 * Weighs samples against the operator's traffic data. The samples show how far that data is off as
 * a whole, in scale and in scatter. Each listed rate then gives way to the measured one as far as
 * its error exceeds the samples' own. So true data stays as it is, and wrong data is gone in
 * seconds.
 */
final class Blend {
  /** A difference counts against the data only beyond so many standard errors. */
  private static final double STANDARD_ERRORS = 4;

  /** A listed flow, and its samples, in units of one sample. */
  private record Check(
      VmPair pair,
      double listedBytesPerS,
      double measuredBytesPerS,
      double expected,
      double seen) {}

  private final Samples measured;
  private final Map<VmPair, Double> listed = new LinkedHashMap<>();
  private final List<Check> checks = new ArrayList<>();

  Blend(List<Flow> data, Samples measured) {
    this.measured = measured;
    data.forEach(
        flow -> listed.merge(new VmPair(flow.from(), flow.to()), flow.bytesPerS(), Double::sum));
    var watches = new Watches(measured.watchedS());
    Map<VmPair, SeenFlow> seen =
        Maps.uniqueIndex(measured.seen(), flow -> new VmPair(flow.from(), flow.to()));
    listed.forEach((pair, bytesPerS) -> {
      SeenFlow flow = seen.get(pair);
      double perRate =
          (flow == null ? watches.watchedS(pair) : flow.watchedS()) / measured.bytesASample();
      double measuredBytesPerS = flow == null ? 0 : flow.bytesPerS();
      checks.add(
          new Check(
              pair,
              bytesPerS,
              measuredBytesPerS,
              perRate * bytesPerS,
              perRate * measuredBytesPerS));
    });
  }

  List<Flow> flows() {
    double scale = scale();
    double scatter = scatter(scale);
    List<Flow> flows = new ArrayList<>();
    for (Check check : checks) {
      double expected = scale * check.expected;
      double miss = check.seen - expected;
      double variance = differs(check.seen, expected) ? miss * miss : scatter * expected * expected;
      double trust = variance > 0 ? variance / (variance + expected) : 0;
      double bytesPerS =
          trust * check.measuredBytesPerS + (1 - trust) * scale * check.listedBytesPerS;
      if (bytesPerS > 0) {
        flows.add(new Flow(check.pair.from(), check.pair.to(), bytesPerS));
      }
    }
    for (Flow flow : measured.flows()) {
      if (!listed.containsKey(new VmPair(flow.from(), flow.to()))) {
        flows.add(flow);
      }
    }
    return flows;
  }

  /**
   * The listed flows' traffic over what the data says. One that has soared says nothing of others.
   */
  private double scale() {
    List<Check> fair =
        checks.stream().filter(c -> c.seen < c.expected || !differs(c.seen, c.expected)).toList();
    double expected = fair.stream().mapToDouble(Check::expected).sum();
    double seen = fair.stream().mapToDouble(Check::seen).sum();
    return differs(seen, expected) && expected > 0 ? seen / expected : 1;
  }

  /** The root of a count has a standard error of a half, and with 1 added that holds near 0 too. */
  private static boolean differs(double seen, double expected) {
    return Math.abs(Math.sqrt(seen + 1) - Math.sqrt(expected + 1)) > STANDARD_ERRORS / 2;
  }

  /** The variance of a flow's true rate about its scaled one, over the square of that. */
  private double scatter(double scale) {
    double excess = 0;
    double squares = 0;
    for (Check check : checks) {
      double expected = scale * check.expected;
      excess += (check.seen - expected) * (check.seen - expected) - check.seen;
      squares += expected * expected;
    }
    return squares > 0 && excess > STANDARD_ERRORS * Math.sqrt(2 * squares) ? excess / squares : 0;
  }
}
