package waves.world;

import static waves.site.Units.GBPS;
import static waves.site.Units.GIB;
import static waves.site.Units.MB;

import com.google.common.collect.Maps;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.Function;
import waves.site.CsvTable;
import waves.site.Flow;
import waves.site.Link;
import waves.site.OnDisk;
import waves.site.Problems;
import waves.site.Row;
import waves.site.Site;
import waves.site.SiteReader;
import waves.site.Vm;
import waves.world.Steps.Change;

/** Reads a site folder with its {@code lab/}, of which any file may be missing. */
public final class WorldReader {
  static final CsvTable GUESTS =
      new CsvTable(List.of("vm", "at_s", "dirty_mb_s"), List.of("hot_gib", "tail_mb_s"));
  static final CsvTable MEMORY =
      new CsvTable(List.of("vm", "packed", "core_mb_s"), List.of("on_disk", "packed_rest", "at_s"));
  static final CsvTable DISKS =
      new CsvTable(List.of("vm", "write_mb_s", "hot_gib"), List.of("tail_mb_s", "packed"));
  static final CsvTable LINKS =
      new CsvTable(List.of("link", "at_s", "gbps", "tenant_gbps"), List.of());
  static final CsvTable COUNTERS = new CsvTable(List.of("link", "refresh_s"), List.of());

  private static final double LEAST_PACKED = 0.001;
  private static final double LEAST_REFRESH_S = 0.01;
  private static final double MOST_REFRESH_S = 3600;

  private final Problems problems = new Problems();

  private WorldReader() {}

  public static World read(Path folder) throws IOException {
    return read(folder, _ -> {});
  }

  /** The same, with {@link SiteReader}'s warnings. */
  public static World read(Path folder, Consumer<String> warnings) throws IOException {
    return new WorldReader().read(SiteReader.read(folder, warnings), folder.resolve("lab"));
  }

  private World read(Site site, Path lab) throws IOException {
    var guests =
        steps(
            GUESTS,
            lab.resolve("guests.csv"),
            Maps.uniqueIndex(site.vms(), Vm::name),
            GuestLoad::guessed,
            this::guestLoad);
    Map<String, Steps<GuestMemory>> memories =
        new HashMap<>(
            steps(
                MEMORY,
                lab.resolve("memory.csv"),
                Maps.uniqueIndex(site.vms(), Vm::name),
                _ -> GuestMemory.INCOMPRESSIBLE,
                (row, _) -> guestMemory(row)));
    memories.values().removeIf(steps -> steps.changes().isEmpty());
    memories.replaceAll((_, steps) -> steps.heldFromTheStart());
    var links =
        steps(
            LINKS,
            lab.resolve("links.csv"),
            Maps.uniqueIndex(site.links(), Link::name),
            link -> new LinkLoad(link.bytesPerS(), 0),
            (row, _) -> linkLoad(row));
    Map<String, DiskLoad> disks = disks(lab.resolve("disks.csv"), site);
    Path trafficFile = lab.resolve("traffic.csv");
    List<Flow> traffic =
        Files.exists(trafficFile)
            ? SiteReader.readTraffic(trafficFile, site, problems)
            : site.traffic();
    Path faultFile = lab.resolve("faults.csv");
    List<Fault> faults =
        Files.exists(faultFile) ? new FaultFile(site, problems).read(faultFile) : List.of();
    Map<String, Double> refreshS = counters(lab.resolve("counters.csv"), links.keySet());
    Path defectFile = lab.resolve("defects.csv");
    Defects defects =
        Files.exists(defectFile) ? Defects.read(defectFile, site, problems) : Defects.NONE;
    Script script = Script.read(lab, site, problems);
    problems.throwIfAny();
    return new World(
        site, guests, links, traffic, faults, refreshS, defects, memories, script, disks);
  }

  private Map<String, DiskLoad> disks(Path file, Site site) throws IOException {
    Map<String, DiskLoad> disks = new HashMap<>();
    steps(DISKS, file, Maps.uniqueIndex(site.vms(), Vm::name), DiskLoad::guessed, this::diskLoad)
        .forEach((vm, rows) -> rows.changes().forEach(row -> disks.put(vm, row.value())));
    return disks;
  }

