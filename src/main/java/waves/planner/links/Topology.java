package waves.planner.links;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.ImmutableSet;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Multiset;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.IntToDoubleFunction;
import java.util.function.ToDoubleFunction;
import waves.site.HallPair;
import waves.site.Hop;
import waves.site.Link;
import waves.site.LinkPath;
import waves.site.Site;

/**
 * A site's links and paths, with each {@link Hop} numbered. It keeps its answers, so it belongs to
 * one thread.
 */
public final class Topology {
  private final Site site;
  private final ListMultimap<HallPair, LinkPath> byEnds;
  private final List<Hop> hops = new ArrayList<>();
  private final Map<Hop, Integer> numbers = new HashMap<>();
  private final Map<HallPair, int[][]> paths = new HashMap<>();
  private final Map<HallPair, Set<Hop>> hopsOfPairs = new HashMap<>();

  private final Map<HallPair, List<Hop>> bottlenecks = new HashMap<>();
  private final Map<HallPair, Boolean> separate = new HashMap<>();
  private final Map<HallPair, List<BitSet>> steps = new HashMap<>();
  private final Map<Crossing, Boolean> crossings = new HashMap<>();

  private record Crossing(HallPair by, HallPair of, int step) {}

  public Topology(Site site) {
    this.site = site;
    byEnds = site.pathsByEnds();
    for (Link link : site.links()) {
      hops.add(new Hop(link, link.hallA()));
      hops.add(new Hop(link, link.hallB()));
    }
    hops.forEach(hop -> numbers.put(hop, numbers.size()));
  }

  /** Both directions of every link. */
  public List<Hop> hops() {
    return hops;
  }

  /** Those that lie on some path between the halls. */
  public Set<Hop> hops(HallPair halls) {
    return hopsOfPairs.computeIfAbsent(
        halls,
        _ ->
            Arrays.stream(paths(halls))
                .flatMapToInt(Arrays::stream)
                .mapToObj(hops::get)
                .collect(ImmutableSet.toImmutableSet()));
  }

  /** Whether no two of the paths between the halls share a hop, so that their rates just add up. */
  boolean hasSeparatePaths(HallPair halls) {
    return separate.computeIfAbsent(
        halls,
        _ -> Arrays.stream(paths(halls)).mapToInt(path -> path.length).sum() == hops(halls).size());
  }

  /** The paths' first hops, their second, and so on, for as far as every path has one. */
  List<BitSet> steps(HallPair halls) {
    return steps.computeIfAbsent(halls, this::findSteps);
  }

  private List<BitSet> findSteps(HallPair halls) {
    List<BitSet> all = new ArrayList<>();
    int shortest = Arrays.stream(paths(halls)).mapToInt(path -> path.length).min().orElse(1);
    for (int step = 0; step < shortest; step++) {
      all.add(new BitSet());
      for (int[] path : paths(halls)) {
        all.getLast().set(path[step]);
      }
    }
    return all;
  }

  /** Whether each path of the one pair has a hop among that of the other's {@link #steps}. */
  boolean mustCross(HallPair by, HallPair of, int step) {
    return crossings.computeIfAbsent(
        new Crossing(by, of, step),
        _ ->
            Arrays.stream(paths(by))
                .allMatch(path -> Arrays.stream(path).anyMatch(steps(of).get(step)::get)));
  }

  /** Whether moves between the one pair of halls can take rate from those between the other. */
  public boolean compete(HallPair one, HallPair other) {
    return !Collections.disjoint(hops(one), hops(other));
  }

  /** Of each path, the hop that has least capacity for each path that crosses it. */
  public List<Hop> bottlenecks(HallPair halls) {
    return bottlenecks.computeIfAbsent(halls, this::findBottlenecks);
  }

  private List<Hop> findBottlenecks(HallPair halls) {
    Multiset<String> crossed = HashMultiset.create();
    site.paths().forEach(path -> crossed.addAll(path.links()));
    Comparator<Hop> narrowest =
        Comparator.comparingDouble(
            hop -> hop.link().bytesPerS() / Math.max(1, crossed.count(hop.link().name())));
    return Arrays.stream(paths(halls))
        .flatMap(path -> Arrays.stream(path).mapToObj(hops::get).min(narrowest).stream())
        .distinct()
        .toList();
  }

  public LinkRates rates(ToDoubleFunction<Hop> bytesPerS) {
    return ratesByNumber(hop -> bytesPerS.applyAsDouble(hops.get(hop)));
  }

  public LinkRates ratesByNumber(IntToDoubleFunction bytesPerS) {
    double[] rates = new double[hops.size()];
    Arrays.setAll(rates, bytesPerS);
    return new LinkRates(this, rates);
  }

  /** Each as the numbers of its hops, in the order of {@link Site#paths(String, String)}. */
  public int[][] paths(HallPair halls) {
    return paths.computeIfAbsent(
        halls,
        _ ->
            (halls.isLocal() ? List.of(LinkPath.within(halls.from())) : byEnds.get(halls))
                .stream()
                    .map(path -> path.hops().stream().mapToInt(this::number).toArray())
                    .toArray(int[][]::new));
  }

  public int number(Hop hop) {
    return Objects.requireNonNull(numbers.get(hop));
  }
}
