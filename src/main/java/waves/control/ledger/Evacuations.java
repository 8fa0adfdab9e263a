package waves.control.ledger;

import static java.util.stream.Collectors.toSet;

import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import waves.control.ledger.history.Details;
import waves.control.ledger.inventory.InventoryIntake;
import waves.control.ledger.inventory.SiteIndex;
import waves.control.ledger.rows.EvacuationClock;
import waves.control.ledger.rows.VmState;
import waves.control.proto.Evacuate;
import waves.control.proto.Membership;
import waves.control.proto.PublishedMove;
import waves.control.proto.Reply;
import waves.control.proto.Request;
import waves.control.proto.Scope;
import waves.control.proto.SetSchedule;
import waves.site.Evacuation;
import waves.site.Vm;

/** Applies the commands that say what is emptied, and when. */
record Evacuations(Ledger ledger, MoveCommands requests, HostEntries hosts, long epochMs) {

  Reply.Builder evacuate(Evacuate request, @Nullable InventoryIntake intake) throws Refusal {
    if (request.getBack()) {
      requireOne(ledger.fleet().files());
      return goBack(request);
    }
    boolean turns = ledger.fleet().returnsUnswapped() && isAtRest();
    InventoryIntake files =
        intake == null && turns ? new InventoryIntake(ledger.fleet().site()) : intake;
    InventoryChange stock =
        files == null ? null : new InventoryChange(ledger, files, turns, epochMs);
    SiteIndex next = stock == null ? ledger.fleet().files() : stock.difference().next();
    requireOne(next);
    Set<String> scope = scope(next, request);
    boolean goesOn = stock == null || stock.goesOn();
    boolean adds =
        !goesOn || addsVms(next, stock == null ? List.of() : stock.difference().rows(), scope);
    if (intake != null && goesOn && adds && isSwappedReturnOver(scope)) {
      stock = new InventoryChange(ledger, intake, true, epochMs);
      goesOn = false;
    }
    boolean idle = !goesOn || ledger.fleet().vmsLeft() == 0;
    Long start = request.hasStartEpochMs() ? request.getStartEpochMs() : null;

    if (start != null && !adds) {
      requireStartsAbout(start);
    }
    String note = stock == null ? "" : stock.apply(hosts);
    if (ledger.fleet().returnsUnswapped()) {
      interruptReturn();
    }
    Scope.Builder empties = Scope.newBuilder().setHall(next.fromHall());
    if (request.getHostsCount() + request.getRacksCount() == 0) {
      empties.setWholeHall(true);
    } else {
      empties.addAllRacks(new TreeSet<>(request.getRacksList())).addAllHosts(scope);
    }
    if (empties.getWholeHall()) {
      leaveOpenUntil(start != null ? start : ledger.clock().startEpochMs());
    }
    reopenIfSwapped(next);
    List<VmState> leaving = requests.onOrBoundFor(scope);
    Request.Builder drain =
        Request.newBuilder()
            .setKind(Request.Kind.EVACUATE)
            .setLeaveShutOff(request.getLeaveShutOff())
            .setSubject(empties)
            .addAllToHalls(next.toHalls())
            .setWithFiles(intake != null);
    Reply.Builder reply = send(leaving, drain).setMessage(note);
    requests.liftCancels(scope);
    List<String> ended = new MovesBack(ledger).callOff(scope);
    Stream.concat(ended.stream(), leaving.stream().filter(vm -> vm.hasMove()).map(VmState::name))
        .findFirst()
        .ifPresent(vm ->
            Commands.addNote(
                reply, "this calls off moves back and moves to targets, such as that of " + vm));
    follow(request.getLikeList());
    setClock(leaving, start, adds, idle);
    renewStaging(request, adds, idle && adds);
    return reply;
  }

  /** Also notes where this evacuation leads. */
  private void reopenIfSwapped(SiteIndex files) {
    ledger.reopenSwapped(files.fromHall(), files.toHalls());
    ledger.noteDirection(files);
  }

  /** To schedule the night does not send an open drain's guests out of the hall ahead of it. */
  private void leaveOpenUntil(long startEpochMs) {
    Fleet fleet = ledger.fleet();
    if (epochMs < startEpochMs
        && fleet.hostDrains().filling(fleet.files()) != null
        && !ledger.emptying().getWholeHall()) {
      ledger.keepEmptied();
      fleet.scopes().setOpenUntilStart(fleet.hostDrains().lastId());
    }
  }

