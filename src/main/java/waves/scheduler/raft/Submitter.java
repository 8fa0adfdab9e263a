package waves.scheduler.raft;

import java.io.IOException;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import org.apache.ratis.protocol.RaftClientReply;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Appends entries in order on one thread. Once an entry of a leadership is dropped, so are all
 * later ones and the leadership is given up, so that the log never has a gap in what was submitted.
 */
final class Submitter implements AutoCloseable {
  static final int MAX_PENDING_ENTRIES = 50_000;
  private static final long MAX_PENDING_BYTES = 3L * ReplicatedLog.MAX_ENTRY_BYTES;
  private static final long RENEWAL_PATIENCE_MS = 2_000;
  private static final Logger LOG = LoggerFactory.getLogger(Submitter.class);

  private record Aside(long name, byte[] entry) {}

  private final LocalRaft raft;
  private final ListenerCalls delivery;
  private final ExecutorService thread =
      Executors.newSingleThreadExecutor(Thread.ofPlatform().daemon().name("log-submit").factory());
  private final AtomicInteger pendingEntries = new AtomicInteger();
  private final AtomicLong pendingBytes = new AtomicLong();
  private final AtomicLong spoiledName = new AtomicLong();
  private volatile boolean renewing;

  // Only the thread touches these.
  private final Queue<Aside> asides = new ArrayDeque<>();
  private CompletableFuture<Boolean> latest = CompletableFuture.completedFuture(true);

  Submitter(LocalRaft raft, ListenerCalls delivery) {
    this.raft = raft;
    this.delivery = delivery;
  }

  /** {@code name} is the first term of the leadership. */
  boolean submit(long name, byte[] entry) {
    return admit(name, entry) && execute(() -> appendInLine(name, entry));
  }

  boolean submitAside(long name, byte[] entry) {
    if (entry.length <= Piece.MAX_BODY_BYTES) {
      return submit(name, entry);
    }
    return admit(name, entry)
        && execute(() -> {
          asides.add(new Aside(name, entry));
          if (asides.size() == 1) {
            appendAside(0, 0);
          }
        });
  }

  /** Stands for the next term between two entries. Those submitted meanwhile wait for it. */
  void renew(long term) {
    renewing = true;
    execute(() -> {
      try {
        if (awaitApplied()) {
          delivery.beginStanding(term);
        }
        standAgain(term);
        delivery.awaitElection(RENEWAL_PATIENCE_MS);
      } catch (InterruptedException e) {
        Thread.currentThread().interrupt();
      } finally {
        renewing = false;
      }
    });
  }

  boolean renewing() {
    return renewing;
  }

  /** Whether an entry was dropped in the leadership that has this term. */
  boolean isSpoiled(long term) {
    return delivery.nameOf(term) <= spoiledName.get();
  }

  @Override
  public void close() {
    spoil(Long.MAX_VALUE);
    thread.shutdown();
  }

  private boolean admit(long name, byte[] entry) {
    if (entry.length > ReplicatedLog.MAX_ENTRY_BYTES) {
      throw new IllegalArgumentException(
          "an entry of " + entry.length + " bytes is over " + ReplicatedLog.MAX_ENTRY_BYTES);
    }
    if (name <= spoiledName.get() || !delivery.lasts(name)) {
      return false;
    }
    if (pendingEntries.get() >= MAX_PENDING_ENTRIES
        || pendingBytes.get() + entry.length > MAX_PENDING_BYTES) {
      LOG.warn("giving up term {}: {} entries wait to commit", name, pendingEntries.get());
      spoil(name);
      return false;
    }
    pendingEntries.incrementAndGet();
    pendingBytes.addAndGet(entry.length);
    return true;
  }

  private void release(int bytes) {
    pendingEntries.decrementAndGet();
    pendingBytes.addAndGet(-bytes);
  }

  private boolean execute(Runnable task) {
    try {
      thread.execute(task);
      return true;
    } catch (RejectedExecutionException closed) {
      return false;
    }
  }

  private void appendInLine(long name, byte[] entry) {
    int bytes = entry.length;
    Piece.split(delivery.termOf(name), entry).forEach(piece -> append(name, piece));
    latest.thenRun(() -> release(bytes));
  }

  /** Sends one piece, and the next once that is applied. A new term has dropped those before. */
  private void appendAside(long begunInTerm, int sentBytes) {
    Aside aside = asides.element();
    long term = delivery.termOf(aside.name);
    int from = term == begunInTerm ? sentBytes : 0;
    Piece piece = Piece.aside(term, aside.entry, from);
    append(aside.name, piece);
    latest.thenAccept(applied ->
        execute(
            applied && !piece.isLast()
                ? () -> appendAside(term, from + Piece.MAX_BODY_BYTES)
                : this::nextAside));
  }

  private void nextAside() {
    release(asides.remove().entry.length);
    if (!asides.isEmpty()) {
      appendAside(0, 0);
    }
  }

  private void append(long name, Piece piece) {
    latest = CompletableFuture.completedFuture(false);
    try {
      if (name > spoiledName.get()) {
        // Ratis refuses before it returns, so a refusal is seen here before the next piece goes.
        latest = raft.append(piece).handle((reply, _) -> spoilUnlessAppended(name, reply));
      }
    } catch (IOException | RuntimeException e) {
      spoil(name);
    }
  }

  /** Ratis would report as failed whatever is pending when it steps down. */
  private boolean awaitApplied() {
    return latest
        .thenApply(_ -> true)
        .completeOnTimeout(false, RENEWAL_PATIENCE_MS, TimeUnit.MILLISECONDS)
        .join();
  }

  private void standAgain(long term) {
    try {
      raft.standAgain(term);
    } catch (IOException | RuntimeException e) {
      LOG.debug("the leadership ended by itself", e);
    }
  }

  private boolean spoilUnlessAppended(long name, @Nullable RaftClientReply reply) {
    boolean appended = reply != null && reply.isSuccess();
    if (!appended) {
      spoil(name);
    }
    return appended;
  }

  private void spoil(long name) {
    spoiledName.accumulateAndGet(name, Math::max);
  }
}
