package waves.released.format3;

import static java.util.stream.Collectors.toSet;

import java.util.HashSet;
import java.util.List;
import java.util.Set;
import waves.released.format3.proto.Abort;
import waves.released.format3.proto.AgentState;
import waves.released.format3.proto.Attempt;
import waves.released.format3.proto.EventRecord.Kind;
import waves.released.format3.proto.Guest;
import waves.released.format3.proto.Joined;
import waves.released.format3.proto.Outcome;
import waves.released.format3.proto.ProgramResult;
import waves.released.format3.proto.Reconcile;
import waves.released.format3.proto.Settings;
import waves.released.format3.proto.VmSpec;
import waves.released.format3.proto.VmState;
import waves.released.site.Host;
import waves.released.site.Limits;

/** Applies the records of hosts: an agent's start, a host that is off, and what really runs. */
final class HostRecords {
  private final Ledger ledger;
  private final MoveRecords moves;
  private final EventRecords told;
  private final long epochMs;

  HostRecords(Ledger ledger, MoveRecords moves, EventRecords told, long epochMs) {
    this.told = told;
    this.ledger = ledger;
    this.moves = moves;
    this.epochMs = epochMs;
  }

  void join(Joined joined) {
    String host = joined.getHost();
    if (joined.getJoin().getFollows() == ledger.agent(host).getIncarnation()) {
      AgentState.Builder next =
          AgentState.newBuilder()
              .setNonce(joined.getJoin().getNonce())
              .setOccupiedOutsider(ledger.agent(host).getOccupiedOutsider())
              .setAssumesMtu(joined.getJoin().getAssumesMtu())
              .setHasResumeProgram(joined.getJoin().getHasResumeProgram())
              .putAllAddresses(joined.getJoin().getAddressesMap());
      String reason = "the agent of " + host + " restarted";
      moves.abort(
          Abort.newBuilder().addAllAttempts(joined.getCostsList()).setReason(reason).build());
      succeed(host, next, reason);
      if (!next.getHasResumeProgram() && ledger.hasInventory()) {
        ledger.fleet().programsOwed(host).forEach(this::excuseProgram);
      }
    }
  }

  /**
   * The host's sides stay unsettled, so that it clears what is left of them if it comes back. A
   * guest that was committed to it may have run there, and so stays in doubt.
   */
  void powerOff(String host) {
    String reason = "the operator said that " + host + " is off";
    succeed(host, AgentState.newBuilder().setOff(true), reason);
    Set<String> inDoubt = new HashSet<>();
    for (Attempt attempt : ledger.attempts().awaiting(host)) {
      if (attempt.getSource().equals(host)) {
        moves.noteSourceLost(attempt);
      }
      if (attempt.getOutcome() == Outcome.COMMITTED && attempt.getDestination().equals(host)) {
        if (ledger.format().atLeast(Format.V3)) {
          inDoubt.add(attempt.getVm());
        } else {
          moves.revert(attempt, reason);
        }
      }
    }
    List.copyOf(ledger.fleet().residents(host)).stream()
        .filter(vm -> !inDoubt.contains(vm))
        .forEach(vm -> setPresence(vm, host, false));
    for (Tracked vm : ledger.fleet().missing()) {
      if (vm.host().name().equals(host)) {
        ledger.fleet().update(vm.name(), VmState.Builder::clearMissing);
      }
    }
  }

  /**
   * Files that put a guest on a host outdate the word that it is off, and what followed from it.
   */
  void listedOnOffHost(String vm, String host) {
    ledger.putAgent(ledger.agent(host).toBuilder().clearOff().build());
    Fleet fleet = ledger.fleet();
    if (!fleet.get(vm).present() && fleet.get(vm).host().name().equals(host)) {
      Tracked before = fleet.get(vm);
      setPresence(vm, host, true);
      Newcomers.turnUp(fleet, vm, before);
      takeIn(List.of(vm));
    }
  }

