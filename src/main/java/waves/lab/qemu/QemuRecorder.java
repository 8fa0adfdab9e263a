package waves.lab.qemu;

import static waves.audit.evidence.EvidenceWriter.nowS;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.util.concurrent.Uninterruptibles;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Semaphore;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import waves.audit.evidence.Event;
import waves.lab.qemu.Watched.Turn;

/**
 * Records one VM, on one thread, from what its QEMUs say. Stops and resumes are QEMU's events. It
 * has none for bytes or throttles, which are read from {@code query-migrate}.
 */
final class QemuRecorder {
  private static final Duration IDLE_POLL = Duration.ofSeconds(1);
  private static final Duration COPY_POLL = Duration.ofMillis(50);
  private static final Duration FINAL_POLL = Duration.ofMillis(5);

  /** The state of a guest that finds its memory right. Any other breaks the audit's chain. */
  private static final long INTACT = 0;

  private static final long DAMAGED = 1;

  final MoveCheck moves;

  private final String vm;
  private final Consumer<Event> evidence;
  private final CompletableFuture<Boolean> booted = new CompletableFuture<>();
  private final Queue<Watched> newcomers = new ConcurrentLinkedQueue<>();
  private final Semaphore news = new Semaphore(0);
  private final Thread thread;
  private volatile boolean closing;

  private final List<Watched> copies = new CopyOnWriteArrayList<>();
  private final Set<Watched> hasRun = new HashSet<>();
  private boolean stopped;
  private @Nullable Watched sender;
  private double sentBytes;
  private int throttlePct;

  QemuRecorder(String vm, Consumer<Event> evidence) {
    this.vm = vm;
    this.evidence = evidence;
    moves = new MoveCheck(vm, evidence);
    thread = Thread.ofVirtual().unstarted(this::run);
    thread.start();
  }

  CompletableFuture<Boolean> booted() {
    return booted;
  }

  void watch(Watched copy) {
    copy.onNews(news::release);
    newcomers.add(copy);
    news.release();
  }

  void crash(String host) {
    copies.stream().filter(copy -> copy.host.equals(host)).forEach(Watched::kill);
  }

  /** That host's agent is about to drop its copy. */
  void beforeDrop(String host) throws IOException {
    for (Watched copy : copies) {
      if (copy.host.equals(host) && !copy.endedAtS.isDone()) {
        moves.beforeDrop(copy);
      }
    }
  }

  void close() {
    closing = true;
    news.release();
    Uninterruptibles.joinUninterruptibly(thread);
    copies.forEach(Watched::quit);
    newcomers.forEach(Watched::quit);
  }

  private void run() {
    for (boolean last = false; !last; ) {
      Duration wait =
          sender != null && stopped ? FINAL_POLL : copies.size() > 1 ? COPY_POLL : IDLE_POLL;
      var _ = Uninterruptibles.tryAcquireUninterruptibly(news, wait);
      news.drainPermits();
      last = closing;
      look();
    }
  }

  /**
   * An answer comes after every earlier event. So by asking each QEMU before it records the end of
   * any, it has the resume that let a source be destroyed. Otherwise it asks only the sender, since
   * a question to the destination could delay its resume.
   */
  private void look() {
    List<Watched> fresh = drain(newcomers);
    List<Watched> ended = copies.stream().filter(copy -> copy.endedAtS.isDone()).toList();
    copies.addAll(fresh);
    (sender != null && ended.isEmpty() ? List.of(sender) : copies).forEach(this::ask);
    copies.stream()
        .flatMap(copy -> drain(copy.turns).stream())
        .sorted(Comparator.comparingDouble(Turn::atS))
        .forEach(this::turned);
    ended.forEach(this::ended);
    for (Watched copy : fresh) {
      if (copy.incoming) {
        evidence.accept(new Event.Receiving(copy.startedAtS, vm, copy.host));
      }
    }
  }

  private void ask(Watched copy) {
    JsonNode migration;
    try {
      migration = copy.call("query-migrate");
    } catch (IOException ending) {
      return;
    }
    boolean active = migration.has("ram") && !migration.path("status").asText().equals("completed");
    if (active && sender == null) {
      sender = copy;
      double sinceS = migration.path("total-time").asDouble() / 1000;
      evidence.accept(new Event.Sending(nowS() - sinceS, vm, copy.host));
    }
    if (!copy.equals(sender)) {
      return;
    }
    sentBytes = Math.max(sentBytes, migration.at("/ram/transferred").asDouble());
    int pct = migration.path("cpu-throttle-percentage").asInt();
    if (!active) {
      sent(copy, nowS());
    } else if (pct != throttlePct) {
      throttlePct = pct;
      evidence.accept(new Event.Throttled(nowS(), vm, copy.host, pct / 100.0));
    }
  }

  private void sent(Watched copy, double atS) {
    evidence.accept(new Event.Sent(atS, vm, copy.host, sentBytes));
    sender = null;
    sentBytes = 0;
    throttlePct = 0;
  }

  private void turned(Turn turn) {
    Watched copy = turn.copy();
    stopped = !turn.running();
    if (stopped) {
      evidence.accept(new Event.Stopped(turn.atS(), vm, copy.host, Event.UNCOUNTED, INTACT));
    } else {
      boolean intact = !hasRun.add(copy) || copy.saysItIsIntact();
      evidence.accept(
          new Event.Running(turn.atS(), vm, copy.host, Event.UNCOUNTED, intact ? INTACT : DAMAGED));
      booted.complete(intact);
    }
  }

  private void ended(Watched copy) {
    double atS = copy.endedAtS.join();
    if (copy.equals(sender)) {
      sent(copy, atS);
    }
    copies.remove(copy);
    hasRun.remove(copy);
    evidence.accept(
        copy.wasKilled()
            ? new Event.Crashed(atS, vm, copy.host)
            : new Event.Destroyed(atS, vm, copy.host));
  }

  private static <T> List<T> drain(Queue<T> queue) {
    List<T> all = new ArrayList<>();
    for (T next = queue.poll(); next != null; next = queue.poll()) {
      all.add(next);
    }
    return all;
  }
}
