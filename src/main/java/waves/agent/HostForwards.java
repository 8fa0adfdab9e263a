package waves.agent;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import com.google.common.base.Stopwatch;
import com.google.common.base.Ticker;
import java.io.IOException;
import java.time.Duration;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import waves.agent.storage.HostServers;
import waves.control.proto.Listing;
import waves.net.Connection;

/**
 * Tells a listing which machines are behind this host's own servers. It looks aside, since storage
 * may hang. What was last known stands meanwhile, and is in doubt once a look has failed or hung.
 */
final class HostForwards {
  private static final Logger LOG = LoggerFactory.getLogger(HostForwards.class);
  static final Duration HUNG_AFTER = Duration.ofSeconds(20);
  private static final Listing UNKNOWN = Listing.newBuilder().setForwardsUnknown(true).build();

  /** The whole listing must fit in one frame. */
  private static final int MOST_BYTES = Connection.MAX_FRAME_BYTES / 2;

  /** A host with more clients is taken for a disk server, so that it need not list them. */
  private static final int MOST_CLIENTS = 100;

  /** It may wait for ever. */
  interface Finder {
    HostServers ownServers() throws IOException;
  }

  private final Finder finder;
  private final Stopwatch sinceLook;
  private CompletableFuture<?> lookUp = CompletableFuture.completedFuture(null);
  private volatile Listing found = UNKNOWN;
  private volatile Listing listed = found;

  HostForwards(Finder finder, Ticker ticker) {
    this.finder = finder;
    sinceLook = Stopwatch.createUnstarted(ticker);
  }

  /** The result ends with the look, or when a listing should wait no longer. */
  synchronized CompletableFuture<?> look() {
    if (lookUp.isDone()) {
      sinceLook.reset().start();
      lookUp = CompletableFuture.runAsync(this::find, Thread.ofPlatform().daemon()::start);
    }
    return lookUp.copy().completeOnTimeout(null, DiskServers.PATIENCE.toNanos(), NANOSECONDS);
  }

  /** The listing's fields about forwards. */
  Listing forListing() {
    listed = known();
    return listed;
  }

  boolean isOutdated() {
    return !listed.equals(known());
  }

  private synchronized Listing known() {
    return lookUp.isDone() || sinceLook.elapsed().compareTo(HUNG_AFTER) < 0 ? found : inDoubt();
  }

  private Listing inDoubt() {
    return found.toBuilder().setForwardsUnknown(true).build();
  }

  private void find() {
    try {
      Listing.Builder next = Listing.newBuilder();
      HostServers servers = finder.ownServers();
      servers.forwards().forEach((at, to) -> next.addForwardsBuilder().setAt(at).setTo(to));
      boolean acceptsDisks = servers.acceptsDisks() || servers.clients().size() > MOST_CLIENTS;
      next.getOwnServersBuilder()
          .addAllTraced(servers.traced())
          .setAcceptsDisks(acceptsDisks)
          .addAllClients(acceptsDisks ? Set.of() : servers.clients());
      Listing all = next.build();
      found = all.getSerializedSize() <= MOST_BYTES ? all : UNKNOWN;
    } catch (IOException e) {
      found = inDoubt();
      LOG.debug("cannot find what this host forwards", e);
    }
  }
}
