package waves.control.leader.cloud;

import org.jspecify.annotations.Nullable;
import waves.control.ControlPlane;
import waves.control.ControlPlane.Standing;
import waves.control.leader.leases.Session;
import waves.control.ledger.Bookings;
import waves.control.proto.Booking;
import waves.control.proto.BookingReport;
import waves.control.proto.OfferState;
import waves.planner.api.Waits;

/** What one leader has heard of one booking, from its source and from the control plane. */
public final class BookingProgress {
  public final RepeatedCall call = new RepeatedCall();
  public double waitsSinceS;

  /** Its wait is the control plane's whole delay, and nothing else. */
  public boolean isTimed;

  public Booking booking;

  /** Why it is to be withdrawn as soon as no attempt holds it. */
  public @Nullable String withdrawal;

  /** Why its source cannot write it or record its outcome, or empty. */
  public String sourceFailure = "";

  public boolean wasOffered;
  private BookingReport.Kept kept = BookingReport.Kept.getDefaultInstance();
  private final boolean inherited;
  private boolean mayBeAsked;

  /** Until then a request whose answer was never heard may yet reach the control plane. */
  private double strayAskUntilS;

  private boolean agreed;

  /** {@code inherited} says that an earlier leader logged it, and may have asked for it. */
  public BookingProgress(Booking booking, boolean inherited, double nowS) {
    this.booking = booking;
    this.inherited = inherited;
    isTimed = !inherited;
    waitsSinceS = nowS;
    mayBeAsked = inherited;
    strayAskUntilS = inherited ? nowS + ControlPlane.LONGEST_CALL_S : Session.LONG_AGO;
  }

  /** Its source has just made another offer, and may make them only one after another. */
  public void queuedUntil(double nowS) {
    waitsSinceS = nowS;
    isTimed = false;
  }

  /** Leaves out of its waits a stretch over which the clock may only have leapt. */
  public void skip(double fromS, double toS) {
    waitsSinceS = Math.min(toS, waitsSinceS + toS - fromS);
    strayAskUntilS += strayAskUntilS > fromS ? toS - fromS : 0;
  }

  public void hear(BookingReport.Kept report, String failure) {
    kept = report;
    sourceFailure = failure.isEmpty() ? report.getFailure() : failure;
  }

  /** Whether its source has reported it at its present stage. */
  public boolean isKnownAtSource() {
    return kept.getBooking() != 0 && kept.getStage() == booking.getStage();
  }

  public OfferState state() {
    return isKnownAtSource() ? kept.getState() : OfferState.UNNOTED;
  }

  public boolean stands() {
    return Bookings.isOpen(booking) && withdrawal == null;
  }

  public boolean isOffered() {
    return stands() && state() == OfferState.OFFERED;
  }

  /** What the control plane is to be asked next, if anything. */
  public ControlPlane.@Nullable Call nextCall(boolean sourceIsOff) {
    Booking now = booking;
    if (Bookings.isOpen(now)) {
      return stands() && state() == OfferState.NOTED ? plane -> plane.ask(now, inherited) : null;
    } else if (agreed || !mayBeAsked) {
      return null;
    } else if (now.getStage() == Booking.Stage.WITHDRAWN) {
      return plane -> plane.withdraw(now, inherited);
    }
    return isLetGo(sourceIsOff) ? plane -> plane.record(now) : null;
  }

  /** Whether the driver holds nothing of the move. It may have forgotten that it closed it. */
  private boolean isLetGo(boolean sourceIsOff) {
    return sourceIsOff || state() == OfferState.NOTED || state() == OfferState.CLOSED;
  }

  /** Takes the answer to a call that was made at that stage and time. */
  public void answered(Booking.Stage stage, Standing standing, double calledAtS, double nowS) {
    if (stage == Booking.Stage.OPEN) {
      mayBeAsked = true;
      if (standing.kind() == Standing.Kind.PENDING) {
        strayAskUntilS = nowS + ControlPlane.LONGEST_CALL_S;
      }
    } else {
      agreed =
          standing.kind() == Standing.Kind.DONE
              && (stage == Booking.Stage.LANDED || calledAtS >= strayAskUntilS);
    }
  }

  /** Whether nothing of it is left in the control plane or its driver, and nothing can appear. */
  public boolean isSettled(boolean sourceIsOff) {
    return !Bookings.isOpen(booking)
        && !call.isUnderWay()
        && (!mayBeAsked || (agreed && isLetGo(sourceIsOff)));
  }

  /** What its VM waits for, as a clause. */
  public String waitingFor() {
    String to = booking.getDestination();
    if (Bookings.isOpen(booking) && withdrawal != null) {
      return "its booking to %s ends once no attempt holds it, as %s".formatted(to, withdrawal);
    }
    String words =
        switch (booking.getStage()) {
          case LANDED -> Waits.FOR_CONTROL_PLANE + "record its move to " + to;
          case WITHDRAWN, UNRECOGNIZED ->
              Waits.FOR_CONTROL_PLANE
                  + "give up its move to %s, which was withdrawn as %s"
                      .formatted(to, booking.getReason());
          case OPEN ->
              state() == OfferState.UNNOTED
                  ? "the agent of %s has yet to note its booking".formatted(booking.getSource())
                  : Waits.FOR_CONTROL_PLANE
                      + (wasOffered && state() == OfferState.CLOSING ? "roll back" : "offer")
                      + " its move to "
                      + to;
        };
    String why = sourceFailure.isEmpty() ? call.why() : sourceFailure;
    return why.isEmpty() || words.contains(why) ? words : words + ": " + why;
  }
}
