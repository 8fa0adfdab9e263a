package waves.control.leader.grants;

import com.google.common.collect.LinkedHashMultimap;
import com.google.common.collect.SetMultimap;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import waves.control.Timing;
import waves.control.leader.leases.LaneLease;
import waves.control.leader.leases.LeaderAttempt;
import waves.control.leader.leases.Leases;
import waves.control.leader.leases.LinkAccount;
import waves.control.leader.leases.PathAccount;
import waves.control.leader.leases.Session;
import waves.control.ledger.Ledger;
import waves.control.proto.Command;
import waves.control.proto.Grant;
import waves.control.proto.Reply;
import waves.site.Shell;

/**
 * Holds back the answer to a command until the budgets that it sets are in force. Leases follow a
 * budget at once, but what was sent under a higher one can lie behind a cut for any time, and only
 * the host that sent it can drop it. So a budget is in force once the allowances that are still out
 * fit in it. Where it is too small even for replies, the destinations must also have reset the
 * link's connections.
 */
public final class LoweredBudgets {
  /** A connection holds a few kilobytes of replies at most, which is far below this of a link. */
  private static final double SMALL_SHARE = 0.05;

  private static final double PATIENCE_S = 2;
  private static final int MOST_NAMED = 5;

  /** A destination's order to reset its connections, and the first grant that carried it. */
  private static final class Reset {
    final SetMultimap<LinkAccount, String> pathsByLink = LinkedHashMultimap.create();
    long seq = LaneLease.UNSENT;
  }

  private record Waiter(
      Predicate<LinkAccount> concerns, Reply reply, Consumer<Reply> replyTo, double untilS) {}

  private final Ledger ledger;
  private final Leases leases;
  private final Collection<LeaderAttempt> flights;
  private final Set<Session> toGrant;
  private final Map<LinkAccount, Long> resetUnderBytesPerS = new HashMap<>();
  private final Map<Session, Reset> resets = new LinkedHashMap<>();
  private final List<Waiter> waiters = new ArrayList<>();

  /** {@code flights} is a live view of all that are unsettled. */
  public LoweredBudgets(
      Ledger ledger, Leases leases, Collection<LeaderAttempt> flights, Set<Session> toGrant) {
    this.ledger = ledger;
    this.leases = leases;
    this.flights = flights;
    this.toGrant = toGrant;
  }

  /** Passes on the log's reply, or in the end one that says why its budget is not yet in force. */
  public void answer(Command command, Reply reply, Consumer<Reply> replyTo, double nowS) {
    boolean files = command.hasSurvey() || command.hasEvacuate();
    if (reply.getResult() != Reply.Result.ACCEPTED || !(files || command.hasSetBudget())) {
      replyTo.accept(reply);
      return;
    }
    String named = command.getSetBudget().getLink();
    Predicate<LinkAccount> concerns = files ? this::followsFiles : link -> link.name.equals(named);
    waiters.add(new Waiter(concerns, reply, replyTo, nowS + PATIENCE_S));
    review(nowS);
  }

  private boolean followsFiles(LinkAccount link) {
    Double given = ledger.controls().budgets().get(link.name);
    return given == null || given.longValue() > link.budgetBytesPerS;
  }

  public void review(double nowS) {
    for (LinkAccount link : leases.accounts().links()) {
      if (link.budgetBytesPerS >= SMALL_SHARE * link.hop.link().bytesPerS()) {
        resetUnderBytesPerS.remove(link);
        resets.values().forEach(reset -> reset.pathsByLink.removeAll(link));
      } else if (fits(link)) {
        // Not before the sources have let go, since they could still draw more replies.
        Long before = resetUnderBytesPerS.put(link, link.budgetBytesPerS);
        if (before == null || before > link.budgetBytesPerS) {
          orderResets(link);
        }
      }
    }
    resets.keySet().removeIf(host -> all().noneMatch(one -> receives(host, one)));
    for (Waiter waiter : List.copyOf(waiters)) {
      List<String> doubts = doubts(waiter.concerns, Double.NEGATIVE_INFINITY, nowS);
      if (doubts.isEmpty() || nowS >= waiter.untilS) {
        waiters.remove(waiter);
        waiter.replyTo.accept(doubts.isEmpty() ? waiter.reply : notInForce(doubts));
      }
    }
  }

