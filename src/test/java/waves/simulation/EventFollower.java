package waves.simulation;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Sets;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import waves.audit.evidence.Event;
import waves.control.guests.PausedGuests;
import waves.control.proto.EventRecord;
import waves.control.replica.SchedulerCore;
import waves.scheduler.api.DrainStatus;
import waves.scheduler.api.HostStatus;
import waves.scheduler.api.VmStatus;
import waves.scheduler.view.StatusSnapshot;
import waves.site.Host;

/**
 * A cloud's control plane. It reads events from one replica after another, and believes nothing
 * else.
 */
final class EventFollower {
  /** A block's end is announced only after ten seconds. */
  private static final double ANNOUNCED_WITHIN_S = 12;

  /** The leader looks for new blocks once a second, and must then commit its findings. */
  private static final double BLOCK_ANNOUNCED_WITHIN_S = 1.5;

  /** Status may lag a guest's start or end by about so long. */
  private static final double KNOWN_WITHIN_S = 1;

  final List<EventRecord> read = new ArrayList<>();

  private final Simulation simulation;
  private final Map<String, String> hosts = new HashMap<>();
  private final Map<String, String> rackKeys = new HashMap<>();
  private final Set<String> blocked = new TreeSet<>();
  private final Set<String> safe = new TreeSet<>();
  private final Set<Long> undecided = new HashSet<>();
  private final List<String> wrong = new ArrayList<>();
  private int turn;

  EventFollower(Simulation simulation) {
    this.simulation = simulation;
    for (Host host : simulation.scene.world.site().hosts()) {
      rackKeys.put(host.name(), host.rackKey());
    }
  }

  /**
   * Reads from the next replica, beginning with the last event again, which it must know by the
   * same index.
   */
  void poll() {
    SchedulerCore core =
        simulation.log.replicas.get(turn++ % simulation.log.replicas.size()).core();
    if (core == null || core.ledger().events().lastIndex() < read.size()) {
      return;
    }
    int again = Math.min(1, read.size());
    List<EventRecord> events =
        requireNonNull(core.ledger().events().after(read.size() - again, Integer.MAX_VALUE));
    if (again > 0 && !events.getFirst().equals(read.getLast())) {
      wrong.add("replicas differ on event " + read.size());
    }
    events.stream().skip(again).forEach(this::take);
  }

  private void take(EventRecord event) {
    read.add(event);
    if (!event.getVm().isEmpty()) {
      hosts.compute(event.getVm(), (_, _) -> event.getHost().isEmpty() ? null : event.getHost());
    }
    String rack = event.getHall() + "/" + event.getRack();
    boolean follows =
        switch (event.getKind()) {
          case ADMITTED ->
              undecided.add(event.getAttempt())
                  && !safe.contains(rackKeys.getOrDefault(event.getDestination(), ""));
          case SWITCHOVER, ABORTED -> undecided.remove(event.getAttempt());
          case BLOCKED -> blocked.add(event.getVm());
          case UNBLOCKED -> blocked.remove(event.getVm());
          case RACK_SAFE ->
              safe.add(rack)
                  && hosts.values().stream().noneMatch(host -> rack.equals(rackKeys.get(host)));
          case RACK_UNSAFE -> safe.remove(rack);
          case FOUND, LISTED -> !safe.contains(rackKeys.getOrDefault(event.getHost(), ""));
          default -> true;
        };
    if (!follows) {
      wrong.add(
          "event %d does not follow from those before: %s"
              .formatted(read.size(), Transcript.brief(event)));
    }
  }

  /** Where it differs from the hypervisors and from status, once the night is over. */
  List<String> errors() {
    StatusSnapshot before = status();
    StatusSnapshot now = statusOnceAnnounced();
    Map<String, String> truth = new HashMap<>();
    simulation.halls.hosts.forEach((name, host) ->
        host.hypervisor.guests().stream()
            .filter(guest -> PausedGuests.isInService(guest))
            .forEach(guest -> truth.put(guest.getVm(), name)));
    compare("hosts", hosts, truth);
    compareStates(before, now);
    return wrong;
  }

