package waves.cli.common;

import java.io.IOException;
import java.io.PrintWriter;
import java.time.Duration;
import java.util.function.Consumer;
import waves.scheduler.api.ApiClient;
import waves.site.Json;

/**
 * Shows something once a second until it is over: redrawn on a terminal, a line for each change in
 * a log, a line each time as JSON. It rides out the loss of the leader.
 */
public final class Watch {
  private static final Duration PERIOD = Duration.ofSeconds(1);

  /** Long enough for an agent that is restarting to be heard again. */
  private static final int MOST_FRAMES_IN_DOUBT = 10;

  private static final String CLEAR_SCREEN = "\033[H\033[2J";

  /** Whether what is watched is over. */
  public enum Ending {
    NOT_YET,
    WELL,
    BADLY,
    /** Badly, unless it clears up soon. */
    IN_DOUBT,
    /** The cluster cannot tell how it has ended, unless that clears up soon. */
    NOT_KNOWN;

    private boolean mayClearUp() {
      return this == IN_DOUBT || this == NOT_KNOWN;
    }
  }

  /** What to show. */
  public record Frame(Object value, Consumer<PrintWriter> words, String line, Ending ending) {}

  @FunctionalInterface
  public interface Source {
    Frame next() throws IOException;
  }

  private final PrintWriter out;
  private final boolean json;
  private final boolean terminal = ProgressLine.onTerminal();
  private String lastLine = "";
  private int framesInDoubt;

  public Watch(PrintWriter out, boolean json) {
    this.out = out;
    this.json = json;
  }

  public int follow(Source source) throws IOException, InterruptedException {
    Frame frame = source.next();
    show(frame);
    // A closed pipe shows as an error on the writer.
    while (!isOver(frame) && !out.checkError()) {
      Thread.sleep(PERIOD);
      try {
        frame = source.next();
        show(frame);
      } catch (IOException e) {
        rideOut(e);
      }
    }
    if (!isOver(frame) || frame.ending() == Ending.NOT_KNOWN) {
      return Exit.FAILED;
    }
    return frame.ending() == Ending.WELL ? Exit.OK : Exit.DOES_NOT_FIT;
  }

  /** Tells of a read that no leader answered. It throws a refusal, which no repeat would mend. */
  public static void rideOut(IOException failure) throws IOException {
    if (failure instanceof ApiClient.Refused) {
      throw failure;
    }
    System.err.println("OUT OF DATE, still trying. " + failure.getMessage());
  }

  private boolean isOver(Frame frame) {
    return frame.ending().mayClearUp()
        ? framesInDoubt >= MOST_FRAMES_IN_DOUBT
        : frame.ending() != Ending.NOT_YET;
  }

  private void show(Frame frame) throws IOException {
    framesInDoubt = frame.ending().mayClearUp() ? framesInDoubt + 1 : 0;
    if (json) {
      out.println(Json.MAPPER.writeValueAsString(frame.value()));
    } else if (terminal || isOver(frame) || lastLine.isEmpty()) {
      out.print((terminal ? CLEAR_SCREEN : "") + Output.text(frame.words()));
    } else if (!frame.line().equals(lastLine)) {
      long now = System.currentTimeMillis();
      out.print(Output.text(text -> text.println(When.words(now, now) + " " + frame.line())));
    }
    lastLine = frame.line();
    out.flush();
  }
}
