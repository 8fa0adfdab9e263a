package waves.site;

import static waves.site.Units.GBPS;
import static waves.site.Units.MB;

import java.io.IOException;
import java.io.Reader;
import java.math.BigDecimal;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;
import org.yaml.snakeyaml.DumperOptions;
import org.yaml.snakeyaml.LoaderOptions;
import org.yaml.snakeyaml.Yaml;
import org.yaml.snakeyaml.error.MarkedYAMLException;
import org.yaml.snakeyaml.error.YAMLException;
import org.yaml.snakeyaml.nodes.Node;
import org.yaml.snakeyaml.reader.UnicodeReader;
import waves.site.Problems.Place;

/**
 * What {@code site.yaml} holds.
 *
 * @param namesCompression if not, that is left to the rows of {@code vms.csv}
 * @param exportedEpochMs when the site was exported from a cluster, or 0
 */
record SiteSettings(
    List<Link> links,
    List<GivenPath> paths,
    List<Store> stores,
    Limits limits,
    Evacuation evacuation,
    boolean namesCompression,
    long exportedEpochMs) {
  private static final long MOST_BYTES = 1 << 20;
  private static final List<String> KEYS =
      List.of(
          "links",
          "paths",
          "stores",
          "migration_share",
          "rack_uplink_gbps",
          "stream_gbps",
          "max_downtime_ms",
          "max_throttle_pct",
          "max_split_s",
          "vcpus_per_core",
          "allow_staging",
          "compression",
          "migration_cores",
          "max_failed_checks",
          "evacuate",
          "exported_at");

  static SiteSettings of(Site site) {
    return of(site, 0);
  }

  static SiteSettings of(Site site, long exportedEpochMs) {
    return new SiteSettings(
        site.links(),
        site.paths(),
        site.stores(),
        site.limits(),
        site.evacuation(),
        true,
        exportedEpochMs);
  }

  /** Empty if the file as a whole could not be read. */
  static Optional<SiteSettings> read(Path file, Problems problems, FilePositions places)
      throws IOException {
    return compose(file, problems)
        .map(node -> {
          var numbers = new Numbers(problems, true);
          var top = new Section(node, new Place(file.toString(), 0), KEYS, problems, numbers);
          KEYS.forEach(key -> places.settings.put(key, top.place(key)));
          var settings =
              new SiteSettings(
                  links(top, problems, places),
                  paths(top, places),
                  stores(top, places),
                  limits(top),
                  evacuation(top),
                  top.has("compression"),
                  top.has("exported_at") ? top.parsed("exported_at", Times::epochMs, 0L) : 0);
          numbers.finish();
          return settings;
        });
  }

  void write(Path file) throws IOException {
    var style = new DumperOptions();
    style.setDefaultFlowStyle(DumperOptions.FlowStyle.AUTO);
    Files.writeString(file, new Yaml(style).dump(entries()));
  }

  /** The settings of the site as a whole, and those of each link, path and store. */
  Map<String, Map<String, Object>> bySubject() {
    Map<String, Object> top = entries();
    top.keySet().removeAll(List.of("links", "paths", "stores"));
    Map<String, Map<String, Object>> all = new LinkedHashMap<>(Map.of("site.yaml", top));
    links.forEach(link -> all.put("link " + Problems.quoteWhole(link.name()), entry(link)));
    paths.forEach(path -> all.put("path " + Problems.quoteWhole(path.name()), entry(path)));
    stores.forEach(store -> all.put("store " + Problems.quoteWhole(store.name()), entry(store)));
    return all;
  }

  private Map<String, Object> entries() {
    Map<String, Object> top =
        ordered(
            "links",
            links.stream().map(SiteSettings::entry).toList(),
            "migration_share",
            limits.migrationShare(),
            "rack_uplink_gbps",
            limits.rackUplinkBytesPerS() / GBPS,
            "stream_gbps",
            limits.streamBytesPerS() / GBPS,
            "max_downtime_ms",
            limits.maxDowntimeS() * 1000,
            "max_throttle_pct",
            limits.maxThrottle() * 100,
            "max_split_s",
            limits.maxSplitS(),
            "vcpus_per_core",
            limits.vcpusPerCore(),
            "allow_staging",
            limits.allowStaging(),
            "compression",
            limits.compression(),
            "migration_cores",
            limits.migrationCores());
    if (limits.maxFailedChecks() != Limits.USUAL_MAX_FAILED_CHECKS) {
      top.put("max_failed_checks", limits.maxFailedChecks());
    }
    if (!evacuation.equals(Evacuation.NONE)) {
      top.put("evacuate", entry(evacuation));
    }
    if (!paths.isEmpty()) {
      top.put("paths", paths.stream().map(SiteSettings::entry).toList());
    }
    if (!stores.isEmpty()) {
      top.put("stores", stores.stream().map(SiteSettings::entry).toList());
    }
    if (exportedEpochMs != 0) {
      top.put("exported_at", Instant.ofEpochMilli(exportedEpochMs).toString());
    }
    return top;
  }

  private static Optional<Node> compose(Path file, Problems problems) throws IOException {
    if (!CsvTable.readable(file, MOST_BYTES, problems)) {
      return Optional.empty();
    }
    var options = new LoaderOptions();
    options.setMergeOnCompose(true);
    try (Reader reader = new UnicodeReader(Files.newInputStream(file))) {
      Node node = new Yaml(options).compose(reader);
      if (node != null) {
        return Optional.of(node);
      }
      problems.add(new Place(file.toString(), 0), "is empty");
    } catch (MarkedYAMLException e) {
      long line = e.getProblemMark() == null ? 0 : e.getProblemMark().getLine() + 1L;
      problems.add(new Place(file.toString(), line), "is not YAML: " + e.getProblem());
    } catch (YAMLException e) {
      problems.add(new Place(file.toString(), 0), "is not YAML in UTF-8: " + e.getMessage());
    }
    return Optional.empty();
  }

  private static List<Link> links(Section top, Problems problems, FilePositions places) {
    if (!top.has("links") && !top.has("evacuate")) {
      return List.of();
    }
    List<Link> links = new ArrayList<>();
    for (Section link : top.sections("links", List.of("name", "between", "gbps", "mtu"))) {
      List<String> halls = link.texts("between");
      String name = link.text("name");
      double bytesPerS = link.number("gbps") * GBPS;
      int mtu = link.has("mtu") ? (int) link.number("mtu") : 0;
      if (halls.size() == 2) {
        links.add(new Link(name, halls.getFirst(), halls.getLast(), bytesPerS, mtu));
        places.links.add(link.place());
      } else if (link.has("between")) {
        problems.add(link.place("between"), "between must name two halls");
      }
    }
    return List.copyOf(links);
  }

  private static List<GivenPath> paths(Section top, FilePositions places) {
    if (!top.has("paths")) {
      return List.of();
    }
    List<GivenPath> paths = new ArrayList<>();
    for (Section path : top.sections("paths", List.of("name", "links"))) {
      paths.add(new GivenPath(path.text("name"), path.texts("links")));
      places.paths.add(path.place());
    }
    return List.copyOf(paths);
  }

  private static List<Store> stores(Section top, FilePositions places) {
    if (!top.has("stores")) {
      return List.of();
    }
    List<Store> stores = new ArrayList<>();
    for (Section store :
        top.sections(
            "stores",
            List.of("name", "hall", "racks", "own_racks", "addresses", "read_mb_s", "moves_to"))) {
      List<String> own = textsOrNone(store, "own_racks");
      stores.add(
          new Store(
              store.text("name"),
              store.text("hall"),
              Stream.concat(textsOrNone(store, "racks").stream(), own.stream()).distinct().toList(),
              store.has("read_mb_s") ? store.number("read_mb_s") * MB : 0,
              store.has("moves_to") ? store.text("moves_to") : "",
              own,
              textsOrNone(store, "addresses")));
      places.stores.add(store.place());
      if (store.has("read_mb_s") && stores.getLast().bytesPerS() == 0) {
        store.refuse("read_mb_s", "must be more than 0; leave it out for no limit");
      }
    }
    return List.copyOf(stores);
  }

  private static List<String> textsOrNone(Section section, String key) {
    return section.has(key) ? section.texts(key) : List.of();
  }

  private static Limits limits(Section top) {
    return new Limits(
        top.number("migration_share"),
        top.number("rack_uplink_gbps") * GBPS,
        top.number("stream_gbps") * GBPS,
        top.number("max_downtime_ms") / 1000,
        top.number("max_throttle_pct") / 100,
        top.number("max_split_s"),
        top.number("vcpus_per_core"),
        top.has("allow_staging") && top.parsed("allow_staging", SiteSettings::truth, false),
        top.has("compression") && top.parsed("compression", SiteSettings::truth, false),
        top.has("migration_cores") ? top.number("migration_cores") : Limits.USUAL_MIGRATION_CORES,
        top.has("max_failed_checks")
            ? (int) Math.floor(top.number("max_failed_checks"))
            : Limits.USUAL_MAX_FAILED_CHECKS);
  }

  private static Evacuation evacuation(Section top) {
    if (!top.has("evacuate")) {
      return Evacuation.NONE;
    }
    Section evacuate = top.section("evacuate", List.of("from", "to", "within", "by"));
    return new Evacuation(
        evacuate.text("from"),
        evacuate.oneOrMore("to"),
        evacuate.has("within") ? evacuate.parsed("within", Times::seconds, Numbers.STAND_IN) : null,
        evacuate.has("by") ? evacuate.parsed("by", Times::epochMs, 1L) : null);
  }

  static boolean truth(String text) {
    return switch (text.toLowerCase(Locale.ROOT)) {
      case "true", "yes", "on", "y", "1" -> true;
      case "false", "no", "off", "n", "0" -> false;
      default -> throw new BadInput(Problems.quote(text) + " is neither true nor false");
    };
  }

  private static Map<String, Object> entry(Evacuation evacuation) {
    List<String> to = evacuation.targets();
    Map<String, Object> entry =
        ordered("from", evacuation.from(), "to", to.size() == 1 ? to.getFirst() : to);
    if (evacuation.withinS() != null) {
      entry.put("within", Numbers.format(evacuation.withinS()) + "s");
    } else {
      entry.put("by", Instant.ofEpochMilli(evacuation.deadlineEpochMs(0)).toString());
    }
    return entry;
  }

  private static Map<String, Object> entry(GivenPath path) {
    return ordered("name", path.name(), "links", new ArrayList<>(path.links()));
  }

  private static Map<String, Object> entry(Link link) {
    Map<String, Object> entry =
        ordered(
            "name",
            link.name(),
            "between",
            List.of(link.hallA(), link.hallB()),
            "gbps",
            link.bytesPerS() / GBPS);
    if (link.mtu() > 0) {
      entry.put("mtu", link.mtu());
    }
    return entry;
  }

  private static Map<String, Object> entry(Store store) {
    Map<String, Object> entry = ordered("name", store.name(), "hall", store.hall());
    if (!store.racks().isEmpty()) {
      entry.put("racks", new ArrayList<>(store.racks()));
    }
    if (!store.ownRacks().isEmpty()) {
      entry.put("own_racks", new ArrayList<>(store.ownRacks()));
    }
    if (!store.addresses().isEmpty()) {
      entry.put("addresses", new ArrayList<>(store.addresses()));
    }
    if (store.bytesPerS() > 0) {
      entry.putAll(ordered("read_mb_s", store.bytesPerS() / MB));
    }
    if (!store.movesTo().isEmpty()) {
      entry.put("moves_to", store.movesTo());
    }
    return entry;
  }

  /** Keys and values in turn, with whole numbers written without a fraction. */
  private static Map<String, Object> ordered(Object... pairs) {
    Map<String, Object> map = new LinkedHashMap<>();
    for (int i = 0; i < pairs.length; i += 2) {
      Object value = pairs[i + 1];
      if (value instanceof Double number) {
        value =
            number % 1 == 0 ? (Object) number.longValue() : new BigDecimal(Numbers.format(number));
      }
      map.put((String) pairs[i], value);
    }
    return map;
  }
}
