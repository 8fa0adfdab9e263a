package waves.control.leader.poweroff;

import static waves.site.Problems.quote;

import com.google.common.collect.Collections2;
import com.google.common.collect.Lists;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.function.DoubleConsumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import waves.control.SchedulerEffects;
import waves.control.leader.agents.AgentRegistry;
import waves.control.leader.leases.Session;
import waves.control.leader.storage.Finding;
import waves.control.ledger.Fleet;
import waves.control.ledger.Ledger;
import waves.control.ledger.ListingCheck;
import waves.control.ledger.ShutOffVms;
import waves.control.ledger.inventory.HallRack;
import waves.control.proto.AgentState;
import waves.control.proto.Listing;
import waves.site.Host;
import waves.site.Shell;

/**
 * Has hypervisors list their guests afresh before a rack is called safe, and says what then remains
 * in doubt. A host that the inventory lacks could stand in any rack. A failover forgets all this,
 * but for which such hosts held a guest.
 */
public final class RackCheck {
  /** The longest that a read waits for a listing. */
  private static final double PATIENCE_S = 2;

  /** For a read that calls no rack safe, and so takes each host's last listing. */
  public static final long ANY_LISTING = 0;

  /** A scheduler dials at least so many hosts that are off, and a read allows for that. */
  private static final double PROBES_PER_S = 2000;

  /** The same where hosts with guests are asked too, whose listings take longer. */
  private static final double USERS_PATIENCE_S = 4;

  /** The registry asks so many hosts a second, so that listings do not hold the leader up. */
  private static final double LISTINGS_PER_S = 2000;

  private record Round(long number, Set<String> awaited, double endS, DoubleConsumer then) {}

  private final Ledger ledger;
  private final AgentRegistry registry;
  private final Function<Host, Finding> cloud;
  private final PowerProbes probes;
  private final List<Round> rounds = new ArrayList<>();

  /** By host, a round that it has missed and has yet to answer. No read waits for it meanwhile. */
  private final Map<String, Long> missed = new HashMap<>();

  /** The hosts that the inventory lacks, and that held a guest when they were last heard. */
  private final SortedSet<String> occupiedOutsiders = new TreeSet<>();

  public RackCheck(
      Ledger ledger,
      AgentRegistry registry,
      Function<Host, Finding> cloud,
      SchedulerEffects effects) {
    this.cloud = cloud;
    this.ledger = ledger;
    this.registry = registry;
    probes = new PowerProbes(ledger, effects);
  }

  /**
   * Asks every host that could keep a rack from being safe, and goes on when they have answered.
   *
   * @param withUsers also those whose guests may just have been given a disk from such a rack
   */
  public void ask(long number, boolean withUsers, DoubleConsumer then, double nowS) {
    Set<String> awaited = new LinkedHashSet<>();
    double endS = nowS + PATIENCE_S;
    if (ledger.hasInventory()) {
      List<String> hosts = new ArrayList<>();
      ledger.fleet().racksToPowerOff().forEach(rack -> hosts.addAll(hostsIfVacant(rack)));
      hosts.addAll(drainedAndVacant());
      if (!hosts.isEmpty()) {
        hosts.addAll(outsiders(true));
        if (withUsers) {
          hosts.addAll(storageUsers());
          endS = nowS + patienceS(true);
        }
      }
      hosts.addAll(outsiders(false));
      awaited.addAll(ask(hosts, number));
      awaited.removeAll(missed.keySet());
      Set<String> probed = probes.probe(hosts, number, awaited::removeAll);
      awaited.addAll(probed);
      endS += probed.size() / PROBES_PER_S;
    }
    rounds.add(new Round(number, awaited, endS, then));
    tick(nowS);
  }

  /** How long a round's listings may take to arrive. */
  double patienceS(boolean withUsers) {
    return withUsers
        ? USERS_PATIENCE_S + ledger.fleet().site().hosts().size() / LISTINGS_PER_S
        : PATIENCE_S;
  }

  /** Asks all {@link #storageUsers} for their listings, and waits for none. */
  void askUsers(long number) {
    List<String> users = storageUsers();
    ask(users, number);
    var _ = probes.probe(users, number, _ -> {});
  }

  /** Asks for one rack's listings, and waits for none. */
  void ask(HallRack rack, long number) {
    ask(hostsIfVacant(rack), number);
    ask(outsiders(false), number);
    var _ = probes.probe(hostsIfVacant(rack), number, _ -> {});
    var _ = probes.probe(outsiders(true), number, _ -> {});
  }

  /** Dials the hosts that were declared off, and that may stand in a hall that is being emptied. */
  void probe() {
    Fleet fleet = ledger.fleet();
    boolean anyHall = !fleet.racksToEmpty().isEmpty() || !fleet.hostDrains().wholeHalls().isEmpty();
    var _ =
        probes.probe(
            Collections2.filter(
                ledger.controls().off(),
                name ->
                    fleet.findHost(name) instanceof Host host
                        ? fleet.isToPowerOff(host.hall())
                        : anyHall),
            registry.nextRequest(),
            _ -> {});
  }

