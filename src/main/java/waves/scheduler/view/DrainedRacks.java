package waves.scheduler.view;

import static java.util.stream.Collectors.toSet;

import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;
import waves.scheduler.api.DrainStatus;
import waves.scheduler.api.DrainStatus.Stage;
import waves.scheduler.api.HostStatus;
import waves.scheduler.api.RackStatus;

/** The racks of a hall that a drain empties whole, judged by the same host rows as any others. */
final class DrainedRacks {
  private DrainedRacks() {}

  /** Those of the hall of the last such drain, or none. */
  static List<RackStatus> ofLast(List<DrainStatus> drains, List<HostStatus> hosts) {
    return halls(drains.reversed())
        .findFirst()
        .map(hall -> of(hall, drains, hosts))
        .orElse(List.of());
  }

  /** Those of every such hall but one, which an evacuation empties. */
  static List<RackStatus> ofAllBut(
      String evacuated, List<DrainStatus> drains, List<HostStatus> hosts) {
    return halls(drains)
        .filter(hall -> !hall.equals(evacuated))
        .flatMap(hall -> of(hall, drains, hosts).stream())
        .toList();
  }

  private static Stream<String> halls(List<DrainStatus> drains) {
    return drains.stream()
        .filter(drain -> drain.state() != DrainStatus.State.ENDED)
        .map(DrainStatus::hall)
        .filter(Objects::nonNull)
        .distinct();
  }

  /** None if no such drain is open. */
  static List<RackStatus> of(String hall, List<DrainStatus> drains, List<HostStatus> hosts) {
    Set<String> out =
        drains.stream()
            .filter(drain -> hall.equals(drain.hall()))
            .flatMap(drain -> drain.hosts().stream())
            .filter(host -> host.stage() == Stage.EMPTY || host.stage() == Stage.EMPTYING)
            .map(DrainStatus.DrainedHost::host)
            .collect(toSet());
    return out.isEmpty()
        ? List.of()
        : RackStatus.ofHall(hall, hosts).stream().map(rack -> unlessGivenBack(rack, out)).toList();
  }

  /** Only the drain keeps guests off these hosts, so one that it has given back may get some. */
  private static RackStatus unlessGivenBack(RackStatus rack, Set<String> out) {
    List<String> reasons =
        rack.hosts().stream()
            .map(HostStatus::host)
            .filter(host -> !out.contains(host))
            .map(host -> host + " was given back, and takes guests")
            .toList();
    return rack.state() == HostStatus.State.EMPTY && !reasons.isEmpty()
        ? new RackStatus(
            rack.rack(), HostStatus.State.RESERVED, rack.hosts(), reasons, rack.schedulers())
        : rack;
  }
}
