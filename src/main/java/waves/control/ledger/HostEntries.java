package waves.control.ledger;

import static java.util.stream.Collectors.toSet;

import java.util.HashSet;
import java.util.List;
import java.util.Set;
import waves.control.ledger.inventory.InventoryIntake.Difference;
import waves.control.ledger.rows.VmState;
import waves.control.proto.Abort;
import waves.control.proto.AgentState;
import waves.control.proto.Attempt;
import waves.control.proto.EventRecord.Kind;
import waves.control.proto.Guest;
import waves.control.proto.Join;
import waves.control.proto.Joined;
import waves.control.proto.Outcome;
import waves.control.proto.ProgramResult;
import waves.control.proto.Reconcile;
import waves.site.Host;

/** Applies the records of hosts: an agent's start, a host that is off, and what really runs. */
record HostEntries(Ledger ledger, AttemptEntries moves, Presences presences) {

  void join(Joined joined) {
    String host = joined.getHost();
    Join join = joined.getJoin();
    if (join.getFollows() == ledger.agent(host).getIncarnation()) {
      AgentState.Builder next =
          AgentState.newBuilder()
              .setNonce(join.getNonce())
              .setOccupiedOutsider(ledger.agent(host).getOccupiedOutsider())
              .setAssumesMtu(join.getAssumesMtu())
              .setHasResumeProgram(join.getHasResumeProgram())
              .setChecksGuests(join.getChecksGuests())
              .putAllAddresses(join.getAddressesMap());
      if (ledger.agent(host).hasStrays()) {
        next.setStrays(ledger.agent(host).getStrays());
      }
      String reason = "the agent of " + host + " restarted";
      moves.abort(
          Abort.newBuilder().addAllAttempts(joined.getCostsList()).setReason(reason).build());
      succeed(host, next, reason);
      presences.agentRestarted(host);
      ledger.hostKeys().shown(host, join.getKeySha256());
      if (!next.getHasResumeProgram()) {
        ledger.fleet().programsOwed(host).forEach(this::excuseProgram);
      }
    }
  }

  /**
   * The host's sides stay unsettled, so that it clears what is left of them if it comes back. A
   * guest that was committed to it may have run there, and so stays in doubt.
   *
   * @param anyway the word stands even while the host's address answers
   */
  void powerOff(String host, boolean anyway) {
    String reason = "the operator said that " + host + " is off";
    AgentState before = ledger.agent(host);
    AgentState.Builder off = AgentState.newBuilder().setOff(true);
    if (!anyway) {
      off.putAllOffAddresses(before.getOffAddressesMap())
          .putAllOffAddresses(before.getAddressesMap())
          .setOffAddressLost(before.getOffAddressLost());
    }
    succeed(host, off, reason);
    Set<String> inDoubt = new HashSet<>();
    for (Attempt attempt : ledger.attempts().awaiting(host)) {
      if (attempt.getSource().equals(host)) {
        Costs.noteSourceLost(ledger.fleet(), attempt);
      }
      if (attempt.getOutcome() == Outcome.COMMITTED && attempt.getDestination().equals(host)) {
        inDoubt.add(attempt.getVm());
        Costs.noteResumeLost(ledger.fleet(), attempt);
      }
    }
    for (VmState vm : ledger.fleet().allOn(host)) {
      if (!inDoubt.contains(vm.name())) {
        presences.poweredOff(vm);
      }
    }
  }

  /** Until the host lists its guests again, any of them may have been started or stopped. */
  void fellSilent(String host) {
    if (ledger.agent(host).getIncarnation() > 0) {
      ledger.putAgent(ledger.agent(host).toBuilder().setUnwatched(true).build());
    }
  }

  /** A host that files drop still stands where it stood. */
  void noteDropped(String name, Difference change) {
    AgentState agent = ledger.agent(name);
    if (agent.getIncarnation() > 0 && change.next().findHost(name) == null) {
      Host host = change.old().host(name);
      ledger.putAgent(agent.toBuilder().setLastHall(host.hall()).setLastRack(host.rack()).build());
    }
  }

  /**
   * Files that put a guest on a host outdate the word that it is off, and what followed from it.
   */
  void listedOnOffHost(String vm, String host) {
    ledger.putAgent(ledger.agent(host).toBuilder().clearOff().build());
    Fleet fleet = ledger.fleet();
    if (!fleet.get(vm).present() && fleet.get(vm).host().name().equals(host)) {
      fleet.observe(vm, row -> row.setPresumed(true));
      presences.restore(vm, fleet.get(vm));
      takeIn(List.of(vm));
    }
  }

  private void succeed(String host, AgentState.Builder next, String reason) {
    AgentState before = ledger.agent(host);
    next.setLastHall(before.getLastHall()).setLastRack(before.getLastRack());
    next.addAllForwards(before.getForwardsList()).addAllForgotten(before.getForgottenList());
    DefinitionCensus.carryOver(before, next);
    next.addAllServesAt(before.getServesAtList())
        .setUnwatched(
            before.getShutOffCount() + before.getLeftoversCount() > 0
                || ledger.era().getNumber() != 0);
    ledger.putAgent(next.setHost(host).setIncarnation(before.getIncarnation() + 1).build());
    ledger.transfers().awaiting(host).stream()
        .filter(transfer -> transfer.getSource().equals(host))
        .forEach(transfer -> ledger.attempts().freeAllowances(transfer.getId()));
    for (Attempt attempt : ledger.attempts().awaiting(host)) {
      if (attempt.getSource().equals(host)) {
        ledger.attempts().freeAllowances(attempt.getId());
      }
      if (AttemptEntries.undecided(attempt)) {
        moves.abort(attempt, reason);
      }
    }
  }

