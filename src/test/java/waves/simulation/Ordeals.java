package waves.simulation;

import com.google.common.base.Throwables;
import com.google.common.collect.Iterables;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.LongStream;
import waves.audit.Summary;
import waves.audit.evidence.Event;
import waves.site.Site;

/** Runs many ordeals, or shows all that happened in one. {@code bench/faults} starts it. */
final class Ordeals {
  private final Map<String, Long> counts = new TreeMap<>();

  private Ordeals() {}

  /** Takes a first and a last seed, or one seed, and before those perhaps one kind of trial. */
  static void main(String[] words) {
    List<String> args = new ArrayList<>(List.of(words));
    List<Ordeal.Kind> kinds =
        args.getFirst().startsWith("--")
            ? List.of(Ordeal.Kind.valueOf(args.removeFirst().substring(2).toUpperCase(Locale.ROOT)))
            : List.of(Ordeal.Kind.values());
    long first = Long.parseLong(args.getFirst());
    if (args.size() == 1) {
      show(kinds.getFirst(), first);
      return;
    }
    var ordeals = new Ordeals();
    LongStream.rangeClosed(first, Long.parseLong(args.getLast()))
        .parallel()
        .forEach(seed -> {
          long failed = kinds.stream().filter(kind -> !ordeals.passes(kind, seed)).count();
          ordeals.count("seeds", 1);
          ordeals.count("seeds that failed", Math.min(1, failed));
        });
    ordeals.counts.putIfAbsent("seeds that failed", 0L);
    ordeals.counts.forEach((what, count) -> System.out.printf("%,12d %s%n", count, what));
    System.exit(ordeals.counts.getOrDefault("seeds that failed", 0L) == 0 ? 0 : 1);
  }

  private static void show(Ordeal.Kind kind, long seed) {
    var transcript = new Transcript(Policies.waves(Order.GRAPH));
    var ordeal = new Ordeal(kind, seed, transcript);
    transcript.follow(ordeal.simulation);
    Site site = ordeal.simulation.scene.world.site();
    Iterables.concat(List.of(site.evacuation()), site.stores(), site.hosts(), site.vms())
        .forEach(System.out::println);
    List<String> failures;
    try {
      failures = ordeal.run().failures();
    } finally {
      transcript.lines().forEach(System.out::println);
    }
    failures.forEach(System.out::println);
  }

  private boolean passes(Ordeal.Kind kind, long seed) {
    String name =
        (kind == Ordeal.Kind.NIGHT
                ? "seed "
                : "seed --%s ".formatted(kind.name().toLowerCase(Locale.ROOT)))
            + seed;
    List<String> failures;
    try {
      Ordeal.Result result = new Ordeal(kind, seed, Policies.waves(Order.GRAPH)).run();
      tally(result);
      failures = result.failures();
    } catch (RuntimeException e) {
      failures = List.of(Throwables.getStackTraceAsString(e));
    }
    failures.forEach(failure -> System.out.println(name + ": " + failure));
    return failures.isEmpty();
  }

  private void tally(Ordeal.Result result) {
    count("VMs moved", result.summary().moved());
    count("VMs left blocked, or killed by a fault", result.summary().blocked().size());
    count("attempts aborted", result.summary().aborts());
    count("status reads that repeat hearsay, and are not judged", result.hearsayReads());
    count("groups staged", result.summary().stagedGroups());
    result.summary().drains().stream()
        .skip(1)
        .forEach(drain -> count("moves for drains of hosts", drain.moved()));
    Summary.OneHost oneHost = result.summary().oneHost();
    count("one-host: two copies", oneHost.twoCopies());
    count("one-host: lost guests", oneHost.lostGuests());
    count("one-host: long pauses that no fault excuses", oneHost.longPauses());
    count("long pauses that a fault excuses", oneHost.excusedPauses());
    most(
        "long pauses that a fault excuses: the longest, in ms",
        Math.round(oneHost.longestExcusedMs()));
    for (LoggedCosts.Figure figure : result.costs()) {
      count(figure.what() + " in the log", 1);
      count(figure.what() + " in the log that are off", figure.off() ? 1 : 0);
      count(figure.what() + " in the log that are bounds", figure.bound() ? 1 : 0);
    }
    for (Event event : result.evidence()) {
      switch (event) {
        case Event.FaultBegan fault -> count("faults: " + fault.action(), 1);
        case Event.Request request -> {
          count("requests", 1);
          count(
              "requests acknowledged: " + request.action(),
              request.outcome() == Event.Outcome.ACKNOWLEDGED ? 1 : 0);
        }
        case Event.StatusRead _ -> count("status reads", 1);
        case Event.RacksRead read -> count("racks called safe", read.safe().size());
        case Event.DrainsRead read ->
            read.drains().forEach(drain -> count("hosts called empty", drain.empty().size()));
        case Event.Created _ -> count("guests booted by tenants", 1);
        default -> {}
      }
    }
  }

  private synchronized void count(String what, long more) {
    counts.merge(what, more, Long::sum);
  }

  private synchronized void most(String what, long value) {
    counts.merge(what, value, Math::max);
  }
}
