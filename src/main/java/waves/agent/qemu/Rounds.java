package waves.agent.qemu;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import waves.agent.hypervisor.PreCopyProgress;

/**
 * Turns what {@code query-migrate} says into {@link PreCopyProgress}. QEMU's own figure for what is
 * left leaves out what it has buffered, and what was dirtied since it last looked.
 */
final class Rounds {
  /** What goes before each page in the stream. An empty page is one byte after that. */
  private static final long PAGE_HEADER_BYTES = 8;

  private final DirtyFigure dirty;
  private long looks = 1;
  private double lookedAtS;
  private long looksInRoundOne = 1;
  private long emptyBytes;
  private long hintedBytes;
  private boolean pastRoundOne;
  private long framingBytes;
  private double readAtS;
  private PreCopyProgress latest;

  Rounds(long memoryBytes, boolean alwaysLooks, double sampledBytesPerS, double nowS) {
    latest = new PreCopyProgress(0, memoryBytes, 1, 0);
    dirty = new DirtyFigure(alwaysLooks, sampledBytesPerS);
    lookedAtS = nowS;
    readAtS = nowS;
  }

  /**
   * Takes in a reply.
   *
   * @param readBytes how much of the stream the agent has taken
   */
  PreCopyProgress read(JsonNode migration, long readBytes, double nowS) throws IOException {
    JsonNode ram = migration.path("ram");
    String status = migration.path("status").asText();
    if (status.equals("setup")) {
      return latest;
    } else if (!status.equals("active") && !status.equals("pre-switchover")) {
      throw new IOException(
          "QEMU's migration is %s: %s".formatted(status, migration.path("error-desc").asText()));
    }
    long pageBytes = ram.path("page-size").asLong();
    long totalBytes = ram.path("total").asLong();
    long newLooks = ram.path("dirty-sync-count").asLong() - looks;
    if (newLooks > 0) {
      looks += newLooks;
      lookedAtS = nowS - (nowS - readAtS) / (double) (newLooks + 1);
    }
    readAtS = nowS;
    // The first pass visits every page once, whatever is dirtied meanwhile.
    long skippedBytes = ram.path("duplicate").asLong() * pageBytes;
    long visitedBytes = ram.path("normal-bytes").asLong() + skippedBytes;
    // But pages that the guest's balloon says are free leave the list without being counted.
    hintedBytes = Math.max(hintedBytes, totalBytes - visitedBytes - ram.path("remaining").asLong());
    double passed = Math.min(1, (double) (visitedBytes + hintedBytes) / (double) totalBytes);
    if (!pastRoundOne) {
      emptyBytes = Math.min(skippedBytes, totalBytes);
      looksInRoundOne = looks;
      pastRoundOne = passed >= 1;
    }
    dirty.read(
        ram.path("dirty-pages-rate").asDouble() * (double) pageBytes,
        ram.path("remaining").asDouble(),
        looks,
        pastRoundOne);
    double unseenBytes =
        passed
            * Math.min(
                dirty.likelyBytesPerS() * (nowS - lookedAtS), (double) (totalBytes - emptyBytes));
    long bufferedBytes = Math.max(0, producedBytes(ram) - readBytes);
    latest =
        new PreCopyProgress(
            readBytes,
            Math.min(totalBytes, ram.path("remaining").asLong() + (long) unseenBytes)
                + bufferedBytes,
            pastRoundOne ? (int) Math.min(Integer.MAX_VALUE, 2 + looks - looksInRoundOne) : 1,
            pastRoundOne ? dirty.trustedBytesPerS() : 0,
            emptyBytes,
            migration.path("cpu-throttle-percentage").asInt(),
            0,
            false);
    return latest;
  }

  /**
   * QEMU counts a page when it gathers it for a write, and its bytes only once that write is over.
   * The difference, at its largest, is the rest of the stream.
   */
  private long producedBytes(JsonNode ram) {
    long fullPages = ram.path("normal-bytes").asLong() / ram.path("page-size").asLong();
    long pagesBytes =
        ram.path("normal-bytes").asLong()
            + PAGE_HEADER_BYTES * fullPages
            + (PAGE_HEADER_BYTES + 1) * ram.path("duplicate").asLong();
    framingBytes = Math.max(framingBytes, ram.path("transferred").asLong() - pagesBytes);
    return pagesBytes + framingBytes;
  }

  /** About when QEMU last looked for dirty pages. */
  double lookedAtS() {
    return lookedAtS;
  }

  /** The last reading, less what has been read since. */
  PreCopyProgress afterStop(long readBytes) {
    return new PreCopyProgress(
        readBytes,
        Math.max(0, latest.remainingBytes() - (readBytes - latest.sentBytes())),
        latest.round(),
        latest.dirtyBytesPerS(),
        emptyBytes);
  }
}
