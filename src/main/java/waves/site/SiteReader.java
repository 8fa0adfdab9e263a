package waves.site;

import static waves.site.Units.GBPS;
import static waves.site.Units.GIB;
import static waves.site.Units.MB;
import static waves.site.Units.MBPS;

import com.google.common.base.CharMatcher;
import com.google.common.base.Splitter;
import com.google.common.collect.Iterables;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import waves.site.Problems.Place;

/** Reads the operator's four files. It never opens {@code lab/}. */
public final class SiteReader {
  private static final int MOST_OVERCOMMIT = 10;

  static final CsvTable HOSTS =
      new CsvTable(
          List.of("host", "hall", "rack", "memory_gib", "cores", "migration_gbps"),
          List.of(
              "migration_cores",
              "labels",
              "disk_gib",
              "disk_mb_s",
              "memory_overcommit",
              "dedicated"));
  static final CsvTable VMS =
      new CsvTable(
          List.of("vm", "host", "memory_gib", "vcpus"),
          List.of(
              "app",
              "affinity_group",
              "spread_group",
              "max_downtime_ms",
              "max_throttle_pct",
              "dirty_mb_s",
              "hot_gib",
              "ips",
              "cold_move_reason",
              "packed",
              "compress",
              "needs",
              "spread_by",
              "not_before",
              "not_after",
              "soft_spread_group",
              "uuid",
              "store",
              "disk_gib",
              "disk_write_mb_s",
              "on_disk",
              "packed_rest",
              "dedicated",
              "state"));
  static final CsvTable TRAFFIC = new CsvTable(List.of("from", "to", "mbps"), List.of());

  private static final Splitter WORDS =
      Splitter.on(CharMatcher.whitespace().or(CharMatcher.anyOf(",;|"))).omitEmptyStrings();

  /** For a file read only to list its problems, because site.yaml has some. */
  private static final Limits STAND_IN = Limits.usual(1);

  private SiteReader() {}

  /** Reads a site folder whose warnings have been shown before, or do not matter. */
  public static Site read(Path folder) throws IOException {
    return read(folder, _ -> {});
  }

  /**
   * Reads a site folder.
   *
   * @param warnings hears of what was skipped
   * @throws BadInput with every problem, each with its file and line
   */
  public static Site read(Path folder, Consumer<String> warnings) throws IOException {
    if (!Files.isDirectory(folder)) {
      throw new BadInput(
          folder + ": not a site, which is a folder with site.yaml, hosts.csv and vms.csv");
    }
    var problems = new Problems();
    var places = new FilePositions();
    var check = new SiteCheck(problems, places);
    Optional<SiteSettings> settings =
        SiteSettings.read(folder.resolve("site.yaml"), problems, places);
    settings.ifPresent(check::settings);
    Limits defaults = problems.isEmpty() ? settings.orElseThrow().limits() : STAND_IN;

    var hosts =
        rows(
            HOSTS, folder.resolve("hosts.csv"), problems, places.hosts, row -> host(row, defaults));
    hosts.ifPresent(check::hosts);
    var apps = Spellings.toMerge();
    Set<String> askCompression = new HashSet<>();
    var vms =
        rows(
            VMS,
            folder.resolve("vms.csv"),
            problems,
            places.vms,
            row -> {
              Vm vm = vm(row, defaults, apps);
              if (vm.compression().allowed() && !row.text("compress").isEmpty()) {
                askCompression.add(vm.name());
              }
              return vm;
            });
    vms = vms.map(SiteReader::spreadAlike);
    vms.ifPresent(all -> check.vms(all, hosts.isPresent()));
    if (settings.isPresent() && vms.isPresent()) {
      check.stores(settings.get().stores(), settings.get().evacuation(), vms.get());
    }
    List<Flow> traffic = flows(folder.resolve("traffic.csv"), problems, places);
    check.traffic(traffic, false);

    problems.throwIfAny();
    problems.noteIgnoredColumns(warnings);
    SiteSettings read = settings.orElseThrow();
    UnmatchedNames.note(read, hosts.orElseThrow(), vms.orElseThrow(), warnings);
    var site =
        new Site(
            read.links(),
            read.limits(),
            read.evacuation(),
            hosts.orElseThrow(),
            vms.orElseThrow(),
            betweenVms(ofListedVms(traffic, vms.orElseThrow(), places.traffic, warnings)),
            read.stores(),
            read.paths());
    return read.namesCompression() ? site : compressingOnly(askCompression, site);
  }

