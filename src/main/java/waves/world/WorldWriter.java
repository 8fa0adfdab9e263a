package waves.world;

import static waves.site.Units.GBPS;
import static waves.site.Units.GIB;
import static waves.site.Units.MB;

import com.google.common.collect.Maps;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.Collectors;
import waves.site.CsvTable;
import waves.site.SiteWriter;
import waves.site.Vm;
import waves.world.Steps.Change;

/** Writes a site folder with its {@code lab/}, as {@link WorldReader} reads it. */
public final class WorldWriter {
  private WorldWriter() {}

  public static void write(World world, Path folder) throws IOException {
    SiteWriter.write(world.site(), folder);
    writeLab(world, folder.resolve("lab"));
  }

  public static void writeLab(World world, Path lab) throws IOException {
    Files.createDirectories(lab);
    write(
        WorldReader.GUESTS,
        lab.resolve("guests.csv"),
        world.guests(),
        load ->
            List.of(load.dirtyBytesPerS() / MB, load.hotBytes() / GIB, load.tailBytesPerS() / MB));
    write(
        WorldReader.LINKS,
        lab.resolve("links.csv"),
        world.links(),
        load -> List.of(load.bytesPerS() / GBPS, load.tenantBytesPerS() / GBPS));
    Set<String> listed = world.site().vms().stream().map(Vm::name).collect(Collectors.toSet());
    var memories = new TreeMap<>(Maps.filterKeys(world.memories(), listed::contains));
    if (memories.isEmpty()) {
      Files.deleteIfExists(lab.resolve("memory.csv"));
    } else {
      write(
          WorldReader.MEMORY,
          lab.resolve("memory.csv"),
          memories,
          memory ->
              List.of(
                  memory.packed(),
                  memory.coreBytesPerS() / MB,
                  memory.onDisk().share(),
                  memory.onDisk().packedRest()));
    }
    var disks = new TreeMap<>(Maps.filterKeys(world.disks(), listed::contains));
    if (disks.isEmpty()) {
      Files.deleteIfExists(lab.resolve("disks.csv"));
    } else {
      WorldReader.DISKS.write(
          lab.resolve("disks.csv"),
          disks.entrySet(),
          row -> {
            GuestLoad writes = row.getValue().writes();
            return List.of(
                row.getKey(),
                writes.dirtyBytesPerS() / MB,
                writes.hotBytes() / GIB,
                writes.tailBytesPerS() / MB,
                row.getValue().packed());
          });
    }
    if (world.traffic().equals(world.site().traffic())) {
      Files.deleteIfExists(lab.resolve("traffic.csv"));
    } else {
      SiteWriter.writeTraffic(world.traffic(), lab.resolve("traffic.csv"));
    }
    if (world.counterRefreshS().isEmpty()) {
      Files.deleteIfExists(lab.resolve("counters.csv"));
    } else {
      WorldReader.COUNTERS.write(
          lab.resolve("counters.csv"),
          List.copyOf(new TreeMap<>(world.counterRefreshS()).entrySet()),
          row -> List.of(row.getKey(), row.getValue()));
    }
    if (world.defects().equals(Defects.NONE)) {
      Files.deleteIfExists(lab.resolve("defects.csv"));
    } else {
      world.defects().write(lab.resolve("defects.csv"));
    }
    world.script().write(lab);
    if (world.faults().isEmpty()) {
      Files.deleteIfExists(lab.resolve("faults.csv"));
    } else {
      FaultFile.write(world.faults(), lab.resolve("faults.csv"));
    }
  }

  private static <T> void write(
      CsvTable table, Path file, Map<String, Steps<T>> all, Function<T, List<Double>> figures)
      throws IOException {
    List<List<Object>> rows = new ArrayList<>();
    all.forEach((name, steps) -> {
      List<Change<T>> changes = new ArrayList<>(steps.changes());
      if (changes.isEmpty() || changes.getFirst().atS() > 0) {
        changes.addFirst(new Change<>(0, steps.initial()));
      }
      for (Change<T> change : changes) {
        List<Object> row = new ArrayList<>(List.of(name));
        row.addAll(figures.apply(change.value()));
        row.add(table.required().contains("at_s") ? 1 : row.size(), change.atS());
        rows.add(row);
      }
    });
    table.write(file, rows, row -> row);
  }
}
