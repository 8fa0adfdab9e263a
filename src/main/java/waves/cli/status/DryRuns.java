package waves.cli.status;

import com.google.common.base.CharMatcher;
import java.io.IOException;
import java.io.PrintWriter;
import java.util.List;
import waves.cli.common.Exit;
import waves.control.proto.Command;
import waves.planner.preview.Preview;
import waves.scheduler.api.ApiClient;
import waves.site.BadInput;
import waves.site.Times;
import waves.site.Units;

/** Shows what a drain or a rebalance would do. */
public final class DryRuns {
  /** The rest are in the JSON. */
  private static final int MOST_LINES = 50;

  private DryRuns() {}

  /** Prints the preview of the command, and returns the exit status. */
  public static int show(SteeringCommand command, ApiClient client) throws IOException {
    Command.Builder asked = Command.newBuilder();
    command.ask(asked, client);
    if (asked.hasSteerDrain()) {
      throw new BadInput(
          "--dry-run shows what a new drain would do, and cannot go with a change of a drain.");
    }
    Preview preview;
    try {
      preview = client.preview(asked.build());
    } catch (BadInput refused) {
      throw new BadInput(
          "The command would be refused: %s."
              .formatted(
                  CharMatcher.is('.').trimTrailingFrom(String.valueOf(refused.getMessage()))),
          refused);
    }
    command.print(preview, out -> describe(preview, asked.getDrain().getWithinS(), out));
    return fits(preview, asked.getDrain().getWithinS()) || asked.hasRebalance()
        ? Exit.OK
        : Exit.DOES_NOT_FIT;
  }

  private static boolean fits(Preview preview, double withinS) {
    return preview.blocked().isEmpty()
        && preview.timeS() instanceof Double timeS
        && (withinS == 0 || timeS <= withinS);
  }

  static void describe(Preview preview, double withinS, PrintWriter out) {
    List<Preview.PreviewedMove> moves = preview.moves();
    if (!moves.isEmpty()) {
      var table = new TextTable<Preview.PreviewedMove>();
      if (preview.turns() > 1) {
        table.number(
            preview.halls().isEmpty() ? "TURN" : "STAGE", move -> Integer.toString(move.turn()));
      }
      table
          .text("VM", Preview.PreviewedMove::vm)
          .text("FROM", Preview.PreviewedMove::fromHost)
          .text("TO", Preview.PreviewedMove::toHost)
          .number("MEMORY", move -> Units.size((double) move.memoryBytes()))
          .print(moves.subList(0, Math.min(MOST_LINES, moves.size())), out);
      more(moves.size(), out);
    }
    preview.blocked().stream()
        .limit(MOST_LINES)
        .forEach(vm -> out.printf("VM \"%s\" cannot move: %s.%n", vm.vm(), vm.reason()));
    more(preview.blocked().size(), out);
    for (Preview.HallLoad hall : preview.halls()) {
      out.printf(
          "Hall \"%s\": its %,d open hosts have %.0f%% of their memory and %.0f%% of their vCPUs in"
              + " use. The furthest from that is %.0f points off, and would be %.0f.%n",
          hall.hall(),
          hall.hosts(),
          100 * hall.meanMemory(),
          100 * hall.meanVcpus(),
          100 * hall.worstBefore(),
          100 * hall.worstAfter());
    }
    if (moves.isEmpty()) {
      out.println("Nothing would move.");
      return;
    }
    out.printf(
        "%,d %s of %s in all would %s.%n",
        moves.size(),
        moves.size() == 1 ? "move" : "moves",
        Units.size(moves.stream().mapToDouble(move -> (double) move.memoryBytes()).sum()),
        preview.timeS() instanceof Double timeS
            ? "take about %s, if no other moves are under way".formatted(Times.words(timeS))
            : "wait, since the links have no room for them; see `waves status`");
    if (preview.turns() > 1 && preview.halls().isEmpty()) {
      out.printf(
          "Add the time for which you keep the empty hosts, in each of %,d turns.%n",
          preview.turns());
    }
    if (withinS > 0 && preview.timeS() instanceof Double timeS && timeS > withinS) {
      out.printf("That is longer than the %s of --within.%n", Times.words(withinS));
    }
    out.println("Nothing was changed. To go ahead, repeat the command without --dry-run.");
  }

  private static void more(int count, PrintWriter out) {
    if (count > MOST_LINES) {
      out.printf("... and %,d more, which --json lists.%n", count - MOST_LINES);
    }
  }
}
