package waves.site.imports;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;
import java.util.zip.ZipEntry;
import java.util.zip.ZipException;
import java.util.zip.ZipFile;
import org.dhatim.fastexcel.reader.ExcelReaderException;
import org.dhatim.fastexcel.reader.ReadableWorkbook;
import org.dhatim.fastexcel.reader.Sheet;
import waves.site.BadInput;
import waves.site.CsvTable;
import waves.site.Problems;
import waves.site.Problems.Place;
import waves.site.Row;
import waves.site.Units;
import waves.site.imports.Export.Guest;
import waves.site.imports.Export.Machine;

/** Reads the vHost and vInfo sheets of an RVTools workbook. Their memory is in MiB. */
public final class RvTools {
  private static final CsvTable HOSTS =
      new CsvTable(
          List.of("host", "cores", "memory"),
          List.of(
              "cluster",
              "datacenter",
              "in_maintenance_mode",
              "in_quarantine_mode",
              "vsan_fault_domain_name",
              "current_evc",
              "max_evc"));
  private static final CsvTable VMS =
      new CsvTable(
          List.of("vm", "powerstate", "cpus", "memory", "host"),
          List.of(
              "vm_id",
              "vm_uuid",
              "template",
              "connection_state",
              "cluster",
              "datacenter",
              "vapp",
              "folder",
              "primary_ip_address",
              "cluster_rule_s",
              "cluster_rule_name_s",
              "min_required_evc_mode_key",
              "vi_sdk_server"));

  /** The internal names that are more than the sheet's name and the heading. */
  private static final Map<String, String> INTERNAL =
      Map.ofEntries(
          Map.entry("vinfovmname", "vm"),
          Map.entry("vinfoobjectid", "vm_id"),
          Map.entry("vinfouuid", "vm_uuid"),
          Map.entry("vinfoconnectionstate", "connection_state"),
          Map.entry("vinfoprimaryipaddress", "primary_ip_address"),
          Map.entry("vinfoclusterrule", "cluster_rule_s"),
          Map.entry("vinfoclusterrulename", "cluster_rule_name_s"),
          Map.entry("vinfominrequiredevcmodekey", "min_required_evc_mode_key"),
          Map.entry("vinfovisdkserver", "vi_sdk_server"),
          Map.entry("vhostcurrentevc", "current_evc"),
          Map.entry("vhostmaxevc", "max_evc"),
          Map.entry("vhostname", "host"),
          Map.entry("vhostnumcpucores", "cores"),
          Map.entry("vhostmemorysize", "memory"),
          Map.entry("vhostinmaintenancemode", "in_maintenance_mode"),
          Map.entry("vhostinquarantinemode", "in_quarantine_mode"),
          Map.entry("vhostvsanfaultdomainname", "vsan_fault_domain_name"));

  private static final String NAMESAKES = "";
  private static final long MOST_UNPACKED_BYTES = 2L << 30;

  private final Path file;
  private final Problems problems = Problems.keepingAll();

  /** Only its VMs show that vCenter has lost touch with a host. */
  private final Set<String> disconnected = new HashSet<>();

  /** The two sheets may write a host's name in different letter case. */
  private final Map<String, String> listedHosts = new TreeMap<>(String.CASE_INSENSITIVE_ORDER);

  private RvTools(Path file) {
    this.file = file;
  }

  /**
   * What the operator says about the commas in the column of rule names.
   *
   * @param inNames the cluster rules whose names contain a comma
   * @param othersSeparate every other comma separates two rules
   */
  public record Commas(List<String> inNames, boolean othersSeparate) {}

  public static Export read(Path file, Commas commas) throws IOException {
    try {
      return new RvTools(file).export(commas);
    } catch (ZipException | ExcelReaderException e) {
      throw new BadInput(file + ": is not an .xlsx workbook: " + e.getMessage(), e);
    }
  }

  private Export export(Commas commas) throws IOException {
    CsvTable.readable(file, CsvTable.MOST_BYTES, problems);
    problems.throwIfAny();
    try (var zip = new ZipFile(file.toFile())) {
      if (zip.stream().mapToDouble(ZipEntry::getSize).sum() > MOST_UNPACKED_BYTES) {
        throw new BadInput(file + ": unpacks to more than the limit of 2 GiB");
      }
    }
    try (var workbook = new ReadableWorkbook(file.toFile())) {
      List<Row> vmRows = sheet(workbook, "vInfo", VMS);
      List<Row> hostRows = sheet(workbook, "vHost", HOSTS);
      hostRows.forEach(
          row -> listedHosts.merge(row.text("host"), row.text("host"), (_, _) -> NAMESAKES));
      var rules = new ClusterRules(vmRows, commas, problems);
      List<Guest> vms = vmRows.stream().map(row -> vm(row, rules.of(row))).toList();
      rules.requireUnambiguous();
      return new Export(hostRows.stream().map(this::host).toList(), vms, problems);
    }
  }