  /** When the sound site in this folder was exported from a cluster, or 0 if it was not. */
  public static long exportedEpochMs(Path folder) throws IOException {
    return SiteSettings.read(folder.resolve("site.yaml"), new Problems(), new FilePositions())
        .map(SiteSettings::exportedEpochMs)
        .orElse(0L);
  }

  /**
   * Compression can halve a night, but is off unless the files ask for it, since sizes can give
   * away a guest's secrets. It is for guests that take no input from whoever sees those sizes. See
   * journal/bugs/compression-leaks-through-sizes.md.
   */
  private static Site compressingOnly(Set<String> asked, Site site) {
    if (asked.isEmpty()) {
      return site;
    }
    return site.withLimits(site.limits().withCompression(true))
        .withVms(
            site.vms().stream()
                .map(vm -> vm.withCompression(vm.compression().allowing(asked.contains(vm.name()))))
                .toList());
  }

  /** One member that is spread by rack makes its whole group so. */
  private static List<Vm> spreadAlike(List<Vm> vms) {
    Set<String> byRack =
        vms.stream()
            .filter(vm -> vm.rules().spreadByRack() && !vm.spreadGroup().isEmpty())
            .map(Vm::spreadGroup)
            .collect(Collectors.toSet());
    return vms.stream()
        .map(vm ->
            byRack.contains(vm.spreadGroup())
                ? vm.withRules(
                    vm.rules()
                        .withPlacement(vm.rules().needs(), true, vm.rules().softSpreadGroup()))
                : vm)
        .toList();
  }

  /** Traffic is measured before the night, and VMs are deleted meanwhile. */
  private static List<Flow> ofListedVms(
      List<Flow> traffic, List<Vm> vms, List<Place> places, Consumer<String> warnings) {
    Set<String> names = vms.stream().map(Vm::name).collect(Collectors.toSet());
    Predicate<Flow> listed = flow -> names.contains(flow.from()) && names.contains(flow.to());
    List<Flow> kept = traffic.stream().filter(listed).toList();
    if (kept.size() < traffic.size()) {
      int first = Iterables.indexOf(traffic, flow -> !listed.test(flow));
      Flow flow = traffic.get(first);
      warnings.accept(
          "%s: warning: %s is not in vms.csv. Rows that name such VMs are skipped: %,d of %,d."
              .formatted(
                  places.get(first),
                  Problems.quote(names.contains(flow.from()) ? flow.to() : flow.from()),
                  traffic.size() - kept.size(),
                  traffic.size()));
    }
    return kept;
  }

  /** Reads another file in the format of {@code traffic.csv}, about the VMs of a sound site. */
  public static List<Flow> readTraffic(Path file, Site site, Problems problems) throws IOException {
    var places = new FilePositions();
    List<Flow> traffic = flows(file, problems, places);
    var check = new SiteCheck(problems, places);
    check.vms(site.vms(), false);
    check.traffic(traffic, true);
    return betweenVms(traffic);
  }

  /** Whether a file in the format of {@code traffic.csv} has any row, whichever VMs it names. */
  public static boolean hasTraffic(Path file) throws IOException {
    return !flows(file, new Problems(), new FilePositions()).isEmpty();
  }

  private static List<Flow> flows(Path file, Problems problems, FilePositions places)
      throws IOException {
    return Files.exists(file)
        ? rows(TRAFFIC, file, problems, places.traffic, SiteReader::flow).orElse(List.of())
        : List.of();
  }

  private static List<Flow> betweenVms(List<Flow> traffic) {
    return traffic.stream().filter(flow -> !flow.from().equals(flow.to())).toList();
  }

  private static <T> Optional<List<T>> rows(
      CsvTable table, Path file, Problems problems, List<Place> places, Function<Row, T> parser)
      throws IOException {
    List<T> items = new ArrayList<>();
    boolean read =
        table.read(
            file,
            problems,
            row -> {
              items.add(parser.apply(row));
              places.add(row.place());
            });
    return read ? Optional.of(List.copyOf(items)) : Optional.empty();
  }

