package waves.planner.placement;

import com.google.common.collect.Maps;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.BiPredicate;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import waves.planner.cost.Backlog;
import waves.planner.work.Goal;
import waves.site.Host;
import waves.site.Site;
import waves.site.Vm;

/**
 * The book of where each VM will go. No host is ever promised more than it has. A VM is
 * <em>pinned</em> from its admission on; the others may be sent elsewhere to make room, so read
 * {@link #hostOf} at the last moment. VMs that the plan did not know are ignored.
 */
public final class Destinations {
  /** Bounds the pairs of VMs that one call looks at, since it runs on the leader's thread. */
  private static final long MOST_TRIALS = 2_000_000;

  /** Any other host is better than one from which the VM would have to move again. */
  private static final double EMPTIED_LATER_COST = 40;

  private final Backlog backlog;
  private final Map<String, Vm> moving = new HashMap<>();
  private final Map<String, HostCapacity> capacities = new HashMap<>();
  private final Map<String, List<HostCapacity>> halls = new HashMap<>();
  private final Map<String, List<HostCapacity>> fastestFirst = new HashMap<>();
  private final Map<String, HostCapacity> capacityOf = new HashMap<>();
  private final Set<String> pinned = new HashSet<>();

  /** By VM that has lost a destination, that one's hall. */
  private final Map<String, String> lastHalls = new HashMap<>();

  /** During a trial, where each VM that it has touched was booked before. */
  private @Nullable Map<Vm, @Nullable HostCapacity> beforeTrial;

  private boolean sparing;

  public Destinations(Backlog backlog, Map<String, String> planned) {
    this.backlog = backlog;
    Site site = backlog.site();
    Map<String, HostCapacity.Rack> racks = new HashMap<>();
    for (Host host : site.hosts()) {
      var rack = racks.computeIfAbsent(host.rackKey(), _ -> new HostCapacity.Rack(racks.size()));
      boolean open = backlog.takesVms(host.name());
      HostCapacity capacity =
          new HostCapacity(
              capacities.size(), host, site.limits().vcpusPerCore(), open, rack, this::leastCores);
      capacities.put(host.name(), capacity);
      if (open) {
        halls.computeIfAbsent(host.hall(), _ -> new ArrayList<>()).add(capacity);
      }
    }
    for (Vm vm : site.vms()) {
      HostCapacity owner = capacities.get(vm.host());
      if (owner != null) {
        owner.add(vm);
      }
      if (backlog.goals().containsKey(vm.name())) {
        moving.put(vm.name(), vm);
        HostCapacity held = capacities.get(backlog.reservedHost(vm.name()));
        HostCapacity due = capacities.get(planned.get(vm.name()));
        if (held != null) {
          hold(vm, held);
        } else if (due != null) {
          plan(vm, due);
        }
      }
    }
  }

  /**
   * The cores that a VM's destination must have. Overcommitting shares cores among guests, but
   * cannot give one guest more than the host has. A guest that already has fewer cores than vCPUs,
   * where it runs or where it is asked back to, needs only as many as there.
   */
  double leastCores(Vm vm) {
    Goal goal = backlog.goals().get(vm.name());
    return Math.min(
        vm.vcpus(), Math.min(mostVcpus(vm.host()), mostVcpus(goal == null ? "" : goal.home())));
  }

  private double mostVcpus(String host) {
    HostCapacity capacity = capacities.get(host);
    return capacity == null ? Double.POSITIVE_INFINITY : capacity.host.mostVcpus();
  }

  /** Null while the VM has no destination. */
  public @Nullable Host hostOf(String vm) {
    HostCapacity capacity = capacityOf.get(vm);
    return capacity == null ? null : capacity.host;
  }

