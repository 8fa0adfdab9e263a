package waves.agent;

import static java.util.Objects.requireNonNull;

import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;
import org.jspecify.annotations.Nullable;
import waves.control.proto.ToAgent;
import waves.control.proto.ToScheduler;
import waves.net.Connection;
import waves.net.DialPriority;

/**
 * One incarnation's use of the connections to the schedulers, which may outlive it. Once this is
 * closed it carries nothing, so no late word of that incarnation can follow the next one's.
 */
final class IncarnationUplink implements Uplink {
  private static final int MAX_UNHANDLED = 64;

  private final Schedulers schedulers;
  private final AgentLoop loop;
  private final Semaphore unhandled = new Semaphore(MAX_UNHANDLED);
  private final Map<Connection<ToScheduler>, ToScheduler> published = new ConcurrentHashMap<>();
  private @Nullable Listener listener;

  /** Empty once this is closed. */
  private Map<String, Connection<ToScheduler>> open;

  /** {@code open} is a live view of the connections, by scheduler. */
  IncarnationUplink(
      Schedulers schedulers, Map<String, Connection<ToScheduler>> open, AgentLoop loop) {
    this.schedulers = schedulers;
    this.open = open;
    this.loop = loop;
  }

  @Override
  public void listen(Listener given) {
    listener = given;
  }

  @Override
  public synchronized void send(String scheduler, ToScheduler message) {
    Connection<ToScheduler> connection = open.get(scheduler);
    if (connection != null) {
      connection.send(message);
    }
  }

  @Override
  public synchronized void broadcast(ToScheduler message) {
    open.values().forEach(connection -> connection.send(message));
  }

  @Override
  @SuppressWarnings("ReferenceEquality")
  public void publish(ToScheduler message) {
    Map<String, Connection<ToScheduler>> now = connections();
    published.keySet().retainAll(now.values());
    now.forEach((scheduler, connection) -> {
      if (published.put(connection, message) != message) {
        send(scheduler, message);
      }
    });
  }

  private synchronized Map<String, Connection<ToScheduler>> connections() {
    return open;
  }

  @Override
  public void setNeed(DialPriority need) {
    schedulers.setNeed(need);
  }

  /** Passes a message to the loop, and holds the connection back while the loop is behind. */
  void deliver(String scheduler, ToAgent message) throws InterruptedException {
    unhandled.acquire();
    if (!connections().containsKey(scheduler)) {
      unhandled.release();
      return;
    }
    loop.post((core, nowS) -> {
      unhandled.release();
      if (message.hasLetter()) {
        requireNonNull(listener).received(message.getLetter());
      } else if (message.hasCpuQuestion()) {
        requireNonNull(listener)
            .asked(
                message.getCpuQuestion(),
                answer -> send(scheduler, ToScheduler.newBuilder().setCpuAnswer(answer).build()));
      } else {
        core.received(scheduler, message, nowS);
      }
    });
  }

  @Override
  public synchronized void close() {
    open = Map.of();
    // Each thread that waits for room passes this on to the next.
    unhandled.release();
  }
}
