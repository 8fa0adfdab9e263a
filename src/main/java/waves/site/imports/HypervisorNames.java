package waves.site.imports;

import com.google.common.collect.Multimap;
import com.google.common.collect.Multimaps;
import com.google.common.net.InetAddresses;
import java.util.Collection;
import java.util.List;
import java.util.Locale;

/**
 * Finds the hypervisor that a compute service's host name stands for. Nova takes the two names from
 * different places, so they may differ in their domain and in letter case.
 */
final class HypervisorNames {
  private final Multimap<String, String> hypervisorsByLabel;
  private final Multimap<String, String> hostsByLabel;

  /** Takes the hypervisors' names, and those of the hosts that servers name. */
  HypervisorNames(List<String> hypervisors, List<String> hosts) {
    hypervisorsByLabel = byLabel(hypervisors);
    hostsByLabel = byLabel(hosts);
  }

  /** Those that the host could be, or its own name if it is none of them. */
  List<String> of(String host) {
    List<String> found = closeTo(host);
    if (found.isEmpty()) {
      // A hypervisor that another host name fits better is another machine.
      Collection<String> namesakes = hostsByLabel.get(label(host));
      found =
          hypervisorsByLabel.get(label(host)).stream()
              .filter(name -> namesakes.stream().noneMatch(other -> closeTo(other).contains(name)))
              .toList();
    }
    return found.isEmpty() ? List.of(host) : found;
  }

  /** The one of the same name, or else those of that name with or without a domain. */
  private List<String> closeTo(String host) {
    Collection<String> namesakes = hypervisorsByLabel.get(label(host));
    List<String> same = namesakes.stream().filter(host::equalsIgnoreCase).toList();
    return same.isEmpty()
        ? namesakes.stream().filter(name -> extend(name, host) || extend(host, name)).toList()
        : same;
  }

  private static boolean extend(String longer, String shorter) {
    return longer.regionMatches(true, 0, shorter + ".", 0, shorter.length() + 1);
  }

  private static Multimap<String, String> byLabel(List<String> names) {
    return Multimaps.index(names.stream().distinct().toList(), HypervisorNames::label);
  }

  private static String label(String host) {
    return InetAddresses.isInetAddress(host)
        ? host
        : host.replaceFirst("\\..*", "").toLowerCase(Locale.ROOT);
  }
}
