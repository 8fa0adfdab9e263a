package waves.control.leader.storage;

import com.google.common.collect.MultimapBuilder;
import com.google.common.collect.SetMultimap;
import com.google.common.collect.Sets;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import waves.control.leader.storage.StorageUsers.Kind;
import waves.control.leader.storage.StorageUsers.Use;
import waves.control.ledger.DefinitionCensus;
import waves.control.ledger.Ledger;
import waves.control.ledger.ShutOffDefinitions;
import waves.control.ledger.inventory.SiteIndex;
import waves.control.ledger.rows.VmState;
import waves.control.proto.AgentState;
import waves.control.proto.Guest;
import waves.control.proto.Listing;

/**
 * Looks up the shut-off definitions that stay on their hosts by the storage that they name. Unlike
 * a stray, such a definition outlasts its host's power, so it counts while that host is off.
 */
final class StayingUsers {
  /** Hosts may share a name, so a definition is known by both. */
  record Definition(String host, String vm) {
    String words() {
      return "%s (shut off on %s)".formatted(vm, host);
    }
  }

  /** What was indexed for one host. */
  private record Indexed(List<Guest> logged, List<Guest> listed, Map<String, Set<Use>> uses) {}

  private static final Indexed NOTHING = new Indexed(List.of(), List.of(), Map.of());

  private final Ledger ledger;

  /** By host, those of its last listing, which the log may lack or have no room for. */
  private final Map<String, List<Guest>> listed = new HashMap<>();

  /** By host and name, all the definitions that its last listing described. */
  private final Map<String, Map<String, Guest>> described = new HashMap<>();

  private final Map<String, Indexed> indexed = new HashMap<>();
  private final Map<String, Definition> byWords = new HashMap<>();
  private final SetMultimap<Use, String> users = MultimapBuilder.hashKeys().treeSetValues().build();
  private @Nullable SiteIndex files;

  StayingUsers(Ledger ledger) {
    this.ledger = ledger;
  }

  void listed(String host, Listing listing) {
    List<Guest> staying = new DefinitionCensus(ledger).staying(host, listing);
    listed.compute(host, (_, _) -> staying.isEmpty() ? null : staying);
    described.put(host, ShutOffDefinitions.described(listing.getShutOffGuestsList()));
  }

  /** The definition as its host last described it to this leader, unless that host is off. */
  @Nullable Guest latest(Definition definition) {
    return ledger.agent(definition.host()).getOff()
        ? null
        : described.getOrDefault(definition.host(), Map.of()).get(definition.vm());
  }

  /** Call it before any look-up. It reads only the hosts that have or had such a definition. */
  void followLedger() {
    boolean newFiles = !ledger.fleet().files().equals(files);
    files = ledger.fleet().files();
    Set<String> hosts = new HashSet<>(Sets.union(listed.keySet(), indexed.keySet()));
    ledger.agentsWithShutOffVms().forEach(agent -> hosts.add(agent.getHost()));
    for (String host : hosts) {
      AgentState agent = ledger.agent(host);
      List<Guest> fresh = agent.getOff() ? List.of() : listed.getOrDefault(host, List.of());
      Indexed old = indexed.getOrDefault(host, NOTHING);
      if (newFiles || !old.listed.equals(fresh) || !old.logged.equals(agent.getStayingList())) {
        index(host, old, agent.getStayingList(), fresh);
      }
    }
  }

  private void index(String host, Indexed old, List<Guest> logged, List<Guest> fresh) {
    old.uses.forEach((words, uses) -> {
      uses.forEach(use -> users.remove(use, words));
      byWords.remove(words);
    });
    Map<String, Set<Use>> next = new HashMap<>();
    for (Guest guest : Stream.concat(logged.stream(), fresh.stream()).toList()) {
      var definition = new Definition(host, guest.getVm());
      byWords.put(definition.words(), definition);
      next.computeIfAbsent(definition.words(), _ -> new HashSet<>()).addAll(uses(guest));
    }
    next.forEach((words, uses) -> uses.forEach(use -> users.put(use, words)));
    indexed.compute(host, (_, _) -> next.isEmpty() ? null : new Indexed(logged, fresh, next));
  }

  private Set<Use> uses(Guest guest) {
    VmState row = ledger.fleet().find(guest.getVm());
    String declared = row == null ? "" : row.listed().store();
    Set<Use> uses =
        StorageUsers.uses(guest.getDiskServersList(), guest.getStorage().getFilesList(), declared);
    if (row != null && !row.vm().store().isEmpty()) {
      uses.add(new Use(Kind.STORE, row.vm().store()));
    }
    if (!guest.hasStorage()) {
      uses.add(new Use(Kind.UNDESCRIBED, ""));
    }
    return uses;
  }

  /** The definitions that have this use, each in its {@linkplain Definition#words words}. */
  Stream<String> of(Use use) {
    return users.get(use).stream();
  }

  Set<Use> uses() {
    return users.keySet();
  }

  @Nullable Definition find(String words) {
    return byWords.get(words);
  }
}
