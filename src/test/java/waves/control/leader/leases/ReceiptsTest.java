package waves.control.leader.leases;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import waves.control.RoundTrip;
import waves.control.Tuning;
import waves.control.proto.AttemptReport;
import waves.control.proto.Lane;
import waves.site.Hop;
import waves.site.Link;
import waves.site.LinkPath;

class ReceiptsTest {
  private static final long RATE = 1000;
  private static final long LOWERED_SEQ = 7;

  private final Window window = new Window(Tuning.forScale(1));
  private final Receipts receipts =
      new Receipts(window, new SlowHosts(List.of(), window), () -> {});
  private final Link wire = new Link("link", "a", "b", RATE, 0);
  private final PathAccount link =
      new PathAccount(
          LinkPath.of(wire),
          List.of(new LinkAccount(new Hop(wire, "a"), new Outages())),
          new RoundTrip());
  private final LeaderAttempt flight = LeaderAttemptTest.flight();

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aLostRateIsHeldUntilItsSourceOwesNothing(boolean closed) {
    LaneLease lane = flight.lease.openLane(link);
    flight.lease.holdRate(lane, RATE);
    lane.rateLoweredSeq = LOWERED_SEQ;
    var report = AttemptReport.newBuilder().setStreamClosed(closed);

    receipts.hear(flight, report.setOwesRate(true).build(), LOWERED_SEQ, 0, 1);
    assertThat(link.links.getFirst().heldBytesPerS).isEqualTo(RATE);

    assertThat(receipts.hear(flight, report.setOwesRate(false).build(), LOWERED_SEQ, 0, 2))
        .isTrue();
    assertThat(link.links.getFirst().heldBytesPerS).isZero();
  }

  @Test
  void aRemainderFreesTheRestWithNoGrantAnswered() {
    LaneLease lane = flight.lease.openLane(link);
    lane.grantedBytesPerS = RATE;
    flight.lease.holdRate(lane, RATE);
    lane.holdAllowance(80);
    lane.rateLoweredSeq = LOWERED_SEQ;
    var kept = Lane.newBuilder().setLink("link").setBytesPerS(100).setAllowanceBytes(30);
    var report = AttemptReport.newBuilder().addRemainder(kept);

    receipts.hear(flight, report.setOwesRate(true).build(), 0, 0, 1);
    assertThat(link.links.getFirst().heldBytesPerS).isEqualTo(RATE);
    assertThat(link.links.getFirst().heldAllowanceBytes).isEqualTo(30);

    receipts.hear(flight, report.setOwesRate(false).build(), 0, 0, 2);
    assertThat(link.links.getFirst().heldBytesPerS).isEqualTo(100);
  }
}
