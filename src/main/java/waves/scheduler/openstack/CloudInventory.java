package waves.scheduler.openstack;

import static waves.scheduler.openstack.CloudClient.Service.NOVA;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.base.Stopwatch;
import com.google.common.base.Ticker;
import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ImmutableMap;
import com.google.common.collect.Iterables;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Lists;
import com.google.common.collect.Multimaps;
import com.google.common.collect.Sets;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import waves.control.proto.CloudChanges;
import waves.control.proto.CloudHost;
import waves.control.proto.CloudVm;
import waves.scheduler.CloudFollower;
import waves.scheduler.openstack.ComputeServices.Compute;
import waves.scheduler.openstack.Hypervisors.Hypervisor;
import waves.scheduler.openstack.Hypervisors.Size;
import waves.site.Json;
import waves.site.Problems;
import waves.site.imports.Export;
import waves.site.imports.OpenStack;

/**
 * Reads a cloud's inventory, and then follows it. The importer does the mapping, from lists in the
 * form that the {@code openstack} client prints. One thread follows it, and any may ask {@link
 * #providerOf}, {@link #has} and {@link #isCurrent}.
 */
public final class CloudInventory implements CloudFollower.Source {
  private static final Duration HOSTS_EVERY = Duration.ofSeconds(20);
  private static final Duration CURRENT_FOR = Duration.ofSeconds(6);

  /** What gives hosts their labels. */
  private record Aggregate(
      String name, String availabilityZone, JsonNode properties, List<String> hosts) {}

  private record Layout(List<Hypervisor> hypervisors, List<Aggregate> aggregates) {}

  private final CloudClient cloud;
  private final ComputeServices services;
  private final Hypervisors hypervisors;
  private final Servers servers;
  private final Stopwatch sinceLayout;
  private final Ticker ticker;

  /** The rows that were given out, by the server's id and the host's name. */
  private final Map<String, CloudVm> vms = new ConcurrentHashMap<>();

  private final Map<String, CloudHost> hosts = new HashMap<>();

  /** Only the labels that some server has needed are worth logging. */
  private final Set<String> needed = new HashSet<>();

  /** The sizes that servers have had. */
  private final Set<Size> sizes = new LinkedHashSet<>();

  private final Map<String, List<String>> labelsByHost = new HashMap<>();
  private Layout layout = new Layout(List.of(), List.of());
  private Map<String, Compute> computes = Map.of();
  private boolean admin;
  private volatile Map<String, String> providers = Map.of();
  private volatile long currentUntilNanos;

  public CloudInventory(CloudClient cloud, Ticker ticker) {
    this.cloud = cloud;
    services = new ComputeServices(cloud, ticker);
    hypervisors = new Hypervisors(cloud);
    servers = new Servers(cloud, ticker);
    sinceLayout = Stopwatch.createStarted(ticker);
    this.ticker = ticker;
    currentUntilNanos = ticker.read();
  }

  /** The host's UUID in Placement, if that has been read. */
  @Nullable String providerOf(String host) {
    return providers.get(host);
  }

  /** Whether that server was on that host when the servers were last read. */
  boolean has(String id, String host) {
    return vms.get(id) instanceof CloudVm vm && vm.getHost().equals(host);
  }

  /** Whether the servers were read a moment ago. */
  boolean isCurrent() {
    return ticker.read() - currentUntilNanos < 0;
  }

  /** The whole cloud as it is now, for an import. */
  public Export export(OpenStack.@Nullable Storage storage, Consumer<String> notes)
      throws IOException {
    var _ = changes();
    return export(servers.byId().values(), Server::status, storage, notes);
  }

  @Override
  public CloudChanges all() {
    return CloudChanges.newBuilder().addAllVms(vms.values()).addAllHosts(hosts.values()).build();
  }

  @Override
  public boolean isDeleted(CloudVm vm) throws IOException {
    JsonNode found = cloud.find(NOVA, Server.path(vm.getUuid()));
    Server server = found == null ? null : Server.of(found.path("server"));
    if (server != null) {
      servers.adopt(server);
    }
    return server == null || (!server.isOutline() && server.host().isEmpty());
  }