  /** Whether no move of this return is due or open, and no VM has left the hall again during it. */
  private boolean isAtRest() {
    return isStill() && ledger.fleet().all().stream().noneMatch(this::hasLeft);
  }

  /**
   * Whether a return from one hall has taken all its VMs home, and no other has left that hall. The
   * request of one that is absent or excluded must not be lost, so it must be on one of these
   * hosts.
   */
  private boolean isSwappedReturnOver(Set<String> scope) {
    return isSwappedReturn()
        && isStill()
        && ledger.fleet().all().stream()
            .noneMatch(vm -> vm.pending() && !scope.contains(vm.host().name()))
        && ledger.fleet().all().stream()
            .noneMatch(vm ->
                vm.evacuation().hasHome()
                    ? vm.cancelled() && vm.present() && !vm.excluded()
                    : hasLeft(vm));
  }

  /** Whether an {@code evacuate} that came during such a return has taken other VMs out too. */
  private boolean hasOutgrownReturn() {
    Fleet fleet = ledger.fleet();
    return isSwappedReturn()
        && fleet.requests().all().stream().anyMatch(one -> one.getKind() == Request.Kind.EVACUATE)
        && fleet.all().stream().anyMatch(vm -> !vm.evacuation().hasHome() && hasLeft(vm));
  }

  private boolean isSwappedReturn() {
    return ledger.fleet().isReturning() && !ledger.fleet().returnsUnswapped();
  }

  private boolean isStill() {
    return ledger.fleet().vmsLeft() == 0
        && OffHosts.underWay(ledger).isEmpty()
        && ledger.fleet().groups().open().isEmpty();
  }

  private boolean hasLeft(VmState vm) {
    return vm.journey().getSwitchedEpochMs() != 0
        && !ledger.fleet().files().isBeingEmptied(vm.host().name());
  }

  /**
   * Closes a return from several halls. The VMs keep their journeys, which open moves and the next
   * return need, but their costs stay in its record.
   */
  private void interruptReturn() {
    Fleet fleet = ledger.fleet();
    ledger.archive().close(epochMs);
    fleet.copyOfAll().forEach(vm -> fleet.changeJourney(vm.name(), Costs::clear));
    ledger.history().clearUsage();
    ledger.endStaging();
    ledger.setClock(ledger.clock().forOtherHalls(epochMs));
    for (VmState vm : returning()) {
      if (vm.journey().getSwitchedEpochMs() == 0
          && !fleet.files().isBeingEmptied(vm.host().name())) {
        fleet.changeJourney(
            vm.name(), journey -> journey.setHome(vm.evacuation().getHome()).setOwedHome(true));
      }
      fleet.assign(vm.name(), next -> next.clearHome().clearFromAnyHall());
      if (vm.evacuation().getFromAnyHall()
          && vm.pending()
          && !fleet.files().isEitherHall(vm.host().hall())) {
        new MovesBack(ledger).fetch(fleet.get(vm.name()));
      }
    }
  }

  static void requireOne(SiteIndex files) throws Refusal {
    if (!files.site().hasEvacuation()) {
      throw new Refusal("the site has no `evacuate`; add it, or use `waves drain`");
    }
  }

  private Reply.Builder send(List<VmState> leaving, Request.Builder drain) {
    List<VmState> asked = requests.ask(leaving, drain);
    return Reply.newBuilder().setVms((int) asked.stream().filter(VmState::due).count());
  }

  /** Windows in seconds go on counting as before for the VMs that the command does not ask for. */
  private void setClock(List<VmState> asked, @Nullable Long start, boolean adds, boolean idle) {
    Fleet fleet = ledger.fleet();
    Evacuation site = fleet.site().evacuation();
    EvacuationClock before = ledger.clock();
    ledger.setClock(before.afterEvacuate(site, start, adds, idle, epochMs));
    long fromMs = before.acknowledgedEpochMs();
    if (fromMs == 0 || fromMs == ledger.clock().acknowledgedEpochMs()) {
      return;
    }
    Set<String> afresh = fleet.withMates(asked).stream().map(VmState::name).collect(toSet());
    for (VmState vm : fleet.copyOfAll()) {
      boolean pinned = vm.evacuation().getWindowsFromEpochMs() != 0;
      if (afresh.contains(vm.name()) && pinned) {
        fleet.assign(vm.name(), Membership.Builder::clearWindowsFromEpochMs);
      } else if (!afresh.contains(vm.name()) && !pinned && !vm.goalHall().isEmpty()) {
        fleet.assign(vm.name(), next -> next.setWindowsFromEpochMs(fromMs));
      }
    }
  }

