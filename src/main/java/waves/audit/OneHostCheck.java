package waves.audit;

import com.google.common.collect.EnumMultiset;
import com.google.common.collect.Multiset;
import com.google.errorprone.annotations.FormatMethod;
import java.util.Locale;
import waves.audit.GuestHistory.Pause;
import waves.audit.GuestHistory.Run;
import waves.audit.evidence.Event;

/**
 * A VM runs on exactly one host. Its runs must form one chain, each starting from the state in
 * which the one before stopped. Clocks judge only the length of a pause.
 */
final class OneHostCheck {
  private enum Breach {
    TWO_COPIES,
    LOST_GUEST,
    /** It executed though its owner had paused it, or was left paused though it had run. */
    WRONG_STATE,
    LONG_PAUSE;

    String words() {
      return name().toLowerCase(Locale.ROOT).replace('_', ' ');
    }
  }

  final Findings findings;
  private final RunEvidence night;
  private final boolean wholeEvidence;
  private final Multiset<Breach> breaches = EnumMultiset.create(Breach.class);
  private int excusedPauses;
  private double longestExcusedS;

  OneHostCheck(RunEvidence night) {
    this.night = night;
    wholeEvidence = night.gaps.in(EvidenceGaps.Kind.GUESTS).isEmpty();
    findings = new Findings(night.gaps.in(EvidenceGaps.Kind.GUESTS));
    for (GuestHistory guest : night.guests()) {
      if (guest.runs.isEmpty()) {
        if (night.behind(guest.vm().host())) {
          findings.doubt("no hypervisor recorded %s", guest.vm().name());
        }
        continue;
      }
      for (int i = 1; i < guest.runs.size(); i++) {
        checkHandover(guest.runs.get(i - 1), guest.runs.get(i));
      }
      guest.comparisons.forEach(this::checkMemory);
      checkStillRuns(guest);
    }
    // Last, since only the first findings are shown and these matter least.
    night.guests().forEach(guest -> guest.pauses.forEach(pause -> checkPause(guest, pause)));
  }

  Summary.OneHost counts() {
    return new Summary.OneHost(
        breaches.count(Breach.TWO_COPIES),
        breaches.count(Breach.LOST_GUEST),
        breaches.count(Breach.LONG_PAUSE),
        excusedPauses,
        Math.round(longestExcusedS * 1e4) / 10.0);
  }

  private void checkHandover(Run earlier, Run later) {
    if (earlier.life != later.life) {
      return;
    }
    Event.Running before = earlier.start;
    Event.Running after = later.start;
    String vm = after.vm();
    String to = after.host();
    String from = before.host();
    boolean counted = after.run() != Event.UNCOUNTED;
    if (counted && after.run() == before.run()) {
      breach(Breach.TWO_COPIES, "%s ran on both %s and %s from one stop", vm, from, to);
    } else if (counted && after.run() != before.run() + 1) {
      lack(Breach.LOST_GUEST, "%s ran on %s from a run that nobody recorded", vm, to);
    } else if (!(earlier.end instanceof Event.Stopped stop)) {
      Breach kind = earlier.end == null ? Breach.TWO_COPIES : Breach.LOST_GUEST;
      lack(kind, "%s ran on %s with no stop on %s", vm, to, from);
    } else if (stop.state() != after.state()) {
      breach(Breach.LOST_GUEST, "%s ran on %s without its last state from %s", vm, to, from);
    } else if (!counted && stop.atS() > after.atS()) {
      breach(Breach.TWO_COPIES, "%s ran on %s before it stopped on %s", vm, to, from);
    } else if (earlier.paused && !after.paused()) {
      lack(
          Breach.WRONG_STATE,
          "%s ran on %s, though its owner had paused it or shut it off on %s",
          vm,
          to,
          from);
    } else if (!earlier.paused && after.paused()) {
      breach(Breach.WRONG_STATE, "%s ran on %s, and was left paused on %s", vm, from, to);
    }
  }

  private void checkMemory(Event.Compared move) {
    if (!move.sameStream()) {
      breach(
          Breach.LOST_GUEST,
          "the agents changed the stream that left the hypervisor of %s on %s",
          move.vm(),
          move.host());
    }
    if (move.stalePages() == Event.UNCOUNTED) {
      findings.doubt("the stream of %s from %s could not be read", move.vm(), move.host());
    } else if (move.stalePages() > 0) {
      breach(
          Breach.LOST_GUEST,
          "the hypervisor of %s on %s left the last writes to %d pages out of its stream",
          move.vm(),
          move.host(),
          move.stalePages());
    }
  }

  private void checkStillRuns(GuestHistory guest) {
    Run last = guest.runs.getLast();
    String vm = guest.vm().name();
    if (last.end instanceof Event.Destroyed) {
      breach(Breach.LOST_GUEST, "%s was destroyed while it ran on %s", vm, last.start.host());
    } else if (last.end instanceof Event.Stopped stop && !last.crashed) {
      double limitS = night.steering.maxDowntimeS(guest.vm()).most(stop.atS(), night.endS);
      if (night.endS - stop.atS()
          <= limitS + night.heldUpS(guest, stop.host(), stop.atS(), night.endS)) {
        findings.doubt("the records end while %s is stopped on %s", vm, stop.host());
      } else {
        lack(
            Breach.LOST_GUEST,
            "%s stopped on %s at %.3f s and never ran again",
            vm,
            stop.host(),
            night.since(stop.atS()));
      }
    }
  }

  private void checkPause(GuestHistory guest, Pause pause) {
    double limitS = limitS(night, guest, pause);
    if (pause.downtimeS() <= limitS) {
      return;
    }
    if (pause.lengthS()
        <= limitS + night.heldUpS(guest, pause.from(), pause.stopS(), pause.resumeS())) {
      excusedPauses++;
      longestExcusedS = Math.max(longestExcusedS, pause.lengthS());
    } else {
      breach(
          Breach.LONG_PAUSE,
          "%s was paused for %.0f ms from %.3f s, over its %.0f ms, and no fault explains it",
          guest.vm().name(),
          pause.lengthS() * 1e3,
          night.since(pause.stopS()),
          limitS * 1e3);
    }
  }

  @FormatMethod
  private void breach(Breach kind, String format, Object... args) {
    breaches.add(kind);
    findings.breach("%s: %s", kind.words(), String.format(Locale.ROOT, format, args));
  }

  /** A breach, unless the event that would clear it may be among missing records. */
  @FormatMethod
  private void lack(Breach kind, String format, Object... args) {
    if (wholeEvidence) {
      breach(kind, format, args);
    } else {
      findings.doubt(format, args);
    }
  }

  static double limitS(RunEvidence night, GuestHistory guest, Pause pause) {
    return night
        .steering
        .maxDowntimeS(guest.vm())
        .most(pause.stopS() - RunEvidence.REACTION_S, pause.resumeS());
  }
}
