package waves.agent.compression;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.slf4j.LoggerFactory;

/**
 * An agent may run at real-time priority, for its switchovers. Threads that compress for minutes on
 * end would then shut out the guests, and take turns with the switchovers.
 */
final class Priority {
  private static final Path THREAD = Path.of("/proc/thread-self");

  /** Of the fields of a thread's {@code stat} that follow its name. */
  private static final int REAL_TIME_PRIORITY_FIELD = 37;

  private Priority() {}

  /** Gives the calling thread the ordinary priority, if it has inherited a real-time one. */
  static void giveUpRealTime() {
    try {
      if (Files.exists(THREAD) && isRealTime()) {
        String id = THREAD.toRealPath().getFileName().toString();
        var chrt = new ProcessBuilder("chrt", "--other", "--pid", "0", id).inheritIO();
        chrt.start().onExit().join();
      }
    } catch (IOException e) {
      LoggerFactory.getLogger(Priority.class)
          .warn("compressing at real-time priority cause=\"{}\"", e.toString());
    }
  }

  private static boolean isRealTime() throws IOException {
    String stat = Files.readString(THREAD.resolve("stat"));
    String[] fields = stat.substring(stat.lastIndexOf(')') + 2).split(" ", -1);
    return !fields[REAL_TIME_PRIORITY_FIELD].equals("0");
  }
}
