package waves.planner;

import static waves.site.Units.GBPS;
import static waves.site.Units.GIB;
import static waves.site.Units.MB;
import static waves.site.Units.MBPS;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import waves.planner.assessment.Assessment;
import waves.planner.cost.Backlog;
import waves.planner.model.Writes;
import waves.site.Evacuation;
import waves.site.Flow;
import waves.site.Host;
import waves.site.Limits;
import waves.site.Link;
import waves.site.Site;
import waves.site.Vm;

/** Builds a small site with one 40 Gbps link. A host's hall, a or b, is its first letter. */
public final class Hall {
  public static final Limits LIMITS =
      new Limits(0.7, 100 * GBPS, 10 * GBPS, 0.3, 0.99, 600, 4, false);

  public final List<Host> hosts = new ArrayList<>();
  public final List<Vm> vms = new ArrayList<>();
  final List<Flow> flows = new ArrayList<>();
  public final Map<String, Writes> measured = new HashMap<>();
  double withinS = 3600;
  public Limits limits = LIMITS;

  /** Roomy hosts a0, a1, ... and b0, b1, ..., each in a rack of its own. */
  public static Hall of(int sources, int destinations) {
    Hall hall = new Hall();
    for (int i = 0; i < sources; i++) {
      hall.host("a" + i, 4096, 1024, 25);
    }
    for (int i = 0; i < destinations; i++) {
      hall.host("b" + i, 4096, 1024, 25);
    }
    return hall;
  }

  public static Vm vm(
      String name, String host, double gib, double vcpus, String group, String spread) {
    return new Vm(
        name, host, (long) (gib * GIB), vcpus, "", group, spread, 0.3, 0.99, null, null, List.of());
  }

  public void host(String name, double gib, double cores, double gbps) {
    hosts.add(new Host(name, name.substring(0, 1), name, (long) (gib * GIB), cores, gbps * GBPS));
  }

  /** Hosts NAME0, NAME1, ... in one rack, whose uplink carries half of what the link does. */
  public void thinRack(String name, int count, double gib) {
    limits = Limits.usual(20 * GBPS).withCompression(true);
    for (int i = 0; i < count; i++) {
      hosts.add(new Host(name + i, name.substring(0, 1), name, (long) (gib * GIB), 96, 25 * GBPS));
    }
  }

  public void add(String name, String host, double gib, String group) {
    vms.add(vm(name, host, gib, 2, group, ""));
  }

  public void addWriter(String name, String host, String group, double mbPerS, double maxThrottle) {
    vms.add(vm(name, host, 16, 2, group, "").withLimits(0.3, maxThrottle));
    measured.put(name, new Writes(mbPerS * MB, 16 * GIB));
  }

  public void talk(String from, String to, double mbps) {
    flows.add(new Flow(from, to, mbps * MBPS));
  }

  public Site site() {
    List<Link> links = List.of(new Link("link", "a", "b", 40 * GBPS, 0));
    return new Site(links, limits, new Evacuation("a", "b", withinS, null), hosts, vms, flows);
  }

  public Plan plan() {
    return Planner.plan(Backlog.of(site(), 0), measured, Map.of());
  }

  public Assessment assess() {
    return Assessment.of(Backlog.of(site(), 0), measured, Map.of());
  }
}
