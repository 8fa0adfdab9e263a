package waves.control;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import waves.control.ledger.Attempts;
import waves.control.proto.Assignments;
import waves.control.proto.Attempt;
import waves.control.proto.AttemptReport;
import waves.control.proto.Outcome;
import waves.control.proto.Report;
import waves.control.proto.Step;
import waves.control.proto.ToAgent;

/**
 * Tells agents what the log says of their attempts. What has been applied is committed, so every
 * replica does this, and a paused guest gets its outcome from whichever is quickest.
 */
public final class Notices {
  private Notices() {}

  /** Tells both hosts of attempts that began or changed. */
  public static void announce(long era, List<Attempt> changed, SchedulerEffects effects) {
    if (changed.isEmpty()) {
      return;
    }
    Map<String, Assignments.Builder> byHost = new LinkedHashMap<>();
    for (Attempt attempt : changed) {
      for (String host : List.of(attempt.getDestination(), attempt.getSource())) {
        Assignments.Builder notice = byHost.computeIfAbsent(host, _ -> Assignments.newBuilder());
        if (Attempts.awaits(attempt, host)) {
          notice.addAttempts(attempt);
        } else {
          notice.addSettled(attempt.getId());
        }
      }
    }
    byHost.forEach((host, notice) -> send(era, host, notice, effects));
  }

  /** Tells a host of all that it has yet to settle. */
  public static void remind(Attempts attempts, long era, String host, SchedulerEffects effects) {
    send(era, host, Assignments.newBuilder().addAllAttempts(attempts.awaiting(host)), effects);
  }

  /** Tells a host what its report shows that it has missed. */
  public static void correct(
      Attempts attempts, long era, String host, Report report, SchedulerEffects effects) {
    Assignments.Builder notice = null;
    for (int i = 0; i < report.getAttemptsCount(); i++) {
      AttemptReport part = report.getAttempts(i);
      Attempt attempt = attempts.find(part.getAttempt());
      if (attempt != null && Attempts.awaits(attempt, host)) {
        if (attempt.getOutcome() != part.getOutcome()
            && attempt.getOutcome() != Outcome.UNDECIDED) {
          notice = begun(notice).addAttempts(attempt);
        }
      } else if (part.getStep() == Step.DONE && part.getAttempt() <= attempts.lastId()) {
        notice = begun(notice).addSettled(part.getAttempt());
      }
    }
    if (notice != null) {
      send(era, host, notice, effects);
    }
  }

  private static Assignments.Builder begun(Assignments.@Nullable Builder notice) {
    return notice == null ? Assignments.newBuilder() : notice;
  }

  private static void send(
      long era, String host, Assignments.Builder notice, SchedulerEffects effects) {
    if (notice.getAttemptsCount() + notice.getSettledCount() > 0) {
      notice.setEra(era);
      effects.send(host, ToAgent.newBuilder().setAssignments(notice).build());
    }
  }
}
