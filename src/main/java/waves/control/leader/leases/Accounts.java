package waves.control.leader.leases;

import static java.util.Objects.requireNonNull;

import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.BinaryOperator;
import java.util.function.ToDoubleFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import waves.control.RoundTrip;
import waves.planner.links.LinkRates;
import waves.planner.links.Topology;
import waves.planner.work.Controls;
import waves.site.GivenPath;
import waves.site.HallPair;
import waves.site.Hop;
import waves.site.LinkPath;
import waves.site.Site;

/** The accounts of the links and paths, as the inventory has them now. */
public final class Accounts {
  private final Map<Hop, LinkAccount> known = new HashMap<>();
  private final Map<Hop, LinkAccount> links = new LinkedHashMap<>();
  private final Map<HallPair, List<PathAccount>> paths = new LinkedHashMap<>();
  private final Map<String, Outages> outages = new HashMap<>();
  private final Map<List<String>, RoundTrip> roundTrips = new HashMap<>();
  private final Map<String, Double> probedS = new HashMap<>();
  private @Nullable Site site;
  private @Nullable Topology topology;

  /** Every lane must then be given its path's new account. */
  void configure(Site now, Controls controls) {
    site = now;
    topology = new Topology(now);
    for (LinkAccount account : known.values()) {
      account.budgetBytesPerS = 0;
      account.limitBytesPerS = 0;
      account.usableBytesPerS = 0;
    }
    links.clear();
    paths.clear();
    for (Hop hop : topology.hops()) {
      LinkAccount account =
          known.computeIfAbsent(hop, _ -> new LinkAccount(hop, outages(hop.link().name())));
      account.hop = hop;
      account.budgetBytesPerS = (long) controls.budgetBytesPerS(now, hop.link());
      account.usualBudgetBytesPerS = (long) now.budgetBytesPerS(hop.link());
      links.put(hop, account);
    }
  }

  /** One for each direction of each link. */
  public Collection<LinkAccount> links() {
    return links.values();
  }

  /** Of each link, the direction that has more of something. */
  public Collection<LinkAccount> busierWays(ToDoubleFunction<LinkAccount> amount) {
    Map<String, LinkAccount> busier = new LinkedHashMap<>();
    links()
        .forEach(way ->
            busier.merge(way.name, way, BinaryOperator.maxBy(Comparator.comparingDouble(amount))));
    return busier.values();
  }

  public LinkAccount of(Hop hop) {
    return requireNonNull(known.get(hop));
  }

  LinkAccount otherWay(LinkAccount link) {
    return of(link.hop.reversed());
  }

  public Outages outages(String link) {
    return outages.computeIfAbsent(link, _ -> new Outages());
  }

  public List<PathAccount> between(HallPair halls) {
    return paths.computeIfAbsent(
        halls,
        _ ->
            requireNonNull(site).paths(halls.from(), halls.to()).stream().map(this::open).toList());
  }

  private PathAccount open(LinkPath path) {
    List<String> key =
        path.links().isEmpty() ? List.of(path.name(), path.from()) : List.of(path.name());
    return new PathAccount(
        path,
        path.hops().stream().map(this::of).toList(),
        roundTrips.computeIfAbsent(key, _ -> new RoundTrip()));
  }

  /** What the moves' rates may add up to. */
  public LinkRates usable() {
    return requireNonNull(topology).rates(hop -> (double) of(hop).routableBytesPerS());
  }

  void ageRoundTrips(double nowS) {
    roundTrips.values().forEach(roundTrip -> roundTrip.age(nowS));
  }

  /** Over the longest of their paths with a budget that has been measured for a while. */
  public double roundTripS(HallPair halls) {
    double longestS = 0;
    for (PathAccount path : between(halls)) {
      longestS = Math.max(longestS, path.budgetBytesPerS() > 0 ? path.roundTrip.settledS() : 0);
    }
    return longestS;
  }

  /** The same for every pair of halls that a path joins. */
  public Map<HallPair, Double> roundTripsS() {
    return requireNonNull(site).longestBetweenHalls(path -> roundTripS(path.halls()));
  }

  /** Takes what probes found, by path. One that could not be timed has 0. */
  public void probed(Map<String, Double> byPathS) {
    byPathS.forEach((path, tookS) -> probedS.merge(path, tookS, (old, now) -> now > 0 ? now : old));
  }

  /**
   * By path, for plans that are made beforehand: what streams have measured, or else probes. The
   * night goes only by its streams.
   */
  public Map<String, Double> knownRoundTripsS() {
    Map<String, Double> byPath = new HashMap<>(probedS);
    roundTrips.forEach((key, roundTrip) -> {
      if (key.size() == 1 && roundTrip.seconds() > 0) {
        byPath.put(key.getFirst(), roundTrip.seconds());
      }
    });
    return byPath;
  }

  public boolean wasTimedByStreams(String path) {
    return roundTrips.get(List.of(path)) instanceof RoundTrip timed && timed.seconds() > 0;
  }

  /** The latest of the shortest path over the link that has been measured, or 0. */
  public double roundTripS(String link) {
    return Stream.concat(
            Stream.of(link),
            requireNonNull(site).paths().stream()
                .filter(path -> path.links().contains(link))
                .map(GivenPath::name))
        .map(path -> roundTrips.get(List.of(path)))
        .filter(Objects::nonNull)
        .mapToDouble(RoundTrip::seconds)
        .filter(seconds -> seconds > 0)
        .min()
        .orElse(0);
  }
}