  /**
   * The VM was admitted to that host, or lives there. VMs planned there make way if they must. A
   * move to the host from which this plan takes the VM is an earlier one, and pins nothing.
   */
  public void pin(String vm, String host) {
    Vm mover = moving.get(vm);
    HostCapacity capacity = capacities.get(host);
    if (mover == null || capacity == null || mover.host().equals(host)) {
      return;
    }
    drop(mover);
    List<Vm> displaced = new ArrayList<>();
    for (Vm rival : capacity.rivals(mover)) {
      if (!isPinned(rival) && !rival.equals(mover) && drop(rival) != null) {
        displaced.add(rival);
      }
    }
    while (!capacity.hasRoom(mover) && !capacity.planned.isEmpty()) {
      Vm other =
          capacity.planned.stream()
              .min(
                  Comparator.<Vm>comparingDouble(leaving -> capacity.lack(mover, leaving, null))
                      .thenComparingLong(Vm::memoryBytes))
              .orElseThrow();
      drop(other);
      displaced.add(other);
    }
    hold(mover, capacity);
    displaced.forEach(other -> placeAgain(other.name(), _ -> true));
  }

  /** The VM's attempt was aborted. It keeps its destination, but may be sent elsewhere again. */
  public void unpin(String vm) {
    Vm mover = moving.get(vm);
    HostCapacity capacity = capacityOf.get(vm);
    if (mover != null && capacity != null && backlog.seedHost(vm).isEmpty() && pinned.remove(vm)) {
      capacity.planned.add(mover);
    }
  }

  /**
   * Finds an unpinned VM a usable host, and sends other VMs elsewhere if that makes room.
   *
   * @return null if there is none, and the VM then keeps what it had
   */
  public @Nullable Host placeAgain(String vm, Predicate<Host> usable) {
    Vm mover = moving.get(vm);
    if (mover == null || pinned.contains(vm)) {
      return null;
    }
    HostCapacity old = drop(mover);
    HostCapacity found =
        halls(mover).stream()
            .map(hall -> findIn(hall(hall), mover, usable))
            .filter(Objects::nonNull)
            .findFirst()
            .orElse(null);
    HostCapacity kept = found != null ? found : old;
    if (kept != null) {
      plan(mover, kept);
    }
    return found == null ? null : found.host;
  }

  /** Whether some such host of the hall has room for the VM. Nothing is booked. */
  public boolean hasRoomFor(String vm, String hall, Predicate<Host> usable) {
    return moving.get(vm) instanceof Vm mover
        && hall(hall).stream().anyMatch(each -> usable.test(each.host) && each.fits(mover));
  }

  /** Books a VM that has no destination in that hall, and returns whether it found room. */
  public boolean placeIn(Vm vm, String hall) {
    HostCapacity found = findIn(hall(hall), vm, _ -> true);
    if (found != null) {
      plan(vm, found);
    }
    return found != null;
  }

  /** By VM that has one, its destination. */
  public Map<String, String> all() {
    return Map.copyOf(Maps.transformValues(capacityOf, capacity -> capacity.host.name()));
  }

  /** The hall in which it was last booked comes first, and a member of a group has no other. */
  private List<String> halls(Vm vm) {
    String last = lastHalls.get(vm.name());
    List<String> allowed = Objects.requireNonNull(backlog.goals().get(vm.name())).halls();
    if (allowed.size() == 1 || last == null) {
      return allowed.size() == 1 ? allowed : List.of();
    }
    String from = Objects.requireNonNull(capacities.get(vm.host())).host.hall();
    return Stream.concat(
            Stream.of(last),
            allowed.stream()
                .filter(hall ->
                    vm.affinityGroup().isEmpty() && !backlog.site().paths(from, hall).isEmpty()))
        .distinct()
        .toList();
  }

  private @Nullable HostCapacity findIn(List<HostCapacity> hall, Vm mover, Predicate<Host> usable) {
    BiPredicate<Vm, Host> suits =
        (other, host) -> other.equals(mover) ? usable.test(host) : !harms(other, host);
    HostCapacity found =
        hall.stream()
            .filter(capacity -> capacity.fits(mover) && usable.test(capacity.host))
            .min(
                Comparator.comparingDouble(capacity ->
                    slowness(capacity.host)
                        + capacity.fillWith(mover)
                        + capacity.crowding(mover)
                        + secondMoveCost(capacity)))
            .orElse(null);
    return found != null ? found : new Repacker(this, suits, MOST_TRIALS).makeRoom(mover, hall);
  }

