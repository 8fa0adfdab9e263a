package waves.control.flows;

import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import waves.control.proto.FlowSummary;
import waves.control.proto.SampledFlow;
import waves.control.proto.WatchedGuest;

/** One host's summary, without whatever in it makes no sense. */
final class HostFlows {
  private final FlowSummary summary;
  private final Map<String, Double> watchedS = new HashMap<>();

  HostFlows(FlowSummary summary) {
    this.summary = summary;
    for (WatchedGuest guest : summary.getGuestsList()) {
      if (isPositive(guest.getWatchedS())) {
        watchedS.put(guest.getVm(), (double) guest.getWatchedS());
      }
    }
  }

  private static boolean isPositive(float number) {
    return number > 0 && Float.isFinite(number);
  }

  List<SampledFlow> flows() {
    return summary.getFlowsList().stream()
        .filter(flow -> isPositive(flow.getBytes()) && isPositive(flow.getSamples()))
        .toList();
  }

  /** For how long it has sampled each guest's packets. */
  Map<String, Double> watchedS() {
    return Collections.unmodifiableMap(watchedS);
  }

  /** For how long it has sampled the VM's packets; 0 for another host's. */
  double watchedS(String vm) {
    return watchedS.getOrDefault(vm, 0.0);
  }

  double watchedS(VmPair pair) {
    return Watches.watchedS(watchedS, pair);
  }

  /** Whether it lists every flow that it has a sample of. */
  boolean isComplete() {
    return !summary.getTruncated();
  }
}
