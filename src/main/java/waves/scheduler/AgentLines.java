package waves.scheduler;

import com.google.common.collect.ConcurrentHashMultiset;
import com.google.common.collect.Multiset;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import waves.control.proto.Report;
import waves.control.proto.ToAgent;
import waves.control.proto.ToScheduler;
import waves.net.ClusterFile;
import waves.net.Connection;
import waves.net.DialPriority;
import waves.net.Keys;
import waves.net.Revocations;
import waves.scheduler.logging.EventLog;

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

  private final DecisionLoop loop;
  private final Listener listener;
  private final Renewals renewals;
  private final SchedulerPlaces places;
  private final Map<String, Connection<ToAgent>> byHost = new HashMap<>();
  private final MemberNews news = new MemberNews();
  private final Map<String, Inbox> inboxes = new ConcurrentHashMap<>();
  private final Multiset<String> heard = ConcurrentHashMultiset.create();
  private volatile int count;
  private boolean speaking;
  private Revocations revoked = Revocations.NONE;

  AgentLines(DecisionLoop loop, Listener listener, Renewals renewals, SchedulerPlaces places) {
    this.places = places;
    this.renewals = renewals;
    this.loop = loop;
    this.listener = listener;
  }

  /**
   * On the loop, once a leader has had an entry applied here. Until then the state is only what the
   * disk held, which may be another cluster's, and no agent hears of it.
   */
  void speakUp() {
    speaking = true;
  }

  /** On the loop. */
  void send(String host, ToAgent message) {
    Connection<ToAgent> connection = byHost.get(host);
    if (connection != null && speaking) {
      connection.send(message);
    }
  }

  /** On the loop. Tells every agent, now and whenever one connects, where the schedulers are. */
  void announce(List<ClusterFile.Scheduler> schedulers) {
    Map<String, String> addresses = new HashMap<>();
    schedulers.forEach(each -> addresses.put(each.id(), each.agent().toString()));
    tell(news.change(members -> members.clearAddresses().putAllAddresses(addresses)));
    places.membersAre(schedulers);
    renewals.setMembers(schedulers.stream().map(ClusterFile.Scheduler::id).toList());
  }

  /** On the loop. Tells every agent which cluster this is. */
  void announceFounders(List<Long> founders) {
    tell(news.change(members -> members.clearFounders().addAllFounders(founders)));
  }

  /** On the loop. Drops the agents that are revoked, and tells the others whom to shut out. */
  void shutOut(Revocations revocations) {
    revoked = revocations;
    for (Connection<ToAgent> connection : List.copyOf(byHost.values())) {
      if (connection.closeIfRevoked(revoked)) {
        forget(connection);
      }
    }
    // A snapshot can bring the whole list at once. The ledger bounds its length.
    for (Connection.Frame<ToAgent> frame : news.revoke(revoked)) {
      byHost.values().forEach(connection -> connection.sendUncounted(frame));
    }
  }

  private void tell(List<Connection.Frame<ToAgent>> frames) {
    frames.forEach(frame -> byHost.values().forEach(connection -> connection.send(frame)));
  }

  int count() {
    return count;
  }

  /** Counts those that the loop has yet to take in too, so that a busy loop hears no fewer. */
  int heard() {
    return heard.elementSet().size();
  }

  @Override
  public void opened(Connection<ToAgent> connection) {
    String host = connection.peer().name();
    heard.add(host);
    inbox(host)
        .post(
            0,
            false,
            () -> {
              if (connection.closeIfRevoked(revoked)) {
                return;
              }
              Connection<ToAgent> replaced = byHost.put(host, connection);
              count = byHost.size();
              if (replaced != null) {
                replaced.close();
                renewals.disconnected(replaced);
                listener.disconnected(host);
              }
              // Before any attempt, so that no stream is expected by an agent that lacks the news.
              news.whole().forEach(connection::sendUncounted);
              renewals.connected(connection);
              places.agentConnected(host, connection.peerAddress());
              listener.connected(host);
            });
  }

  @Override
  public void received(Connection<ToAgent> connection, ToScheduler message) {
    if (message.hasCertified()) {
      renewals.stored(connection, message.getCertified());
      return;
    }
    String host = connection.peer().name();
    Report report = message.getReport();
    // When all agents join at once, those with attempts to settle go first.
    boolean moves =
        report.getAttemptsCount() + report.getTransfersCount() > 0
            || (message.hasJoin() && connection.dialledAs() != DialPriority.IDLE);
    inbox(host)
        .post(
            message.getSerializedSize(),
            moves,
            () -> {
              if (connection.equals(byHost.get(host))) {
                listener.received(host, message.hasJoin() ? withKey(message, connection) : message);
              }
            });
  }

  private static ToScheduler withKey(ToScheduler join, Connection<ToAgent> connection) {
    ToScheduler.Builder next = join.toBuilder();
    next.getJoinBuilder().setKeySha256(Keys.digest(connection.chain().getFirst().getPublicKey()));
    return next.build();
  }

  @Override
  public void closed(Connection<ToAgent> connection, IOException cause) {
    String host = connection.peer().name();
    heard.remove(host);
    EventLog.info("agent_lost", "host", host, "cause", cause.toString());
    inbox(host).post(0, false, () -> forget(connection));
  }

  private Inbox inbox(String host) {
    return inboxes.computeIfAbsent(host, _ -> new Inbox(loop));
  }

  private void forget(Connection<ToAgent> connection) {
    String host = connection.peer().name();
    if (byHost.remove(host, connection)) {
      renewals.disconnected(connection);
      count = byHost.size();
      listener.disconnected(host);
    }
  }
}
