package waves.agent.disk;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.Closeable;
import java.io.IOException;
import java.net.UnixDomainSocketAddress;
import java.nio.channels.SocketChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import waves.agent.qemu.BlockGraph;
import waves.agent.qemu.DiskLatches;
import waves.agent.qemu.Polling;
import waves.agent.qemu.QemuCommands;

/**
 * A source QEMU's NBD server, which serves the agent its disks, read-only. A QEMU has only one
 * server, and backups use it too, so this runs only while a stream does.
 */
record Exports(QemuCommands qmp, Path socket, boolean readsInactive) {
  private static final String PREFIX = "waves-disk-";
  private static final Duration PATIENCE = Duration.ofSeconds(30);

  /** An earlier QEMU opens an image again to serve it after a final copy, which takes longer. */
  private static final int READS_INACTIVE_FROM = 10;

  /** Starts the server, or takes over the one that an earlier agent left. */
  static Exports open(QemuCommands qmp, Path socket) throws IOException {
    if (listens(socket)) {
      removeAll(qmp);
      removeHolders(qmp);
    } else {
      Files.deleteIfExists(socket);
      var address = Map.of("type", "unix", "data", Map.of("path", socket.toString()));
      qmp.call("nbd-server-start", Map.of("addr", address));
    }
    int major = qmp.call("query-version").at("/qemu/major").asInt();
    return new Exports(qmp, socket, major >= READS_INACTIVE_FROM);
  }

  /** Leaves a server that is somebody else's. */
  static void close(QemuCommands qmp, Path socket) throws IOException {
    if (listens(socket)) {
      removeAll(qmp);
      removeHolders(qmp);
      qmp.call("nbd-server-stop");
    }
  }

  private static void removeHolders(QemuCommands qmp) throws IOException {
    for (String node : new BlockGraph(qmp).nodes) {
      if (node.startsWith(DiskLatches.BITMAP_HOLDER)) {
        qmp.call("blockdev-del", Map.of("node-name", node));
      }
    }
  }

  private static boolean listens(Path socket) {
    try (var _ = SocketChannel.open(UnixDomainSocketAddress.of(socket))) {
      return true;
    } catch (IOException nobody) {
      return false;
    }
  }

  /**
   * A disk that is being served.
   *
   * @param marks tells which blocks to send, and may be the same connection
   */
  record Served(Nbd data, Nbd marks) implements Closeable {
    @Override
    public void close() {
      data.disconnect();
      marks.disconnect();
    }
  }

  /**
   * Serves a disk until {@link #removeAll}, with the blocks of a round or of all its data marked.
   *
   * @param givenUp a final copy has made the disk inactive. QEMU then serves its bytes but not its
   *     bitmaps, so an empty node of the same size serves a copy of the round's
   */
  Served serve(int index, Drive drive, long round, boolean givenUp) throws IOException {
    String name = PREFIX + index;
    if (!givenUp || !readsInactive) {
      Nbd disk = connect(name, drive.node(), drive, round);
      return new Served(disk, disk);
    }
    String empty = DiskLatches.BITMAP_HOLDER + index;
    qmp.call(
        "blockdev-add",
        Map.of(
            "driver", "null-co", "node-name", empty, "size", drive.sizeBytes(), "read-only", true));
    Bitmaps.copy(qmp, Bitmaps.name(round), drive, drive.node(), empty);
    Nbd marks = connect(name + "-marks", empty, drive, round);
    try {
      return new Served(connect(name, drive.node(), drive, Checkpoint.ALL), marks);
    } catch (IOException e) {
      marks.close();
      throw e;
    }
  }

  private Nbd connect(String name, String node, Drive drive, long round) throws IOException {
    Map<String, Object> options =
        new HashMap<>(Map.of("type", "nbd", "id", name, "name", name, "node-name", node));
    if (readsInactive) {
      options.put("allow-inactive", true);
    }
    String context = Nbd.ALLOCATION;
    if (round != Checkpoint.ALL) {
      options.put("bitmaps", List.of(Bitmaps.name(round)));
      context = "qemu:dirty-bitmap:" + Bitmaps.name(round);
    }
    qmp.call("block-export-add", options);
    return new Nbd(socket, name, context, drive.disk().getPath());
  }

  static void removeAll(QemuCommands qmp) throws IOException {
    List<JsonNode> own = own(qmp);
    for (JsonNode export : own) {
      if (!export.path("shutting-down").asBoolean()) {
        qmp.call("block-export-del", Map.of("id", export.path("id").asText(), "mode", "hard"));
      }
    }
    Polling.await(PATIENCE, qmp, "end its exports", () -> own.isEmpty() || own(qmp).isEmpty());
  }

  private static List<JsonNode> own(QemuCommands qmp) throws IOException {
    return qmp.call("query-block-exports")
        .valueStream()
        .filter(export -> export.path("id").asText().startsWith(PREFIX))
        .toList();
  }
}
