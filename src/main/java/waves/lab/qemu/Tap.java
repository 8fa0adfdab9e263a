package waves.lab.qemu;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.Writer;
import java.net.UnixDomainSocketAddress;
import java.nio.channels.Channels;
import java.nio.channels.ServerSocketChannel;
import java.nio.channels.SocketChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import waves.agent.qemu.QemuFolder;
import waves.lab.hypervisor.Traps;
import waves.lab.hypervisor.Traps.Step;
import waves.net.SecureSocket;
import waves.site.Json;

/**
 * Stands between an agent and one QEMU's monitor, and holds back the line that would take a
 * switchover past a trap. QEMU makes its final copy unasked, so what waits at {@code stopped} is
 * the news of the stop and of the arrival. It also leads each migration through a {@link
 * StreamTap}.
 */
final class Tap {
  private static final Logger LOG = LoggerFactory.getLogger(Tap.class);
  private static final String UNIX = "unix:";

  private final Watched copy;
  private final Traps traps;
  private final QemuRecorders witnesses;
  private final Path monitor;
  private volatile boolean unrun;

  private Tap(Watched copy, Path monitor, Traps traps, QemuRecorders witnesses) {
    this.witnesses = witnesses;
    this.monitor = monitor;
    this.copy = copy;
    this.traps = traps;
    unrun = copy.incoming;
  }

  /** Listens where the agent expects the QEMU, for as long as that lives. */
  static void open(Watched copy, Traps traps, QemuRecorders witnesses) throws IOException {
    Path monitor = copy.socketOf(QemuFolder.chardev(QemuFolder.MONITOR));
    Path path =
        new QemuFolder(requireNonNull(monitor.getParent())).file(copy.vm, QemuFolder.MONITOR);
    Files.deleteIfExists(path);
    ServerSocketChannel server =
        QemuRecorders.serve(path, new Tap(copy, monitor, traps, witnesses)::serve);
    copy.endedAtS.thenRun(() -> SecureSocket.closeQuietly(server));
  }

  private void serve(SocketChannel agent) {
    try (agent;
        var qemu = SocketChannel.open(UnixDomainSocketAddress.of(monitor))) {
      Thread.startVirtualThread(() -> relay(agent, qemu));
      relay(qemu, agent);
    } catch (IOException ended) {
      LOG.debug("the QEMU of {} is gone", copy.vm, ended);
    }
  }

  private void relay(SocketChannel from, SocketChannel to) {
    try (var lines = new BufferedReader(Channels.newReader(from, UTF_8));
        Writer out = Channels.newWriter(to, UTF_8)) {
      for (String line = lines.readLine(); line != null; line = lines.readLine()) {
        JsonNode message = Json.MAPPER.readTree(line);
        hold(message);
        out.append(compare(message) ? message.toString() : line).append('\n').flush();
      }
    } catch (IOException | InterruptedException ended) {
      LOG.debug("a connection to the QEMU of {} has ended", copy.vm, ended);
    }
  }

  /** Returns whether it has changed the message. */
  private boolean compare(JsonNode message) throws IOException {
    if (!(witnesses.comparer(copy.vm).orElse(null) instanceof QemuRecorder witness)) {
      return false;
    }
    String command = message.path("execute").asText();
    if (command.equals("quit")) {
      witness.beforeDrop(copy.host);
    } else if (command.equals("migrate") || command.equals("migrate-incoming")) {
      Path socket = Path.of(message.at("/arguments/uri").asText().substring(UNIX.length()));
      Path tapped =
          command.equals("migrate")
              ? witness.moves.tapDeparture(copy.host, socket)
              : witness.moves.tapArrival(socket);
      message.withObjectProperty("arguments").put("uri", UNIX + tapped);
      return true;
    }
    return false;
  }

  private void hold(JsonNode message) throws InterruptedException {
    if (message.path("event").asText().equals("STOP")) {
      traps.pass(Step.STOPPED, copy.vm, copy.host);
    } else if (unrun && message.at("/data/status").asText().equals("completed")) {
      traps.pass(Step.RECEIVED, copy.vm, copy.host);
    } else if (unrun && message.path("execute").asText().equals("cont")) {
      unrun = false;
      traps.pass(Step.RESUME, copy.vm, copy.host);
    }
  }
}
