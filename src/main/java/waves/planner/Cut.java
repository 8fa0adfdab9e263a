package waves.planner;

import java.util.DoubleSummaryStatistics;
import java.util.List;
import java.util.function.ObjDoubleConsumer;
import java.util.function.Predicate;
import waves.planner.graph.Graph;
import waves.site.Site;
import waves.site.Vm;

/**
 * The chatter on the links, kept current as VMs cross. Each call costs as much as its VMs have
 * peers. VMs that the plan did not know are ignored.
 */
public final class Cut {
  private final Traffic traffic;
  private final Graph graph;
  private final boolean[] behind;
  private double bytesPerS;

  Cut(Traffic traffic) {
    this.traffic = traffic;
    graph = traffic.graph();
    behind = traffic.behind();
    for (int node = 0; node < behind.length; node++) {
      for (int edge = graph.firstEdge(node); edge < graph.firstEdge(node + 1); edge++) {
        if (behind[node] && !behind[graph.peer(edge)]) {
          bytesPerS += graph.weight(edge);
        }
      }
    }
  }

  /** By the site's traffic, with its VMs where they are. */
  public static Cut of(Site site) {
    return new Cut(new Traffic(site));
  }

  /** What flows in the migration's direction between VMs in different halls. */
  public double bytesPerS() {
    return Math.max(0, bytesPerS);
  }

  /** How much chatter would rise if the VMs changed halls now. Below zero, waiting costs that. */
  public double changeIfCrossed(List<Vm> vms) {
    double before = bytesPerS;
    flip(vms);
    double change = bytesPerS - before;
    flip(vms);
    bytesPerS = before;
    return change;
  }

  /** The most that chatter can rise while a whole declared group crosses VM by VM, in any order. */
  public double riseWhileSplit(List<Vm> members) {
    return traffic.mostWithin(members.getFirst().affinityGroup(), members.size())
        + riseWithOthers(members);
  }

  /** The part of that which is with VMs outside the group. Some member has yet to cross. */
  double riseWithOthers(List<Vm> members) {
    var rises = new DoubleSummaryStatistics();
    for (Vm vm : members) {
      int node = traffic.node(vm.name());
      double[] change = {0};
      forEachPeer(
          vm.name(),
          (name, bytesPerS) -> {
            int peer = traffic.node(name);
            if (!traffic.vms().get(peer).affinityGroup().equals(vm.affinityGroup())) {
              change[0] += behind[peer] == behind[node] ? bytesPerS : -bytesPerS;
            }
          });
      rises.accept(Math.max(0, change[0]));
    }
    return rises.getSum() - rises.getMin();
  }

  /** The VM is now outside the hall that is being emptied. Saying so twice changes nothing. */
  public void cross(String vm) {
    put(vm, false);
  }

  /** The VM has a new owner. */
  public void follow(Vm vm, ClusterView cluster) {
    if (cluster.host(vm.host()).hall().equals(cluster.inventory().evacuation().from())) {
      put(vm.name(), true);
    } else {
      cross(vm.name());
    }
  }

  /** What would flow in the migration's direction if a VM were apart from these of its peers. */
  public double withPeers(String vm, Predicate<String> counted) {
    double[] sum = {0};
    forEachPeer(vm, (peer, bytesPerS) -> sum[0] += counted.test(peer) ? bytesPerS : 0);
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

  void flip(Job.PlannedMove move) {
    flip(move.node);
  }

  void flip(Job job) {
    job.moves.forEach(move -> flip(move.node));
  }

  private void flip(List<Vm> vms) {
    for (Vm vm : vms) {
      int node = traffic.node(vm.name());
      if (node >= 0) {
        flip(node);
      }
    }
  }

  private void flip(int node) {
    for (int edge = graph.firstEdge(node); edge < graph.firstEdge(node + 1); edge++) {
      boolean together = behind[graph.peer(edge)] == behind[node];
      bytesPerS += together ? graph.weight(edge) : -graph.weight(edge);
    }
    behind[node] = !behind[node];
  }

  private void put(String vm, boolean isBehind) {
    int node = traffic.node(vm);
    if (node >= 0 && behind[node] != isBehind) {
      flip(node);
    }
  }
}
