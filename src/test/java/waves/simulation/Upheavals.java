package waves.simulation;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import org.jspecify.annotations.Nullable;
import waves.audit.evidence.Event;
import waves.control.host.Holding;
import waves.control.leader.LeaderView;
import waves.control.ledger.Ledger;
import waves.control.ledger.rows.VmState;
import waves.control.proto.Attempt;
import waves.control.proto.GuestState;
import waves.control.proto.Outcome;
import waves.control.proto.Step;
import waves.control.replica.SchedulerCore;
import waves.site.Host;
import waves.site.Site;
import waves.site.Vm;
import waves.world.Fault;

/** What befalls a hall beside the drawn faults: hosts lose power, and guests come and go. */
final class Upheavals {
  private static final int MOST_HOSTS_OFF = 2;
  private static final double REJOIN_S = 3;

  private final Simulation simulation;
  private final SplittableRandom random;
  private final SiteFiles files;
  private final Site site;
  private final Hearsay hearsay;
  private final Map<String, Double> bootedAtS = new HashMap<>();
  private final Map<String, Runnable> off = new LinkedHashMap<>();

  /** Their guests ran at the destination, and died there before the log knew of it. */
  private final List<Attempt> diedUnheard = new ArrayList<>();

  /** For each attempt, the life of its destination's agent at the switchover's first step. */
  private final Map<Long, Integer> firstLives = new HashMap<>();

  /** The VMs that churn creates or deletes. Nobody boots those again. */
  private final Set<String> churned = new HashSet<>();

  private boolean cutsAtResume;
  private boolean over;

  Upheavals(Simulation simulation, SplittableRandom random, SiteFiles files, Hearsay hearsay) {
    this.hearsay = hearsay;
    this.simulation = simulation;
    this.random = random;
    this.files = files;
    site = simulation.scene.world.site();
    simulation.halls.watchSteps(this::reached);

    simulation.scene.world.script().churn().forEach(churn -> churned.add(churn.vm()));
    churned.forEach(files::noteMisreported);
    simulation.scene.agenda.every(1, this::tendRefusedCopies);
  }

  List<String> hostsOff() {
    return List.copyOf(off.keySet());
  }

  /** Most often of a host that has a move to settle. */
  void cutPower() {
    Ledger ledger = simulation.ledger();
    if (ledger == null) {
      return;
    }
    List<String> hosts = new ArrayList<>(List.of(any(site.hosts()).name()));
    for (Attempt attempt : ledger.attempts().all()) {
      String owner = ledger.fleet().get(attempt.getVm()).host().name();
      hosts.addAll(List.of(attempt.getDestination(), owner));
    }
    cutPower(any(hosts));
  }

  /** Of the next destination to resume a guest, before or just after its report of that. */
  void cutPowerAtNextResume() {
    cutsAtResume = true;
  }

  private void reached(Fault.Step step, Attempt attempt) {
    firstLives.putIfAbsent(attempt.getId(), destinationLife(attempt));
    if (step == Fault.Step.RESUME && cutsAtResume) {
      cutsAtResume = false;
      simulation.scene.agenda.after(
          random.nextDouble(2 * Delays.COMMAND_S),
          () -> {
            if (!over) {
              cutPower(attempt.getDestination());
            }
          });
    }
  }

  private void cutPower(String host) {
    Ledger ledger = simulation.ledger();
    if (ledger == null
        || off.size() == MOST_HOSTS_OFF
        || off.containsKey(host)
        || host.equals(SiteFiles.GHOST_HOST)) {
      return;
    }
    List<Attempt> incoming =
        ledger.attempts().awaiting(host).stream()
            .filter(attempt -> attempt.getDestination().equals(host))
            .toList();
    List<Vm> guests = site.vms().stream().filter(vm -> files.lastHost(vm).equals(host)).toList();
    guests.forEach(vm -> noteDeath(ledger, vm));
    for (Attempt attempt : incoming) {
      if (hypervisor(host).holding(attempt).equals(Holding.own(GuestState.RUNNING))) {
        diedUnheard.add(attempt);
      } else if (diedUnheard.stream().noneMatch(died -> died.getId() == attempt.getId())) {
        simulation.halls.stillborn.add(attempt);
      }
    }
    off.put(host, simulation.injector.cutPower(host));
  }

