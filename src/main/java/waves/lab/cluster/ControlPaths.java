package waves.lab.cluster;

import com.google.common.collect.Multimaps;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import waves.lab.relay.Wiring;
import waves.lab.relay.Wiring.Route;
import waves.net.Address;
import waves.net.ClusterFile.Scheduler;

/**
 * How agents and schedulers reach the schedulers and the counters: directly, or through a relay
 * that can cut and delay them.
 *
 * <p>The relay knows an agent by the address that it dials from. Raft peers must all agree on each
 * other's addresses, so those are names, and each scheduler's own hosts file resolves them to an
 * address of the relay that only it dials.
 */
final class ControlPaths {
  private static final int AGENTS_DOOR = 2;
  private static final int FIRST_SCHEDULER_DOOR = 10;
  private static final String SPARE_LOOPBACK = "127.2.0.1";
  private static final String COUNTERS_NODE = "counters";

  private final LabLayout layout;
  private final boolean relayed;

  ControlPaths(LabLayout layout, boolean relayed) {
    this.layout = layout;
    this.relayed = relayed;
  }

  /** The schedulers, as agents and schedulers are to dial them. */
  List<Scheduler> schedulers() {
    if (!relayed) {
      return layout.schedulers();
    }
    return layout.schedulers().stream()
        .map(each ->
            new Scheduler(
                each.id(), new Address(name(each), each.raft().port()), each.agent(), each.api()))
        .toList();
  }

  /** Where a scheduler listens for agents. The relay takes the address that they dial. */
  Address agentsListener(Scheduler scheduler) {
    return relayed ? door(AGENTS_DOOR, scheduler.agent()) : scheduler.agent();
  }

  Address counters(Scheduler caller, LabLayout.LinkEnd link) {
    return relayed ? door(caller, link.http()) : link.http();
  }

  /** The JVM options that make a scheduler dial its own door. */
  List<String> resolver(Scheduler caller, Path folder) throws IOException {
    if (!relayed) {
      return List.of();
    }
    List<String> lines = new ArrayList<>();
    lines.add(
        "127.0.0.1 localhost " + Files.readString(Path.of("/proc/sys/kernel/hostname")).strip());
    for (Scheduler peer : layout.schedulers()) {
      Address dialled = peer.equals(caller) ? peer.raft() : door(caller, peer.raft());
      lines.add(dialled.host() + " " + name(peer));
    }
    return List.of(
        "-Djdk.net.hosts.file=" + Files.write(folder.resolve(caller.id() + ".hosts"), lines));
  }

  Wiring wiring(Wiring.Distance distance) {
    List<Route> routes = new ArrayList<>();
    for (Scheduler one : layout.schedulers()) {
      routes.add(new Route(one.agent(), agentsListener(one), null, one.id(), false));
      for (Scheduler peer : layout.schedulers()) {
        if (!peer.equals(one)) {
          routes.add(new Route(door(one, peer.raft()), peer.raft(), one.id(), peer.id(), false));
        }
      }
      for (LabLayout.LinkEnd link : layout.links()) {
        routes.add(new Route(door(one, link.http()), link.http(), one.id(), COUNTERS_NODE, false));
      }
    }
    return new Wiring(routes, agentsByAddress(layout), distance);
  }

  /** Across machines, agents share their machine's address, and so cannot be told by it. */
  static Map<String, String> agentsByAddress(LabLayout layout) {
    Map<String, String> nodes = new LinkedHashMap<>();
    Multimaps.index(layout.agents(), LabLayout.Agent::dialsFrom)
        .asMap()
        .forEach((address, agents) -> {
          if (agents.size() == 1) {
            nodes.put(address, agents.iterator().next().node());
          }
        });
    return nodes;
  }

  private Address door(Scheduler caller, Address target) {
    return door(FIRST_SCHEDULER_DOOR + layout.schedulers().indexOf(caller), target);
  }

  private Address door(int number, Address target) {
    String loopback = layout.here().startsWith("127.") ? layout.here() : SPARE_LOOPBACK;
    String subnet = loopback.substring(0, loopback.lastIndexOf('.') + 1);
    return new Address(subnet + number, target.port());
  }

  private static String name(Scheduler scheduler) {
    return scheduler.id() + ".lab";
  }
}
