package waves.agent.disk;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * How much more an image holds than its file takes, as one that is compressed does. Its copy takes
 * all of that. Finding out reads the image's tables, so the answer is kept for a while. An image
 * whose tables have not been read counts as full.
 */
final class PackedData {
  private static final Logger LOG = LoggerFactory.getLogger(PackedData.class);
  private static final Duration FRESH = Duration.ofMinutes(30);
  private static final Duration PATIENCE = Duration.ofSeconds(1);

  /** The formats that can compress, and raw, which its file system can. A filter has no data. */
  private static final String MAY_BE_PACKED = "raw|qcow2?|vmdk|dmg|cloop";

  private record Image(String file, String format, long sizeBytes) {}

  /** {@code bytes} has the figure before it, if {@code exact} is slow to come. */
  private record Measure(Instant at, CompletableFuture<Long> exact, CompletableFuture<Long> bytes) {
    long latest() {
      return exact.getNow(bytes.join());
    }
  }

  private static final Cache<Image, Measure> MEASURES =
      CacheBuilder.newBuilder().expireAfterAccess(FRESH).build();

  private PackedData() {}

  static long extraBytes(String file, String format, long sizeBytes, long fileBytes) {
    long mostBytes = Math.max(0, sizeBytes - fileBytes);
    if (mostBytes == 0 || !format.matches(MAY_BE_PACKED)) {
      return 0;
    } else if (!file.startsWith("/") || !Drive.FORMATS.contains(format)) {
      return mostBytes;
    }
    return MEASURES
        .asMap()
        .compute(
            new Image(file, format, sizeBytes),
            (image, old) ->
                old != null && old.at.plus(FRESH).isAfter(Instant.now())
                    ? old
                    : measure(image, fileBytes, old == null ? mostBytes : old.latest()))
        .latest();
  }

  private static Measure measure(Image image, long fileBytes, long before) {
    CompletableFuture<Long> exact =
        Workers.begin(() -> unpacked(image, fileBytes))
            .exceptionally(failure -> {
              LOG.warn(
                  "cannot read how much an image holds, so it counts as full, or as last read"
                      + " path=\"{}\" cause=\"{}\"",
                  image.file,
                  Workers.words(failure));
              return before;
            });
    return new Measure(
        Instant.now(),
        exact,
        exact.copy().completeOnTimeout(before, PATIENCE.toMillis(), TimeUnit.MILLISECONDS));
  }

  private static long unpacked(Image image, long fileBytes) throws IOException {
    return Math.max(0, ImageServer.dataBytes(image.file, image.format) - fileBytes);
  }
}
