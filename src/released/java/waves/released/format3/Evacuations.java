package waves.released.format3;

import static java.util.stream.Collectors.toSet;

import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;
import waves.released.format3.proto.Evacuate;
import waves.released.format3.proto.PublishedMove;
import waves.released.format3.proto.Reply;
import waves.released.format3.proto.SetSchedule;
import waves.released.format3.proto.VmState;
import waves.released.site.Evacuation;
import waves.released.site.Host;
import waves.released.site.VmRules;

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
    if (request.getBack()) {
      return goBack(request);
    }
    InventoryChange stock = intake == null ? null : new InventoryChange(ledger, intake, epochMs);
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
    String note = stock == null ? "" : stock.apply(hosts);
    List<Tracked> leaving = requests.onOrBoundFor(scope);
    Reply.Builder reply = requests.send(leaving).setMessage(note);
    if (ledger.format().atLeast(Format.V3)) {
      requests.liftCancels(scope);
    }
    follow(request.getLikeList());
    setClock(leaving, start, adds, idle);
    renewStaging(request, adds, idle && adds);
    Emptying.add(ledger, request, scope);
    return reply;
  }

  /** Windows in seconds go on counting as before for the VMs that the command does not ask for. */
  private void setClock(List<Tracked> asked, @Nullable Long start, boolean adds, boolean idle) {
    Fleet fleet = ledger.fleet();
    Evacuation site = fleet.site().evacuation();
    EvacuationClock before = ledger.clock();
    ledger.setClock(
        switch (ledger.format()) {
          case V1 -> before.afterEvacuateV1(site, start, epochMs);
          case V2 -> before.afterEvacuateV2(site, start, adds, idle, epochMs);
          case V3 -> before.afterEvacuate(site, start, adds, idle, epochMs);
        });
    long fromMs = before.acknowledgedEpochMs();
    if (!ledger.format().atLeast(Format.V3)
        || fromMs == 0
        || fromMs == ledger.clock().acknowledgedEpochMs()) {
      return;
    }
    Set<String> afresh = requests.withAllMates(asked).stream().map(Tracked::name).collect(toSet());
    for (Tracked vm : fleet.copyOfAll()) {
      boolean pinned = vm.state().getWindowsFromEpochMs() != 0;
      if (afresh.contains(vm.name()) && pinned) {
        fleet.update(vm.name(), VmState.Builder::clearWindowsFromEpochMs);
      } else if (!afresh.contains(vm.name()) && !pinned && !vm.state().getGoalHall().isEmpty()) {
        fleet.update(vm.name(), state -> state.setWindowsFromEpochMs(fromMs));
      }
    }
  }

  /** New work after a finished or cancelled evacuation needs leave that was given for it. */
  private void renewStaging(Evacuate request, boolean adds, boolean newWork) {
    ledger.changeSettings(settings ->
        settings
            .setStagingAll(
                request.getAllowStaging()
                    || settings.getStagingAhead()
                    || (settings.getStagingAll() && !newWork))
            .setStagingAhead(settings.getStagingAhead() && !adds));
  }

  /** Begins the way back, or asks again for its VMs if this evacuation is one already. */
  private Reply.Builder goBack(Evacuate request) throws Refusal {
    boolean begins = !WayBack.hasBegun(ledger.fleet().all());
    boolean idle = ledger.fleet().vmsLeft() == 0;
    boolean adds = begins || returning().stream().anyMatch(Evacuations::isLeftBehind);
    Long start = request.hasStartEpochMs() ? request.getStartEpochMs() : null;
    if (begins) {
      swapHalls();
    } else if (start != null && !adds) {
      requireStartsAbout(start);
    }
    Reply.Builder reply = requests.send(returning());
    setClock(returning(), start, adds, idle);
    renewStaging(request, adds, begins);
    List<String> displaced =
        returning().stream()
            .filter(vm -> vm.due() && !isOpen(vm.state().getOriginalHost()))
            .map(Tracked::name)
            .toList();
    return displaced.isEmpty()
        ? reply
        : reply.setMessage(
            "%,d of them, such as %s, will get another host, since their own is gone, off or cordoned"
                .formatted(displaced.size(), displaced.getFirst()));
  }

  private void swapHalls() throws Refusal {
    Fleet out = ledger.fleet();
    WayBack way =
        WayBack.of(out.inventory(), out.all(), ledger.settings(), epochMs, ledger.format());
    var stock = new InventoryChange(ledger, new Intake(way.inventory()), epochMs);
    if (way.moving().isEmpty()) {
      throw new Refusal(
          "no VM that began in %s runs in %s, but for any that are excluded"
              .formatted(out.inventory().getFromHall(), out.inventory().getToHall()));
    }
    stock.apply(hosts);
    Fleet back = ledger.fleet();
    for (Tracked vm : back.copyOfAll()) {
      // The way back has opened the windows of the inventory's rows, and this VM has none there.
      VmRules rules = vm.listed().rules();
      if (vm.state().hasFound()
          && rules.closedBefore(epochMs)
          && ledger.format().atLeast(Format.V3)) {
        back.setRules(vm.name(), rules.withWindow(null, null));
      }
    }
    way.hosts()
        .forEach((vm, host) -> {
          if (back.find(vm) != null) {
            back.update(vm, state -> state.setOriginalHost(host));
          }
        });
  }

  private List<Tracked> returning() {
    return ledger.fleet().all().stream().filter(vm -> vm.state().hasOriginalHost()).toList();
  }

  private static boolean isLeftBehind(Tracked vm) {
    return vm.present() && !vm.state().getExcluded() && vm.state().getCancelled();
  }

  private boolean isOpen(String host) {
    return ledger.fleet().findHost(host) != null
        && !ledger.fleet().isBeingEmptied(host)
        && ledger.controls().takesVms(host);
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
    } else if (change.hasStartEpochMs() && ledger.format().atLeast(Format.V3)) {
      clock = clock.lapsed(epochMs);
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
