package waves.control.flows;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import java.util.List;
import java.util.Map;

/** For how long the hosts that report every sampled flow have watched each pair of VMs. */
final class Watches {
  private final ListMultimap<String, Map<String, Double>> byVm = ArrayListMultimap.create(16, 1);

  /** From each host's seconds by VM. */
  Watches(List<Map<String, Double>> hosts) {
    hosts.forEach(host -> host.keySet().forEach(vm -> byVm.put(vm, host)));
  }

  static double watchedS(Map<String, Double> host, VmPair pair) {
    return Math.max(host.getOrDefault(pair.from(), 0.0), host.getOrDefault(pair.to(), 0.0));
  }

  double watchedS(VmPair pair) {
    double watchedS = 0;
    for (Map<String, Double> host : byVm.get(pair.from())) {
      watchedS += watchedS(host, pair);
    }
    for (Map<String, Double> host : byVm.get(pair.to())) {
      watchedS += host.containsKey(pair.from()) ? 0 : watchedS(host, pair);
    }
    return watchedS;
  }
}
