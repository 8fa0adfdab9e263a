package waves.agent.libvirt;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import waves.agent.hypervisor.BookedMoves;
import waves.agent.hypervisor.Ending;
import waves.control.proto.Booking;
import waves.control.proto.OfferState;

class HostOffersTest {
  private static final String VM = "instance-00000001";
  private static final Booking BOOKING =
      Booking.newBuilder()
          .setId(7)
          .setVm(VM)
          .setDestination("c2")
          .setStage(Booking.Stage.OPEN)
          .build();

  private final HostOffers offers;
  private final Offer offer;

  HostOffersTest(@TempDir Path folder) {
    offers = new HostOffers(folder);
    offer = offers.of(VM);
  }

  @Test
  void noBookingIsNotedUnlessTheDriverRuns() throws IOException {
    Files.createFile(offers.folder().resolve(".driver"));

    assertThatIOException().isThrownBy(() -> keep(BOOKING)).withMessageContaining("WavesDriver");
    assertThat(offer.folder()).doesNotExist();
  }

  @Test
  void anAttemptHoldsTheOfferUntilItsOwnOutcome() throws IOException {
    driverOffers();
    assertThatIOException().isThrownBy(() -> offer.take(6, 1));

    offer.take(7, 1);
    offer.settle(1, Ending.STAYED);
    assertThat(file("open")).exists();
    offer.take(7, 2);
    offer.settle(1, Ending.STAYED);
    assertThat(file("open")).doesNotExist();
    assertThat(offer.xml()).isEqualTo("<domain/>");
    offer.settle(2, Ending.LEFT);

    assertThat(file("landed")).exists();
    assertThat(keep(BOOKING)).containsEntry(7L, OfferState.OFFERED);
  }

  @Test
  void anOfferThatIsWithdrawnOrUnwantedIsNotTaken() throws IOException {
    driverOffers();
    Files.move(file("open"), file("withdrawn"));
    assertThatIOException().isThrownBy(() -> offer.take(7, 1));

    Files.move(file("withdrawn"), file("open"));
    assertThat(keep(BOOKING.toBuilder().setStage(Booking.Stage.WITHDRAWN).build()))
        .containsEntry(7L, OfferState.CLOSING);
    assertThatIOException().isThrownBy(() -> offer.take(7, 1));
  }

  @Test
  void anOfferThatTheLogForgotIsGivenBackOnlyIfItsGuestRunsHere() throws IOException {
    driverOffers();
    offer.take(7, 1);
    Booking next = BOOKING.toBuilder().setId(8).build();

    assertThat(offers.keep(List.of(next), _ -> false)).containsOnlyKeys(BookedMoves.FORGOTTEN);
    assertThat(file("open")).doesNotExist();
    assertThat(file("forgotten")).exists();
    assertThat(keep(next)).containsOnlyKeys(BookedMoves.FORGOTTEN);
    assertThat(List.of(file("open"), file("unwanted"))).allMatch(Files::exists);

    Files.move(file("migration"), file("closed"));
    assertThat(keep(BOOKING)).containsEntry(7L, OfferState.CLOSED);
    assertThat(keep()).isEmpty();
    assertThat(offers.folder()).isEmptyDirectory();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void anOfferIsGivenUpIfItsGuestHasStoppedOrStartedSince(boolean cold) throws IOException {
    driverOffers();
    Files.writeString(file("open"), cold ? "" : "<domain/>");
    assertThatIOException().isThrownBy(() -> offer.requireTaken(VM, cold));
    offer.take(7, 1);
    offer.requireTaken(VM, cold);
    offer.requireWanted();

    assertThatIOException()
        .isThrownBy(() -> offer.requireTaken(VM, !cold))
        .withMessageContaining(cold ? "was started" : "was shut off");
    assertThatIOException().isThrownBy(offer::requireWanted);
    assertThat(keep(BOOKING)).containsEntry(7L, OfferState.CLOSING);
  }

  private void driverOffers() throws IOException {
    offer.note(new Offer.Terms(7, "c2"));
    Files.createFile(file("migration"));
    Files.writeString(file("open"), "<domain/>");
  }

  private Map<Long, OfferState> keep(Booking... bookings) throws IOException {
    return offers.keep(List.of(bookings), _ -> true);
  }

  private Path file(String name) {
    return offer.folder().resolve(name);
  }
}
