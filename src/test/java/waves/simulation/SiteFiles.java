package waves.simulation;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeSet;
import java.util.function.Predicate;
import waves.audit.evidence.Event;
import waves.control.ledger.inventory.Inventories;
import waves.control.proto.GuestState;
import waves.control.proto.Inventory;
import waves.site.Evacuation;
import waves.site.GivenPath;
import waves.site.Host;
import waves.site.Link;
import waves.site.Site;
import waves.site.Vm;

/**
 * The operator's files, which may be stale or wrong. They drop and restore any VM, with its group
 * and limits. They never hide a host that holds guests.
 */
final class SiteFiles {
  /** Files may list them, and they do not exist. */
  static final String GHOST_HOST = "ghost-host";

  static final String GHOST_VM = "ghost-vm";

  private final Set<String> regrouped = new TreeSet<>();
  private final Simulation simulation;
  private final SplittableRandom random;
  private final Map<String, String> lastHosts = new HashMap<>();
  private final Hearsay hearsay;
  private final Set<String> misreported = new HashSet<>();
  private final Set<String> everLeftOut = new HashSet<>();
  private final Set<String> vmsEverLeftOut = new HashSet<>();
  private Site site;
  private int eventsRead;
  private Evacuation halls;

  SiteFiles(Simulation simulation, SplittableRandom random, Hearsay hearsay) {
    this.hearsay = hearsay;
    this.simulation = simulation;
    this.random = random;
    site = simulation.scene.world.site();
    halls = site.evacuation();
  }

  Evacuation halls() {
    return halls;
  }

  /**
   * Files in which one to three VMs have joined another group or a new one, or left theirs. If the
   * cluster takes them, all later files say the same.
   */
  void regroup(Predicate<Inventory> taken) {
    List<String> groups = new ArrayList<>(List.of("", "regrouped"));
    site.vms().stream().map(Vm::affinityGroup).distinct().forEach(groups::add);
    Map<String, String> changes = new HashMap<>();
    for (int left = random.nextInt(3); left >= 0; left--) {
      changes.put(any(site.vms()).name(), any(groups));
    }
    Site before = site;
    site =
        site.withVms(
            site.vms().stream()
                .map(vm -> inGroup(vm, changes.getOrDefault(vm.name(), vm.affinityGroup())))
                .toList());
    if (!taken.test(random.nextBoolean() ? stale() : fresh())) {
      site = before;
    } else {
      noteRegrouped(before, changes.keySet());
      noteRegrouped(site, changes.keySet());
    }
    simulation.operator.files = site;
  }

  private void noteRegrouped(Site grouping, Set<String> changed) {
    Set<String> groups = new HashSet<>();
    grouping.vms().stream()
        .filter(vm -> changed.contains(vm.name()) && !vm.affinityGroup().isEmpty())
        .forEach(vm -> groups.add(vm.affinityGroup()));
    grouping.vms().stream()
        .filter(vm -> groups.contains(vm.affinityGroup()))
        .forEach(vm -> regrouped.add(vm.name()));
  }

  /** The VMs that have joined or left a group, and the mates that they had. */
  Set<String> regrouped() {
    return regrouped;
  }

  private static Vm inGroup(Vm vm, String group) {
    return new Vm(
        vm.name(),
        vm.host(),
        vm.memoryBytes(),
        vm.vcpus(),
        vm.app(),
        group,
        vm.spreadGroup(),
        vm.maxDowntimeS(),
        vm.maxThrottle(),
        vm.dirtyBytesPerS(),
        vm.hotBytes(),
        vm.ips(),
        vm.coldMoveReason(),
        vm.compression(),
        vm.rules(),
        vm.uuid(),
        vm.disks(),
        vm.power());
  }

  /** Files with other target halls. If the cluster takes them, all later files say the same. */
  void retarget(List<String> targets, Predicate<Inventory> taken) {
    giveUpMisreported();
    Evacuation before = halls;
    halls = new Evacuation(site.evacuation().from(), targets, before.withinS(), before.byEpochMs());
    if (!taken.test(random.nextBoolean() ? stale() : rewritten())) {
      halls = before;
    }
  }

  void swapHalls() {
    halls = new Evacuation(halls.to(), halls.from(), halls.withinS(), halls.byEpochMs());
  }

  /**
   * Other halls end the request of a VM that the cluster has been led to take as gone or across.
   */
  void giveUpMisreported() {
    double nowS = simulation.scene.nowS() - 1e-6;
    for (Vm vm : site.vms()) {
      if (vm.affinityGroup().isEmpty() && misreported.contains(vm.name())) {
        var cancel = new Asks.Ask(Event.Action.CANCEL, List.of(vm.name()), 0);
        simulation.scene.record(cancel.at(nowS, nowS, Event.Outcome.UNANSWERED, 0));
      }
    }
  }

  /** Whether a cluster that finds the VM running knows all that there is to know of it. */
  private boolean isPlain(Vm vm) {
    return vm.affinityGroup().isEmpty()
        && vm.spreadGroup().isEmpty()
        && vm.maxDowntimeS() == site.limits().maxDowntimeS()
        && vm.maxThrottle() == site.limits().maxThrottle();
  }

