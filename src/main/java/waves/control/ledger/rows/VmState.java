package waves.control.ledger.rows;

import com.google.common.collect.Iterables;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;
import waves.control.proto.DeclaredVm;
import waves.control.proto.DeclaredVm.Source;
import waves.control.proto.Journey;
import waves.control.proto.Membership;
import waves.control.proto.ObservedVm;
import waves.control.proto.ObservedVm.Presence;
import waves.control.proto.RequestedVm;
import waves.planner.work.Goal;
import waves.planner.work.Obstacle;
import waves.site.Host;
import waves.site.Shell;
import waves.site.Vm;

/**
 * One VM at one moment: its row in each of the three tables, and the state that {@link
 * waves.control.ledger.VmStates#derive} makes of them.
 *
 * @param listed its declared row, with what its cloud knows
 * @param vm that row on its owner, with all that commands have changed of its limits and rules
 * @param host its owner, or its last. Of a host that files have dropped, only the name is known
 * @param inEitherHall whether that host is in one of the evacuation's halls, or of its group's
 *     split, or a return fetches it from there
 * @param askedHall the first hall to which the evacuation may send it, or empty
 * @param move the move that it is to make apart from the evacuation and the drains, if any
 * @param requests all that stand for it, as {@link waves.control.ledger.RankedRequests} has them
 * @param goal where it has to go now, which is back if its group has turned
 * @param heldBy the absent member for which its group waits
 * @param drains the host drains that have yet to move it, whether or not it is held
 * @param drainsOnly its goal is no part of the evacuation
 */
