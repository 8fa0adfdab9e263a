package waves.control.ledger;

import com.google.common.base.Ascii;
import java.util.List;
import waves.control.ledger.rows.VmState;
import waves.control.proto.Attempt;
import waves.control.proto.Booking;
import waves.control.proto.BookingChanges;
import waves.control.proto.CloudVm;
import waves.control.proto.Outcome;
import waves.site.Host;

/** Applies the records of bookings, and ends those that other records have outdated. */
public record BookingEntries(Ledger ledger, long epochMs) {
  private static final int MOST_REASON_CHARS = 1_000;

  /** Whether an attempt holds the booking's offer, so that it must not be withdrawn. */
  public static boolean isInUse(Ledger ledger, Booking booking) {
    return ledger.attempts().ofVm(booking.getVm()).stream()
        .filter(attempt -> attempt.getBooking() == booking.getId())
        .anyMatch(attempt ->
            Attempts.isLive(attempt)
                || attempt.getDoubted()
                || !(attempt.getSourceSettled() || ledger.agent(attempt.getSource()).getOff()));
  }

  void apply(BookingChanges record) {
    Bookings bookings = ledger.bookings();
    for (long id : record.getSettledList()) {
      if (bookings.find(id) instanceof Booking booking && !Bookings.isOpen(booking)) {
        bookings.remove(booking);
      }
    }
    for (BookingChanges.Withdrawal withdrawal : record.getWithdrawalsList()) {
      if (bookings.find(withdrawal.getBooking()) instanceof Booking booking && mayEnd(booking)) {
        end(booking, Booking.Stage.WITHDRAWN, withdrawal.getReason());
      }
    }
    record.getOpensList().forEach(this::open);
  }

  private void open(BookingChanges.Open asked) {
    Fleet fleet = ledger.fleet();
    if (fleet.find(asked.getVm()) instanceof VmState vm
        && fleet.findHost(asked.getDestination()) instanceof Host host
        && ledger.bookings().of(vm.name()) == null
        && Admissions.isWanted(ledger, vm, host, false)
        && Admissions.mayStart(ledger, vm)
        && Admissions.fits(ledger, vm, host)) {
      Booking.Builder booking =
          Booking.newBuilder()
              .setId(Math.max(ledger.bookings().version(), ledger.era().getNumber()) + 1)
              .setVm(vm.name())
              .setUuid(asked.getUuid().isEmpty() ? vm.vm().uuid() : asked.getUuid())
              .setSource(vm.host().name())
              .setDestination(host.name())
              .setBookedEpochMs(epochMs);
      if (fleet.cloud().vm(vm.name()) instanceof CloudVm listed) {
        booking.addAllMacs(listed.getMacsList());
      }
      ledger.bookings().put(booking.build());
    }
  }

  /** Follows an attempt that has changed. */
  void follow(Attempt attempt) {
    if (ledger.bookings().openOf(attempt.getVm()) instanceof Booking booking) {
      if (attempt.getBooking() == booking.getId() && attempt.getOutcome() == Outcome.LANDED) {
        end(booking, Booking.Stage.LANDED, "");
      } else {
        review(booking);
      }
    }
  }

  void reviewAll() {
    List.copyOf(ledger.bookings().all()).forEach(this::review);
  }

  private void review(Booking booking) {
    if (!mayEnd(booking)) {
      return;
    }
    VmState vm = ledger.fleet().find(booking.getVm());
    Host host = ledger.fleet().findHost(booking.getDestination());
    if (vm == null || !vm.present()) {
      end(booking, Booking.Stage.WITHDRAWN, "its guest has stopped");

    } else if (host == null
        || !vm.host().name().equals(booking.getSource())
        || !Admissions.isWanted(ledger, vm, host, false)) {
      end(booking, Booking.Stage.WITHDRAWN, "that move is no longer asked for");
    } else if (ledger.agent(host.name()).getOff() || !Admissions.hasRoom(ledger, vm, host)) {
      end(booking, Booking.Stage.WITHDRAWN, host.name() + " can no longer take it");
    }
  }

  private boolean mayEnd(Booking booking) {
    return Bookings.isOpen(booking) && !isInUse(ledger, booking);
  }

  private void end(Booking booking, Booking.Stage stage, String reason) {
    String brief = Ascii.truncate(reason, MOST_REASON_CHARS, "...");
    ledger
        .bookings()
        .put(booking.toBuilder().setStage(stage).setReason(brief).setEndedEpochMs(epochMs).build());
  }
}
