package waves.site.imports;

import java.util.List;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import waves.site.Problems;
import waves.site.Row;
import waves.site.Units;

/**
 * An OpenStack flavor.
 *
 * @param hostDevice the property that ties its servers to a host's hardware, or empty
 * @param problems what is wrong with its record, which matters only to its servers
 */
record Flavor(
    String id,
    String name,
    long memoryBytes,
    double vcpus,
    boolean hasScratchDisk,
    String hostDevice,
    String properties,
    List<String> problems) {

  /** Passed-through devices, virtual GPUs, accelerators, persistent and encrypted memory. */
  private static final Pattern HOST_DEVICE =
      Pattern.compile(
          "pci_passthrough:alias|accel:device_profile|hw:pmem"
              + "|resources[\\w-]*:(?:VGPU|PGPU|FPGA|MEM_ENCRYPTION_CONTEXT)(?='?='?[1-9])"
              + "|hw:mem_encryption(?='?='?(?i:true|yes|on|1))");

  /** Reads rows that report their bad cells to these problems. */
  static List<Flavor> all(List<Row> rows, Problems problems) {
    rows.forEach(row -> of(row, List.of()));
    var byPlace = problems.byPlace();
    return rows.stream()
        .map(row ->
            of(
                row,
                byPlace.get(row.place()).stream()
                    .map(text -> "its flavor at " + row.place() + ": " + text)
                    .toList()))
        .toList();
  }

  private static Flavor of(Row row, List<String> problems) {
    return new Flavor(
        row.text("id"),
        row.text("name"),
        Math.round(row.whole("ram") * Units.MIB),
        row.whole("vcpus"),
        row.number("ephemeral", 0) > 0 || row.number("swap", 0) > 0,
        HOST_DEVICE
            .matcher(row.text("properties"))
            .results()
            .map(MatchResult::group)
            .findFirst()
            .orElse(""),
        row.text("properties"),
        problems);
  }
}
