package waves.control.ledger.inventory;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;
import waves.site.Site;
import waves.site.SiteChange;

/**
 * What new files change, as an operator reads it. A cluster's first files change nothing.
 *
 * @param rules every rule that changes
 * @param facts a line for each kind of change that is no rule, with how many VMs it touches
 */
public record FilesChanges(List<SiteChange> rules, List<String> facts) {
  private static final int MOST_RULES_SHOWN = 20;

  static FilesChanges between(SiteIndex old, SiteIndex next, List<String> vms, List<String> hosts) {
    if (old.equals(SiteIndex.NONE) || old.equals(next)) {
      return new FilesChanges(List.of(), List.of());
    }
    Site was = old.site();
    Site now = next.site();
    List<SiteChange> rules = new ArrayList<>(SiteChange.ofSettings(was, now).toList());
    for (String host : hosts) {
      SiteChange.ofHost(host, old.findHost(host), was.limits(), next.findHost(host), now.limits())
          .forEach(rules::add);
    }
    Map<String, Integer> counts = new TreeMap<>();
    for (String vm : vms) {
      SiteChange.ofVm(vm, old.row(vm), was.limits(), next.row(vm), now.limits())
          .forEach(change -> {
            if (change.isRule()) {
              rules.add(change);
            } else {
              counts.merge(kind(change), 1, Integer::sum);
            }
          });
    }
    List<String> facts = new ArrayList<>();
    counts.forEach((kind, count) ->
        facts.add("vms.csv: %s %,d VM%s".formatted(kind, count, count == 1 ? "" : "s")));
    if (!was.traffic().equals(now.traffic())) {
      facts.add("traffic.csv changes");
    }
    return new FilesChanges(rules, facts);
  }

  private static String kind(SiteChange change) {
    if (!change.field().isEmpty()) {
      return "changes the " + change.field() + " of";
    }
    return change.after().isEmpty() ? "drops" : "adds";
  }

  /** The first rules one by one, and the rest by their number. */
  public List<String> lines() {
    int more = rules.size() - MOST_RULES_SHOWN;
    return Stream.of(
            rules.stream().limit(MOST_RULES_SHOWN).map(SiteChange::words),
            Stream.ofNullable(more > 0 ? "%,d more rules change".formatted(more) : null),
            facts.stream())
        .flatMap(lines -> lines)
        .toList();
  }
}
