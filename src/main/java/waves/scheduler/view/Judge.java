package waves.scheduler.view;

import com.google.common.collect.Comparators;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;
import waves.report.Report.Tone;
import waves.report.ReportFigures;
import waves.scheduler.api.DrainStatus;
import waves.scheduler.api.Status;
import waves.scheduler.api.Status.State;
import waves.scheduler.api.Trouble;
import waves.scheduler.api.Verdict;
import waves.scheduler.api.Verdict.Caveat;
import waves.scheduler.api.Verdict.Kind;
import waves.scheduler.api.Verdict.Outcome;

/**
 * Gives the {@link Verdict}. Nothing else decides whether an evacuation is done, or green.
 *
 * @param stalledInTime the work has stalled, and the deadline has yet to pass
 * @param forecast there is both a forecast and a deadline to hold it against
 * @param givenUp how many VMs a cancel has left in the hall
 * @param troubles what is wrong now, the worst first. The first gives the headline
 * @param held how many VMs wait for a person
 * @param drains the open ones, oldest first
 * @param activeEpochMs when the evacuation was asked for, or last moved a VM
 */
record Judge(
    State state,
    Status.Counts vms,
    boolean late,
    boolean stalledInTime,
    boolean forecast,
    int givenUp,
    List<Trouble> troubles,
    int held,
    List<Caveat> caveats,
    List<DrainStatus> drains,
    long activeEpochMs,
    boolean preparing) {
  private record Headline(Tone tone, String words) {}

  /** How a headline speaks of a request, by whether it empties hosts. */
  private record Words(String noun, String doing, String done) {
    static Words of(DrainStatus request) {
      return request.hosts().isEmpty()
          ? new Words("Move", "Moving", "Moved")
          : new Words("Drain", "Draining", "Drained");
    }
  }

  Verdict verdict() {
    Outcome outcome = outcome();
    DrainStatus drain = leadingDrain(outcome);
    Headline work = drain == null ? ofEvacuation(outcome) : ofDrain(drain);
    boolean marred = !caveats.isEmpty() || outcome == Outcome.MISSED;
    Tone tone =
        troubles.stream()
            .map(trouble -> trouble.kind().tone())
            .reduce(
                marred ? Comparators.max(work.tone(), Tone.WARNING) : work.tone(),
                Comparators::max);
    boolean notKnown =
        outcome == Outcome.IN_DOUBT
            && caveats.stream().filter(Caveat::doubt).allMatch(one -> one.kind().isUnknown());
    return new Verdict(
        outcome,
        tone,
        troubles.isEmpty() ? work.words() : troubles.getFirst().headline(),
        notKnown,
        caveats,
        troubles,
        work.words(),
        drain == null ? null : drain.name());
  }

  /**
   * The drain that matters more now than an evacuation which is over or has yet to begin. Work that
   * needs a person comes first, then other open work, and then whatever was asked for last.
   */
  private @Nullable DrainStatus leadingDrain(Outcome outcome) {
    boolean ahead = outcome == Outcome.OPEN && state != State.IDLE && vms.due() > 0;
    if ((outcome == Outcome.OPEN && late)
        || (ahead && state != State.SCHEDULED && state != State.DONE)) {
      return null;
    }
    return drains.reversed().stream()
        .filter(drain ->
            isAtWork(drain)
                || (drain.state() != DrainStatus.State.ENDED
                    && !ahead
                    && (state == State.IDLE || drain.askedEpochMs() > activeEpochMs)))
        .max(
            Comparator.comparing(Judge::isAtWork)
                .thenComparing(DrainStatus::needsAttention)
                .thenComparing(drain -> drain.hall() != null))
        .orElse(null);
  }

  /** A program may still be rebooting a host of a drain that has nothing left to move. */
  private static boolean isAtWork(DrainStatus drain) {
    return switch (drain.state()) {
      case RUNNING, PAUSED, BLOCKED -> true;
      default -> drain.hosts().stream().anyMatch(host -> host.programRun() != null);
    };
  }

  private Outcome outcome() {
    if (state != State.DONE && (vms.due() > 0 || givenUp == 0)) {
      return Outcome.OPEN;
    } else if (late || givenUp > 0) {
      return Outcome.MISSED;
    } else if (caveats.stream().anyMatch(one -> one.kind() == Kind.UNCHECKED_HOSTS)) {
      return Outcome.OPEN;
    }
    return caveats.stream().anyMatch(Caveat::doubt) ? Outcome.IN_DOUBT : Outcome.DONE;
  }

  private Headline ofEvacuation(Outcome outcome) {
    return switch (outcome) {
      case DONE -> new Headline(Tone.GOOD, "Done");
      case IN_DOUBT -> new Headline(Tone.WARNING, "Not confirmed");
      case MISSED ->
          givenUp > 0
              ? unlessLate(Tone.WARNING, "Given up", "Given up, late")
              : new Headline(Tone.ALARM, "Ended late");
      case OPEN -> progress();
    };
  }

  private Headline progress() {
    return switch (state) {
      case NO_INVENTORY -> new Headline(Tone.PLAIN, "No inventory");
      case IDLE -> unlessLate(Tone.PLAIN, preparing ? "Preparing" : "Idle", "Idle, late");
      case SCHEDULED -> unlessLate(Tone.PLAIN, "Scheduled", "Scheduled; deadline at risk");
      case PAUSED -> unlessLate(Tone.WARNING, "Paused", "Paused; deadline at risk");
      case BLOCKED -> new Headline(Tone.ALARM, "Blocked");
      case MOVING -> moving();
      case DONE, UNRECOGNIZED -> new Headline(Tone.WARNING, "Checking");
    };
  }

  /** Green speaks of a hall, so a drain of less is never green. */
  private Headline ofDrain(DrainStatus drain) {
    Headline weighed = weigh(drain);
    return weighed.tone() == Tone.GOOD && drain.hall() == null
        ? new Headline(Tone.PLAIN, weighed.words())
        : weighed;
  }

  /** Weighs a drain as an evacuation is weighed. */
  private Headline weigh(DrainStatus drain) {
    String risk = drain.late() ? "; deadline at risk" : "";
    return switch (drain.state()) {
      case SCHEDULED ->
          new Headline(
              drain.late() ? Tone.ALARM : Tone.PLAIN, Words.of(drain).noun + " scheduled" + risk);
      case PAUSED ->
          new Headline(
              drain.late() ? Tone.ALARM : Tone.WARNING, Words.of(drain).noun + " paused" + risk);
      case BLOCKED -> new Headline(Tone.ALARM, Words.of(drain).noun + " blocked");
      case DONE -> drained(drain);
      case RUNNING, ENDED, UNRECOGNIZED -> stillDraining(drain);
    };
  }

  private Headline drained(DrainStatus drain) {
    if (drain.late()) {
      return new Headline(Tone.ALARM, Words.of(drain).done + " late");
    } else if (drain.reason() != null) {
      return new Headline(Tone.WARNING, Words.of(drain).done + " in part");
    } else if (isAtWork(drain)) {
      return new Headline(Tone.PLAIN, Words.of(drain).doing);
    }
    return caveats.stream().anyMatch(Caveat::doubt)
        ? new Headline(Tone.WARNING, Words.of(drain).done + ", not confirmed")
        : new Headline(Tone.GOOD, Words.of(drain).done);
  }

  private static Headline stillDraining(DrainStatus drain) {
    if (drain.blocked() > 0) {
      return new Headline(
          Tone.ALARM,
          Words.of(drain).doing + "; " + ReportFigures.count(drain.blocked()) + " blocked");
    } else if (drain.late()) {
      return new Headline(Tone.ALARM, Words.of(drain).doing + "; behind the deadline");
    }
    return drain.deadlineEpochMs() != null && drain.forecastEpochMs() != null
        ? new Headline(Tone.GOOD, Words.of(drain).doing + "; on time")
        : new Headline(Tone.PLAIN, Words.of(drain).doing);
  }

  private Headline unlessLate(Tone tone, String words, String wordsIfLate) {
    return late ? new Headline(Tone.ALARM, wordsIfLate) : new Headline(tone, words);
  }

  private Headline moving() {
    if (vms.blocked() > 0) {
      return new Headline(Tone.ALARM, "Moving; " + ReportFigures.count(vms.blocked()) + " blocked");
    } else if (late && vms.unheard() > 0) {
      return new Headline(
          Tone.ALARM, "Silent agents hold up " + ReportFigures.count(vms.unheard()));
    } else if (late) {
      return stalledInTime
          ? new Headline(Tone.WARNING, "No forecast; deadline at risk")
          : new Headline(Tone.ALARM, "Behind the deadline");
    } else if (held > 0) {
      return new Headline(Tone.WARNING, "Moving; " + ReportFigures.count(held) + " held up");
    }
    return forecast ? new Headline(Tone.GOOD, "On time") : new Headline(Tone.PLAIN, "Moving");
  }
}
