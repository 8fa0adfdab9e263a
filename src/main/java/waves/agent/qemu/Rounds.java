package waves.agent.qemu;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import waves.agent.hypervisor.Progress;

/**
 * Turns what {@code query-migrate} says into {@link Progress}. QEMU's own figure for what is left
 * leaves out what it has buffered, and what was dirtied since it last looked.
 */
final class Rounds {
  /** The pages that QEMU gathers for one write, which it counts neither as sent nor as left. */
  private static final long GATHERED_BYTES = 128 << 10;

  /**
   * QEMU does not count a write to a page that already waits. So while it looks all the time and
   * more than this waits, its dirty rate is only the rate of the stream, and is not passed on.
   */
  private static final double SHORT_BACKLOG_S = 0.25;

  private final boolean alwaysLooks;
  private double dirtyBytesPerS;
  private long looks = 1;
  private double lookedAtS;
  private long looksInRoundOne = 1;
  private long emptyBytes;
  private boolean pastRoundOne;
  private Progress latest;

  Rounds(long memoryBytes, boolean alwaysLooks, double sampledBytesPerS, double nowS) {
    latest = new Progress(0, memoryBytes, 1, 0);
    dirtyBytesPerS = sampledBytesPerS;
    lookedAtS = nowS;
    this.alwaysLooks = alwaysLooks;
  }

  /**
   * Takes in a reply.
   *
   * @param readBytes how much of the stream the agent has taken
   */
  Progress read(JsonNode migration, long readBytes, double nowS) throws IOException {
    JsonNode ram = migration.path("ram");
    String status = migration.path("status").asText();
    if (status.equals("setup")) {
      return latest;
    } else if (!status.equals("active")) {
      throw new IOException(
          "QEMU's migration is %s: %s".formatted(status, migration.path("error-desc").asText()));
    }
    long pageBytes = ram.path("page-size").asLong();
    long totalBytes = ram.path("total").asLong();
    if (ram.path("dirty-sync-count").asLong() != looks) {
      looks = ram.path("dirty-sync-count").asLong();
      lookedAtS = nowS;
    }
    // The first pass visits every page once, whatever is dirtied meanwhile.
    long skippedBytes = ram.path("duplicate").asLong() * pageBytes;
    double passed =
        Math.min(
            1, (ram.path("normal-bytes").asDouble() + (double) skippedBytes) / (double) totalBytes);
    if (!pastRoundOne) {
      emptyBytes = Math.min(skippedBytes, totalBytes);
      looksInRoundOne = looks;
      pastRoundOne = passed >= 1;
    }
    double measuredBytesPerS = ram.path("dirty-pages-rate").asDouble() * (double) pageBytes;
    if (pastRoundOne && measuredBytesPerS > 0) {
      dirtyBytesPerS = measuredBytesPerS;
    }
    double unseenBytes =
        passed * Math.min(dirtyBytesPerS * (nowS - lookedAtS), (double) (totalBytes - emptyBytes));
    long bufferedBytes = Math.max(0, ram.path("transferred").asLong() - readBytes) + GATHERED_BYTES;
    boolean masked =
        alwaysLooks && ram.path("remaining").asDouble() > SHORT_BACKLOG_S * measuredBytesPerS;
    latest =
        new Progress(
            readBytes,
            Math.min(totalBytes, ram.path("remaining").asLong() + (long) unseenBytes)
                + bufferedBytes,
            pastRoundOne ? (int) Math.min(Integer.MAX_VALUE, 2 + looks - looksInRoundOne) : 1,
            pastRoundOne && !masked ? measuredBytesPerS : 0,
            emptyBytes);
    return latest;
  }

  /** When QEMU was last seen to have looked for dirty pages. */
  double lookedAtS() {
    return lookedAtS;
  }

  /** The last reading, less what has been read since. */
  Progress afterStop(long readBytes) {
    return new Progress(
        readBytes,
        Math.max(0, latest.remainingBytes() - (readBytes - latest.sentBytes())),
        latest.round(),
        latest.dirtyBytesPerS(),
        emptyBytes);
  }
}
