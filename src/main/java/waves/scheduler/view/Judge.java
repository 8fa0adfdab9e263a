package waves.scheduler.view;

import java.util.List;
import org.jspecify.annotations.Nullable;
import waves.report.Figures;
import waves.report.Report.Tone;
import waves.scheduler.api.DrainStatus;
import waves.scheduler.api.Status;
import waves.scheduler.api.Status.State;
import waves.scheduler.api.Verdict;
import waves.scheduler.api.Verdict.Caveat;
import waves.scheduler.api.Verdict.Kind;
import waves.scheduler.api.Verdict.Outcome;

/**
 * Gives the {@link Verdict}. Nothing else decides whether an evacuation is done, or green.
 *
 * @param forecast there is both a forecast and a deadline to hold it against
 * @param givenUp how many VMs a cancel has left in the hall
 * @param stopped how many guests have run nowhere for longer than their limit
 * @param stopsUnheard some of those may run, since their hosts do not answer
 * @param held how many VMs wait for a person
 * @param draining a drain of hosts has work left
 * @param hallDrain the latest open drain of a whole hall. It gives the headline if no evacuation
 *     does
 */
record Judge(
    State state,
    Status.Counts vms,
    boolean late,
    boolean forecast,
    int givenUp,
    int stopped,
    boolean stopsUnheard,
    int held,
    List<Caveat> caveats,
    boolean draining,
    @Nullable DrainStatus hallDrain,
    boolean preparing) {
  private record Headline(Tone tone, String words) {}

  Verdict verdict() {
    Outcome outcome = outcome();
    Headline headline = headline(outcome);
    boolean marred = !caveats.isEmpty() && headline.tone() != Tone.ALARM;
    boolean notKnown =
        outcome == Outcome.IN_DOUBT
            && caveats.stream().filter(Caveat::doubt).allMatch(one -> one.kind().isUnknown());
    return new Verdict(
        outcome, marred ? Tone.WARNING : headline.tone(), headline.words(), notKnown, caveats);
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

  private Headline headline(Outcome outcome) {
    if (stopped > 0) {
      return new Headline(
          Tone.ALARM,
          Figures.count(stopped) + " not running" + (stopsUnheard ? ", as far as is known" : ""));
    }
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
    if (state == State.IDLE && !late && hallDrain != null) {
      return ofHall(hallDrain);
    }
    return switch (state) {
      case NO_INVENTORY -> new Headline(Tone.PLAIN, "No inventory");
      case IDLE ->
          unlessLate(
              Tone.PLAIN, draining ? "Draining" : preparing ? "Preparing" : "Idle", "Idle, late");
      case SCHEDULED -> unlessLate(Tone.PLAIN, "Scheduled", "Scheduled; deadline at risk");
      case PAUSED -> unlessLate(Tone.WARNING, "Paused", "Paused; deadline at risk");
      case BLOCKED -> new Headline(Tone.ALARM, "Blocked");
      case MOVING -> moving();
      case DONE, UNRECOGNIZED -> new Headline(Tone.WARNING, "Checking");
    };
  }

  /** Weighs a drain of a hall as an evacuation is weighed. */
  private Headline ofHall(DrainStatus drain) {
    String risk = drain.late() ? "; deadline at risk" : "";
    return switch (drain.state()) {
      case SCHEDULED ->
          new Headline(drain.late() ? Tone.ALARM : Tone.PLAIN, "Drain scheduled" + risk);
      case PAUSED -> new Headline(drain.late() ? Tone.ALARM : Tone.WARNING, "Drain paused" + risk);
      case BLOCKED -> new Headline(Tone.ALARM, "Drain blocked");
      case DONE -> drained(drain);
      case RUNNING, ENDED, UNRECOGNIZED -> stillDraining(drain);
    };
  }

  private Headline drained(DrainStatus drain) {
    if (drain.late()) {
      return new Headline(Tone.ALARM, "Drained late");
    } else if (drain.reason() != null) {
      return new Headline(Tone.WARNING, "Drained in part");
    } else if (draining) {
      return new Headline(Tone.PLAIN, "Draining");
    }
    return caveats.stream().anyMatch(Caveat::doubt)
        ? new Headline(Tone.WARNING, "Drained, not confirmed")
        : new Headline(Tone.GOOD, "Drained");
  }

  private static Headline stillDraining(DrainStatus drain) {
    if (drain.blocked() > 0) {
      return new Headline(Tone.ALARM, "Draining; " + Figures.count(drain.blocked()) + " blocked");
    } else if (drain.late()) {
      return new Headline(Tone.ALARM, "Draining; behind the deadline");
    }
    return drain.deadlineEpochMs() != null && drain.forecastEpochMs() != null
        ? new Headline(Tone.GOOD, "Draining; on time")
        : new Headline(Tone.PLAIN, "Draining");
  }

  private Headline unlessLate(Tone tone, String words, String wordsIfLate) {
    return late ? new Headline(Tone.ALARM, wordsIfLate) : new Headline(tone, words);
  }

  private Headline moving() {
    if (vms.blocked() > 0) {
      return new Headline(Tone.ALARM, "Moving; " + Figures.count(vms.blocked()) + " blocked");
    } else if (late && vms.unheard() > 0) {
      return new Headline(Tone.ALARM, "Silent agents hold up " + Figures.count(vms.unheard()));
    } else if (late) {
      return new Headline(Tone.ALARM, "Behind the deadline");
    } else if (held > 0) {
      return new Headline(Tone.WARNING, "Moving; " + Figures.count(held) + " held up");
    }
    return forecast ? new Headline(Tone.GOOD, "On time") : new Headline(Tone.PLAIN, "Moving");
  }
}
