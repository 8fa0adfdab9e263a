package waves.simulation;

import com.google.common.base.Throwables;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.LongStream;
import waves.audit.Summary;
import waves.audit.evidence.Event;

/** Runs many ordeals, or shows all that happened in one. {@code bench/faults} starts it. */
final class Ordeals {
  private final Map<String, Long> counts = new TreeMap<>();

  private Ordeals() {}

  /** Takes a first and a last seed, or one seed. */
  static void main(String[] args) {
    long first = Long.parseLong(args[0]);
    if (args.length == 1) {
      show(first);
      return;
    }
    var ordeals = new Ordeals();
    LongStream.rangeClosed(first, Long.parseLong(args[1])).parallel().forEach(ordeals::run);
    ordeals.counts.putIfAbsent("seeds that failed", 0L);
    ordeals.counts.forEach((what, count) -> System.out.printf("%,12d %s%n", count, what));
    System.exit(ordeals.counts.getOrDefault("seeds that failed", 0L) == 0 ? 0 : 1);
  }

  private static void show(long seed) {
    var transcript = new Transcript(Policies.waves(Order.GRAPH));
    var ordeal = new Ordeal(seed, transcript);
    transcript.follow(ordeal.simulation);
    List<String> failures;
    try {
      failures = ordeal.run().failures();
    } finally {
      transcript.lines().forEach(System.out::println);
    }
    failures.forEach(System.out::println);
  }

  private void run(long seed) {
    List<String> failures;
    try {
      Ordeal.Result result = new Ordeal(seed, Policies.waves(Order.GRAPH)).run();
      tally(seed, result);
      failures = result.failures();
    } catch (RuntimeException e) {
      failures = List.of(Throwables.getStackTraceAsString(e));
    }
    count("seeds", 1);
    count("seeds that failed", failures.isEmpty() ? 0 : 1);
    failures.forEach(failure -> System.out.println("seed " + seed + ": " + failure));
  }

  private void tally(long seed, Ordeal.Result result) {
    count("VMs moved", result.summary().moved());
    count("VMs left blocked, or killed by a fault", result.summary().blocked().size());
    count("attempts aborted", result.summary().aborts());
    count("status reads that repeat hearsay, and are not judged", result.hearsayReads());
    count("groups staged", result.summary().stagedGroups());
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
      if (figure.off()) {
        System.out.println("seed " + seed + ", not a failure: " + figure);
      }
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
