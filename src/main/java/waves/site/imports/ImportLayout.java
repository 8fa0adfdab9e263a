package waves.site.imports;

import java.io.IOException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import waves.site.CsvTable;
import waves.site.Problems;
import waves.site.Wildcards;
import waves.site.imports.Export.Machine;

/**
 * What no export knows, and the operator adds.
 *
 * @param from picks the hosts to empty, by their own name or that of what they are within
 * @param to picks the destinations from the other hosts
 * @param racks by host
 */
public record ImportLayout(
    List<String> from,
    List<String> to,
    List<Double> linkBytesPerS,
    double hostBytesPerS,
    double rackUplinkBytesPerS,
    double withinS,
    Map<String, String> racks) {

  public static Map<String, String> readRacks(Path file, Consumer<String> notes)
      throws IOException {
    var problems = new Problems();
    Map<String, String> racks = new HashMap<>();
    new CsvTable(List.of("host", "rack"), List.of())
        .read(
            file,
            problems,
            row -> {
              if (racks.put(row.text("host"), row.text("rack")) != null) {
                problems.add(
                    row.place(), "host " + Problems.quote(row.text("host")) + " is listed twice");
              }
            });
    problems.throwIfAny();
    problems.noteIgnoredColumns(notes);
    return racks;
  }

  /** The hosts that a name picks, where a star stands for any text. */
  static Predicate<Machine> picks(String name) {
    String regex = Wildcards.regex(name);
    Predicate<String> matches = Pattern.compile(regex, Pattern.CASE_INSENSITIVE).asMatchPredicate();
    return host -> matches.test(host.name()) || host.within().stream().anyMatch(matches);
  }
}
