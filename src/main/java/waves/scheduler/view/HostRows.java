package waves.scheduler.view;

import com.google.common.collect.Multiset;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;
import waves.planner.Controls;
import waves.scheduler.api.HostStatus;
import waves.scheduler.api.Status;
import waves.site.Host;
import waves.site.Link;
import waves.site.Site;

/** The rows of one layout of hosts, and its racks' states, kept from one status to the next. */
final class HostRows {
  /** Every host's row, and the racks of the hall that is being emptied. */
  record Sheet(List<HostStatus> hosts, Status.Racks racks) {
    static final Sheet NONE = new Sheet(List.of(), new Status.Racks(0, List.of(), List.of()));
  }

  private static final class Rack {
    final List<Integer> places = new ArrayList<>();
    HostStatus.State state = HostStatus.State.UNKNOWN;
  }

  private Site site;
  private final List<Link> links;
  private final Map<String, Integer> places = new HashMap<>();
  private final Map<String, Rack> racks = new LinkedHashMap<>();
  private final Object[] facts;
  private final HostStatus[] rows;
  private Set<String> wereInMove = Set.of();
  private Set<String> wereCordoned = Set.of();

  HostRows(Site site) {
    this.site = site;
    links = site.crossings();
    facts = new Object[site.hosts().size()];
    rows = new HostStatus[facts.length];
    for (Host host : site.hosts()) {
      if (host.hall().equals(site.evacuation().from())) {
        racks.computeIfAbsent(host.rack(), _ -> new Rack()).places.add(places.size());
      }
      places.put(host.name(), places.size());
    }
  }

  /** Goes on to another inventory, unless its rows must be made afresh. */
  boolean carryOver(Site next) {
    boolean fits =
        next.evacuation().from().equals(site.evacuation().from())
            && next.crossings().equals(links)
            && HostLayout.isSame(site.hosts(), next.hosts());
    site = fits ? next : site;
    return fits;
  }

  /**
   * Brings the rows up to date.
   *
   * @param recounted the hosts whose residents have changed since the last call
   */
  @SuppressWarnings("ReferenceEquality")
  Sheet update(
      List<HostFacts> hosts,
      Multiset<String> residents,
      Set<String> recounted,
      Set<String> inMove,
      Controls controls) {
    BitSet stale = new BitSet(facts.length);
    Object[] latest = hosts.toArray();
    for (int i = 0; i < facts.length; i++) {
      stale.set(i, facts[i] != latest[i]);
    }
    Stream.of(recounted, inMove, wereInMove, controls.cordoned(), wereCordoned)
        .flatMap(Set::stream)
        .map(places::get)
        .filter(Objects::nonNull)
        .forEach(stale::set);
    wereInMove = inMove;
    wereCordoned = controls.cordoned();
    stale.stream()
        .forEach(i -> {
          String name = hosts.get(i).host().name();
          facts[i] = latest[i];
          rows[i] = hosts.get(i).row(residents.count(name), inMove.contains(name), controls, links);
        });
    stale.stream()
        .mapToObj(i -> racks.get(rows[i].rack()))
        .filter(Objects::nonNull)
        .distinct()
        .forEach(rack ->
            rack.state = HostStatus.ofRack(rack.places.stream().map(i -> rows[i]).toList()));
    return new Sheet(List.of(rows), summary());
  }

  private Status.Racks summary() {
    List<String> safe = new ArrayList<>();
    List<String> unknown = new ArrayList<>();
    racks.forEach((name, rack) -> {
      switch (rack.state) {
        case EMPTY, OFF -> safe.add(name);
        case UNKNOWN -> unknown.add(name);
        case OCCUPIED -> {}
      }
    });
    return new Status.Racks(racks.size(), safe, unknown);
  }
}
