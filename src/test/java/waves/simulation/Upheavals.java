package waves.simulation;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import waves.audit.evidence.Event;
import waves.control.ledger.Ledger;
import waves.control.ledger.Tracked;
import waves.control.proto.Attempt;
import waves.control.proto.GuestState;
import waves.control.proto.Outcome;
import waves.site.Host;
import waves.site.Site;
import waves.site.Vm;
import waves.world.Fault;

/** What befalls a hall beside the drawn faults: hosts lose power, and guests come and go. */
final class Upheavals {
  private static final int MOST_HOSTS_OFF = 2;

  private final Simulation simulation;
  private final SplittableRandom random;
  private final SiteFiles files;
  private final Site site;
  private final Hearsay hearsay;
  private final Map<String, Double> bootedAtS = new HashMap<>();
  private final Map<String, Runnable> off = new LinkedHashMap<>();

  Upheavals(Simulation simulation, SplittableRandom random, SiteFiles files, Hearsay hearsay) {
    this.hearsay = hearsay;
    this.simulation = simulation;
    this.random = random;
    this.files = files;
    site = simulation.scene.world.site();
  }

  List<String> hostsOff() {
    return List.copyOf(off.keySet());
  }

  /** Most often of a host that has a move to settle. */
  void cutPower() {
    Ledger ledger = simulation.ledger();
    if (ledger == null || off.size() == MOST_HOSTS_OFF) {
      return;
    }
    List<String> hosts = new ArrayList<>(List.of(any(site.hosts()).name()));
    for (Attempt attempt : ledger.attempts().all()) {
      String owner = ledger.fleet().get(attempt.getVm()).host().name();
      hosts.addAll(List.of(attempt.getDestination(), owner));
    }
    String host = any(hosts);
    if (off.containsKey(host) || host.equals(SiteFiles.GHOST_HOST)) {
      return;
    }
    List<Attempt> incoming =
        ledger.attempts().awaiting(host).stream()
            .filter(attempt -> attempt.getDestination().equals(host))
            .toList();
    List<Vm> guests = site.vms().stream().filter(vm -> files.lastHost(vm).equals(host)).toList();
    // To resume the source's copy of a guest that has run here would lose its work.
    if (incoming.stream().noneMatch(this::ranUnbeknown)) {
      guests.forEach(vm -> noteDeath(ledger, vm));
      simulation.halls.stillborn.addAll(incoming);
      off.put(host, simulation.injector.cutPower(host));
    }
  }

  private boolean ranUnbeknown(Attempt attempt) {
    return attempt.getOutcome() != Outcome.LANDED
        && hypervisor(attempt.getDestination()).condition(attempt.getVm()) == GuestState.RUNNING;
  }

  private void noteDeath(Ledger ledger, Vm vm) {
    files.noteMisreported(vm.name());
    String knownHost = knownHost(ledger, vm);
    Double sinceS = bootedAtS.get(vm.name());
    if (sinceS != null && !knownHost.equals(files.lastHost(vm))) {
      hearsay.diedUnseen(vm.name(), knownHost, sinceS);
    }
  }

  private static String knownHost(Ledger ledger, Vm vm) {
    Tracked known = ledger.fleet().find(vm.name());
    return known == null ? "" : known.host().name();
  }

  void restorePower(String host) {
    Runnable restore = off.remove(host);
    if (restore != null) {
      restore.run();
    }
  }

  /** A tenant shuts down a guest that is at rest, or boots one that no longer runs. */
  void stopOrBootAGuest() {
    Ledger ledger = simulation.ledger();
    Vm vm = any(site.vms());
    if (ledger == null || !ledger.attempts().ofVm(vm.name()).isEmpty()) {
      return;
    }
    Host host = any(site.hosts());
    if (files.anyCopyOf(vm)) {
      noteDeath(ledger, vm);
      hypervisor(files.lastHost(vm)).delete(vm.name());
    } else if (!files.haveHidden(vm)
        && !off.containsKey(host.name())
        && !files.everLeftOut(host.name())) {
      hearsay.bootedElsewhere(vm.name(), files.lastHost(vm), simulation.scene.nowS());
      simulation.scene.record(
          new Event.Created(
              simulation.scene.nowS(), vm.name(), host.name(), vm.memoryBytes(), vm.vcpus(), 0));
      bootedAtS.put(vm.name(), simulation.scene.nowS());
      hearsay.bootedElsewhere(vm.name(), knownHost(ledger, vm), simulation.scene.nowS());
      hypervisor(host.name()).boot(vm);
      simulation.halls.links.runs(vm.name(), host.hall());
    }
  }

  /** Every replica takes a snapshot, and the next leader may have nothing else to start from. */
  void failOverFromASnapshot() {
    simulation.log.replicas.forEach(Replica::takeSnapshot);
    Fault.Kind target = random.nextBoolean() ? Fault.Kind.LEADER : Fault.Kind.ALL_SCHEDULERS;
    simulation.injector.inject(Fault.of(0, Fault.Action.KILL, Fault.Target.of(target), 0.2));
  }

  private Hypervisor hypervisor(String host) {
    return simulation.halls.host(host).hypervisor;
  }

  private <T> T any(List<T> items) {
    return items.get(random.nextInt(items.size()));
  }
}
