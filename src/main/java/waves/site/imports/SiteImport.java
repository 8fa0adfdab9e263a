package waves.site.imports;

import static java.util.stream.Collectors.toSet;
import static waves.site.Problems.quote;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import com.google.common.collect.SetMultimap;
import com.google.common.collect.Sets;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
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
import waves.site.VmRules;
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
  private final ImportLayout layout;
  private final Consumer<String> notes;

  private SiteImport(Export export, ImportLayout layout, Consumer<String> notes) {
    this.export = export;
    this.layout = layout;
    this.notes = notes;
  }

  public static Site of(Export export, ImportLayout layout, Consumer<String> notes) {
    var siteImport = new SiteImport(export.withUnlistedHosts(), layout, notes);
    List<Machine> all = siteImport.export.hosts();
    siteImport.note(
        "Hosts that only their VMs name, and the list of hosts lacks",
        all.stream().skip(export.hosts().size()).map(Machine::name));
    Set<String> names = all.stream().map(Machine::name).collect(toSet());
    siteImport.note(
        "Rows of --racks that name no host of the export",
        layout.racks().keySet().stream().filter(host -> !names.contains(host)).sorted());
    return siteImport.site();
  }

  private Site site() {
    Predicate<Machine> leaving = picked("--from", layout.from());
    Predicate<Machine> receiving = picked("--to", layout.to()).and(leaving.negate());
    List<Machine> sources = export.hosts().stream().filter(leaving).toList();
    List<Machine> offered = export.hosts().stream().filter(receiving).toList();
    List<Machine> inService = offered.stream().filter(Machine::inService).toList();
    List<Machine> destinations = withoutOddRecords(sources, inService);
    if (destinations.isEmpty()) {
      throw new BadInput("no host in service is left to move to. " + choices());
    }
    var problems = new Problems();
    Site site = site(sources, destinations, problems);
    problems.throwIfAny();
    noteOmissions(site, sources, offered);
    return site;
  }

  /**
   * Leaves out each destination whose record, or one of whose guests' records, is odd: its free
   * room is then unknown.
   *
   * @throws BadInput if a record that the move needs is odd
   */
  private List<Machine> withoutOddRecords(List<Machine> sources, List<Machine> destinations) {
    site(sources, destinations, export.problems());
    SetMultimap<Place, String> odd = export.problems().byPlace();
    Map<Place, String> hostByPlace = new HashMap<>();
    export.hosts().forEach(host -> hostByPlace.put(host.place(), host.name()));
    export.vms().forEach(vm -> hostByPlace.put(vm.place(), vm.host()));
    Set<String> oddHosts = odd.keySet().stream().map(hostByPlace::get).collect(toSet());
    List<Machine> sound =
        destinations.stream().filter(host -> !oddHosts.contains(host.name())).toList();
    Set<String> needed =
        Stream.concat(sources.stream(), sound.isEmpty() ? destinations.stream() : Stream.empty())
            .map(Machine::name)
            .collect(toSet());
    var fatal = new Problems();
    List<String> passedOver = new ArrayList<>();
    odd.forEach((place, text) -> {
      String host = hostByPlace.get(place);
      if (host == null || needed.contains(host)) {
        fatal.add(place, text);
      } else {
        passedOver.add(place + ": " + text + "; left out, with its host " + quote(host));
      }
    });
    fatal.throwIfAny();
    passedOver.stream().limit(MOST_NAMED).forEach(notes);
    if (passedOver.size() > MOST_NAMED) {
      notes.accept("and %,d more such problems".formatted(passedOver.size() - MOST_NAMED));
    }
    note(
        "Destinations left out, as an odd record hides their free room",
        destinations.stream().map(Machine::name).filter(oddHosts::contains));
    return sound;
  }

  private Site site(List<Machine> sources, List<Machine> destinations, Problems problems) {
    List<Link> links = new ArrayList<>();
    for (double bytesPerS : layout.linkBytesPerS()) {
      links.add(new Link("link-" + (links.size() + 1), SOURCE, DESTINATION, bytesPerS, 0));
    }
    Set<Machine> leaving = Set.copyOf(sources);
    Set<Machine> chosen = Sets.union(leaving, Set.copyOf(destinations));
    List<Machine> machines = export.hosts().stream().filter(chosen::contains).toList();
    List<Guest> guests = guestsOn(machines).filter(Guest::live).toList();
    Limits limits = Limits.usual(layout.rackUplinkBytesPerS());
    Set<String> offered =
        destinations.stream().flatMap(host -> host.labels().stream()).collect(toSet());
    List<Vm> vms = vms(guests, limits, offered);
    Set<String> needed = vms.stream().flatMap(vm -> vm.rules().needs().stream()).collect(toSet());
    List<Host> hosts =
        machines.stream()
            .map(machine ->
                host(machine, leaving.contains(machine) ? SOURCE : DESTINATION)
                    .withLabels(machine.labels().stream().filter(needed::contains).toList()))
            .toList();
    var evacuation = new Evacuation(SOURCE, DESTINATION, layout.withinS(), null);
    var site = new Site(links, limits, evacuation, hosts, vms, List.of());
    SiteCheck.report(
        site,
        machines.stream().map(Machine::place).toList(),
        guests.stream().map(Guest::place).toList(),
        problems);
    return site;
  }

  private Host host(Machine machine, String hall) {
    String rack = layout.racks().getOrDefault(machine.name(), machine.rack());
    return new Host(
        machine.name(),
        hall,
        rack.isEmpty() ? UNKNOWN_RACK : rack,
        machine.memoryBytes(),
        machine.cores(),
        layout.hostBytesPerS());
  }

  private void noteOmissions(Site site, List<Machine> sources, List<Machine> offered) {
    note(
        "Destinations left out, as down, in maintenance, in quarantine or of unknown size",
        offered.stream().filter(host -> !host.inService()).map(Machine::name));
    note(
        "Hosts taken to share one rack a hall (give --racks)",
        site.hosts().stream().filter(host -> host.rack().equals(UNKNOWN_RACK)).map(Host::name));
    note(
        "Running VMs left out, as they name no host",
        export.vms().stream().filter(vm -> vm.live() && vm.host().isEmpty()).map(Guest::name));
    note(
        "VMs left in the source hall, as they are not running",
        guestsOn(sources).filter(vm -> !vm.live()).map(Guest::name));
    Set<String> labels =
        site.hosts().stream()
            .filter(host -> host.hall().equals(DESTINATION))
            .flatMap(host -> host.labels().stream())
            .collect(toSet());
    note(
        "Needs that no destination is known to meet (add them to labels in hosts.csv where one"
            + " does)",
        site.moving().stream()
            .flatMap(vm -> vm.rules().needs().stream())
            .distinct()
            .filter(need -> !labels.contains(need)));
    note(
        "VMs that need a cold move (see cold_move_reason in vms.csv)",
        guestsOn(sources).filter(vm -> vm.live() && !vm.coldMove().isEmpty()).map(Guest::name));
  }

  private Predicate<Machine> picked(String option, List<String> names) {
    Predicate<Machine> any = _ -> false;
    for (String name : names) {
      Predicate<Machine> picks = ImportLayout.picks(name);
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

  private Stream<Guest> guestsOn(List<Machine> hosts) {
    Set<String> names = hosts.stream().map(Machine::name).collect(toSet());
    return export.vms().stream().filter(vm -> names.contains(vm.host()));
  }

  private List<Vm> vms(List<Guest> guests, Limits limits, Set<String> offered) {
    var softly = new ImportedRules(guests.stream().map(Guest::softlyApart).toList());
    Multiset<String> names = HashMultiset.create(guests.stream().map(Guest::name).toList());
    var together = new ImportedRules(guests.stream().map(Guest::together).toList());
    var apart = new ImportedRules(guests.stream().map(Guest::apart).toList());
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
                    vm.ips())
                .withColdMoveReason(vm.coldMove())
                .withRules(
                    VmRules.NONE.withPlacement(
                        needs(vm, offered), false, softly.group(vm.softlyApart()))))
        .toList();
  }

  /** Where no destination is in its zone, to leave the zone is what the operator is asking for. */
  private static List<String> needs(Guest vm, Set<String> offered) {
    return Stream.concat(vm.needs().stream(), Stream.of(vm.zone()).filter(offered::contains))
        .toList();
  }

  private void note(String what, Stream<String> names) {
    List<String> all = names.toList();
    if (!all.isEmpty()) {
      notes.accept(what + ": " + some(all));
    }
  }

  static String some(List<String> names) {
    String first =
        names.stream().limit(MOST_NAMED).map(Problems::quote).collect(Collectors.joining(", "));
    return names.size() > MOST_NAMED
        ? first + " and " + (names.size() - MOST_NAMED) + " more"
        : first;
  }
}
