package waves.scheduler.view;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.HashMultimap;
import com.google.common.collect.HashMultiset;
import com.google.common.collect.Iterables;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Multiset;
import com.google.common.collect.SetMultimap;
import com.google.common.collect.Streams;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import waves.control.leader.poweroff.Evidence;
import waves.control.ledger.Journeys;
import waves.control.ledger.PowerOff;
import waves.control.ledger.rows.VmState;
import waves.control.ledger.rows.VmTable;
import waves.control.proto.Request;
import waves.scheduler.api.VmStatus.State;
import waves.site.Site;

/**
 * What a status needs of the VMs, kept from one to the next. Only the records that have changed are
 * read, and a tally passes over the VMs that take no part in the evacuation or a drain.
 */
final class VmIndex {
  /** What a tally reads of most VMs, which spares it fetching each one's rows from memory. */
  private record Row(
      VmState vm, State state, boolean plain, String hall, long bytes, long switchedEpochMs) {}

  private VmTable vms = new VmTable();
  private String fromHall = "";
  private final Map<Long, Row> involved = new TreeMap<>();

  /** Those of them that run in the hall and wait to leave it, and all the others. */
  private final Map<Long, Row> queued = new TreeMap<>();

  private final SortedMap<Long, Row> others = new TreeMap<>();
  private long queuedBytes;
  private final Map<Long, VmState> drained = new TreeMap<>();

  /** By drain of hosts, the names of the VMs that it wants or has tried to move. */
  private final SetMultimap<Long, String> byDrain = HashMultimap.create();

  private final Map<String, VmState> byName = new HashMap<>();
  private final ListMultimap<String, VmState> residents = ArrayListMultimap.create();
  private final Multiset<String> unknown = HashMultiset.create();
  private final BrokenSpreads spreads = new BrokenSpreads();
  private Set<String> recounted = new HashSet<>();
  private @Nullable HostRows hostRows;

  synchronized VmCounts tally(VmTable latest, VmRows rows) {
    follow(latest, rows.fromHall());
    Queue<VmState> notable =
        rows.notable()
            .distinct()
            .map(byName::get)
            .filter(Objects::nonNull)
            .sorted(Comparator.comparingLong(VmState::id))
            .collect(Collectors.toCollection(ArrayDeque::new));
    VmCounts tally = new VmCounts(rows);

    // While no host is silent, the queued VMs wait alike, and the first stands for the rest.
    boolean alike = rows.silent().isEmpty();
    Set<Long> apart =
        notable.stream().map(VmState::id).filter(queued::containsKey).collect(Collectors.toSet());
    Row first =
        alike ? Iterables.find(queued.values(), row -> !apart.contains(row.vm.id()), null) : null;
    Consumer<Row> count =
        row -> {
          long id = row.vm.id();
          while (!notable.isEmpty() && notable.element().id() < id) {
            tally.count(notable.remove());
          }
          if (!notable.isEmpty() && notable.element().id() == id) {
            tally.count(notable.remove());
          } else if (!row.plain) {
            tally.count(row.vm);
          } else if (row.state == State.WAITING) {
            tally.countQueued(row.vm, row.bytes);
          } else {
            tally.countSettled(row.state, row.hall, row.bytes, row.switchedEpochMs);
          }
        };
    if (first == null) {
      (alike ? others : involved).values().forEach(count);
    } else {
      others.headMap(first.vm.id()).values().forEach(count);
      count.accept(first);
      tally.countLikeLastQueued(
          queued.size() - apart.size() - 1,
          queuedBytes
              - first.bytes
              - apart.stream().mapToLong(id -> Objects.requireNonNull(queued.get(id)).bytes).sum());
      others.tailMap(first.vm.id()).values().forEach(count);
    }
    notable.forEach(tally::count);
    rows.silent().names().stream()
        .filter(residents::containsKey)
        .sorted()
        .forEach(host -> tally.countOnSilentHost(host, residents.get(host)));
    return tally;
  }

  /**
   * All but the VMs that are outside the hall to be emptied, and that nothing has asked to move.
   */
  synchronized List<VmState> involved(VmTable latest, String hall) {
    follow(latest, hall);
    return involved.values().stream().map(Row::vm).toList();
  }

