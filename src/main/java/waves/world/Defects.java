package waves.world;

import com.google.common.collect.Maps;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import waves.site.CsvTable;
import waves.site.Host;
import waves.site.Problems;
import waves.site.Site;
import waves.site.Vm;

/**
 * What is wrong with guests and hosts from before the night, as {@code defects.csv} gives it.
 *
 * @param mendedAtS infinite for one that is never mended
 */
public record Defects(Map<Defect, Double> mendedAtS) {
  public static final Defects NONE = new Defects(Map.of());

  private static final CsvTable TABLE =
      new CsvTable(List.of("defect", "target"), List.of("until_s"));

  /** One way for moves to fail. */
  public enum Kind {
    /** A guest that its hypervisor refuses to send, and says so when asked. */
    UNMIGRATABLE("a device that is passed through cannot be migrated"),
    /** A guest whose state no destination can load, which shows only after its final copy. */
    MISMATCHED("the destination lacks one of the guest's devices"),
    /** A host on which no guest starts. */
    NO_START("the guest's disk cannot be opened"),
    /** A host that refuses to resume any guest, which shows only once that guest has stopped. */
    NO_RESUME("the guest's disk cannot be written"),
    /** A host on which no disk image can be copied, as when its disk is full or failing. */
    BAD_DISK("the disk image cannot be written: no space left on device"),
    /** A host whose virtual switch gives no flow samples. */
    NO_FLOW_SAMPLES(""),
    /** A guest that its owner has paused, and resumes when that is "mended". It can move. */
    PAUSED("");

    /** What the hypervisor says of it. */
    public final String words;

    Kind(String words) {
      this.words = words;
    }
  }

  /** One VM's or one host's. */
  public record Defect(Kind kind, String target) {}

  public boolean has(Kind kind, String target, double atS) {
    return mendedAtS.get(new Defect(kind, target)) instanceof Double untilS && atS < untilS;
  }

  /** When a guest's owner resumes it: 0 if it is not paused, and infinity if never. */
  public double pausedUntilS(String vm) {
    return mendedAtS.getOrDefault(new Defect(Kind.PAUSED, vm), 0.0);
  }

  /** The same, and no host of the site ever gives flow samples. */
  public Defects withNoFlowSamples(Site site) {
    Map<Defect, Double> all = new LinkedHashMap<>(mendedAtS);
    for (Host host : site.hosts()) {
      all.put(new Defect(Kind.NO_FLOW_SAMPLES, host.name()), Double.POSITIVE_INFINITY);
    }
    return new Defects(all);
  }

  /** Whether any is mended after this time. */
  public boolean mendsAfter(double atS) {
    return mendedAtS.values().stream().anyMatch(untilS -> untilS > atS && Double.isFinite(untilS));
  }

  Defects shrink(int factor) {
    return new Defects(Maps.transformValues(mendedAtS, untilS -> untilS / factor));
  }

  static Defects read(Path file, Site site, Problems problems) throws IOException {
    Map<Defect, Double> found = new LinkedHashMap<>();
    List<String> hosts = site.hosts().stream().map(Host::name).toList();
    List<String> vms = site.vms().stream().map(Vm::name).toList();
    TABLE.read(
        file,
        problems,
        row -> {
          String word = row.text("defect");
          String target = row.text("target");
          Optional<Kind> kind =
              Arrays.stream(Kind.values()).filter(one -> Fault.word(one).equals(word)).findAny();
          if (kind.isEmpty()) {
            problems.unknown(
                row.place(),
                "defect",
                word,
                Arrays.stream(Kind.values()).map(Fault::word).toList());
            return;
          }
          boolean ofHost =
              !Set.of(Kind.UNMIGRATABLE, Kind.MISMATCHED, Kind.PAUSED).contains(kind.get());
          if (!(ofHost ? hosts : vms).contains(target)) {
            problems.unknown(row.place(), ofHost ? "host" : "vm", target, ofHost ? hosts : vms);
          }
          found.put(
              new Defect(kind.get(), target), row.number("until_s", Double.POSITIVE_INFINITY));
        });
    return new Defects(found);
  }

  void write(Path file) throws IOException {
    TABLE.write(
        file,
        List.copyOf(mendedAtS.entrySet()),
        row ->
            List.of(
                Fault.word(row.getKey().kind()),
                row.getKey().target(),
                Double.isFinite(row.getValue()) ? row.getValue() : ""));
  }
}
