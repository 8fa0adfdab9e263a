package waves.audit;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import waves.audit.evidence.Event;
import waves.audit.evidence.Event.ImageState;
import waves.site.Host;
import waves.site.Limits;
import waves.site.PathRates;
import waves.site.Store;
import waves.site.Vm;
import waves.world.Defects;
import waves.world.GuestLoad;
import waves.world.Steps;

/**
 * Whether the true world shows that VMs left behind could have moved. It says so only where that is
 * plain: there is a place for them, and through the night's last minutes their writes, throttled to
 * the limit, stayed well under every rate on the way.
 */
final class Hindsight {
  private static final double LAST_S = 600;

  /** The share of a rate that the writes may take. */
  private static final double MARGIN = 0.85;

  /** The part of a pause that goes on messages and the commit. */
  private static final double SWITCH_S = 0.08;

  /** The last bytes and their confirmation, the commit, and its way to the destination. */
  private static final double SWITCH_ROUND_TRIPS = 2.5;

  /** Time enough to notice that a hypervisor no longer refuses a guest. */
  private static final double NOTICE_S = 60;

  /** A window that closes this soon may leave too little time for a copy. */
  private static final double WINDOW_S = 60;

  private final RunEvidence night;
  private final Limits limits;
  private final double sinceS;
  private final Map<String, Long> diskBytes;
  private final Set<String> listed = new HashSet<>();
  private final ListMultimap<String, Vm> residents = ArrayListMultimap.create();
  private final Map<List<String>, Boolean> answers = new HashMap<>();

  Hindsight(RunEvidence night) {
    this.night = night;
    limits = night.site.limits();
    diskBytes = new DisksCheck(night).usedBytes(_ -> {});
    night.site.vms().forEach(vm -> listed.add(vm.name()));
    sinceS = Math.max(night.startS, night.endS - LAST_S);
    night.guests().forEach(guest -> residents.put(guest.host(), guest.vm()));
  }

  /** Judges one VM, or a declared group together, for one hall that it may go to. */
  boolean couldHaveMoved(List<GuestHistory> unit, String hall) {
    return answers.computeIfAbsent(
        List.of(unit.getFirst().vm().name(), hall),
        _ ->
            WindowsCheck.hasOpened(night, unit, sinceS)
                && (isSplit(unit) || !WindowsCheck.hasClosed(night, unit, night.endS + WINDOW_S))
                && judge(toMove(unit, hall), hall, _ -> true));
  }

  /**
   * The same for a guest that may go only to these hosts of one hall. Its windows count from
   * another time, so it must have none.
   */
  boolean couldHaveMovedTo(GuestHistory guest, List<GuestHistory> unit, List<String> hosts) {
    String hall = night.hall(hosts.getFirst());
    return (unit.size() == 1 || night.hall(guest.host()).equals(hall))
        && unit.stream().noneMatch(one -> one.vm().rules().hasWindow())
        && !new Drains(night).mayHoldAMate(guest.vm().name(), night.endS, night.endS)
        && judge(List.of(guest), hall, hosts::contains);
  }

  /**
   * Those of the unit that are not in that hall, or if all are, those on the hosts that drains
   * empty.
   */
  List<GuestHistory> toMove(List<GuestHistory> unit, String hall) {
    List<GuestHistory> outside =
        unit.stream().filter(guest -> !night.hall(guest.host()).equals(hall)).toList();
    return outside.isEmpty()
        ? unit.stream()
            .filter(guest -> new Drains(night).mayClose(guest.host(), night.endS, night.endS))
            .toList()
        : outside;
  }

  private boolean isSplit(List<GuestHistory> unit) {
    return unit.stream().map(guest -> night.hall(guest.host())).distinct().count() > 1;
  }

  private double roomBytesPerS(String from, String to) {
    return from.equals(to)
        ? Double.POSITIVE_INFINITY
        : PathRates.most(
            night.site.paths(from, to),
            hop ->
                Math.min(
                    night.link(hop.link()).room().lowestRate(sinceS, night.endS),
                    night.steering.budgetBytesPerS(hop.link()).least(sinceS, night.endS)));
  }