  /** Rows with nothing in the first column are padding. A merged workbook may repeat its header. */
  private List<Row> sheet(ReadableWorkbook workbook, String name, CsvTable table)
      throws IOException {
    Sheet sheet =
        workbook
            .getSheets()
            .filter(each -> CsvTable.key(each.getName()).equals(CsvTable.key(name)))
            .findFirst()
            .orElseThrow(() -> new BadInput(file + ": has no sheet " + name));
    String where = file + ":" + name;
    List<Row> items = new ArrayList<>();
    try (Stream<org.dhatim.fastexcel.reader.Row> stream = sheet.openStream()) {
      Iterator<org.dhatim.fastexcel.reader.Row> lines = stream.limit(CsvTable.MOST_ROWS).iterator();
      var rows = table.under(headings(lines, table, name), where, problems);
      lines.forEachRemaining(line -> {
        Row row = rows.apply(new Place(where, line.getRowNum()), cells(line));
        if (!row.text(table.required().getFirst()).isEmpty() && !isHeader(row, table, name)) {
          items.add(row);
        }
      });
    }
    return items;
  }

  private static boolean isHeader(Row row, CsvTable table, String sheet) {
    return table.required().stream()
        .allMatch(column -> shown(row.text(column), sheet).equals(column));
  }

  /** The first row that names the table's first column. People put titles above it. */
  private static List<String> headings(
      Iterator<org.dhatim.fastexcel.reader.Row> lines, CsvTable table, String sheet) {
    for (int above = 0; above <= CsvTable.MOST_TITLE_ROWS && lines.hasNext(); above++) {
      List<String> keys = cells(lines.next()).stream().map(cell -> shown(cell, sheet)).toList();
      if (keys.contains(table.required().getFirst())) {
        return withoutCustomTwins(keys);
      }
    }
    return List.of();
  }

  /**
   * Blanks each custom attribute or tag that is named like another column. In vInfo they stand
   * between Annotation and Datacenter. In vHost they come after Host, Datacenter and Cluster.
   */
  private static List<String> withoutCustomTwins(List<String> keys) {
    List<String> leading = List.of("host", "datacenter", "cluster");
    int from = keys.indexOf("annotation") + 1;
    int to =
        from == 0
            ? 0
            : Collections.lastIndexOfSubList(keys, List.of("datacenter", "cluster", "host"));
    boolean vHost = Collections.indexOfSubList(keys, leading) == 0;
    List<String> kept = new ArrayList<>(keys);
    for (int i = 0; i < keys.size(); i++) {
      String key = keys.get(i);
      boolean custom = vHost ? i >= leading.size() && leading.contains(key) : i >= from && i < to;
      if (custom && Collections.frequency(keys, key) > 1) {
        kept.set(i, "");
      }
    }
    return kept;
  }

  /** RVTools can also export its internal column names, such as vInfoVMName for VM. */
  private static String shown(String heading, String sheet) {
    String key = CsvTable.key(heading);
    String rest = key.startsWith(CsvTable.key(sheet)) ? key.substring(sheet.length()) : "";
    return rest.isEmpty() ? key : INTERNAL.getOrDefault(key, rest);
  }

  private static List<String> cells(org.dhatim.fastexcel.reader.Row line) {
    return line.stream().map(cell -> cell == null ? "" : cell.getText()).toList();
  }

  private Machine host(Row row) {
    return new Machine(
        row.place(),
        row.text("host"),
        within(row),
        row.text("vsan_fault_domain_name"),
        Math.round(row.whole("memory") * Units.MIB),
        row.whole("cores"),
        !isTrue(row, "in_maintenance_mode")
            && !isTrue(row, "in_quarantine_mode")
            && !disconnected.contains(row.text("host")),
        EvcModes.offered(row.text(row.text("current_evc").isEmpty() ? "max_evc" : "current_evc")));
  }

  private Guest vm(Row row, ClusterRules.OfVm rules) {
    String listed = listedHosts.getOrDefault(row.text("host"), NAMESAKES);
    String host = listed.equals(NAMESAKES) ? row.text("host") : listed;
    String state = CsvTable.key(row.text("powerstate"));
    if (!List.of("poweredon", "poweredoff", "suspended").contains(state)) {
      problems.add(row.place(), "unknown Powerstate " + Problems.quote(row.text("powerstate")));
    }
    if (row.text("connection_state").equalsIgnoreCase("disconnected")) {
      disconnected.add(host);
    }
    boolean live = state.equals("poweredon") && !isTrue(row, "template");
    boolean sized = live && !row.text("host").isEmpty();
    String ip = row.text("primary_ip_address");
    return new Guest(
        row.place(),
        row.text("vm"),
        row.text("vm_id").isEmpty() ? row.text("vm_uuid") : row.text("vm_id"),
        host,
        within(row),
        live,
        sized ? Math.round(row.whole("memory") * Units.MIB) : 0,
        sized ? row.whole("cpus") : 0,
        row.text("vapp").isEmpty() ? row.text("folder") : row.text("vapp"),
        rules.together(),
        rules.apart(),
        ip.isEmpty() ? List.of() : List.of(ip),
        "",
        List.of(),
        EvcModes.needed(row.text("min_required_evc_mode_key")),
        "");
  }

  private static List<String> within(Row row) {
    return List.of(row.text("cluster"), row.text("datacenter"));
  }

  private boolean isTrue(Row row, String column) {
    String text = row.text(column);
    return switch (CsvTable.key(text)) {
      case "true", "yes", "1" -> true;
      case "false", "no", "0", "" -> false;
      default -> {
        problems.add(row.place(), column + " is " + Problems.quote(text) + ", not True or False");
        yield false;
      }
    };
  }
}
