package waves.planner.order;

import com.google.common.collect.ImmutableMap;
import java.util.DoubleSummaryStatistics;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.ObjDoubleConsumer;
import java.util.function.Predicate;
import waves.planner.cost.PlanningJob;
import waves.planner.graph.Graph;
import waves.planner.links.LinkRates;
import waves.planner.links.Topology;
import waves.planner.links.Traffic;
import waves.site.HallPair;
import waves.site.Hop;
import waves.site.Site;
import waves.site.Vm;

/**
 * The traffic between each two halls, kept current as VMs move. Each call costs as much as its VMs
 * have peers. VMs that the plan did not know are ignored.
 */
public final class HallTraffic {
  /** Kept free for each byte of predicted chatter, so that moves go on. */
  public static final double RESERVE = 1.0 / 32;

  private final Traffic traffic;
  private final Graph graph;
  private final int[] hallOf;
  private final Map<HallPair, double[][]> sharesByPair = new HashMap<>();

  /** By the numbers of two halls, what flows from the one to the other. */
  private final double[][] bytesPerS;

  public HallTraffic(Traffic traffic) {
    this.traffic = traffic;
    graph = traffic.graph();
    hallOf = traffic.hallsOfNodes();
    bytesPerS = new double[traffic.halls().size()][traffic.halls().size()];
    for (int node = 0; node < hallOf.length; node++) {
      for (int edge = graph.firstEdge(node); edge < graph.firstEdge(node + 1); edge++) {
        bytesPerS[hallOf[node]][hallOf[graph.peer(edge)]] += graph.weight(edge);
      }
    }
  }

  /** By the site's traffic, with its VMs where they are. */
  public static HallTraffic of(Site site) {
    return new HallTraffic(new Traffic(site));
  }

  /** What flows from each hall to each other, where that is anything. */
  public Map<HallPair, Double> byPair() {
    Map<HallPair, Double> all = new LinkedHashMap<>();
    List<String> halls = traffic.halls();
    for (int from = 0; from < halls.size(); from++) {
      for (int to = 0; to < halls.size(); to++) {
        if (from != to && bytesPerS[from][to] > 0) {
          all.put(new HallPair(halls.get(from), halls.get(to)), bytesPerS[from][to]);
        }
      }
    }
    return all;
  }

  /** What flows each way between VMs in different halls. */
  public double bytesPerS() {
    double sum = 0;
    for (int from = 0; from < bytesPerS.length; from++) {
      for (int to = 0; to < from; to++) {
        sum += Math.max(0, bytesPerS[from][to]);
      }
    }
    return sum;
  }

  /** What the {@link Topology#bottlenecks} between the halls carry, of any halls' chatter. */
  public double on(HallPair halls) {
    double[][] shares = sharesOn(halls);
    double sum = 0;
    for (int from = 0; from < shares.length; from++) {
      for (int to = 0; to < from; to++) {
        sum += shares[from][to] * bytesPerS[from][to];
      }
    }
    return Math.max(0, sum);
  }

  /** How much that would rise if the VMs moved between them now. Below zero, waiting costs that. */
  public double changeIfMoved(List<Vm> vms, HallPair halls) {
    Map<String, String> moves = new LinkedHashMap<>();
    vms.forEach(vm -> moves.put(vm.name(), halls.to()));
    return changeIfMoved(moves, halls);
  }

  /** The same, if each of these VMs moved to its own hall. */
  public double changeIfMoved(Map<String, String> moves, HallPair on) {
    double[][] shares = sharesOn(on);
    Map<Integer, Integer> before = new HashMap<>();
    double change = 0;
    for (var move : moves.entrySet()) {
      int node = traffic.node(move.getKey());
      int to = traffic.halls().indexOf(move.getValue());
      if (node >= 0 && to >= 0) {
        for (int edge = graph.firstEdge(node); edge < graph.firstEdge(node + 1); edge++) {
          double[] withPeer = shares[hallOf[graph.peer(edge)]];
          change += graph.weight(edge) * (withPeer[to] - withPeer[hallOf[node]]);
        }
        before.put(node, hallOf[node]);
        hallOf[node] = to;
      }
    }
    before.forEach((node, hall) -> hallOf[node] = hall);
    return change;
  }

