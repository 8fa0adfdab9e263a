package waves.control.host;

import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import waves.control.proto.Booking;
import waves.control.proto.BookingReport;
import waves.control.proto.HostBookings;
import waves.control.proto.OfferState;

/** Passes a source's bookings on to the control plane's driver, and reports what became of them. */
final class BookingKeeper {
  private static final double EVERY_S = 0.25;

  private final long incarnation;
  private final HostEffects effects;
  private HostBookings wanted;
  private @Nullable HostBookings beingKept;
  private double dueAtS;
  private long seq;

  BookingKeeper(long incarnation, HostBookings first, HostEffects effects, double nowS) {
    this.incarnation = incarnation;
    this.effects = effects;
    wanted = first;
    dueAtS = nowS;
  }

  void take(HostBookings bookings, double nowS) {
    if (bookings.getEra() == wanted.getEra() && bookings.getVersion() > wanted.getVersion()) {
      wanted = bookings;
      dueAtS = nowS;
    }
  }

  /** Returns when it next has something to do. */
  double advance(double nowS) {
    if (beingKept == null && nowS >= dueAtS) {
      beingKept = wanted;
      dueAtS = Side.NEVER;
      effects.keepBookings(wanted.getBookingsList());
    }
    return beingKept == null ? dueAtS : Side.NEVER;
  }

  boolean resting() {
    return dueAtS == Side.NEVER && wanted.getBookingsCount() == 0;
  }

  /** Returns what the leader must be told, if anything. */
  @Nullable BookingReport kept(
      Map<Long, OfferState> states, Map<Long, String> ofDriver, String failure, double nowS) {
    List<Booking> kept = beingKept == null ? List.of() : beingKept.getBookingsList();
    beingKept = null;
    if (kept.isEmpty() && states.isEmpty() && failure.isEmpty()) {
      return null;
    }
    dueAtS = Math.min(dueAtS, nowS + EVERY_S);
    BookingReport.Builder report =
        BookingReport.newBuilder().setIncarnation(incarnation).setSeq(++seq).setFailure(failure);
    for (Booking booking : kept) {
      report
          .addBookingsBuilder()
          .setBooking(booking.getId())
          .setStage(booking.getStage())
          .setState(states.getOrDefault(booking.getId(), OfferState.UNNOTED))
          .setFailure(ofDriver.getOrDefault(booking.getId(), ""));
    }
    return report.build();
  }
}
