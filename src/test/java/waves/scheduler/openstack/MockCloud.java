package waves.scheduler.openstack;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.fasterxml.jackson.databind.node.TextNode;
import com.google.common.base.Splitter;
import com.google.common.base.Ticker;
import com.google.common.collect.Iterables;
import com.google.common.collect.Iterators;
import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import com.google.errorprone.annotations.FormatMethod;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import waves.site.Json;

/**
 * Keystone, Nova, Placement and Neutron on loopback, with the hosts a, b and c. It does nothing of
 * its own accord: a test plays Nova's other services by changing the records.
 */
final class MockCloud extends Ticker implements AutoCloseable {
  static final String PASSWORD = "0123-secret";
  static final String MAC = "fa:16:3e:00:00:07";
  private static final List<String> HOSTS = List.of("a", "b", "c");
  private static final int PAGE = 2;

  final NavigableMap<String, ObjectNode> servers = new ConcurrentSkipListMap<>();
  final Map<String, ObjectNode> services = new ConcurrentSkipListMap<>();
  final List<ObjectNode> migrations = new CopyOnWriteArrayList<>();
  final List<ObjectNode> groups = new CopyOnWriteArrayList<>();
  final List<ObjectNode> aggregates = new CopyOnWriteArrayList<>();

  /** By consumer, its host. */
  final Map<String, String> allocations = new ConcurrentSkipListMap<>();

  /** By host, the status of the one port's binding. */
  final Map<String, String> bindings = new ConcurrentSkipListMap<>();

  final List<String> requests = new CopyOnWriteArrayList<>();
  volatile @Nullable String lastRequestId;
  final List<String> abortIds = new CopyOnWriteArrayList<>();
  final List<JsonNode> logins = new CopyOnWriteArrayList<>();

  /** The servers of a cell that is down. */
  final Set<String> hidden = ConcurrentHashMap.newKeySet();

  /** The hosts whose driver refuses no arrival, and makes no cold migration. */
  final Set<String> oldDrivers = ConcurrentHashMap.newKeySet();

  volatile String version = "2.100";
  volatile String token = "token-1";
  volatile String lastAction = "live-migration";
  volatile String portStatus = "ACTIVE";
  volatile String portOwner = "";
  volatile boolean losesAnswers;
  volatile Runnable beforeServiceChanges = () -> {};
  private final AtomicLong seconds = new AtomicLong();
  private final HttpServer http;

  MockCloud() throws IOException {
    http = HttpServer.create(new InetSocketAddress("127.0.0.1", 0), 0, "/", this::serve);
    http.start();
    for (String host : HOSTS) {
      services.put(
          host,
          json("{'id':'%s','host':'%1$s','zone':'z-%1$s','state':'up','status':'enabled'}", host));
    }
  }

  @FormatMethod
  static ObjectNode json(String format, Object... values) {
    try {
      return (ObjectNode) Json.MAPPER.readTree(String.format(format, values).replace('\'', '"'));
    } catch (JsonProcessingException e) {
      throw new UncheckedIOException(e);
    }
  }

  String url() {
    return "http://127.0.0.1:" + http.getAddress().getPort();
  }

  CloudClient client(Path folder) throws IOException {
    Path file = folder.resolve("clouds.yaml");
    Files.writeString(
        file,
        "clouds: {lab: {auth: {auth_url: '%s', username: u, password: %s, project_name: p}}}"
            .formatted(url(), PASSWORD));
    return new CloudClient(new CloudsFile("lab", file, "one", Map.of()));
  }

  ObjectNode boot(String id, String host) {
    servers.put(
        id,
        json(
            """
            {'id':'%s','hostId':'','status':'ACTIVE','tenant_id':'project','image':'',
             'OS-EXT-SRV-ATTR:instance_name':'instance-%1$s','OS-EXT-STS:vm_state':'active',
             'OS-EXT-STS:task_state':null,'OS-EXT-STS:power_state':1,
             'addresses':{'net':[{'addr':'192.0.2.7','OS-EXT-IPS-MAC:mac_addr':'%s'}]},
             'flavor':{'original_name':'small','ram':1024,'vcpus':2,'extra_specs':{}}}\
            """,
            id, MAC));
    allocations.put(id, host);
    bindings.put(host, "ACTIVE");
    return place(id, host);
  }

  ObjectNode place(String id, String host) {
    return change(id)
        .put("OS-EXT-SRV-ATTR:host", host)
        .put("OS-EXT-SRV-ATTR:hypervisor_hostname", host);
  }

  ObjectNode change(String id) {
    return requireNonNull(servers.get(id)).put("updated", now().toString());
  }

  /** For a server that does not run. */
  ObjectNode setState(String id, String status, String vmState) {
    return change(id)
        .put("status", status)
        .put("OS-EXT-STS:vm_state", vmState)
        .put("OS-EXT-STS:power_state", 4);
  }

  void task(String id, @Nullable String task) {
    change(id).put("OS-EXT-STS:task_state", task);
  }

  ObjectNode service(String host) {
    return requireNonNull(services.get(host));
  }

