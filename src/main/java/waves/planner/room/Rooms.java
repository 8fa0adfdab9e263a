package waves.planner.room;

import com.google.common.collect.Maps;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import waves.planner.api.ClusterView;
import waves.planner.api.Outlook.LinkOutlook;
import waves.planner.links.LinkRates;
import waves.planner.links.LinkReading;
import waves.planner.links.LinkState;
import waves.planner.links.Topology;
import waves.planner.room.TwoWayLink.Way;
import waves.site.HallPair;
import waves.site.Hop;
import waves.site.Link;
import waves.site.Shell;
import waves.site.Site;

/**
 * The room on each link, in each direction. A new leader starts from the last counters in the log.
 */
public final class Rooms {
  private final ClusterView cluster;
  private Map<String, TwoWayLink> links = new LinkedHashMap<>();

  /** Those that later files have dropped too, since the next files may bring them back. */
  private final Map<String, TwoWayLink> known = new HashMap<>();

  private Topology topology;

  private long revision = -1;
  private double askedAtS = Double.NEGATIVE_INFINITY;

  public Rooms(ClusterView cluster) {
    this.cluster = cluster;
    topology = new Topology(cluster.inventory());
  }

  /** By name, as the inventory has them now. */
  private Map<String, TwoWayLink> links() {
    if (revision != cluster.revision()) {
      revision = cluster.revision();
      Site site = cluster.outbound();
      Map<String, TwoWayLink> next = new LinkedHashMap<>();
      for (Link link : site.links()) {
        TwoWayLink both = known.get(link.name());
        Hop out = site.outward(link);
        both =
            both != null
                ? new TwoWayLink(out, both.out(), both.in())
                : new TwoWayLink(out, open(link, false), open(link, true));
        double budget = cluster.controls().budgetBytesPerS(site, link);
        both.out().configure(link, site.limits().migrationShare(), budget);
        both.in().configure(link, site.limits().migrationShare(), budget);
        next.put(link.name(), both);
      }
      links = next;
      known.putAll(next);
      topology = new Topology(site);
    }
    return links;
  }

  private LinkRoom open(Link link, boolean inward) {
    var others = new OtherTraffic((fromS, toS) -> cluster.outageS(link.name(), fromS, toS));
    return new LinkRoom(link, inward, cluster.loggedState(link.name(), inward), others);
  }

  public Topology topology() {
    links();
    return topology;
  }

  private Way way(Hop hop) {
    return Objects.requireNonNull(links().get(hop.link().name())).way(hop);
  }

  /** Those of the {@link Topology#bottlenecks} between the halls. */
  private List<LinkRoom> counters(HallPair halls) {
    Topology now = topology();
    return now.bottlenecks(halls).stream().map(hop -> way(hop).counters()).toList();
  }

  public void counted(LinkReading reading, double nowS) {
    TwoWayLink both = links().get(reading.link());
    if (both != null && Double.isFinite(reading.capacityBytesPerS() + reading.totalBytesPerS())) {
      LinkRoom link = reading.inward() ? both.in() : both.out();
      link.counted(reading, nowS);
      link.follow(
          cluster.carriedBytes(reading.inward() ? both.outward().reversed() : both.outward()),
          nowS);
    }
  }

  public double roomBytesPerS(Hop hop, double nowS) {
    askedAtS = nowS;
    TwoWayLink link = links().get(hop.link().name());
    if (link == null) {
      return 0;
    }
    link.out().follow(cluster.carriedBytes(link.outward()), nowS);
    link.in().follow(cluster.carriedBytes(link.outward().reversed()), nowS);
    return link.way(hop).roomBytesPerS(nowS);
  }

  /** What may be leased of the room until counters that stand still are seen to count. */
  public double trialBytesPerS(Hop hop) {
    return way(hop).trialBytesPerS();
  }

  /** How much more chatter the paths between the halls can take before it costs any room. */
  public double slackBytesPerS(HallPair halls) {
    return counters(halls).stream().mapToDouble(LinkRoom::slackBytesPerS).sum();
  }