  @Override
  public CloudChanges changes() throws IOException {
    admin = cloud.isAdmin();
    Map<String, Compute> listed = services.recent();
    boolean due =
        !listed.keySet().equals(computes.keySet())
            || sinceLayout.elapsed().compareTo(HOSTS_EVERY) > 0;
    Layout next = due ? readLayout(listed) : layout;
    Set<String> ids = servers.refresh();
    // Nothing fails from here on, so no change is taken in and then lost.
    currentUntilNanos = ticker.read() + CURRENT_FOR.toNanos();
    computes = listed;
    if (due) {
      sinceLayout.reset().start();
    }
    boolean relabel = false;
    for (String id : ids) {
      relabel |= servers.byId().get(id) instanceof Server server && sizes.add(server.size());
    }
    if (!next.equals(layout)) {
      relabel = true;
      layout = next;
      providers =
          next.hypervisors().stream()
              .collect(
                  ImmutableMap.toImmutableMap(
                      Hypervisor::host, Hypervisor::provider, (_, later) -> later));
      ids.addAll(servers.byId().keySet());
    }
    if (relabel) {
      labelsByHost.clear();
      export(List.of(), Server::status, OpenStack.Storage.SHARED, _ -> {})
          .hosts()
          .forEach(host -> labelsByHost.put(host.name(), host.labels()));
    }
    CloudChanges.Builder changes = CloudChanges.newBuilder();
    followServers(ids, changes);
    followHosts(changes);
    return changes.build();
  }

  private Layout readLayout(Map<String, Compute> listed) throws IOException {
    List<Aggregate> aggregates = new ArrayList<>();
    for (JsonNode json : cloud.list("/os-aggregates", "aggregates")) {
      aggregates.add(
          new Aggregate(
              json.path("name").asText(),
              "",
              json.get("metadata") instanceof ObjectNode own
                  ? own.without("availability_zone")
                  : Json.MAPPER.nullNode(),
              json.path("hosts").valueStream().map(JsonNode::asText).toList()));
    }
    // A service names its host's zone even where no aggregate does.
    Multimaps.index(Iterables.filter(listed.values(), Compute::isKnown), Compute::zone)
        .asMap()
        .forEach((zone, members) ->
            aggregates.add(
                new Aggregate(
                    zone,
                    zone,
                    Json.MAPPER.nullNode(),
                    members.stream().map(Compute::host).toList())));
    // Nova leaves the hosts of a cell that is down out of its list, but they are still the cloud's.
    Map<String, Hypervisor> byProvider = new LinkedHashMap<>();
    hypervisors.read().forEach(host -> byProvider.put(host.provider(), host));
    layout.hypervisors().stream()
        .filter(host -> listed.get(host.host()) instanceof Compute compute && !compute.isKnown())
        .forEach(host -> byProvider.putIfAbsent(host.provider(), host));
    return new Layout(List.copyOf(byProvider.values()), aggregates);
  }

  private void followServers(Set<String> ids, CloudChanges.Builder changes) {
    List<Server> present = new ArrayList<>();
    for (String id : ids) {
      if (servers.byId().get(id) instanceof Server server) {
        present.add(server);
      } else if (vms.remove(id) instanceof CloudVm gone) {
        changes.addDeletedVms(gone.getName());
      }
    }
    // The agents find out for themselves which disks are local.
    // A server that is shut off needs of its next host what it would need if it ran.
    Function<Server, String> status = server -> server.isShutOff() ? "ACTIVE" : server.status();
    List<Export.Guest> guests =
        present.isEmpty()
            ? List.of()
            : export(present, status, OpenStack.Storage.SHARED, _ -> {}).vms();
    for (int i = 0; i < guests.size(); i++) {
      CloudVm vm = row(present.get(i), guests.get(i));
      needed.addAll(vm.getNeedsList());
      if (!vm.equals(vms.put(vm.getUuid(), vm))) {
        changes.addVms(vm);
      }
    }
  }

  /**
   * No API tells which filters Nova's scheduler uses. So a flavor's need counts only if the
   * server's own host meets it, and Nova's refusals teach the rest.
   */
  private CloudVm row(Server server, Export.Guest guest) {
    List<String> met = labelsByHost.getOrDefault(server.host(), List.of());
    return CloudVm.newBuilder()
        .setName(guest.name())
        .setUuid(server.id())
        .setMemoryBytes(server.memoryBytes())
        .setVcpus(server.vcpus())
        .setApp(guest.app())
        .addAllIps(guest.ips())
        .addAllMacs(server.macs())
        .setSpreadGroup(String.join("", guest.apart()))
        .setSoftSpreadGroup(String.join("", guest.softlyApart()))
        .addAllNeeds(
            guest.needs().stream()
                .filter(need -> met.contains(need) || need.startsWith("zone="))
                .toList())
        .setObstacle(guest.coldMove())
        .setTask(server.task())
        .setHost(server.host())
        .setStopped(!guest.live() || server.isShutOff())
        .setShutOff(server.isShutOff())
        .setFailed(server.hasFailed())
        .build();
  }

