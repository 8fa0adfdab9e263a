package waves.control.leader.cloud;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import waves.control.proto.Booking;
import waves.control.proto.BookingReport;
import waves.control.proto.OfferState;

class BookingProgressTest {
  @Test
  void anOfferThatAnAttemptInDoubtHoldsIsNotCalledAwaited() {
    var progress =
        new BookingProgress(Booking.newBuilder().setId(1).setDestination("b").build(), false, 0);
    progress.hear(
        BookingReport.Kept.newBuilder().setBooking(1).setState(OfferState.OFFERED).build(), "");
    progress.withdrawal = "b is failing";

    assertThat(progress.waitingFor()).contains("once no attempt holds it").doesNotContain("offer");
  }

  @Test
  void aLastStepThatKeepsFailingIsShownWithItsReason() {
    Booking landed =
        Booking.newBuilder().setId(1).setDestination("b").setStage(Booking.Stage.LANDED).build();
    var progress = new BookingProgress(landed, false, 0);
    progress.hear(BookingReport.Kept.newBuilder().setBooking(1).setFailure("no disk").build(), "");

    assertThat(progress.waitingFor()).endsWith("record its move to b: no disk");
  }
}
