package waves.scheduler.view;

import java.util.ArrayList;
import java.util.List;
import waves.report.Figures;
import waves.report.Report.Tone;
import waves.scheduler.api.Status;

/** A status in the few words that head the page. It is good only if nothing needs a person. */
record Headline(Tone tone, String words) {
  static Headline of(Status status) {
    if (!status.stopped().isEmpty()) {
      return new Headline(Tone.ALARM, Figures.count(status.stopped().size()) + " not running");
    }
    Headline progress = progress(status);
    List<String> caveats = caveats(status);
    if (caveats.isEmpty()) {
      return progress;
    }
    return new Headline(
        progress.tone == Tone.ALARM ? Tone.ALARM : Tone.WARNING,
        progress.words + "; " + String.join("; ", caveats));
  }

  private static Headline progress(Status status) {
    boolean late = status.late();
    return switch (status.state()) {
      case NO_INVENTORY -> new Headline(Tone.PLAIN, "No inventory");
      case IDLE ->
          late ? new Headline(Tone.ALARM, "Given up, late") : new Headline(Tone.PLAIN, "Idle");
      case SCHEDULED ->
          late
              ? new Headline(Tone.ALARM, "Scheduled; deadline at risk")
              : new Headline(Tone.PLAIN, "Scheduled");
      case PAUSED ->
          late
              ? new Headline(Tone.ALARM, "Paused; deadline at risk")
              : new Headline(Tone.WARNING, "Paused");
      case BLOCKED -> new Headline(Tone.ALARM, "Blocked");
      case MOVING -> moving(status);
      case DONE -> late ? new Headline(Tone.ALARM, "Done, late") : new Headline(Tone.GOOD, "Done");
    };
  }

  private static Headline moving(Status status) {
    Status.Counts vms = status.vms();
    if (vms.blocked() > 0) {
      return new Headline(Tone.ALARM, "Moving; " + Figures.count(vms.blocked()) + " blocked");
    } else if (status.late() && vms.unheard() > 0) {
      return new Headline(Tone.ALARM, "Silent agents hold up " + Figures.count(vms.unheard()));
    } else if (status.late()) {
      return new Headline(Tone.ALARM, "Behind the deadline");
    }
    int held = StatusNotices.held(status).stream().mapToInt(Status.Waiting::vms).sum();
    if (held > 0) {
      return new Headline(Tone.WARNING, "Moving; " + Figures.count(held) + " held up");
    }
    boolean judged = status.finishEpochMs() != null && status.deadlineEpochMs() != null;
    return judged ? new Headline(Tone.GOOD, "On time") : new Headline(Tone.PLAIN, "Moving");
  }

  /** What will be wrong even when every VM that is due has moved. */
  private static List<String> caveats(Status status) {
    Status.Counts vms = status.vms();
    List<String> caveats = new ArrayList<>();
    if (status.state() != Status.State.IDLE) {
      String where = status.state() == Status.State.DONE ? "still in" : "to stay in";
      note(caveats, vms.staying(), where + " the hall");
    }
    note(caveats, vms.returning(), "moving back");
    note(caveats, vms.unknown(), "unknown");
    note(caveats, vms.gone(), "gone");
    if (vms.unheard() == 0) {
      note(caveats, vms.onSilentHosts(), "on silent hosts");
    }
    caveats.addAll(status.hallDoubts());
    return caveats;
  }

  private static void note(List<String> caveats, int vms, String what) {
    if (vms > 0) {
      caveats.add(Figures.count(vms) + " " + what);
    }
  }
}
