package waves.site.imports;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.base.Splitter;
import com.google.common.collect.LinkedHashMultimap;
import com.google.common.collect.Multimap;
import com.google.common.collect.SetMultimap;
import com.google.common.net.InetAddresses;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import waves.site.BadInput;
import waves.site.Json;
import waves.site.Problems;
import waves.site.Problems.Place;
import waves.site.Row;
import waves.site.Table;
import waves.site.Units;
import waves.site.imports.Export.Guest;
import waves.site.imports.Export.Machine;

/** Reads the lists that the {@code openstack} client prints with {@code -f json}. */
public final class OpenStack {
  /** One of the lists, and the command that prints it. */
  private record Listing(String command, List<String> columns) {}

  private static final Listing SERVERS =
      new Listing("server list --all-projects --long", List.of("id", "name", "status", "host"));
  private static final Listing FLAVORS =
      new Listing("flavor list --all", List.of("id", "name", "ram", "vcpus"));
  private static final Listing HYPERVISORS =
      new Listing(
          "--os-compute-api-version 2.87 hypervisor list --long",
          List.of("hypervisor_hostname", "state", "vcpus", "memory_mb"));
  private static final Listing GROUPS =
      new Listing("server group list --all-projects --long", List.of("id", "name", "members"));

  /** Nova's default for the longest list in one answer. */
  private static final int PAGE = 1000;

  /** Any other status, ERROR among them, may stand for a guest that runs. */
  private static final Set<String> WITHOUT_MEMORY =
      Set.of("SHUTOFF", "SUSPENDED", "SHELVED", "SHELVED_OFFLOADED", "DELETED", "SOFT_DELETED");

  /**
   * Older clients print lists and maps as text, such as {@code net=10.0.0.1, 10.0.0.2; ext=...}.
   */
  private static final Splitter WORDS = Splitter.onPattern("[\\s,;=]+").omitEmptyStrings();

  private final Problems problems = new Problems();
  private final Map<String, Row> flavorsById = new HashMap<>();
  private final Map<String, Row> flavorsByName = new HashMap<>();
  private final Multimap<String, String> together = LinkedHashMultimap.create();
  private final Multimap<String, String> apart = LinkedHashMultimap.create();
  private final Multimap<String, String> zonesByHost = LinkedHashMultimap.create();

  private final SetMultimap<String, String> hypervisorsByLabel = LinkedHashMultimap.create();
  private final Consumer<String> notes;

  private OpenStack(Consumer<String> notes) {
    this.notes = notes;
  }

  public static Export read(
      Path servers, Path flavors, Path hypervisors, @Nullable Path groups, Consumer<String> notes)
      throws IOException {
    return new OpenStack(notes).export(servers, flavors, hypervisors, groups);
  }

  private Export export(Path servers, Path flavors, Path hypervisors, @Nullable Path groups)
      throws IOException {
    List<Row> machines = rows(hypervisors, HYPERVISORS);
    for (Row machine : machines) {
      String name = machine.text("hypervisor_hostname");
      hypervisorsByLabel.put(firstLabel(name), name);
    }
    for (Row flavor : rows(flavors, FLAVORS)) {
      flavorsById.put(flavor.text("id"), flavor);
      flavorsByName.put(flavor.text("name"), flavor);
    }
    if (groups != null) {
      rows(groups, GROUPS).forEach(this::group);
    }
    List<Guest> vms = rows(servers, SERVERS).stream().map(this::vm).toList();
    List<Machine> hosts = machines.stream().map(this::host).toList();
    problems.throwIfAny();
    return new Export(hosts, vms);
  }

  /** Names repeat between projects, so a group's label carries the start of its id. */
  private void group(Row row) {
    String id = row.text("id");
    String label = row.text("name") + "-" + id.substring(0, Math.min(8, id.length()));
    String policy = row.text("policy") + row.text("policies");
    if (!policy.contains("affinity")) {
      problems.add(
          row.place(),
          "policy " + Problems.quote(policy) + " is neither affinity nor anti-affinity");
    }
    boolean anti = policy.contains("anti-affinity");
    WORDS
        .split(row.text("members"))
        .forEach(member -> (anti ? apart : together).put(member, label));
  }

