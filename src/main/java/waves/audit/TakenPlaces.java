package waves.audit;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import waves.audit.GuestHistory.Stay;
import waves.audit.evidence.Event;
import waves.audit.evidence.Event.Action;
import waves.audit.evidence.Event.Outcome;
import waves.audit.evidence.Event.Request;

/**
 * The places on hosts that the cluster must know to be taken. A VM that has stopped keeps its own.
 */
final class TakenPlaces {
  /** For how long a VM that has stopped may only be rebooting. */
  static final double KEPT_S = 120;

  /**
   * One guest's place on one host.
   *
   * @param stoppedS from when the cluster must know that it does not run there, or infinity
   */
  record Place(GuestHistory guest, Stay stay, double knownS, double stoppedS, double untilS) {}

  private final RunEvidence night;
  private final List<Request> corrections;
  private final ListMultimap<String, Place> byHost = ArrayListMultimap.create();
  private final ListMultimap<GuestHistory, Place> byGuest = ArrayListMultimap.create();

  TakenPlaces(RunEvidence night) {
    this.night = night;
    corrections =
        night.requests.stream()
            .filter(
                request -> request.outcome() != Outcome.REFUSED && request.atS() > night.worldZeroS)
            .filter(request ->
                Set.of(Action.HALLS, Action.RETURN, Action.GONE, Action.HOST_OFF)
                    .contains(request.action()))
            .toList();
    for (GuestHistory guest : night.guests()) {
      for (Stay stay : guest.stays) {
        Place place = place(guest, stay);
        byHost.put(stay.host, place);
        byGuest.put(guest, place);
      }
    }
  }

  /**
   * Those on the host when a move there began at {@code toS}, which was admitted no sooner than
   * {@code fromS}.
   */
  Stream<Place> on(String host, double fromS, double toS) {
    return byHost.get(host).stream()
        .filter(place ->
            stands(place, place.stay.received ? Math.clamp(place.knownS, fromS, toS) : fromS, toS));
  }

  /** The place that the guest kept throughout this span, if it had stopped. */
  Stream<Place> keptBy(GuestHistory guest, double fromS, double toS) {
    return byGuest.get(guest).stream()
        .filter(place -> place.stoppedS <= fromS && stands(place, fromS, toS));
  }

  /** The operator's word ends it, and new files may. */
  private boolean stands(Place place, double fromS, double toS) {
    return place.knownS <= fromS
        && toS < place.untilS
        && corrections.stream()
            .filter(request ->
                request.sentS() <= toS
                    && (request.outcome() == Outcome.UNANSWERED
                        || request.atS() >= place.stay.fromS))
            .noneMatch(request ->
                request.action() == Action.HALLS
                    || request.action() == Action.RETURN
                    || request.names().contains(place.guest.vm().name())
                    || request.names().contains(place.stay.host));
  }

  private Place place(GuestHistory guest, Stay stay) {
    double knownS =
        stay.received
            ? stay.fromS
            : night.faults.heardByS(
                stay.host, Math.max(stay.fromS, night.worldZeroS), RunEvidence.REACTION_S);
    boolean ran =
        stay.lost
            && knownS < stay.toS
            && guest.diedAt(stay.toS)
            && guest.hostAt(stay.toS).equals(stay.host);
    if (!ran) {
      return new Place(
          guest,
          stay,
          stay.fromS < night.worldZeroS ? stay.fromS : knownS,
          Double.POSITIVE_INFINITY,
          stay.toS);
    }
    double untilS =
        guest.boots.stream()
            .mapToDouble(Event::atS)
            .filter(atS -> atS >= stay.toS)
            .reduce(stay.toS + KEPT_S, Math::min);
    return new Place(
        guest,
        stay,
        knownS,
        night.faults.heardByS(stay.host, stay.toS, RunEvidence.REACTION_S),
        night.faults.onSchedulersClock(stay.toS, untilS) ? stay.toS : untilS);
  }
}