  /** New work after a finished or cancelled evacuation needs leave that was given for it. */
  private void renewStaging(Evacuate request, boolean adds, boolean newWork) {
    if (newWork) {
      ledger.endStaging();
    }
    ledger.changeSettings(settings -> {
      settings.setStagingAll(
          request.getAllowStaging() || settings.getStagingAhead() || settings.getStagingAll());
      if (adds) {
        settings.clearStagingAhead().clearStagingGroupsAhead();
      }
    });
  }

  /** Begins the way back, or asks again for its VMs if this evacuation is one already. */
  private Reply.Builder goBack(Evacuate request) throws Refusal {
    if (request.getLeaveShutOff()) {
      throw new Refusal(
          "a return cannot leave shut-off VMs beforehand; use `waves leave` for them");
    }
    boolean outgrown = hasOutgrownReturn();
    if (outgrown && ledger.fleet().requests().all().stream().noneMatch(Request::getWithFiles)) {
      throw new Refusal(
          "an evacuation has followed the last return with no files, so nothing says which way the links' counters count; repeat `waves evacuate` with files for %s, and then this"
              .formatted(ledger.fleet().files().fromHall()));
    }
    boolean begins = !ledger.fleet().isReturning() || outgrown;
    boolean idle = ledger.fleet().vmsLeft() == 0;
    boolean adds =
        begins
            || returning().stream()
                .anyMatch(vm -> vm.present() && !vm.excluded() && vm.cancelled());
    Long start = request.hasStartEpochMs() ? request.getStartEpochMs() : null;
    if (begins) {
      turnRound();
    } else if (start != null && !adds) {
      requireStartsAbout(start);
    }
    if (!begins) {
      dropFormerMates();
    }
    fetch(returning().stream().filter(this::isInFurtherHall));
    Reply.Builder reply =
        send(
            returning(),
            Request.newBuilder()
                .setKind(Request.Kind.RETURN)
                .addToHalls(ledger.fleet().evacuationHall()));
    setClock(returning(), start, adds, idle);
    renewStaging(request, adds, begins);
    ledger.reopenHalls(ledger.fleet().evacuationHall()::equals);
    List<String> displaced =
        returning().stream()
            .filter(vm -> vm.due() && !isOpen(vm.evacuation().getHome()))
            .map(VmState::name)
            .toList();
    if (!displaced.isEmpty()) {
      reply.setMessage(
          "%,d of them, such as %s, will get another host, since their own is gone, off or cordoned"
              .formatted(displaced.size(), displaced.getFirst()));
    }

    return reply;
  }

  /** A VM that was only to go with its group is not asked again once it has left that. */
  private void dropFormerMates() {
    Set<String> groups =
        returning().stream()
            .filter(vm -> !vm.evacuation().getHome().isEmpty() && !vm.group().isEmpty())
            .map(VmState::group)
            .collect(toSet());
    returning().stream()
        .filter(vm ->
            vm.cancelled() && vm.evacuation().getHome().isEmpty() && !groups.contains(vm.group()))
        .forEach(vm -> ledger.fleet().assign(vm.name(), Membership.Builder::clear));
  }

  /**
   * Whether it or its group is in a hall that is no part of the evacuation, by a drain or since
   * before files changed the halls.
   */
  private boolean isInFurtherHall(VmState vm) {
    Fleet fleet = ledger.fleet();
    return !fleet.files().isEitherHall(vm.host().hall())
        && fleet.withMates(List.of(vm)).stream()
            .map(VmState::observed)
            .anyMatch(one ->
                one.hasDrainedFrom()
                    || one.getCrossing().getDrainsOnly()
                    || one.getJourney().getOwedHome());
  }

