package waves.lab.qemu;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.util.concurrent.Uninterruptibles;
import java.io.IOException;
import java.net.UnixDomainSocketAddress;
import java.nio.ByteBuffer;
import java.nio.channels.SocketChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import waves.agent.qemu.Qmp;
import waves.audit.evidence.EvidenceWriter;
import waves.net.SecureSocket;

/** One QEMU process, as the witness sees it. */
final class Watched {
  /** A QEMU answers nothing while its final copy is stuck, and a fault may last any time. */
  private static final Duration PATIENCE = Duration.ofDays(1);

  private static final Duration CHECK_LIMIT = Duration.ofSeconds(60);

  private static final Duration ASK_AGAIN = Duration.ofSeconds(2);

  /** A check takes a core, which the rest of the guest's group may need for their resumes. */
  private static final Duration CHECK_DELAY = Duration.ofMillis(200);

  /** A {@code STOP} or a {@code RESUME}, at QEMU's own time. */
  record Turn(Watched copy, double atS, boolean running) {}

  /** Whose copy a QEMU is, and how to reach it. */
  record Place(String vm, String host, Path serial, Supplier<List<ProcessHandle>> process) {}

  /** Asks a QEMU that has just connected. */
  interface Finder {
    Place find(Qmp qmp) throws IOException;
  }

  final double startedAtS = EvidenceWriter.nowS();
  final String vm;
  final String host;
  final boolean incoming;
  final Queue<Turn> turns = new ConcurrentLinkedQueue<>();
  final CompletableFuture<Double> endedAtS;

  private final Qmp qmp;
  private final Place place;
  private volatile boolean killed;
  private volatile Runnable onTurn = () -> {};

  Watched(SocketChannel socket, Finder finder) throws IOException {
    qmp = Qmp.over(socket, "a QEMU", PATIENCE, this::heard);
    endedAtS = qmp.ended().thenApply(_ -> EvidenceWriter.nowS());
    place = finder.find(qmp);
    vm = place.vm();
    host = place.host();
    incoming = !qmp.call("query-status").path("status").asText().equals("prelaunch");
  }

  void onNews(Runnable wake) {
    onTurn = wake;
    endedAtS.thenRun(wake);
  }

  JsonNode call(String command) throws IOException {
    return qmp.call(command);
  }

  /** Comes before a check that follows a switchover. */
  static void awaitCalm() {
    Uninterruptibles.sleepUninterruptibly(CHECK_DELAY);
  }

  /** Reads from the guest's physical memory. */
  byte[] readMemory(long address, int bytes) throws IOException {
    Path file = Path.of(place.serial() + ".memory");
    try {
      qmp.call("pmemsave", Map.of("val", address, "size", bytes, "filename", file.toString()));
      return Files.readAllBytes(file);
    } finally {
      Files.deleteIfExists(file);
    }
  }

  /** Has the running guest check all of its memory. Silence counts as wrong. */
  boolean saysItIsIntact() {
    awaitCalm();
    try (var port = SocketChannel.open(UnixDomainSocketAddress.of(place.serial()))) {
      CompletableFuture.delayedExecutor(CHECK_LIMIT.toSeconds(), TimeUnit.SECONDS)
          .execute(() -> SecureSocket.closeQuietly(port));
      Thread.startVirtualThread(() -> keepAsking(port));
      var one = ByteBuffer.allocate(1);
      return port.read(one) == 1 && one.get(0) == 'Y';
    } catch (IOException silent) {
      return false;
    }
  }

  /** A guest that is still booting hears nothing. */
  private static void keepAsking(SocketChannel port) {
    try {
      while (true) {
        port.write(ByteBuffer.wrap(new byte[] {'?'}));
        Uninterruptibles.sleepUninterruptibly(ASK_AGAIN);
      }
    } catch (IOException answered) {
      // The port is closed.
    }
  }

  /** Ends it with {@code SIGKILL}, and returns once it has hung up. */
  void kill() {
    killed = true;
    place.process().get().forEach(ProcessHandle::destroyForcibly);
    endedAtS.join();
  }

  boolean wasKilled() {
    return killed;
  }

  /** Returns once the process has hung up. */
  void quit() {
    try {
      qmp.call("quit");
    } catch (IOException gone) {
      qmp.close();
    }
    endedAtS.join();
  }

  Path socketOf(String chardev) throws IOException {
    return socketOf(qmp, chardev);
  }

  static Path socketOf(Qmp qmp, String chardev) throws IOException {
    Map<String, String> address = Map.of("path", "/chardevs/" + chardev, "property", "addr");
    return Path.of(qmp.call("qom-get", address).path("path").asText());
  }

  private void heard(JsonNode event) {
    if (Qmp.isTurn(event)) {
      Instant at = Qmp.timeOf(event);
      double atS = (double) at.getEpochSecond() + at.getNano() / 1e9;
      turns.add(new Turn(this, atS, event.path("event").asText().equals("RESUME")));
      onTurn.run();
    }
  }
}
