package waves.scheduler.view;

import com.google.common.collect.Maps;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.SortedSet;
import java.util.TreeSet;
import waves.control.leader.storage.Finding;
import waves.scheduler.api.HostStatus.State;
import waves.scheduler.api.RackStatus;

/**
 * Judges the racks of the evacuation's hall that hold storage and no host. No agent stands in such
 * a rack, so it is safe only once the whole hall is: every rack of hosts must be safe, and no store
 * that may stand in it may be in use.
 *
 * @param racksOfHosts the hall's other racks
 */
record StorageRacks(StatusSnapshot.Facts facts, List<RackStatus> racksOfHosts) {
  /** By rack, what is known of the use of the stores that may stand in it. */
  SortedMap<String, Finding> uses() {
    SortedSet<String> racks = new TreeSet<>();
    facts.stores().keySet().forEach(store -> racks.addAll(store.racks()));
    racksOfHosts.forEach(rack -> racks.remove(rack.rack()));
    return Maps.asMap(racks, this::use);
  }

  List<RackStatus> all() {
    Finding hall = ofHall();
    return uses().entrySet().stream()
        .map(use -> row(use.getKey(), use.getValue().and(hall)))
        .toList();
  }

  private Finding use(String rack) {
    return facts.stores().entrySet().stream()
        .filter(store -> store.getKey().standsIn(facts.rows().fromHall(), rack))
        .map(Map.Entry::getValue)
        .reduce(Finding.CLEAR, Finding::and);
  }

  private Finding ofHall() {
    if (racksOfHosts.isEmpty() || !facts.emptying().getWholeHall()) {
      return new Finding(Finding.Kind.RESERVED, "no evacuation empties the whole hall");
    }
    return racksOfHosts.stream()
        .filter(rack -> rack.state() != State.EMPTY)
        .map(rack ->
            new Finding(
                Finding.Kind.RESERVED,
                "it holds only storage, and waits until rack %s is safe".formatted(rack.rack())))
        .findFirst()
        .orElse(Finding.CLEAR);
  }

  private static RackStatus row(String rack, Finding finding) {
    State state =
        switch (finding.kind()) {
          case CLEAR -> State.EMPTY;
          case RESERVED -> State.RESERVED;
          case UNKNOWN -> State.UNKNOWN;
          case OCCUPIED -> State.OCCUPIED;
        };
    List<String> reasons = finding.isClear() ? List.of() : List.of(finding.reason());
    return new RackStatus(rack, state, List.of(), reasons, List.of());
  }
}
