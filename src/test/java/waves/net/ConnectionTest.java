package waves.net;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;
import static org.awaitility.Awaitility.await;

import com.google.protobuf.StringValue;
import java.io.DataOutputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.nio.channels.SocketChannel;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.function.Predicate;
import javax.net.ssl.SSLContext;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(60)
class ConnectionTest {
  private static final Identity SERVER = Identity.scheduler("s0");
  private static final Identity CLIENT = Identity.agent("h1");

  @TempDir Path folder;
  private final End server = new End();
  private Acceptor acceptor;
  private SSLContext clientContext;

  @BeforeEach
  void listen() throws IOException {
    CertificateAuthority.open(folder).issue(List.of(SERVER, CLIENT));
    clientContext = Credentials.load(folder, CLIENT).context(SERVER::equals);
    acceptor = new Acceptor(new Address("127.0.0.1", 0), 4);
    serve();
  }

  private void serve() throws IOException {
    acceptor.start(
        Credentials.load(folder, SERVER),
        CLIENT::equals,
        Connection.handler(StringValue.parser(), server));
  }

  @AfterEach
  void stop() {
    acceptor.close();
  }

  @Test
  void carriesMessagesInOrderAndDialsAgainAfterAClose() throws Exception {
    End client = new End();
    var handler = Connection.handler(StringValue.parser(), client);
    try (Redialer _ = Redialer.start(clientContext, null, address(), handler, DialPriority.IDLE)) {
      Connection<StringValue> first = client.connections.take();
      List<String> texts = List.of("one", "", "x".repeat(100_000));
      texts.forEach(text -> first.send(StringValue.of(text)));
      for (String text : texts) {
        assertThat(server.events.take()).isEqualTo(text);
      }
      Connection<StringValue> accepted = server.connections.take();
      assertThat(accepted.peer()).isEqualTo(CLIENT);

      accepted.close();
      assertThat(client.events.take()).startsWith("closed");
      server.connections.take().send(StringValue.of("again"));
      assertThat(client.events.take()).isEqualTo("again");
    }
    assertThat(client.events.take()).startsWith("closed");
  }

  @Test
  void neitherEndShakesHandsOnAThreadThatCarriesMessages() throws Exception {
    Set<Thread> threads = ConcurrentHashMap.newKeySet();
    Predicate<Identity> noted =
        _ -> {
          threads.add(Thread.currentThread());
          return true;
        };
    acceptor.close();
    acceptor = new Acceptor(new Address("127.0.0.1", 0), 4);
    acceptor.start(
        Credentials.load(folder, SERVER), noted, Connection.handler(StringValue.parser(), server));
    clientContext = Credentials.load(folder, CLIENT).context(noted);
    try (Redialer _ = redial(new End(), DialPriority.IDLE)) {
      server.connections.take();
    }
    assertThat(threads).hasSize(2).noneMatch(Thread::isVirtual);
  }

  @Test
  void aConnectionIsServedUntilItsDescriptorIsFree() throws Exception {
    for (int round = 0; round < 50; round++) {
      try (var channel = SocketChannel.open()) {
        SecureSocket socket =
            SecureSocket.dial(clientContext, channel.socket(), null, address(), DialPriority.IDLE);
        server.connections.take().send(StringValue.of("hang up"));
        var hangsUp =
            new End() {
              @Override
              public void received(Connection<StringValue> connection, StringValue message) {
                connection.close();
              }
            };

        Connection.handler(StringValue.parser(), hangsUp).serve(socket);

        assertThat(channel.isRegistered()).isFalse();
        await().pollInterval(Duration.ofMillis(1)).until(() -> acceptor.freePlaces() == 4);
      }
    }
  }

  @Test
  void silentCallersOfOneAddressLeavePlacesForAnother() throws Exception {
    InetAddress stranger = InetAddress.getByName("127.0.0.2");
    List<Socket> silent = new ArrayList<>();
    try {
      while (silent.size() < 4) {
        silent.add(new Socket("127.0.0.1", acceptor.port(), stranger, 0));
      }
      try (SecureSocket _ = dial()) {
        assertThat(server.connections.take().peer()).isEqualTo(CLIENT);
      }
    } finally {
      silent.forEach(SecureSocket::closeQuietly);
    }
  }

