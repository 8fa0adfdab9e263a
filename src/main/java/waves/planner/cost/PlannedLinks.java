package waves.planner.cost;

import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import waves.planner.links.LinkRates;
import waves.planner.links.LinkState;
import waves.planner.links.Topology;
import waves.site.HallPair;
import waves.site.Hop;
import waves.site.Link;
import waves.site.LinkPath;
import waves.site.Site;
import waves.site.Vm;

/** The links as a plan takes them. One that was not measured is up and has no tenants. */
public final class PlannedLinks {
  /** What is left of the room after streams' allowances and hand-overs. */
  private static final double USABLE_SHARE = 0.9945;

  /** A hand-over idles a rate while an answer crosses, and a report and a grant may too. */
  private static final double HAND_OVER_ROUND_TRIPS = 2;

  /** Where chatter leaves no room, a night is played on at this share of the links. */
  private static final double CHOKED_SHARE = 0.02;

  /**
   * One direction of a link, with its budget as it is set.
   *
   * @param roundTripS of the longest path over it
   */
  public record Member(
      Link link, LinkState state, double share, double setBudget, double roundTripS) {
    public double capacity() {
      return state.capacityBytesPerS();
    }

    /** The most that migration may put on it at its present capacity. */
    public double budget() {
      return new LinkState(capacity(), 0).roomBytesPerS(link, share, setBudget, 0);
    }

    /** What tenants leave of it. */
    public double spare() {
      return capacity() - state.tenantBytesPerS();
    }

    double room(double chatterBytesPerS) {
      return state.roomBytesPerS(link, share, setBudget, chatterBytesPerS);
    }
  }

  private final Backlog backlog;
  private final Map<Hop, LinkState> states;
  private final Topology topology;
  private final List<Member> members = new ArrayList<>();
  private final double moveS;
  private final LinkRates capacity;
  private final LinkRates room;
  private final LinkRates usable;
  private final LinkRates rated;

  public PlannedLinks(Backlog backlog, Map<Hop, LinkState> states) {
    this(
        backlog,
        states,
        backlog.site().vms().stream().mapToDouble(Vm::memoryBytes).average().orElse(1)
            / backlog.site().limits().streamBytesPerS());
  }

  private PlannedLinks(Backlog backlog, Map<Hop, LinkState> states, double moveS) {
    this.backlog = backlog;
    this.states = states;
    this.moveS = moveS;
    Site site = backlog.site();
    topology = new Topology(site);
    Map<Link, Double> roundTripsS = new HashMap<>();
    for (LinkPath path : site.allPaths()) {
      double roundTripS = backlog.roundTripS(path.halls());
      path.links().forEach(link -> roundTripsS.merge(link, roundTripS, Math::max));
    }
    for (Hop hop : topology.hops()) {
      Link link = hop.link();
      members.add(
          new Member(
              link,
              states.getOrDefault(hop, new LinkState(link.bytesPerS(), 0)),
              site.limits().migrationShare(),
              backlog.controls().budgetBytesPerS(site, link),
              roundTripsS.getOrDefault(link, 0.0)));
    }
    capacity = topology.rates(hop -> member(hop).capacity());
    room = room(Map.of());
    usable = usable(Map.of());
    rated = topology.rates(hop -> site.budgetBytesPerS(hop.link()));
  }

  /** The same links, for another thread. */
  public PlannedLinks copy() {
    return new PlannedLinks(backlog, states, moveS);
  }

  public Topology topology() {
    return topology;
  }

  public Member member(Hop hop) {
    return members.get(topology.number(hop));
  }

  /** Each link's part of this chatter. */
  public LinkRates spread(Map<HallPair, Double> chatter) {
    return capacity.spread(chatter);
  }

  public LinkRates room() {
    return room;
  }

  public LinkRates room(Map<HallPair, Double> chatter) {
    LinkRates loads = spread(chatter);
    return topology.ratesByNumber(hop -> members.get(hop).room(loads.of(hop)));
  }

  /** What streams can be leased of the room. */
  public LinkRates usable() {
    return usable;
  }

  LinkRates usable(Map<HallPair, Double> chatter) {
    LinkRates loads = spread(chatter);
    return topology.ratesByNumber(hop -> {
      Member link = members.get(hop);
      // A second's budget must also hold the bytes that are on their way as it begins.
      return USABLE_SHARE
          * moveS
          / (moveS + HAND_OVER_ROUND_TRIPS * link.roundTripS)
          * Math.min(link.room(loads.of(hop)), link.budget() / (1 + link.roundTripS));
    });
  }

  /** The same for a rehearsal of moves between these halls, which must come to an end. */
  public LinkRates rehearsed(Map<HallPair, Double> chatter, Collection<HallPair> pairs) {
    Set<Hop> shut = new HashSet<>();
    for (HallPair halls : pairs) {
      if (room.between(halls) <= 0) {
        shut.addAll(topology.hops(halls));
      }
    }
    LinkRates left = usable(chatter);
    return topology.ratesByNumber(hop ->
        usable.of(hop) <= 0 && shut.contains(topology.hops().get(hop))
            ? rated.of(hop)
            : Math.max(CHOKED_SHARE * usable.of(hop), left.of(hop)));
  }

  /** How much of the pair's usable rate this much chatter on its paths takes. */
  public double takenBy(HallPair halls, double chatterBytesPerS) {
    return chatterBytesPerS == 0
        ? 0
        : usable.between(halls) - usable(Map.of(halls, chatterBytesPerS)).between(halls);
  }

  /** The rate to plan for. An outage leaves no room, but the order must be ready for its end. */
  public double workingBytesPerS(HallPair halls) {
    return usable.between(halls) > 0 ? usable.between(halls) : Math.max(1, rated.between(halls));
  }
}
