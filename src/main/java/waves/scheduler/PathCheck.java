package waves.scheduler;

import com.google.common.collect.LinkedHashMultimap;
import com.google.common.collect.Multimap;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;
import waves.control.leader.LeaderView;
import waves.control.ledger.LinkAddresses;
import waves.control.proto.AgentState;
import waves.control.proto.Probe;
import waves.control.proto.Probed;
import waves.control.proto.ToAgent;
import waves.scheduler.api.Paths;
import waves.site.LinkPath;
import waves.site.Site;

/**
 * Has agents try the evacuation's paths, or with none all within and between halls. Every host is
 * tried on every link, but not every pair of hosts. One check runs at a time. Its methods are for
 * the loop.
 */
final class PathCheck {
  private static final int MOST_FROM_A_HOST = 64;
  private static final Duration PATIENCE = Duration.ofSeconds(6);

  private record Path(String link, String destination, String address) {}

  private final Questions<List<String>> questions;
  private @Nullable CompletableFuture<Paths> running;

  PathCheck(BiConsumer<String, ToAgent> send) {
    questions = new Questions<>(send, PATIENCE);
  }

  CompletableFuture<Paths> start(LeaderView view) {
    if (running != null && !running.isDone()) {
      return running;
    }
    Map<String, List<Path>> bySource = view.ledger().hasInventory() ? paths(view) : Map.of();
    running =
        questions
            .ask(
                bySource.keySet(),
                (source, id) -> {
                  Probe.Builder probe = Probe.newBuilder().setId(id);
                  bySource
                      .getOrDefault(source, List.of())
                      .forEach(path -> probe.addAddresses(path.address()));
                  return ToAgent.newBuilder().setProbe(probe);
                })
            .thenApply(answers -> collect(bySource, answers));
    return running;
  }

  void answered(String host, Probed probed) {
    questions.answered(host, probed.getId(), probed.getErrorsList());
  }

  private static Map<String, List<Path>> paths(LeaderView view) {
    Site site = view.ledger().fleet().site();
    Map<String, List<Path>> bySource = new LinkedHashMap<>();
    ways(site).forEach((from, to) -> addPaths(view, from, to, bySource));
    return bySource;
  }

  /** By hall, those that its hosts try. */
  static Multimap<String, String> ways(Site site) {
    Multimap<String, String> ways = LinkedHashMultimap.create();
    if (site.hasEvacuation()) {
      ways.putAll(site.evacuation().from(), site.evacuation().targets());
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
      LeaderView view, String from, String to, Map<String, List<Path>> bySource) {
    List<LinkPath> ways = view.ledger().fleet().site().paths(from, to);
    List<String> sources = Questions.connected(view, from);
    List<String> destinations = new ArrayList<>(Questions.connected(view, to));
    // Within a hall, each host tries its neighbour.
    Collections.rotate(destinations, from.equals(to) ? 1 : 0);
    int pairs =
        sources.isEmpty() || destinations.isEmpty()
            ? 0
            : Math.max(sources.size(), destinations.size());
    for (int i = 0; i < pairs; i++) {
      String destination = destinations.get(i % destinations.size());
      AgentState agent = view.ledger().agent(destination);
      List<Path> paths =
          bySource.computeIfAbsent(sources.get(i % sources.size()), _ -> new ArrayList<>());
      for (LinkPath way : ways) {
        String address = LinkAddresses.of(agent, way, ways);
        if (address != null && paths.size() < MOST_FROM_A_HOST) {
          paths.add(new Path(way.name(), destination, address));
        }
      }
    }
  }

  private static Paths collect(
      Map<String, List<Path>> bySource, Map<String, List<String>> answers) {
    List<Paths.Failure> failures = new ArrayList<>();
    int tried = 0;
    for (var entry : bySource.entrySet()) {
      List<String> errors = answers.getOrDefault(entry.getKey(), List.of());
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