  @Test
  void refusesAnOverlongFrameFromItsLengthAlone() throws Exception {
    try (SecureSocket raw = dial()) {
      new DataOutputStream(raw.out()).writeInt(Connection.MAX_FRAME_BYTES + 1);
      assertThat(server.events.take()).contains("over the limit");
    }
  }

  @Test
  void dropsAPeerThatDoesNotRead() throws Exception {
    try (SecureSocket _ = dial()) {
      Connection<StringValue> accepted = server.connections.take();
      StringValue large = StringValue.of("x".repeat(500_000));
      for (int i = 0; i < 200; i++) {
        accepted.send(large);
      }
      assertThat(server.events.take()).contains("bytes behind");
    }
  }

  @Test
  void dropsASilentPeerAndKeepsAnIdleOne() throws Exception {
    End idle = new End();
    var handler = Connection.handler(StringValue.parser(), idle);
    try (Redialer _ = Redialer.start(clientContext, null, address(), handler, DialPriority.IDLE)) {
      Connection<StringValue> kept = server.connections.take();
      try (SecureSocket _ = dial()) {
        assertThat(server.events.poll(20, SECONDS)).contains("timed out");
      }
      kept.send(StringValue.of("still here"));
      assertThat(idle.events.take()).isEqualTo("still here");
    }
  }

  @Test
  void peersThatNeedTheServerPassIdleOnesWhileItStarts() throws Exception {
    var heldBack = new CountDownLatch(1);
    var started = new CompletableFuture<Boolean>();
    var queue =
        new HandshakeQueue(
            1,
            () -> {
              heldBack.countDown();
              return !started.join();
            },
            () -> false);
    acceptor.close();
    acceptor = new Acceptor(new Address("127.0.0.1", 0), 8).handshakesIn(queue);
    serve();

    End idle = new End();
    End givenAMove = new End();
    try (Redialer _ = redial(idle, DialPriority.IDLE);
        Redialer later = redial(givenAMove, DialPriority.IDLE)) {
      heldBack.await();
      later.setNeed(DialPriority.MOVING);
      givenAMove.connections.take();
      assertThat(queue.hasSeenStoppedGuest()).isFalse();

      End stopped = new End();
      try (Redialer _ = redial(stopped, DialPriority.STOPPED_GUEST)) {
        stopped.connections.take();
      }
      assertThat(queue.hasSeenStoppedGuest()).isTrue();
      assertThat(idle.connections).isEmpty();

      started.complete(true);
      assertThat(idle.connections.take().peer()).isEqualTo(SERVER);
    }
  }

  @Test
  void refusesAPeerThatItDoesNotExpectAndOneThatSpeaksNoTls() throws Exception {
    clientContext = Credentials.load(folder, SERVER).context(SERVER::equals);
    assertThatIOException().isThrownBy(() -> dial().in().read());
    try (var plain = new Socket("127.0.0.1", acceptor.port())) {
      assertThatIOException()
          .isThrownBy(() -> {
            plain.getOutputStream().write("x".repeat(100_000).getBytes(US_ASCII));
            plain.getInputStream().readAllBytes();
          });
    }
    assertThat(server.connections).isEmpty();
  }

  private Redialer redial(End client, DialPriority need) {
    var handler = Connection.handler(StringValue.parser(), client);
    return Redialer.start(clientContext, null, address(), handler, need);
  }

  private SecureSocket dial() throws IOException {
    return SecureSocket.dial(clientContext, new Socket(), null, address(), DialPriority.IDLE);
  }

  private Address address() {
    return new Address("127.0.0.1", acceptor.port());
  }

  private static class End implements Connection.Listener<StringValue, StringValue> {
    final BlockingQueue<Connection<StringValue>> connections = new LinkedBlockingQueue<>();
    final BlockingQueue<String> events = new LinkedBlockingQueue<>();

    @Override
    public void opened(Connection<StringValue> connection) {
      connections.add(connection);
    }

    @Override
    public void received(Connection<StringValue> connection, StringValue message) {
      events.add(message.getValue());
    }

    @Override
    public void closed(Connection<StringValue> connection, IOException cause) {
      events.add("closed: " + cause.getMessage());
    }
  }
}