  private static Reply notInForce(List<String> doubts) {
    return Reply.newBuilder()
        .setResult(Reply.Result.NOT_IN_FORCE)
        .setMessage(
            "The command is committed, and leases follow it, but " + String.join("; ", doubts))
        .build();
  }

  private Stream<LeaderAttempt> all() {
    return Stream.concat(
        flights.stream(), leases.flights().stream().filter(flight -> flight.seeding));
  }

  private void orderResets(LinkAccount link) {
    for (LeaderAttempt flight : all().toList()) {
      for (PathAccount path : flight.lease.paths) {
        if (path.links.contains(link) && receives(flight.receiver, flight)) {
          Reset reset = resets.computeIfAbsent(flight.receiver, _ -> new Reset());
          reset.pathsByLink.put(link, path.name);
          reset.seq = LaneLease.UNSENT;
          toGrant.add(flight.receiver);
        }
      }
    }
  }

  /** Whether the process that took this move's connections may still have them. */
  private static boolean receives(Session host, LeaderAttempt flight) {
    return flight.receiver.equals(host)
        && !flight.attempt.getDestinationSettled()
        && host.incarnation == flight.attempt.getDestinationIncarnation();
  }

  private static boolean fits(LinkAccount link) {
    return link.heldAllowanceBytes <= link.budgetBytesPerS;
  }

  /** Every grant repeats the order, until one of them is known to have been obeyed. */
  void state(Session host, Grant.Builder grant) {
    Reset reset = resets.get(host);
    if (reset != null) {
      reset.seq = Math.min(reset.seq, grant.getSeq());
      grant.addAllResetLinks(new TreeSet<>(reset.pathsByLink.values()));
    }
  }

  /** The host has this grant of this term in force. */
  public void obeyed(Session host, long grantSeq) {
    Reset reset = resets.get(host);
    if (reset != null && grantSeq >= reset.seq) {
      resets.remove(host);
    }
  }

  /** The budgets that silent hosts keep from being in force, each with the way on. */
  public List<String> warnings(double nowS) {
    return doubts(_ -> true, Timing.LEASE_WAIT_S, nowS);
  }

  private List<String> doubts(Predicate<LinkAccount> concerns, double leastSilentS, double nowS) {
    List<String> doubts = new ArrayList<>();
    for (LinkAccount link : leases.accounts().links()) {
      if (concerns.test(link) && doubt(link, leastSilentS, nowS) instanceof String doubt) {
        doubts.add(doubt);
      }
    }
    return doubts;
  }

  private @Nullable String doubt(LinkAccount link, double leastSilentS, double nowS) {
    List<Session> holders = new ArrayList<>();
    if (!fits(link)) {
      for (LeaderAttempt flight : leases.flights()) {
        if (flight.lease.crosses(link, lane -> lane.heldAllowanceBytes > 0)) {
          holders.add(flight.sender);
        }
      }
    }
    resets.forEach((host, reset) -> {
      if (reset.pathsByLink.containsKey(link)) {
        holders.add(host);
      }
    });
    SortedSet<String> silent = silent(holders, Timing.LEASE_WAIT_S, nowS);
    SortedSet<String> hosts = silent.isEmpty() ? silent(holders, leastSilentS, nowS) : silent;
    if (hosts.isEmpty()) {
      return null;
    }
    String more =
        hosts.size() > MOST_NAMED ? " and %d more".formatted(hosts.size() - MOST_NAMED) : "";
    return ("the budget of %s is not yet in force: what %s sent under a higher one may still land."
            + " Bring back each silent agent, or if its host is off, run %s")
        .formatted(
            link.name,
            String.join(", ", hosts.stream().limit(MOST_NAMED).toList()) + more,
            Shell.command("waves resolve --host-off", hosts.getFirst()));
  }

  private static SortedSet<String> silent(List<Session> hosts, double leastS, double nowS) {
    SortedSet<String> names = new TreeSet<>();
    hosts.stream()
        .filter(host -> host.silentS(nowS) > leastS)
        .forEach(host -> names.add(host.host));
    return names;
  }
}
