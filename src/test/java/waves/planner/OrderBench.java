package waves.planner;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.function.Function;
import java.util.stream.IntStream;
import waves.planner.cost.Backlog;
import waves.planner.cost.CostModel;
import waves.planner.cost.PlannedLinks;
import waves.planner.cost.PlanningJob;
import waves.planner.cost.Predictor;
import waves.planner.cost.Resources;
import waves.planner.graph.Arrangement;
import waves.planner.graph.Graph;
import waves.planner.links.Traffic;
import waves.planner.model.PastMoves;
import waves.planner.model.Rates;
import waves.planner.order.Ordering;
import waves.planner.order.SideWork;
import waves.site.Flow;
import waves.site.Site;
import waves.site.Vm;
import waves.world.World;
import waves.world.WorldReader;

/**
 * Prints the chatter of several orders for each site, in TB. All are scored alike: units switch
 * over one after another, at the links' full budget, against the true traffic. Needs {@code
 * gpmetis}.
 */
final class OrderBench {
  private static final int METIS_UNITS_A_PART = 4;

  private final World world;
  private final Site site;
  private final double budgetBytesPerS;
  private final List<PlanningJob> units;

  private OrderBench(World world) {
    this.world = world;
    site = world.site();
    budgetBytesPerS = site.crossings().stream().mapToDouble(site::budgetBytesPerS).sum();
    Backlog backlog = Backlog.of(site, 0);
    units = PlanningJob.of(backlog);
    var resources = new Resources();
    units.forEach(job -> job.route(resources, backlog));
    units.forEach(
        new Predictor(
                backlog,
                new Rates(Map.of(), 1, PastMoves.NONE),
                CostModel.of(site),
                new PlannedLinks(backlog, Map.of()),
                new Traffic(site),
                units.stream().mapToDouble(PlanningJob::sizeBytes).sum())
            ::predict);
  }

  public static void main(String[] folders) throws IOException, InterruptedException {
    System.out.println(
        "| site | by host | by app | METIS | waves | METIS, stale data | waves, stale data |");
    System.out.println("| --- | ---: | ---: | ---: | ---: | ---: | ---: |");
    for (String folder : folders) {
      OrderBench bench = new OrderBench(WorldReader.read(Path.of(folder)));
      List<Flow> known = bench.site.traffic();
      List<Flow> stale = stale(known);
      System.out.printf(
          "| %s | %.3f | %.3f | %.3f | %.3f | %.3f | %.3f |%n",
          Path.of(folder).getFileName(),
          bench.chatterTb(bench.by(Vm::host)),
          bench.chatterTb(bench.by(Vm::app)),
          bench.chatterTb(bench.byMetis(known)),
          bench.chatterTb(bench.byWaves(known)),
          bench.chatterTb(bench.byMetis(stale)),
          bench.chatterTb(bench.byWaves(stale)));
    }
  }

  /** Drops a third of the rows, and puts the rest off by up to 30%. */
  private static List<Flow> stale(List<Flow> flows) {
    SplittableRandom random = new SplittableRandom(1);
    return flows.stream()
        .filter(_ -> random.nextInt(3) > 0)
        .map(f -> new Flow(f.from(), f.to(), f.bytesPerS() * random.nextDouble(0.7, 1.3)))
        .toList();
  }

  private List<PlanningJob> by(Function<Vm, String> label) {
    return units.stream()
        .sorted(
            Comparator.<PlanningJob, String>comparing(unit -> label.apply(unit.vms().getFirst()))
                .thenComparing(unit -> unit.name))
        .toList();
  }

  private List<PlanningJob> byWaves(List<Flow> flows) {
    Site told =
        new Site(site.links(), site.limits(), site.evacuation(), site.hosts(), site.vms(), flows);
    var links = new PlannedLinks(Backlog.of(told, 0), Map.of());
    return Ordering.byEnd(
        Ordering.arrange(units, new Traffic(told), links, SideWork.IN_TURN), links);
  }

  /** Recursive bisection numbers its parts from one end of the tree to the other. */
  private List<PlanningJob> byMetis(List<Flow> flows) throws IOException, InterruptedException {
    List<PlanningJob> nodes = by(Vm::app);
    Graph graph = graph(nodes, flows);
    List<String> lines = new ArrayList<>(List.of(graph.nodes() + " " + graph.edges() + " 011"));
    for (int node = 0; node < graph.nodes(); node++) {
      StringBuilder line = new StringBuilder().append(1 + (long) (nodes.get(node).bytes / 1e9));
      for (int edge = graph.firstEdge(node); edge < graph.firstEdge(node + 1); edge++) {
        line.append(' ').append(graph.peer(edge) + 1);
        line.append(' ').append(1 + (long) (graph.weight(edge) / 1e3));
      }
      lines.add(line.toString());
    }
    Path file = Files.write(Files.createTempFile("waves", ".graph"), lines);
    int count = Math.max(2, nodes.size() / METIS_UNITS_A_PART);
    new ProcessBuilder("gpmetis", "-ptype=rb", "-ufactor=100", file.toString(), "" + count)
        .redirectOutput(ProcessBuilder.Redirect.DISCARD)
        .start()
        .waitFor();
    Path partFile = Path.of(file + ".part." + count);
    double[] parts = Files.readAllLines(partFile).stream().mapToDouble(Double::valueOf).toArray();
    Files.delete(file);
    Files.delete(partFile);
    return IntStream.of(Arrangement.sortedBy(parts)).mapToObj(nodes::get).toList();
  }

  private double chatterTb(List<PlanningJob> order) {

    int[] line = IntStream.range(0, order.size()).toArray();
    return Arrangement.cost(graph(order, world.traffic()), line) / budgetBytesPerS / 1e12;
  }

  private static Graph graph(List<PlanningJob> units, List<Flow> flows) {
    Graph.Builder graph = new Graph.Builder(units.size());
    Map<String, Integer> nodes = new HashMap<>();
    for (int node = 0; node < units.size(); node++) {
      graph.addSize(node, units.get(node).bytes);
      for (Vm vm : units.get(node).vms()) {
        nodes.put(vm.name(), node);
      }
    }
    for (Flow flow : flows) {
      Integer from = nodes.get(flow.from());
      Integer to = nodes.get(flow.to());
      if (from != null && to != null) {
        graph.addEdge(from, to, flow.bytesPerS() / 2);
      } else if (from != null || to != null) {
        graph.addPull(from != null ? from : Objects.requireNonNull(to), flow.bytesPerS() / 2);
      }
    }
    return graph.build();
  }
}