  private DiskLoad diskLoad(Row row, Vm vm) {
    long hotBytes = Math.min(Math.round(amount(row, "hot_gib") * GIB), vm.disks().bytes());
    double tail = row.text("tail_mb_s").isEmpty() ? 0 : amount(row, "tail_mb_s");
    return new DiskLoad(
        new GuestLoad(amount(row, "write_mb_s") * MB, hotBytes, tail * MB),
        packed(row, row.number("packed", 1)));
  }

  private double packed(Row row, double packed) {
    if (packed < LEAST_PACKED || packed > 1) {
      problems.add(row.place(), "packed must be from 0.001 to 1");
    }
    return packed;
  }

  private Map<String, Double> counters(Path file, Set<String> links) throws IOException {
    Map<String, Double> refreshS = new HashMap<>();
    if (Files.exists(file)) {
      COUNTERS.read(
          file,
          problems,
          row -> {
            String link = row.text("link");
            double periodS = row.number("refresh_s");
            if (!links.contains(link)) {
              problems.unknown(row.place(), "link", link, links);
            } else if (periodS < LEAST_REFRESH_S || periodS > MOST_REFRESH_S) {
              problems.add(row.place(), "refresh_s must be from 0.01 to 3600");
            } else if (refreshS.put(link, periodS) != null) {
              problems.add(row.place(), "link " + link + " has a row already");
            }
          });
    }
    return refreshS;
  }

  /** Reads a table whose first column names an owner, and whose rows hold from {@code at_s}. */
  private <O, T> Map<String, Steps<T>> steps(
      CsvTable table,
      Path file,
      Map<String, O> owners,
      Function<O, T> initial,
      BiFunction<Row, O, T> parser)
      throws IOException {
    String column = table.required().getFirst();
    Map<String, List<Change<T>>> changes = new HashMap<>();
    if (Files.exists(file)) {
      table.read(
          file,
          problems,
          row -> {
            String name = row.text(column);
            O owner = owners.get(name);
            if (owner == null) {
              problems.unknown(row.place(), column, name, owners.keySet());
            } else {
              double atS =
                  table.required().contains("at_s") || !row.text("at_s").isEmpty()
                      ? row.number("at_s")
                      : 0;
              changes
                  .computeIfAbsent(name, _ -> new ArrayList<>())
                  .add(new Change<>(atS, parser.apply(row, owner)));
            }
          });
    }
    return Maps.transformEntries(
        owners,
        (name, owner) -> new Steps<>(initial.apply(owner), changes.getOrDefault(name, List.of())));
  }

  private GuestLoad guestLoad(Row row, Vm vm) {
    long hotBytes =
        row.text("hot_gib").isEmpty() ? vm.memoryBytes() : Math.round(amount(row, "hot_gib") * GIB);
    double tail = row.text("tail_mb_s").isEmpty() ? 0 : amount(row, "tail_mb_s");
    return new GuestLoad(
        amount(row, "dirty_mb_s") * MB, Math.min(hotBytes, vm.memoryBytes()), tail * MB);
  }

  private GuestMemory guestMemory(Row row) {
    double packed = packed(row, row.number("packed"));
    double coreMbS = row.number("core_mb_s");
    if (coreMbS < 1 || coreMbS > 1e6) {
      problems.add(row.place(), "core_mb_s must be from 1 to 1000000");
    }
    double onDisk = row.number("on_disk", 0);
    if (onDisk < 0 || onDisk > 1) {
      problems.add(row.place(), "on_disk must be from 0 to 1");
    }
    double rest = row.number("packed_rest", packed);
    if (rest != packed && (rest < LEAST_PACKED || rest > 1)) {
      problems.add(row.place(), "packed_rest must be from 0.001 to 1");
    }
    return new GuestMemory(packed, coreMbS * MB, new OnDisk(onDisk, rest));
  }

  private LinkLoad linkLoad(Row row) {
    return new LinkLoad(amount(row, "gbps") * GBPS, amount(row, "tenant_gbps") * GBPS);
  }

  private double amount(Row row, String column) {
    double value = row.number(column);
    if (value < 0 || value > 1e9) {
      problems.add(row.place(), column + " must be from 0 to 1000000000");
    }
    return value;
  }
}
