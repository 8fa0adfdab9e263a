package waves.control.host;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Map;
import org.junit.jupiter.api.Test;
import waves.agent.hypervisor.BookedMoves;
import waves.control.proto.HostBookings;
import waves.control.proto.OfferState;

class BookingKeeperTest {
  @Test
  void anOfferThatTheLogForgotIsFollowedToItsEnd() {
    var keeper = new BookingKeeper(1, HostBookings.getDefaultInstance(), new Transcript(), 0);
    var _ = keeper.advance(0);
    var _ = keeper.kept(Map.of(BookedMoves.FORGOTTEN, OfferState.CLOSING), Map.of(), "", 0);
    assertThat(keeper.advance(0)).isLessThan(1);

    var _ = keeper.advance(1);
    var _ = keeper.kept(Map.of(), Map.of(), "", 1);
    assertThat(keeper.resting()).isTrue();
  }
}
