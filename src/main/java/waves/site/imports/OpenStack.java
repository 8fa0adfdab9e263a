package waves.site.imports;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.base.Splitter;
import com.google.common.collect.LinkedHashMultimap;
import com.google.common.collect.Multimap;
import com.google.common.net.InetAddresses;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import waves.site.BadInput;
import waves.site.CsvTable;
import waves.site.Json;
import waves.site.Problems;
import waves.site.Problems.Place;
import waves.site.Row;
import waves.site.Units;
import waves.site.imports.Export.Guest;
import waves.site.imports.Export.Machine;

/** Reads the lists that the {@code openstack} client prints with {@code -f json}. */
public final class OpenStack {
  /** Where Nova keeps the disks that are not volumes. */
  public enum Storage {
    SHARED,
    LOCAL
  }

  /** One of the lists, and the command that prints it. */
  private record Listing(String command, List<String> columns) {
    BadInput expected(BadInput found) {
      return new BadInput(
          found.getMessage() + "\nExpected the output of: openstack " + command + " -f json",
          found);
    }
  }

  private record Listed(String where, Listing kind, JsonNode items) {}

  private static final Listing SERVERS =
      new Listing("server list --all-projects --long", List.of("id", "name", "status", "host"));
  private static final Listing FLAVORS =
      new Listing("flavor list --all --long", List.of("id", "name", "ram", "vcpus"));
  private static final Listing HYPERVISORS =
      new Listing(
          "--os-compute-api-version 2.87 hypervisor list --long",
          List.of("hypervisor_hostname", "state", "vcpus", "memory_mb"));
  private static final Listing GROUPS =
      new Listing("server group list --all-projects --long", List.of("id", "name", "members"));
  private static final Listing AGGREGATES =
      new Listing(
          "aggregate list --long", List.of("name", "availability_zone", "properties", "hosts"));

  /** Stands for the memory of a server whose flavor is unknown, which is a problem of its own. */
  private static final long LEAST_BYTES = 1 << 20;

  /** Nova's default for the longest list in one answer. */
  private static final int PAGE = 1000;

  /** Any other status, ERROR among them, may stand for a guest that runs. */
  private static final Set<String> WITHOUT_MEMORY =
      Set.of("SHUTOFF", "SUSPENDED", "SHELVED", "SHELVED_OFFLOADED", "DELETED", "SOFT_DELETED");

  /** Nova does not migrate a server in these states, or it would not arrive as it was. */
  private static final Set<String> UNFIT = Set.of("ERROR", "UNKNOWN", "RESCUE", "VERIFY_RESIZE");

  /**
   * Older clients print lists and maps as text, such as {@code net=10.0.0.1, 10.0.0.2; ext=...}.
   */
  private static final Splitter WORDS = Splitter.onPattern("[\\s,;=]+").omitEmptyStrings();

  private final Problems problems = Problems.keepingAll();
  private final Map<String, Flavor> flavorsById = new HashMap<>();
  private final Map<String, Flavor> flavorsByName = new HashMap<>();
  private final Multimap<String, String> oddGroupsByMember = LinkedHashMultimap.create();
  private final Multimap<String, String> together = LinkedHashMultimap.create();
  private final Multimap<String, String> apart = LinkedHashMultimap.create();
  private final Multimap<String, String> softlyApart = LinkedHashMultimap.create();
  private final Multimap<String, String> labelsByHost = LinkedHashMultimap.create();
  private final Map<String, String> zoneLabelByHost = new HashMap<>();
  private final Multimap<String, String> withinByHost = LinkedHashMultimap.create();

  private final ExtraSpecs specs = new ExtraSpecs();

  /** The hosts that may hold a server which was left out, so that their free room is unknown. */
  private final Set<String> inDoubt = new HashSet<>();

  private final @Nullable Storage storage;
  private final Consumer<String> notes;

