package waves.control.ledger;

import com.google.common.collect.Streams;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import waves.control.ledger.rows.GroupState;
import waves.control.ledger.rows.NamedRequests.Claim;
import waves.control.ledger.rows.OwnMove;
import waves.control.ledger.rows.RankedRequest;
import waves.control.ledger.rows.RankedRequest.Hold;
import waves.control.ledger.rows.RankedRequest.Kind;
import waves.control.ledger.rows.RankedRequest.State;
import waves.control.ledger.rows.VmState;
import waves.control.ledger.rows.VmState.Standing;
import waves.control.proto.Request;

/**
 * Gathers a VM's requests from its row, the host drains and its group, and ranks them.
 *
 * @param vm with the evacuation's goal alone
 * @param own the claims on it, oldest first
 * @param claims the same, with those on its mates
 */
record RankedRequests(
    VmState vm, List<Claim> own, List<Claim> claims, GroupState group, Fleet fleet) {

  /**
   * The first that is active gives the VM its goal. A group that is split goes its way first. Then
   * come a move back, the drains to other halls, the evacuation once it has started, and last the
   * drains within the hall. Of two drains the later leads, as it does of a drain and a move back.
   */
  List<RankedRequest> list() {
    List<RankedRequest> ranked = new ArrayList<>(1 + claims.size());
    if (group.drainedTo() instanceof String hall && mayMove() && vm.goal() == null) {
      ranked.add(new RankedRequest(Kind.REJOIN, List.of(hall), hall.equals(here()), State.ACTIVE));
    }
    if (vm.hasMove()) {
      ranked.add(moveBack(vm.move()));
    }
    int evacuationsPlace = ranked.size();
    for (Claim claim : claims.reversed()) {
      if (claim.crosses()) {
        ranked.add(across(claim));
        evacuationsPlace += isAskedBackAfter(claim) ? 0 : 1;
      }
    }
    for (Claim claim : own.reversed()) {
      if (!claim.crosses()) {
        ranked.add(within(claim));
      }
    }
    if (vm.standing() != Standing.UNASKED) {
      ranked.add(awaitsStart() ? ranked.size() : evacuationsPlace, evacuation());
    }
    return List.copyOf(ranked);
  }

  /**
   * Whether the evacuation's move waits for its start, as it does unless a drain needs it. No drain
   * needs a move back that outranks it.
   */
  boolean awaitsStart() {
    return fleet.hostDrains().beforeStart.get()
        && group.isFree()
        && claims.stream()
            .filter(claim -> claim.active() && claim.crosses())
            .allMatch(this::isAskedBackAfter);
  }

  private boolean isAskedBackAfter(Claim claim) {
    return vm.askedHall().equals(fleet.files().fromHall())
        && claim.drain() < vm.evacuation().getRequest();
  }

  private RankedRequest evacuation() {
    return new RankedRequest(
        Kind.EVACUATION,
        group.narrow(fleet.requests().get(vm.evacuation().getRequest()).getToHallsList()),
        vm.standing() == Standing.MET,
        vm.cancelled() ? State.CANCELLED : activeIf(vm.goal() != null));
  }

  private RankedRequest moveBack(OwnMove undo) {
    boolean active = vm.undoing() && !group.mustGoOn() && !yieldsToADrain(undo);
    Request named = named();
    boolean paused = named != null && !named.getPaused().isEmpty();
    return new RankedRequest(
        Kind.MOVE_BACK,
        named == null ? 0 : named.getId(),
        List.of(undo.hall()),
        false,
        activeIf(active && !paused),
        paused ? Set.of(Hold.PAUSE) : Set.of());
  }

  /** The request for the VM's own move, if that has a name and so a record. */
  @Nullable Request named() {
    return vm.request().hasMove() && fleet.hostDrains().has(vm.move().request())
        ? fleet.hostDrains().get(vm.move().request())
        : null;
  }

  /** Whether a drain that came after its move back wants it elsewhere. It moves back afterwards. */
  private boolean yieldsToADrain(OwnMove undo) {
    if (undo.isTargeted()) {
      // A target that cannot take the VM must not keep a drain from emptying its host. Only the
      // operator's own later choice of a target goes first.
      boolean chosen = fleet.requests().get(undo.request()).getKind() == Request.Kind.MOVE_TO;
      boolean withGroup = !undo.hall().equals(here());
      return claims.stream()
          .filter(claim -> claim.active() && (withGroup || claim.crosses() || own.contains(claim)))
          .anyMatch(claim -> !chosen || claim.drain() > undo.request());
    }
    return claims.stream()
        .filter(claim -> claim.active() && drains().contains(claim.drain()))
        .anyMatch(
            claim -> claim.drain() > undo.request() && !claim.halls().equals(List.of(undo.hall())));
  }

  /** The requests with a name that have yet to move the VM, oldest first. */
  List<Long> drains() {
    boolean isYetToGo = vm.present() && vm.move().isToLeave(vm.host());
    List<Long> named =
        isYetToGo && named() instanceof Request own ? List.of(own.getId()) : List.of();
    return claims.isEmpty()
        ? named
        : Streams.concat(
                named.stream(),
                own.stream().map(Claim::drain),
                claims.stream()
                    .filter(claim -> claim.crosses() && !across(claim).met())
                    .map(Claim::drain))
            .distinct()
            .sorted()
            .toList();
  }

  private RankedRequest across(Claim claim) {
    List<String> halls = group.narrow(claim.halls());
    return new RankedRequest(
        Kind.DRAIN_ACROSS,
        claim.drain(),
        halls,
        halls.contains(here()),
        activeIf(claim.active() && group.isFree()),
        claim.holds());
  }

  private RankedRequest within(Claim claim) {
    // A cancel of a mate holds it too.
    boolean active = claim.active() && claims.stream().anyMatch(Claim::active);
    return new RankedRequest(
        Kind.DRAIN_WITHIN,
        claim.drain(),
        vm.group().isEmpty() ? claim.halls() : List.of(here()),
        false,
        activeIf(active),
        holdsOn(claim));
  }

  private Set<Hold> holdsOn(Claim own) {
    return claims.stream().anyMatch(Claim::active)
        ? own.holds()
        : claims.stream()
            .filter(claim -> claim.drain() == own.drain())
            .findFirst()
            .orElse(own)
            .holds();
  }

  private State activeIf(boolean active) {
    return active && mayMove() ? State.ACTIVE : State.WAITING;
  }

  private boolean mayMove() {
    return vm.present() && !vm.excluded();
  }

  private String here() {
    return vm.host().hall();
  }
}