  /** Whether `resolve` would be a false word, since the source's copy is older than the disks. */
  boolean hasOutdatedCopy(String vm) {
    Ledger ledger = simulation.ledger();
    return diedUnheard.stream()
        .filter(attempt -> attempt.getVm().equals(vm))
        .anyMatch(attempt -> ledger == null || ledger.attempts().find(attempt.getId()) != null);
  }

  /** As the runbook says for a guest in doubt whose disks may have changed. */
  private void endOutdatedCopies() {
    SimulatedScheduler leader = simulation.log.leader();
    SchedulerCore core = leader == null ? null : leader.core();
    if (leader != null && core != null && diedUnheard.stream().anyMatch(this::isHeldAtSource)) {
      core.read(view -> view.ifPresent(this::endOutdatedCopies), leader.node.nowS());
    }
  }

  private void endOutdatedCopies(LeaderView view) {
    for (LeaderView.Unsettled move : view.unsettled()) {
      Attempt attempt = move.attempt();
      if (move.destination() == Step.IN_DOUBT
          && attempt.getOutcome() == Outcome.COMMITTED
          && diedUnheard.stream().anyMatch(died -> died.getId() == attempt.getId())
          && isHeldAtSource(attempt)) {
        hypervisor(attempt.getSource()).delete(attempt.getVm());
      }
    }
  }

  /**
   * As the runbook says for a guest in doubt that its destination refused, and never ran. The
   * operator resolves it, or resumes it there if its source has no copy.
   */
  private void tendRefusedCopies() {
    SimulatedScheduler leader = simulation.log.leader();
    if (leader != null
        && leader.core() instanceof SchedulerCore core
        && core.ledger().attempts().all().stream().anyMatch(this::waitsAtDestination)) {
      core.read(view -> view.ifPresent(this::tendRefusedCopies), leader.node.nowS());
    }
  }

  private void tendRefusedCopies(LeaderView view) {
    for (LeaderView.Unsettled move : view.unsettled()) {
      Attempt attempt = move.attempt();
      if (move.destination() != Step.IN_DOUBT
          || !waitsAtDestination(attempt)
          || !needsOperator(attempt)) {
        continue;
      }
      if (isHeldAtSource(attempt)) {
        simulation.operator.ask(simulation.wordOn(attempt.getVm()), _ -> {});
      } else {
        hypervisor(attempt.getDestination()).resume(attempt);
      }
    }
  }

  /** The promises ask for an operator only if an earlier agent's order may have run the guest. */
  private boolean needsOperator(Attempt attempt) {
    int life = destinationLife(attempt);
    return hypervisor(attempt.getDestination()).refusedToResume(attempt)
        && firstLives.getOrDefault(attempt.getId(), life) != life;
  }

  private int destinationLife(Attempt attempt) {
    return simulation.halls.host(attempt.getDestination()).node.life();
  }

  private boolean waitsAtDestination(Attempt attempt) {
    return attempt.getOutcome() == Outcome.COMMITTED
        && hypervisor(attempt.getDestination()).neverResumed(attempt);
  }

  private boolean isHeldAtSource(Attempt attempt) {
    return hypervisor(attempt.getSource()).holding(attempt).equals(Holding.own(GuestState.PAUSED));
  }

  /** Of a host that has a move to settle, which then refuses to resume its guest. */
  void cutStorage() {
    if (anyAttempt() instanceof Attempt attempt) {
      String host = random.nextBoolean() ? attempt.getSource() : attempt.getDestination();
      simulation.injector.cutStorage(host, random.nextDouble(0.1, 10));
    }
  }

