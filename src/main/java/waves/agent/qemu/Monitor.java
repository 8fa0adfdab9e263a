package waves.agent.qemu;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.channels.SocketChannel;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The agent's line to whichever QEMU holds a VM on this host, made again when it is needed. */
final class Monitor {
  private static final Logger LOG = LoggerFactory.getLogger(Monitor.class);
  private static final Duration ANSWER_LIMIT = Duration.ofSeconds(10);
  private static final Duration EXIT_POLL = Duration.ofMillis(50);
  private static final int EXIT_POLLS = 20;

  private final String vm;
  private final QemuFolder folder;
  private final Claim claim;
  private final Consumer<JsonNode> onEvent;
  private volatile @Nullable Qmp line;

  Monitor(String vm, QemuFolder folder, Claim claim, Consumer<JsonNode> onEvent) {
    this.vm = vm;
    this.folder = folder;
    this.claim = claim;
    this.onEvent = onEvent;
  }

  /** Returns null if the VM has no QEMU here. */
  synchronized @Nullable Qmp find() throws IOException {
    Qmp known = line;
    return known != null && known.isOpen() ? known : connect();
  }

  Qmp require() throws IOException {
    Qmp found = find();
    if (found == null) {
      throw new IOException("no QEMU of %s listens in %s".formatted(vm, folder.path()));
    }
    return found;
  }

  /** Refuses a QEMU that could lose a guest's memory, or would switch over by itself. */
  Qmp requireFitToMigrate() throws IOException {
    Qmp qmp = require();
    Optional<String> objection = qmp.version().objection();
    if (objection.isPresent()) {
      throw new IOException(vm + " is under " + objection.get());
    }
    return qmp;
  }

  /** Whether a QEMU has either of the VM's sockets open. */
  boolean listens() throws IOException {
    return listensAt(QemuFolder.FENCE) || listensAt(QemuFolder.MONITOR);
  }

  boolean listensAt(String kind) throws IOException {
    try (SocketChannel socket = folder.connect(vm, kind)) {
      return socket != null;
    }
  }

  /** Whether a failed call is explained by QEMU's exit, which may still be under way. */
  boolean isGone() throws IOException {
    claim.require();
    for (int i = 0; i < EXIT_POLLS; i++) {
      if (!listens()) {
        return true;
      }
      Polling.sleep(EXIT_POLL);
    }
    return false;
  }

  void await(Duration most, String what, Polling.Condition condition) throws IOException {
    Polling.await(most, this, what, condition);
  }

  void close() {
    Qmp open = line;
    if (open != null) {
      open.close();
    }
  }

  @Override
  public String toString() {
    return "the QEMU of " + vm;
  }

  /**
   * A monitor serves one client at a time, and a frozen agent never hangs up. Whoever holds the
   * second monitor may yank the first one's connection, and the migration's with it.
   */
  private @Nullable Qmp connect() throws IOException {
    claim.require();
    try (Qmp fence = open(QemuFolder.FENCE, _ -> {})) {
      if (fence != null) {
        yank(fence);
      }
      Qmp opened = open(QemuFolder.MONITOR, onEvent);
      if (opened != null && fence == null) {
        opened.close();
        throw new IOException(
            "%s does not listen at %s".formatted(this, folder.file(vm, QemuFolder.FENCE)));
      }
      if (opened != null) {
        opened.ended().thenRun(claim::holds);
        opened.version().objection().ifPresent(why -> LOG.warn("{} is under {}", vm, why));
        line = opened;
      }
      return opened;
    }
  }

  private static void yank(Qmp fence) throws IOException {
    List<JsonNode> instances = new ArrayList<>();
    for (JsonNode instance : fence.call("query-yank")) {
      if (instance.path("type").asText().equals("migration")
          || instance.path("id").asText().equals(QemuFolder.chardev(QemuFolder.MONITOR))) {
        instances.add(instance);
      }
    }
    fence.call("yank", Map.of("instances", instances));
  }

  private @Nullable Qmp open(String kind, Consumer<JsonNode> listener) throws IOException {
    SocketChannel socket = folder.connect(vm, kind);
    if (socket == null) {
      return null;
    }
    Qmp qmp = Qmp.over(socket, toString(), ANSWER_LIMIT, listener);
    try {
      claim.require();
      return qmp;
    } catch (IOException e) {
      qmp.close();
      throw e;
    }
  }
}
