package waves.scheduler.view;

import com.google.common.collect.Multiset;
import com.google.common.collect.Sets;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;
import waves.control.leader.poweroff.Evidence;
import waves.control.leader.storage.Finding;
import waves.control.ledger.PowerOff;
import waves.scheduler.api.HostStatus;
import waves.scheduler.api.RackStatus;
import waves.scheduler.api.Status;
import waves.site.Host;
import waves.site.LinkPath;
import waves.site.Site;

/** The rows of one layout of hosts and of its racks, kept from one status to the next. */
final class HostRows {
  /**
   * Every host's row, the racks of the hall that is being emptied, and each host's place in the
   * inventory.
   *
   * @param guests in the order of the hosts, the verdict on each one's own guests
   */
  record Sheet(
      List<HostStatus> hosts,
      List<PowerOff.Verdict> guests,
      List<RackStatus> racks,
      Map<String, Integer> places) {
    static final Sheet NONE = new Sheet(List.of(), List.of(), List.of(), Map.of());

    Status.Racks summary() {
      List<String> reservedFor =
          in(HostStatus.State.RESERVED)
              .flatMap(rack -> rack.reasons().stream())
              .distinct()
              .limit(Status.MOST_LISTED)
              .toList();
      List<String> shutOff = racks.stream().flatMap(rack -> rack.shutOff().stream()).toList();
      return new Status.Racks(
          racks.size(),
          in(HostStatus.State.EMPTY).map(RackStatus::rack).toList(),
          racks.stream()
              .filter(rack -> !rack.hostsTakenOnWord().isEmpty())
              .map(RackStatus::rack)
              .toList(),
          in(HostStatus.State.UNKNOWN).map(RackStatus::rack).toList(),
          in(HostStatus.State.RESERVED).map(RackStatus::rack).toList(),
          reservedFor,
          shutOff.stream().limit(Status.MOST_LISTED).toList(),
          shutOff.size());
    }

    private Stream<RackStatus> in(HostStatus.State state) {
      return racks.stream().filter(rack -> rack.state() == state);
    }
  }

  private Site site;
  private final Map<String, List<List<LinkPath>>> waysIn = new HashMap<>();
  private final Map<String, Integer> places = new HashMap<>();
  private final Map<String, List<Integer>> placesByRack = new HashMap<>();
  private final Map<String, RackStatus> racks = new LinkedHashMap<>();
  private final Object[] facts;
  private final HostStatus[] rows;
  private final PowerOff.Verdict[] guests;
  private Map<String, Evidence> lastEvidence = Map.of();
  private PowerOff lastRule = PowerOff.NONE;

  HostRows(Site site) {
    this.site = site;

    facts = new Object[site.hosts().size()];
    rows = new HostStatus[facts.length];
    guests = new PowerOff.Verdict[facts.length];
    for (Host host : site.hosts()) {
      if (host.hall().equals(site.evacuation().from())) {
        placesByRack.computeIfAbsent(host.rack(), _ -> new ArrayList<>()).add(places.size());
      }
      places.put(host.name(), places.size());
    }
  }

  /** Goes on to another inventory, unless its rows must be made afresh. */
  @SuppressWarnings("ReferenceEquality")
  boolean carryOver(Site next) {
    if (next == site) {
      return true;
    }
    boolean fits =
        next.evacuation().from().equals(site.evacuation().from())
            && next.evacuation().targets().equals(site.evacuation().targets())
            && next.allPaths().equals(site.allPaths())
            && HostLayout.isSame(site.hosts(), next.hosts());
    site = fits ? next : site;
    return fits;
  }

  /**
   * Brings the rows up to date.
   *
   * @param residents each host, once for every VM that it owns
   * @param unknown the same for the VMs that were never seen
   * @param recounted the hosts for which either has changed since the last call
   */
  @SuppressWarnings("ReferenceEquality")
  Sheet update(
      List<HostFacts> hosts,
      Map<String, Evidence> evidence,
      Multiset<String> residents,
      Multiset<String> unknown,
      Set<String> recounted,
      PowerOff rule) {
    BitSet stale = new BitSet(facts.length);
    boolean allStale = !Objects.equals(rule.hallReservation(), lastRule.hallReservation());
    Object[] latest = hosts.toArray();
    for (int i = 0; i < facts.length; i++) {
      stale.set(i, allStale || facts[i] != latest[i]);
    }
    Stream<String> reheard =
        Sets.union(evidence.keySet(), lastEvidence.keySet()).stream()
            .filter(name -> !Objects.equals(evidence.get(name), lastEvidence.get(name)));
    Stream.of(recounted.stream(), reheard, rule.named(), lastRule.named())
        .flatMap(names -> names)
        .map(places::get)
        .filter(Objects::nonNull)
        .forEach(stale::set);
    lastRule = rule;
    lastEvidence = evidence;
    stale.stream()
        .forEach(i -> {
          HostFacts known = hosts.get(i);
          String name = known.host().name();
          PowerOff.Sight sight = known.sight();
          facts[i] = latest[i];
          guests[i] = rule.judge(known.host(), sight, residents.count(name), unknown.count(name));
          rows[i] = row(known, sight, residents.count(name), guests[i]);
        });
    stale.stream()
        .filter(i -> rows[i].hall().equals(site.evacuation().from()))
        .mapToObj(i -> rows[i].rack())
        .distinct()
        .forEach(rack -> racks.put(rack, rack(rack)));
    return new Sheet(List.of(rows), List.of(guests), List.copyOf(racks.values()), places);
  }

  /** A host that nobody is emptying is said to be empty only of guests. */
  private HostStatus row(HostFacts facts, PowerOff.Sight sight, int vms, PowerOff.Verdict own) {
    Host host = facts.host();
    Evidence evidence = lastEvidence.getOrDefault(host.name(), Evidence.NONE);
    boolean isInHall = host.hall().equals(lastRule.hall());
    PowerOff.Verdict verdict =
        isInHall || lastRule.drained().contains(host.name())
            ? lastRule.forRack(host.name(), evidence.forRack(own))
            : own;
    Finding disks = evidence.rackDisks();
    return new HostStatus(
        host.name(),
        host.hall(),
        host.rack(),
        HostStatus.State.valueOf(verdict.state().name()),
        facts.connected(),
        facts.awaited(),
        sight.off(),
        lastRule.cordoned().contains(host.name()),
        vms,
        sight.guests(),
        facts.unreachable(waysIn.computeIfAbsent(host.hall(), this::waysInto)),
        verdict.reason(),
        disks.kind() == Finding.Kind.OCCUPIED && isInHall ? disks.reason() : null,
        facts.shutOff(),
        evidence.offOutsiders());
  }

  /** The paths over which the evacuation or its return enters the hall, by their other end. */
  private List<List<LinkPath>> waysInto(String hall) {
    var night = site.evacuation();
    List<String> ends = hall.equals(night.from()) ? night.targets() : List.of(night.from());
    boolean takesPart = hall.equals(night.from()) || night.targets().contains(hall);
    return takesPart ? ends.stream().map(end -> site.paths(end, hall)).toList() : List.of();
  }

  private RackStatus rack(String name) {
    return RackStatus.of(
        Objects.requireNonNull(placesByRack.get(name)).stream().map(i -> rows[i]).toList());
  }
}
