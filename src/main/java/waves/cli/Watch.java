package waves.cli;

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
final class Watch {
  private static final Duration PERIOD = Duration.ofSeconds(1);
  private static final String CLEAR_SCREEN = "\033[H\033[2J";

  /**
   * What to show.
   *
   * @param exitStatus counts only if it is over
   */
  record Frame(
      Object value, Consumer<PrintWriter> words, String line, boolean over, int exitStatus) {}

  @FunctionalInterface
  interface Source {
    Frame next() throws IOException;
  }

  private final PrintWriter out;
  private final boolean json;
  private final boolean terminal = Progress.onTerminal();
  private String lastLine = "";

  Watch(PrintWriter out, boolean json) {
    this.out = out;
    this.json = json;
  }

  int follow(Source source) throws IOException, InterruptedException {
    Frame frame = source.next();
    show(frame);
    // A closed pipe shows as an error on the writer.
    while (!frame.over() && !out.checkError()) {
      Thread.sleep(PERIOD);
      try {
        frame = source.next();
        show(frame);
      } catch (ApiClient.Refused e) {
        throw e;
      } catch (IOException e) {
        System.err.println("OUT OF DATE, still trying. " + e.getMessage());
      }
    }
    return frame.over() ? frame.exitStatus() : Exit.FAILED;
  }

  private void show(Frame frame) throws IOException {
    if (json) {
      out.println(Json.MAPPER.writeValueAsString(frame.value()));
    } else if (terminal || frame.over() || lastLine.isEmpty()) {
      out.print((terminal ? CLEAR_SCREEN : "") + Output.text(frame.words()));
    } else if (!frame.line().equals(lastLine)) {
      long now = System.currentTimeMillis();
      out.print(Output.text(text -> text.println(When.words(now, now) + " " + frame.line())));
    }
    lastLine = frame.line();
    out.flush();
  }
}
