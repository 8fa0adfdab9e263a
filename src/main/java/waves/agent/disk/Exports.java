package waves.agent.disk;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.Closeable;
import java.io.IOException;
import java.net.UnixDomainSocketAddress;
import java.nio.ByteBuffer;
import java.nio.channels.SocketChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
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
  private static final String ALLOW_INACTIVE = "allow-inactive";

  /**
   * An unused object that marks the server as the agent's, even if its socket's file is deleted.
   */
  private static final String MARK = "waves-disk-server";

  private static final Duration PATIENCE = Duration.ofSeconds(30);
  private static final int FIRST_PASS_CONNECTIONS = 16;

  /** An earlier QEMU opens an image again to serve it after a final copy, which takes longer. */
  private static final int READS_INACTIVE_FROM = 10;

  /** Starts the server, in place of any that an earlier agent left. */
  static Exports open(QemuCommands qmp, Path socket) throws IOException {
    close(qmp, socket);
    if (!listens(socket)) {
      Files.deleteIfExists(socket);
      var address = Map.of("type", "unix", "data", Map.of("path", socket.toString()));
      qmp.call("nbd-server-start", Map.of("addr", address));
    }
    qmp.call("object-add", Map.of("qom-type", "secret", "id", MARK, "data", "-"));
    int major = qmp.call("query-version").at("/qemu/major").asInt();
    return new Exports(qmp, socket, major >= READS_INACTIVE_FROM);
  }

  /** Leaves a server that is somebody else's, or that has somebody else's export. */
  static void close(QemuCommands qmp, Path socket) throws IOException {
    boolean marked =
        qmp.call("qom-list", Map.of("path", "/objects")).findValuesAsText("name").contains(MARK);
    // Somebody may have stopped the marked server, and have started another.
    boolean mayBeOwn = marked || listens(socket);
    boolean own = mayBeOwn && qmp.call("query-block-exports").size() == own(qmp, PREFIX).size();
    if (mayBeOwn) {
      removeAll(qmp);
    }
    if (marked) {
      qmp.call("object-del", Map.of("id", MARK));
    }
    try {
      if (own) {
        qmp.call("nbd-server-stop");
      }
    } catch (QemuCommands.Refusal stoppedAlready) {
      // That is all that QEMU refuses it for.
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
   * @param overlay set if to read the disk itself might fill its image
   * @param map set if it tells the blocks in place of {@code marks}
   */
  record Served(
      List<Nbd> readers, Nbd marks, @Nullable OverlayReader overlay, @Nullable DataMap map)
      implements Original {
    Served(Nbd data, Nbd marks, @Nullable OverlayReader overlay) {
      this(List.of(data), marks, overlay, null);
    }

    Nbd data() {
      return readers.getFirst();
    }

    @Override
    public Nbd.Status status(long from, long to) throws IOException {
      return map == null ? marks.status(from, to) : map.status(from, to);
    }

    @Override
    public void read(List<Nbd.Extent> extents, Nbd.Reader reader) throws IOException {
      if (overlay == null) {
        Nbd.read(readers, extents, reader);
      } else {
        overlay.read(extents, reader);
      }
    }

    @Override
    public void close() {
      readers.forEach(Nbd::disconnect);
      marks.disconnect();
      if (overlay != null) {
        overlay.close();
      }
    }
  }

  /**
   * Serves a disk until {@link #removeAll}, with the blocks of a round or of all its data marked.
   *
   * <p>An empty node of the same size serves a copy of a round's bitmap. QEMU does not serve that
   * of an inactive disk. And it aborts if a pivot takes an export away from a node whose bitmap it
   * serves.
   *
   * @param beforeChange runs before any later change of the exports
   */
  Served serve(int index, Drive drive, long round, Workers.Task beforeChange) throws IOException {
    String name = PREFIX + index;
    if (round == Checkpoint.ALL) {
      Nbd disk = connect(name, drive.node(), drive, round);
      try {
        return new Served(
            disk, disk, drive.mayCopyOnRead() ? overlay(index, drive, beforeChange) : null);
      } catch (IOException e) {
        disk.close();
        throw e;
      }
    }
    Nbd marks = serveMarks(index, drive, round);
    try {
      return new Served(connect(name, drive.node(), drive, Checkpoint.ALL), marks, null);
    } catch (IOException e) {
      marks.close();
      throw e;
    }
  }

  /** Finds the data of a disk in its storage. It is null if only QEMU can tell. */
  interface Mapper {
    @Nullable DataMap map() throws IOException;
  }

  /**
   * As {@link #serve}, for the first pass over a disk that is no file. Such storage is fast only
   * with many reads under way, and each connection may have only two. QEMU maps an RBD image under
   * its global lock, so the storage itself is asked for that, once the guest's cache is flushed.
   */
  Served serveWhole(int index, Drive drive, Mapper mapper) throws IOException {
    List<Nbd> readers = new ArrayList<>();
    try {
      readers.add(connect(PREFIX + index, drive.node(), drive, Checkpoint.ALL));
      while (readers.size() < FIRST_PASS_CONNECTIONS) {
        readers.add(new Nbd(socket, PREFIX + index, Nbd.ALLOCATION, drive.disk().getPath()));
      }
      boolean isMappable = drive.disk().getFormat().equals("raw") && !drive.file().ignoresFlushes();
      if (isMappable) {
        readers.getFirst().flush();
      }
      return new Served(readers, readers.getFirst(), null, isMappable ? mapper.map() : null);
    } catch (IOException e) {
      readers.forEach(Nbd::close);
      throw e;
    }
  }

  /** Serves only the blocks of a round, until {@link #removeAll}. */
  Nbd serveMarks(int index, Drive drive, long round) throws IOException {
    String empty = DiskLatches.BITMAP_HOLDER + index;
    qmp.call(
        "blockdev-add",
        Map.of(
            "driver",
            "null-co",
            "node-name",
            empty,
            "size",
            drive.trackedBytes(),
            "read-only",
            true));
    Bitmaps.copy(qmp, Bitmaps.name(round), drive, drive.tracked(), empty);
    return connect(PREFIX + index + "-marks", empty, drive, round);
  }

  /** Has QEMU write the tables of an image to its file, while the guest runs on. */
  void flush(Drive drive) throws IOException {
    Nbd image = connect(PREFIX + "flush", drive.node(), drive, Checkpoint.ALL);
    try (Closeable _ = image::disconnect) {
      image.flush();
    }
    remove(qmp, PREFIX + "flush");
  }

  /**
   * A snapshot would take the export to its own image, which has none of these blocks. So the disk
   * is latched before its backing image is read.
   */
  private OverlayReader overlay(int index, Drive drive, Workers.Task beforeChange)
      throws IOException {
    String name = PREFIX + index;
    return new OverlayReader(
        new Nbd(socket, name, Nbd.OWN_BLOCKS, drive.disk().getPath()),
        () -> {
          beforeChange.run();
          DiskLatches.closeForPass(qmp, Path.of(socket + "-latch"), index, drive.node());
          String backing = new BlockGraph(qmp).child(drive.node(), "backing");
          if (backing == null
              || own(qmp, name).stream()
                  .noneMatch(export -> export.path("node-name").asText().equals(drive.node()))) {
            throw drive.changed();
          }
          return connect(name + "-backing", backing, drive, Checkpoint.ALL);
        });
  }

  /**
   * Reads the tables for a range of a qcow2 image through a second, read-only node. At a bad entry
   * QEMU gives a writable node up for good, even where its guest would never have looked.
   */
  void requireSoundTables(Drive drive, long from, long to) throws IOException {
    String path = drive.disk().getPath();
    String twin = DiskLatches.BITMAP_HOLDER + "tables";
    if (!drive.disk().getFormat().equals("qcow2") || !openAgain(drive, twin)) {
      return;
    }
    Nbd tables = connect(PREFIX + "tables", twin, drive, Checkpoint.ALL);
    try {
      for (long at = from; at < to; ) {
        at = tables.status(at, to).end();
      }
    } catch (IOException e) {
      throw tables.hasFailed()
          ? new IOException(
              "the tables of %s are damaged or unreadable; shut the guest down, and run `qemu-img check` on it"
                  .formatted(path),
              e)
          : e;
    } finally {
      tables.disconnect();
    }
    remove(qmp, PREFIX + "tables");
    qmp.call("blockdev-del", Map.of("node-name", twin));
  }

  /** A QEMU that has given up its privileges may be unable to. */
  private boolean openAgain(Drive drive, String node) throws IOException {
    String path = drive.disk().getPath();
    Map<String, @Nullable Object> options =
        new HashMap<>(Map.of("driver", "qcow2", "node-name", node, "read-only", true));
    String driver = requireNonNull(Drive.nodes(qmp).get(drive.file().name())).path("drv").asText();
    options.put("file", Map.of("driver", driver, "filename", path, "locking", "off"));
    options.put("backing", null);
    if (drive.hasDataFile()) {
      // The guest has locked the real one, which holds no tables.
      options.put("data-file", Map.of("driver", "null-co", "size", drive.sizeBytes()));
    }
    try {
      qmp.call("blockdev-add", options);
      return true;
    } catch (QemuCommands.Refusal refusal) {
      if (refusal.reason().contains("Could not open")) {
        return false;
      }
      throw refusal;
    }
  }

  /**
   * Writes to an empty node of a disk's size. A dump or a save may make every node inactive at any
   * moment. A QEMU that can serve such a node aborts if its monitor writes to one, but its server
   * refuses. An earlier QEMU's monitor refuses, and there a writable export would fail the dump.
   */
  void writeLastByte(String empty, Drive drive) throws IOException {
    String name = PREFIX + "end";
    long last = drive.trackedBytes() - 1;
    Map<String, Object> options = options(name, empty);
    options.putAll(Map.of("writable", true, ALLOW_INACTIVE, true));
    try {
      qmp.call("block-export-add", options);
    } catch (QemuCommands.Refusal refusal) {
      if (!refusal.reason().contains(ALLOW_INACTIVE)) {
        throw refusal;
      }
      qmp.human("qemu-io " + empty + " \"write -q " + last + " 1\"");
      return;
    }
    var writer = new Nbd(socket, name, Nbd.ALLOCATION, drive.disk().getPath());
    try (Closeable _ = writer::disconnect) {
      writer.write(last, ByteBuffer.allocate(1));
      writer.awaitWrites();
    }
    remove(qmp, name);
  }

  private static Map<String, Object> options(String name, String node) {
    return new HashMap<>(Map.of("type", "nbd", "id", name, "name", name, "node-name", node));
  }

  private Nbd connect(String name, String node, Drive drive, long round) throws IOException {
    Map<String, Object> options = options(name, node);
    options.put("allocation-depth", drive.mayCopyOnRead());
    if (readsInactive) {
      options.put(ALLOW_INACTIVE, true);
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
    remove(qmp, PREFIX);
    removeHolders(qmp);
  }

  private static void remove(QemuCommands qmp, String prefix) throws IOException {
    List<JsonNode> own = own(qmp, prefix);
    for (JsonNode export : own) {
      if (!export.path("shutting-down").asBoolean()) {
        qmp.call("block-export-del", Map.of("id", export.path("id").asText(), "mode", "hard"));
      }
    }
    Polling.await(
        PATIENCE, qmp, "end its exports", () -> own.isEmpty() || own(qmp, prefix).isEmpty());
  }

  private static List<JsonNode> own(QemuCommands qmp, String prefix) throws IOException {
    return qmp.call("query-block-exports")
        .valueStream()
        .filter(export -> export.path("id").asText().startsWith(prefix))
        .toList();
  }
}