  private OpenStack(@Nullable Storage storage, Consumer<String> notes) {
    this.storage = storage;
    this.notes = notes;
  }

  /**
   * Reads the lists.
   *
   * @param storage if unknown, root disks are taken to be shared, and ephemeral and swap disks
   *     local
   */
  public static Export read(
      Path servers,
      Path flavors,
      Path hypervisors,
      @Nullable Path groups,
      @Nullable Path aggregates,
      @Nullable Storage storage,
      Consumer<String> notes)
      throws IOException {
    notes.accept(
        "Not checked, since the lists do not show them: disabled compute services, hosts' traits"
            + " and SR-IOV ports.");
    var reader = new OpenStack(storage, notes);
    return reader.export(
        reader.read(hypervisors, HYPERVISORS),
        reader.read(servers, SERVERS),
        reader.read(flavors, FLAVORS),
        groups == null ? null : reader.read(groups, GROUPS),
        aggregates == null ? null : reader.read(aggregates, AGGREGATES));
  }

  /**
   * Takes such lists from the cloud itself. Its servers may also have a {@code
   * pinned_availability_zone} and a {@code cold_move_reason}, and its hypervisors {@code traits}.
   */
  public static Export of(
      Collection<?> servers,
      Collection<?> flavors,
      Collection<?> hypervisors,
      Collection<?> groups,
      Collection<?> aggregates,
      @Nullable Storage storage,
      Consumer<String> notes) {
    return new OpenStack(storage, notes)
        .export(
            new Listed("hypervisors", HYPERVISORS, Json.MAPPER.valueToTree(hypervisors)),
            new Listed("servers", SERVERS, Json.MAPPER.valueToTree(servers)),
            new Listed("flavors", FLAVORS, Json.MAPPER.valueToTree(flavors)),
            new Listed("groups", GROUPS, Json.MAPPER.valueToTree(groups)),
            new Listed("aggregates", AGGREGATES, Json.MAPPER.valueToTree(aggregates)));
  }

  private Export export(
      Listed hypervisors,
      Listed servers,
      Listed flavors,
      @Nullable Listed groups,
      @Nullable Listed aggregates) {
    List<Row> machines = rows(hypervisors, problems);
    List<Row> serverRows = rows(servers, problems);
    var names =
        new HypervisorNames(
            machines.stream().map(row -> row.text("hypervisor_hostname")).toList(),
            serverRows.stream().map(row -> row.text("host")).toList());
    var flavorProblems = Problems.keepingAll();
    for (Flavor flavor : Flavor.all(rows(flavors, flavorProblems), flavorProblems)) {
      flavorsById.put(flavor.id(), flavor);
      flavorsByName.put(flavor.name(), flavor);
    }
    if (groups != null) {
      groups(rows(groups, problems));
    }
    if (aggregates != null) {
      rows(aggregates, problems).forEach(row -> aggregate(row, names));
      addDefaultZone(machines, serverRows, names);
    }
    List<Guest> vms = serverRows.stream().map(row -> vm(row, names)).toList();
    specs.noteUnused(notes);
    if (storage == null && serverRows.stream().anyMatch(OpenStack::bootsFromImage)) {
      notes.accept(
          "Servers booted from an image are taken to have their root disk on storage that both"
              + " halls reach. If it is a local disk, give --instance-storage local.");
    }
    return new Export(machines.stream().map(this::host).toList(), vms, problems);
  }

  /** A host name that fits several hypervisors says nothing sure of any. */
  private void aggregate(Row row, HypervisorNames names) {
    List<String> labels = specs.labels(row.text("properties"));
    String zone = row.text("availability_zone");
    for (String member : WORDS.split(row.text("hosts"))) {
      List<String> hosts = names.of(member);
      if (hosts.size() == 1) {
        String host = hosts.getFirst();
        withinByHost.put(host, row.text("name"));
        labelsByHost.putAll(host, labels);
        putInZone(host, zone);
      }
    }
  }