public record VmState(
    DeclaredVm declared,
    ObservedVm observed,
    RequestedVm request,
    Vm listed,
    Vm vm,
    Host host,
    boolean inEitherHall,
    Standing standing,
    String askedHall,
    OwnMove move,
    List<RankedRequest> requests,
    @Nullable Goal goal,
    @Nullable Absentee heldBy,
    List<Long> drains,
    boolean drainsOnly) {

  /** How far the evacuation's request for the VM has come. */
  public enum Standing {
    UNASKED,
    /** It is not where it was asked to be, though it may be gone or excluded. */
    PENDING,
    /** The same, and a cancel holds it there. */
    CANCELLED,
    MET
  }

  /**
   * A member of a declared group that is not seen to run, and still counts.
   *
   * @param unknown no time limit ends the wait for it
   */
  public record Absentee(String vm, String hall, boolean unknown) {
    /** Why its mates wait. */
    public Obstacle obstacle() {
      String why =
          unknown
              ? "%s, of its group, has never been seen, and may be running. Let its agent reach it,"
                  + " or say that it is gone"
              : "%s, of its group, has just stopped, and may be rebooting. The group waits a while"
                  + " for it, unless you say that it is gone";
      return new Obstacle(why.formatted(vm), Shell.option("waves resolve --gone", vm));
    }
  }

  public long id() {
    return declared.getId();
  }

  public String name() {
    return vm.name();
  }

  public String group() {
    return vm.affinityGroup();
  }

  /** Whether the latest files have its row. */
  public boolean inFiles() {
    return declared.getSource() == Source.FILES;
  }

  public boolean present() {
    return observed.getPresence() == Presence.PRESENT;
  }

  /** Whether it has no process, and is only defined on its host. */
  public boolean shutOff() {
    return vm.isShutOff();
  }

  /** Whether it was shut off when its host was lost. It may be intact there, with its disks. */
  public boolean stranded() {
    return shutOff() && observed.getPresence() == Presence.LOST;
  }

  /** Whether the operator has left it shut off on its host, which still has it. */
  public boolean isLeft() {
    return observed.getPresence() == Presence.GONE && observed.getLeft();
  }

  /** Whether its host does not list it and none ever did, so that it may yet run there. */
  public boolean missing() {
    return observed.getPresence() == Presence.UNKNOWN;
  }

  /** Whether it went so lately that it may only be rebooting. */
  public boolean awaited() {
    return observed.getAwaitedUntilEpochMs() != 0;
  }

  /** Whether it is gone for good, and nothing suggests a fault. Its tenant most likely ended it. */
  public boolean deleted() {
    return observed.getPresence() == Presence.GONE && !awaited();
  }

  /** Whether it is not seen to run, and yet keeps its room, its rules and its group. */
  public boolean keepsPlace() {
    return missing() || awaited();
  }

  /**
   * Whether it is not seen to run, and the rest of its spread group keeps away from its host all
   * the same. That has no time limit while files or its cloud have it.
   */
  public boolean keepsDistance() {
    return !present()
        && observed.getMayRestart()
        && !listed.spreadGroup().isEmpty()
        && declared.getSource() != Source.EARLIER_FILES;
  }

  /** Whether a hypervisor has listed it, or taken it in. */
  public boolean seen() {
    return observed.getSeen();
  }

  /** Whether its host's agent has restarted since it was last listed. */
  public boolean unwatched() {
    return observed.getUnwatched();
  }

  /** Whether more than files say that it runs. */
  public boolean confirmed() {
    return seen() && !observed.getPresumed();
  }

  /** The same, and its agent has not restarted since, as it would if the host had lost power. */
  public boolean stillConfirmed() {
    return confirmed() && !unwatched();
  }

  /** Whether it runs in one of the evacuation's two halls. */
  public boolean inPlay() {
    return present() && inEitherHall;
  }

  /** The addresses from which its disks are served. */
  public List<String> diskServers() {
    return observed.getDiskServersList();
  }

  public Journey journey() {
    return observed.getJourney();
  }

  /** Its last switchover, whatever it served, or 0. */
  public long switchedEpochMs() {
    long lastMs = journey().getSwitchedEpochMs();
    for (int i = 0; i < observed.getJourneysCount(); i++) {
      lastMs = Math.max(lastMs, observed.getJourneys(i).getSwitchedEpochMs());
    }
    return lastMs;
  }

  /** Whether it may move within its hall, which it does apart from its group. */
  public boolean staysInHall() {
    return drainsOnly && goal != null && goal.halls().contains(host.hall());
  }

  /** Whether its goal is that of a {@code move --back} to another host of the hall it is in. */
  public boolean movesBackInHall() {
    return staysInHall()
        && Iterables.find(requests, one -> one.state() == RankedRequest.State.ACTIVE, null)
            instanceof RankedRequest first
        && first.kind() == RankedRequest.Kind.MOVE_BACK;
  }

  public VmState heading(
      Vm inForce, @Nullable Goal next, @Nullable Absentee mate, boolean forDrains) {
    return new VmState(
        declared,
        observed,
        request,
        listed,
        inForce,
        host,
        inEitherHall,
        standing,
        askedHall,
        move,
        requests,
        next,
        mate,
        drains,
        forDrains);
  }

  public VmState withRequests(List<RankedRequest> ranked, List<Long> wanting) {
    return new VmState(
        declared,
        observed,
        request,
        listed,
        vm,
        host,
        inEitherHall,
        standing,
        askedHall,
        move,
        ranked,
        goal,
        heldBy,
        wanting,
        drainsOnly);
  }

  /**
   * Whether a request would move it now, were the rest of its group not coming to its hall first,
   * or a member not moving back within that hall.
   */
  public boolean awaitsMates() {
    return goal == null
        && heldBy == null
        && Iterables.any(requests, one -> one.state() == RankedRequest.State.ACTIVE && !one.met());
  }

  /** Whether any request is still to move it, though it may be held, excluded or absent. */
  public boolean hasOpenRequest() {
    return Iterables.any(requests, RankedRequest::isOpen);
  }

  /**
   * The open requests of host drains, and the move back that undoes one, in the order in which they
   * would be served.
   */
  public List<RankedRequest> besideEvacuation() {
    return requests.stream()
        .filter(
            one -> one.isOpen() && (one.drain() != 0 || one.kind() == RankedRequest.Kind.MOVE_BACK))
        .sorted(Comparator.comparing(RankedRequest::state))
        .toList();
  }

  /** Its first request of this kind, or null. */
  public @Nullable RankedRequest first(RankedRequest.Kind kind) {
    return Iterables.find(requests, one -> one.kind() == kind, null);
  }

  /** Whether it has a move of its own, which may have to wait until the VM runs again. */
  public boolean hasMove() {
    return !move.hall().isEmpty();
  }

  /** Whether it has yet to make such a move for a request that has no name, and so no record. */
  public boolean undoingUnnamed() {
    return undoing()
        && first(RankedRequest.Kind.MOVE_BACK) instanceof RankedRequest back
        && back.drain() == 0;
  }

  /** Whether it has yet to make that move, and could make it from where it runs. */
  public boolean undoing() {
    return present() && !excluded() && move.isToLeave(host);
  }

  /** Whether the present evacuation is a return that has asked for it. */
  public boolean isReturning() {
    return evacuation().hasHome();
  }

  /** The host that a return takes it to. */
  public String home() {
    return journey().getHome().isEmpty() ? host.name() : journey().getHome();
  }

  /** The host that it last left, or empty if it has no way back. */
  public String leftHost() {
    return journey().getLeftHost();
  }

  public boolean hasLeftAHost() {
    return !leftHost().isEmpty() && !leftHost().equals(host.name());
  }

  /**
   * The host that it last left, or else the one that it began on. One that was never moved came
   * from its own.
   */
  public String cameFrom() {
    if (!leftHost().isEmpty()) {
      return leftHost();
    }
    return journey().getSwitchedEpochMs() == 0 ? host.name() : home();
  }

  public Membership evacuation() {
    return request.getEvacuation();
  }

  public boolean excluded() {
    return request.getExcluded();
  }

  public boolean cancelled() {
    return standing == Standing.CANCELLED;
  }

  public boolean pending() {
    return standing == Standing.PENDING;
  }

  /** Whether it is not where its drain sends it, cancelled or not. */
  public boolean unmet() {
    return pending() || cancelled();
  }

  /** The hall that it is asked to be in, or empty. */
  public String goalHall() {
    return cancelled() ? "" : askedHall;
  }

  /** Whether a request for it stands, met or not. In neither hall a request rests. */
  public boolean requested() {
    return inPlay() && !excluded() && !goalHall().isEmpty();
  }

  /** Whether the evacuation's request for it is still to be met. */
  public boolean due() {
    return requested() && pending();
  }
}
