package waves.planner;

import java.io.IOException;
import java.io.Writer;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import waves.audit.Audit;
import waves.audit.RunEvidence;
import waves.audit.Summary;
import waves.planner.cost.Backlog;
import waves.planner.links.LinkState;
import waves.planner.model.Compression;
import waves.planner.model.PastMoves;
import waves.planner.model.Writes;
import waves.planner.order.SideWork;
import waves.simulation.Order;
import waves.simulation.Policies;
import waves.simulation.Setup;
import waves.simulation.Simulation;
import waves.site.Hop;
import waves.site.Link;
import waves.site.Vm;
import waves.world.GuestLoad;
import waves.world.GuestMemory;
import waves.world.World;
import waves.world.WorldReader;

/**
 * Prints each site's forecast beside its simulated time. The forecast is given what a survey would
 * measure: every guest's writes and compression, and every link's load at time 0.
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
      double forecastS = plan(world).forecast().timeS();
      Planner.Ranged blind =
          Planner.planRanged(backlog, Map.of(), Map.of(), PastMoves.NONE, SideWork.IN_TURN);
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

  static Plan plan(World world) {
    return Planner.plan(backlog(world), writes(world), links(world));
  }

  /** Windows in seconds count from an acknowledgement, which may be at any time but 0. */
  static Backlog backlog(World world) {
    Map<String, Compression> compressions = new HashMap<>();
    for (Vm vm : world.site().vms()) {
      GuestMemory memory = world.memory(vm.name(), 0);
      compressions.put(vm.name(), new Compression(memory.packed(), memory.coreBytesPerS()));
    }
    return Backlog.of(world.site(), 1).withCompressions(compressions);
  }

  static Map<String, Writes> writes(World world) {
    Map<String, Writes> writes = new HashMap<>();
    for (Vm vm : world.site().vms()) {
      GuestLoad load = world.guest(vm.name()).at(0);
      double tailBytes = (double) (vm.memoryBytes() - load.hotBytes());
      writes.put(
          vm.name(),
          new Writes(
              load.dirtyBytesPerS(), (double) load.hotBytes(), load.tailBytesPerS(), tailBytes));
    }
    return writes;
  }

  static Map<Hop, LinkState> links(World world) {
    Map<Hop, LinkState> links = new HashMap<>();
    for (Link link : world.site().links()) {
      if (world.links().containsKey(link.name())) {
        var load = world.links().get(link.name()).at(0);
        links.put(
            world.site().outward(link), new LinkState(load.bytesPerS(), load.tenantBytesPerS()));
      }
    }
    return links;
  }

  static Summary simulate(World world) {
    Setup setup = new Setup(1, 3, 1, 1, Policies.waves(Order.GRAPH));
    var evidence = new Simulation(world, setup, Writer.nullWriter()).run((_, _) -> {});
    return Audit.judge(new RunEvidence(world, List.of(evidence)));
  }
}