  private void putInZone(String host, String zone) {
    if (!zone.isEmpty()) {
      withinByHost.put(host, zone);
      zoneLabelByHost.put(host, ExtraSpecs.zone(zone));
      labelsByHost.put(host, ExtraSpecs.zone(zone));
    }
  }

  /** The hosts that no aggregate gives a zone are all in one, which only their servers name. */
  private void addDefaultZone(List<Row> machines, List<Row> servers, HypervisorNames names) {
    Set<String> hosts =
        machines.stream()
            .map(row -> row.text("hypervisor_hostname"))
            .filter(host -> !zoneLabelByHost.containsKey(host))
            .collect(Collectors.toSet());
    List<String> zones =
        servers.stream()
            .filter(row -> hosts.containsAll(names.of(row.text("host"))))
            .map(row -> row.text("availability_zone"))
            .filter(zone -> !zone.isEmpty())
            .distinct()
            .toList();
    if (zones.size() == 1) {
      hosts.forEach(host -> putInZone(host, zones.getFirst()));
    } else if (!hosts.isEmpty()) {
      notes.accept(
          "Hosts whose zone no aggregate gives: "
              + SiteImport.some(hosts.stream().sorted().toList()));
    }
  }

  private void groups(List<Row> rows) {
    List<String> soft = new ArrayList<>();
    for (Row row : rows) {
      String id = row.text("id");
      // Names repeat between projects.
      String label = row.text("name") + "-" + id.substring(0, Math.min(8, id.length()));
      String policy = row.text("policy") + row.text("policies");
      List<String> members = WORDS.splitToList(row.text("members"));
      if (!policy.contains("affinity")) {
        String problem =
            "its group at %s: policy %s is neither affinity nor anti-affinity"
                .formatted(row.place(), Problems.quote(policy));
        members.forEach(member -> oddGroupsByMember.put(member, problem));
      } else if (policy.contains("soft-anti-")) {
        members.forEach(member -> softlyApart.put(member, label));
      } else if (policy.contains("soft-")) {
        soft.add(label);
      } else {
        members.forEach(member -> (policy.contains("anti-") ? apart : together).put(member, label));
      }
    }
    if (!soft.isEmpty()) {
      notes.accept(
          "Soft affinity groups left out, since a site has no such rule: " + SiteImport.some(soft));
    }
  }

  private Guest vm(Row row, HypervisorNames names) {
    String id = row.text("id");
    List<String> hosts = names.of(row.text("host"));
    String host = hosts.size() == 1 ? hosts.getFirst() : "";
    boolean live = !WITHOUT_MEMORY.contains(row.text("status"));
    if (live && hosts.size() > 1 && inDoubt.addAll(hosts)) {
      notes.accept(
          "%s: host %s could be any of %s. Servers that name it are left out, and those hosts are given no VMs"
              .formatted(row.place(), Problems.quote(row.text("host")), SiteImport.some(hosts)));
    }
    Flavor flavor = live && !host.isEmpty() ? flavor(row) : null;
    withinByHost.put(host, row.text("availability_zone"));
    oddGroupsByMember.get(id).forEach(problem -> problems.add(row.place(), problem));
    return new Guest(
        row.place(),
        row.text("name"),
        id,
        host,
        List.of(row.text("availability_zone")),
        live,
        flavor == null ? LEAST_BYTES : flavor.memoryBytes(),
        flavor == null ? 1 : flavor.vcpus(),
        row.text("project_id"),
        List.copyOf(together.get(id)),
        List.copyOf(apart.get(id)),
        WORDS.splitToStream(row.text("networks")).filter(InetAddresses::isInetAddress).toList(),
        flavor == null ? "" : coldMove(row, flavor),
        List.copyOf(softlyApart.get(id)),
        flavor == null ? List.of() : needs(row, flavor),
        zoneLabelByHost.getOrDefault(host, ""));
  }

