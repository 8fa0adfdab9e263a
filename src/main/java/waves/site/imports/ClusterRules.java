package waves.site.imports;

import com.google.common.base.Splitter;
import com.google.common.collect.HashMultimap;
import com.google.common.collect.SetMultimap;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import waves.site.BadInput;
import waves.site.CsvTable;
import waves.site.Problems;
import waves.site.Row;
import waves.site.Shell;

/**
 * The affinity rules in RVTools' vInfo sheet. A rule's name holds only within its cluster.
 *
 * <p>RVTools joins a VM's rule names with commas and quotes none, so {@code web, east} may be one
 * rule or two. Where the two readings would group VMs differently, the operator has to choose.
 */
final class ClusterRules {
  private static final Splitter LIST = Splitter.on(',').trimResults().omitEmptyStrings();

  /** The rules that keep a VM with others, and from others. */
  record OfVm(List<String> together, List<String> apart) {}

  private final Problems problems;

  /** Kept apart from the other problems, which only leave out a destination with a faulty row. */
  private final Problems ambiguities = new Problems();

  /** The vCenters and data centres that have a cluster of each name. */
  private final SetMultimap<String, String> placesByCluster = HashMultimap.create();

  /** The cells of rule names that hold each part, by its cluster and its name. */
  private final SetMultimap<List<String>, String> cellsByPart = HashMultimap.create();

  /** The operator has confirmed that any comma outside a given name separates two rules. */
  private final boolean commasSeparate;

  /** The ambiguous cells that have been reported, so that each is reported only once. */
  private final Set<String> reported = new HashSet<>();

  /** The parts of each name that the operator says has commas in it, the longest name first. */
  private final Map<List<String>, String> namesByParts = new LinkedHashMap<>();

  ClusterRules(List<Row> vms, RvTools.Commas commas, Problems problems) {
    this.problems = problems;
    commasSeparate = commas.othersSeparate();
    commas.inNames().stream()
        .sorted(Comparator.comparing(String::length).reversed())
        .forEach(name -> namesByParts.put(LIST.splitToList(name), name.strip()));
    Set<String> unusedNames = new LinkedHashSet<>(namesByParts.values());
    vms.forEach(row -> placesByCluster.put(row.text("cluster"), place(row)));
    for (Row row : vms) {
      List<String> names = names(row);
      names.forEach(name -> cellsByPart.put(key(row, name), row.text("cluster_rule_name_s")));
      names.forEach(unusedNames::remove);
    }
    if (!unusedNames.isEmpty()) {
      throw new BadInput(
          "No VM is under the rule " + Problems.quote(unusedNames.iterator().next()) + ".");
    }
  }

  /** A row's cell of names, cut at each comma that is not inside a name of the operator's. */
  private List<String> names(Row row) {
    List<String> parts = LIST.splitToList(row.text("cluster_rule_name_s"));
    List<String> names = new ArrayList<>();
    while (!parts.isEmpty()) {
      List<String> rest = parts;
      List<String> first =
          namesByParts.keySet().stream()
              .filter(known -> !known.isEmpty() && Collections.indexOfSubList(rest, known) == 0)
              .findFirst()
              .orElse(rest.subList(0, 1));
      names.add(namesByParts.getOrDefault(first, first.getFirst()));
      parts = rest.subList(first.size(), rest.size());
    }
    return names;
  }

  OfVm of(Row row) {
    List<String> kinds = LIST.splitToList(row.text("cluster_rule_s"));
    List<String> names = names(row);
    // With a kind for each name, the counts show that every comma separates two rules.
    if (kinds.size() == 1 && !commasSeparate) {
      String cell = row.text("cluster_rule_name_s");
      if (isAmbiguous(row, names)) {
        reportAmbiguous(row, cell);
      } else if (names.size() > 1 && Collections.disjoint(names, namesByParts.values())) {
        // No other cell has a part of this one, so both readings give the same group.
        names = List.of(cell);
      }
    }
    boolean oneKind = kinds.size() == 1 && !names.isEmpty();
    if (!oneKind && kinds.size() != names.size()) {
      problems.add(
          row.place(),
          "Cluster rule(s) and Cluster rule name(s) do not pair up; give each name that has a comma"
              + " with --rule");
    }
    String cluster = row.text("cluster");
    String within = placesByCluster.get(cluster).size() > 1 ? place(row) + cluster : cluster;
    var rules = new OfVm(new ArrayList<>(), new ArrayList<>());
    for (int i = 0; i < names.size() && (oneKind || i < kinds.size()); i++) {
      String kind = kinds.get(oneKind ? 0 : i);
      switch (CsvTable.key(kind)) {
        case "affinity" -> rules.together().add(within + "/" + names.get(i));
        case "anti_affinity" -> rules.apart().add(within + "/" + names.get(i));
        default -> problems.add(row.place(), "unknown cluster rule " + Problems.quote(kind));
      }
    }
    return rules;
  }

  /** Whether two neighboring parts could be one name, and another cell has one of them too. */
  private boolean isAmbiguous(Row row, List<String> names) {
    return IntStream.range(1, names.size())
        .mapToObj(i -> names.subList(i - 1, i + 1))
        .filter(pair -> Collections.disjoint(pair, namesByParts.values()))
        .flatMap(List::stream)
        .anyMatch(part -> cellsByPart.get(key(row, part)).size() > 1);
  }

  private void reportAmbiguous(Row row, String cell) {
    if (reported.add(cell)) {
      ambiguities.add(
          row.place(),
          "the rule names %s may be one rule or several. If it is one, add %s; if each comma separates two rules, add --split-rules"
              .formatted(Problems.quote(cell), Shell.command("--rule", cell)));
    }
  }

  /** Refuses the export if {@link #of} has met a cell that the operator has to settle. */
  void requireUnambiguous() {
    ambiguities.throwIfAny();
  }

  private static List<String> key(Row row, String part) {
    return List.of(place(row), row.text("cluster"), part);
  }

  private static String place(Row row) {
    return Stream.of(row.text("vi_sdk_server"), row.text("datacenter"))
        .filter(part -> !part.isEmpty())
        .map(part -> part + "/")
        .collect(Collectors.joining());
  }
}
