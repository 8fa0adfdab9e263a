package waves.agent.qemu;

import java.io.IOException;
import java.time.Duration;
import java.util.Map;

/** Samples a guest's writes with {@code calc-dirty-rate}, which hashes random pages twice. */
final class DirtyRate {
  private static final Duration ANSWER_LIMIT = Duration.ofSeconds(30);
  private static final double MIB = 1 << 20;

  /** How many pages a window aims to hash, within what QEMU takes for a GiB. */
  private static final long PAGES = 65_536;

  private static final int LEAST_PAGES_A_GIB = 128;
  private static final int MOST_PAGES_A_GIB = 16_384;

  /** One window sees a sixteenth of the writes at best, so as many as fit in this are averaged. */
  private static final double SPAN_S = 1.5;

  private DirtyRate() {}

  /** The distinct bytes written in a window, over its length. */
  static double bytesPerS(QemuCommands qmp, long memoryBytes, double windowS) throws IOException {
    long windowMs = Math.round(windowS * 1000);
    Map<String, Object> window =
        Map.of(
            "calc-time",
            windowMs,
            "calc-time-unit",
            "millisecond",
            "sample-pages",
            Math.clamp((PAGES << 30) / memoryBytes, LEAST_PAGES_A_GIB, MOST_PAGES_A_GIB));
    int windows = Math.max(1, (int) (SPAN_S / windowS));
    double sum = 0;
    for (int i = 0; i < windows; i++) {
      qmp.call("calc-dirty-rate", window);
      Polling.sleep(Duration.ofMillis(windowMs));
      Polling.await(
          ANSWER_LIMIT,
          qmp,
          "finish a sample",
          () -> qmp.call("query-dirty-rate").has("dirty-rate"));
      // QEMU rounds down to whole MiB a second.
      sum += qmp.call("query-dirty-rate").path("dirty-rate").asDouble() + 0.5;
    }
    return MIB * sum / windows;
  }
}
