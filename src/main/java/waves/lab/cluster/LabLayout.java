package waves.lab.cluster;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.ListMultimap;
import com.google.common.collect.Maps;
import com.google.common.collect.Multimaps;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import waves.net.Address;
import waves.net.ClusterFile.Scheduler;
import waves.net.Identity;
import waves.site.Hop;
import waves.site.Host;
import waves.site.Link;
import waves.site.LinkPath;
import waves.site.Site;
import waves.world.World;

/**
 * Which machine runs each process of a lab, and on which addresses.
 *
 * @param here this machine's address; a lab on one machine has a loopback address of its own
 */
public record LabLayout(
    String here,
    List<Scheduler> schedulers,
    List<Agent> agents,
    List<Hypervisor> hypervisors,
    List<LinkEnd> links) {

  private static final int HOSTS_FOR_A_HYPERVISOR = 128;
  private static final int AGENTS_IN_A_SUBNET = 250;

  /**
   * A host's agent.
   *
   * @param dialsFrom the address by which relays know it
   * @param byPath for each path into its hall, the relays on the way. A source dials the first
   * @param inHall where a source in its own hall dials
   */
  public record Agent(
      Host host,
      Address listen,
      String dialsFrom,
      String hypervisor,
      Map<String, List<Leg>> byPath,
      Address inHall) {
    public String node() {
      return Identity.agent(host.name()).toString();
    }
  }

  /** Where one link of a path takes the connections that are bound for an agent. */
  public record Leg(Hop hop, Address listen) {}

  /** A stand-in hypervisor process, and the hosts that it serves. */
  public record Hypervisor(String name, String machine, List<String> hosts) {}

  /** A stand-in link process. */
  public record LinkEnd(String link, String witness, Address http) {}

  public static LabLayout of(World world, int schedulerCount, @Nullable Machines machines)
      throws IOException {
    Site site = world.site();
    String here = machines == null ? ownLoopback() : machines.here();
    List<String> forSchedulers =
        machines == null ? Collections.nCopies(schedulerCount, here) : machines.addresses();
    List<String> forHosts = machines == null ? List.of(here) : machines.forHosts(schedulerCount);
    var ports = new FreePorts(machines == null);

    List<Scheduler> schedulers = new ArrayList<>();
    for (int i = 0; i < schedulerCount; i++) {
      String at = forSchedulers.get(i);
      schedulers.add(
          new Scheduler("scheduler-" + i, ports.next(at), ports.next(at), ports.next(at)));
    }
    List<LinkEnd> links = new ArrayList<>();
    for (Link link : world.linksInUse()) {
      // At the destination's end, so that a delay between the halls comes before the record.
      String at = forHosts.reversed().get(links.size() % Math.max(1, forHosts.size() / 2));
      links.add(new LinkEnd(link.name(), "link-" + links.size(), ports.unique(at)));
    }
    Map<String, LinkEnd> ends = Maps.uniqueIndex(links, LinkEnd::link);
    ListMultimap<String, LinkPath> into =
        Multimaps.index(
            site.allPaths().stream().flatMap(path -> Stream.of(path, path.reversed())).toList(),
            LinkPath::to);
    List<Agent> agents = new ArrayList<>();
    List<Hypervisor> hypervisors = new ArrayList<>();
    for (Map.Entry<String, List<Host>> share : spread(site, forHosts).entrySet()) {
      String at = share.getKey();
      int count = Math.ceilDiv(share.getValue().size(), HOSTS_FOR_A_HYPERVISOR);
      int first = hypervisors.size();
      for (int i = 0; i < count; i++) {
        hypervisors.add(new Hypervisor("hypervisor-" + (first + i), at, new ArrayList<>()));
      }
      for (Host host : share.getValue()) {
        Hypervisor hypervisor = hypervisors.get(first + agents.size() % count);
        hypervisor.hosts().add(host.name());
        Map<String, List<Leg>> byPath = new LinkedHashMap<>();
        for (LinkPath path : into.get(host.hall())) {
          List<Leg> legs = new ArrayList<>();
          for (Hop hop : path.hops()) {
            legs.add(
                new Leg(
                    hop, ports.next(requireNonNull(ends.get(hop.link().name())).http().host())));
          }
          byPath.put(path.name(), legs);
        }
        String dialsFrom = machines == null ? agentLoopback(agents.size()) : at;
        agents.add(
            new Agent(host, ports.next(at), dialsFrom, hypervisor.name(), byPath, ports.next(at)));
      }
    }
    return new LabLayout(here, schedulers, agents, hypervisors, links);
  }

  public boolean isHere(Address address) {
    return address.host().equals(here);
  }

  public List<Agent> agentsHere() {
    return agents.stream().filter(agent -> isHere(agent.listen())).toList();
  }

  public List<Hypervisor> hypervisorsHere() {
    return hypervisors.stream().filter(each -> each.machine().equals(here)).toList();
  }

  public List<Scheduler> schedulersHere() {
    return schedulers.stream().filter(scheduler -> isHere(scheduler.raft())).toList();
  }

  public List<LinkEnd> linksHere() {
    return links.stream().filter(link -> isHere(link.http())).toList();
  }

  /** The witness that is the launcher on a machine. */
  public String launcherOn(String machine) {
    List<String> machines = new ArrayList<>(hostMachines());
    schedulers.forEach(scheduler -> machines.add(scheduler.raft().host()));
    return "launcher-" + machines.indexOf(machine);
  }

  /** The witness of the moves within a hall to a machine's hosts. */
  public String hallNetworkOn(String machine) {
    return "hall-network-" + hostMachines().indexOf(machine);
  }

  public List<String> hostMachines() {
    return hypervisors.stream().map(Hypervisor::machine).distinct().toList();
  }

  /** The first half of the machines take the hall that is being emptied, the others the rest. */
  private static Map<String, List<Host>> spread(Site site, List<String> machines) {
    int half = Math.max(1, machines.size() / 2);
    List<String> behind = machines.subList(0, half);
    List<String> ahead = machines.size() == 1 ? machines : machines.subList(half, machines.size());
    Map<String, List<Host>> shares = new LinkedHashMap<>();
    int placed = 0;
    for (Host host : site.hosts().stream().sorted(Comparator.comparing(Host::hall)).toList()) {
      List<String> side = host.hall().equals(site.evacuation().from()) ? behind : ahead;
      shares.computeIfAbsent(side.get(placed++ % side.size()), _ -> new ArrayList<>()).add(host);
    }
    return shares;
  }

  /** Labs on one machine then never compete for a port, even while a process is down. */
  private static String ownLoopback() {
    var random = ThreadLocalRandom.current();
    return "127.%d.%d.1".formatted(random.nextInt(2, 255), random.nextInt(256));
  }

  private static String agentLoopback(int index) {
    return "127.1.%d.%d".formatted(index / AGENTS_IN_A_SUBNET, 1 + index % AGENTS_IN_A_SUBNET);
  }
}