  /** From now on Nova lists that host's service as it does one in a cell that is down. */
  void loseCellOf(String host) {
    services.put(host, json("{'binary':'nova-compute','host':'%s','status':'UNKNOWN'}", host));
  }

  /** Lets time pass, in which no service reports. */
  void pass(int timeS) {
    seconds.addAndGet(timeS);
  }

  Instant now() {
    return Instant.parse("2020-01-01T00:00:00Z").plusSeconds(seconds.get());
  }

  @Override
  public long read() {
    return TimeUnit.SECONDS.toNanos(seconds.get());
  }

  List<String> writes() {
    return requests.stream().filter(line -> !line.matches("GET .*|.*/tokens")).toList();
  }

  @Override
  public void close() {
    http.stop(0);
  }

  private void serve(HttpExchange exchange) throws IOException {
    String line = exchange.getRequestMethod() + " " + exchange.getRequestURI();
    requests.add(line);
    lastRequestId = exchange.getRequestHeaders().getFirst("X-OpenStack-Request-ID");
    JsonNode body = Json.MAPPER.readTree(exchange.getRequestBody());
    Object answer;
    if (line.equals("POST /v3/auth/tokens")) {
      logins.add(body);
      exchange.getResponseHeaders().add("X-Subject-Token", token);
      answer = body.toString().contains(PASSWORD) ? catalog() : 401;
    } else if (token.equals(exchange.getRequestHeaders().getFirst("X-Auth-Token"))) {
      answer = answer(exchange.getRequestMethod(), exchange.getRequestURI(), body);
    } else {
      answer = 401;
    }
    int status = answer instanceof Integer error ? error : 200;
    exchange.getResponseHeaders().add("Connection", "close");
    if (!(losesAnswers && line.endsWith("/action"))) {
      byte[] bytes =
          Json.MAPPER.writeValueAsBytes(
              status == 200 ? answer : Map.of("error", Map.of("message", body + token)));
      exchange.sendResponseHeaders(status, bytes.length);
      exchange.getResponseBody().write(bytes);
    }
    exchange.close();
  }

  private ObjectNode catalog() {
    ObjectNode all = json("{'token':{'user':{'id':'u'},'roles':[{'name':'admin'}]}}");
    for (String type : List.of("compute", "placement", "network")) {
      all.withArray("/token/catalog")
          .add(
              json(
                  """
                  {'type':'%s','endpoints':[{'interface':'public','region_id':'one','url':'%s/v2.1/'},
                   {'interface':'public','region_id':'two','url':'%2$s/elsewhere'},
                   {'interface':'internal','region_id':'two','url':'%2$s/v2.1'}]}\
                  """,
                  type, url()));
    }
    return all;
  }

