package waves.site.imports;

import com.google.common.base.Splitter;
import com.google.common.collect.HashMultimap;
import com.google.common.collect.SetMultimap;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import waves.site.Problems;
import waves.site.Row;
import waves.site.Table;

/** The affinity rules in RVTools' vInfo sheet. A rule's name holds only within its cluster. */
final class ClusterRules {
  private static final Splitter LIST = Splitter.on(',').trimResults().omitEmptyStrings();

  /** The rules that keep a VM with others, and from others. */
  record OfVm(List<String> together, List<String> apart) {}

  private final Problems problems;

  /** The vCenters and data centres that have a cluster of each name. */
  private final SetMultimap<String, String> placesByCluster = HashMultimap.create();

  /** The cells of rule names that hold each part, by its cluster and its name. */
  private final SetMultimap<List<String>, String> cellsByPart = HashMultimap.create();

  ClusterRules(List<Row> vms, Problems problems) {
    this.problems = problems;
    vms.forEach(row -> placesByCluster.put(row.text("cluster"), place(row)));
    for (Row row : vms) {
      String cell = row.text("cluster_rule_name_s");
      LIST.split(cell).forEach(part -> cellsByPart.put(key(row, part), cell));
    }
  }

  OfVm of(Row row) {
    List<String> kinds = LIST.splitToList(row.text("cluster_rule_s"));
    List<String> names = LIST.splitToList(row.text("cluster_rule_name_s"));
    // One kind before several names is one name with commas, unless another cell has a part of it.
    if (kinds.size() == 1
        && !names.isEmpty()
        && names.stream().allMatch(part -> cellsByPart.get(key(row, part)).size() == 1)) {
      names = List.of(row.text("cluster_rule_name_s"));
    }
    boolean oneKind = kinds.size() == 1 && !names.isEmpty();
    if (!oneKind && kinds.size() != names.size()) {
      problems.add(row.place(), "Cluster rule(s) and Cluster rule name(s) do not pair up");
    }
    String cluster = row.text("cluster");
    String within = placesByCluster.get(cluster).size() > 1 ? place(row) + cluster : cluster;
    var rules = new OfVm(new ArrayList<>(), new ArrayList<>());
    for (int i = 0; i < names.size() && (oneKind || i < kinds.size()); i++) {
      String kind = kinds.get(oneKind ? 0 : i);
      switch (Table.key(kind)) {
        case "affinity" -> rules.together().add(within + "/" + names.get(i));
        case "anti_affinity" -> rules.apart().add(within + "/" + names.get(i));
        default -> problems.add(row.place(), "unknown cluster rule " + Problems.quote(kind));
      }
    }
    return rules;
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