  /** A stopped server keeps its room in Placement, whether or not the ledger has it as a VM. */
  private void followHosts(CloudChanges.Builder changes) {
    ListMultimap<String, Server> stopped = ArrayListMultimap.create();
    for (CloudVm vm : vms.values()) {
      if (vm.getStopped() && servers.byId().get(vm.getUuid()) instanceof Server server) {
        stopped.put(server.host(), server);
      }
    }
    changes.addAllDeletedHosts(Sets.difference(hosts.keySet(), labelsByHost.keySet()));
    hosts.keySet().retainAll(labelsByHost.keySet());
    for (Hypervisor hypervisor : layout.hypervisors()) {
      String name = hypervisor.host();
      List<Server> idle = stopped.get(name);
      CloudHost host =
          CloudHost.newBuilder()
              .setName(name)
              .addAllLabels(
                  labelsByHost.getOrDefault(name, List.of()).stream()
                      .filter(needed::contains)
                      .toList())
              .setClosed(closed(name))
              .setMemoryBytes(
                  Math.max(
                      0,
                      (hypervisor.memoryMb() << 20)
                          - idle.stream().mapToLong(Server::memoryBytes).sum()))
              .setVcpus(
                  (double)
                      Math.max(
                          0, hypervisor.vcpus() - idle.stream().mapToLong(Server::vcpus).sum()))
              .build();
      if (!host.equals(hosts.put(name, host))) {
        changes.addHosts(host);
      }
    }
  }

  private String closed(String host) {
    return computes.get(host) instanceof Compute compute
        ? compute.closed()
        : "it has no nova-compute";
  }

  private Export export(
      Collection<Server> some,
      Function<Server, String> status,
      OpenStack.@Nullable Storage storage,
      Consumer<String> notes) {
    // A size that some host does not allow becomes a need, which the other hosts meet by a label.
    List<Size> large =
        sizes.stream()
            .filter(size ->
                !layout.hypervisors().stream().allMatch(host -> size.isWithin(host.largest())))
            .toList();
    Map<JsonNode, ObjectNode> flavors = new HashMap<>();
    List<Map<String, Object>> rows = new ArrayList<>();
    Map<String, Servers.Group> groups = new HashMap<>();
    for (Server server : some) {
      ObjectNode flavor =
          flavors.computeIfAbsent(
              server.flavor(),
              own -> {
                ObjectNode row = Json.MAPPER.createObjectNode().put("id", flavors.size());
                own.deepCopy().forEachEntry(row::set);
                if (large.contains(server.size())) {
                  row.withObjectProperty("extra_specs")
                      .put("trait:" + server.size().label(), "required");
                }
                return row.put("name", own.path("original_name").asText())
                    .set("properties", row.remove("extra_specs"));
              });
      if (servers.groupOf(server.id()) instanceof Servers.Group group) {
        groups.put(group.id(), group);
      }
      rows.add(
          ImmutableMap.<String, Object>builder()
              .put("id", server.id())
              .put("name", server.domain())
              .put("status", status.apply(server))
              .put("host", server.host())
              .put("flavor_id", flavor.get("id"))
              .put("image_id", server.image())
              .put("project_id", server.project())
              .put("networks", server.addresses())
              .put("pinned_availability_zone", server.pinnedZone())
              .put("cold_move_reason", refusal(server))
              .buildOrThrow());
    }
    var machines =
        Lists.transform(
            layout.hypervisors(),
            host ->
                Map.of(
                    "hypervisor_hostname",
                    host.host(),
                    "state",
                    closed(host.host()).isEmpty() ? "up" : "down",
                    "vcpus",
                    host.cores(),
                    "memory_mb",
                    host.memoryMb(),
                    "traits",
                    Stream.concat(
                            host.traits().stream(),
                            large.stream()
                                .filter(size -> size.isWithin(host.largest()))
                                .map(Size::label))
                        .toList()));
    return OpenStack.of(
        rows, flavors.values(), machines, groups.values(), layout.aggregates(), storage, notes);
  }

  /** Why Nova would refuse any destination, as far as the client's lists could not tell. */
  private String refusal(Server server) {
    if (servers.groupOf(server.id()) instanceof Servers.Group group
        && group.policy().equals("affinity")
        && group.members().stream().filter(servers.byId()::containsKey).count() > 1) {
      return "its server group %s has hard affinity, so no member may leave first"
          .formatted(Problems.quote(group.name()));
    } else if (servers.hasNamesake(server)) {
      return "a server of another cell has the same name in libvirt";
    } else if (server.isShutOff() && server.hasVolumes()) {
      return "it has Cinder volumes, which waves does not attach anew. Start it so that it moves"
          + " live, or run `openstack server migrate`";
    }
    return server.locked() && !admin ? "it is locked" : "";
  }
}
