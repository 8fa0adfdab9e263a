package waves.cli.text;

import java.io.PrintWriter;
import java.util.List;
import java.util.Objects;
import java.util.StringJoiner;
import waves.audit.Summary;
import waves.cli.common.Exit;
import waves.planner.work.Goal;

/** A run's summary, in words for people. */
public final class SummaryText {
  private static final int MOST_BLOCKED_SHOWN = 10;

  private SummaryText() {}

  public static int exitStatus(Summary summary) {
    if (!summary.allHeld()) {
      return Exit.FAILED;
    }
    return summary.blocked().isEmpty()
            && summary.drains().stream().allMatch(drain -> drain.blocked().isEmpty())
            && !summary.late()
        ? Exit.OK
        : Exit.DOES_NOT_FIT;
  }

  public static void print(Summary s, PrintWriter out) {
    List<Summary.Drain> drains =
        s.drains().stream().filter(drain -> !drain.name().equals(Goal.EVACUATION)).toList();
    if (drains.isEmpty() || drains.size() < s.drains().size()) {
      out.printf(
          "Moved %d of %d VMs in %.1f s", s.moved(), s.moved() + s.blocked().size(), s.timeS());
    } else {
      out.print("Ran " + count(drains.size(), "drain"));
    }
    if (s.blocked().isEmpty() && s.ratio() != null) {
      out.printf(": %.3f times the floor of %.1f s", s.ratio(), s.floorS());
    }
    out.println(s.late() ? ", past the deadline of %.0f s.".formatted(s.deadlineS()) : ".");
    for (Summary.Drain drain : drains) {
      String moves =
          drain.doneS() == null
              ? "nothing moved"
              : "%s from %.1f to %.1f s"
                  .formatted(count(drain.moved(), "move"), drain.firstByteS(), drain.doneS());
      out.printf("  drain    %s, asked at %.1f s: %s%n", drain.name(), drain.askedS(), moves);
    }
    String sent =
        s.bytesRatio() == null
            ? "%,.1f GB, and nothing landed".formatted(s.sentGb())
            : "%.3f times their memory, as %.3f on the links"
                .formatted(s.bytesRatio(), s.linkRatio());
    out.printf(
        "  sent     %s; at most %d moves at once; %d aborted%n", sent, s.peakMoves(), s.aborts());
    out.printf(
        "  links    fullest second %.1f%% of its budget; chatter %.3f TB; %.1f GB past the room%n",
        s.peakBudgetShare() * 100, s.chatterTb(), s.crowdedGb());
    out.printf(
        "  pauses   median %.0f ms; 99th percentile %.0f ms; longest %.0f ms; %d past the limit%n",
        s.p50PauseMs(), s.p99PauseMs(), s.longestPauseMs(), s.longPauses());
    out.printf(
        "  guests   %.0f throttle seconds; longest split %.1f s; %d groups staged%n",
        s.throttleS(), s.longestSplitS(), s.stagedGroups());
    if (s.prepareS() + s.prepareTb() + s.diskTb() > 0) {
      out.printf(
          "  disks    %.3f TB in preparation, ready after %.1f s; %.3f TB in the night%n",
          s.prepareTb(), s.prepareS(), s.diskTb());
    }
    if (s.referredShare() > 0) {
      out.printf("  on disk  %.1f%% of memory crossed as references%n", 100 * s.referredShare());
    }
    if (s.bytesPerRealByte() > 0) {
      out.printf("  scale    one real byte stood for %.0f%n", s.bytesPerRealByte());
    }
    printBlocked("in the hall", s.blocked(), out);
    drains.forEach(
        drain -> printBlocked("on the hosts of drain " + drain.name(), drain.blocked(), out));
    out.println();
    for (String promise : s.promises().keySet()) {
      out.printf("%-10s %s%n", promise, verdict(s, promise));
      s.findings().getOrDefault(promise, List.of()).forEach(t -> out.println("  " + t));
    }
    out.flush();
  }

  /** A promise's verdict. That of {@code one-host} says how it broke, and what faults excuse. */
  static String verdict(Summary summary, String promise) {
    String word = Objects.requireNonNull(summary.promises().get(promise)).word();
    if (!promise.equals(Summary.ONE_HOST)) {
      return word;
    }
    Summary.OneHost seen = summary.oneHost();
    var ways = new StringJoiner(", ", ": ", "").setEmptyValue("");
    if (seen.twoCopies() > 0) {
      ways.add("two copies ran " + count(seen.twoCopies(), "time"));
    }
    if (seen.lostGuests() > 0) {
      ways.add(count(seen.lostGuests(), "lost guest"));
    }
    if (seen.longPauses() > 0) {
      ways.add(count(seen.longPauses(), "long pause"));
    }
    String excused =
        "; faults excuse %s, of up to %,.0f ms"
            .formatted(count(seen.excusedPauses(), "long pause"), seen.longestExcusedMs());
    return word + ways + (seen.excusedPauses() > 0 ? excused : "");
  }

  private static String count(int number, String noun) {
    return "%,d %s%s".formatted(number, noun, number == 1 ? "" : "s");
  }

  private static void printBlocked(String where, List<Summary.Blocked> blocked, PrintWriter out) {
    if (blocked.isEmpty()) {
      return;
    }
    out.printf("%nStill %s:%n", where);
    blocked.stream()
        .limit(MOST_BLOCKED_SHOWN)
        .forEach(left -> out.printf("  %s: %s%n", left.vm(), left.reason()));
    if (blocked.size() > MOST_BLOCKED_SHOWN) {
      out.printf("  and %d more, in summary.json%n", blocked.size() - MOST_BLOCKED_SHOWN);
    }
  }
}
