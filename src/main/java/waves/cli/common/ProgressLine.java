package waves.cli.common;

import java.io.Console;
import java.io.PrintStream;
import java.time.Duration;
import java.util.function.Supplier;

/**
 * Progress on standard error: one line that is redrawn on a terminal, and a plain line every few
 * seconds in a log. Any thread may call it, as often as it likes.
 */
public final class ProgressLine implements AutoCloseable {
  private static final int BAR_COLUMNS = 20;
  private static final int LINE_COLUMNS = 79;
  private static final String ERASE_LINE = "\r\033[K";

  private final PrintStream err = System.err;
  private final boolean terminal = onTerminal();
  private final long gapNanos = Duration.ofMillis(terminal ? 100 : 5000).toNanos();
  private long shownNanos = System.nanoTime();

  /** Shows how far the work is, from 0 to 1, unless the last update was a moment ago. */
  public void update(double fraction, String text) {
    update(fraction, () -> text);
  }

  /** The same, for a caller too busy to write a text that is not shown. */
  public synchronized void update(double fraction, Supplier<String> words) {
    long now = System.nanoTime();
    if (now - shownNanos < gapNanos) {
      return;
    }
    shownNanos = now;
    String text = words.get();
    int percent = Math.clamp((long) (fraction * 100), 0, 100);
    if (terminal) {
      int filled = percent * BAR_COLUMNS / 100;
      String bar = "#".repeat(filled) + "-".repeat(BAR_COLUMNS - filled);
      String line = "[%s] %3d%% %s".formatted(bar, percent, text);
      err.print(ERASE_LINE + line.substring(0, Math.min(line.length(), LINE_COLUMNS)));
      err.flush();
    } else {
      err.printf("%3d%% %s%n", percent, text);
    }
  }

  /** Prints a line that stays. */
  public synchronized void note(String text) {
    err.println(terminal ? ERASE_LINE + text : text);
  }

  @Override
  public synchronized void close() {
    if (terminal) {
      err.print(ERASE_LINE);
      err.flush();
    }
  }

  static boolean onTerminal() {
    Console console = System.console();
    return console != null && console.isTerminal() && !"dumb".equals(System.getenv("TERM"));
  }
}