  /** Takes the operator's word that a VM which no hypervisor ever listed does not run. */
  void confirmGone(Tracked vm) throws Refusal {
    if (vm.present()) {
      throw new Refusal(
          "%s is not unknown; if it has ended, the agent of %s will say so"
              .formatted(vm.name(), vm.host().name()));
    }
    ledger.fleet().update(vm.name(), VmState.Builder::clearMissing);
  }

  private void succeed(String host, AgentState.Builder next, String reason) {
    long incarnation = ledger.agent(host).getIncarnation() + 1;
    ledger.putAgent(next.setHost(host).setIncarnation(incarnation).build());
    for (Attempt attempt : ledger.attempts().awaiting(host)) {
      if (attempt.getSource().equals(host)) {
        ledger.attempts().freeAllowances(attempt.getId());
      }
      if (MoveRecords.undecided(attempt)) {
        moves.abort(attempt, reason);
      }
    }
  }

  void reconcile(Reconcile record) {
    Fleet fleet = ledger.fleet();
    AgentState agent = ledger.agent(record.getHost());
    if (ledger.format().atLeast(Format.V3)
        && record.hasOccupiedOutsider()
        && agent.getIncarnation() > 0
        && agent.getIncarnation() == record.getIncarnation()) {
      ledger.putAgent(agent.toBuilder().setOccupiedOutsider(record.getOccupiedOutsider()).build());
    }
    Host host = fleet.findHost(record.getHost());
    if (host == null) {
      return;
    }
    for (String vm : record.getSeenList()) {
      if (fleet.residents(host.name()).contains(vm)) {
        fleet.update(vm, state -> state.setSeen(true));
      }
    }
    if (!Census.isCurrent(ledger, host.name(), record.getIncarnation(), record.getFinished())) {
      return;
    }
    record.getProgramsList().stream()
        .filter(result -> Census.isNews(fleet, host.name(), result))
        .forEach(this::noteProgram);
    for (String vm : record.getGoneList()) {
      if (fleet.residents(host.name()).contains(vm) && Census.isAtRest(ledger, vm, host.name())) {
        setPresence(vm, host.name(), false);
        if (ledger.format().atLeast(Format.V2) && !fleet.get(vm).seen()) {
          fleet.update(vm, state -> state.setMissing(true));
        }
      }
    }
    for (Guest guest : record.getFoundList()) {
      // Several hosts' records may have been made against the same count.
      boolean fits = !ledger.format().atLeast(Format.V3) || Census.hasRoom(fleet, guest, 0);
      if (fits && Census.isStray(ledger, guest, host.name())) {
        Tracked before = fleet.find(guest.getVm());
        if (before == null) {
          discover(guest, host);
        }
        setPresence(guest.getVm(), host.name(), true);
        if (ledger.format().atLeast(Format.V2)) {
          // Only wrong files ever had a VM that was never seen anywhere else.
          String home =
              fleet.get(guest.getVm()).state().getMissing()
                  ? host.name()
                  : fleet.get(guest.getVm()).state().getHome();
          fleet.update(guest.getVm(), state -> state.setSeen(true).clearMissing().setHome(home));
        }
        if (ledger.format().atLeast(Format.V3)) {
          Newcomers.turnUp(fleet, guest.getVm(), before);
          takeIn(List.of(guest.getVm()));
        } else {
          requestIfLeaving(fleet.get(guest.getVm()));
        }
      }
    }
    if (record.hasExcessBytes()) {
      ledger.setExcessBytes(host.name(), record.getExcessBytes());
    }
    if (record.hasExcessBytes()
        || (ledger.format().atLeast(Format.V2)
            && record.getFoundCount() + record.getGoneCount() > 0)) {
      moves.abortUnwanted("a VM has come or gone on " + host.name());
    }
  }

  private void noteProgram(ProgramResult result) {
    if (result.getFailure().isEmpty()) {
      excuseProgram(result.getVm());
    } else {
      ledger
          .fleet()
          .update(result.getVm(), state -> state.setProgramFailure(Census.failure(result)));
      told.ofVm(Kind.PROGRAM_FAILED, result.getVm(), result.getFailure());
    }
  }

