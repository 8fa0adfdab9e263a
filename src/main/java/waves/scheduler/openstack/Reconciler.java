package waves.scheduler.openstack;

import static java.util.Objects.requireNonNull;
import static waves.scheduler.openstack.CloudClient.Service.NEUTRON;
import static waves.scheduler.openstack.CloudClient.Service.NOVA;
import static waves.scheduler.openstack.CloudClient.Service.PLACEMENT;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.collect.Iterables;
import com.google.common.collect.Maps;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;
import waves.control.ControlPlane.Standing;
import waves.control.proto.Booking;
import waves.scheduler.logging.EventLog;
import waves.site.Json;

/**
 * Finds where Placement and Neutron disagree with a server's host after a booking. It takes away
 * only what is on the booking's two hosts.
 *
 * @param migrations the UUIDs of the booking's migrations, each of which may hold room in Placement
 */
record Reconciler(CloudClient cloud, Booking booking, Set<String> migrations) {
  private static final String BORROWER = "compute:waves";

  private interface Step {
    void take() throws IOException;
  }

  /** What is to be done, by its description, and what no API can do. */
  final class Repairs {
    private final Map<String, Step> steps = new LinkedHashMap<>();
    private final List<String> beyond = new ArrayList<>();

    boolean isEmpty() {
      return steps.isEmpty() && beyond.isEmpty();
    }

    /** It is done only if there was nothing to do, so the result of each step is read back. */
    Standing apply() throws IOException {
      for (var step : steps.entrySet()) {
        try {
          step.getValue().take();
          EventLog.info("cloud_mended", "vm", booking.getVm(), "step", step.getKey());
        } catch (CloudClient.Rejection e) {
          String why = "could not %s: %s".formatted(step.getKey(), e.getMessage());
          return e.status == 409 || e.status >= 500
              ? Standing.pending(why)
              : Standing.cannotMend(why);
        }
      }
      if (!beyond.isEmpty()) {
        return Standing.cannotMend(String.join("; ", beyond));
      }
      return steps.isEmpty() ? Standing.DONE : Standing.pending("its records are being mended");
    }
  }

  List<String> activePorts() throws IOException {
    return ports("&status=ACTIVE");
  }

  /** The ports that the server had when it was booked. Nothing else ties them to a deleted one. */
  List<String> bookedPorts() throws IOException {
    List<String> ports = new ArrayList<>();
    for (String mac : booking.getMacsList()) {
      ports.addAll(portsWith("mac_address=" + CloudClient.escape(mac)));
    }
    return ports;
  }

  private List<String> ports(String filter) throws IOException {
    return portsWith("device_id=" + CloudClient.escape(booking.getUuid()) + filter);
  }

  private List<String> portsWith(String filter) throws IOException {
    return cloud
        .get(NEUTRON, "/v2.0/ports?fields=id&" + filter)
        .path("ports")
        .findValuesAsText("id");
  }

  /**
   * A server that has since been shelved, or awaits the end of a resize, has records of its own.
   */
  Repairs repairs(Server server) throws IOException {
    if (server.vmState().equals("resized")) {
      return leftovers();
    } else if (server.host().isEmpty()) {
      Repairs repairs = leftovers();
      for (String port : ports("")) {
        if (!bindings(port).getOrDefault(booking.getDestination(), true)) {
          unbind(port, booking.getDestination(), repairs);
        }
      }
      return repairs;
    }
    var repairs = new Repairs();
    for (String port : ports("")) {
      Map<String, Boolean> bindings = bindings(port);
      activate(port, server.host(), bindings, repairs);
      others(server.host())
          .filter(bindings::containsKey)
          .forEach(host -> unbind(port, host, repairs));
    }
    allocate(server, repairs);
    return repairs;
  }

  Repairs activations(String host) throws IOException {
    var repairs = new Repairs();
    for (String port : ports("")) {
      activate(port, host, bindings(port), repairs);
    }
    return repairs;
  }

  /**
   * Neutron neither shows nor deletes the bindings of a port that has lost its server, so the port
   * is given an owner for a moment.
   */
  void unbindOrphan(String port) throws IOException {
    try {
      if (changeOwner(port, BORROWER)) {
        try {
          for (String host : List.of(booking.getSource(), booking.getDestination())) {
            if (!bindings(port).getOrDefault(host, true)) {
              cloud.delete(NEUTRON, bindingsPath(port) + "/" + CloudClient.escape(host));
            }
          }
        } finally {
          var _ = changeOwner(port, "");
        }
      }
    } catch (CloudClient.Rejection e) {
      if (e.status >= 500) {
        throw e;
      }
      EventLog.warn(
          "cloud_binding_may_be_left",
          "vm",
          booking.getVm(),
          "port",
          port,
          "cause",
          String.valueOf(e.getMessage()));
    }
  }

  /** Returns false if the port is gone, or is somebody's. */
  private boolean changeOwner(String port, String owner) throws IOException {
    String path = "/v2.0/ports/" + port;
    if (!(cloud.find(NEUTRON, path) instanceof JsonNode shown)
        || !shown.at("/port/device_id").asText().isEmpty()
        || !Set.of("", BORROWER).contains(shown.at("/port/device_owner").asText())) {
      return false;
    }
    cloud.call(NEUTRON, "PUT", path, Map.of("port", Map.of("device_owner", owner)));
    return true;
  }

  /** For a server that is on no host. */
  Repairs leftovers() throws IOException {
    var repairs = new Repairs();
    held().keySet().forEach(migration -> release(migration, repairs));
    return repairs;
  }

