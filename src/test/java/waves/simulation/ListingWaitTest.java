package waves.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import waves.audit.evidence.Event;
import waves.control.ledger.inventory.Inventories;
import waves.control.proto.Command;
import waves.site.Host;
import waves.site.Units;
import waves.world.World;

/** A survey comes just before a guest would stop, and the hosts are slow to list their guests. */
class ListingWaitTest {
  private final List<Runnable> heldListings = new ArrayList<>();
  private boolean holdsListings;

  @Test
  void noGuestStopsUntilALargeFleetHasAnswered() {
    Drill drill = surveyedBeforeTheStop(100).pass(0.6);
    assertThat(drill.events(Event.Stopped.class)).isEmpty();

    answer();
    assertThat(drill.pass(0.3).events(Event.Stopped.class)).hasSize(1);
    assertThat(drill.finish().moved()).isEqualTo(1);
  }

  @Test
  void hostsThatDoNotAnswerAreWaitedForOnlyBriefly() {
    assertThat(surveyedBeforeTheStop(100).pass(1.5).events(Event.Stopped.class)).hasSize(1);
  }

  @Test
  void aSmallFleetIsNotWaitedFor() {
    assertThat(surveyedBeforeTheStop(10).pass(0.6).events(Event.Stopped.class)).hasSize(1);
  }

  private void answer() {
    holdsListings = false;
    heldListings.forEach(Runnable::run);
  }

  private Drill surveyedBeforeTheStop(int spareHosts) {
    World hall = Drill.hall(1);
    List<Host> hosts = new ArrayList<>(hall.site().hosts());
    IntStream.range(0, spareHosts)
        .forEach(i -> hosts.add(new Host("c" + i, "b", "spare", 1L << 30, 1, 25 * Units.GBPS)));
    World world = hall.withSite(hall.site().withHosts(hosts));
    double stopsAtS =
        new Drill(world).evacuate().untilSeen(Event.Stopped.class).simulation.scene.nowS();

    var drill =
        new Drill(
            world,
            Spoilt.agents(_ ->
                (method, _, passOn) -> {
                  if (holdsListings && method.equals("list")) {
                    heldListings.add(() -> {
                      var _ = passOn.get();
                    });
                    return null;
                  }
                  return passOn.get();
                }));
    drill.evacuate().until(() -> drill.simulation.scene.nowS() >= stopsAtS - 0.3);
    holdsListings = true;
    drill.ask(Command.newBuilder().setSurvey(Inventories.encode(world.site())));
    return drill;
  }
}