  /** The most that chatter can rise while a whole declared group crosses VM by VM, in any order. */
  public double riseWhileSplit(List<Vm> members, HallPair halls) {
    return traffic.mostWithin(members.getFirst().affinityGroup(), members.size())
        + riseWithOthers(members, halls);
  }

  /** The part of that which is with VMs outside the group. Some member has yet to cross. */
  public double riseWithOthers(List<Vm> members, HallPair halls) {
    double[][] shares = sharesOn(halls);
    int to = traffic.halls().indexOf(halls.to());
    var rises = new DoubleSummaryStatistics();
    for (Vm vm : members) {
      int node = traffic.node(vm.name());
      double[] change = {0};
      forEachPeer(
          vm.name(),
          (name, weight) -> {
            int peer = traffic.node(name);
            if (to >= 0 && !traffic.vms().get(peer).affinityGroup().equals(vm.affinityGroup())) {
              change[0] += weight * (shares[hallOf[peer]][to] - shares[hallOf[peer]][hallOf[node]]);
            }
          });
      rises.accept(Math.max(0, change[0]));
    }
    return rises.getSum() - rises.getMin();
  }

  /** What would flow each way if a VM were apart from these of its peers. */
  public double withPeers(String vm, Predicate<String> counted) {
    double[] sum = {0};
    forEachPeer(vm, (peer, weight) -> sum[0] += counted.test(peer) ? weight : 0);
    return sum[0];
  }

  /** Gives each of the VM's peers, with their traffic. */
  public void forEachPeer(String vm, ObjDoubleConsumer<String> action) {
    int node = traffic.node(vm);
    if (node >= 0) {
      for (int edge = graph.firstEdge(node); edge < graph.firstEdge(node + 1); edge++) {
        action.accept(traffic.vms().get(graph.peer(edge)).name(), graph.weight(edge));
      }
    }
  }

  /** The VM is now in that hall. Saying so twice changes nothing. */
  public void move(String vm, String hall) {
    move(traffic.node(vm), hall);
  }

  /** The job's VMs are now in the hall that it goes to. */
  public void move(PlanningJob job) {
    job.moves.forEach(move -> move(move.node, job.hall));
  }

  public void move(int node, String hall) {
    int to = traffic.halls().indexOf(hall);
    if (node < 0 || to < 0) {
      return;
    }
    for (int edge = graph.firstEdge(node); edge < graph.firstEdge(node + 1); edge++) {
      add(hallOf[node], hallOf[graph.peer(edge)], -graph.weight(edge));
      add(to, hallOf[graph.peer(edge)], graph.weight(edge));
    }
    hallOf[node] = to;
  }

  private void add(int one, int other, double weight) {
    bytesPerS[one][other] += weight;
    bytesPerS[other][one] += weight;
  }

  /** By the numbers of two halls, the share of their chatter that a pair's bottlenecks carry. */
  private double[][] sharesOn(HallPair pair) {
    return sharesByPair.computeIfAbsent(
        pair,
        _ -> {
          var topology = new Topology(traffic.site());
          List<String> halls = traffic.halls();
          LinkRates capacity = topology.rates(hop -> hop.link().bytesPerS());
          List<Hop> bottlenecks = topology.bottlenecks(pair);
          double[][] found = new double[halls.size()][halls.size()];
          for (int from = 0; from < halls.size(); from++) {
            for (int to = 0; to < from; to++) {
              var other = new HallPair(halls.get(from), halls.get(to));
              LinkRates loads = capacity.spread(ImmutableMap.of(other, 1.0, other.reversed(), 1.0));
              found[from][to] = bottlenecks.stream().mapToDouble(loads::of).sum();
              found[to][from] = found[from][to];
            }
          }
          return found;
        });
  }
}
