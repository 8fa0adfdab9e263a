package waves.control.leader;

import static waves.site.Problems.quote;

import com.google.common.collect.Maps;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.function.DoubleConsumer;
import org.jspecify.annotations.Nullable;
import waves.control.SchedulerEffects;
import waves.control.ledger.Census;
import waves.control.ledger.Fleet;
import waves.control.ledger.Ledger;
import waves.control.proto.AgentState;
import waves.control.proto.Listing;
import waves.site.Host;
import waves.site.Shell;

/**
 * Has hypervisors list their guests afresh before a rack is called safe, and says what then remains
 * in doubt. A host that the inventory lacks could stand in any rack. A failover forgets all this,
 * but for which such hosts held a guest.
 */
final class RackCheck {
  /** The longest that a read waits for a listing. */
  static final double PATIENCE_S = 2;

  /** For a read that calls no rack safe, and so takes each host's last listing. */
  static final long ANY_LISTING = 0;

  /** A scheduler dials at least so many hosts that are off, and a read allows for that. */
  private static final double PROBES_PER_S = 2000;

  private record Round(long number, Set<String> awaited, double endS, DoubleConsumer then) {}

  private final Ledger ledger;
  private final AgentRegistry registry;
  private final PowerProbes probes;
  private final List<Round> rounds = new ArrayList<>();

  /** By host, a round that it has missed and has yet to answer. No read waits for it meanwhile. */
  private final Map<String, Long> missed = new HashMap<>();

  /** The hosts that the inventory lacks, and that held a guest when they were last heard. */
  private final SortedSet<String> occupiedOutsiders = new TreeSet<>();

  RackCheck(Ledger ledger, AgentRegistry registry, SchedulerEffects effects) {
    this.ledger = ledger;
    this.registry = registry;
    probes = new PowerProbes(ledger, effects);
  }

  /**
   * Asks every host that could keep a rack from being safe, and goes on when they have answered.
   */
  void ask(long number, DoubleConsumer then, double nowS) {
    Set<String> awaited = new LinkedHashSet<>();
    double endS = nowS + PATIENCE_S;
    if (ledger.hasInventory()) {
      List<String> hosts = new ArrayList<>();
      ledger.fleet().racksToEmpty().keySet().forEach(rack -> hosts.addAll(hostsIfVacant(rack)));
      if (!hosts.isEmpty()) {
        hosts.addAll(outsiders(true));
      }
      hosts.addAll(outsiders(false));
      hosts.addAll(drainedAndVacant());
      awaited.addAll(ask(hosts, number));
      awaited.removeAll(missed.keySet());
      Set<String> probed = probes.probe(hosts, number, awaited::removeAll);
      awaited.addAll(probed);
      endS += probed.size() / PROBES_PER_S;
    }
    rounds.add(new Round(number, awaited, endS, then));
    tick(nowS);
  }

  /** Asks for one rack's listings, and waits for none. */
  void ask(String rack, long number) {
    ask(hostsIfVacant(rack), number);
    ask(outsiders(false), number);
    var _ = probes.probe(hostsIfVacant(rack), number, _ -> {});
    var _ = probes.probe(outsiders(true), number, _ -> {});
  }

  /** Returns those that can answer. */
  private List<String> ask(Collection<String> hosts, long number) {
    List<String> asked = hosts.stream().filter(registry::reachable).toList();
    asked.forEach(host -> registry.askToList(host, number));
    return asked.stream().filter(host -> registry.session(host).hypervisorAnswers()).toList();
  }

  /** Follows a host's listing, or the loss of its connection. */
  void changed(String host, double nowS) {
    Session session = registry.session(host);
    missed.computeIfPresent(host, (_, number) -> session.hasListed(number) ? null : number);
    for (Round round : rounds) {
      if (!session.connected || session.hasListed(round.number())) {
        round.awaited().remove(host);
      }
    }
    tick(nowS);
  }

  void tick(double nowS) {
    List<Round> over =
        rounds.stream().filter(one -> one.awaited().isEmpty() || nowS >= one.endS()).toList();
    rounds.removeAll(over);
    for (Round round : over) {
      round.awaited().forEach(host -> missed.putIfAbsent(host, round.number()));
      round.then().accept(nowS);
    }
  }

  /** By host, why a rack that the log has empty may not be, if only that round's listings count. */
  Map<String, String> doubts(long number) {
    Map<String, String> byRack = rackDoubts(number);
    Map<String, String> doubts = new HashMap<>();
    if (!byRack.isEmpty() || number != ANY_LISTING) {
      for (String rack : ledger.fleet().racksToEmpty().keySet()) {
        for (String host : hostsIfVacant(rack)) {
          if (byRack.get(rack) instanceof String doubt) {
            doubts.put(host, doubt);
          } else if (!isAccountedFor(host, number)) {
            doubts.put(host, unaccounted(host));
          }
        }
      }
    }
    for (String host : drainedAndVacant()) {
      if (!isAccountedFor(host, number)) {
        doubts.putIfAbsent(host, unaccounted(host));
      }
    }
    return doubts;
  }

