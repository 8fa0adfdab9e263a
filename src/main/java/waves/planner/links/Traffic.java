package waves.planner.links;

import com.google.common.collect.Maps;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import waves.planner.graph.Graph;
import waves.site.Flow;
import waves.site.Site;
import waves.site.Vm;

/**
 * Who talks to whom, and which hall each VM is in. An edge weighs what its pair sends each way
 * while the two are apart: half of both ways added.
 */
public final class Traffic {
  private final List<Vm> vms;
  private final Map<String, Integer> nodes;
  private final Site site;
  private final List<String> halls;
  private final int[] hallsOfNodes;

  private final Graph graph;

  /** By declared group, what each pair of its members sends each way. */
  private final Map<String, Map<List<Integer>, Double>> inner = new HashMap<>();

  public Traffic(Site site) {
    vms = site.vms();
    nodes = Maps.newHashMapWithExpectedSize(vms.size());
    this.site = site;
    halls = List.copyOf(site.halls());
    hallsOfNodes = new int[vms.size()];
    Map<String, Integer> hallsOfHosts = new HashMap<>();
    site.hosts().forEach(host -> hallsOfHosts.put(host.name(), halls.indexOf(host.hall())));
    for (int node = 0; node < vms.size(); node++) {
      nodes.put(vms.get(node).name(), node);
      hallsOfNodes[node] = hallsOfHosts.getOrDefault(vms.get(node).host(), 0);
    }
    Graph.Builder edges = new Graph.Builder(vms.size());
    for (Flow flow : site.traffic()) {
      int from = node(flow.from());
      int to = node(flow.to());
      if (from >= 0 && to >= 0) {
        edges.addEdge(from, to, flow.bytesPerS() / 2);
        String group = vms.get(from).affinityGroup();
        if (!group.isEmpty() && group.equals(vms.get(to).affinityGroup())) {
          inner
              .computeIfAbsent(group, _ -> new HashMap<>())
              .merge(List.of(from, to), flow.bytesPerS(), Double::sum);
        }
      }
    }
    graph = edges.build();
  }

  /**
   * The most that a declared group's members can send each other over the links, in one direction.
   * They may cross in any order, so it is the heaviest pairs, as many as can be apart at once.
   */
  public double mostWithin(String group, int members) {
    Map<Set<Integer>, Double> pairs = new HashMap<>();
    inner
        .getOrDefault(group, Map.of())
        .forEach((ends, bytesPerS) -> pairs.merge(Set.copyOf(ends), bytesPerS, Math::max));
    return pairs.values().stream()
        .sorted(Comparator.reverseOrder())
        .limit((long) members * members / 4)
        .mapToDouble(Double::doubleValue)
        .sum();
  }

  /** By node. */
  public List<Vm> vms() {
    return vms;
  }

  /** -1 for a VM that is not in the inventory. */
  public int node(String vm) {
    return nodes.getOrDefault(vm, -1);
  }

  /** By number. */
  public List<String> halls() {
    return halls;
  }

  /** By node, the number of its hall. The array is the caller's own. */
  public int[] hallsOfNodes() {
    return hallsOfNodes.clone();
  }

  /** By node, whether it is in that hall. */
  public boolean[] isIn(String hall) {
    int number = halls.indexOf(hall);
    boolean[] inside = new boolean[hallsOfNodes.length];
    for (int node = 0; node < inside.length; node++) {
      inside[node] = hallsOfNodes[node] == number;
    }
    return inside;
  }

  public Site site() {
    return site;
  }

  public Graph graph() {
    return graph;
  }
}