  private boolean judge(List<GuestHistory> members, String hall, Predicate<String> allowed) {
    double roomBytesPerS =
        members.stream()
            .map(guest -> night.hall(guest.host()))
            .distinct()
            .mapToDouble(from -> roomBytesPerS(from, hall))
            .min()
            .orElseThrow();
    // What each part of the way has left, once the members' writes are taken from it.
    Map<String, Double> spare = new HashMap<>();
    ListMultimap<String, Vm> placed = ArrayListMultimap.create();
    List<GuestHistory> largestFirst = new ArrayList<>(members);
    largestFirst.sort(Comparator.comparingLong(guest -> -guest.vm().memoryBytes()));
    for (GuestHistory guest : largestFirst) {
      Vm vm = guest.vm();
      Host from = night.host(guest.host());
      Host to = place(vm, hall, allowed, placed);
      if (to == null
          || failed(from)
          || vm.coldMoveReason() != null
          || hadDefect(vm)
          || isStranded(vm)
          || hadBadDisk(from, vm)
          || night.steering.maxDowntimeS(vm).least(sinceS, night.endS)
              < SWITCH_S + SWITCH_ROUND_TRIPS * night.roundTripS) {
        return false;
      }
      placed.put(to.name(), vm);
      double writes = peakWrites(vm);
      Map<String, Double> way =
          new HashMap<>(
              Map.of(
                  "links",
                  roomBytesPerS,
                  "stream " + vm.name(),
                  limits.streamBytesPerS(),
                  "host " + from.name(),
                  from.migrationBytesPerS(),
                  "host " + to.name(),
                  to.migrationBytesPerS()));
      if (!from.rackKey().equals(to.rackKey())) {
        way.put("rack " + from.rackKey(), limits.rackBudgetBytesPerS());
        way.put("rack " + to.rackKey(), limits.rackBudgetBytesPerS());
      }
      way.forEach(
          (part, rate) -> spare.put(part, spare.getOrDefault(part, MARGIN * rate) - writes));
    }
    return spare.values().stream().allMatch(bytesPerS -> bytesPerS > 0);
  }

  private double peakWrites(Vm vm) {
    Steps<GuestLoad> loads =
        listed.contains(vm.name())
            ? night.world.guest(vm.name())
            : Steps.constant(new GuestLoad(requireNonNull(vm.dirtyBytesPerS()), vm.memoryBytes()));
    double peak = 0;
    for (double atS = sinceS - night.worldZeroS;
        atS <= night.endS - night.worldZeroS;
        atS = loads.nextChange(atS)) {
      peak = Math.max(peak, loads.at(atS).totalBytesPerS());
    }
    return peak * (1 - night.steering.maxThrottle(vm).least(sinceS, night.endS));
  }

  private @Nullable Host place(
      Vm vm, String hall, Predicate<String> allowed, ListMultimap<String, Vm> placed) {
    return night.site.hosts().stream()
        .filter(host -> !night.behind(host.name()) || night.firstEvacuatedS > night.endS)
        .filter(host -> host.hall().equals(hall) && allowed.test(host.name()))
        .filter(host -> !new Drains(night).mayClose(host.name(), sinceS, night.endS))
        .filter(host -> takes(host, vm, placed))
        .filter(host -> !failed(host) && !hadBadDisk(host, vm))
        .filter(host ->
            !night.world.defects().has(Defects.Kind.NO_START, host.name(), night.since(sinceS)))
        .filter(host ->
            !night.world.defects().has(Defects.Kind.NO_RESUME, host.name(), night.since(sinceS)))
        .filter(host -> night.steering.cordoned(host.name()).most(sinceS, night.endS) == 0)
        .min(Comparator.comparingInt(host -> placed.get(host.name()).size()))
        .orElse(null);
  }

  /** Whether a disk is on a store that may lose power, and has none with power to move it to. */
  private boolean isStranded(Vm vm) {
    return night.disks.get(vm.name()).stream()
        .anyMatch(disk -> isStranded(vm, store(disk.inUseAt(night.endS).store())));
  }

  private boolean isStranded(Vm vm, @Nullable Store own) {
    if (own == null || !(store(own.movesTo()) instanceof Store next)) {
      return own != null && own.hall().equals(night.hall(vm.host())) && isEmptiedAtTheEnd(own);
    }
    return isEmptiedAtTheEnd(own) && isEmptiedAtTheEnd(next);
  }

