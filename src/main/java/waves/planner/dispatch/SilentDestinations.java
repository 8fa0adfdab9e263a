package waves.planner.dispatch;

import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import waves.planner.api.AttemptView;
import waves.planner.api.ClusterView;
import waves.site.Host;

/**
 * Ends the attempts whose destination has stopped answering, so that they can go to another host.
 * An attempt waits about as long as it would take to send its memory again, since a host that comes
 * back within that time has cost less than a new start. {@link Convergence} gives up on whatever
 * stays stuck for longer, whoever is at fault.
 */
final class SilentDestinations {
  /** A restart of an agent, or a change of route, is over within this time. */
  private static final double LEAST_PATIENCE_S = 3;

  /** New attempts keep away from such a host for this long, if another can take them. */
  private static final double AVOIDED_S = 60;

  /** A unit that has failed this often may be at fault itself, so no host is blamed for it. */
  private static final int MOST_FAILURES = 3;

  private final ClusterView cluster;
  private final MoveQueue queue;
  private final Map<String, Double> avoidedUntilS = new HashMap<>();

  /** By attempt, since when its destination has not answered. */
  private Map<Long, Double> silentSinceS = Map.of();

  SilentDestinations(ClusterView cluster, MoveQueue queue) {
    this.cluster = cluster;
    this.queue = queue;
  }

  boolean isAvoided(Host host, double nowS) {
    return avoidedUntilS.getOrDefault(host.name(), Double.NEGATIVE_INFINITY) > nowS;
  }

  /**
   * Adds the attempts that should end now, each with its reason.
   *
   * @param isTied whether a move is meant for its present destination and no other
   */
  void review(
      Collection<CommitGroup> groups,
      Books book,
      Predicate<Migration> isTied,
      Map<Long, String> aborts,
      double nowS) {
    Map<Long, Double> before = silentSinceS;
    silentSinceS = new HashMap<>();
    avoidedUntilS.values().removeIf(untilS -> untilS <= nowS);
    for (CommitGroup group : groups) {
      for (Migration member : group.members()) {
        if (!(member.move() instanceof AttemptView move) || !isSilent(member, move, nowS)) {
          continue;
        }
        double sinceS = before.getOrDefault(move.attempt(), nowS);
        silentSinceS.put(move.attempt(), sinceS);
        Host to = move.destination();
        if (nowS - sinceS >= patienceS(member, to, nowS)
            && isToBlame(member, to, groups, nowS)
            && !isTied.test(member)
            && hasAnotherHost(member, to, book, nowS)) {
          avoidedUntilS.put(to.name(), nowS + AVOIDED_S);
          aborts.put(
              move.attempt(),
              "its destination %s does not answer, and another host can take it"
                  .formatted(to.name()));
        }
      }
    }
  }

  private boolean isSilent(Migration member, AttemptView move, double nowS) {
    return (member.isStalled()
            || member.isUnanswered()
            || !cluster.reachable(move.destination().name()))
        && (member.isUnanswered() || !move.isStreamAnswered(nowS))
        && cluster.reachable(move.source().name())
        && !member.group().isStopping()
        && member.group().abandoned() == null;
  }

  /** An attempt that ends with its stream unanswered takes its whole group's work with it. */
  private double patienceS(Migration member, Host to, double nowS) {
    List<Migration> lost = member.isUnanswered() ? member.group().members() : List.of(member);
    double bytes =
        lost.stream().mapToDouble(each -> each.encoding().wire(each.sent()).bytes()).sum();
    double resendS =
        bytes
            / Math.max(1, Math.min(lost.size() * member.topBytesPerS(), member.room().bytesPerS()));
    return Math.max(isAvoided(to, nowS) ? 0 : LEAST_PATIENCE_S, resendS);
  }

  /**
   * Streams also go unanswered when the links fail, so some other stream must be getting through.
   */
  private boolean isToBlame(
      Migration member, Host to, Collection<CommitGroup> groups, double nowS) {
    if (queue.of(member.vm().name()) instanceof QueueEntry entry
        && entry.retries.failures() + member.failures() >= MOST_FAILURES) {
      return false;
    }
    if (!cluster.reachable(to.name()) || !member.isUnanswered()) {
      return !cluster.reachable(to.name());
    }
    return isAvoided(to, nowS)
        || groups.stream()
            .filter(group -> group.halls().equals(member.halls()))
            .flatMap(group -> group.members().stream())
            .anyMatch(
                other -> !other.isStuck() && other.sent().bytes() > 0 && !to.equals(other.to()));
  }

  private boolean hasAnotherHost(Migration member, Host to, Books book, double nowS) {
    String vm = member.vm().name();
    return book.of(vm)
        .hasRoomFor(
            vm,
            to.hall(),
            host ->
                !host.name().equals(to.name())
                    && !isAvoided(host, nowS)
                    && cluster.reachable(host.name()));
  }
}
