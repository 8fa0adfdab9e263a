package waves.agent.bare;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.channels.SocketChannel;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import waves.agent.qemu.Claim;
import waves.agent.qemu.Polling;
import waves.agent.qemu.QemuCommands;
import waves.agent.qemu.QemuFolder;
import waves.agent.qemu.Qmp;

/** The agent's line to whichever QEMU holds a VM on this host, made again when it is needed. */
final class Monitor {
  private static final Logger LOG = LoggerFactory.getLogger(Monitor.class);
  private static final Duration ANSWER_LIMIT = Duration.ofSeconds(10);
  private static final Duration FENCE_LIMIT = Duration.ofSeconds(3);
  private static final Duration EXIT_POLL = Duration.ofMillis(50);
  private static final int EXIT_POLLS = 20;

  final Sender sender;

  private final String vm;
  private final QemuFolder folder;
  private final Claim claim;
  private final Consumer<JsonNode> onEvent;
  private final Greeter onConnect;
  private volatile @Nullable Qmp line;

  /** Has each new connection before anybody else. */
  interface Greeter {
    void accept(Qmp qmp) throws IOException;
  }

  Monitor(
      String vm, QemuFolder folder, Claim claim, Greeter onConnect, Consumer<JsonNode> onEvent) {
    this.onConnect = onConnect;
    this.vm = vm;
    this.folder = folder;
    this.claim = claim;
    this.onEvent = onEvent;
    sender = new Sender(folder.file(vm, "sender"), claim);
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
    Optional<String> objection = qmp.objection();
    if (objection.isPresent()) {
      throw new IOException(vm + " is under " + objection.get());
    }
    return qmp;
  }

  /** Whether a QEMU has either of the VM's sockets open, even one whose file is gone. */
  boolean listens() throws IOException {
    Qmp known = line;
    return (known != null && known.isOpen())
        || listensAt(QemuFolder.FENCE)
        || listensAt(QemuFolder.MONITOR);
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
   * second monitor may yank the first one's connection. A frozen watchdog may hold the second, so
   * the first is tried in any case. Neither answers while a {@link Sender} blocks a final copy.
   */
  private @Nullable Qmp connect() throws IOException {
    claim.require();
    Qmp fence = null;
    boolean fenceListens = true;
    try {
      fence = open(QemuFolder.FENCE, FENCE_LIMIT, _ -> {});
      fenceListens = fence != null;
    } catch (IOException e) {
      LOG.debug("the second monitor of {} does not answer", vm, e);
      sender.evictEarlier();
    }
    try (Qmp held = fence) {
      if (held != null) {
        yank(held, Map.of("type", "chardev", "id", QemuFolder.chardev(QemuFolder.MONITOR)));
      }
      Qmp opened = open(QemuFolder.MONITOR, ANSWER_LIMIT, onEvent);
      if (opened == null) {
        return null;
      }
      try {
        if (!fenceListens) {
          throw new IOException(
              "%s does not listen at %s".formatted(this, folder.file(vm, QemuFolder.FENCE)));
        }
        onConnect.accept(opened);
      } catch (IOException e) {
        opened.close();
        throw e;
      }
      opened.ended().thenRun(claim::holds);

      line = opened;
      return opened;
    }
  }

  /** Cuts one of QEMU's connections, if it has it. */
  static void yank(Qmp qmp, Map<String, String> instance) throws IOException {
    try {
      qmp.call("yank", Map.of("instances", List.of(instance)));
    } catch (QemuCommands.Refusal absent) {
      LOG.debug("{} has no {}", qmp, instance, absent);
    }
  }

  private @Nullable Qmp open(String kind, Duration patience, Consumer<JsonNode> listener)
      throws IOException {
    SocketChannel socket = folder.connect(vm, kind);
    if (socket == null) {
      return null;
    }
    Qmp qmp = Qmp.over(socket, toString(), patience, listener);
    try {
      claim.require();
      return qmp;
    } catch (IOException e) {
      qmp.close();
      throw e;
    }
  }
}
