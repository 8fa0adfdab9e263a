package waves.scheduler;

import com.google.common.collect.LinkedHashMultimap;
import com.google.common.collect.Multimap;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.BiConsumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import waves.control.leader.LeaderView;
import waves.control.ledger.inventory.LinkAddresses;
import waves.control.proto.AgentState;
import waves.control.proto.Probe;
import waves.control.proto.Probed;
import waves.control.proto.ToAgent;
import waves.scheduler.api.Paths;
import waves.site.Evacuation;
import waves.site.LinkPath;
import waves.site.Site;

/**
 * Has agents try and time the evacuation's paths, or with none all within and between halls. Every
 * host is tried on every link, but not every pair of hosts. One check runs at a time. Its methods
 * are for the loop.
 */
final class PathCheck {
  private static final int MOST_FROM_A_HOST = 64;
  private static final int PAIRS_TO_TIME = 4;
  private static final Duration PATIENCE = Duration.ofSeconds(6);

  /** A probe that found more may have met a bad moment, so each plan has it repeated. */
  private static final double HARMLESS_S = 0.002;

  private record Path(String link, String destination, String address) {}

  private final Questions<Probed> questions;
  private final Executor loop;
  private @Nullable CompletableFuture<Paths> running;
  private boolean runningIsWhole;

  PathCheck(BiConsumer<String, ToAgent> send, Executor loop) {
    questions = new Questions<>(send, PATIENCE);
    this.loop = loop;
  }

  CompletableFuture<Paths> start(LeaderView view) {
    return running != null && !running.isDone() && runningIsWhole
        ? running
        : enqueue(view, paths(view, Integer.MAX_VALUE, _ -> true), true);
  }

  /** Has a few hosts time the paths that no stream has, unless they are known to be short. */
  CompletableFuture<Paths> timeUnknown(LeaderView view) {
    if (running != null && !running.isDone()) {
      return running;
    }
    Map<String, Double> known = view.roundTripsS();
    Predicate<LinkPath> doubtful =
        way ->
            !way.links().isEmpty()
                && !view.wasTimedByStreams(way.name())
                && known.getOrDefault(way.name(), Double.POSITIVE_INFINITY) > HARMLESS_S;
    return enqueue(view, paths(view, PAIRS_TO_TIME, doubtful), false);
  }

  private CompletableFuture<Paths> enqueue(
      LeaderView view, Map<String, List<Path>> bySource, boolean whole) {
    runningIsWhole = whole;
    running =
        running == null || running.isDone()
            ? ask(view, bySource)
            : running.thenComposeAsync(_ -> ask(view, bySource), loop);
    return running;
  }

  private CompletableFuture<Paths> ask(LeaderView view, Map<String, List<Path>> bySource) {
    if (bySource.isEmpty()) {
      return CompletableFuture.completedFuture(new Paths(0, List.of()));
    }
    return questions
        .ask(
            bySource.keySet(),
            (source, id) -> {
              Probe.Builder probe = Probe.newBuilder().setId(id);
              bySource
                  .getOrDefault(source, List.of())
                  .forEach(path -> probe.addAddresses(path.address()));
              return ToAgent.newBuilder().setProbe(probe);
            })
        .thenApplyAsync(
            answers -> {
              view.probedPaths(roundTripsS(bySource, answers));
              return collect(bySource, answers);
            },
            loop);
  }

  void answered(String host, Probed probed) {
    questions.answered(host, probed.getId(), probed);
  }

  private static Map<String, List<Path>> paths(
      LeaderView view, int mostPairs, Predicate<LinkPath> wanted) {
    Map<String, List<Path>> bySource = new LinkedHashMap<>();
    if (view.ledger().hasInventory()) {
      ways(view.ledger().fleet().site(), view.ledger().fleet().scattered().values())
          .forEach((from, to) -> addPaths(view, from, to, mostPairs, wanted, bySource));
    }
    bySource.values().removeIf(List::isEmpty);
    return bySource;
  }

