package waves.report;

import static java.util.stream.Collectors.groupingBy;

import com.fasterxml.jackson.annotation.JsonEnumDefaultValue;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import waves.site.Host;
import waves.site.Site;

/**
 * One rack of a hall that is being emptied. Several halls may have a rack of its name.
 *
 * @param vms how many it held at the start
 * @param left how many it holds now, or will at the end of a plan
 * @param emptyS when the last of them left, which may be before the start; null while any is there
 * @param silent its hosts that do not answer
 * @param reasons what keeps a cluster from calling it safe, or else the word that this rests on
 */
public record Rack(
    String hall,
    String rack,
    RackState state,
    List<String> hosts,
    int vms,
    int left,
    @Nullable Double emptyS,
    List<String> silent,
    List<String> reasons) {

  /** Only a cluster's own hypervisors can call a rack safe to power off. */
  public enum RackState {
    SAFE,
    /** Empty at the end of a plan or a rehearsal. */
    EMPTY,
    /** No VM is known to be there, but a host does not answer or a VM was never seen. */
    @JsonEnumDefaultValue
    UNKNOWN,
    /** Empty, but something that was already asked for may yet put a guest there. */
    RESERVED,
    OCCUPIED
  }

  /** The racks at the end of a plan or a rehearsal. */
  public static List<Rack> atEnd(Site site, List<VmRow> vms) {
    Map<String, List<String>> hostsByRack = new TreeMap<>();
    for (Host host : site.hosts()) {
      if (host.hall().equals(site.evacuation().from())) {
        hostsByRack.computeIfAbsent(host.rack(), _ -> new ArrayList<>()).add(host.name());
      }
    }
    Map<String, List<VmRow>> byHome = byHome(vms);
    List<Rack> racks = new ArrayList<>();
    hostsByRack.forEach((rack, hosts) -> {
      List<VmRow> own = own(hosts, byHome);
      int left = (int) own.stream().filter(vm -> Double.isInfinite(vm.leftS())).count();
      RackState state = left == 0 ? RackState.EMPTY : RackState.OCCUPIED;
      racks.add(
          of(site.evacuation().from(), rack, state, hosts, byHome, left, List.of(), List.of()));
    });
    return racks;
  }

  /** VMs by the host that they started on. */
  public static Map<String, List<VmRow>> byHome(List<VmRow> vms) {
    return vms.stream().collect(groupingBy(VmRow::from));
  }

  /** A rack, with its past taken from the VMs that started on its hosts. */
  public static Rack of(
      String hall,
      String rack,
      RackState state,
      List<String> hosts,
      Map<String, List<VmRow>> byHome,
      int left,
      List<String> silent,
      List<String> reasons) {
    List<VmRow> own = own(hosts, byHome);
    double lastS = own.stream().mapToDouble(VmRow::leftS).filter(Double::isFinite).max().orElse(0);
    Double emptyS = state == RackState.SAFE || state == RackState.EMPTY ? lastS : null;
    return new Rack(
        hall, rack, state, hosts, Math.max(own.size(), left), left, emptyS, silent, reasons);
  }

  private static List<VmRow> own(List<String> hosts, Map<String, List<VmRow>> byHome) {
    return hosts.stream().flatMap(host -> byHome.getOrDefault(host, List.of()).stream()).toList();
  }
}