  private List<String> needs(Row server, Flavor flavor) {
    List<String> needs = new ArrayList<>(specs.needs(flavor.properties()));
    if (!server.text("pinned_availability_zone").isEmpty()) {
      needs.add(ExtraSpecs.zone(server.text("pinned_availability_zone")));
    }
    return needs;
  }

  private String coldMove(Row server, Flavor flavor) {
    if (UNFIT.contains(server.text("status"))) {
      return "its status in OpenStack is " + server.text("status");
    } else if (!flavor.hostDevice().isEmpty()) {
      return "it uses its host's hardware (" + flavor.hostDevice() + ")";
    } else if (storage != Storage.SHARED && flavor.hasScratchDisk()) {
      return "it has an ephemeral or swap disk, which is local to its host";
    } else if (storage == Storage.LOCAL && bootsFromImage(server)) {
      return "its root disk is local to its host";
    }
    return server.text("cold_move_reason");
  }

  /** Clients print "N/A (booted from volume)", or nothing, for a server that has no image. */
  private static boolean bootsFromImage(Row server) {
    String image = server.text("image_id");
    return !image.isEmpty() && !image.startsWith("N/A");
  }

  /** From compute API 2.47 on, a server names its flavor and gives no id. */
  private @Nullable Flavor flavor(Row server) {
    String name = server.text(server.text("flavor").isEmpty() ? "flavor_name" : "flavor");
    Flavor flavor = flavorsById.getOrDefault(server.text("flavor_id"), flavorsByName.get(name));
    if (flavor == null) {
      problems.unknown(
          server.place(),
          "flavor",
          name.isEmpty() ? server.text("flavor_id") : name,
          flavorsByName.keySet());
    } else {
      flavor.problems().forEach(problem -> problems.add(server.place(), problem));
    }
    return flavor;
  }

  private Machine host(Row row) {
    String name = row.text("hypervisor_hostname");
    return new Machine(
        row.place(),
        name,
        List.copyOf(withinByHost.get(name)),
        "",
        Math.round(row.whole("memory_mb") * Units.MIB),
        row.whole("vcpus"),
        row.text("state").equals("up") && !inDoubt.contains(name),
        Stream.concat(labelsByHost.get(name).stream(), WORDS.splitToStream(row.text("traits")))
            .toList());
  }

  private Listed read(Path file, Listing listing) throws IOException {
    var unreadable = new Problems();
    CsvTable.readable(file, CsvTable.MOST_BYTES, unreadable);
    unreadable.throwIfAny();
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
      return new Listed(file.toString(), listing, list);
    } catch (BadInput e) {
      throw listing.expected(e);
    }
  }

  private static List<Row> rows(Listed list, Problems problems) {
    List<Row> rows = new ArrayList<>();
    if (list.items().isEmpty()) {
      return rows;
    }
    List<String> headings =
        list.items()
            .valueStream()
            .flatMap(JsonNode::propertyStream)
            .map(Map.Entry::getKey)
            .distinct()
            .toList();
    try {
      var maker =
          new CsvTable(list.kind().columns(), List.of()).under(headings, list.where(), problems);
      for (JsonNode item : list.items()) {
        var place = new Place(list.where() + "[" + rows.size() + "]", 0);
        rows.add(maker.apply(place, headings.stream().map(key -> text(item.path(key))).toList()));
      }
      return rows;
    } catch (BadInput e) {
      throw list.kind().expected(e);
    }
  }

  /** A map's keys are kept, since a flavor's properties are told by them. */
  private static String text(JsonNode value) {
    if (value.isObject()) {
      return value
          .propertyStream()
          .map(entry -> entry.getKey() + "=" + text(entry.getValue()))
          .collect(Collectors.joining(", "));
    }
    return value.isArray()
        ? value.valueStream().map(OpenStack::text).collect(Collectors.joining(" "))
        : value.asText("");
  }
}
