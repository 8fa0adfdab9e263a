package waves.net;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.SelectionKey;
import java.nio.channels.Selector;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.TimeUnit;

/**
 * One thread that reads and writes for many {@link Connection}s. An idle one then costs a read and
 * a write for each keep-alive, and wakes no thread of its own.
 */
final class Poller {
  /** Few enough that one thread keeps up while all of them are busy, as after a failover. */
  private static final int MOST_CONNECTIONS = 1_024;

  /** Every connection's times are looked at together, and at most this often. */
  private static final long LEAST_SWEEP_GAP_MS = 100;

  private static final List<Poller> ALL = new ArrayList<>();

  private final Selector selector;
  private final Queue<Connection<?>> stirred = new ConcurrentLinkedQueue<>();
  private final Queue<CompletableFuture<Boolean>> closing = new ConcurrentLinkedQueue<>();
  private long sweepAtMs = Long.MAX_VALUE;

  private Poller() throws IOException {
    selector = Selector.open();
  }

  /** The first with room. It lasts as long as the process. */
  static synchronized Poller any() throws IOException {
    for (Poller poller : ALL) {
      if (poller.selector.keys().size() < MOST_CONNECTIONS) {
        return poller;
      }
    }
    var poller = new Poller();
    ALL.add(poller);
    Thread.ofPlatform().daemon().name("connections-" + ALL.size()).start(poller::run);
    return poller;
  }

  static long nowMs() {
    return TimeUnit.NANOSECONDS.toMillis(System.nanoTime());
  }

  /** Has the connection take a turn soon. Any thread may ask. */
  void stir(Connection<?> connection) {
    stirred.add(connection);
    selector.wakeup();
  }

  /**
   * Returns once the kernel has the descriptors of the sockets that were closed before this call.
   * The JDK keeps each until its selector next selects.
   */
  void awaitDescriptors() {
    var freed = new CompletableFuture<Boolean>();
    closing.add(freed);
    selector.wakeup();
    freed.join();
  }

  private void run() {
    try {
      while (true) {
        long waitMs = sweepAtMs == Long.MAX_VALUE ? 0 : Math.max(1, sweepAtMs - nowMs());
        int closed = closing.size();
        if (closed > 0) {
          selector.selectNow(this::read);
        } else {
          selector.select(this::read, waitMs);
        }
        for (; closed > 0; closed--) {
          closing.remove().complete(true);
        }
        // Later ones wait for the next pass, or steady writes would leave nothing read.
        for (int due = stirred.size(); due > 0; due--) {
          Connection<?> next = stirred.remove();
          next.turn(selector, false);
          sweepAtMs = Math.min(sweepAtMs, Math.max(next.dueAtMs(), nowMs() + LEAST_SWEEP_GAP_MS));
        }
        if (nowMs() >= sweepAtMs) {
          sweep(nowMs());
        }
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private void read(SelectionKey key) {
    ((Connection<?>) key.attachment()).turn(selector, true);
  }

  private void sweep(long nowMs) throws IOException {
    // What came while this process stood still is read first, so that no peer seems silent for
    // that.
    selector.selectNow(this::read);
    if (!stirred.isEmpty()) {
      selector.wakeup();
    }
    long nextMs = Long.MAX_VALUE;
    for (SelectionKey key : selector.keys()) {
      var connection = (Connection<?>) key.attachment();
      if (connection.dueAtMs() <= nowMs) {
        connection.keepAlive(nowMs);
        connection.turn(selector, false);
      }
      nextMs = Math.min(nextMs, connection.dueAtMs());
    }
    sweepAtMs = Math.max(nextMs, nowMs + LEAST_SWEEP_GAP_MS);
  }
}
