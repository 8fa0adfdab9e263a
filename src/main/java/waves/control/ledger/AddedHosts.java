package waves.control.ledger;

import static java.util.Objects.requireNonNullElse;
import static java.util.stream.Collectors.toSet;

import com.google.common.collect.Iterables;
import com.google.common.collect.Sets;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;
import waves.control.ledger.inventory.HallRack;
import waves.control.ledger.inventory.InventoryIntake.Difference;
import waves.control.ledger.inventory.SiteIndex;
import waves.control.ledger.rows.EvacuationScopes;
import waves.control.ledger.rows.NamedRequests;
import waves.control.proto.AgentState;
import waves.control.proto.Request;
import waves.site.Host;

/**
 * Cordons the hosts that later files add where they would otherwise get round a cordon, a drain or
 * a safe rack.
 */
final class AddedHosts {
  private AddedHosts() {}

  /**
   * By new host, a cordoned one that the files drop from its rack.
   *
   * @param rackByHost the {@link Host#rackKey} of each host before these files
   */
  private static Map<String, String> perhapsRenamed(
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

  /**
   * By new host, one of these that it may be under a new name. That one is gone from the same rack,
   * or from a rack that may have a new name too.
   */
  private static Map<String, String> successors(
      Ledger ledger, SiteIndex old, SiteIndex next, Collection<String> hosts) {
    Map<String, String> goneByRack = new TreeMap<>();
    for (String name : new TreeSet<>(hosts)) {
      if (next.findHost(name) == null) {
        AgentState agent = ledger.agent(name);
        goneByRack.put(
            requireNonNullElse(
                    old.findHost(name),
                    new Host(name, agent.getLastHall(), agent.getLastRack(), 0, 0, 0))
                .rackKey(),
            name);
      }
    }
    if (goneByRack.isEmpty()) {
      return Map.of();
    }
    Set<String> oldRacks = racks(old);
    String vanished = Iterables.getFirst(Sets.difference(goneByRack.keySet(), racks(next)), "");
    Map<String, String> successors = new TreeMap<>();
    for (Host host : next.site().hosts()) {
      String rack = host.rackKey();
      boolean known = oldRacks.contains(rack) || goneByRack.containsKey(rack);
      boolean newName =
          old.findHost(host.name()) == null && ledger.agent(host.name()).getLastHall().isEmpty();
      if (newName && goneByRack.get(known ? rack : vanished) instanceof String gone) {
        successors.put(host.name(), gone);
      }
    }
    return successors;
  }

  private static Set<String> racks(SiteIndex files) {
    return files.site().hosts().stream().map(Host::rackKey).collect(toSet());
  }

  /** Adds the hosts that would escape a drain which has them out, or let one into a safe rack. */
  private static void guardAgainstDrains(
      Ledger ledger, Difference change, Inbound inbound, Map<String, String> reasons) {
    SiteIndex old = change.old();
    SiteIndex next = change.next();
    EvacuationScopes scopes = ledger.fleet().scopes();
    Set<String> closed =
        new HashSet<>(Sets.union(ledger.controls().cordoned(), ledger.controls().emptied()));
    if (!inbound.filler().isEmpty() && !next.toHalls().contains(old.fromHall())) {
      closed.addAll(scopes.closedIn(List.of(old.fromHall()), old));
      for (Host host : next.hostsOf(old.fromHall())) {
        List<String> rack = old.racksToEmpty().get(host.rack()).stream().map(Host::name).toList();
        if (!rack.isEmpty()
            && closed.containsAll(rack)
            && !rack.contains(host.name())
            && !(change.keepsHalls() && scopes.closes(host))) {
          reasons.put(host.name(), inbound.filler() + ", and its rack may have been called safe");
        }
      }
    }
    boolean sought = inbound.returning() != null || !inbound.filler().isEmpty();
    closed.removeIf(host ->
        !(sought && old.isBeingEmptied(host)) && !ledger.controls().emptied().contains(host));
    successors(ledger, old, next, closed)
        .forEach((host, gone) ->
            reasons.putIfAbsent(
                host, "it may be %s, which takes no guests, under a new name".formatted(gone)));
  }

  /** Adds the hosts that join a drained hall's rack, and would take guests until their turn. */
  private static void guardDrainedHalls(
      Ledger ledger, Difference change, Map<String, String> reasons) {
    for (Request drain : ledger.fleet().hostDrains().open()) {
      if (NamedRequests.isEmptyingAHall(drain) && drain.getAtOnce() != 0) {
        Set<String> closed = Sets.union(ledger.controls().emptied(), ledger.controls().cordoned());
        for (Host host : change.next().hostsOf(drain.getSubject().getHall())) {
          List<Host> rack = change.old().hostsOf(HallRack.of(host));
          if (!closed.contains(host.name())
              && !rack.isEmpty()
              && rack.stream().allMatch(old -> closed.contains(old.name()))) {
            reasons.put(
                host.name(),
                "it waits for its turn in drain %s, and its rack may have been called safe"
                    .formatted(drain.getName()));
          }
        }
      }
    }
  }

  /** Before the ledger takes the files. Returns what the operator should be told, or nothing. */
  static String cordon(Ledger ledger, Difference change) {
    SiteIndex old = change.old();
    SiteIndex next = change.next();
    Set<String> cordoned = ledger.controls().cordoned();
    SortedMap<String, String> reasons = new TreeMap<>();
    Inbound inbound = Inbound.of(ledger);
    inbound
        .groupByHost()
        .forEach((host, group) -> {
          if (next.isBeingEmptied(host)
              && old.findHost(host) == null
              && !ledger.fleet().isSplit(group)) {
            reasons.put(
                host,
                "group %s may turn back, and its rack may have been called safe".formatted(group));
          }
        });
    if (inbound.returning() != null && old.fromHall().equals(next.fromHall())) {
      // While a VM is asked back, a rack is safe only if all its hosts are cordoned or drained.
      Set<String> closed = Sets.union(cordoned, ledger.controls().emptied());
      for (Host host : next.racksToEmpty().values()) {
        List<String> rack = old.racksToEmpty().get(host.rack()).stream().map(Host::name).toList();
        if (closed.containsAll(rack) && !rack.contains(host.name())) {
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
    guardAgainstDrains(ledger, change, inbound, reasons);
    guardDrainedHalls(ledger, change, reasons);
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
