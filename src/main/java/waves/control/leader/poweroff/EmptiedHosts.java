package waves.control.leader.poweroff;

import static java.util.Objects.requireNonNullElse;

import com.google.common.collect.Iterables;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.DoubleConsumer;
import org.jspecify.annotations.Nullable;
import waves.control.leader.log.SubmittedEntries;
import waves.control.ledger.Ledger;
import waves.control.ledger.PowerOff;
import waves.control.proto.Command;
import waves.control.proto.Entry;
import waves.control.proto.Findings;
import waves.control.proto.Request;
import waves.control.proto.SteerDrain;
import waves.planner.work.Goal;
import waves.site.Shell;

/**
 * Logs when a drain's host is first found empty, before any read says so. A drain is on time, and
 * ends as a success, only by that record: its hosts may well be off when they are given back.
 */
public final class EmptiedHosts {
  private static final double EVERY_S = 1;

  private final Ledger ledger;
  private final SubmittedEntries outbox;
  private final RackCheck check;
  private double dueAtS;

  public EmptiedHosts(Ledger ledger, SubmittedEntries outbox, RackCheck check, double nowS) {
    this.ledger = ledger;
    this.outbox = outbox;
    this.check = check;
    dueAtS = nowS;
  }

  /** Goes on once the log has every host that this round's listings show to be empty. */
  public void record(long round, DoubleConsumer then, double nowS) {
    Findings.Builder news = news(ledger.fleet().hostDrains().all(), round);
    if (news.getEmptiedCount() == 0) {
      then.accept(nowS);
    } else {
      outbox.submit(
          Entry.newBuilder().setFindings(news),
          (applied, atS) -> {
            if (applied.faults().isEmpty()) {
              record(round, then, atS);
            } else {
              then.accept(atS);
            }
          });
    }
  }

  /** Whether a drain with a deadline seems to have emptied a host that nobody has asked about. */
  public boolean wantsRound(double nowS) {
    if (nowS < dueAtS) {
      return false;
    }
    dueAtS = nowS + EVERY_S;
    List<Request> timed =
        ledger.fleet().hostDrains().all().stream()
            .filter(drain -> drain.getClock().getWithinS() > 0)
            .toList();
    return news(timed, RackCheck.ANY_LISTING).getEmptiedCount() > 0;
  }

  /** Whether this round would be the first to find some host empty. */
  public boolean hasNews(long round) {
    return news(ledger.fleet().hostDrains().all(), round).getEmptiedCount() > 0;
  }

  private Findings.Builder news(List<Request> drains, long round) {
    Findings.Builder news = Findings.newBuilder();
    EvidenceRound witnesses = null;
    for (Request drain : drains) {
      Set<String> known = Set.copyOf(drain.getOutCount() == 0 ? List.of() : drain.getEmptiedList());
      List<String> hosts = new ArrayList<>();
      for (String name : drain.getOutList()) {
        if (!known.contains(name) && ledger.fleet().residents(name).isEmpty()) {
          witnesses = witnesses == null ? check.witnesses(round) : witnesses;
          if (witnesses.forDrain(name, drain).reason() == null) {
            hosts.add(name);
          }
        }
      }
      if (!hosts.isEmpty()) {
        news.addEmptiedBuilder().setDrain(drain.getId()).addAllHosts(hosts);
      }
    }
    return news;
  }

  /**
   * Whether the command gives hosts back or starts a program on one, and so needs a round of
   * listings first.
   */
  public static boolean needsRound(Command command) {
    SteerDrain change = command.getSteerDrain();
    return change.hasDone()
        || change.hasSkip()
        || change.hasProgramStarts()
        || (change.getEnd() && !change.getName().equals(Goal.EVACUATION));
  }

  /** Tells the ledger which of those hosts were not emptied, and refuses to call one done. */
  public void check(Entry.Builder entry, long round) {
    SteerDrain change = entry.getCommand().getSteerDrain();
    if (change.hasProgramStarts()) {
      checkStart(entry, round);
      return;
    }
    String named = change.hasDone() ? change.getDone() : change.getSkip();
    for (Request drain : ledger.fleet().hostDrains().all()) {
      if (change.getName().isEmpty()
          ? drain.getOutList().contains(named)
          : change.getName().equals(drain.getName())) {
        EvidenceRound witnesses = check.witnesses(round);
        Set<String> emptied = Set.copyOf(drain.getEmptiedList());
        for (String host : Iterables.concat(drain.getOutList(), drain.getWaitingList())) {
          if ((change.getEnd() || host.equals(named))
              && objection(witnesses, drain, host, emptied.contains(host)) instanceof String why) {
            entry.addNotEmpty(host);
            if (change.hasDone() && drain.getOutList().contains(host)) {
              entry.setVeto(
                  "%s is not empty (%s); to give it back all the same, run `%s`"
                      .formatted(host, why, Shell.option("waves drain --skip", host)));
            }
          }
        }
      }
    }
  }

  private void checkStart(Entry.Builder entry, long round) {
    SteerDrain change = entry.getCommand().getSteerDrain();
    String host = change.getProgramStarts().getHost();
    for (Request drain : ledger.fleet().hostDrains().all()) {
      if (drain.getName().equals(change.getName())
          && drain.getOutList().contains(host)
          && check.witnesses(round).forDrain(host, drain).reason() instanceof String why) {
        entry.setVeto("%s is not empty (%s)".formatted(host, why));
      }
    }
  }

  /** A host that was found empty need not answer now, but must not be seen to be in use again. */
  private @Nullable String objection(
      EvidenceRound witnesses, Request drain, String name, boolean emptied) {
    PowerOff.Verdict verdict = witnesses.forDrain(name, drain);
    if (emptied) {
      return verdict.state() == PowerOff.State.OCCUPIED ? verdict.reason() : null;
    }
    return requireNonNullElse(verdict.reason(), "its turn has not come");
  }
}
