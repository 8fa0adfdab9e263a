package waves.scheduler;

import static org.assertj.core.api.Assertions.assertThat;

import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.io.IOException;
import java.nio.file.Path;
import java.security.KeyPair;
import java.time.Instant;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import waves.control.proto.AttemptReport;
import waves.control.proto.Join;
import waves.control.proto.Listing;
import waves.control.proto.Report;
import waves.control.proto.ToAgent;
import waves.control.proto.ToScheduler;
import waves.control.proto.Welcome;
import waves.net.Acceptor;
import waves.net.Address;
import waves.net.AgentAuthority;
import waves.net.CertificateAuthority;
import waves.net.ClusterFile;
import waves.net.Connection;
import waves.net.Credentials;
import waves.net.DialPriority;
import waves.net.Identity;
import waves.net.Keys;
import waves.net.Redialer;
import waves.net.Revocations;

@Timeout(60)
class AgentLinesTest implements AgentLines.Listener, Connection.Listener<ToAgent, ToScheduler> {
  private static final Identity SCHEDULER = Identity.scheduler("s");
  private static final Identity AGENT = Identity.agent("a");

  private final CompletableFuture<String> connected = new CompletableFuture<>();
  private final BlockingQueue<ToAgent> heard = new LinkedBlockingQueue<>();
  private final BlockingQueue<ToScheduler.BodyCase> said = new LinkedBlockingQueue<>();
  private final CompletableFuture<Connection<ToScheduler>> dialled = new CompletableFuture<>();
  private final Map<String, Long> revokedAtFirst = new HashMap<>();
  private DialPriority need = DialPriority.IDLE;

  @Test
  void noAgentHearsOfAStateThatNoLeaderHasConfirmed(@TempDir Path folder) throws Exception {
    CertificateAuthority.open(folder).issue(List.of(SCHEDULER, AGENT));
    withAgent(
        folder,
        (loop, lines) -> {
          String host = connected.get();

          loop.post(() -> {
            lines.send(host, welcome(1));
            lines.speakUp();
            lines.send(host, welcome(2));
          });

          assertThat(heard.take()).isEqualTo(welcome(2));
        });
  }

  @Test
  void revokingASchedulerDropsTheAgentsThatItCertified(@TempDir Path folder) throws Exception {
    var at = new Address("127.0.0.1", 0);
    CertificateAuthority.open(folder)
        .issueSchedulers(
            new ClusterFile(
                List.of(
                    new ClusterFile.Scheduler("s", at, at, at),
                    new ClusterFile.Scheduler("lost", at, at, at)),
                folder));
    KeyPair pair = Keys.generate();
    Instant now = Instant.now();
    Keys.write(
        AGENT.file(folder),
        AgentAuthority.load(folder, "lost")
            .orElseThrow()
            .certify("a", pair.getPublic(), now.toEpochMilli(), now),
        pair.getPrivate());

    withAgent(
        folder,
        (loop, lines) -> {
          var left = new CompletableFuture<Integer>();
          loop.post(() -> {
            lines.shutOut(new Revocations(Map.of("scheduler:lost", Long.MAX_VALUE)));
            left.complete(lines.count());
          });

          assertThat(left.get()).isZero();
        });
  }

  @Test
  void anAgentHearsOfTheLongestListOfRevocationsAndThenOnlyOfNewOnes(@TempDir Path folder)
      throws Exception {
    CertificateAuthority.open(folder).issue(List.of(SCHEDULER, AGENT));
    for (long i = 1; i < 10_000; i++) {
      // Earlier releases bounded only the number of names, and of characters in each.
      revokedAtFirst.put("agent:%04d".formatted(i) + Character.toString(0x1F30A).repeat(251), i);
    }
    withAgent(
        folder,
        (loop, lines) -> {
          Map<String, Long> known = new HashMap<>();
          while (!known.equals(revokedAtFirst)) {
            known.putAll(heard.take().getMembers().getRevokedEpochMsMap());
          }

          var last = new Revocations(Map.of("agent:last", 1L));
          loop.post(() -> lines.shutOut(new Revocations(known).and(last)));

          assertThat(heard.take().getMembers().getRevokedEpochMsMap())
              .isEqualTo(last.epochMsByIdentity());
        });
  }

