package waves.control.leader.leases;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import waves.control.RoundTrip;
import waves.control.proto.LaneReading;
import waves.site.Hop;
import waves.site.Link;
import waves.site.LinkPath;

class ExposureTest {
  private final Link wire = new Link("link", "a", "b", 1000, 0);
  private final LinkAccount link = new LinkAccount(new Hop(wire, "a"), new Outages());
  private final LinkTimeline timeline = new LinkTimeline(0, 0);
  private final LaneLease lane =
      new LaneLease(new PathAccount(LinkPath.of(wire), List.of(link), new RoundTrip()));

  private void read(double exposedBytes, double ageS) {
    lane.exposure.hearBound(LaneReading.newBuilder().setExposedBytes(exposedBytes).build(), ageS);
  }

  @Test
  void aReadingSaysNothingOfTheTimeSinceItsCall() {
    lane.heldBytesPerS = 1000;
    lane.exposure.pass(0, 0.1, true);
    assertThat(lane.exposure.bytes()).isEqualTo(100);
    read(5, 0.05);
    assertThat(lane.exposure.bytes()).isEqualTo(55);
    read(70, 0);
    assertThat(lane.exposure.bytes()).isEqualTo(70);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void whatAStalledLaneLeavesUnansweredStillCountsAfterItsReset(boolean stalled) {
    link.timeline = timeline;
    read(50, 0);
    lane.avoidUntilS = stalled ? 1 : Session.LONG_AGO;
    lane.exposure.pass(0, 0.1, true);

    assertThat(lane.exposure.bytes()).isZero();
    assertThat(timeline.abandonedBytes(3)).isEqualTo(stalled ? 50 : 0);
    assertThat(timeline.abandonedBytes(5)).isZero();
  }
}
