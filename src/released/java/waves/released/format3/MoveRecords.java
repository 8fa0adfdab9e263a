package waves.released.format3;

import com.google.common.base.Ascii;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;
import waves.released.format3.proto.Abort;
import waves.released.format3.proto.Admitted;
import waves.released.format3.proto.AgentState;
import waves.released.format3.proto.Allowance;
import waves.released.format3.proto.Attempt;
import waves.released.format3.proto.Commit;
import waves.released.format3.proto.Cost;
import waves.released.format3.proto.EventRecord.Kind;
import waves.released.format3.proto.Outcome;
import waves.released.format3.proto.Revert;
import waves.released.format3.proto.Settle;
import waves.released.site.Host;

/** Applies the records of an attempt's life. One that no longer fits the state does nothing. */
final class MoveRecords {
  /** A reason may quote a hypervisor, and every VM keeps one. */
  private static final int MOST_REASON_CHARS = 1_000;

  private final Ledger ledger;
  private final Attempts attempts;
  private final long epochMs;
  private final List<Attempt> changed;
  private final EventRecords told;

  MoveRecords(Ledger ledger, long epochMs, List<Attempt> changed, EventRecords told) {
    this.told = told;
    this.ledger = ledger;
    this.attempts = ledger.attempts();
    this.epochMs = epochMs;
    this.changed = changed;
  }

  static boolean undecided(Attempt attempt) {
    return attempt.getOutcome() == Outcome.UNDECIDED;
  }

  void admit(Admitted move) {
    Fleet fleet = ledger.fleet();
    Tracked tracked = fleet.find(move.getVm());
    Host destination = fleet.findHost(move.getDestination());
    long id = move.getAttempt() == 0 ? attempts.lastId() + 1 : move.getAttempt();
    if (tracked == null || destination == null || id <= attempts.lastId()) {
      return;
    }
    boolean staged = move.getStaged() && !tracked.group().isEmpty();
    if (!Admissions.isWanted(ledger, tracked, destination, staged)
        || !Admissions.mayStart(ledger, tracked)
        || !Admissions.fits(ledger, tracked, destination)) {
      return;
    }
    put(
        Attempt.newBuilder()
            .setId(id)
            .setVm(tracked.name())
            .setMemoryBytes(tracked.vm().memoryBytes())
            .setBootBytes(move.getBootBytes())
            .setVcpus(tracked.vm().vcpus())
            .setSource(tracked.host().name())
            .setSourceIncarnation(ledger.agent(tracked.host().name()).getIncarnation())
            .setDestination(destination.name())
            .setDestinationIncarnation(ledger.agent(destination.name()).getIncarnation())
            .setStaged(staged));
    told.ofMove(Kind.ADMITTED, changed.getLast(), "");
    fleet.update(
        tracked.name(),
        state -> {
          state.setAttempts(state.getAttempts() + 1);
          if (state.getStartedEpochMs() == 0) {
            state.setStartedEpochMs(epochMs);
          }
        });
  }

  void allow(Allowance allowance) {
    Attempt attempt = attempts.find(allowance.getAttempt());
    if (attempt != null
        && !attempt.getSourceSettled()
        && attempt.getSourceIncarnation() == ledger.agent(attempt.getSource()).getIncarnation()) {
      attempts.allow(allowance);
    }
  }

  /** Keeps an attempt's running totals, in case its source and the leader are both lost. */
  void noteCost(Cost cost) {
    Attempt attempt = attempts.find(cost.getAttempt());
    if (ledger.format().atLeast(Format.V3) && attempt != null && undecided(attempt)) {
      Cost most = withSoFar(attempt, cost);
      attempts.put(
          attempt.toBuilder()
              .setBytesSoFar(most.getSentBytes())
              .setWireBytesSoFar(most.getWireBytes())
              .setThrottleSSoFar(most.getThrottleS())
              .build());
    }
  }

  /** A new leader or a new agent may know less than the log does. */
  private static Cost withSoFar(Attempt attempt, Cost cost) {
    return attempt.getBytesSoFar() == 0
        ? cost
        : cost.toBuilder()
            .setSentBytes(Math.max(cost.getSentBytes(), attempt.getBytesSoFar()))
            .setWireBytes(Math.max(cost.getWireBytes(), attempt.getWireBytesSoFar()))
            .setThrottleS(Math.max(cost.getThrottleS(), attempt.getThrottleSSoFar()))
            .build();
  }