  @Test
  void aMovingHostPassesIdleOnesThatWaitForTheLoop(@TempDir Path folder) throws Exception {
    var report = Report.newBuilder().addAttempts(AttemptReport.getDefaultInstance());
    assertPassesIdleHosts(folder, ToScheduler.newBuilder().setReport(report).build());
  }

  @Test
  void soDoesTheJoinOfAHostThatDialledWithAStoppedGuest(@TempDir Path folder) throws Exception {
    need = DialPriority.STOPPED_GUEST;
    assertPassesIdleHosts(
        folder, ToScheduler.newBuilder().setJoin(Join.getDefaultInstance()).build());
  }

  private void assertPassesIdleHosts(Path folder, ToScheduler urgent) throws Exception {
    CertificateAuthority.open(folder).issue(List.of(SCHEDULER, AGENT));
    withAgent(
        folder,
        (loop, _) -> {
          var held = new Semaphore(0);
          var holding = new CompletableFuture<Boolean>();
          loop.post(() -> {
            holding.complete(true);
            held.acquireUninterruptibly();
          });
          holding.get();
          var ahead = new AtomicInteger();
          for (int i = 0; i < 5_000; i++) {
            loop.postUnhurried(() -> ahead.addAndGet(said.size() < 2 ? 1 : 0));
          }
          int queued = loop.queued();

          dialled
              .get()
              .send(ToScheduler.newBuilder().setListing(Listing.getDefaultInstance()).build());
          dialled.get().send(urgent);
          while (loop.queued() < queued + 2) {
            Thread.sleep(1);
          }
          var through = new CompletableFuture<Boolean>();
          loop.postUnhurried(() -> through.complete(true));
          held.release();
          through.get();

          assertThat(said).containsExactly(ToScheduler.BodyCase.LISTING, urgent.getBodyCase());
          assertThat(ahead).hasValueLessThanOrEqualTo(DecisionLoop.LEAST_UNHURRIED);
        });
  }

  private interface Steps {
    void take(DecisionLoop loop, AgentLines lines) throws Exception;
  }

  private void withAgent(Path folder, Steps steps) throws Exception {
    var loop = new DecisionLoop(() -> 0, _ -> {}, connected::completeExceptionally);
    var lines =
        new AgentLines(
            loop,
            this,
            new Renewals(Optional.empty(), new SimpleMeterRegistry()),
            new SchedulerPlaces(List.of()));
    lines.shutOut(new Revocations(revokedAtFirst));
    loop.start(_ -> {});
    try (var port = new Acceptor(new Address("127.0.0.1", 0), 1);
        var _ =
            Redialer.start(
                Credentials.load(folder, AGENT).context(_ -> true),
                null,
                new Address("127.0.0.1", port.port()),
                Connection.handler(ToAgent.parser(), this),
                need)) {
      port.start(
          Credentials.load(folder, SCHEDULER),
          _ -> true,
          Connection.handler(ToScheduler.parser(), lines));
      connected.get();
      steps.take(loop, lines);
    } finally {
      loop.close();
    }
  }

  private static ToAgent welcome(long incarnation) {
    return ToAgent.newBuilder()
        .setWelcome(Welcome.newBuilder().setIncarnation(incarnation))
        .build();
  }

  @Override
  public void connected(String host) {
    connected.complete(host);
  }

  @Override
  public void received(String host, ToScheduler message) {
    said.add(message.getBodyCase());
  }

  @Override
  public void disconnected(String host) {}

  @Override
  public void opened(Connection<ToScheduler> connection) {
    dialled.complete(connection);
  }

  @Override
  public void received(Connection<ToScheduler> connection, ToAgent message) {
    heard.add(message);
  }

  @Override
  public void closed(Connection<ToScheduler> connection, IOException cause) {}
}
