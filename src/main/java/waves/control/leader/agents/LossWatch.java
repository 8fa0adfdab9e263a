package waves.control.leader.agents;

import java.util.List;
import java.util.function.BooleanSupplier;
import waves.control.leader.grants.Granter;
import waves.control.leader.grants.Prover;
import waves.control.leader.log.DiskRecorder;
import waves.control.ledger.Attempts;
import waves.control.ledger.Ledger;
import waves.control.proto.AgentState;
import waves.control.proto.Ahead;
import waves.control.proto.Attempt;
import waves.control.proto.AttemptReport;
import waves.control.proto.Outcome;
import waves.control.proto.Report;

/**
 * Begins an era when an agent knows more than the log, as after a restore that the disks did not
 * show. An agent hears only what has been committed, so it is wrong to be ahead of a later entry.
 */
public final class LossWatch {
  /** An agent that is connected has told a new leader what it holds by then. */
  private static final double LIVE_AGENTS_S = 1;

  private final Ledger ledger;
  private final Prover prover;
  private final DiskRecorder disks;
  private final AgentRegistry registry;
  private final long lastInheritedAttempt;
  private final double electedAtS;
  private int openChecks;

  public LossWatch(
      Ledger ledger, AgentRegistry registry, Prover prover, DiskRecorder disks, double electedAtS) {
    this.electedAtS = electedAtS;
    this.ledger = ledger;
    this.prover = prover;
    this.disks = disks;
    this.registry = registry;
    lastInheritedAttempt = ledger.attempts().lastId();
  }

  /**
   * Whether a lost part of the log may have committed the attempt, which its destination is about
   * to say. Nothing should release its source's copy meanwhile.
   */
  public boolean awaitsWordOn(Attempt attempt) {
    return attempt.getId() <= lastInheritedAttempt
        && attempt.getOutcome() == Outcome.UNDECIDED
        && !attempt.getDoubted()
        && (openChecks > 0 || registry.isUnheard(attempt.getDestination()));
  }

  /**
   * A join aborts its host's attempts, and leaves those in doubt that await a word. But another
   * guest of that host may stay stopped until then. The agent repeats a join that is not answered.
   */
  public boolean holdsJoinOf(String host, double nowS) {
    List<Attempt> sent =
        ledger.attempts().awaiting(host).stream()
            .filter(attempt -> attempt.getSource().equals(host))
            .toList();
    return sent.stream().anyMatch(this::awaitsWordOn)
        && (openChecks > 0
            || nowS < electedAtS + LIVE_AGENTS_S
            || sent.stream().allMatch(this::awaitsWordOn));
  }

  public void hear(String host, Ahead claim, double nowS) {
    confirm(host, claim.getEra(), () -> isAhead(host, claim), nowS);
  }

  public void hear(String host, Report report, double nowS) {
    for (int i = 0; i < report.getAttemptsCount(); i++) {
      AttemptReport part = report.getAttempts(i);
      if (isAhead(part)) {
        confirm(host, report.getEra(), () -> isAhead(part), nowS);
      }
    }
  }

  private void confirm(String host, long era, BooleanSupplier isAhead, double nowS) {
    BooleanSupplier isLost =
        () -> {
          AgentState agent = ledger.agent(host);
          return era == ledger.era().getNumber()
              && agent.getIncarnation() > 0
              && !agent.getOff()
              && isAhead.getAsBoolean();
        };
    if (isLost.getAsBoolean()) {
      openChecks++;
      prover.read(
          _ -> {
            openChecks--;
            if (isLost.getAsBoolean()) {
              disks.beginEra();
            }
          },
          nowS);
    }
  }

  private boolean isAhead(String host, Ahead claim) {
    long logged = ledger.agent(host).getIncarnation();
    return claim.getIncarnation() > logged
        || (claim.getIncarnation() == logged
            && claim.getProgress() > Granter.progress(ledger, host));
  }

  private boolean isAhead(AttemptReport part) {
    Outcome heard = part.getOutcome();
    Attempt attempt = ledger.attempts().find(part.getAttempt());
    if (attempt == null) {
      return part.getAttempt() > ledger.attempts().lastId();
    }
    return (!attempt.getDoubted() || attempt.getUnconfirmed())
        && !Attempts.leadsTo(heard, attempt.getOutcome());
  }
}
