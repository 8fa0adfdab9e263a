package waves.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static waves.simulation.Drill.ofLargeGuests;

import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import waves.audit.evidence.Event;
import waves.control.proto.Attempt;
import waves.site.Link;
import waves.site.Site;
import waves.site.Units;
import waves.world.World;

/** How many multifd channels the leader asks a source to offer, between ports of 25 Gbps. */
class ChannelCountTest {
  @ParameterizedTest
  @CsvSource({"28, 3", "4, 2", "2, 0"})
  void aSlowLinkGivesAGuestFewerChannels(double budgetGbps, int sideChannels) {
    Site site = ofLargeGuests(1).site();
    var link =
        new Link("link", "a", "b", budgetGbps * Units.GBPS / site.limits().migrationShare(), 0);
    Site changed =
        site.withLinks(List.of(link)).withLimits(site.limits().withStream(80 * Units.GBPS));
    Drill drill = new Drill(World.asGuessed(changed)).evacuate().untilSeen(Event.Sending.class);
    assertThat(drill.ledger().attempts().all())
        .extracting(Attempt::getSideChannels)
        .containsExactly(sideChannels);
  }
}
