package waves.control.ledger;

import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;
import waves.control.proto.Evacuate;
import waves.control.proto.PublishedMove;
import waves.control.proto.Reply;
import waves.control.proto.SetSchedule;
import waves.control.proto.VmState;
import waves.site.Evacuation;
import waves.site.Host;

/** Applies the commands that say what is emptied, and when. */
final class Evacuations {
  private final Ledger ledger;
  private final Requests requests;
  private final HostRecords hosts;
  private final long epochMs;

  Evacuations(Ledger ledger, Requests requests, HostRecords hosts, long epochMs) {
    this.ledger = ledger;
    this.requests = requests;
    this.hosts = hosts;
    this.epochMs = epochMs;
  }

  Reply.Builder evacuate(Evacuate request, @Nullable Intake intake) throws Refusal {
    Stocktaking stock = intake == null ? null : new Stocktaking(ledger, intake);
    Fleet next = stock == null ? ledger.fleet() : stock.next();
    Set<String> scope = scope(next, request);
    boolean goesOn = ledger.hasInventory() && (stock == null || stock.keepsHalls());
    boolean adds = !goesOn || addsVms(next, scope);
    boolean idle = !goesOn || ledger.fleet().vmsLeft() == 0;
    Long start = request.hasStartEpochMs() ? request.getStartEpochMs() : null;
    boolean setsStart = ledger.format().atLeast(Format.V2);
    if (setsStart && start != null && !adds) {
      requireStartsAbout(start);
    }
    if (stock != null) {
      stock.apply(hosts, epochMs);
    }
    Reply.Builder reply = requests.empty(scope);
    follow(request.getLikeList());
    Evacuation site = next.site().evacuation();
    ledger.setClock(
        setsStart
            ? ledger.clock().afterEvacuate(site, start, adds, idle, epochMs)
            : ledger.clock().afterEvacuateV1(site, start, epochMs));
    ledger.changeSettings(settings -> {
      // New work after a finished or cancelled evacuation needs leave of its own.
      settings.setStagingAll(
          request.getAllowStaging() || (settings.getStagingAll() && !(idle && adds)));
      if (request.getHostsCount() + request.getRacksCount() == 0) {
        settings.setWholeHall(true);
      } else {
        Set<String> emptying = new TreeSet<>(settings.getEmptyingHostsList());
        emptying.addAll(scope);
        settings.clearEmptyingHosts().addAllEmptyingHosts(emptying);
      }
    });
    return reply;
  }

  /** Replaces the plan that the evacuation follows, if one is given. */
  private void follow(List<PublishedMove> plan) {
    if (plan.isEmpty()) {
      return;
    }
    Fleet fleet = ledger.fleet();
    fleet.copyOfAll().stream()
        .filter(vm -> vm.state().hasPublished())
        .forEach(vm -> fleet.update(vm.name(), VmState.Builder::clearPublished));
    for (PublishedMove move : plan) {
      if (fleet.find(move.getVm()) != null) {
        fleet.update(move.getVm(), state -> state.setPublished(move.toBuilder().clearVm()));
      }
    }
  }

  private void requireStartsAbout(long start) throws Refusal {
    EvacuationClock clock = ledger.clock();
    if (clock.acknowledgedEpochMs() != 0 && !clock.startsAbout(start, epochMs)) {
      throw new Refusal(
          "all these VMs were asked for already, and a repeat does not change the start; to change it, run `waves schedule --start %s`"
              .formatted(Details.time(start)));
    }
  }

  /**
   * Whether these hosts hold VMs that are not due yet, judged before the next inventory is taken.
   */
  private boolean addsVms(Fleet next, Set<String> scope) {
    Fleet known = ledger.fleet();
    for (Tracked vm : known.all()) {
      if (!vm.due()
          && vm.present()
          && !vm.state().getExcluded()
          && scope.contains(vm.host().name())) {
        return true;
      }
    }
    int place = 0;
    for (Tracked vm : next.all()) {
      if (known.find(vm.name(), place++) == null && scope.contains(vm.host().name())) {
        return true;
      }
    }
    return false;
  }

  /** The hosts that an evacuation empties. */
  private static Set<String> scope(Fleet fleet, Evacuate request) throws Refusal {
    String from = fleet.site().evacuation().from();
    Set<String> hosts = new TreeSet<>(request.getHostsList());
    Set<String> racks = new TreeSet<>(request.getRacksList());
    Set<String> unknown = new TreeSet<>(hosts);
    unknown.addAll(racks);
    boolean wholeHall = unknown.isEmpty();
    Set<String> scope = new TreeSet<>();
    for (Host host : fleet.site().hosts()) {
      if (host.hall().equals(from)
          && (wholeHall || hosts.contains(host.name()) || racks.contains(host.rack()))) {
        scope.add(host.name());
        unknown.remove(host.name());
        unknown.remove(host.rack());
      }
    }
    if (!unknown.isEmpty()) {
      throw new Refusal("%s has no rack or host %s".formatted(from, String.join(", ", unknown)));
    }
    return scope;
  }

  void schedule(SetSchedule change) throws Refusal {
    EvacuationClock clock = ledger.clock();
    if (change.hasDeadlineEpochMs()) {
      clock = clock.withDeadline(change.getDeadlineEpochMs());
    } else if (!ledger.format().atLeast(Format.V2)) {
      // In format 1 the deadline never followed the start.
      clock = clock.withDeadline(clock.deadlineEpochMs());
    }
    if (change.hasStartEpochMs()) {
      Fleet fleet = ledger.fleet();
      Evacuation site = fleet.site().evacuation();
      clock = clock.withStart(site, change.getStartEpochMs(), fleet.vmsLeft() == 0, epochMs);
    }
    if (clock.deadlineEpochMs() != 0 && clock.deadlineEpochMs() <= clock.startEpochMs()) {
      throw new Refusal("the deadline must come after the start");
    }
    ledger.setClock(clock);
  }
}
