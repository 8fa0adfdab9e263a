package waves.scheduler.view;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Strings;
import com.google.common.collect.Iterables;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import waves.control.ledger.Journeys;
import waves.control.ledger.rows.RankedRequest;
import waves.control.ledger.rows.RankedRequest.Hold;
import waves.control.ledger.rows.RankedRequest.Kind;
import waves.control.ledger.rows.VmState;
import waves.control.ledger.rows.VmState.Absentee;
import waves.control.proto.GuestState;
import waves.control.proto.Journey;
import waves.control.proto.Request;
import waves.control.proto.SplitState;
import waves.control.proto.Step;
import waves.planner.api.Waits;
import waves.planner.cost.Impediments;
import waves.planner.cost.Impediments.Impediment;
import waves.planner.work.Controls;
import waves.planner.work.Goal;
import waves.planner.work.Obstacle;
import waves.scheduler.api.VmStatus;
import waves.scheduler.api.VmStatus.State;
import waves.site.Power;
import waves.site.Shell;
import waves.site.Times;

/**
 * Says where a VM stands, and why.
 *
 * @param flights by VM, its latest unsettled attempt
 * @param blocked by VM, the dispatcher's reason
 * @param leftApart by VM, why it cannot follow its group out of a hall that is no part of the
 *     evacuation
 * @param splitVms the members of the groups that are split
 * @param matesMovingBack by VM, the member of its group whose move back it waits for
 * @param drains by id, oldest first
 * @param awaitedBy by host, the name of a drain that has yet to begin on it
 */
