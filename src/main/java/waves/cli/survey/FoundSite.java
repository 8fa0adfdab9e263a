package waves.cli.survey;

import com.google.common.base.Splitter;
import com.google.common.primitives.Doubles;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import waves.cli.status.StatusText;
import waves.scheduler.api.FoundHosts;
import waves.scheduler.api.FoundHosts.FoundGuest;
import waves.scheduler.api.FoundHosts.FoundHost;
import waves.site.BadInput;
import waves.site.Dedicated;
import waves.site.Evacuation;
import waves.site.Host;
import waves.site.HostDisks;
import waves.site.Limits;
import waves.site.Link;
import waves.site.Site;
import waves.site.SiteCheck;
import waves.site.Units;
import waves.site.Vm;
import waves.site.VmDisks;
import waves.site.VmRules;

/** Makes a site of what the agents report, and says what it had to assume. */
final class FoundSite {
  private static final String UNKNOWN = "unknown";
  private static final double ASSUMED_PORT_GBPS = 10;
  private static final double ASSUMED_UPLINK_GBPS = 100;

  /** The share of a host's memory that is left to its own kernel and programs. */
  private static final double RESERVE = 1.0 / 16;

  private static final Site NO_RULES =
      new Site(
          List.of(),
          Limits.usual(ASSUMED_UPLINK_GBPS * Units.GBPS),
          Evacuation.NONE,
          List.of(),
          List.of(),
          List.of());

  private FoundSite() {}

  /**
   * Makes the site.
   *
   * @param inForce the cluster's rules, which outrank what is found, or null if it has none yet
   * @param links each written HALL,HALL,GBPS. With none, those in force are kept
   */
  static Site of(
      FoundHosts found, @Nullable Site inForce, List<String> links, Consumer<String> notes) {
    if (found.hosts().isEmpty() && inForce == null) {
      throw new BadInput("No agent has reported its host yet. See `waves join`.");
    }
    Site known = inForce == null ? NO_RULES : inForce;
    Set<String> listed = known.hosts().stream().map(Host::name).collect(Collectors.toSet());
    List<FoundHost> added =
        found.hosts().stream().filter(host -> !listed.contains(host.host())).toList();
    note(added, host -> host.hall().isEmpty(), "No --hall was given to", notes);
    note(added, host -> host.rack().isEmpty(), "No --rack was given to", notes);
    note(
        added,
        host -> host.portBytesPerS() == 0,
        "A port of %.0f Gbps is assumed for".formatted(ASSUMED_PORT_GBPS),
        notes);
    Map<String, Vm> vms = new LinkedHashMap<>();
    known.vms().forEach(vm -> vms.put(vm.name(), vm));
    note(
        found.hosts(),
        host ->
            host.guests().stream()
                .anyMatch(guest -> guest.vcpus() == 0 && !vms.containsKey(guest.vm())),
        "One vCPU is assumed, unless a cloud knows better, for each paused guest of",
        notes);
    boolean hugePages =
        found.hosts().stream().anyMatch(host -> Dedicated.parse(host.dedicated()).hasHugePages());
    Map<String, String> hostByVm = new HashMap<>();
    for (FoundHost host : found.hosts()) {
      for (FoundGuest guest : host.guests()) {
        if (hostByVm.put(guest.vm(), host.host()) instanceof String other) {
          throw new BadInput(
              "Both %s and %s have a guest %s. If it is moving, try again; otherwise rename one."
                  .formatted(other, host.host(), guest.vm()));
        }
        Vm fresh = vm(guest, host, known.limits(), hugePages);
        vms.merge(guest.vm(), fresh, (row, _) -> refreshed(row, fresh, guest.vcpus() > 0));
      }
    }
    Set<String> used = new TreeSet<>();
    vms.values().forEach(vm -> used.addAll(vm.rules().dedicated().amounts().keySet()));
    List<Host> hosts = new ArrayList<>(known.hosts());
    for (FoundHost host : added) {
      hosts.add(host(host).withDedicated(Dedicated.parse(host.dedicated()).offered(used, RESERVE)));
    }
    return SiteCheck.require(
        known
            .withLinks(links.isEmpty() ? known.links() : links(links, hosts))
            .withHosts(hosts)
            .withVms(List.copyOf(vms.values()))
            .withTraffic(
                known.traffic().stream()
                    .filter(flow -> vms.containsKey(flow.from()) && vms.containsKey(flow.to()))
                    .toList()));
  }

  /** The operator's row, with the place, size and state that the VM has now. */
  private static Vm refreshed(Vm row, Vm found, boolean hasVcpus) {
    return row.on(found.host())
        .withMemory(found.memoryBytes())
        .withPower(found.power(), hasVcpus ? found.vcpus() : row.vcpus())
        .withUuid(found.uuid().isEmpty() ? row.uuid() : found.uuid())
        .withGuesses(
            row.dirtyBytesPerS(),
            row.hotBytes() instanceof Long hot
                ? Long.valueOf(Math.min(hot, found.memoryBytes()))
                : null)
        .withDisks(
            found.disks().bytes() > 0 ? row.disks().withBytes(found.disks().bytes()) : row.disks());
  }

  private static Host host(FoundHost host) {
    return new Host(
            host.host(),
            host.hall().isEmpty() ? UNKNOWN : host.hall(),
            host.rack().isEmpty() ? UNKNOWN : host.rack(),
            (long) (Math.floor(4 * host.memoryBytes() * (1 - RESERVE) / Units.GIB) / 4 * Units.GIB),
            host.cores(),
            host.portBytesPerS() > 0 ? host.portBytesPerS() : ASSUMED_PORT_GBPS * Units.GBPS)
        .withDisks(
            host.diskBytes() > 0 ? new HostDisks(host.diskBytes(), null) : HostDisks.UNSTATED);
  }

  private static Vm vm(FoundGuest guest, FoundHost host, Limits limits, boolean hugePages) {
    return new Vm(
            guest.vm(),
            host.host(),
            guest.memoryBytes(),
            Math.max(1, guest.vcpus()),
            "",
            "",
            "",
            limits.maxDowntimeS(),
            limits.maxThrottle(),
            null,
            null,
            List.of())
        .withUuid(guest.uuid())
        .withPower(guest.power())
        .withRules(VmRules.NONE.withDedicated(Dedicated.parse(guest.dedicated()).taken(hugePages)))
        .withDisks(VmDisks.UNSTATED.withBytes(guest.localDiskBytes()));
  }

  private static List<Link> links(List<String> given, List<Host> hosts) {
    Set<String> halls =
        hosts.stream().map(Host::hall).collect(Collectors.toCollection(TreeSet::new));
    List<Link> links = new ArrayList<>();
    for (String link : given) {
      List<String> parts = Splitter.on(',').trimResults().splitToList(link);
      Double gbps = parts.size() == 3 ? Doubles.tryParse(parts.get(2)) : null;
      if (gbps == null || !halls.containsAll(parts.subList(0, 2))) {
        throw new BadInput(
            "--link %s should be HALL,HALL,GBPS. The halls are %s."
                .formatted(link, String.join(", ", halls)));
      }
      links.add(
          new Link("link-" + (links.size() + 1), parts.get(0), parts.get(1), gbps * Units.GBPS, 0));
    }
    return links;
  }

  private static void note(
      List<FoundHost> hosts, Predicate<FoundHost> which, String what, Consumer<String> notes) {
    List<String> names = hosts.stream().filter(which).map(FoundHost::host).toList();
    if (!names.isEmpty()) {
      notes.accept(what + " " + StatusText.names(names) + ".");
    }
  }
}