  private Guest vm(Row row) {
    String id = row.text("id");
    String host = hypervisor(row);
    boolean live = !WITHOUT_MEMORY.contains(row.text("status"));
    Row flavor = live && !host.isEmpty() ? flavor(row) : null;
    zonesByHost.put(host, row.text("availability_zone"));
    return new Guest(
        row.place(),
        row.text("name"),
        id,
        host,
        List.of(row.text("availability_zone")),
        live,
        flavor == null ? 0 : Math.round(flavor.whole("ram") * Units.MIB),
        flavor == null ? 0 : flavor.whole("vcpus"),
        row.text("project_id"),
        List.copyOf(together.get(id)),
        List.copyOf(apart.get(id)),
        WORDS.splitToStream(row.text("networks")).filter(InetAddresses::isInetAddress).toList());
  }

  /** Older clients give the compute service's host, which may lack the domain or have one more. */
  private String hypervisor(Row server) {
    String host = server.text("host");
    List<String> alike =
        hypervisorsByLabel.get(firstLabel(host)).stream()
            .filter(name -> name.startsWith(host + ".") || host.startsWith(name + "."))
            .toList();
    if (hypervisorsByLabel.containsEntry(firstLabel(host), host) || alike.isEmpty()) {
      return host;
    } else if (alike.size() > 1) {
      problems.add(server.place(), "host " + Problems.quote(host) + " could be any of " + alike);
    }
    return alike.getFirst();
  }

  private static String firstLabel(String host) {
    return host.replaceFirst("\\..*", "");
  }

  /** From compute API 2.47 on, a server names its flavor and gives no id. */
  private @Nullable Row flavor(Row server) {
    String name = server.text(server.text("flavor").isEmpty() ? "flavor_name" : "flavor");
    Row flavor = flavorsById.getOrDefault(server.text("flavor_id"), flavorsByName.get(name));
    if (flavor == null) {
      problems.unknown(
          server.place(),
          "flavor",
          name.isEmpty() ? server.text("flavor_id") : name,
          flavorsByName.keySet());
    }
    return flavor;
  }

  private Machine host(Row row) {
    String name = row.text("hypervisor_hostname");
    return new Machine(
        row.place(),
        name,
        List.copyOf(zonesByHost.get(name)),
        "",
        Math.round(row.whole("memory_mb") * Units.MIB),
        row.whole("vcpus"),
        row.text("state").equals("up"));
  }

  private List<Row> rows(Path file, Listing listing) throws IOException {
    if (!Table.readable(file, Table.MOST_BYTES, problems)) {
      problems.throwIfAny();
    }
    try {
      JsonNode list = Json.read(file, JsonNode.class);
      if (!list.isArray()) {
        throw new BadInput(file + ": is not a list");
      }
      if (list.size() == PAGE) {
        notes.accept(
            "%s has exactly %,d entries, where OpenStack cuts a list off. If there are more, an older client needs --limit -1"
                .formatted(file, PAGE));
      }
      List<Row> rows = new ArrayList<>();
      if (!list.isEmpty()) {
        List<String> headings = list.get(0).propertyStream().map(Map.Entry::getKey).toList();
        var maker =
            new Table(listing.columns(), List.of()).under(headings, file.toString(), problems);
        for (JsonNode item : list) {
          var place = new Place(file + "[" + rows.size() + "]", 0);
          rows.add(maker.apply(place, headings.stream().map(key -> text(item.path(key))).toList()));
        }
      }
      return rows;
    } catch (BadInput e) {
      throw new BadInput(
          e.getMessage() + "\nExpected the output of: openstack " + listing.command() + " -f json",
          e);
    }
  }

  private static String text(JsonNode value) {
    return value.isContainerNode()
        ? value.valueStream().map(OpenStack::text).collect(Collectors.joining(" "))
        : value.asText("");
  }
}
