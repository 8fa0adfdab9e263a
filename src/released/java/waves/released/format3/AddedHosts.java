package waves.released.format3;

import com.google.common.collect.Sets;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;
import waves.released.site.Host;

/** Cordons the hosts that later files add where they would otherwise get round a cordon. */
final class AddedHosts {
  private AddedHosts() {}

  /**
   * By new host, a cordoned one that the files drop from its rack.
   *
   * @param rackByHost the {@link Host#rackKey} of each host before these files
   */
  public static Map<String, String> perhapsRenamed(
      Map<String, String> rackByHost, Set<String> cordoned, List<Host> files) {
    Set<String> dropped = new TreeSet<>(Sets.intersection(cordoned, rackByHost.keySet()));
    files.forEach(host -> dropped.remove(host.name()));
    Map<String, String> droppedByRack = new HashMap<>();
    dropped.forEach(host -> droppedByRack.put(rackByHost.get(host), host));
    Map<String, String> renamed = new TreeMap<>();
    for (Host host : files) {
      if (!rackByHost.containsKey(host.name())
          && droppedByRack.get(host.rackKey()) instanceof String before) {
        renamed.put(host.name(), before);
      }
    }
    return renamed;
  }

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
    if (!cordoned.isEmpty()) {
      Map<String, String> rackByHost = new HashMap<>();
      old.site().hosts().forEach(host -> rackByHost.put(host.name(), host.rackKey()));
      perhapsRenamed(rackByHost, cordoned, next.site().hosts())
          .forEach((host, dropped) ->
              reasons.put(host, "it may be the cordoned %s under a new name".formatted(dropped)));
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
