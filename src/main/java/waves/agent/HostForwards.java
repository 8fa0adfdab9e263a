package waves.agent;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import com.google.common.collect.Multimap;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import waves.control.proto.Forward;

/**
 * Tells a listing which machines are behind this host's own servers. It looks aside, since storage
 * may hang, and what was last known stands meanwhile.
 */
final class HostForwards {
  private static final Logger LOG = LoggerFactory.getLogger(HostForwards.class);

  /** It may wait for ever. */
  interface Finder {
    Multimap<String, String> forwards() throws IOException;
  }

  private final Finder finder;
  private CompletableFuture<?> lookUp = CompletableFuture.completedFuture(null);
  private volatile List<Forward> found = List.of();
  private volatile List<Forward> listed = List.of();

  HostForwards(Finder finder) {
    this.finder = finder;
  }

  /** The result ends with the look, or when a listing should wait no longer. */
  synchronized CompletableFuture<?> look() {
    if (lookUp.isDone()) {
      lookUp = CompletableFuture.runAsync(this::find, Thread.ofPlatform().daemon()::start);
    }
    return lookUp.copy().completeOnTimeout(null, DiskServers.PATIENCE.toNanos(), NANOSECONDS);
  }

  List<Forward> forListing() {
    listed = found;
    return listed;
  }

  boolean isOutdated() {
    return !listed.equals(found);
  }

  private void find() {
    try {
      found =
          finder.forwards().entries().stream()
              .map(one -> Forward.newBuilder().setAt(one.getKey()).setTo(one.getValue()).build())
              .toList();
    } catch (IOException e) {
      LOG.debug("cannot find what this host forwards", e);
    }
  }
}
