package waves.planner;

import java.io.IOException;
import java.io.Writer;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import waves.audit.Audit;
import waves.audit.Night;
import waves.audit.Summary;
import waves.simulation.Order;
import waves.simulation.Policies;
import waves.simulation.Setup;
import waves.simulation.Simulation;
import waves.world.World;
import waves.world.WorldReader;

/**
 * Prints each site's forecast beside its simulated time. The forecast is given what a survey would
 * measure: every guest's writes and every link's load at time 0.
 */
final class ForecastBench {
  private ForecastBench() {}

  public static void main(String[] folders) throws IOException {
    System.out.println("| site | forecast s | simulated s | error | range with nothing measured |");
    System.out.println("| --- | ---: | ---: | ---: | ---: |");
    for (String folder : folders) {
      World read = WorldReader.read(Path.of(folder));
      World world = read.withSite(read.site().withStaging()).withFaults(List.of());
      Backlog backlog = Backlog.of(world.site(), 0);
      double forecastS = Planner.plan(backlog, writes(world), links(world)).forecast().timeS();
      Planner.Ranged blind = Planner.planRanged(backlog, Map.of(), Map.of(), Precedent.NONE);
      double simulatedS = simulate(world).timeS();
      System.out.printf(
          "| %s | %,.0f | %,.0f | %+.1f%% | %,.0f to %,.0f |%n",
          Path.of(folder).getFileName(),
          forecastS,
          simulatedS,
          100 * (forecastS / simulatedS - 1),
          blind.earliestS(),
          blind.latestS());
    }
  }

  private static Map<String, Writes> writes(World world) {
    Map<String, Writes> writes = new HashMap<>();
    world
        .guests()
        .forEach((vm, load) ->
            writes.put(vm, new Writes(load.at(0).dirtyBytesPerS(), load.at(0).hotBytes())));
    return writes;
  }

  private static Map<String, LinkState> links(World world) {
    Map<String, LinkState> links = new HashMap<>();
    world
        .links()
        .forEach((link, load) ->
            links.put(link, new LinkState(load.at(0).bytesPerS(), load.at(0).tenantBytesPerS())));
    return links;
  }

  private static Summary simulate(World world) throws IOException {
    Setup setup = new Setup(1, 3, 1, 1, Policies.waves(Order.GRAPH));
    var evidence = new Simulation(world, setup, Writer.nullWriter()).run((_, _) -> {});
    return Audit.judge(new Night(world, List.of(evidence)));
  }
}