  private void excuseProgram(String vm) {
    ledger.fleet().update(vm, state -> state.clearProgramOwed().clearProgramFailure());
  }

  private void discover(Guest guest, Host host) {
    Limits limits = ledger.fleet().site().limits();
    VmSpec row = ledger.withdrawn().take(guest.getVm());
    VmSpec.Builder rules =
        row != null
            ? row.toBuilder()
            : VmSpec.newBuilder()
                .setMaxDowntimeS(limits.maxDowntimeS())
                .setMaxThrottle(limits.maxThrottle());
    VmSpec spec =
        rules
            .setName(guest.getVm())
            .setHost(host.name())
            .setMemoryBytes(guest.getMemoryBytes())
            .setVcpus(guest.getVcpus())
            .build();
    VmState.Builder state =
        VmState.newBuilder().setVm(guest.getVm()).setHost(host.name()).setHome(host.name());
    ledger
        .fleet()
        .add(
            Inventories.decode(spec),
            state
                .setFound(spec)
                .setNeverListed(row == null && ledger.format().atLeast(Format.V3))
                .build());
  }

  private void setPresence(String vm, String host, boolean present) {
    Fleet fleet = ledger.fleet();
    String group = fleet.get(vm).group();
    if (!present && ledger.format().atLeast(Format.V3)) {
      fleet.awaitReturn(vm);
    }
    fleet.update(
        vm,
        state -> state.setHost(host).setGone(!present).clearProgramOwed().clearProgramFailure());
    String why = ledger.agent(host).getOff() ? " was declared off" : " does not run it";
    told.ofVm(present ? Kind.FOUND : Kind.GONE, vm, present ? "" : host + why);
    fleet.reviewFound(group, epochMs);
  }

  /** Gives these VMs their requests. A group that copies without one of them begins again. */
  void takeIn(List<String> vms) {
    Newcomers.takeIn(ledger, vms);
    Set<String> groups =
        vms.stream()
            .map(ledger.fleet()::get)
            .filter(Tracked::due)
            .map(Tracked::group)
            .collect(toSet());
    for (Attempt attempt : List.copyOf(ledger.attempts().all())) {
      if (MoveRecords.undecided(attempt) && !attempt.getStaged()) {
        String group = ledger.fleet().get(attempt.getVm()).group();
        if (!group.isEmpty() && groups.contains(group)) {
          moves.abort(attempt, "its group has gained a member");
        }
      }
    }
  }

  /**
   * In formats 1 and 2, a VM that turns up takes a mate's request, or leaves with its host's
   * others.
   */
  void requestIfLeaving(Tracked tracked) {
    Fleet fleet = ledger.fleet();
    Settings settings = ledger.settings();
    for (String name : fleet.members(tracked.group())) {
      VmState mate = fleet.get(name).state();
      if (!name.equals(tracked.name())
          && !mate.getGone()
          && (!mate.getGoalHall().isEmpty() || mate.getCancelled() || mate.getExcluded())) {
        fleet.update(
            tracked.name(),
            state ->
                state
                    .setGoalHall(mate.getGoalHall())
                    .setCancelled(mate.getCancelled())
                    .setExcluded(mate.getExcluded()));
        return;
      }
    }
    boolean leaving =
        tracked.host().hall().equals(fleet.site().evacuation().from())
            && (settings.getWholeHall()
                || settings.getEmptyingHostsList().contains(tracked.host().name()));
    if (leaving && tracked.state().getGoalHall().isEmpty() && !tracked.state().getCancelled()) {
      String to = fleet.site().evacuation().to();
      List<String> mates = fleet.members(tracked.group());
      for (String name : mates.isEmpty() ? List.of(tracked.name()) : mates) {
        fleet.update(name, state -> state.setGoalHall(to));
      }
    }
  }
}