  /**
   * By hall, those that its hosts try.
   *
   * @param scattered the halls of each group that runs in several. The night fetches its members
   */
  static Multimap<String, String> ways(Site site, Collection<Set<String>> scattered) {
    Multimap<String, String> ways = LinkedHashMultimap.create();
    if (site.hasEvacuation()) {
      Evacuation night = site.evacuation();
      ways.putAll(night.from(), night.targets());
      scattered.stream()
          .filter(halls -> halls.contains(night.from()))
          .flatMap(Set::stream)
          .filter(hall -> !night.targets().contains(hall))
          .forEach(hall -> ways.putAll(hall, night.targets()));
    } else {
      site.halls().forEach(hall -> ways.put(hall, hall));
      for (LinkPath path : site.allPaths()) {
        ways.put(path.from(), path.to());
        ways.put(path.to(), path.from());
      }
    }
    return ways;
  }

  private static void addPaths(
      LeaderView view,
      String from,
      String to,
      int mostPairs,
      Predicate<LinkPath> wanted,
      Map<String, List<Path>> bySource) {
    List<LinkPath> ways = view.ledger().fleet().site().paths(from, to);
    if (ways.stream().noneMatch(wanted)) {
      return;
    }
    List<String> sources = Questions.connected(view, from);
    List<String> destinations = new ArrayList<>(Questions.connected(view, to));
    // Within a hall, each host tries its neighbour.
    Collections.rotate(destinations, from.equals(to) ? 1 : 0);
    int pairs =
        sources.isEmpty() || destinations.isEmpty()
            ? 0
            : Math.max(sources.size(), destinations.size());
    for (int i = 0; i < Math.min(pairs, mostPairs); i++) {
      String destination = destinations.get(i % destinations.size());
      AgentState agent = view.ledger().agent(destination);
      List<Path> paths =
          bySource.computeIfAbsent(sources.get(i % sources.size()), _ -> new ArrayList<>());
      for (LinkPath way : ways) {
        String address = LinkAddresses.of(agent, way, ways);
        if (address != null && wanted.test(way) && paths.size() < MOST_FROM_A_HOST) {
          paths.add(new Path(way.name(), destination, address));
        }
      }
    }
  }

  /** By path, the least of its hosts' figures, or 0 if none has one. */
  private static Map<String, Double> roundTripsS(
      Map<String, List<Path>> bySource, Map<String, Probed> answers) {
    Map<String, Double> least = new HashMap<>();
    bySource.forEach((source, paths) -> {
      Probed answer = answers.getOrDefault(source, Probed.getDefaultInstance());
      for (int i = 0; i < Math.min(paths.size(), answer.getRoundTripsSCount()); i++) {
        double tookS = answer.getRoundTripsS(i);
        if (tookS > 0 && tookS < (double) PATIENCE.toSeconds()) {
          least.merge(paths.get(i).link(), tookS, Math::min);
        }
      }
    });
    bySource.values().forEach(paths -> paths.forEach(path -> least.putIfAbsent(path.link(), 0.0)));
    return least;
  }

  private static Paths collect(Map<String, List<Path>> bySource, Map<String, Probed> answers) {
    List<Paths.Failure> failures = new ArrayList<>();
    int tried = 0;
    for (var entry : bySource.entrySet()) {
      List<String> errors =
          answers.getOrDefault(entry.getKey(), Probed.getDefaultInstance()).getErrorsList();
      for (int i = 0; i < entry.getValue().size(); i++, tried++) {
        Path path = entry.getValue().get(i);
        String error = i < errors.size() ? errors.get(i) : "the source's agent did not answer";
        if (!error.isEmpty()) {
          failures.add(
              new Paths.Failure(
                  path.link(), entry.getKey(), path.destination(), path.address(), error));
        }
      }
    }
    return new Paths(tried, failures);
  }
}