  void reconcile(Reconcile record) {
    Fleet fleet = ledger.fleet();
    AgentState agent = ledger.agent(record.getHost());
    boolean own = agent.getIncarnation() > 0 && agent.getIncarnation() == record.getIncarnation();
    if (own && record.hasOccupiedOutsider()) {
      ledger.putAgent(agent.toBuilder().setOccupiedOutsider(record.getOccupiedOutsider()).build());
    }
    if (own && record.hasStrays()) {
      ledger.putAgent(
          ledger.agent(agent.getHost()).toBuilder().setStrays(record.getStrays()).build());
    }
    if (own && record.hasShutOff()) {
      new DefinitionCensus(ledger).apply(agent.getHost(), record.getShutOff(), presences.told());
    }
    if (own && record.hasServesAt()) {
      StorageCensus.noteAddresses(ledger, agent.getHost(), record.getServesAt());
    }
    if (own && record.getClearedCount() > 0) {
      new ForgottenAttempts(ledger).clear(agent.getHost(), record.getClearedList());
    }
    if (own && record.hasForwards()) {
      ledger.putAgent(
          ledger.agent(agent.getHost()).toBuilder()
              .clearForwards()
              .addAllForwards(record.getForwards().getForwardsList())
              .build());
    }
    Host host = fleet.findHost(record.getHost());
    if (host == null) {
      return;
    }
    if (own) {
      new Powers(ledger, moves, presences).apply(host.name(), record.getPowersList());
    }
    for (String vm : record.getSeenList()) {
      if (fleet.residents(host.name()).contains(vm)) {
        fleet.observe(
            vm, row -> row.setHost(host.name()).setSeen(true).clearPresumed().clearFoundStopped());
        fleet.groups().followRequests(fleet.get(vm).group());
      }
    }
    if (record.getImagesCount() > 0 && agent.getIncarnation() == record.getIncarnation()) {
      DiskCensus.noteDisks(ledger, host.name(), record.getImagesList());
      moves.abortUnwanted("its disks have changed");
    }
    boolean current =
        ListingCheck.isCurrent(ledger, host.name(), record.getIncarnation(), record.getFinished());
    for (Guest guest : record.getDisksList()) {
      if ((current || (own && guest.hasStorage()))
          && fleet.residents(host.name()).contains(guest.getVm())) {
        presences.noteDisks(guest);
      }
    }
    if (!current) {
      return;
    }
    presences.listed(host.name(), record.getSeenList());
    new Proofs(ledger).apply(record);
    record.getProgramsList().stream()
        .filter(result -> ListingCheck.isNews(fleet, host.name(), result))
        .forEach(this::noteProgram);
    boolean touched = ChurnReach.touchesAnAttempt(ledger, record);
    for (String vm : record.getGoneList()) {
      if (fleet.residents(host.name()).contains(vm)
          && ListingCheck.isAtRest(ledger, vm, host.name())) {
        presences.vanished(fleet.get(vm));
      }
    }
    for (Guest guest : record.getFoundList()) {
      // Several hosts' records may have been made against the same count.
      if (ListingCheck.hasRoom(fleet, guest, 0)
          && ListingCheck.isStray(ledger, guest, host.name())
          && !(guest.getShutOff()
              && new ShutOffVms(ledger).leftOn(host.name()).test(guest.getVm()))) {
        VmState before = fleet.find(guest.getVm());
        presences.found(guest, host);
        if (before != null
            && Proofs.runs(guest)
            && !Namesakes.isOther(before, guest)
            && (agent.getUnwatched() || agent.getRanAsStraysList().contains(guest.getVm()))) {
          presences.foundRunningOn(before, host);
        }
        takeIn(List.of(guest.getVm()));
      }
    }
    DiskCensus.apply(ledger, record);
    Namesakes.apply(ledger, record);
    if (record.hasExcessBytes()) {
      ledger.setExcessBytes(host.name(), record.getExcessBytes());
    }
    if ((record.hasExcessBytes() || record.getFoundCount() + record.getGoneCount() > 0)
        && (touched || ChurnReach.touchesAnAttempt(ledger, record))) {
      moves.abortUnwanted("a VM has come or gone on " + host.name());
    }
  }

  private void noteProgram(ProgramResult result) {
    if (result.getFailure().isEmpty()) {
      excuseProgram(result.getVm());
    } else {
      ledger
          .fleet()
          .observe(result.getVm(), row -> row.setProgramFailure(ListingCheck.failure(result)));
      presences.told().ofVm(Kind.PROGRAM_FAILED, result.getVm(), result.getFailure());
    }
  }

  private void excuseProgram(String vm) {
    ledger.fleet().observe(vm, row -> row.clearProgramOwed().clearProgramFailure());
  }

  /** Gives these VMs their requests. A group that copies without one of them begins again. */
  void takeIn(List<String> vms) {
    NewcomerVms.takeIn(ledger.fleet(), vms);
    var movesBack = new MovesBack(ledger);
    vms.forEach(movesBack::follow);
    vms.forEach(vm -> movesBack.rejoin(ledger.fleet().get(vm).group(), presences.epochMs()));
    ledger.fleet().get(vms).stream()
        .map(VmState::group)
        .distinct()
        .forEach(group -> NewcomerVms.reachFurther(ledger.fleet(), group, presences.epochMs()));
    Set<String> groups =
        ledger.fleet().get(vms).stream()
            .filter(vm -> vm.due() || (vm.drainsOnly() && !vm.staysInHall()))
            .map(VmState::group)
            .collect(toSet());
    for (Attempt attempt : ledger.attempts().undecided()) {
      String group = ledger.fleet().get(attempt.getVm()).group();
      if (!attempt.getStaged() && !group.isEmpty() && groups.contains(group)) {
        moves.abort(attempt, "its group has gained a member");
      }
    }
  }
}