  /** A body, or the status of an error. Every second part of a path is an id. */
  private Object answer(String method, URI uri, JsonNode body) {
    List<String> parts =
        Splitter.on('/').omitEmptyStrings().splitToList(uri.getPath().replaceAll("/v2\\.\\d", ""));
    Map<String, String> query =
        uri.getQuery() == null
            ? Map.of()
            : Splitter.on('&').withKeyValueSeparator('=').split(uri.getQuery());
    String id = parts.size() > 1 ? parts.get(1) : "";
    String inner = parts.size() > 3 ? parts.get(3) : "";
    String route =
        IntStream.range(0, parts.size())
            .mapToObj(i -> i % 2 == 0 ? parts.get(i) : "*")
            .collect(Collectors.joining("/"));
    return switch (method + " " + route) {
      case "GET " -> json("{'version':{'version':'%s'}}", version);
      case "GET servers/*" -> id.equals("detail") ? page(query) : show(id);
      case "POST servers/*/action" -> act(id, body);
      case "DELETE servers/*/migrations/*" -> abortIds.add(String.valueOf(lastRequestId));
      case "GET servers/*/os-instance-actions" ->
          json("{'instanceActions':[{'action':'%s','request_id':'r','user_id':'u'}]}", lastAction);
      case "GET servers/*/os-instance-actions/*" ->
          json("{'instanceAction':{'events':[{'details':'No valid host was found. '}]}}");
      case "GET os-migrations" -> Map.of("migrations", migrations);
      case "GET os-services" -> Map.of("services", services.values());
      case "PUT os-services/*" -> {
        beforeServiceChanges.run();
        yield service(id).putNull("disabled_reason").setAll((ObjectNode) body);
      }
      case "GET os-aggregates" -> Map.of("aggregates", aggregates);
      case "GET os-server-groups" ->
          Map.of(
              "server_groups",
              groups.stream()
                  .skip(Long.parseLong(query.getOrDefault("offset", "0")))
                  .limit(1)
                  .toList());
      case "GET os-server-groups/*" ->
          Map.of(
              "server_group", Iterables.find(groups, group -> group.get("id").asText().equals(id)));
      case "GET os-hypervisors/*" ->
          Map.of(
              "hypervisors",
              Lists.transform(
                  // Its pages are short and have no links, as when Nova has dropped a node from
                  // each.
                  HOSTS.stream()
                      .filter(host ->
                          service(host).has("id")
                              && host.compareTo(query.getOrDefault("marker", "")) > 0)
                      .limit(PAGE)
                      .toList(),
                  host ->
                      json(
                          "{'id':'%s','hypervisor_type':'QEMU','vcpus':8,'service':{'host':'%1$s'}}",
                          host)));
      case "GET resource_providers" ->
          Map.of(
              "resource_providers",
              HOSTS.stream()
                  .filter(host -> query.getOrDefault("name", host).equals(host))
                  .map(host -> Map.of("uuid", host, "generation", allocations.hashCode()))
                  .toList());
      case "GET resource_providers/*/allocations" ->
          Map.of("allocations", Maps.filterValues(allocations, id::equals));
      case "GET resource_providers/*/inventories" ->
          json(
              """
              {'inventories':{'VCPU':{'total':8,'reserved':0,'allocation_ratio':4,'max_unit':8},
               'MEMORY_MB':{'total':8704,'reserved':512,'allocation_ratio':1.5,'max_unit':%d}}}\
              """,
              id.equals("b") ? 4096 : 8704);
      case "GET resource_providers/*/traits" ->
          Map.of(
              "traits",
              Lists.newArrayList(
                  Iterables.concat(
                      id.equals("c") ? List.of() : List.of("CUSTOM_FAST", "HW_CPU_X86_SSE"),
                      oldDrivers.contains(id)
                          ? List.of()
                          : List.of(Hypervisors.GUARD, Hypervisors.COLD))));
      case "GET allocations/*" ->
          allocations.containsKey(id)
              ? json("{'allocations':{'%s':{'resources':{'VCPU':2}}}}", allocations.get(id))
              : json("{'allocations':{}}");
      case "DELETE allocations/*" -> allocations.remove(id) == null ? 404 : Map.of();
      case "POST allocations" -> {
        body.forEachEntry((consumer, claim) ->
            allocations.compute(
                consumer,
                (_, _) -> Iterators.getNext(claim.get("allocations").fieldNames(), null)));
        yield Map.of();
      }
      case "GET ports" ->
          MAC.equals(query.get("mac_address"))
                  || servers.containsKey(query.getOrDefault("device_id", ""))
              ? json("{'ports':[{'id':'port'}]}")
              : json("{'ports':[]}");
      case "GET ports/*" ->
          json(
              "{'port':{'device_id':'%s','device_owner':'%s','admin_state_up':true,'status':'%s'}}",
              servers.isEmpty() ? "" : "s", portOwner, portStatus);
      case "PUT ports/*" -> portOwner = body.at("/port/device_owner").asText();
      case "GET ports/*/bindings" ->
          servers.isEmpty() && portOwner.isEmpty()
              ? (Object) 400
              : Map.of(
                  "bindings",
                  Maps.transformEntries(
                          bindings, (host, status) -> Map.of("host", host, "status", status))
                      .values());
      case "DELETE ports/*/bindings/*" -> bindings.remove(inner) == null ? 404 : Map.of();
      case "PUT ports/*/bindings/*/activate" -> {
        bindings.replaceAll((host, _) -> host.equals(inner) ? "ACTIVE" : "INACTIVE");
        yield Map.of();
      }
      default -> 501;
    };
  }

  private Object page(Map<String, String> query) {
    String since = query.get("changes-since");
    List<ObjectNode> page =
        Maps.filterKeys(
                servers.tailMap(query.getOrDefault("marker", ""), false),
                id -> !hidden.contains(id))
            .values()
            .stream()
            .filter(server ->
                since == null
                    ? !server.get("status").asText().endsWith("DELETED")
                    : server.get("updated").asText().compareTo(since) >= 0)
            .limit(PAGE)
            .toList();
    if (page.size() < PAGE) {
      return Map.of("servers", page);
    }
    String next =
        "%s/behind-a-proxy?marker=%s%s"
            .formatted(
                url(),
                page.getLast().get("id").asText(),
                since == null ? "" : "&changes-since=" + since);
    return Map.of("servers", page, "servers_links", List.of(Map.of("rel", "next", "href", next)));
  }

  private static boolean isDeleted(JsonNode server) {
    return server.get("status").asText().equals("DELETED");
  }

  private Object show(String id) {
    if (!(servers.get(id) instanceof ObjectNode server) || isDeleted(server)) {
      return 404;
    }
    ObjectNode shown =
        hidden.contains(id) ? json("{'id':'%s','status':'UNKNOWN'}", id) : server.deepCopy();
    groups.stream()
        .filter(group -> Iterables.contains(group.get("members"), TextNode.valueOf(id)))
        .forEach(group -> shown.withArray("server_groups").add(group.get("id")));
    return Map.of("server", shown);
  }

  private Object act(String id, JsonNode body) {
    if (body.has("os-resetState")) {
      change(id).put("status", "ACTIVE").put("OS-EXT-STS:vm_state", "active");
      task(id, null);
    } else if (body.has("pause")) {
      setState(id, "PAUSED", "paused");
    } else {
      task(id, body.has("migrate") ? "resize_prep" : "migrating");
    }
    return Map.of();
  }
}
