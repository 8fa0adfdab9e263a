package waves.scheduler.openstack;

import static com.google.common.collect.ImmutableSet.toImmutableSet;
import static waves.scheduler.openstack.CloudClient.Service.NOVA;
import static waves.scheduler.openstack.CloudClient.Service.PLACEMENT;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.base.Ascii;
import com.google.common.base.Stopwatch;
import com.google.common.base.Ticker;
import com.google.common.collect.ImmutableSet;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import waves.control.ControlPlane.Standing;
import waves.control.ControlPlane.Vacancy;
import waves.scheduler.openstack.ComputeServices.Compute;

/**
 * Proves that Nova puts no guest on a host.
 *
 * <p>Every arrival first claims room in Placement, and then passes the host's driver, which refuses
 * it once the service is marked as emptied. So Placement, when read after that, shows all that can
 * still arrive.
 */
final class VacancyProofs {
  /** The hosts that one call does not reach in this time come first in the next. */
  private static final Duration LOOK_FOR = Duration.ofSeconds(4);

  /**
   * What was found on a host.
   *
   * @param generation of its provider, which rises with each claim
   * @param hasServers a stopped server starts with no claim, which only the inventory then shows
   * @param idle the servers that Nova has there, and that do not run
   */
  private record Look(
      long number, long generation, boolean hasServers, Standing standing, List<Server> idle) {
    Vacancy vacancy() {
      return new Vacancy(standing, idle.stream().map(Server::domain).collect(toImmutableSet()));
    }
  }

  private static final Look NEVER = new Look(0, -1, false, Standing.pending(""), List.of());

  private final CloudClient cloud;
  private final Ticker ticker;
  private final ComputeServices services;
  private final CloudInventory inventory;
  private final Map<String, Look> looks = new HashMap<>();
  private Set<String> off = Set.of();
  private long count;

  VacancyProofs(
      CloudClient cloud, Ticker ticker, ComputeServices services, CloudInventory inventory) {
    this.cloud = cloud;
    this.ticker = ticker;
    this.services = services;
    this.inventory = inventory;
  }

  /** As {@link waves.control.ControlPlane#keepEmpty}. */
  synchronized Map<String, Vacancy> keep(Set<String> hosts, Set<String> closed, Set<String> nowOff)
      throws IOException {
    Map<String, Compute> computes = services.recent();
    Map<String, Long> generations = Hypervisors.generations(cloud);
    Stopwatch spent = Stopwatch.createStarted(ticker);
    Map<String, Vacancy> found = new HashMap<>();
    looks.keySet().retainAll(hosts);
    looks.keySet().removeIf(host -> off.contains(host) && !nowOff.contains(host));
    off = nowOff;
    for (String host :
        hosts.stream().sorted(Comparator.comparingLong(one -> last(one).number())).toList()) {
      if (!(computes.get(host) instanceof Compute compute)) {
        found.put(host, Vacancy.of(ofStranger(host, computes.keySet())));
      } else if (!compute.isKnown()) {
        found.put(
            host,
            Vacancy.of(
                Standing.pending(
                    "%s may have servers: %s".formatted(host, ComputeServices.CELL_DOWN))));
      } else if (compute.enabled()
          || (!closed.contains(host) && (compute.isDrained() || !isOff(compute)))) {
        found.put(
            host,
            Vacancy.of(
                Standing.pending(
                    closed.contains(host)
                        ? host + " is not yet disabled in Nova"
                        : "Nova may put servers on %s; drain it".formatted(host))));
      } else if (inventory.providerOf(host) instanceof String provider
          && generations.get(provider) instanceof Long generation) {
        if (isStillEmpty(compute, generation)) {
          found.put(host, last(host).vacancy());
        } else if (spent.elapsed().compareTo(LOOK_FOR) < 0) {
          looks.put(host, lookAndMark(compute, provider, generation));
          found.put(host, last(host).vacancy());
        }
      }
    }
    return found;
  }

  private Look last(String host) {
    return looks.getOrDefault(host, NEVER);
  }