  /** It comes last, since Nova takes other requests for the server from then on. */
  void addReset(Server server, Repairs repairs) {
    boolean paused = server.vmState().equals("paused");
    if (paused || (server.running() && Set.of("active", "error").contains(server.vmState()))) {
      String path = Server.path(server.id()) + "/action";
      repairs.steps.put(
          "reset its state from " + server.status(),
          () -> cloud.call(NOVA, "POST", path, Map.of("os-resetState", Map.of("state", "active"))));
      if (paused) { // A reset can only call it active, and its owner could then not unpause it.
        repairs.steps.put(
            "record that it is paused",
            () -> cloud.call(NOVA, "POST", path, Collections.singletonMap("pause", null)));
      }
    } else {
      repairs.beyond.add(
          "Nova has it as %s, and does not see it run. If it runs: openstack server set --state active %s"
              .formatted(server.status(), server.id()));
    }
  }

  private Stream<String> others(String host) {
    return Stream.of(booking.getSource(), booking.getDestination())
        .filter(other -> !other.equals(host));
  }

  /** By host, whether the port's binding there is active. */
  private Map<String, Boolean> bindings(String port) throws IOException {
    Map<String, Boolean> byHost = new HashMap<>();
    if (cloud.find(NEUTRON, bindingsPath(port)) instanceof JsonNode found) {
      found
          .path("bindings")
          .forEach(one ->
              byHost.put(one.path("host").asText(), one.path("status").asText().equals("ACTIVE")));
    }
    return byHost;
  }

  private static String bindingsPath(String port) {
    return "/v2.0/ports/" + port + "/bindings";
  }

  private void activate(String port, String host, Map<String, Boolean> bindings, Repairs repairs) {
    if (!bindings.isEmpty() && !bindings.getOrDefault(host, false)) {
      repairs.steps.put(
          "bind port %s to %s".formatted(port, host),
          bindings.containsKey(host)
              ? () ->
                  cloud.call(
                      NEUTRON,
                      "PUT",
                      bindingsPath(port) + "/" + CloudClient.escape(host) + "/activate",
                      null)
              : () ->
                  cloud.call(
                      NEUTRON,
                      "PUT",
                      "/v2.0/ports/" + port,
                      Map.of("port", Map.of("binding:host_id", host))));
    }
  }

  private void unbind(String port, String host, Repairs repairs) {
    repairs.steps.put(
        "delete the binding of port %s on %s".formatted(port, host),
        () -> cloud.delete(NEUTRON, bindingsPath(port) + "/" + CloudClient.escape(host)));
  }

  /**
   * During a move the migration holds the room on the source, and the server that on the
   * destination.
   */
  private void allocate(Server server, Repairs repairs) throws IOException {
    String provider =
        cloud
            .get(PLACEMENT, "/resource_providers?name=" + CloudClient.escape(server.node()))
            .findPath("uuid")
            .asText();
    JsonNode own = cloud.get(PLACEMENT, "/allocations/" + server.id());
    Map<String, JsonNode> held = held();
    String holder =
        Iterables.getFirst(
            Maps.filterValues(held, one -> one.path("allocations").has(provider)).keySet(), null);
    JsonNode shares = own.path("allocations");
    ObjectNode change = Json.MAPPER.createObjectNode();
    if (shares.has(provider)) {
      // Only a host provides memory, so a second such share is on the other host.
      if (shares.findValues("MEMORY_MB").size() > 1) {
        copyShares(own, provider, claim(change, server.id(), own, own));
      }
    } else if (holder != null) {
      JsonNode from = requireNonNull(held.remove(holder));
      claim(change, holder, from, from);
      copyShares(from, provider, claim(change, server.id(), own, from));
    } else if (shares.size() == 1 && !provider.isEmpty()) {
      claim(change, server.id(), own, own)
          .putObject(provider)
          .set("resources", own.findValue("resources"));
    } else {
      repairs.beyond.add(
          "Placement holds no room for it on %s. Delete any allocation of %s, and run: nova-manage placement heal_allocations --instance %2$s"
              .formatted(server.host(), server.id()));
      return;
    }
    if (!change.isEmpty()) {
      repairs.steps.put(
          "move its allocation to " + server.host(),
          () -> cloud.call(PLACEMENT, "POST", "/allocations", change));
    }
    held.keySet().forEach(migration -> release(migration, repairs));
  }

  /**
   * Adds a consumer, and returns its shares. Placement refuses if it has changed since it was read.
   */
  private static ObjectNode claim(
      ObjectNode change, String consumer, JsonNode read, JsonNode owner) {
    ObjectNode claim = change.putObject(consumer);
    claim.set("consumer_generation", read.get("consumer_generation"));
    claim.set("project_id", owner.get("project_id"));
    claim.set("user_id", owner.get("user_id"));
    return claim.putObject("allocations");
  }

  private static void copyShares(JsonNode from, String provider, ObjectNode into) {
    from.path("allocations")
        .forEachEntry((id, share) -> {
          if (id.equals(provider) || !share.path("resources").has("MEMORY_MB")) {
            into.putObject(id).set("resources", share.get("resources"));
          }
        });
  }

  /** By migration, the room that it still holds. */
  private Map<String, JsonNode> held() throws IOException {
    Map<String, JsonNode> held = new TreeMap<>();
    for (String migration : migrations) {
      JsonNode found = cloud.get(PLACEMENT, "/allocations/" + migration);
      if (!found.path("allocations").isEmpty()) {
        held.put(migration, found);
      }
    }
    return held;
  }

  private void release(String migration, Repairs repairs) {
    repairs.steps.put(
        "delete the allocation of " + migration,
        () -> cloud.delete(PLACEMENT, "/allocations/" + migration));
  }
}
