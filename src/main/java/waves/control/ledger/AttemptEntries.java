package waves.control.ledger;

import com.google.common.base.Ascii;
import com.google.common.collect.Iterables;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import waves.control.ledger.rows.VmState;
import waves.control.ledger.rows.VmState.Absentee;
import waves.control.ledger.rows.VmState.Standing;
import waves.control.proto.Abort;
import waves.control.proto.Admitted;
import waves.control.proto.AgentState;
import waves.control.proto.Allowance;
import waves.control.proto.Attempt;
import waves.control.proto.Booking;
import waves.control.proto.Commit;
import waves.control.proto.Cost;
import waves.control.proto.EventRecord.Kind;
import waves.control.proto.Journey;
import waves.control.proto.Membership;
import waves.control.proto.ObservedVm.Check;
import waves.control.proto.ObservedVm.Presence;
import waves.control.proto.Outcome;
import waves.control.proto.Revert;
import waves.control.proto.Ruling;
import waves.control.proto.Settle;
import waves.control.proto.Transfer;
import waves.site.Host;

/**
 * Applies the records of an attempt's life. One that no longer fits the state does nothing.
 *
 * @param unconfirmed as in the entry
 */
record AttemptEntries(
    Ledger ledger, long epochMs, List<Long> unconfirmed, List<Attempt> changed, EventEntries told) {
  /** A reason may quote a hypervisor, and every VM keeps one. */
  private static final int MOST_REASON_CHARS = 1_000;

  private static final String MAY_BE_RESTORED =
      "most schedulers were rebooted or restored while it was moving";

  static boolean undecided(Attempt attempt) {
    return attempt.getOutcome() == Outcome.UNDECIDED;
  }

  void admit(Admitted move) {
    Fleet fleet = ledger.fleet();
    VmState tracked = fleet.find(move.getVm());
    Host destination = fleet.findHost(move.getDestination());
    long id = move.getAttempt() == 0 ? ledger.attempts().lastId() + 1 : move.getAttempt();
    if (tracked == null || destination == null || id <= ledger.attempts().lastId()) {
      return;
    }
    boolean staged = move.getStaged() && !tracked.group().isEmpty();
    Booking booking = ledger.bookings().openOf(tracked.name());
    if ((booking == null && Bookings.isNeededBy(fleet, tracked))
        || !Admissions.isWanted(ledger, tracked, destination, staged)
        || !Admissions.mayStart(ledger, tracked)
        || !Admissions.fits(ledger, tracked, destination)) {
      return;
    }
    Attempt.Builder attempt =
        withSeed(tracked)
            .setId(id)
            .setVm(tracked.name())
            .setMemoryBytes(tracked.vm().memoryBytes())
            .setBootBytes(move.getBootBytes())
            .setShutOff(tracked.shutOff())
            .setSideChannels(move.getSideChannels())
            .setHasLocalState(move.getHasLocalState())
            .setVcpus(tracked.listed().vcpus())
            .setSource(tracked.host().name())
            .setSourceIncarnation(ledger.agent(tracked.host().name()).getIncarnation())
            .setDestination(destination.name())
            .setDestinationIncarnation(ledger.agent(destination.name()).getIncarnation())
            .setBooking(booking == null ? 0 : booking.getId())
            .setStaged(staged);
    if (ledger.agent(attempt.getSource()).getChecksGuests() && !tracked.shutOff()) {
      attempt.getCheckBuilder().addAllAddresses(tracked.vm().ips());
      fleet.observe(
          tracked.name(),
          move.hasVlans() ? row -> row.setVlans(move.getVlans()) : row -> row.clearVlans());
    }
    put(enlist(attempt));
    told.ofMove(Kind.ADMITTED, changed.getLast(), "");
    // From here on, files alone no longer say where it is.
    fleet.observe(tracked.name(), row -> row.setHost(tracked.host().name()).setTried(true));
    fleet.changeJourney(
        changed.getLast(),
        journey ->
            journey
                .setAttempts(journey.getAttempts() + 1)
                .setStartedEpochMs(orNow(journey.getStartedEpochMs())));
  }

  private long orNow(long earlierEpochMs) {
    return earlierEpochMs != 0 ? earlierEpochMs : epochMs;
  }

  /** Notes which requests the attempt serves. That may change between its start and its commit. */
  private Attempt.Builder enlist(Attempt.Builder attempt) {
    Fleet fleet = ledger.fleet();
    VmState vm = fleet.get(attempt.getVm());
    attempt.clearDrains().addAllDrains(vm.drains()).setDrainsOnly(vm.drainsOnly());
    attempt.setOwnMove(new MovesBack(ledger).meets(attempt.build()));
    Journeys.begin(fleet, vm);
    fleet
        .hostDrains()
        .count(
            attempt.getDrainsList(),
            drain -> drain.setFirstMoveEpochMs(orNow(drain.getFirstMoveEpochMs())));
    return attempt;
  }

  static boolean isInHall(Fleet fleet, Attempt attempt) {
    return fleet
        .host(attempt.getSource())
        .hall()
        .equals(fleet.host(attempt.getDestination()).hall());
  }

  private Attempt.Builder withSeed(VmState vm) {
    return ledger.transfers().seedOf(vm.name()) instanceof Transfer seed
        ? Attempt.newBuilder().setDisks(seed)
        : Attempt.newBuilder();
  }

  void allow(Allowance allowance) {
    if (ledger.transfers().find(allowance.getAttempt()) instanceof Transfer transfer
        && !transfer.getSourceSettled()) {
      ledger.attempts().allow(allowance);
    }
    Attempt attempt = ledger.attempts().find(allowance.getAttempt());
    if (attempt != null
        && !attempt.getSourceSettled()
        && attempt.getSourceIncarnation() == ledger.agent(attempt.getSource()).getIncarnation()) {
      ledger.attempts().allow(allowance);
    }
  }

  /** Keeps an attempt's running totals, in case its source and the leader are both lost. */
  void noteCost(Cost cost) {
    Attempt attempt = ledger.attempts().find(cost.getAttempt());
    if (attempt != null && undecided(attempt)) {
      Cost most = Costs.withSoFar(attempt, cost);
      ledger
          .attempts()
          .put(
              attempt.toBuilder()
                  .setBytesSoFar(most.getSentBytes())
                  .setWireBytesSoFar(most.getWireBytes())
                  .setThrottleSSoFar(most.getThrottleS())
                  .build());
    }
  }

  void commit(Commit commit) {
    Fleet fleet = ledger.fleet();
    List<Attempt> named = new ArrayList<>();
    for (Cost cost : commit.getAttemptsList()) {
      Attempt attempt = ledger.attempts().find(cost.getAttempt());
      if (attempt == null || !undecided(attempt)) {
        return;
      }
      named.add(attempt);
    }
    if (named.isEmpty() || !keepsGroupsWhole(named)) {
      return;
    }
    if (whyNotNow(named) instanceof String reason) {
      abort(Abort.newBuilder().addAllAttempts(commit.getAttemptsList()).setReason(reason).build());
      return;
    }
    named.replaceAll(attempt -> enlist(attempt.toBuilder()).build());
    // The hosts that a group left in an earlier crossing may have been called safe since.
    named.stream()
        .filter(attempt -> !isInHall(fleet, attempt))
        .map(attempt -> fleet.get(attempt.getVm()).group())
        .distinct()
        .filter(group -> !fleet.isCrossing(group))
        .forEach(fleet.groups()::closeWayBack);
    Map<String, Attempt> groups = new TreeMap<>();
    for (int i = 0; i < named.size(); i++) {
      Attempt attempt = named.get(i);
      put(Costs.noting(attempt, commit.getAttempts(i)).setOutcome(Outcome.COMMITTED));
      Costs.charge(ledger.fleet(), attempt, commit.getAttempts(i));
      switchOver(attempt, commit);
      groups.putIfAbsent(fleet.get(attempt.getVm()).group(), attempt);
    }
    groups.forEach(this::review);
    // A member that lands behind its group must not keep the rest from committing meanwhile.
    named.stream()
        .map(Attempt::getVm)
        .filter(vm ->
            fleet.withMates(List.of(fleet.get(vm))).stream()
                .anyMatch(one -> one.move().isTargeted()))
        .forEach(new MovesBack(ledger)::follow);
  }

  /** Gives the VM to the attempt's destination. */
  private void switchOver(Attempt attempt, Commit commit) {
    Fleet fleet = ledger.fleet();
    VmState vm = fleet.get(attempt.getVm());
    boolean leaves =
        fleet.files().isBeingEmptied(attempt.getSource())
            && fleet.groups().of(vm.group()).retreatsTo() == null
            && !new MovesBack(ledger).meets(attempt);
    if (!isInHall(fleet, attempt)) {
      Dropouts.noteIfFirstLate(ledger, vm, epochMs);
    }
    fleet.changeJourney(attempt, journey -> Journeys.switchOver(journey, attempt, commit, epochMs));
    fleet.observe(
        vm.name(),
        row -> {
          row.setHost(attempt.getDestination()).clearPresence().clearAwaitedUntilEpochMs();
          new Proofs(ledger).give(row);
          if (attempt.getShutOff()) {
            row.setShutOff(row.getShutOff());
          } else {
            row.clearShutOff();
          }
          Journey.Builder journey =
              row.setSeen(true).clearPresumed().clearFoundStopped().getJourneyBuilder();
          if (attempt.getDrainsOnly()) {
            journey.setTurnedUp(true);
            if (leaves && vm.pending() && !isInHall(fleet, attempt)) {
              journey.setDrainedOutEpochMs(epochMs);
            }
          } else if (vm.journey().getSwitchedEpochMs() == 0) {
            journey.setFirstHost(vm.home());
          }
          Journeys.change(
              row,
              attempt,
              own ->
                  own.setFirstHost(
                      own.getFirstHost().isEmpty() ? attempt.getSource() : own.getFirstHost()));

          if (!isInHall(fleet, attempt)) {
            journey
                .setHome(leaves ? attempt.getSource() : vm.home())
                .setLeftHost(attempt.getSource());
          } else if (!vm.hasLeftAHost()) {
            journey.clearLeftHost();
          }
        });
    if (attempt.getDrainsOnly() && entersAheadOfTheNight(attempt)) {
      NewcomerVms.takeIn(fleet, List.of(vm.name()));
    } else if (attempt.getDrainsOnly()
        && vm.standing() == Standing.MET
        && fleet.get(vm.name()).unmet()
        && !hasMateToMove(vm)) {
      // The host drain came later, so the evacuation does not fetch the VM again.
      fleet.assign(vm.name(), next -> next.setOverruledRequest(next.getRequest()).clearRequest());
    }
    fleet
        .hostDrains()
        .count(
            attempt.getDrainsList(),
            drain -> drain.setMoved(drain.getMoved() + 1).setLastSwitchEpochMs(epochMs));
    told.ofMove(Kind.SWITCHOVER, attempt, "");
  }

  private boolean entersAheadOfTheNight(Attempt attempt) {
    Fleet fleet = ledger.fleet();
    return fleet.scopes().isOpenUntilStart()
        && fleet.files().isBeingEmptied(attempt.getDestination())
        && !isInHall(fleet, attempt);
  }

  /** Whether its request, which is its whole group's, has yet to be met for another member. */
  private boolean hasMateToMove(VmState vm) {
    return ledger.fleet().withMates(List.of(vm)).stream()
        .anyMatch(mate -> mate.id() != vm.id() && mate.due());
  }

  /**
   * At the start of an era. Only an outcome that could still change can have been lost.
   *
   * @param foundLate the disks did not show the loss, so an abort may have been logged since
   */
  void doubt(Attempt attempt, boolean foundLate) {
    if (undecided(attempt)) {
      abort(attempt.toBuilder().setUncharged(true).setDoubted(true), MAY_BE_RESTORED);
    } else if (attempt.getOutcome() == Outcome.COMMITTED) {
      put(attempt.toBuilder().setDoubted(true));
    } else if (attempt.getUnconfirmed()
        || (foundLate && attempt.getOutcome() == Outcome.ABORTED && !attempt.getSourceSettled())) {
      put(attempt.toBuilder().setDoubted(true).clearUnconfirmed().clearDestinationSettled());
    }
  }

  void rule(Ruling ruling) {
    Attempt attempt = ledger.attempts().find(ruling.getAttempt());
    if (attempt == null || !attempt.getDoubted()) {
      return;
    }
    boolean committed = attempt.getOutcome() == Outcome.COMMITTED;
    if (committed == ruling.getAtDestination()) {
      put(attempt.toBuilder().clearDoubted());
      tellIfDoubtedAbort(attempt);
    } else if (committed) {
      revert(attempt, false, "it was found running at its source after a restore");
    } else if (ledger.attempts().ofVm(attempt.getVm()).stream().noneMatch(Attempts::isLive)) {
      put(attempt.toBuilder().clearDoubted().setOutcome(Outcome.COMMITTED));
      Fleet fleet = ledger.fleet();
      fleet.changeJourney(attempt, Journey.Builder::clearLastFailure);
      if (fleet.get(attempt.getVm()).standing() == Standing.MET) {
        fleet.assign(attempt.getVm(), next -> next.setFromHost(attempt.getSource()));
      }
      switchOver(attempt, Commit.getDefaultInstance());
      review(fleet.get(attempt.getVm()).group(), attempt);
      followScope(attempt);
      ledger.revise();
    }
  }

  /** Such an abort is told only once no ruling can undo it. */
  private void tellIfDoubtedAbort(Attempt attempt) {
    if (attempt.getDoubted()
        && attempt.getOutcome() == Outcome.ABORTED
        && ledger.fleet().find(attempt.getVm()) instanceof VmState vm) {
      Journey journey = Journeys.of(vm, attempt);
      told.ofMove(Kind.ABORTED, attempt, journey.getLastFailure());
    }
  }

  /** An {@code evacuate} passes over a VM that the log has on another host just then. */
  private void followScope(Attempt attempt) {
    Fleet fleet = ledger.fleet();
    VmState vm = fleet.get(attempt.getVm());
    if (fleet.scopes().emptying(vm.host()) > vm.evacuation().getRequest()) {
      NewcomerVms.takeIn(fleet, List.of(vm.name()));
    }
  }

  /** Why the guests may not switch over now, though they could when they were stopped, or null. */
  private @Nullable String whyNotNow(List<Attempt> named) {
    Fleet fleet = ledger.fleet();
    Attempt first = named.getFirst();
    if (!Admissions.window(ledger, fleet.get(first.getVm()).vm(), first.getStaged())
        .allowsCommit(epochMs)) {
      return "its switchover would have fallen outside its window";
    }
    return named.stream().anyMatch(attempt -> ledger.holds(fleet.get(attempt.getVm()), epochMs))
        ? "the evacuation was held back during its switchover"
        : null;
  }

  private boolean keepsGroupsWhole(List<Attempt> named) {
    Fleet fleet = ledger.fleet();
    Map<String, String> crossing = new HashMap<>();
    named.forEach(one -> crossing.put(one.getVm(), fleet.host(one.getDestination()).hall()));
    Set<String> checked = new HashSet<>();
    for (Attempt attempt : named) {
      String group = fleet.get(attempt.getVm()).group();
      if (attempt.getStaged() || isInHall(fleet, attempt) || !checked.add(group)) {
        continue;
      }
      String hall = fleet.host(attempt.getDestination()).hall();
      Iterable<String> members =
          Iterables.concat(
              fleet.toCross(group, hall),
              Iterables.filter(fleet.members(group), crossing::containsKey));
      for (String name : members) {
        if (!hall.equals(crossing.getOrDefault(name, fleet.get(name).host().hall()))) {
          return false;
        }
      }
    }
    return true;
  }

  void abort(Abort abort) {
    for (Cost cost : abort.getAttemptsList()) {
      Attempt attempt = ledger.attempts().find(cost.getAttempt());
      if (attempt != null && undecided(attempt)) {
        Cost whole = Costs.withSoFar(attempt, cost);
        Attempt.Builder next = Costs.noting(attempt, whole);
        if (cost.getStopped()) {
          next.setStoppedEpochMs(epochMs);
        }
        abort(next, abort.getReason());
        Costs.charge(ledger.fleet(), attempt, whole);
      } else if (attempt != null && cost.getStopped() && lacksStop(attempt)) {
        put(attempt.toBuilder().setStoppedEpochMs(epochMs));
      }
    }
  }

  private static boolean lacksStop(Attempt attempt) {
    return attempt.getOutcome() == Outcome.ABORTED
        && !attempt.getSourceSettled()
        && attempt.getStoppedEpochMs() == 0;
  }

  /** As a side effect of another record, which knows nothing of its cost. */
  void abort(Attempt attempt, String reason) {
    abort(attempt.toBuilder().setUncharged(true), reason);
  }

  private void abort(Attempt.Builder attempt, String reason) {
    if (!attempt.getDoubted() && unconfirmed.contains(attempt.getId())) {
      attempt.setDoubted(true).setUnconfirmed(true);
    }
    put(attempt.setOutcome(Outcome.ABORTED));
    if (!attempt.getDoubted()) {
      told.ofMove(Kind.ABORTED, changed.getLast(), reason);
    }
    String brief = Ascii.truncate(reason, MOST_REASON_CHARS, "...");
    ledger.fleet().changeJourney(attempt.build(), journey -> journey.setLastFailure(brief));
  }

  /** Aborts every attempt that a change of requests or settings has left unwanted. */
  void abortUnwanted(String reason) {
    Fleet fleet = ledger.fleet();
    for (Attempt attempt : ledger.attempts().undecided()) {
      VmState vm = fleet.get(attempt.getVm());
      Host destination = fleet.host(attempt.getDestination());
      if (vm.heldBy() instanceof Absentee mate) {
        abort(attempt, "%s, of its group, is not seen to run".formatted(mate.vm()));
      } else if (!Admissions.isWanted(ledger, vm, destination, attempt.getStaged())) {
        abort(attempt, reason);
      } else if (!hasRoom(attempt, vm, destination)) {
        abort(attempt, "%s no longer has room for it: %s".formatted(destination.name(), reason));
      }
    }
  }

  /** A copy has the size that its guest had when it began, whatever later files say. */
  private boolean hasRoom(Attempt attempt, VmState vm, Host destination) {
    long beyondRow =
        attempt.getShutOff() ? 0 : Math.max(0, attempt.getMemoryBytes() - vm.vm().memoryBytes());
    return Admissions.hasRoom(
        ledger, vm, destination.withMemory(destination.memoryBytes() - beyondRow));
  }

  void settle(Settle settle) {
    String host = settle.getHost();
    for (Cost cost : settle.getAttemptsList()) {
      Attempt attempt = ledger.attempts().find(cost.getAttempt());
      AgentState agent = ledger.agent(host);
      if (attempt == null
          || undecided(attempt)
          || attempt.getDoubted()
          || !Attempts.awaits(attempt, host)
          || agent.getIncarnation() != settle.getIncarnation()) {
        continue;
      }
      Attempt.Builder next = attempt.toBuilder();
      if (attempt.getSource().equals(host)) {
        next.setSourceSettled(true);
      } else {
        next.setDestinationSettled(true);
        if (attempt.getOutcome() == Outcome.COMMITTED) {
          next.setOutcome(Outcome.LANDED);

          told.ofMove(Kind.RESUMED, attempt, "");
          ledger
              .fleet()
              .observe(
                  attempt.getVm(),
                  row ->
                      row.setProgramOwed(agent.getHasResumeProgram() && !attempt.getShutOff())
                          .clearProgramFailure()
                          .clearUnproved()
                          .clearProcessHash()
                          .setCheck(attempt.hasCheck() ? Check.AWAITED : Check.NO_CHECK));
        }
      }
      put(next);
      if (next.getOutcome() != attempt.getOutcome()) {
        new MovesBack(ledger).landed(attempt, epochMs);
      }
      Costs.chargeSettling(ledger.fleet(), attempt, host, cost);
      if (attempt.getSource().equals(host) && attempt.getOutcome() == Outcome.LANDED) {
        FailedChecks.note(ledger, attempt, cost, epochMs);
        if (!cost.getCheckFailure().isEmpty()) {
          abortUnwanted("too many guests failed their check");
        }
      }
      AgentState.Builder settled = agent.toBuilder().setSettled(agent.getSettled() + 1);
      if (!attempt.getShutOff()) {
        // A live migration starts a process under the VM's name, which is no run of a leftover.
        settled.removeUseMarks(attempt.getVm());
      }
      ledger.putAgent(settled.build());
    }
  }

  void revert(Revert revert) {
    Attempt attempt = revertible(revert);
    if (attempt == null) {
      return;
    }
    String reason =
        !revert.getReason().isEmpty()
            ? Ascii.truncate(revert.getReason(), MOST_REASON_CHARS, "...")
            : attempt.getDestination() + " lost the guest before resuming it";
    giveUp(attempt, revert, reason);
  }

  /** Ends a commit whose guest does not run. A VM with no copy left stays with its newest disks. */
  void giveUp(Attempt attempt, Revert revert, String reason) {
    if (revert.getAtDestination() || revert.getGone()) {
      Costs.noteResumeLost(ledger.fleet(), attempt);
    }
    if (!revert.getAtDestination()) {
      revert(attempt, revert.getGone(), reason);
      return;
    }
    put(attempt.toBuilder().clearDoubted().setOutcome(Outcome.LANDED));
    VmState vm = ledger.fleet().get(attempt.getVm());
    String host = attempt.getDestination();
    new Presences(ledger, told, epochMs).lose(vm, Presence.LOST, !ledger.agent(host).getOff());
    Journeys.lose(ledger.fleet(), vm.name(), attempt.getDrainsList());
    told.ofVm(Kind.GONE, vm.name(), "%s; its newest disks are on %s".formatted(reason, host));
    review(vm.group(), attempt);
    ledger.revise();
  }

  /** The attempt, unless it has ended or its destination has another agent by now. */
  @Nullable Attempt revertible(Revert revert) {
    Attempt attempt = ledger.attempts().find(revert.getAttempt());
    return attempt != null
            && attempt.getOutcome() == Outcome.COMMITTED
            && ledger.agent(attempt.getDestination()).getIncarnation() == revert.getIncarnation()
        ? attempt
        : null;
  }

  /** With {@code noCopy}, the VM is gone, and is last known on its destination. */
  void revert(Attempt attempt, boolean noCopy, String reason) {
    String host = noCopy ? attempt.getDestination() : attempt.getSource();
    boolean off = ledger.agent(host).getOff();
    Fleet fleet = ledger.fleet();
    put(attempt.toBuilder().clearDoubted().setOutcome(Outcome.REVERTED));
    if (noCopy || off) {
      new Presences(ledger, told, epochMs).lose(fleet.get(attempt.getVm()), Presence.LOST, !off);
    }
    fleet.observe(attempt.getVm(), row -> row.setHost(host).setUnlanded(noCopy));
    fleet.changeJourney(
        attempt, journey -> Journeys.revert(journey, attempt).setLastFailure(reason));
    fleet
        .hostDrains()
        .count(attempt.getDrainsList(), drain -> drain.setMoved(drain.getMoved() - 1));
    if (noCopy || off) {
      Journeys.lose(fleet, attempt.getVm(), attempt.getDrainsList());
    }
    Membership member = fleet.get(attempt.getVm()).evacuation();
    if (member.getOverruledRequest() != 0) {
      long request =
          member.getRequest() != 0 || noCopy ? member.getRequest() : member.getOverruledRequest();
      fleet.assign(attempt.getVm(), next -> next.setRequest(request).clearOverruledRequest());
    }
    told.ofMove(Kind.REVERTED, attempt, reason);
    new MovesBack(ledger).follow(attempt.getVm());
    review(fleet.get(attempt.getVm()).group(), attempt);
    followScope(attempt);
    ledger.revise();
  }

  /** The ledger waits for neither host any longer. */
  void forget(Attempt attempt) {
    new ForgottenAttempts(ledger).keep(attempt);
    put(attempt.toBuilder().setSourceSettled(true).setDestinationSettled(true));
    tellIfDoubtedAbort(attempt);
  }

  /** Turns a split group back, if these hosts can take its members that have none kept for them. */
  void retreat(String group, List<String> hosts) {
    if (WaysBack.find(ledger, group, host -> hosts.isEmpty() || hosts.contains(host))
        instanceof Map<String, String> reserved) {
      reserved.forEach(
          (vm, host) -> ledger.fleet().changeJourney(vm, journey -> journey.setLeftHost(host)));
      ledger.fleet().groups().retreat(group);
      ledger.revise();
      abortUnwanted("its group is moving back, having stalled while split");
    }
  }

  void advance(String group) {
    if (ledger.fleet().groups().of(group).retreatsTo() != null) {
      ledger.fleet().groups().endRetreat(group);
      ledger.revise();
      abortUnwanted("its group is going on, having stalled on its way back");
    }
  }

  private void review(String group, Attempt cause) {
    Fleet fleet = ledger.fleet();
    boolean fetched =
        fleet.get(cause.getVm()).evacuation().getFromAnyHall()
            && !fleet.files().isEitherHall(fleet.host(cause.getSource()).hall());
    boolean outlivedItsRequest =
        cause.getDoubted() && fleet.get(cause.getVm()).standing() == Standing.UNASKED;
    String toHall =
        (cause.getDrainsOnly() || outlivedItsRequest || fetched) && !isInHall(fleet, cause)
            ? fleet.host(cause.getDestination()).hall()
            : "";
    fleet.groups().reviewMoved(group, fleet.host(cause.getSource()).hall(), toHall, epochMs);
    if (fleet.get(cause.getVm()).goal() != null) {
      // No plan has the move that it now has ahead of it.
      ledger.revise();
    }
    if (cause.getStaged() && !fleet.isSplit(group)) {
      abortUnwanted("its group is whole again");
    }
  }

  private void put(Attempt.Builder next) {
    Attempt attempt = next.setUnconfirmed(next.getUnconfirmed() && next.getDoubted()).build();
    ledger.attempts().put(attempt);
    changed.add(attempt);
  }
}