  private boolean isStillEmpty(Compute compute, long generation) {
    Look last = last(compute.host());
    return last.standing().equals(Standing.DONE)
        && last.generation() == generation
        && !needsMark(compute)
        && (!last.hasServers() || inventory.isCurrent())
        // The deletion of a server leaves the generation as it is.
        && last.idle().stream().allMatch(server -> inventory.has(server.id(), compute.host()));
  }

  /** A host that Nova does not have is none of its business, unless it is only misnamed. */
  private static Standing ofStranger(String host, Set<String> known) {
    return known.stream()
        .filter(other -> Ascii.equalsIgnoreCase(shortName(other), shortName(host)))
        .findFirst()
        .map(other ->
            Standing.cannotMend(
                "Nova has no host %s, but has %s; name its agent so".formatted(host, other)))
        .orElse(Standing.DONE);
  }

  private static String shortName(String host) {
    return host.replaceFirst("\\.\\D.*", "");
  }

  /** A server that is already on its way is let in, since Nova may have no other host for it. */
  private Look lookAndMark(Compute compute, String provider, long generation) {
    try {
      Look look = look(compute, provider, generation);
      if (look.standing().equals(Standing.DONE) && needsMark(compute)) {
        services.markEmptied(compute);
        return look(compute, provider, generation);
      }
      return look;
    } catch (IOException e) {
      String why =
          "what Nova has on %s cannot be read: %s".formatted(compute.host(), e.getMessage());
      return new Look(++count, generation, true, Standing.cannotMend(why), List.of());
    }
  }

  private Look look(Compute compute, String provider, long generation) throws IOException {
    Set<String> consumers =
        ImmutableSet.copyOf(
            cloud
                .get(PLACEMENT, "/resource_providers/" + provider + "/allocations")
                .required("allocations")
                .fieldNames());
    List<Server> idle = new ArrayList<>();
    Standing standing = judge(compute, consumers, idle);
    if (standing.equals(Standing.DONE)
        && !isOff(compute)
        && !Hypervisors.hasTrait(cloud, provider, Hypervisors.GUARD)) {
      standing =
          Standing.cannotMend(
              "nothing keeps Nova's late builds off %s; install this release's waves-nova there, and restart nova-compute"
                  .formatted(compute.host()));
    }
    return new Look(++count, generation, !consumers.isEmpty(), standing, idle);
  }

  private boolean needsMark(Compute compute) {
    return compute.isBeingDrained() || !(compute.isMarked() || isOff(compute));
  }

  private boolean isOff(Compute compute) {
    return !compute.up() && off.contains(compute.host());
  }

  /**
   * Whether a guest runs on the host or may come. Room that is held for nothing brings none.
   *
   * @param idle gets the host's servers that are at rest, whatever their state
   */
  private Standing judge(Compute compute, Set<String> consumers, List<Server> idle)
      throws IOException {
    String host = compute.host();
    Set<String> others = new HashSet<>();
    for (String id : consumers) {
      if (!(cloud.find(NOVA, Server.path(id)) instanceof JsonNode shown)) {
        others.add(id);
        continue;
      }
      Server server = Server.of(shown.path("server"));
      if (server.isOutline() || server.vmState().equals("building") || !server.task().isEmpty()) {
        return Standing.pending(
            "Nova is at work on server %s (%s), which has room on %s"
                .formatted(id, server.task().isEmpty() ? server.status() : server.task(), host));
      } else if (!server.host().equals(host) || (isOff(compute) && server.hadMemory())) {
        continue; // Whoever declared the host off has given up the guests that ran there.
      } else if (!server.running() || server.vmState().equals("error")) {
        idle.add(server);
      } else {
        return Standing.pending("Nova has server %s running on %s".formatted(id, host));
      }
    }
    if (!others.isEmpty()) {
      for (NovaMigration migration : NovaMigration.from(cloud, host)) {
        if (others.contains(migration.uuid()) && migration.needsItsSource()) {
          return Standing.pending(
              "Nova's migration %d needs %s while it holds room there in Placement"
                  .formatted(migration.id(), host));
        }
      }
    }
    return Standing.DONE;
  }
}
