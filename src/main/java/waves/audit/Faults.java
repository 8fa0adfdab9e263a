package waves.audit;

import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import com.google.common.collect.TreeRangeSet;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import waves.audit.evidence.Event;
import waves.audit.evidence.Event.Scope;

/** When each injected fault lasted, and what it hit. A wrong clock holds nothing up. */
final class Faults {
  /** From a fault's end until its node has started, reconnected or been replaced as leader. */
  static final double RECOVERY_S = 5;

  /** The faults under which a host can neither be heard nor be dialled. */
  private static final Set<String> SILENCING = Set.of("power-cut", "partition", "cut");

  private record Span(Event.FaultBegan began, double endS) {
    boolean overlaps(double fromS, double toS) {
      return began.atS() <= toS && fromS <= endS;
    }

    boolean isClock() {
      return began.action().startsWith("clock");
    }

    boolean onScheduler() {
      return began.scope() == Scope.SCHEDULERS || began.scope() == Scope.FOLLOWERS;
    }

    boolean names(Collection<String> hosts) {
      return !isClock() && !Collections.disjoint(began.names(), hosts);
    }

    boolean onNodeOf(Collection<String> hosts) {
      return (began.scope() == Scope.AGENTS || began.scope() == Scope.HYPERVISORS) && names(hosts);
    }
  }

  private final List<Span> spans;

  /** Those that may have left no leader with a majority. */
  private final List<Span> leaderless;

  Faults(List<Event.FaultBegan> began, List<Event.FaultEnded> ended, Set<String> hosts) {
    Map<Integer, Double> ends = new HashMap<>();
    ended.forEach(end -> ends.put(end.id(), end.atS()));
    spans =
        began.stream()
            .map(fault -> new Span(fault, ends.getOrDefault(fault.id(), Double.POSITIVE_INFINITY)))
            .toList();
    List<Span> onLog =
        spans.stream()
            .filter(span -> !span.isClock())
            .filter(span ->
                span.onScheduler() || (span.began.scope() == Scope.NETWORK && !span.names(hosts)))
            .toList();
    leaderless = onLog.stream().filter(span -> !sparesLeader(span, onLog)).toList();
  }

  /** The leader keeps its majority without one follower. */
  private static boolean sparesLeader(Span span, List<Span> onLog) {
    return span.began.scope() == Scope.FOLLOWERS
        && onLog.stream()
            .allMatch(other ->
                other.began.names().equals(span.began.names())
                    || !other.overlaps(span.began.atS(), span.endS));
  }

  boolean any(double fromS, double toS) {
    return spans.stream().anyMatch(span -> span.overlaps(fromS, toS));
  }

  /** Infinity while one lasts. */
  double lastEndS() {
    return spans.stream().mapToDouble(Span::endS).max().orElse(Double.NEGATIVE_INFINITY);
  }

  /** Whether a fault hit the leader or its majority, so that the leader may have changed. */
  boolean onLeader(double fromS, double toS) {
    for (Span span : leaderless) {
      if (span.overlaps(fromS, toS)) {
        return true;
      }
    }
    return false;
  }

  boolean onSchedulersClock(double fromS, double toS) {
    return spans.stream()
        .anyMatch(span -> span.isClock() && span.onScheduler() && span.overlaps(fromS, toS));
  }

  /** Whether a fault hit the agent or hypervisor of one of these hosts. */
  boolean onNodes(Collection<String> hosts, double fromS, double toS) {
    return spans.stream().anyMatch(span -> span.overlaps(fromS, toS) && span.onNodeOf(hosts));
  }

  /**
   * Whether the host was without power or cut off from the leader for all of this time. A cut from
   * only one scheduler counts while no other fault can have made another scheduler the leader.
   */
  boolean keptSilent(String host, double fromS, double toS) {
    RangeSet<Double> silent = TreeRangeSet.create();
    for (Span span : spans) {
      boolean hides =
          SILENCING.contains(span.began.action())
              || (span.began.action().equals("leader-cut")
                  && leaderless.stream().noneMatch(other -> other.overlaps(span.began.atS(), toS)));
      if (hides && span.names(List.of(host))) {
        silent.add(Range.closed(span.began.atS(), span.endS));
      }
    }
    return silent.encloses(Range.closed(fromS, Math.max(fromS, toS)));
  }

  /** The whole of each failure that the host had in this time, with its recovery. */
  RangeSet<Double> failed(String host, double fromS, double toS) {
    return covered(span -> span.onNodeOf(List.of(host)), fromS, toS);
  }

  /** The parts of this time in which a move between these hosts lacked them, a path or a leader. */
  RangeSet<Double> heldUp(Collection<String> hosts, double fromS, double toS) {
    return covered(span -> span.names(hosts) || leaderless.contains(span), fromS, toS)
        .subRangeSet(Range.closed(fromS, Math.max(fromS, toS)));
  }

  /** When the leader must have heard of what befell the host, given this much time in touch. */
  double heardByS(String host, double atS, double inTouchS) {
    double heardS = atS + inTouchS;
    for (Range<Double> held : heldUp(List.of(host), atS, Double.POSITIVE_INFINITY).asRanges()) {
      if (held.lowerEndpoint() <= heardS) {
        heardS += held.upperEndpoint() - held.lowerEndpoint();
      }
    }
    return heardS;
  }

  /** A fault that was over before this time does not count. */
  private RangeSet<Double> covered(Predicate<Span> counts, double fromS, double toS) {
    RangeSet<Double> covered = TreeRangeSet.create();
    for (Span span : spans) {
      if (fromS <= toS && span.overlaps(fromS, toS) && counts.test(span)) {
        covered.add(Range.closed(span.began.atS(), span.endS + RECOVERY_S));
      }
    }
    return covered;
  }

  static double lengthS(RangeSet<Double> times) {
    return times.asRanges().stream()
        .mapToDouble(range -> range.upperEndpoint() - range.lowerEndpoint())
        .sum();
  }
}
