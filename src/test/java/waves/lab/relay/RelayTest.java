package waves.lab.relay;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.SocketException;
import java.net.SocketTimeoutException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import waves.lab.relay.Wiring.Route;
import waves.net.Address;

@Timeout(60)
class RelayTest {
  private static final Cut A_TO_SERVER = new Cut(Set.of("a"), Set.of("server"));

  private final ServerSocket server = new ServerSocket(0, 1000, InetAddress.getLoopbackAddress());
  private final Address listen;
  private final AtomicLong metered = new AtomicLong();
  private final List<Socket> sockets = new ArrayList<>();
  private final Relay relay;
  private static final long ROUND_TRIP_MS = 80;

  RelayTest() throws IOException {
    try (var probe = new ServerSocket(0, 1, InetAddress.getByName("127.0.0.9"))) {
      listen = new Address("127.0.0.9", probe.getLocalPort());
    }
    var route =
        new Route(listen, new Address("127.0.0.1", server.getLocalPort()), null, "server", false);
    relay =
        new Relay(
            new Wiring(
                List.of(route),
                Map.of("127.0.0.2", "a", "127.0.0.3", "b", "127.0.0.4", "far"),
                new Wiring.Distance(ROUND_TRIP_MS / 1e3, Map.of("far", "b"), "a")),
            (_, bytes, _) -> {
              int taken = Math.min(bytes, 50_000);
              metered.addAndGet(taken);
              return taken;
            });
  }

  @AfterEach
  void close() throws IOException {
    relay.close();
    server.close();
    for (Socket socket : sockets) {
      socket.close();
    }
  }

  @Test
  void delaysBothWaysBetweenTheHallsAndLandsWhatCameBeforeAReset() throws IOException {
    long startNanos = System.nanoTime();
    Socket far = dial("127.0.0.4");
    Socket callee = accept();
    far.getOutputStream().write(1);
    callee.getOutputStream().write(callee.getInputStream().read() + 1);
    assertThat(far.getInputStream().read()).isEqualTo(2);
    assertThat(Duration.ofNanos(System.nanoTime() - startNanos))
        .as("TCP's handshake, and one more round trip")
        .isGreaterThanOrEqualTo(Duration.ofMillis(2 * ROUND_TRIP_MS));

    far.getOutputStream().write(3);
    far.setSoLinger(true, 0);
    far.close();
    assertThat(callee.getInputStream().read()).isEqualTo(3);
    assertThatThrownBy(() -> callee.getInputStream().read()).isInstanceOf(IOException.class);
  }

  @ParameterizedTest
  @ValueSource(strings = {"127.0.0.2", "127.0.0.4"})
  void carriesEveryByteInOrderAndThenTheClose(String from) throws Exception {
    byte[] sent = new byte[5_000_000];
    new Random(1).nextBytes(sent);
    Socket caller = dial(from);
    try (var threads = Executors.newVirtualThreadPerTaskExecutor()) {
      threads.submit(() -> {
        caller.getOutputStream().write(sent);
        caller.shutdownOutput();
        return null;
      });
      assertThat(accept().getInputStream().readAllBytes()).isEqualTo(sent);
    }
    assertThat(metered).hasValue(sent.length);
  }

  @Test
  void holdsSevenHundredStreams() throws IOException {
    List<Socket> callers = new ArrayList<>();
    for (int i = 0; i < 700; i++) {
      Socket caller = dial("127.0.0.2");
      callers.add(caller);
      caller.getOutputStream().write(i % 251);
      Socket callee = accept();
      callee.getOutputStream().write(callee.getInputStream().read() + 1);
    }
    for (int i = 0; i < callers.size(); i++) {
      assertThat(callers.get(i).getInputStream().read()).isEqualTo(i % 251 + 1);
    }
  }

  @Test
  void oneWayCutHoldsOneCallersBytesUntilItHeals() throws IOException {
    Socket a = dial("127.0.0.2");
    Socket fromA = accept();
    cutAndConfirm(A_TO_SERVER);
    a.getOutputStream().write(7);
    fromA.getOutputStream().write(8);
    assertThat(a.getInputStream().read()).isEqualTo(8);
    fromA.setSoTimeout(100);
    assertThatThrownBy(() -> fromA.getInputStream().read())
        .isInstanceOf(SocketTimeoutException.class);

    fromA.setSoTimeout(0);
    relay.cut(List.of());
    assertThat(fromA.getInputStream().read()).isEqualTo(7);
  }

  @Test
  void resetDuringCutDropsWhatWasHeld() throws IOException {
    Socket a = dial("127.0.0.2");
    Socket fromA = accept();
    cutAndConfirm(A_TO_SERVER);
    a.getOutputStream().write(new byte[1000]);
    a.setSoLinger(true, 0);
    a.close();
    cutAndConfirm(A_TO_SERVER);
    relay.cut(List.of());
    assertThatThrownBy(() -> fromA.getInputStream().read()).isInstanceOf(SocketException.class);
    assertThat(metered.get()).isLessThan(1000);
  }

  @Test
  void callerIsResetWhenNobodyListens() throws IOException {
    server.close();
    assertThatThrownBy(() -> dial("127.0.0.2").getInputStream().read())
        .isInstanceOf(SocketException.class);
  }

  /** A round trip by another caller takes whole turns of the relay, so the cut is then in force. */
  private void cutAndConfirm(Cut cut) throws IOException {
    relay.cut(List.of(cut));
    Socket b = dial("127.0.0.3");
    Socket fromB = accept();
    for (int i = 0; i < 3; i++) {
      fromB.getOutputStream().write(i);
      assertThat(b.getInputStream().read()).isEqualTo(i);
    }
  }

  private Socket dial(String from) throws IOException {
    sockets.add(new Socket(listen.host(), listen.port(), InetAddress.getByName(from), 0));
    return sockets.getLast();
  }

  private Socket accept() throws IOException {
    sockets.add(server.accept());
    return sockets.getLast();
  }
}
