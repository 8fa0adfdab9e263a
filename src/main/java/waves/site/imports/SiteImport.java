package waves.site.imports;

import static waves.site.Problems.quote;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import waves.site.BadInput;
import waves.site.Evacuation;
import waves.site.Host;
import waves.site.Limits;
import waves.site.Link;
import waves.site.Problems;
import waves.site.Problems.Place;
import waves.site.Site;
import waves.site.SiteCheck;
import waves.site.Vm;
import waves.site.imports.Export.Guest;
import waves.site.imports.Export.Machine;

/** Joins an export and a layout into a site, and says what it left out. */
public final class SiteImport {
  private static final String SOURCE = "source";
  private static final String DESTINATION = "destination";

  /** Hosts of unknown rack share one, since they might: its uplink is then never overfilled. */
  private static final String UNKNOWN_RACK = "unknown";

  private static final int MOST_NAMED = 10;

  private final Export export;
  private final Layout layout;
  private final Consumer<String> notes;
  private final List<Place> hostPlaces = new ArrayList<>();

  private SiteImport(Export export, Layout layout, Consumer<String> notes) {
    this.export = export;
    this.layout = layout;
    this.notes = notes;
  }

  public static Site of(Export export, Layout layout, Consumer<String> notes) {
    return new SiteImport(export.withUnlistedHosts(), layout, notes).site();
  }

  private Site site() {
    List<Link> links = new ArrayList<>();
    for (double bytesPerS : layout.linkBytesPerS()) {
      links.add(new Link("link-" + (links.size() + 1), SOURCE, DESTINATION, bytesPerS, 0));
    }
    Limits limits = Limits.usual(layout.rackUplinkBytesPerS());
    List<Host> hosts = hosts();
    var evacuation = new Evacuation(SOURCE, DESTINATION, layout.withinS(), null);
    List<Guest> guests = guestsOn(hosts);
    var site = new Site(links, limits, evacuation, hosts, vms(guests, limits), List.of());
    return SiteCheck.require(site, hostPlaces, guests.stream().map(Guest::place).toList());
  }

  private List<Host> hosts() {
    Predicate<Machine> leaving = picked("--from", layout.from());
    Predicate<Machine> receiving = picked("--to", layout.to()).and(leaving.negate());
    List<Host> hosts = new ArrayList<>();
    for (Machine machine : export.hosts()) {
      if (leaving.test(machine) || (receiving.test(machine) && machine.inService())) {
        String rack = layout.racks().getOrDefault(machine.name(), machine.rack());
        hostPlaces.add(machine.place());
        hosts.add(
            new Host(
                machine.name(),
                leaving.test(machine) ? SOURCE : DESTINATION,
                rack.isEmpty() ? UNKNOWN_RACK : rack,
                machine.memoryBytes(),
                machine.cores(),
                layout.hostBytesPerS()));
      }
    }
    if (hosts.stream().noneMatch(host -> host.hall().equals(DESTINATION))) {
      throw new BadInput("no host in service is left to move to. " + choices());
    }
    note(
        "Destinations left out, as down, in maintenance, in quarantine or of unknown size",
        export.hosts().stream()
            .filter(receiving)
            .filter(host -> !host.inService())
            .map(Machine::name));
    note(
        "Hosts taken to share one rack a hall (give --racks)",
        hosts.stream().filter(host -> host.rack().equals(UNKNOWN_RACK)).map(Host::name));
    return hosts;
  }

  private Predicate<Machine> picked(String option, List<String> names) {
    Predicate<Machine> any = _ -> false;
    for (String name : names) {
      Predicate<Machine> picks = Layout.picks(name);
      if (export.hosts().stream().noneMatch(picks)) {
        throw new BadInput(option + " " + quote(name) + " picks no host. " + choices());
      }
      any = any.or(picks);
    }
    return any;
  }

  private String choices() {
    List<String> groups =
        export.hosts().stream()
            .flatMap(host -> host.within().stream())
            .filter(name -> !name.isEmpty())
            .distinct()
            .toList();
    return "The export has the hosts "
        + some(export.hosts().stream().map(Machine::name).toList())
        + (groups.isEmpty() ? "" : ", within " + some(groups))
        + ".";
  }

  private List<Guest> guestsOn(List<Host> hosts) {
    Map<String, String> halls = new LinkedHashMap<>();
    hosts.forEach(host -> halls.put(host.name(), host.hall()));
    note(
        "Running VMs left out, as they name no host",
        export.vms().stream().filter(vm -> vm.live() && vm.host().isEmpty()).map(Guest::name));
    note(
        "VMs left in the source hall, as they are not running",
        export.vms().stream()
            .filter(vm -> !vm.live() && SOURCE.equals(halls.get(vm.host())))
            .map(Guest::name));
    return export.vms().stream().filter(vm -> vm.live() && halls.containsKey(vm.host())).toList();
  }

  private List<Vm> vms(List<Guest> guests, Limits limits) {
    Multiset<String> names = HashMultiset.create(guests.stream().map(Guest::name).toList());
    var together = new Rules(guests.stream().map(Guest::together).toList());
    var apart = new Rules(guests.stream().map(Guest::apart).toList());
    return guests.stream()
        .map(vm ->
            new Vm(
                names.count(vm.name()) > 1 && !vm.name().isEmpty()
                    ? vm.name() + "-" + (vm.id().isEmpty() ? vm.host() : vm.id())
                    : vm.name(),
                vm.host(),
                vm.memoryBytes(),
                vm.vcpus(),
                vm.app(),
                together.group(vm.together()),
                apart.group(vm.apart()),
                limits.maxDowntimeS(),
                limits.maxThrottle(),
                null,
                null,
                vm.ips()))
        .toList();
  }

  private void note(String what, Stream<String> names) {
    List<String> all = names.toList();
    if (!all.isEmpty()) {
      notes.accept(what + ": " + some(all));
    }
  }

  private static String some(List<String> names) {
    String first =
        names.stream().limit(MOST_NAMED).map(Problems::quote).collect(Collectors.joining(", "));
    return names.size() > MOST_NAMED
        ? first + " and " + (names.size() - MOST_NAMED) + " more"
        : first;
  }
}