  /** Returns those that can answer. */
  private List<String> ask(Collection<String> hosts, long number) {
    List<String> asked = hosts.stream().filter(registry::reachable).toList();
    asked.forEach(host -> registry.askToList(host, number));
    return asked.stream().filter(host -> registry.session(host).hypervisorAnswers()).toList();
  }

  /** Follows a host's listing, or the loss of its connection. */
  public void changed(String host, double nowS) {
    Session session = registry.session(host);
    missed.computeIfPresent(host, (_, number) -> session.hasListed(number) ? null : number);
    for (Round round : rounds) {
      if (!session.connected || session.hasListed(round.number())) {
        round.awaited().remove(host);
      }
    }
    tick(nowS);
  }

  public void tick(double nowS) {
    List<Round> over =
        rounds.stream().filter(one -> one.awaited().isEmpty() || nowS >= one.endS()).toList();
    rounds.removeAll(over);
    for (Round round : over) {
      round.awaited().forEach(host -> missed.putIfAbsent(host, round.number()));
      round.then().accept(nowS);
    }
  }

  /** All that is known now, if only that round's listings count. There must be an inventory. */
  public EvidenceRound witnesses(long number) {
    return new EvidenceRound(ledger, registry, this, cloud, number);
  }

  /**
   * Clear if the host has listed its guests for that round, or is off. The word that it is off
   * counts for nothing while its agent or its address answers.
   */
  Finding proof(String host, long number) {
    boolean proved =
        registry.find(host) instanceof Session session && session.connected
            ? session.hasListed(number) || (number == ANY_LISTING && session.listing != null)
            : probes.isOff(host, number);
    if (proved) {
      return Finding.CLEAR;
    }
    String word = Shell.option("waves resolve --host-off", host);
    if (probes.hasPower(host)) {
      return Finding.unknown(
          "%s was declared off, but its address answers; start its agent, or if another machine answers, run `%s --anyway`"
              .formatted(host, word));
    } else if (ledger.agent(host).getOff() && ledger.agent(host).getOffAddressLost()) {
      return Finding.unknown(
          "%s was declared off under a release that kept no address to dial; start its agent, or check its power and run `%s --anyway`"
              .formatted(host, word));
    }
    return Finding.unknown(host + " has yet to list its guests");
  }

  /**
   * The hosts whose guests could use a store or another host's disk server. That is every host that
   * has ever joined, unless there is no store and its hypervisor reports no storage.
   */
  public List<String> storageUsers() {
    boolean hasStores = !ledger.fleet().site().stores().isEmpty();
    return ledger.fleet().site().hosts().stream()
        .map(Host::name)
        .filter(host -> ledger.agent(host).getIncarnation() > 0)
        .filter(host ->
            hasStores
                || !(registry.find(host) instanceof Session session
                    && session.listing instanceof Listing listing
                    && listing.getAnswered()
                    && listing.getServesAtCount() == 0))
        .toList();
  }

  /** By each of those that has neither listed its guests for that round nor is off, that doubt. */
  Map<String, Finding> unheardUsers(long number) {
    Map<String, Finding> unheard = new LinkedHashMap<>();
    for (String host : storageUsers()) {
      Finding proof = proof(host, number);
      if (ledger.agent(host).getOff()) {
        unheard.put(host, proof);
      } else if (!proof.isClear() || !registry.session(host).hypervisorAnswers()) {
        unheard.put(
            host,
            Finding.unknown(
                "%s has not listed its guests, and one that was started there may use this storage; see that its agent and hypervisor answer, or say that it is off with `%s`"
                    .formatted(host, Shell.option("waves resolve --host-off", host))));
      }
    }
    unheard.values().removeIf(Finding::isClear);
    return unheard;
  }

  /** Whether storage seems to be unused, which only a new listing from every host can bear out. */
  public boolean needsUsers() {
    return ledger.hasInventory()
        && (!drainedAndVacant().isEmpty()
            || ledger.fleet().racksToPowerOff().stream().anyMatch(this::isVacant))
        && witnesses(ANY_LISTING).findsIdleStorage();
  }

  /** The hosts that a drain has out, and on which the log has no VM. */
  private List<String> drainedAndVacant() {
    Fleet fleet = ledger.fleet();
    return ledger.controls().emptied().stream()
        .filter(host -> fleet.residents(host).isEmpty())
        .toList();
  }

