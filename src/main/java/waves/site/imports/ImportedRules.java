package waves.site.imports;

import com.google.common.graph.GraphBuilder;
import com.google.common.graph.Graphs;
import com.google.common.graph.MutableGraph;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeSet;

/** A VM may be under several rules but in only one group, so rules that share a VM are merged. */
final class ImportedRules {
  private final Map<String, String> groupByRule = new HashMap<>();

  ImportedRules(List<List<String>> rulesOfEachVm) {
    MutableGraph<String> shared = GraphBuilder.undirected().allowsSelfLoops(true).build();
    rulesOfEachVm.forEach(rules -> rules.forEach(rule -> shared.putEdge(rules.getFirst(), rule)));
    for (String rule : new TreeSet<>(shared.nodes())) {
      if (!groupByRule.containsKey(rule)) {
        Graphs.reachableNodes(shared, rule).forEach(other -> groupByRule.put(other, rule));
      }
    }
  }

  /** The group of a VM under these rules, named after the first rule in it; or none. */
  String group(List<String> rules) {
    return rules.isEmpty() ? "" : groupByRule.getOrDefault(rules.getFirst(), "");
  }
}
