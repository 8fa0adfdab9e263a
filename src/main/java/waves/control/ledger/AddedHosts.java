package waves.control.ledger;

import com.google.common.collect.Sets;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;
import waves.site.Host;

/** Cordons the hosts that later files add where they would otherwise get round a cordon. */
final class AddedHosts {
  private AddedHosts() {}

  /** Before the ledger takes the files. Returns what the operator should be told, or nothing. */
  static String cordon(Ledger ledger, Fleet next) {
    Fleet old = ledger.fleet();
    Set<String> cordoned = ledger.controls().cordoned();
    SortedMap<String, String> reasons = new TreeMap<>();
    if (Inbound.of(ledger).returning() != null
        && old.inventory().getFromHall().equals(next.inventory().getFromHall())) {
      // While a VM is asked back, a rack is safe only if all its hosts are cordoned.
      for (Host host : next.racksToEmpty().values()) {
        if (old.racksToEmpty().get(host.rack()).stream()
            .map(Host::name)
            .allMatch(cordoned::contains)) {
          reasons.put(host.name(), "a VM was asked back, and its rack may have been called safe");
        }
      }
    }
    Map<String, String> droppedByRack = new HashMap<>();
    for (String name : cordoned) {
      if (old.findHost(name) instanceof Host host && next.findHost(name) == null) {
        droppedByRack.put(host.rackKey(), name);
      }
    }
    for (Host host : droppedByRack.isEmpty() ? List.<Host>of() : next.site().hosts()) {
      if (old.findHost(host.name()) == null
          && droppedByRack.get(host.rackKey()) instanceof String dropped) {
        reasons.put(host.name(), "it may be the cordoned %s under a new name".formatted(dropped));
      }
    }
    reasons.keySet().removeAll(cordoned);
    if (reasons.isEmpty()) {
      return "";
    }
    Set<String> all = new TreeSet<>(Sets.union(cordoned, reasons.keySet()));
    ledger.changeSettings(settings -> settings.clearCordoned().addAllCordoned(all));
    return "the new host %s is cordoned, since %s%s; `waves cordon --undo` opens it"
        .formatted(
            reasons.firstKey(),
            reasons.firstEntry().getValue(),
            reasons.size() == 1 ? "" : ", and so are %,d more".formatted(reasons.size() - 1));
  }
}
