package waves.world;

import static java.util.stream.Collectors.toSet;
import static waves.site.Units.GIB;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.apache.commons.text.StringTokenizer;
import org.apache.commons.text.matcher.StringMatcherFactory;
import waves.site.CsvTable;
import waves.site.Host;
import waves.site.Problems;
import waves.site.Row;
import waves.site.Site;
import waves.site.Vm;

/**
 * What tenants and the operator do during the night: {@code churn.csv} and {@code commands.csv}, in
 * time order.
 */
public record Script(List<Churn> churn, List<Line> commands) {
  public static final Script NONE = new Script(List.of(), List.of());

  private static final CsvTable CHURN =
      new CsvTable(List.of("at_s", "action", "vm"), List.of("host", "memory_gib", "vcpus"));
  private static final CsvTable COMMANDS = new CsvTable(List.of("at_s", "command"), List.of());
  private static final double MOST = 1e9;

  /** What a tenant does to a VM. */
  public enum Act {
    CREATE,
    DELETE,
    /** Starts it where it is shut off. */
    START,
    /** Shuts it off, and leaves it defined. */
    STOP
  }

  /** One act of a tenant. Only one that creates a VM has a host and a size. */
  public record Churn(double atS, Act act, String vm, String host, long memoryBytes, double vcpus) {
    public Churn(double atS, String vm, String host, long memoryBytes, double vcpus) {
      this(atS, Act.CREATE, vm, host, memoryBytes, vcpus);
    }

    public Churn(double atS, Act act, String vm) {
      this(atS, act, vm, "", 0, 0);
    }

    public static Churn delete(double atS, String vm) {
      return new Churn(atS, Act.DELETE, vm);
    }

    public boolean creates() {
      return act == Act.CREATE;
    }
  }

  /** A command of the operator's, without the word {@code waves}. */
  public record Line(double atS, String text) {
    /** Its words. Quotes keep spaces within one. */
    public List<String> words() {
      StringMatcherFactory matchers = StringMatcherFactory.INSTANCE;
      return new StringTokenizer(text, matchers.splitMatcher(), matchers.quoteMatcher())
          .getTokenList();
    }
  }

  public Script {
    churn = churn.stream().sorted(Comparator.comparingDouble(Churn::atS)).toList();
    commands = commands.stream().sorted(Comparator.comparingDouble(Line::atS)).toList();
  }

  /** The time of the last command, or 0. */
  public double lastS() {
    return commands.isEmpty() ? 0 : commands.getLast().atS;
  }

  Script shrink(int factor) {
    return new Script(
        churn.stream()
            .map(one ->
                new Churn(
                    one.atS / factor,
                    one.act,
                    one.vm,
                    one.host,
                    Math.ceilDiv(one.memoryBytes, factor),
                    one.vcpus))
            .toList(),
        commands.stream().map(line -> new Line(line.atS / factor, line.text)).toList());
  }

  static Script read(Path lab, Site site, Problems problems) throws IOException {
    List<Line> commands = new ArrayList<>();
    if (Files.exists(lab.resolve("commands.csv"))) {
      COMMANDS.read(
          lab.resolve("commands.csv"),
          problems,
          row -> commands.add(new Line(atS(row, problems), row.text("command"))));
    }
    Path file = lab.resolve("churn.csv");
    return new Script(Files.exists(file) ? readChurn(file, site, problems) : List.of(), commands);
  }

  private static List<Churn> readChurn(Path file, Site site, Problems problems) throws IOException {
    Set<String> hosts = site.hosts().stream().map(Host::name).collect(toSet());
    Map<Problems.Place, Churn> rows = new LinkedHashMap<>();
    CHURN.read(
        file,
        problems,
        row -> {
          switch (row.text("action")) {
            case "delete" ->
                rows.put(row.place(), Churn.delete(atS(row, problems), row.text("vm")));
            case "start" ->
                rows.put(row.place(), new Churn(atS(row, problems), Act.START, row.text("vm")));
            case "stop" ->
                rows.put(row.place(), new Churn(atS(row, problems), Act.STOP, row.text("vm")));
            case "create" -> {
              if (hosts.contains(row.text("host"))) {
                rows.put(row.place(), created(row, problems));
              } else {
                problems.unknown(row.place(), "host", row.text("host"), hosts);
              }
            }
            default ->
                problems.unknown(
                    row.place(),
                    "action",
                    row.text("action"),
                    List.of("create", "delete", "start", "stop"));
          }
        });
    Set<String> vms = new HashSet<>(site.vms().stream().map(Vm::name).toList());
    rows.entrySet().stream()
        .sorted(Comparator.comparingDouble(row -> row.getValue().atS))
        .forEach(row -> {
          String vm = row.getValue().vm;
          if (row.getValue().creates() && (vm.isEmpty() || !vms.add(vm))) {
            problems.add(row.getKey(), "a new VM needs a name that no other has had");
          } else if (!vms.contains(vm)) {
            problems.unknown(row.getKey(), "vm", vm, vms);
          }
        });
    return List.copyOf(rows.values());
  }

  private static Churn created(Row row, Problems problems) {
    double memoryGib = row.number("memory_gib", 1);
    double vcpus = row.number("vcpus", 1);
    if (memoryGib < 0.001 || memoryGib > MOST || vcpus <= 0 || vcpus > MOST) {
      problems.add(
          row.place(), "memory_gib must be from 0.001, and vcpus above 0, up to 1000000000");
    }
    return new Churn(
        atS(row, problems), row.text("vm"), row.text("host"), Math.round(memoryGib * GIB), vcpus);
  }

  private static double atS(Row row, Problems problems) {
    double atS = row.number("at_s");
    if (atS < 0 || atS > MOST) {
      problems.add(row.place(), "at_s must be from 0 to 1000000000");
    }
    return atS;
  }

  void write(Path lab) throws IOException {
    Files.deleteIfExists(lab.resolve("churn.csv"));
    Files.deleteIfExists(lab.resolve("commands.csv"));
    if (!churn.isEmpty()) {
      CHURN.write(
          lab.resolve("churn.csv"),
          churn,
          one ->
              one.creates()
                  ? List.of(one.atS, "create", one.vm, one.host, one.memoryBytes / GIB, one.vcpus)
                  : List.of(one.atS, Fault.word(one.act), one.vm, "", "", ""));
    }
    if (!commands.isEmpty()) {
      COMMANDS.write(lab.resolve("commands.csv"), commands, line -> List.of(line.atS, line.text));
    }
  }
}
