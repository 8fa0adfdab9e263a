package waves.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.StringWriter;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import waves.site.Link;
import waves.site.Site;
import waves.site.Units;
import waves.world.World;

class LanesTest {
  /** Eleven streams on four links need fourteen lanes. Handovers alone would leave them thirty. */
  @Test
  void handoversDoNotLeaveEveryMoveOnEveryLink() {
    World hall = Drill.hall(200);
    Site one = hall.site();
    List<Link> links =
        IntStream.range(0, 4)
            .mapToObj(i -> new Link("link" + i, "a", "b", 40 * Units.GBPS, 0))
            .toList();
    World world =
        World.asGuessed(
            new Site(links, one.limits(), one.evacuation(), one.hosts(), one.vms(), List.of()));
    var schedule = new StringWriter();
    var simulation =
        new Simulation(world, new Setup(1, 3, 1, 256, Policies.waves(Order.GRAPH)), schedule);
    simulation.begin(simulation.evacuation());
    simulation.finish((_, _) -> {});

    Map<List<String>, Double> rates = new HashMap<>();
    for (String[] row :
        schedule.toString().lines().skip(1).map(line -> line.split(",", -1)).toList()) {
      if (Double.parseDouble(row[0]) > 50) {
        break;
      } else if (row[2].equals("rate")) {
        rates.put(List.of(row[1], row[4]), Double.parseDouble(row[5]));
      } else if (row[2].equals("commit")) {
        rates.keySet().removeIf(lane -> lane.getFirst().equals(row[1]));
      }
    }
    assertThat(rates.values().stream().filter(rate -> rate > 20).count()).isBetween(12L, 22L);
  }
}