record VmRows(
    long epochMs,
    String fromHall,
    Controls controls,
    Map<String, OpenAttempt> flights,
    Map<String, Obstacle> blocked,
    Map<String, Obstacle> leftApart,
    Map<String, SplitState> splits,
    List<String> splitVms,
    Map<String, String> matesMovingBack,
    SilentHosts silent,
    Withheld withheld,
    Impediments impediments,
    Waits waits,
    Map<Long, Request> drains,
    Map<String, String> awaitedBy,
    SeedRows seeds,
    String evacuationPaused) {
  private static final Reason PAUSED = new Reason("The evacuation is paused.", "waves resume");
  private static final Reason EARLY =
      new Reason("The start time has not come.", "waves schedule --start now");
  private static final Reason PARKED =
      Reason.routine("Admitted, and waiting for its share of the links.");
  static final Reason ARRIVED = new Reason("It has moved.");
  static final Reason QUEUED = Reason.routine("Queued behind other moves, for room on the links.");

  /** The VMs of which there may be more to say than {@link #atRest} and {@link #queued} do. */
  Stream<String> notable() {
    return Stream.of(
            flights.keySet(),
            blocked.keySet(),
            splitVms,
            matesMovingBack.keySet(),
            impediments.guests().keySet(),
            waits.byVm().keySet())
        .flatMap(Collection::stream);
  }

  /** A VM's state by its own record alone. */
  static State atRest(VmState vm) {
    if (vm.isLeft()) {
      return vm.journey().getSwitchedEpochMs() != 0 ? State.MOVED : State.STAYING;
    } else if (!vm.present()) {
      return vm.missing() ? State.UNKNOWN : State.GONE;
    } else if (vm.due()) {
      return State.WAITING;
    } else if (vm.excluded()) {
      return State.EXCLUDED;
    } else if (vm.cancelled()) {
      return State.CANCELLED;
    }
    return vm.journey().getSwitchedEpochMs() != 0 ? State.MOVED : State.STAYING;
  }

  State state(VmState vm) {
    OpenAttempt flight = flights.get(vm.name());
    if (flight != null && flight.attempt().getDoubted()) {
      return State.IN_DOUBT;
    } else if (!vm.present() && (flight == null || !flight.committed())) {
      return atRest(vm);
    } else if (flight != null && flight.stopped()) {
      return flight.destination() == Step.IN_DOUBT && flight.committed()
          ? State.IN_DOUBT
          : State.STOPPED;
    } else if (flight != null && flight.undecided()) {
      // A copy that is parked may be blocked, and keep its attempt for what it has sent.
      return blocked.containsKey(vm.name()) ? State.BLOCKED : State.MOVING;
    } else if (vm.due()
        || vm.drainsOnly()
        || vm.heldBy() != null
        || vm.awaitsMates()
        || isRetreating(vm)
        || matesMovingBack.containsKey(vm.name())) {
      return obstacle(vm) != null ? State.BLOCKED : State.WAITING;
    } else if (!vm.drains().isEmpty() && !vm.excluded()) {
      return ofDrains(vm).allMatch(request -> request.holds().contains(Hold.CANCEL))
          ? State.CANCELLED
          : State.WAITING;
    }
    return atRest(vm);
  }

  /** Whether all that it is doing or waits for is for host drains, and none for the evacuation. */
  boolean isAside(VmState vm) {
    return flights.get(vm.name()) instanceof OpenAttempt flight
            && (flight.undecided() || flight.stopped())
        ? flight.attempt().getDrainsOnly()
        : vm.drainsOnly() || (!vm.drains().isEmpty() && !vm.due());
  }

  VmStatus row(VmState vm) {
    return row(vm, vm.journey());
  }

  /** The VM as {@code status} and {@code why} show it: whatever request moves it, or last did. */
  VmStatus now(VmState vm) {
    Journey latest = Journeys.latest(vm);
    return hiddenAtRest(vm) instanceof Hidden hidden
        ? row(vm, latest, hidden.state(), hidden.reason(), true)
        : row(vm, latest);
  }

  /** The state of {@link #now}. */
  State stateNow(VmState vm) {
    return hiddenAtRest(vm) instanceof Hidden hidden
        ? hidden.state()
        : withMove(state(vm), Journeys.latest(vm));
  }

  /** What there is to say of a VM that no request has open, and that counts in none's totals. */
  private record Hidden(State state, Reason reason) {}

  private @Nullable Hidden hiddenAtRest(VmState vm) {
    if (state(vm) != State.STAYING && state(vm) != State.MOVED) {
      return null;
    } else if (awaitsTurn(vm)) {
      return new Hidden(State.WAITING, turnHasNotCome(vm));
    } else if (leftApart.get(vm.name()) instanceof Obstacle obstacle) {
      return new Hidden(State.BLOCKED, Reason.of(obstacle));
    } else if (calledOffReturn(vm) instanceof Request back) {
      return new Hidden(
          State.CANCELLED,
          new Reason(
              "Its move in %s was called off, so it stays on the host to which the drain moved it."
                  .formatted(back.getName()),
              Shell.command("waves move --back", vm.name())));
    }
    return null;
  }

  /** The return of a drain that gave the VM up, if nothing has moved the VM since. */
  private @Nullable Request calledOffReturn(VmState vm) {
    return Iterables.getLast(vm.observed().getJourneysList(), null) instanceof Journey last
            && last.getEnding() == Journey.Ending.GIVEN_UP
            && last.getFirstHost().equals(vm.host().name())
            && drains.get(last.getRequest()) instanceof Request request
            && request.getKind() == Request.Kind.RETURN
        ? request
        : null;
  }

  private boolean awaitsTurn(VmState vm) {
    return awaitedBy.containsKey(vm.host().name())
        && (state(vm) == State.STAYING || state(vm) == State.MOVED);
  }

  private Reason turnHasNotCome(VmState vm) {
    String host = vm.host().name();
    return Reason.routine(
        "Its host's turn has not come. Drain %s is to move it.".formatted(awaitedBy.get(host)));
  }

  private static State withMove(State state, Journey logged) {
    return state == State.STAYING && logged.getSwitchedEpochMs() != 0 ? State.MOVED : state;
  }

  /** The VM in the evacuation's record, which a later drain of its new host does not change. */
  VmStatus ofEvacuation(VmState vm) {
    return isAside(vm) && atRest(vm) == State.MOVED
        ? pastRow(vm, vm.journey(), State.MOVED, settled(vm, State.MOVED))
        : row(vm);
  }

  /** The row of a VM that no longer runs, with the figures of this journey of it. */
  VmStatus absentRow(VmState vm, Journey logged) {
    return pastRow(vm, logged, atRest(vm), reason(vm, atRest(vm)));
  }

  /** With the figures of this journey of it. */
  VmStatus row(VmState vm, Journey logged) {
    State state = state(vm);

    Reason reason = withheld.explain(vm, reason(vm, state));
    if (ofDrains(vm).findFirst().orElse(null) instanceof RankedRequest drain) {
      reason =
          new Reason(
              drain.kind() == Kind.MOVE_BACK && vm.move().isTargeted() && vm.present()
                  ? "\"%s\" is to move it to %s. %s"
                      .formatted(nameOf(drain), vm.move().target().words(), reason.text())
                  : "%s Drain %s is to move it.".formatted(reason.text(), nameOf(drain)),
              state == State.CANCELLED ? retry(vm) : reason.fix(),
              reason.routine());
    }
    if ((vm.present() || vm.isLeft()) && vm.shutOff()) {
      String off =
          vm.observed().getShutOff().getMayHaveCrashed()
              ? "It is shut off, and may have crashed: it stopped soon after a switchover, or while"
                  + " its agent was away."
              : vm.vm().power() == Power.SAVED
                  ? "It is saved, and does not run."
                  : "It is shut off.";
      reason = new Reason(reason.text() + " " + off, reason.fix(), reason.routine());
    }
    if (vm.present() && silent.sighting(vm) instanceof String other) {
      reason =
          new Reason(
              "%s Its host is in doubt: %s runs a guest of that name."
                  .formatted(reason.text(), other),
              reason.fix());
    }
    if (state == State.GONE && silent.withStoppedStray(vm) instanceof String other) {
      reason =
          new Reason(
              "%s But %s holds a stopped guest of that name, which may be its only copy."
                  .formatted(reason.text(), other),
              reason.fix());
    }
    return row(vm, logged, withMove(state, logged), reason, true);
  }

  /** With nothing of what other requests are doing with the VM. */
  VmStatus pastRow(VmState vm, Journey logged, State state, Reason reason) {
    return row(vm, logged, state, reason, false);
  }

  private VmStatus row(VmState vm, Journey logged, State state, Reason reason, boolean live) {
    boolean inQueue = state == State.WAITING && reason.routine();
    int wave = inQueue ? waits.wave().applyAsInt(vm.name()) : 0;
    OpenAttempt flight = live ? flights.get(vm.name()) : null;
    boolean flying = flight != null && (flight.undecided() || flight.stopped());
    return new VmStatus(
        vm.name(),
        state,
        vm.host().name(),
        vm.host().hall(),
        !logged.getFirstHost().isEmpty()
            ? logged.getFirstHost()
            : logged.getHome().isEmpty() ? vm.host().name() : logged.getHome(),
        vm.vm().app(),
        vm.group(),
        vm.vm().memoryBytes(),
        vm.vm().vcpus(),
        vm.requested() ? (vm.due() ? vm.goalHall() : vm.host().hall()) : null,
        logged.getAttempts(),
        logged.getMoves(),
        logged.getMovedBytes(),
        List.copyOf(logged.getViaList()),
        orNull(logged.getStartedEpochMs()),
        orNull(logged.getSwitchedEpochMs()),
        Strings.emptyToNull(logged.getSwitchedTo()),
        logged.getSentBytes(),
        logged.getWireBytes(),
        logged.getThrottleS(),
        logged.getCopyUndercounted(),
        logged.getPauseUnknown() ? null : logged.getPauseS(),
        logged.getPauseS(),
        logged.hasFinalCopyS() ? logged.getFinalCopyS() : null,
        vm.vm().maxDowntimeS(),
        vm.vm().maxThrottle(),
        flight != null && flying ? flight.copy() : null,
        reason.text(),
        inQueue
                && !vm.drainsOnly()
                && !vm.hasMove()
                && !awaitsTurn(vm)
                && waits.rest() == null
                && !waits.of(vm.name()).startsWith(Waits.FOR_WINDOW)
            ? Shell.command("waves move --first", vm.name())
            : retrying(vm, reason.fix()),
        logged.getLastFailure().isEmpty() ? null : logged.getLastFailure(),
        live ? coldMove(vm) : null,
        wave > 0 ? wave : null,
        live ? seeds.row(vm, logged) : SeedRows.moved(vm, logged),
        seeds.index(vm),
        vm.vm().power());
  }

  /** Advice to try again must ask the VM's own drain, since a {@code move} is the evacuation's. */
  private @Nullable String retrying(VmState vm, @Nullable String fix) {
    if (fix == null || !fix.startsWith("waves move ") || !vm.drainsOnly()) {
      return fix;
    }
    return vm.besideEvacuation().stream()
        .findFirst()
        .map(next ->
            next.kind() == Kind.MOVE_BACK && !vm.move().isTargeted()
                ? Shell.command("waves move --back", vm.name())
                : retry(vm))
        .orElse(null);
  }

  private static String retry(VmState vm) {
    return Shell.option("waves drain --retry", vm.name());
  }

  private static Stream<RankedRequest> ofDrains(VmState vm) {
    return vm.besideEvacuation().stream().filter(request -> request.drain() != 0);
  }

  private String nameOf(RankedRequest ofDrain) {
    return requireNonNull(drains.get(ofDrain.drain())).getName();
  }

  /** An impediment counts at once, while the plan that takes it in is still being made. */
  private @Nullable Obstacle obstacle(VmState vm) {
    Obstacle own = impediments.holding(vm.name());
    if (own == null && vm.heldBy() instanceof Absentee mate && mate.unknown()) {
      return mate.obstacle();
    }
    return own != null ? own : blocked.get(vm.name());
  }

  VmStatus.@Nullable ColdMove coldMove(VmState vm) {
    Impediment known = impediments.guests().get(vm.name());
    return known != null
            && known.atFault()
            && vm.present()
            && (vm.due() || vm.drainsOnly() || vm.host().hall().equals(fromHall))
        ? new VmStatus.ColdMove(
            known.obstacle().reason(),
            retrying(vm, known.obstacle().fix()),
            known.onTrial(),
            known.obstacle().equals(Impediments.declared(vm.listed())))
        : null;
  }

  /** What a VM in the state {@code WAITING} waits for. */
  Reason waiting(VmState vm) {
    Reason held = held(vm);
    if (held != null) {
      return held;
    }
    if (vm.heldBy() instanceof Absentee mate) {
      return Reason.of(mate.obstacle());
    }
    if (matesMovingBack.get(vm.name()) instanceof String mate) {
      return new Reason(
          "Its group leaves the hall together, once %s has moved %swithin it."
              .formatted(mate, vm.move().isTargeted() ? "" : "back "),
          Shell.command("waves why", mate));
    }
    OpenAttempt earlier = flights.get(vm.name());
    if (earlier != null && silent.contains(earlier.attempt().getDestination())) {
      String other = earlier.attempt().getDestination();
      return new Reason(
          "Its last attempt has ended, but %s has yet to confirm that.".formatted(other));
    }
    if (earlier != null && !earlier.hindrance().words().isEmpty()) {
      return new Reason(unfinished(earlier));
    }
    return dispatched(vm, QUEUED);
  }

  private static String unfinished(OpenAttempt flight) {
    return "Its last attempt has ended, but is not cleared up. %s."
        .formatted(flight.hindrance().words());
  }

  /** The dispatcher's word on a VM, if it has one. */
  private Reason dispatched(VmState vm, Reason otherwise) {
    String clause = waits.holdUp(vm.name());
    return clause == null ? otherwise : Reason.routine(clause);
  }

  /** The silent agent or the setting that holds a VM back, however much room the links have. */
  private @Nullable Reason held(VmState vm) {
    Reason unheard = unheard(vm);
    if (unheard != null) {
      return unheard;
    }
    for (RankedRequest request : vm.goal() == null ? vm.requests() : List.<RankedRequest>of()) {
      if (request.isOpen() && request.holds().contains(Hold.PAUSE)) {
        return new Reason(
            "Its drain is paused.", Shell.option("waves drain --resume", nameOf(request)));
      }
    }
    boolean hasOwnStart =
        vm.goal() instanceof Goal goal && controls.drains().containsKey(goal.drain());
    boolean holds = hasOwnStart ? controls.paused() : controls.holds(epochMs);
    holds |= vm.due() && vm.goal() == null && !evacuationPaused.isEmpty();
    return holds && !splits.containsKey(vm.group()) ? queued() : null;
  }

  /**
   * The silent agent that keeps a VM from starting, if one does. No command is offered: to declare
   * its host off would give up guests that are most likely running.
   */
  @Nullable Reason unheard(VmState vm) {
    String host = vm.host().name();
    String whose = "";
    if (!silent.contains(host)) {
      host = splits.containsKey(vm.group()) ? null : silent.ofMate(vm);
      whose = ", which holds part of the same group,";
    }
    if (host == null) {
      host = silent.ofDestination(vm);
      whose = ", the only destination with room,";
    }
    return host == null
        ? null
        : new Reason("The agent of %s%s does not answer. Start it.".formatted(host, whose));
  }

  /** What the VMs in the queue wait for, unless there is more to say of one. */
  Reason queued() {
    if (controls.holds(epochMs)) {
      return controls.paused() ? PAUSED : EARLY;
    } else if (!evacuationPaused.isEmpty()) {
      return new Reason(
          "The evacuation is paused: %s.".formatted(evacuationPaused),
          "waves drain --resume evacuation");
    }
    return waits.rest() instanceof String clause ? Reason.routine(clause) : QUEUED;
  }

  static @Nullable Long orNull(long epochMs) {
    return epochMs == 0 ? null : epochMs;
  }

  /** A member of a group that is moving back has moves ahead, whichever hall it is in. */
  private boolean isRetreating(VmState vm) {
    SplitState split = splits.get(vm.group());
    return split != null && split.getRetreating() && vm.requested();
  }

  private Reason reason(VmState vm, State state) {
    OpenAttempt flight = flights.get(vm.name());
    String host = vm.host().name();
    if (vm.isLeft() && flight == null) {
      return new Reason("It is left on %s on purpose.".formatted(host));
    }
    return switch (state) {
      case STAYING, EXCLUDED, CANCELLED, MOVED -> {
        Reason settled = withCheck(settled(vm, state), vm);
        if (flight != null && !flight.hindrance().words().isEmpty()) {
          settled = new Reason(settled.text() + " " + unfinished(flight), settled.fix());
        } else if (waits.byVm().get(vm.name()) instanceof String clause
            && clause.startsWith(Waits.FOR_CONTROL_PLANE)) {
          settled = new Reason("%s But %s.".formatted(settled.text(), clause), settled.fix());
        }
        yield silent.contains(host)
            ? new Reason(
                "%s But the agent of %s does not answer, so it is not known to run."
                    .formatted(settled.text(), host),
                settled.fix())
            : settled;
      }
      case WAITING -> waiting(vm);
      case BLOCKED -> Reason.of(requireNonNull(obstacle(vm)));
      case GONE -> new Reason(gone(vm));
      case UNKNOWN ->
          new Reason(
              "The inventory puts it on %s, whose agent has never seen it. If it runs there, let the agent reach it. If it runs nowhere, say so."
                  .formatted(host),
              Shell.option("waves resolve --gone", vm.name()));
      case MOVING -> moving(vm, requireNonNull(flight));
      case STOPPED -> stopped(requireNonNull(flight));
      case IN_DOUBT -> inDoubt(vm, requireNonNull(flight));
    };
  }

  /** Why a VM with no move ahead is where it is. */
  private static Reason withCheck(Reason settled, VmState vm) {
    return switch (vm.observed().getCheck()) {
      case AWAITED ->
          new Reason(settled.text() + " Its source has yet to check it.", settled.fix());
      case UNCHECKED, ACCEPTED ->
          new Reason(
              settled.text() + " It is unchecked, since it answered no probe, and may be cut off.",
              settled.fix());
      default -> settled;
    };
  }

  private Reason settled(VmState vm, State state) {
    boolean inHall = vm.host().hall().equals(fromHall);
    String move = inHall ? Shell.command("waves move", vm.name()) : null;
    return switch (state) {
      case EXCLUDED ->
          new Reason("It is excluded.", Shell.command("waves exclude --undo", vm.name()));
      case CANCELLED -> new Reason("Its move was cancelled.", move);
      case MOVED ->
          inHall && !(vm.isReturning() && vm.askedHall().equals(fromHall))
              ? new Reason("It was moved back.", move)
              : ARRIVED;
      default ->
          new Reason(
              vm.switchedEpochMs() != 0
                  ? (drains.get(Journeys.latest(vm).getRequest()) instanceof Request last
                          && (last.getKind() == Request.Kind.MOVE_TO
                              || last.getKind() == Request.Kind.REBALANCE)
                      ? "It was moved for \"%s\".".formatted(last.getName())
                      : "A drain has moved it.")
                  : inHall || fromHall.isEmpty()
                      ? "It is not due to move."
                      : "It is not in the hall that is being emptied.",
              move);
    };
  }

  private Reason moving(VmState vm, OpenAttempt flight) {
    VmStatus.Copy copy = flight.copy();
    for (String host : new String[] {copy.source(), copy.destination()}) {
      if (silent.contains(host)) {
        return new Reason(
            "Stalled: the agent of %s does not answer. %s".formatted(host, whetherItRuns(flight)));
      }
    }
    if (flight.stalled()) {
      String cause = flight.hindrance().words();
      return new Reason(
          "Stalled: %s. %s"
              .formatted(
                  cause.isEmpty()
                      ? "the path to %s has gone quiet".formatted(copy.destination())
                      : cause,
                  whetherItRuns(flight)));
    } else if (flight.deferred() && vm.shutOff()) {
      return new Reason(
          "Copied. It switches over once its disks have been checked against their copies, and its"
              + " group and window allow that.");
    } else if (flight.deferred()) {
      return new Reason(
          "Copied. It runs on until other switchovers end, and the schedulers commit quickly enough"
              + " for its pause limit.");
    } else if (copy.bytesPerS() > 0) {
      return new Reason("Copying to %s.".formatted(copy.destination()));
    }
    Reason held = held(vm);
    return held != null ? held : dispatched(vm, PARKED);
  }

  /** An earlier leader may have stopped a guest, and only its source can tell this one. */
  private static String whetherItRuns(OpenAttempt flight) {
    if (flight.attempt().getShutOff()) {
      return "Its owner can still start it, unless its source has begun the switchover.";
    }
    return flight.source() == Step.ASSIGNED
        ? "Its source has not said whether the guest runs."
        : "The guest runs on.";
  }

  private String gone(VmState vm) {
    String host = vm.host().name();
    String elsewhere = RestartAdvice.of(vm);
    if (controls.off().contains(host) && vm.stranded()) {
      return "It is shut off on %s, which was declared off. Its disks count as in use unless you run `%s`. %s"
          .formatted(host, Shell.command("waves leave", vm.name()), elsewhere);
    } else if (controls.off().contains(host)) {
      return "It no longer runs: its host, %s, was declared off. %s".formatted(host, elsewhere);
    } else if (vm.stranded()) {
      return "It was shut off when it was lost, and %s has not listed it since. %s"
          .formatted(host, elsewhere);
    }
    return vm.shutOff() || !vm.seen()
        ? "It has been deleted, or is shut off on %s and cannot be moved. `waves racks` names the VMs that stay, with the reason."
            .formatted(host)
        : "It no longer runs: it was shut down or deleted, or died with its host.";
  }

  private Reason inDoubt(VmState vm, OpenAttempt flight) {
    String host = vm.host().name();
    String cause = flight.hindrance().words();
    if (flight.attempt().getDoubted()) {
      return new Reason(
          "%s in its move, so the log may lack how that ended. %s."
              .formatted(
                  flight.attempt().getUnconfirmed()
                      ? "The leader changed"
                      : "Most schedulers were rebooted or restored",
                  cause),
          flight.destination() == Step.IN_DOUBT
                  && flight.hindrance().sourceCopy() != GuestState.ABSENT
              ? Shell.command("waves resolve", vm.name())
              : null);
    }
    String what =
        controls.off().contains(host)
            ? "%s was declared off after the commit, and it may have run there.".formatted(host)
            : cause.isEmpty()
                ? "%s lost it after the commit, and it may have run there.".formatted(host)
                : "%s. It may have run there since the commit.".formatted(cause);
    String source = flight.attempt().getSource();
    if (flight.hindrance().sourceCopy() == GuestState.ABSENT && !controls.off().contains(host)) {
      return new Reason(
          what
              + " Its source has no copy left. Mend the cause, and resume it on %s by hand."
                  .formatted(host),
          null);
    }
    String left;
    if (controls.off().contains(source)) {
      left = "Its source, %s, is off too, so no copy is left.".formatted(source);
    } else if (flight.attempt().getShutOff()
        && flight.hindrance().sourceCopy() == GuestState.ABSENT) {
      left =
          "Its only definition is on %1$s, and counts again once that host is back. To resolve it gives that definition up."
              .formatted(host);
    } else if (flight.attempt().hasDisks() || flight.attempt().getHasLocalState()) {
      left =
          "Its newest %3$s are on %1$s. To keep them, end any stopped copy on %2$s and boot it on %1$s. To resolve it goes back to the older ones."
              .formatted(
                  host, source, flight.attempt().hasDisks() ? "disks" : "NVRAM and TPM state");
    } else {
      left =
          "Its source keeps a stopped copy, which lacks whatever it did since. If its disks may"
              + " have changed, end that copy and boot it instead.";
    }
    return new Reason(what + " " + left, Shell.command("waves resolve", vm.name()));
  }

  /** The switchover of a shut-off VM, in which its owner cannot start it. */
  private Reason barred(OpenAttempt flight) {
    String needed = flight.committed() ? flight.copy().destination() : flight.copy().source();
    String barred = "It cannot be started until %s has ended its switchover.".formatted(needed);
    if (silent.contains(needed)) {
      return new Reason(
          barred + " That agent does not answer. Start it.",
          flight.committed() ? hostOff(needed) : null);
    }
    String cause = flight.hindrance().words();
    return new Reason(
        cause.isEmpty() ? barred : "%s %s. The agent keeps trying.".formatted(barred, cause));
  }

  private Reason stopped(OpenAttempt flight) {
    if (flight.attempt().getShutOff()) {
      return barred(flight);
    }
    VmStatus.Copy copy = flight.copy();
    String since =
        copy.stoppedForS() > 0 ? "Stopped for " + Times.words(copy.stoppedForS()) : "Stopped";
    String needed = flight.committed() ? copy.destination() : copy.source();
    if (flight.hindrance().orderUnanswered() && !flight.committed()) {
      return new Reason(
          "%s, as far as is known: %s was told to stop it, and has not been heard since. Start or reconnect its agent."
              .formatted(since, needed));
    } else if (!silent.contains(needed) && !flight.hindrance().words().isEmpty()) {
      String wayOut =
          flight.committed()
              ? "see that the agent of %s runs, since the copy on %s may be the last. Failing that, end that copy, and this will say how to go on"
                  .formatted(copy.source(), needed)
              : "end its copy on %s and boot it again".formatted(needed);
      return new Reason(
          "%s. %s. The agent keeps trying. If that cannot be mended, %s."
              .formatted(since, flight.hindrance().words(), wayOut));
    } else if (!silent.contains(needed)) {
      String step =
          flight.undecided() ? "its final copy is under way" : needed + " has been told to run it";
      return new Reason(since + ": " + step + ".");
    } else if (flight.committed()) {
      return new Reason(
          "%s, unless %s runs it: that agent does not answer. Start it, or power the host off and say so."
              .formatted(since, needed),
          hostOff(needed));
    }
    return new Reason(
        "%s, unless its deputy has resumed it: the agent of %s does not answer. Start it, and it resumes the guest."
            .formatted(since, needed));
  }

  private static String hostOff(String host) {
    return Shell.option("waves resolve --host-off", host);
  }
}