  private String unaccounted(String host) {
    return probes.hasPower(host)
        ? "%s was declared off, but its address answers; start its agent, or if another machine answers, run `%s --anyway`"
            .formatted(host, Shell.option("waves resolve --host-off", host))
        : host + " has yet to list its guests";
  }

  /** The hosts that a drain has out, and on which the log has no VM. */
  private List<String> drainedAndVacant() {
    Fleet fleet = ledger.fleet();
    return ledger.controls().emptied().stream()
        .filter(host -> fleet.findHost(host) != null && fleet.residents(host).isEmpty())
        .toList();
  }

  /** Whether all that could stand in the rack have listed their guests for that round. */
  boolean hasListed(String rack, long number) {
    return !rackDoubts(number).containsKey(rack)
        && hostsIfVacant(rack).stream().allMatch(host -> isAccountedFor(host, number));
  }

  /**
   * By rack, why a host that the inventory lacks, or an untraced disk, keeps it from being safe. A
   * silent host that files have dropped counts in the rack that they last gave it, and any other in
   * every rack.
   */
  Map<String, String> rackDoubts(long number) {
    Fleet fleet = ledger.fleet();
    Set<String> racks = fleet.racksToEmpty().keySet();
    if (doubtOfEveryRack(number) instanceof String doubt) {
      return Maps.toMap(racks, _ -> doubt);
    } else if (registry.dependents.doubt() instanceof String untraced) {
      return Maps.toMap(racks, _ -> untraced);
    }
    Map<String, String> doubts = new HashMap<>();
    for (String host : outsiders(false)) {
      if (!registry.isConnected(host)) {
        String doubt =
            "host %s does not answer, and may stand in this rack; start its agent, or say that it is off with `%s`"
                .formatted(quote(host), Shell.option("waves resolve --host-off", host));
        possibleRacks(host).forEach(rack -> doubts.putIfAbsent(rack, doubt));
      }
    }
    if (number != ANY_LISTING) {
      for (String host : outsiders(true)) {
        if (!isAccountedFor(host, number)) {
          possibleRacks(host).forEach(rack -> doubts.putIfAbsent(rack, unaccounted(host)));
        }
      }
    }
    return doubts;
  }

  private Set<String> possibleRacks(String outsider) {
    AgentState agent = ledger.agent(outsider);
    if (!ledger.fleet().mayStandInHall(agent)) {
      return Set.of();
    }
    return agent.getLastRack().isEmpty()
        ? ledger.fleet().racksToEmpty().keySet()
        : Set.of(agent.getLastRack());
  }

  private @Nullable String doubtOfEveryRack(long number) {
    List<String> outsiders = outsiders(false);
    occupiedOutsiders.retainAll(outsiders);
    String unheard = null;
    for (String host : outsiders) {
      Listing listing = registry.currentListing(host);
      if (listing == null ? ledger.agent(host).getOccupiedOutsider() : Census.holdsGuest(listing)) {
        occupiedOutsiders.add(host);
      } else if (listing != null && isAccountedFor(host, number)) {
        occupiedOutsiders.remove(host);
      } else if (registry.isConnected(host) || registry.awaits(host)) {
        unheard = host;
      }
    }
    String host = occupiedOutsiders.isEmpty() ? unheard : occupiedOutsiders.first();
    return host == null
        ? null
        : "host %s %s guests, and may stand in this rack; add it to hosts.csv, and survey"
            .formatted(quote(host), occupiedOutsiders.isEmpty() ? "has yet to list its" : "holds");
  }

  /** The word that a host is off counts for nothing while its agent or its address answers. */
  private boolean isAccountedFor(String host, long number) {
    return number == ANY_LISTING
        || (probes.isOff(host, number) && !registry.isConnected(host))
        || (registry.find(host) instanceof Session session && session.hasListed(number));
  }

  /** None if the log has a VM in the rack, which no listing could then make safe. */
  private List<String> hostsIfVacant(String rack) {
    Fleet fleet = ledger.fleet();
    List<Host> hosts = fleet.racksToEmpty().get(rack);
    return hosts.stream().allMatch(host -> fleet.residents(host.name()).isEmpty())
        ? hosts.stream().map(Host::name).toList()
        : List.of();
  }

  /** The hosts that the inventory lacks, and that were or were not declared off. */
  private List<String> outsiders(boolean off) {
    return ledger.outsiders().stream()
        .filter(agent -> agent.getOff() == off)
        .map(AgentState::getHost)
        .toList();
  }
}
