package waves.scheduler.api;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toList;

import java.util.List;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.Stream;
import waves.scheduler.api.HostStatus.State;

/**
 * One rack of the hall that is being emptied.
 *
 * @param state {@code EMPTY} if it is safe to power off, and never {@code OFF}
 * @param hosts none if it holds only storage
 * @param reasons what keeps it from being safe
 * @param schedulers the ids of those that stand in it. They do not keep it from being safe
 */
public record RackStatus(
    String rack,
    State state,
    List<HostStatus> hosts,
    List<String> reasons,
    List<String> schedulers) {
  /** An earlier scheduler does not say where the schedulers stand. */
  public RackStatus {
    schedulers = Objects.requireNonNullElse(schedulers, List.of());
  }

  /** The same rack, with those of these schedulers that stand in it. */
  public RackStatus with(String hall, List<SchedulerPlace> places) {
    List<String> ids =
        places.stream()
            .filter(place -> hall.equals(place.hall()) && rack.equals(place.rack()))
            .map(SchedulerPlace::id)
            .toList();
    return new RackStatus(rack, state, hosts, reasons, ids);
  }

  /** The racks of one hall, by name. */
  public static List<RackStatus> ofHall(String hall, List<HostStatus> hosts) {
    return hosts.stream()
        .filter(host -> host.hall().equals(hall))
        .collect(groupingBy(HostStatus::rack, TreeMap::new, toList()))
        .values()
        .stream()
        .map(RackStatus::of)
        .toList();
  }

  /**
   * For a safe rack, its hosts that no listing vouches for, but only the word that they are off.
   * They include any that the inventory has dropped.
   */
  public List<String> hostsTakenOnWord() {
    if (state != State.EMPTY) {
      return List.of();
    }
    return Stream.concat(
            hosts.stream().filter(host -> host.state() == State.OFF).map(HostStatus::host),
            hosts.stream().flatMap(host -> host.offBeside().stream()).distinct())
        .toList();
  }

  /**
   * Its VMs that do not run, each with its host. Each keeps it from being safe until it is left
   * there.
   */
  public List<String> shutOff() {
    return hosts.stream()
        .flatMap(host -> host.shutOff().stream().map(vm -> vm + " on " + host.host()))
        .toList();
  }

  /** The rack that consists of these hosts. It is safe only if none of them has a reason. */
  public static RackStatus of(List<HostStatus> hosts) {
    List<String> reasons =
        hosts.stream().map(HostStatus::reason).filter(Objects::nonNull).distinct().toList();
    State state;
    if (hosts.stream().anyMatch(host -> host.state() == State.OCCUPIED || host.vms() > 0)) {
      state = State.OCCUPIED;
    } else if (hosts.stream().anyMatch(host -> host.state() == State.UNKNOWN)) {
      state = State.UNKNOWN;
    } else {
      state = reasons.isEmpty() ? State.EMPTY : State.RESERVED;
    }
    return new RackStatus(hosts.getFirst().rack(), state, hosts, reasons, List.of());
  }
}