  private static Host host(Row row, Limits defaults) {
    Double diskBytes = row.optional("disk_gib", GIB);
    return new Host(
        row.text("host"),
        row.text("hall"),
        row.text("rack"),
        Math.round(row.number("memory_gib") * overcommit(row) * GIB),
        row.number("cores"),
        row.number("migration_gbps") * GBPS,
        row.number("migration_cores", defaults.migrationCores()),
        words(row, "labels"),
        new HostDisks(
            diskBytes == null ? null : Math.round(diskBytes), row.optional("disk_mb_s", MB)),
        dedicated(row));
  }

  private static Dedicated dedicated(Row row) {
    return row.parsed("dedicated", Dedicated::parse, Dedicated.NONE);
  }

  private static double overcommit(Row row) {
    double ratio = row.number("memory_overcommit", 1);
    return row.parsed(
        "memory_overcommit",
        _ -> {
          if (ratio < 1 || ratio > MOST_OVERCOMMIT) {
            throw new BadInput(
                "must be a ratio from 1 to %d, such as 1.5".formatted(MOST_OVERCOMMIT));
          }
          return ratio;
        },
        1.0);
  }

  private static Vm vm(Row row, Limits defaults, Spellings apps) {
    long memoryBytes = Math.round(row.number("memory_gib") * GIB);
    Double downtimeMs = row.optional("max_downtime_ms", 1);
    Double throttlePct = row.optional("max_throttle_pct", 1);
    Double hotBytes = row.optional("hot_gib", GIB);
    return new Vm(
        row.text("vm"),
        row.text("host"),
        memoryBytes,
        row.number("vcpus"),
        apps.first(row.text("app")),
        row.text("affinity_group"),
        row.text("spread_group"),
        downtimeMs == null ? defaults.maxDowntimeS() : downtimeMs / 1000,
        throttlePct == null ? defaults.maxThrottle() : throttlePct / 100,
        row.optional("dirty_mb_s", MB),
        hotBytes == null ? null : Math.min(Math.round(hotBytes), Math.max(0, memoryBytes)),
        words(row, "ips"),
        row.text("cold_move_reason"),
        new CompressionPolicy(
            row.parsed("compress", SiteSettings::truth, true),
            row.optional("packed", 1),
            row.optional("on_disk", 1),
            row.optional("packed_rest", 1)),
        new VmRules(
                words(row, "needs"),
                row.parsed("spread_by", SiteReader::byRack, false),
                row.text("soft_spread_group"),
                moment(row, "not_before"),
                moment(row, "not_after"))
            .withDedicated(dedicated(row)),
        row.text("uuid").toLowerCase(Locale.ROOT),
        new VmDisks(
            row.text("store"),
            Math.round(row.number("disk_gib", 0) * GIB),
            row.optional("disk_write_mb_s", MB)),
        row.parsed("state", Power::parse, Power.ON));
  }

  private static List<String> words(Row row, String column) {
    return row.parsed(column, WORDS::splitToList, List.of());
  }

  private static boolean byRack(String text) {
    return switch (text.toLowerCase(Locale.ROOT)) {
      case "rack" -> true;
      case "host" -> false;
      default -> throw new BadInput(Problems.quote(text) + " is neither host nor rack");
    };
  }

  /** A date and time, a duration such as 1h30m, or seconds. */
  private static @Nullable Moment moment(Row row, String column) {
    String cell = row.text(column);
    if (cell.isEmpty()) {
      return null;
    }
    boolean date = cell.contains(":") || cell.indexOf('-') > 0;
    boolean duration = Character.isLetter(cell.charAt(cell.length() - 1));
    // 0200 is more likely two o'clock than 200 seconds, so it is refused as a date.
    if (date || cell.matches("0\\d{3}")) {
      return row.parsed(
              column, text -> Optional.of(Moment.at(Times.epochMs(text))), Optional.<Moment>empty())
          .orElse(null);
    }
    return Moment.after(duration ? row.parsed(column, Times::seconds, 0.0) : row.number(column));
  }

  private static Flow flow(Row row) {
    return new Flow(row.text("from"), row.text("to"), row.number("mbps") * MBPS);
  }
}