  /** The VMs that a drain of hosts is to move, or that have a move of their own. */
  synchronized List<VmState> drained(VmTable latest) {
    follow(latest);
    return List.copyOf(drained.values());
  }

  /**
   * Those that it wants, will want, has tried to move or has given up, in the order of the table.
   */
  synchronized List<VmState> of(Request drain, VmTable latest) {
    follow(latest);
    return Streams.concat(
            byDrain.get(drain.getId()).stream(),
            drain.getWaitingList().stream()
                .flatMap(host -> residents.get(host).stream())
                .map(VmState::name))
        .distinct()
        .map(byName::get)
        .filter(Objects::nonNull)
        .sorted(Comparator.comparingLong(VmState::id))
        .toList();
  }

  private static Stream<Long> drainsOf(VmState vm) {
    return Stream.concat(vm.drains().stream(), Journeys.requests(vm));
  }

  synchronized HostRows.Sheet hosts(
      Site site,
      VmTable latest,
      List<HostFacts> facts,
      Map<String, Evidence> evidence,
      PowerOff rule) {
    follow(latest);
    if (hostRows == null || !hostRows.carryOver(site)) {
      hostRows = new HostRows(site);
    }
    HostRows.Sheet sheet =
        hostRows.update(facts, evidence, residents.keys(), unknown, recounted, rule);
    recounted = new HashSet<>();
    return sheet;
  }

  synchronized List<String> brokenSpreads(VmTable latest) {
    follow(latest);
    return spreads.list();
  }

  private void follow(VmTable latest, String hall) {
    if (!hall.equals(fromHall)) {
      fromHall = hall;
      involved.clear();
      queued.clear();
      others.clear();
      queuedBytes = 0;
      vms.forEach(this::involve);
    }
    follow(latest);
  }

  @SuppressWarnings("ReferenceEquality")
  private void follow(VmTable latest) {
    if (latest != vms) {
      latest.changesFrom(
          vms,
          (old, next) -> {
            if (old != null) {
              remove(old);
            }
            if (next != null) {
              add(next);
            }
          });
      vms = latest;
    }
  }

  @SuppressWarnings("ReferenceEquality")
  private void remove(VmState vm) {
    String host = vm.host().name();
    byName.remove(vm.name(), vm);
    involved.remove(vm.id());
    others.remove(vm.id());
    queuedBytes -= queued.remove(vm.id()) instanceof Row row ? row.bytes : 0;
    drained.remove(vm.id());
    drainsOf(vm).forEach(drain -> byDrain.remove(drain, vm.name()));
    residents.get(host).removeIf(other -> other == vm);
    unknown.remove(host, vm.missing() ? 1 : 0);
    spreads.remove(vm);
    recounted.add(host);
  }

  private void add(VmState vm) {
    String host = vm.host().name();
    byName.put(vm.name(), vm);
    involve(vm);
    drainsOf(vm).forEach(drain -> byDrain.put(drain, vm.name()));
    if (!vm.drains().isEmpty() || vm.hasMove()) {
      drained.put(vm.id(), vm);
    }
    if (vm.present()) {
      residents.put(host, vm);
    }
    unknown.add(host, vm.missing() ? 1 : 0);
    spreads.add(vm);
    recounted.add(host);
  }

  private void involve(VmState vm) {
    State state = VmRows.atRest(vm);
    boolean inHall = vm.host().hall().equals(fromHall);
    if (inHall
        || !vm.askedHall().isEmpty()
        || vm.heldBy() != null
        || vm.journey().getAttempts() > 0
        || vm.journey().getDrainedOutEpochMs() != 0
        || (state != State.STAYING && !vm.deleted())) {
      boolean plain =
          vm.present()
              && vm.heldBy() == null
              && (inHall || state != State.WAITING)
              && !VmCounts.isStranded(vm, state, fromHall);
      var row =
          new Row(
              vm,
              state,
              plain,
              vm.host().hall(),
              vm.vm().memoryBytes(),
              EvacuationProgress.switchedEpochMs(vm));
      involved.put(vm.id(), row);
      if (plain && state == State.WAITING) {
        queued.put(vm.id(), row);
        queuedBytes += row.bytes;
      } else {
        others.put(vm.id(), row);
      }
    }
  }
}