  /**
   * A blocked VM may be tried again at any moment, and the wait for a lost member may end and make
   * a rack safe. Only such a VM or rack is given more time.
   */
  private void compareStates(StatusSnapshot before, StatusSnapshot now) {
    Set<String> retried = Sets.difference(blocks(before), blocks(now));
    Set<String> freed = Sets.difference(safeRacks(now), safeRacks(before));
    Set<String> fresh = Set.copyOf(Sets.difference(blocks(now), blocked));
    compare("blocks", Sets.difference(blocked, retried), Sets.difference(blocks(now), fresh));
    compare("safe racks", Sets.difference(safe, freed), Sets.difference(safeRacks(now), freed));
    boolean again = !freed.isEmpty() || !Collections.disjoint(blocked, retried);
    awaitBlocks(fresh);
    if (again) {
      compareStates(now, statusOnceAnnounced());
    }
  }

  /** Status may show a block just before its event is logged, but that event must then follow. */
  private void awaitBlocks(Set<String> vms) {
    if (vms.isEmpty()) {
      return;
    }
    int known = read.size();
    simulation.pass(BLOCK_ANNOUNCED_WITHIN_S);
    simulation.log.replicas.forEach(_ -> poll());
    Set<String> announced = new TreeSet<>();
    read.stream()
        .skip(known)
        .filter(event -> event.getKind() == EventRecord.Kind.BLOCKED)
        .forEach(event -> announced.add(event.getVm()));
    compare("new blocks", Sets.intersection(announced, vms), vms);
  }

  private static Set<String> blocks(StatusSnapshot snapshot) {
    return new TreeSet<>(snapshot.vms(VmStatus.State.BLOCKED).stream().map(VmStatus::vm).toList());
  }

  /** Those of the evacuation's hall, and of each hall that a drain empties whole. */
  private static Set<String> safeRacks(StatusSnapshot snapshot) {
    Set<String> halls = new TreeSet<>(Set.of(snapshot.status().fromHall()));
    snapshot.status().drains().stream()
        .map(DrainStatus::hall)
        .filter(Objects::nonNull)
        .forEach(halls::add);
    Set<String> racks = new TreeSet<>();
    for (String hall : halls) {
      snapshot.racks(hall).stream()
          .filter(rack -> rack.state() == HostStatus.State.EMPTY)
          .forEach(rack -> racks.add(hall + "/" + rack.rack()));
    }
    return racks;
  }

  private StatusSnapshot statusOnceAnnounced() {
    simulation.pass(ANNOUNCED_WITHIN_S);
    while (hasFreshChurn()) {
      simulation.pass(1);
    }
    StatusSnapshot now = status();
    simulation.log.replicas.forEach(_ -> poll());
    return now;
  }

  /** Tenants go on creating and deleting guests after the night. */
  private boolean hasFreshChurn() {
    return simulation.evidence().reversed().stream()
        .takeWhile(event -> event.atS() > simulation.scene.nowS() - KNOWN_WITHIN_S)
        .anyMatch(event -> event instanceof Event.Created || event instanceof Event.Deleted);
  }

  private StatusSnapshot status() {
    List<StatusSnapshot> answers = new ArrayList<>();
    SimulatedScheduler leader = requireNonNull(simulation.log.leader());
    requireNonNull(leader.core())
        .read(
            view -> answers.add(simulation.operator.reader(leader, view.orElseThrow()).snapshot()),
            leader.node.nowS());
    while (answers.isEmpty()) {
      simulation.pass(0.01);
    }
    return answers.getFirst();
  }

  private void compare(String what, Object believed, Object truth) {
    if (!believed.equals(truth)) {
      wrong.add("the events give the %s as %s, and they are %s".formatted(what, believed, truth));
    }
  }
}