  /** Closes the way out, and notes for each VM where it is to return to. */
  private void turnRound() throws Refusal {
    Fleet out = ledger.fleet();
    WayBack way = WayBack.of(ledger, epochMs);
    var stock = new InventoryChange(ledger, new InventoryIntake(way.inventory()), true, epochMs);
    List<VmState> further =
        out.get(way.hosts().keySet()).stream().filter(this::isInFurtherHall).toList();
    if (way.moving().isEmpty()
        && further.stream().noneMatch(vm -> vm.present() && !vm.excluded())) {
      throw new Refusal(
          "no VM that began in %s runs in %s, but for any that are excluded"
              .formatted(out.files().fromHall(), String.join(" or ", out.files().toHalls())));
    }
    stock.apply(hosts);
    ledger.transfers().setPreparingSince(0);
    Fleet back = ledger.fleet();
    for (VmState vm : back.copyOfAll()) {
      // The way back has opened the windows of the inventory's rows, and this VM has none there.
      if (!vm.inFiles() && vm.listed().rules().closedBefore(epochMs)) {
        Vm own = ledger.fleet().ownRow(vm);
        back.declare(own.withRules(own.rules().withWindow(null, null)), vm.declared().getSource());
        back.groups().followRequests(vm.group());
      }
      if (way.hosts().get(vm.name()) instanceof String host) {
        back.assign(vm.name(), next -> next.setHome(host));
      }
    }
    fetch(further.stream().filter(vm -> back.find(vm.name()) != null));
  }

  private void fetch(Stream<VmState> vms) {
    vms.forEach(vm -> ledger.fleet().assign(vm.name(), next -> next.setFromAnyHall(true)));
  }

  private List<VmState> returning() {
    return ledger.fleet().all().stream().filter(vm -> vm.evacuation().hasHome()).toList();
  }

  private boolean isOpen(String host) {
    return ledger.fleet().findHost(host) != null
        && ledger.fleet().files().isBeingEmptied(host) == ledger.fleet().returnsUnswapped()
        && ledger.controls().takesVms(host);
  }

  /** Replaces the plan that the evacuation follows, if one is given. */
  private void follow(List<PublishedMove> plan) {
    if (plan.isEmpty()) {
      return;
    }
    Fleet fleet = ledger.fleet();
    fleet.copyOfAll().stream()
        .filter(vm -> vm.evacuation().hasPublished())
        .forEach(vm -> fleet.assign(vm.name(), Membership.Builder::clearPublished));
    for (PublishedMove move : plan) {
      if (fleet.find(move.getVm()) != null) {
        fleet.assign(move.getVm(), next -> next.setPublished(move.toBuilder().clearVm()));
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
  private boolean addsVms(SiteIndex next, List<String> newRows, Set<String> scope) {
    Fleet fleet = ledger.fleet();
    return scope.stream()
            .flatMap(host -> fleet.residents(host).stream())
            .map(fleet::get)
            .anyMatch(vm -> !vm.due() && !vm.excluded())
        || newRows.stream()
            .anyMatch(vm ->
                fleet.find(vm) == null
                    && next.row(vm) instanceof Vm row
                    && scope.contains(row.host()));
  }

  /** The hosts that an evacuation empties. */
  private static Set<String> scope(SiteIndex files, Evacuate request) throws Refusal {
    Set<String> scope = new TreeSet<>(request.getHostsList());
    for (String host : scope) {
      if (!files.isBeingEmptied(host)) {
        throw new Refusal(files.fromHall() + " has no host " + host);
      }
    }
    boolean wholeHall = scope.isEmpty() && request.getRacksCount() == 0;
    for (String rack :
        wholeHall ? files.racksToEmpty().keySet() : new TreeSet<>(request.getRacksList())) {
      if (!files.racksToEmpty().containsKey(rack)) {
        throw new Refusal(files.fromHall() + " has no rack " + rack);
      }
      files.racksToEmpty().get(rack).forEach(host -> scope.add(host.name()));
    }
    return scope;
  }

  void schedule(SetSchedule change) throws Refusal {
    EvacuationClock clock = ledger.clock();
    if (change.hasDeadlineEpochMs()) {
      clock = clock.withDeadline(change.getDeadlineEpochMs());
    } else if (change.hasStartEpochMs()) {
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
    SplitCheck.requireStart(ledger, clock.startEpochMs(), epochMs);
    FinishedTimes.keep(ledger, epochMs);
    ledger.setClock(clock);
  }
}