  /** What it costs that a drain will empty the host later, if one will. */
  double secondMoveCost(HostCapacity capacity) {
    return backlog.controls().emptiedLater().contains(capacity.host.name())
        ? EMPTIED_LATER_COST
        : 0;
  }

  private boolean harms(Vm vm, Host host) {
    return sparing
        && beforeTrial != null
        && beforeTrial.getOrDefault(vm, capacityOf.get(vm.name())) instanceof HostCapacity had
        && (vm.rules().hasWindow() || slowness(host) > slowness(had.host));
  }

  /**
   * Makes a trial that sends unpinned VMs elsewhere. Unless its result is worth that, they all get
   * back the hosts that they had, those that made way included.
   *
   * @param spareOthers none makes way by going to a slower host, and none that has a window at all,
   *     since the plan has timed it on the ports of its own
   */
  public <T> T tryOut(boolean spareOthers, Supplier<T> trial, Predicate<T> worthKeeping) {
    sparing = spareOthers;
    Map<Vm, @Nullable HostCapacity> before = new LinkedHashMap<>();
    beforeTrial = before;
    T result = trial.get();
    beforeTrial = null;
    if (!worthKeeping.test(result)) {
      before.keySet().forEach(this::drop);
      before.forEach((vm, capacity) -> {
        if (capacity != null) {
          plan(vm, capacity);
        }
      });
    }
    return result;
  }

  /** Whether the VM is booked on the host that it prefers. */
  public boolean isAsPreferred(String vm) {
    Goal goal = backlog.goals().get(vm);
    Host host = hostOf(vm);
    return goal != null && host != null && host.name().equals(goal.home());
  }

  /** What the hall's open hosts can take of VMs that have so much memory for each vCPU. */
  public double freeBytes(String hall, double bytesPerVcpu) {
    return hall(hall).stream()
        .mapToDouble(
            host -> Math.max(0, Math.min(host.freeBytes(), host.freeVcpus() * bytesPerVcpu)))
        .sum();
  }

  /** The hall's fastest host that has room for the VM and suits it, if any does. */
  @Nullable Host fastestFor(Vm vm, String hall) {
    return fastestFirst
        .computeIfAbsent(
            hall,
            _ ->
                hall(hall).stream()
                    .sorted(Comparator.comparingDouble(each -> slowness(each.host)))
                    .toList())
        .stream()
        .filter(capacity -> capacity.fits(vm))
        .map(capacity -> capacity.host)
        .findFirst()
        .orElse(null);
  }

  /** Its open hosts. */
  List<HostCapacity> hall(String hall) {
    return halls.getOrDefault(hall, List.of());
  }

  public @Nullable HostCapacity capacity(String host) {
    return capacities.get(host);
  }

  /** Where the VM is booked, if it may still be sent elsewhere. */
  @Nullable HostCapacity plannedOn(Vm vm) {
    return isPinned(vm) ? null : capacityOf.get(vm.name());
  }

  public boolean isPinned(Vm vm) {
    return pinned.contains(vm.name());
  }

  public void plan(Vm vm, HostCapacity capacity) {
    capacityOf.put(vm.name(), capacity);
    capacity.add(vm);
    capacity.planned.add(vm);
  }

  /** Takes away a VM's destination, and returns it. */
  @Nullable HostCapacity drop(Vm vm) {
    HostCapacity capacity = capacityOf.remove(vm.name());
    if (beforeTrial != null && !beforeTrial.containsKey(vm)) {
      beforeTrial.put(vm, capacity);
    }
    if (capacity != null) {
      lastHalls.put(vm.name(), capacity.host.hall());
      pinned.remove(vm.name());
      capacity.planned.removeIf(other -> other.name().equals(vm.name()));
      capacity.remove(vm);
    }
    return capacity;
  }

  private void hold(Vm vm, HostCapacity capacity) {
    capacityOf.put(vm.name(), capacity);
    capacity.add(vm);
    pinned.add(vm.name());
  }

  private double slowness(Host host) {
    return Math.max(1, backlog.site().limits().streamBytesPerS() / host.migrationBytesPerS());
  }
}
