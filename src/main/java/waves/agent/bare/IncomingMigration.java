package waves.agent.bare;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.WritableByteChannel;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import waves.agent.disk.BootFiles;
import waves.agent.disk.Nvram;
import waves.agent.hypervisor.SideChannels;
import waves.agent.qemu.Capabilities;
import waves.agent.qemu.DestinationSocket;
import waves.agent.qemu.Disks;
import waves.agent.qemu.Multifd;
import waves.agent.qemu.Polling;
import waves.agent.qemu.Qmp;

/** A stream into a QEMU. If the stream breaks, that QEMU exits. */
final class IncomingMigration implements WritableByteChannel, SideChannels.Receiving {
  static final List<String> CAPABILITIES = List.of("events");

  private static final Duration EXITS_WITHIN = Duration.ofSeconds(5);

  final long memoryBytes;

  private final DestinationSocket socket;
  private final Monitor monitor;
  private final Qmp qmp;
  private final QemuLog log;
  final BootFiles bootFiles;
  private final CompletableFuture<Boolean> arrived = new CompletableFuture<>();
  private final AtomicBoolean toldToRun = new AtomicBoolean();
  private volatile boolean hasRun;

  IncomingMigration(Monitor monitor, Qmp qmp, QemuLog log, long memoryBytes, int multifdChannels)
      throws IOException {
    this.memoryBytes = memoryBytes;
    this.monitor = monitor;
    this.qmp = qmp;
    this.log = log;
    bootFiles = BootFiles.of(qmp);
    // A QEMU that cannot load the state hangs up, which says nothing of the cause.
    socket = new DestinationSocket(multifdChannels, hungUp -> isOpen() ? notLoaded() : hungUp);
    qmp.ended().thenRun(() -> arrived.complete(false));
  }

  void open(Path path) throws IOException {
    try {
      Capabilities.only(qmp, CAPABILITIES);
      // Before 10.0 it would take the disks' locks before the commit, and so keep the source from
      // resuming.
      if (!Disks.hasInactiveNodes(qmp)) {
        Capabilities.add(qmp, List.of("late-block-activate"));
      }
      Multifd.turnOn(qmp, sides().size());
      qmp.call("migrate-incoming", Map.of("uri", "unix:" + path));
      socket.connect(path);
    } catch (IOException e) {
      close();
      throw e;
    }
  }

  void heard(JsonNode event) {
    String name = event.path("event").asText();
    String status = event.at("/data/status").asText();
    if (name.equals("RESUME")) {
      hasRun = true;
    } else if (name.equals("MIGRATION")
        && (status.equals("completed") || status.equals("failed"))) {
      arrived.complete(status.equals("completed"));
    }
  }

  /** Whether events on this connection have shown the whole guest, and no resume since. */
  boolean waitsAt(Qmp line) {
    return line.equals(qmp) && arrived.getNow(false) && !hasRun;
  }

  /** True once. */
  boolean isFirstResume() {
    return !toldToRun.getAndSet(true);
  }

  void awaitFullState() throws IOException {
    if (!arrived.join()) {
      throw notLoaded();
    }
    bootFiles.store(Nvram::write);
  }

  /** QEMU tells of the failure and hangs up first, and prints the cause only as it exits. */
  private IOException notLoaded() throws IOException {
    var _ = Polling.holdsWithin(EXITS_WITHIN, qmp.ended()::isDone);
    return new IOException(monitor + " did not load the whole state: " + log.lastWords());
  }

  @Override
  public boolean isOpen() {
    return socket.isOpen();
  }

  @Override
  public void close() {
    socket.close();
    if (!sides().isEmpty()) {
      arrived.complete(false); // A QEMU that still lacks a channel would wait for it in silence.
    }
  }

  @Override
  public List<WritableByteChannel> sides() {
    return socket.sides();
  }

  @Override
  public int write(ByteBuffer from) throws IOException {
    bootFiles.see(from);
    return socket.write(from);
  }
}
