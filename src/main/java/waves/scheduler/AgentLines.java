package waves.scheduler;

import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import waves.control.proto.Members;
import waves.control.proto.ToAgent;
import waves.control.proto.ToScheduler;
import waves.net.ClusterFile;
import waves.net.Connection;
import waves.net.Revocations;

/**
 * The agents' connections, one a host. The host is the one that the certificate names: no message
 * can claim another. A host's new connection replaces its old one.
 */
final class AgentLines implements Connection.Listener<ToScheduler, ToAgent> {
  /** Hears of the agents, on the loop. */
  interface Listener {
    void connected(String host);

    void received(String host, ToScheduler message);

    void disconnected(String host);
  }

  private final Loop loop;
  private final Listener listener;
  private final Map<String, Connection<ToAgent>> byHost = new HashMap<>();
  private volatile int count;
  private Revocations revoked = Revocations.NONE;
  private @Nullable ToAgent members;

  AgentLines(Loop loop, Listener listener) {
    this.loop = loop;
    this.listener = listener;
  }

  /** On the loop. */
  void send(String host, ToAgent message) {
    Connection<ToAgent> connection = byHost.get(host);
    if (connection != null) {
      connection.send(message);
    }
  }

  /** On the loop. Tells every agent, now and whenever one connects, where the schedulers are. */
  void announce(List<ClusterFile.Scheduler> schedulers) {
    var addresses = Members.newBuilder();
    schedulers.forEach(each -> addresses.putAddresses(each.id(), each.agent().toString()));
    ToAgent news = ToAgent.newBuilder().setMembers(addresses).build();
    members = news;
    byHost.values().forEach(connection -> connection.send(news));
  }

  /** On the loop. */
  void shutOut(Revocations revocations) {
    revoked = revocations;
    for (Connection<ToAgent> connection : List.copyOf(byHost.values())) {
      if (connection.closeIfRevoked(revoked)) {
        forget(connection);
      }
    }
  }

  int count() {
    return count;
  }

  @Override
  public void opened(Connection<ToAgent> connection) {
    String host = connection.peer().name();
    loop.post(() -> {
      if (connection.closeIfRevoked(revoked)) {
        return;
      }
      Connection<ToAgent> replaced = byHost.put(host, connection);
      count = byHost.size();
      if (replaced != null) {
        replaced.close();
        listener.disconnected(host);
      }
      listener.connected(host);
      if (members != null) {
        connection.send(members);
      }
    });
  }

  @Override
  public void received(Connection<ToAgent> connection, ToScheduler message) {
    String host = connection.peer().name();
    loop.post(() -> {
      if (connection.equals(byHost.get(host))) {
        listener.received(host, message);
      }
    });
  }

  @Override
  public void closed(Connection<ToAgent> connection, IOException cause) {
    String host = connection.peer().name();
    EventLog.info("agent_lost", "host", host, "cause", cause.toString());
    loop.post(() -> forget(connection));
  }

  private void forget(Connection<ToAgent> connection) {
    String host = connection.peer().name();
    if (byHost.remove(host, connection)) {
      count = byHost.size();
      listener.disconnected(host);
    }
  }
}