  /** The cluster may have been told, or left to believe, something false of the VM. */
  void noteMisreported(String vm) {
    misreported.add(vm);
  }

  boolean anyMisreported() {
    return !misreported.isEmpty() || !vmsEverLeftOut.isEmpty();
  }

  boolean everLeftOut(String host) {
    return everLeftOut.contains(host);
  }

  /** As they were first written, but for the halls and for VMs that have died or been restarted. */
  Inventory stale() {
    return encode(site.withVms(site.vms().stream().map(this::stale).toList()));
  }

  /** A new export, with each VM where it ran last. */
  Inventory fresh() {
    return encode(site.withVms(site.vms().stream().map(vm -> vm.on(lastHost(vm))).toList()));
  }

  /** A new export, without a host that is off and without the VMs that no longer run. */
  Inventory without(String host) {
    everLeftOut.add(host);
    List<Host> hosts = site.hosts().stream().filter(one -> !one.name().equals(host)).toList();
    List<Vm> vms =
        site.vms().stream()
            .filter(this::anyCopyOf)
            .map(vm -> vm.on(lastHost(vm)))
            .filter(vm -> !vm.host().equals(host))
            .toList();
    return encode(site.withHosts(hosts).withVms(vms));
  }

  /** With hosts, VMs and links that are added, dropped and moved. */
  Inventory rewritten() {
    List<Host> hosts = new ArrayList<>();
    for (Host host : site.hosts()) {
      boolean empty = simulation.halls.host(host.name()).hypervisor.guests().isEmpty();
      if (empty && oneIn(3)) {
        everLeftOut.add(host.name());
      } else {
        hosts.add(host);
      }
    }
    if (hosts.isEmpty() || oneIn(3)) {
      Host like = any(site.hosts());
      hosts.add(new Host(GHOST_HOST, like.hall(), like.rack(), like.memoryBytes(), 8, 1e9));
    }
    List<Link> links = new ArrayList<>(site.links());
    if (site.crossings().size() > 1 && oneIn(4)) {
      links.remove(any(site.crossings()));
    }
    List<String> names = links.stream().map(Link::name).toList();
    List<GivenPath> paths =
        site.paths().stream().filter(path -> names.containsAll(path.links())).toList();
    return encode(site.withLinks(links).withPaths(paths).withHosts(hosts).withVms(vmsOn(hosts)));
  }

  private List<Vm> vmsOn(List<Host> hosts) {
    List<String> names = hosts.stream().map(Host::name).toList();
    boolean fresh = random.nextBoolean();
    List<Vm> vms = new ArrayList<>();
    for (Vm vm : site.vms()) {
      Vm listed = fresh || !names.contains(stale(vm).host()) ? vm.on(lastHost(vm)) : stale(vm);
      boolean runs = anyCopyOf(vm);
      if (!names.contains(listed.host()) || oneIn(runs ? 10 : 2)) {
        misreported.add(vm.name());
      } else if (runs && isPlain(vm) && oneIn(20)) {
        misreported.add(vm.name());
        vms.add(vm.on(any(names)));
        hearsay.misplaced(vm.name(), vms.getLast().host(), simulation.scene.nowS());
      } else {
        vms.add(listed);
      }
    }
    if (oneIn(3)) {
      vms.add(
          new Vm(GHOST_VM, any(names), 1 << 28, 1, "", "", "", 0.3, 0.9, null, null, List.of()));
    }
    return vms;
  }

  private Vm stale(Vm vm) {
    return misreported.contains(vm.name()) ? vm.on(lastHost(vm)) : vm;
  }

  boolean anyCopyOf(Vm vm) {
    return site.hosts().stream().anyMatch(host -> holds(host, vm));
  }

  private boolean holds(Host host, Vm vm) {
    return simulation.halls.host(host.name()).hypervisor.condition(vm.name()) != GuestState.ABSENT;
  }

  String lastHost(Vm vm) {
    List<Event> evidence = simulation.evidence();
    for (; eventsRead < evidence.size(); eventsRead++) {
      if (evidence.get(eventsRead) instanceof Event.Running running) {
        lastHosts.put(running.vm(), running.host());
      }
    }
    return lastHosts.getOrDefault(vm.name(), vm.host());
  }

  private Inventory encode(Site files) {
    Set<String> listed = new HashSet<>();
    files.vms().forEach(vm -> listed.add(vm.name()));
    for (Vm vm : site.vms()) {
      if (!listed.contains(vm.name())) {
        vmsEverLeftOut.add(vm.name());
        hearsay.leftOut(vm.name(), simulation.scene.nowS());
      }
    }
    return Inventories.encode(files.withEvacuation(halls));
  }

  private boolean oneIn(int times) {
    return random.nextInt(times) == 0;
  }

  private <T> T any(List<T> items) {
    return items.get(random.nextInt(items.size()));
  }
}