  /** A guest that is in a move, at any step, dies and is booted on either of its two hosts. */
  void rebootAMovingGuest() {
    Ledger ledger = simulation.ledger();
    Attempt attempt = anyAttempt();
    if (ledger == null || attempt == null || simulation.halls.created.contains(attempt.getVm())) {
      return;
    }
    Vm vm =
        site.vms().stream()
            .filter(one -> one.name().equals(attempt.getVm()))
            .findAny()
            .orElseThrow();
    String name = random.nextBoolean() ? attempt.getSource() : attempt.getDestination();
    noteDeath(ledger, vm);
    simulation.injector.killCopies(attempt);
    if (!files.anyCopyOf(vm)) {
      boot(
          ledger,
          vm,
          site.hosts().stream().filter(host -> host.name().equals(name)).findAny().orElseThrow());
    }
  }

  private @Nullable Attempt anyAttempt() {
    Ledger ledger = simulation.ledger();
    List<Attempt> real =
        ledger == null
            ? List.of()
            : ledger.attempts().all().stream()
                .filter(attempt -> !attempt.getVm().equals(SiteFiles.GHOST_VM))
                .toList();
    return real.isEmpty() ? null : any(real);
  }

  /** Mends all that is still broken, and breaks nothing more. */
  void end() {
    over = true;
    hostsOff().forEach(this::restorePower);
    simulation.scene.agenda.every(1, this::endOutdatedCopies);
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
    VmState known = ledger.fleet().find(vm.name());
    return known == null ? "" : known.host().name();
  }

  void restorePower(String host) {
    Runnable restore = off.remove(host);
    if (restore != null) {
      restore.run();
      simulation.scene.agenda.after(REJOIN_S, this::endOutdatedCopies);
    }
  }

  /** A tenant shuts down a guest, in a move or not, or boots one that no longer runs. */
  void stopOrBootAGuest() {
    Ledger ledger = simulation.ledger();
    Vm vm = any(site.vms());
    if (ledger == null) {
      return;
    }
    Host host = any(site.hosts());
    if (hypervisor(files.lastHost(vm)).running().contains(vm.name())) {
      noteDeath(ledger, vm);
      noteUnheard(ledger, files.lastHost(vm), vm);
      simulation.halls.host(files.lastHost(vm)).shutDown(vm.name());
    } else if (!files.anyCopyOf(vm)) {
      boot(ledger, vm, host);
    }
  }

  private void noteUnheard(Ledger ledger, String host, Vm vm) {
    ledger.attempts().ofVm(vm.name()).stream()
        .filter(attempt -> attempt.getDestination().equals(host))
        .filter(
            attempt -> hypervisor(host).holding(attempt).equals(Holding.own(GuestState.RUNNING)))
        .forEach(diedUnheard::add);
  }

  private void boot(Ledger ledger, Vm vm, Host host) {
    if (!off.containsKey(host.name()) && !churned.contains(vm.name())) {
      hearsay.bootedElsewhere(vm.name(), files.lastHost(vm), simulation.scene.nowS());
      simulation.scene.record(
          new Event.Created(
              simulation.scene.nowS(), vm.name(), host.name(), vm.memoryBytes(), vm.vcpus(), 0));
      bootedAtS.put(vm.name(), simulation.scene.nowS());
      hearsay.bootedElsewhere(vm.name(), knownHost(ledger, vm), simulation.scene.nowS());
      hypervisor(host.name()).boot(vm);
      simulation.halls.links.runs(vm.name(), host.name());
    }
  }

  /** Every replica takes a snapshot, and the next leader may have nothing else to start from. */
  void failOverFromASnapshot() {
    simulation.log.replicas.forEach(SimulatedScheduler::takeSnapshot);
    Fault.Kind target = random.nextBoolean() ? Fault.Kind.LEADER : Fault.Kind.ALL_SCHEDULERS;
    simulation.injector.inject(Fault.of(0, Fault.Action.KILL, Fault.Target.of(target), 0.2));
  }

  private SimulatedHypervisor hypervisor(String host) {
    return simulation.halls.host(host).hypervisor;
  }

  private <T> T any(List<T> items) {
    return items.get(random.nextInt(items.size()));
  }
}