  /**
   * For each host, whether one that the inventory lacks keeps its rack from being safe. A silent
   * host that files have dropped counts in the rack that they last gave it, and any other in every
   * rack.
   */
  Function<Host, Finding> outsiders(long number) {
    if (doubtOfEveryRack(number) instanceof String doubt) {
      return _ -> Finding.unknown(doubt);
    }
    Map<AgentState, Finding> doubts = new LinkedHashMap<>();
    for (AgentState agent : ledger.outsiders()) {
      String host = agent.getHost();
      if (agent.getOff()) {
        doubts.put(agent, proof(host, number));
      } else if (!registry.isConnected(host)) {
        doubts.put(
            agent,
            Finding.unknown(
                "host %s does not answer, and may stand in this rack; start its agent, or say that it is off with `%s`"
                    .formatted(quote(host), Shell.option("waves resolve --host-off", host))));
      }
    }
    doubts.values().removeIf(Finding::isClear);
    Map<AgentState, Finding> shutOff = outsidersWithShutOffVms();
    return host ->
        firstBeside(host, doubts)
            .and(
                shutOff.isEmpty() || new ShutOffVms(ledger).rackLeavesAll(host)
                    ? Finding.CLEAR
                    : firstBeside(host, shutOff));
  }

  /**
   * For each host, those that the inventory lacks, that are off, and that may stand in its rack.
   */
  Function<Host, List<String>> offOutsiders() {
    List<AgentState> off = ledger.outsiders().stream().filter(AgentState::getOff).toList();
    return host ->
        off.stream().filter(one -> mayStandBeside(one, host)).map(AgentState::getHost).toList();
  }

  /** Unknown if a VM that was left on the host may have been used since. */
  Finding leftInDoubt(String host) {
    List<String> vms = new ShutOffVms(ledger).leftInDoubt(host, registry.currentListing(host));
    return vms.isEmpty()
        ? Finding.CLEAR
        : Finding.unknown(
            "%s%s may have been used since being left on %s; to give up what is there now, run `%s`, or end the decision with --undo"
                .formatted(
                    vms.getFirst(),
                    vms.size() > 1 ? " and %,d more".formatted(vms.size() - 1) : "",
                    host,
                    vms.size() > 1
                        ? Shell.option("waves leave --host", host)
                        : Shell.command("waves leave", vms.getFirst())));
  }

  private static Finding firstBeside(Host host, Map<AgentState, Finding> ofOutsiders) {
    return ofOutsiders.entrySet().stream()
        .filter(each -> mayStandBeside(each.getKey(), host))
        .map(Map.Entry::getValue)
        .findFirst()
        .orElse(Finding.CLEAR);
  }

  /** Files that drop a host do not give up the shut-off VMs that nobody has left there. */
  private Map<AgentState, Finding> outsidersWithShutOffVms() {
    Map<AgentState, Finding> found = new LinkedHashMap<>();
    for (AgentState agent : ledger.outsiders()) {
      String host = agent.getHost();
      List<String> vms = new ShutOffVms(ledger).notLeft(host, registry.currentListing(host));
      if (!vms.isEmpty()) {
        boolean isPlaced = !agent.getLastHall().isEmpty();
        found.put(
            agent,
            new Finding(
                isPlaced ? Finding.Kind.OCCUPIED : Finding.Kind.UNKNOWN,
                "host %s, which hosts.csv lacks, %s this rack, and holds the shut-off VM %s%s; add it to hosts.csv, or run `%s`"
                    .formatted(
                        quote(host),
                        isPlaced ? "last stood in" : "may stand in",
                        vms.getFirst(),
                        vms.size() > 1 ? " and others" : "",
                        Shell.option("waves leave --host", host))));
      } else if (leftInDoubt(host) instanceof Finding doubt && !doubt.isClear()) {
        found.put(agent, doubt);
      }
    }
    return found;
  }

  private static boolean mayStandBeside(AgentState outsider, Host host) {
    return outsider.getLastHall().isEmpty()
        || (outsider.getLastHall().equals(host.hall())
            && outsider.getLastRack().equals(host.rack()));
  }

  private @Nullable String doubtOfEveryRack(long number) {
    List<String> outsiders = outsiders(false);
    occupiedOutsiders.retainAll(outsiders);
    String unheard = null;
    for (String host : outsiders) {
      Listing listing = registry.currentListing(host);
      if (listing == null
          ? ledger.agent(host).getOccupiedOutsider()
          : ListingCheck.holdsGuest(listing)) {
        occupiedOutsiders.add(host);
      } else if (listing != null && proof(host, number).isClear()) {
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

  /** Whether the log has no VM in this rack. */
  boolean isVacant(HallRack rack) {
    Fleet fleet = ledger.fleet();
    return fleet.files().hostsOf(rack).stream()
        .allMatch(host -> fleet.residents(host.name()).isEmpty());
  }

  /** None if the log has a VM in the rack, which no listing could then make safe. */
  private List<String> hostsIfVacant(HallRack rack) {
    return isVacant(rack)
        ? Lists.transform(ledger.fleet().files().hostsOf(rack), Host::name)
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