  private @Nullable Store store(String name) {
    return night.site.stores().stream()
        .filter(one -> one.name().equals(name))
        .findAny()
        .orElse(null);
  }

  private boolean isEmptiedAtTheEnd(Store store) {
    return isEvacuatedAtTheEnd(store)
        || night.drains.stream()
            .anyMatch(drain ->
                drain.surelyTakesDown(store, night.site, night.endS - NOTICE_S, night.endS));
  }

  private boolean isEvacuatedAtTheEnd(Store store) {
    boolean evacuated = false;
    for (Event.Request one : night.requests) {
      if (one.outcome() != Event.Outcome.REFUSED) {
        evacuated =
            switch (one.action()) {
              // One that names VMs stands for a return, which empties no store.
              case EVACUATE ->
                  one.names().isEmpty()
                      ? store.hall().equals(night.site.evacuation().from())
                      : evacuated;
              case EVACUATE_HOSTS ->
                  evacuated
                      || one.names().stream()
                          .map(night::host)
                          .anyMatch(host -> store.standsIn(host.hall(), host.rack()));
              case CANCEL -> evacuated && !one.names().isEmpty();
              case RETURN, END_EVACUATION -> false;
              default -> evacuated;
            };
      }
    }
    return evacuated;
  }

  private boolean hadBadDisk(Host host, Vm vm) {
    return vm.disks().bytes() > 0
        && night
            .world
            .defects()
            .has(Defects.Kind.BAD_DISK, host.name(), night.since(night.endS - NOTICE_S));
  }

  private boolean hadDefect(Vm vm) {
    Defects defects = night.world.defects();
    return defects.has(Defects.Kind.MISMATCHED, vm.name(), night.since(sinceS))
        || defects.has(Defects.Kind.UNMIGRATABLE, vm.name(), night.since(night.endS - NOTICE_S));
  }

  private boolean takes(Host host, Vm vm, ListMultimap<String, Vm> placed) {
    List<Vm> others = new ArrayList<>(residents.get(host.name()));
    others.addAll(placed.get(host.name()));
    return others.stream().mapToLong(Vm::memoryBytes).sum() + vm.memoryBytes() <= host.memoryBytes()
        && others.stream().mapToDouble(Vm::vcpus).sum() + vm.vcpus()
            <= host.cores() * limits.vcpusPerCore()
        && (localBytes(vm) == 0
            || hasSeedOn(host, vm)
            || diskBytes.getOrDefault(host.name(), 0L)
                    + placed.get(host.name()).stream()
                        .mapToDouble(other -> (double) localBytes(other))
                        .sum()
                    + localBytes(vm)
                <= host.disks().spaceBytes())
        && Math.ceil(host.cores()) >= Math.min(vm.vcpus(), Math.ceil(night.host(vm.host()).cores()))
        && host.labels().containsAll(vm.rules().needs())
        && !hasMateNear(host, vm, residents)
        && !hasMateNear(host, vm, placed);
  }

  private long localBytes(Vm vm) {
    return night.disks.get(vm.name()).stream().mapToLong(DiskHistory::localBytes).sum();
  }

  /** A seed has taken its space already. */
  private boolean hasSeedOn(Host host, Vm vm) {
    return night.images.reversed().stream()
        .filter(image -> image.vm().equals(vm.name()) && image.host().equals(host.name()))
        .limit(1)
        .anyMatch(
            image -> image.state() == ImageState.PARTIAL || image.state() == ImageState.SEEDED);
  }

  private boolean hasMateNear(Host host, Vm vm, ListMultimap<String, Vm> byHost) {
    return !vm.spreadGroup().isEmpty()
        && byHost.keySet().stream()
            .filter(other -> PlacementCheck.areNear(vm, host, night.host(other)))
            .flatMap(other -> byHost.get(other).stream())
            .anyMatch(other -> other.spreadGroup().equals(vm.spreadGroup()));
  }

  private boolean failed(Host host) {
    return night.faults.onNodes(
        List.of(host.name()), night.endS - RunEvidence.FAILOVER_S, night.endS);
  }
}