  void commit(Commit commit) {
    Fleet fleet = ledger.fleet();
    List<Attempt> named = new ArrayList<>();
    for (Cost cost : commit.getAttemptsList()) {
      Attempt attempt = attempts.find(cost.getAttempt());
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
    Set<String> groups = new TreeSet<>();
    for (int i = 0; i < named.size(); i++) {
      Attempt attempt = named.get(i);
      put(noting(attempt, commit.getAttempts(i)).setOutcome(Outcome.COMMITTED));
      charge(attempt, commit.getAttempts(i));
      boolean leaves =
          fleet.isBeingEmptied(attempt.getSource())
              && !fleet.isRetreating(fleet.get(attempt.getVm()).group());
      fleet.update(
          attempt.getVm(),
          state -> {
            if (ledger.format().atLeast(Format.V3) && state.getSwitchedEpochMs() == 0) {
              state.setFirstHost(state.getHome());
            }
            state.setEarlierSwitchedEpochMs(state.getSwitchedEpochMs());
            state.setHost(attempt.getDestination()).setSwitchedEpochMs(epochMs).clearFinalCopyS();
            if (ledger.format().atLeast(Format.V2)) {
              state.setLeftHost(attempt.getSource());
            }
            if (ledger.format().atLeast(Format.V3) && leaves) {
              state.setHome(attempt.getSource());
            }
            if (commit.hasFinalCopyS()) {
              state.setFinalCopyS(commit.getFinalCopyS());
            }
          });
      told.ofMove(Kind.SWITCHOVER, attempt, "");
      groups.add(fleet.get(attempt.getVm()).group());
    }
    groups.forEach(group -> review(group, named.getFirst()));
  }

  /** Why the guests may not switch over now, though they could when they were stopped, or null. */
  private @Nullable String whyNotNow(List<Attempt> named) {
    Fleet fleet = ledger.fleet();
    Attempt first = named.getFirst();
    if (!Admissions.window(ledger, fleet.get(first.getVm()).vm(), first.getStaged())
        .allowsCommit(epochMs)) {
      return "its switchover would have fallen outside its window";
    }
    return ledger.format().atLeast(Format.V3)
            && named.stream()
                .anyMatch(attempt -> ledger.holds(fleet.get(attempt.getVm()).group(), epochMs))
        ? "the evacuation was held back during its switchover"
        : null;
  }

  private boolean keepsGroupsWhole(List<Attempt> named) {
    Fleet fleet = ledger.fleet();
    Set<String> crossing = new HashSet<>();
    named.forEach(attempt -> crossing.add(attempt.getVm()));
    Set<String> checked = new HashSet<>();
    for (Attempt attempt : named) {
      String group = fleet.get(attempt.getVm()).group();
      if (attempt.getStaged() || !checked.add(group)) {
        continue;
      }
      String hall = fleet.host(attempt.getDestination()).hall();
      for (String name : fleet.members(group)) {
        Tracked mate = fleet.get(name);
        if (fleet.inPlay(mate) && !crossing.contains(name) && !mate.host().hall().equals(hall)) {
          return false;
        }
      }
    }
    return true;
  }

  void abort(Abort abort) {
    for (Cost cost : abort.getAttemptsList()) {
      Attempt attempt = attempts.find(cost.getAttempt());
      if (attempt != null && undecided(attempt)) {
        Cost whole = withSoFar(attempt, cost);
        Attempt.Builder next = noting(attempt, whole);
        if (cost.getStopped() && ledger.format().atLeast(Format.V3)) {
          next.setStoppedEpochMs(epochMs);
        }
        abort(next, abort.getReason());
        charge(attempt, whole);
      } else if (attempt != null
          && ledger.format().atLeast(Format.V3)
          && cost.getStopped()
          && lacksStop(attempt)) {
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
    put(attempt.setOutcome(Outcome.ABORTED));
    told.ofMove(Kind.ABORTED, changed.getLast(), reason);
    String brief = Ascii.truncate(reason, MOST_REASON_CHARS, "...");
    ledger.fleet().update(attempt.getVm(), state -> state.setLastFailure(brief));
  }

  /** Aborts every attempt that a change of requests or settings has left unwanted. */
  void abortUnwanted(String reason) {
    for (Attempt attempt : List.copyOf(attempts.all())) {
      Fleet fleet = ledger.fleet();
      if (!undecided(attempt)) {
        continue;
      }
      Tracked vm = fleet.get(attempt.getVm());
      Host destination = fleet.host(attempt.getDestination());
      if (!Admissions.isWanted(ledger, vm, destination, attempt.getStaged())) {
        abort(attempt, reason);
      } else if (ledger.format().atLeast(Format.V3) && !hasRoom(attempt, vm, destination)) {
        abort(attempt, "%s no longer has room for it: %s".formatted(destination.name(), reason));
      }
    }
  }

  /** A copy has the size that its guest had when it began, whatever later files say. */
  private boolean hasRoom(Attempt attempt, Tracked vm, Host destination) {
    long beyondRow = Math.max(0, attempt.getMemoryBytes() - vm.vm().memoryBytes());
    return Admissions.hasRoom(
        ledger, vm, destination.withMemory(destination.memoryBytes() - beyondRow));
  }

  void settle(Settle settle) {
    String host = settle.getHost();
    for (Cost cost : settle.getAttemptsList()) {
      Attempt attempt = attempts.find(cost.getAttempt());
      AgentState agent = ledger.agent(host);
      if (attempt == null
          || undecided(attempt)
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
              .update(
                  attempt.getVm(),
                  state -> state.setProgramOwed(agent.getHasResumeProgram()).clearProgramFailure());
        }
      }
      put(next);
      charge(
          attempt,
          attempt.getUncharged() ? unchargedPart(attempt, host, cost) : rest(attempt, cost));
      noteGaps(attempt, cost);
      ledger.putAgent(agent.toBuilder().setSettled(agent.getSettled() + 1).build());
    }
  }

  void revert(Revert revert) {
    Attempt attempt = revertible(revert);
    if (attempt == null) {
      return;
    }
    boolean explained = ledger.format().atLeast(Format.V3) && !revert.getReason().isEmpty();
    String reason =
        explained
            ? Ascii.truncate(revert.getReason(), MOST_REASON_CHARS, "...")
            : attempt.getDestination() + " lost the guest before resuming it";
    revert(attempt, revert, reason);
  }

  /** The attempt, unless it has ended or its destination has another agent by now. */
  @Nullable Attempt revertible(Revert revert) {
    Attempt attempt = attempts.find(revert.getAttempt());
    return attempt != null
            && attempt.getOutcome() == Outcome.COMMITTED
            && ledger.agent(attempt.getDestination()).getIncarnation() == revert.getIncarnation()
        ? attempt
        : null;
  }

  void revert(Attempt attempt, Revert record, String reason) {
    if (ledger.format().atLeast(Format.V3) && record.getGone()) {
      revert(attempt, attempt.getDestination(), true, reason);
    } else {
      revert(attempt, reason);
    }
  }

  void revert(Attempt attempt, String reason) {
    revert(attempt, attempt.getSource(), ledger.agent(attempt.getSource()).getOff(), reason);
  }

  private void revert(Attempt attempt, String host, boolean gone, String reason) {
    Fleet fleet = ledger.fleet();
    put(attempt.toBuilder().setOutcome(Outcome.REVERTED));
    if (gone && ledger.format().atLeast(Format.V3)) {
      fleet.awaitReturn(attempt.getVm());
    }
    fleet.update(
        attempt.getVm(),
        state ->
            state
                .setHost(host)
                .setGone(gone)
                .setUnlanded(host.equals(attempt.getDestination()))
                .setSwitchedEpochMs(state.getEarlierSwitchedEpochMs())
                .clearFinalCopyS()
                .setLastFailure(reason));
    told.ofMove(Kind.REVERTED, attempt, reason);
    review(fleet.get(attempt.getVm()).group(), attempt);
  }

  /** Nobody will be told of the attempt again. */
  void forget(Attempt attempt) {
    put(attempt.toBuilder().setSourceSettled(true).setDestinationSettled(true));
  }

  void retreat(String group) {
    if (ledger.format().atLeast(Format.V3) && !ledger.fleet().faceItsGoal(group)) {
      return;
    }
    ledger.fleet().setRetreating(group, true);
    abortUnwanted("its group is moving back, having stalled while split");
  }

  void advance(String group) {
    if (ledger.format().atLeast(Format.V3) && ledger.fleet().isRetreating(group)) {
      ledger.fleet().setRetreating(group, false);
      abortUnwanted("its group is going on, having stalled on its way back");
    }
  }

  private void review(String group, Attempt cause) {
    Fleet fleet = ledger.fleet();
    fleet.review(group, fleet.host(cause.getSource()).hall(), epochMs);
    if (cause.getStaged() && !fleet.isSplit(group)) {
      abortUnwanted("its group is whole again");
    }
  }

  /** A decision may come before its leader has heard the source, so it notes what it charged. */
  private Attempt.Builder noting(Attempt attempt, Cost cost) {
    Attempt.Builder next = attempt.toBuilder().setReadyAfterS(cost.getReadyAfterS());
    if (ledger.format().atLeast(Format.V2)) {
      next.setChargedBytes(cost.getSentBytes()).setChargedWireBytes(cost.getWireBytes());
    }
    return cost.getThrottleSoFar() ? next.setChargedThrottleS(cost.getThrottleS()) : next;
  }

  /** What a settling adds to the charge of the attempt's decision. */
  private static Cost rest(Attempt attempt, Cost cost) {
    Cost.Builder rest = Cost.newBuilder().setPauseS(cost.getPauseS());
    if (attempt.hasChargedThrottleS()) {
      rest.setThrottleS(Math.max(0, cost.getThrottleS() - attempt.getChargedThrottleS()));
    }
    if (attempt.hasChargedBytes()) {
      rest.setSentBytes(Math.max(0, cost.getSentBytes() - attempt.getChargedBytes()));
      rest.setWireBytes(Math.max(0, cost.getWireBytes() - attempt.getChargedWireBytes()));
    }
    return rest.build();
  }

  private static Cost unchargedPart(Attempt attempt, String host, Cost cost) {
    return attempt.getSource().equals(host) ? withSoFar(attempt, cost) : cost;
  }

  /** What the source of a failed move had yet to report is lost with it. */
  void noteSourceLost(Attempt attempt) {
    boolean aborted = attempt.getOutcome() == Outcome.ABORTED;
    noteGaps(
        attempt,
        Cost.newBuilder()
            .setPauseUnknown(
                attempt.getOutcome() == Outcome.REVERTED
                    || (aborted && attempt.getStoppedEpochMs() != 0))
            .setCopyUndercounted(aborted)
            .build());
  }

  private void noteGaps(Attempt attempt, Cost cost) {
    if (ledger.format().atLeast(Format.V3)
        && (cost.getPauseUnknown() || cost.getCopyUndercounted())) {
      ledger
          .fleet()
          .update(
              attempt.getVm(),
              state ->
                  state
                      .setPauseUnknown(state.getPauseUnknown() || cost.getPauseUnknown())
                      .setCopyUndercounted(
                          state.getCopyUndercounted() || cost.getCopyUndercounted()));
    }
  }

  private void charge(Attempt attempt, Cost cost) {
    if (cost.getSentBytes() > 0 || cost.getThrottleS() > 0 || cost.getPauseS() > 0) {
      ledger
          .fleet()
          .update(
              attempt.getVm(),
              state ->
                  state
                      .setSentBytes(state.getSentBytes() + cost.getSentBytes())
                      .setWireBytes(state.getWireBytes() + cost.getWireBytes())
                      .setThrottleS(state.getThrottleS() + cost.getThrottleS())
                      .setPauseS(Math.max(state.getPauseS(), cost.getPauseS())));
    }
  }

  private void put(Attempt.Builder next) {
    Attempt attempt = next.build();
    attempts.put(attempt);
    changed.add(attempt);
  }
}
