package waves.site.imports;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import waves.site.Problems;
import waves.site.Problems.Place;
import waves.site.Units;

/**
 * What a virtualisation system knows of its hosts and VMs, whichever system it is.
 *
 * @param problems what is wrong with its records, which matters only if the move needs them
 */
public record Export(List<Machine> hosts, List<Guest> vms, Problems problems) {

  /**
   * A host.
   *
   * @param within its cluster, data centre or zones, by which the operator may pick it
   * @param rack empty if the system does not know
   * @param inService whether it may be given VMs
   * @param labels its CPU modes, zone and aggregates' properties
   */
  public record Machine(
      Place place,
      String name,
      List<String> within,
      String rack,
      long memoryBytes,
      double cores,
      boolean inService,
      List<String> labels) {}

  /**
   * A VM.
   *
   * @param id tells apart VMs of one name
   * @param within as for its host
   * @param live whether it has memory on a host
   * @param together the rules that keep it with other VMs
   * @param apart the rules that keep it from other VMs
   * @param coldMove why it cannot be moved while it runs, or empty
   * @param softlyApart the rules that keep it from other VMs as far as there is room
   * @param needs the labels without which it cannot run
   * @param zone a label that it keeps to if any destination has it, or empty
   */
  public record Guest(
      Place place,
      String name,
      String id,
      String host,
      List<String> within,
      boolean live,
      long memoryBytes,
      double vcpus,
      String app,
      List<String> together,
      List<String> apart,
      List<String> ips,
      String coldMove,
      List<String> softlyApart,
      List<String> needs,
      String zone) {}

  /** The text as one word of {@code labels} or {@code needs}. */
  static String label(String text) {
    return text.strip().replaceAll("[\\s\\p{Z},;|]+", "_");
  }

  /**
   * Adds the hosts that only their VMs name, so that those VMs are not left behind. Such a host is
   * taken to be just large enough for them, and is given no others.
   */
  Export withUnlistedHosts() {
    Map<String, List<Guest>> unlisted = new LinkedHashMap<>();
    vms.forEach(vm -> unlisted.computeIfAbsent(vm.host(), _ -> new ArrayList<>()).add(vm));
    hosts.forEach(host -> unlisted.remove(host.name()));
    unlisted.remove("");
    List<Machine> all = new ArrayList<>(hosts);
    unlisted.forEach((name, guests) -> {
      long memoryBytes =
          Math.max((long) Units.GIB, guests.stream().mapToLong(Guest::memoryBytes).sum());
      double cores = Math.max(1, guests.stream().mapToDouble(Guest::vcpus).sum());
      Guest first = guests.getFirst();
      all.add(
          new Machine(
              first.place(), name, first.within(), "", memoryBytes, cores, false, List.of()));
    });
    return new Export(all, vms, problems);
  }
}
