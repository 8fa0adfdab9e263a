package waves.scheduler.api;

import com.fasterxml.jackson.annotation.JsonEnumDefaultValue;
import java.util.List;
import org.jspecify.annotations.Nullable;
import waves.report.Report.Tone;

/**
 * Something that is wrong now, whichever evacuation or drain is open.
 *
 * @param count how many VMs or hosts it concerns, or 1 for a trouble of the whole cluster
 * @param headline the trouble in a few words
 * @param text what is wrong, with the first names, and what to do about it
 * @param fix the command to run next, if one command is right in every case
 * @param subjects the first of the VMs or hosts that it concerns
 */
public record Trouble(
    Kind kind,
    int count,
    String headline,
    String text,
    @Nullable String fix,
    List<String> subjects) {

  /** The kinds of trouble, the worst first. */
  public enum Kind {
    /** VMs that run on two hosts at once, which can corrupt a disk that both copies write. */
    RUNS_TWICE,
    /** Guests that a move has stopped for longer than their downtime limit. */
    STOPPED,
    /** VMs that ended with their host, or in or soon after a switchover. */
    LOST,
    /** The operator has paused all moves. */
    PAUSED,
    /** Hosts whose agent does not answer, and that were not declared off. */
    SILENT_HOST,
    /** Moves are due, and are held up with no end in sight. */
    STALLED,
    /** Never sent. A client reads as this any value of a later release. */
    @JsonEnumDefaultValue
    UNRECOGNIZED;

    /** The least colour that it gives the verdict. */
    public Tone tone() {
      return this == RUNS_TWICE || this == STOPPED ? Tone.ALARM : Tone.WARNING;
    }
  }
}