  /** The links as the last round saw them, with the given chatter taken out of their other load. */
  public Map<Hop, LinkState> states(Map<HallPair, Double> chatter) {
    LinkRates loads = spread(chatter);
    return Maps.toMap(topology().hops(), hop -> way(hop).state(loads.of(hop), askedAtS));
  }

  /** Each link on its way out, unless moves between these halls use only the other direction. */
  public List<LinkOutlook> outlooks(
      Collection<HallPair> pairs, Map<HallPair, Double> chatter, double nowS) {
    LinkRates loads = spread(chatter);
    Set<Hop> used = hops(pairs);
    List<LinkOutlook> outlooks = new ArrayList<>();
    links()
        .forEach((name, both) -> {
          Hop out = both.outward();
          Hop in = out.reversed();
          Hop shown = used.contains(in) && !used.contains(out) ? in : out;
          LinkRoom link = both.way(shown).counters();
          outlooks.add(
              new LinkOutlook(
                  name,
                  both.way(shown).roomBytesPerS(nowS),
                  link.seenBytesPerS() - loads.of(shown),
                  loads.of(shown),
                  link.countersAgeS(nowS),
                  both.way(out).state(loads.of(out), nowS),
                  both.way(in).state(loads.of(in), nowS),
                  both.out().lastCounted(),
                  both.in().lastCounted()));
        });
    return outlooks;
  }

  private Set<Hop> hops(Collection<HallPair> pairs) {
    Set<Hop> hops = new LinkedHashSet<>();
    pairs.forEach(halls -> hops.addAll(topology().hops(halls)));
    return hops;
  }

  /** What is wrong with the links between these halls, each with the way out. */
  public List<String> warnings(
      Collection<HallPair> pairs, Map<HallPair, Double> chatter, double nowS) {
    LinkRates loads = spread(chatter);
    List<String> warnings = new ArrayList<>();
    for (Hop hop : hops(pairs)) {
      if (way(hop).trouble(loads.of(hop), nowS) instanceof String trouble
          && !warnings.contains(trouble)) {
        warnings.add(trouble);
      }
    }
    for (String link : links().keySet()) {
      for (String host : cluster.hostsThatClog(link)) {
        warnings.add(
            ("%s keeps much of its room free for what the silent host %s may still have on its way:"
                    + " start its agent again, or if the host is off, run %s")
                .formatted(link, host, Shell.command("waves resolve --host-off", host)));
      }
    }
    return warnings;
  }

  /** The latest load of each bottleneck that is up and has been counted. */
  List<ChatterMeter.LinkLoad> loads(HallPair halls) {
    List<ChatterMeter.LinkLoad> loads = new ArrayList<>();
    for (LinkRoom link : counters(halls)) {
      OtherTraffic.Load load = link.load();
      if (load != null && link.capacityBytesPerS() > 0) {
        loads.add(
            new ChatterMeter.LinkLoad(
                link.capacityBytesPerS(), load.fromS(), load.toS(), load.bytesPerS()));
      }
    }
    return loads;
  }

  /**
   * What tenants and chatter leave of the links, whatever the budgets. A link with no counters has
   * at least its part of the given chatter.
   */
  double freeBytesPerS(HallPair halls, double chatterBytesPerS) {
    LinkRates assumed = capacities().spread(Map.of(halls, chatterBytesPerS));
    return topology()
        .rates(hop -> {
          LinkRoom link = way(hop).counters();
          double others =
              Math.max(link.otherBytesPerS(), link.load() == null ? assumed.of(hop) : 0);
          return Math.max(0, link.capacityBytesPerS() - others);
        })
        .between(halls);
  }

  double capacityBytesPerS(HallPair halls) {
    return counters(halls).stream().mapToDouble(LinkRoom::capacityBytesPerS).sum();
  }

  private LinkRates capacities() {
    return topology().rates(hop -> way(hop).counters().capacityBytesPerS());
  }

  /** Each hop's part of the chatter, which is no more than its counters show. */
  private LinkRates spread(Map<HallPair, Double> chatter) {
    LinkRates parts = capacities().spread(chatter);
    return topology().rates(hop -> Math.min(way(hop).counters().seenBytesPerS(), parts.of(hop)));
  }
}
