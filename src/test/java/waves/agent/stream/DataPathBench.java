package waves.agent.stream;

import static waves.agent.stream.BenchStream.summary;

import com.google.common.io.Closer;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.net.InetAddress;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.DoubleSupplier;
import javax.net.ssl.SSLSocket;
import waves.agent.compression.ZstdCodec;
import waves.net.Credentials;
import waves.net.ProcessClock;
import waves.net.SecureSocket;

/** Times the agent's stream over loopback, beside a plain TLS socket copy. Run bench/data-path. */
public final class DataPathBench {
  private static final int ROUNDS = 5;
  private static final int SETTLE_MS = 1_000;
  private static final int MEASURE_MS = 3_000;
  private static final double GBPS = 1e9 / 8;

  private final ProcessClock clock = ProcessClock.machine();
  private final Credentials credentials;

  /** Bytes a second, as the destination took them and as the leases were charged. */
  private record Rates(double payload, double wire) {}

  private DataPathBench(Credentials credentials) {
    this.credentials = credentials;
  }

  public static void main(String[] args) throws IOException, InterruptedException {
    new DataPathBench(BenchStream.credentials(Path.of(args[0]))).run();
  }

  private void run() throws IOException, InterruptedException {
    plainCopy(1);
    stream(1, 1, 1000);
    List<Double> plain = new ArrayList<>();
    List<Double> plainFour = new ArrayList<>();
    List<Double> unpaced = new ArrayList<>();
    for (int round = 0; round < ROUNDS; round++) {
      plain.add(plainCopy(1).payload() / GBPS);
      plainFour.add(plainCopy(4).payload() / GBPS);
      unpaced.add(stream(1, 1, 1000).payload() / GBPS);
    }
    System.out.printf("Median (least to most) of %d runs of %d ms%n", ROUNDS, MEASURE_MS);
    System.out.println("plain TLS copy, Gbps: " + summary(plain));
    System.out.println("four of them at once, Gbps: " + summary(plainFour));
    System.out.println("stream, no limit, Gbps: " + summary(unpaced));
    System.out.println("| scale | lanes | lease, Gbps | wire, % of lease | payload, % of lease |");
    paced(1, 1, 1);
    paced(1, 1, 10);
    paced(1, 4, 10);
    paced(256, 1, 10);
    paced(1024, 4, 10);
  }

  private void paced(int scale, int lanes, int gbps) throws IOException, InterruptedException {
    List<Double> wire = new ArrayList<>();
    List<Double> payload = new ArrayList<>();
    for (int round = 0; round < ROUNDS; round++) {
      Rates rates = stream(scale, lanes, gbps);
      wire.add(100 * rates.wire() / (gbps * GBPS));
      payload.add(100 * rates.payload() / (gbps * GBPS));
    }
    System.out.printf(
        "| %d | %d | %d | %s | %s |%n", scale, lanes, gbps, summary(wire), summary(payload));
  }

  private Rates plainCopy(int connections) throws IOException, InterruptedException {
    var received = new AtomicLong();
    var context = credentials.context(BenchStream.HOST::equals);
    try (var server =
            context
                .getServerSocketFactory()
                .createServerSocket(0, connections, InetAddress.getLoopbackAddress());
        var sockets = Closer.create()) {
      for (int i = 0; i < connections; i++) {
        var sender =
            (SSLSocket)
                context
                    .getSocketFactory()
                    .createSocket(server.getInetAddress(), server.getLocalPort());
        sender.setSSLParameters(Credentials.parameters());
        OutputStream out = sender.getOutputStream();
        InputStream in = sockets.register(server.accept()).getInputStream();
        Thread.ofPlatform().start(() -> drain(in, received));
        Thread.ofPlatform().start(() -> flood(out));
      }
      return measure(received::get, () -> 0);
    }
  }

  private static void drain(InputStream in, AtomicLong received) {
    byte[] buffer = new byte[256 << 10];
    try {
      for (int read = 0; read >= 0; read = in.read(buffer)) {
        received.addAndGet(read);
      }
    } catch (IOException closed) {
      SecureSocket.closeQuietly(in);
    }
  }

  private static void flood(OutputStream out) {
    byte[] buffer = new byte[256 << 10];
    try {
      while (true) {
        out.write(buffer);
      }
    } catch (IOException closed) {
      SecureSocket.closeQuietly(out);
    }
  }

  private Rates stream(int scale, int lanes, int gbps) throws IOException, InterruptedException {
    var settings = new StreamSettings(credentials, null, scale, clock::nowS);
    try (var stream = new BenchStream(settings, settings, lanes, gbps * GBPS)) {
      stream.outgoing.start(new BenchMemory(), ZstdCodec::new);
      return measure(
          () -> (double) stream.destination.bytes() * scale,
          () -> stream.outgoing.status().carriedBytes());
    }
  }

  private Rates measure(DoubleSupplier payload, DoubleSupplier wire) throws InterruptedException {
    Thread.sleep(SETTLE_MS);
    double wireBefore = wire.getAsDouble();
    double payloadBefore = payload.getAsDouble();
    double startS = clock.nowS();
    Thread.sleep(MEASURE_MS);
    double wireBytes = wire.getAsDouble() - wireBefore;
    double payloadBytes = payload.getAsDouble() - payloadBefore;
    double seconds = clock.nowS() - startS;
    return new Rates(payloadBytes / seconds, wireBytes / seconds);
  }
}
