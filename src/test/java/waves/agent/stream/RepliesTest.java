package waves.agent.stream;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;
import static org.awaitility.Awaitility.await;

import com.google.common.primitives.Bytes;
import com.google.common.primitives.Longs;
import com.google.common.util.concurrent.AtomicDouble;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.ByteBuffer;
import java.nio.channels.SocketChannel;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import waves.agent.compression.ZstdCodec;
import waves.lab.relay.Cut;
import waves.lab.relay.Relay;
import waves.lab.relay.Wiring;
import waves.net.Address;
import waves.net.CertificateAuthority;
import waves.net.Credentials;
import waves.net.Identity;

/** What a destination sends back over a link. Its clock stands still unless a test moves it. */
class RepliesTest {
  private static final StreamId ID = new StreamId("vm-1", 7);
  private static final Duration SETTLED = Duration.ofMillis(300);
  private static final byte[] ONE_BYTE = RecordsTest.record(Records.Kind.MEMORY, new byte[1]);
  private static final byte[] END = RecordsTest.record(Records.Kind.END, new byte[0]);

  @TempDir Path folder;
  private final AtomicLong landedBytes = new AtomicLong();
  private final AtomicLong beats = new AtomicLong();
  private final MemoryChannel hypervisor = new MemoryChannel(new byte[0]);
  private final AtomicDouble nowS = new AtomicDouble();
  private StreamServer server;
  private IncomingStream incoming;
  private Relay link;
  private Address entrance;
  private Address sideDoor;
  private boolean timed;

  @BeforeEach
  void open() throws IOException {
    CertificateAuthority.open(folder).issue(List.of(Identity.agent("a"), Identity.agent("b")));
    var settings =
        new StreamSettings(Credentials.load(folder, Identity.agent("b")), null, 1, this::clock);
    server = new StreamServer(settings, new Address("127.0.0.1", 0));
    incoming = server.expect(ID, "a", hypervisor, ZstdCodec::new, _ -> {});
    try (var one = new ServerSocket(0, 1, InetAddress.getLoopbackAddress());
        var two = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      entrance = new Address("127.0.0.1", one.getLocalPort());
      sideDoor = new Address("127.0.0.1", two.getLocalPort());
    }
    var uncut =
        new Wiring.Route(sideDoor, new Address("127.0.0.1", server.port()), "c", "d", false);
    var route =
        new Wiring.Route(entrance, new Address("127.0.0.1", server.port()), "a", "b", false);
    link =
        new Relay(
            new Wiring(List.of(route, uncut), Map.of(), Wiring.Distance.NONE),
            (back, bytes, _) -> {
              landedBytes.addAndGet(back ? bytes : 0);
              return bytes;
            });
  }

  @AfterEach
  void close() {
    server.close();
    link.close();
  }

  @Test
  void anAckStatesTheDestinationsClockToASourceThatAsks() throws IOException {
    timed = true;
    try (TlsChannel source = dial("north")) {
      pass(0.25);
      sendAByte(source);
      assertThat(receive(source)).startsWith("1 frames, 5 at 0.25");
    }
  }

  @Test
  void aReplyThatACutHoldsLandsWhenItHeals() throws IOException {
    try (TlsChannel source = dial("north")) {
      holdAReply(source);
      server.reset(List.of("south"));
      link.cut(List.of());
      assertThat(receive(source)).containsExactly("1 frames, 5");
    }
  }

  @Test
  void butNotOnceItsLinkHasBeenReset() throws IOException {
    try (TlsChannel source = dial("north")) {
      holdAReply(source);
      long landedBefore = landedBytes.get();
      server.reset(List.of("north"));
      awaitRelay();
      link.cut(List.of());
      assertThatIOException().isThrownBy(source::receive);
      assertThat(landedBytes).hasValue(landedBefore);
    }
  }

  @Test
  void aDestinationThatIsThroughWithItsLastMoveKeepsNoConnection() throws IOException {
    try (TlsChannel source = dial("north")) {
      incoming.confirm();
      send(source, END);
      await().until(incoming::confirmed);
      incoming.close();
      assertThat(incoming.laneCount()).isZero();
    }
  }

  @Test
  void aFrameThatWaitedThroughAFreezeIsNotAnswered() throws IOException {
    try (TlsChannel source = dial("north")) {
      nowS.addAndGet(0.6);
      sendAByte(source);
      assertThatIOException().isThrownBy(source::receive);
    }
    pass(0.2);
    dial("north").close();
  }

  @Test
  void newsWaitsForASourceThatShowsItsLease() throws IOException {
    try (TlsChannel source = dial("north")) {
      send(source, END);
      await().pollInSameThread().until(() -> receive(source).getLast().endsWith("frames, 4"));
      pass(0.3);
      pass(0.3);
      long landedBefore = landedBytes.get();
      incoming.confirm();
      await().during(SETTLED).until(() -> landedBytes.get() == landedBefore);

      send(source, new byte[0]);
      assertThat(receive(source)).containsExactly("1 frames, 4", "confirmed");
    }
  }

  @Test
  void nothingIsConfirmedUntilTheStreamHasEnded() throws IOException {
    try (TlsChannel source = dial("north")) {
      incoming.confirm();
      sendAByte(source);
      assertThat(receive(source)).containsExactly("1 frames, 5");
      send(source, Bytes.concat(ONE_BYTE, END));
      await().pollInSameThread().until(() -> receive(source).contains("confirmed"));
    }
  }

  private double clock() {
    double readS = nowS.get();
    if (Thread.currentThread().getName().equals("freeze-watch")) {
      beats.incrementAndGet();
    }
    return readS;
  }

  /** Lets time pass while the destination is awake. */
  private void pass(double seconds) {
    awaitBeat();
    nowS.addAndGet(seconds);
    awaitBeat();
  }

  private void awaitBeat() {
    long before = beats.get();
    await().until(() -> beats.get() > before + 1);
  }

  private void holdAReply(TlsChannel source) throws IOException {
    link.cut(List.of(new Cut(Set.of("b"), Set.of("a"))));
    awaitRelay();
    sendAByte(source);
    await().during(SETTLED).until(() -> hypervisor.keptBytes() == 1);
  }

  /** Returns once the relay has seen to all that happened before. No byte passes. */
  private void awaitRelay() throws IOException {
    try (var caller = SocketChannel.open(sideDoor.resolve())) {
      caller.shutdownOutput();
      assertThatIOException().isThrownBy(() -> caller.read(ByteBuffer.allocate(1)));
    }
  }

  private static void sendAByte(TlsChannel source) throws IOException {
    send(source, ONE_BYTE);
  }

  /** Sends the start of the stream as one frame. */
  private static void send(TlsChannel source, byte[] stream) throws IOException {
    byte[] header = Longs.toByteArray(Frames.header(0, stream.length, false));
    source.send(_ -> {}, ByteBuffer.wrap(Bytes.concat(header, stream)));
  }

  private static List<String> receive(TlsChannel source) throws IOException {
    ByteBuffer plain = source.receive();
    var bytes = new byte[plain.remaining()];
    plain.get(bytes);
    return RecordsTest.replies(bytes);
  }

  /** A connection whose opening has been answered. */
  private TlsChannel dial(String name) throws IOException {
    var credentials = Credentials.load(folder, Identity.agent("a"));
    var source = new TlsChannel(SocketChannel.open(), credentials, _ -> true, true);
    source.connect(entrance);
    source.handshake(_ -> {});
    source.send(_ -> {}, new Frames.Opening(ID, name, 0, timed, 0).toBytes());
    await().pollInSameThread().until(() -> source.receive().hasRemaining());
    return source;
  }
}
