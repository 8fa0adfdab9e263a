package waves.agent.disk;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.core.StreamReadFeature;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.MappingIterator;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.collect.Lists;
import com.google.common.io.ByteStreams;
import com.google.common.io.MoreFiles;
import java.io.Closeable;
import java.io.IOException;
import java.net.ProtocolException;
import java.net.SocketException;
import java.nio.ByteBuffer;
import java.nio.channels.ClosedChannelException;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;
import waves.agent.disk.Nbd.Extent;
import waves.agent.qemu.OwnSession;
import waves.agent.qemu.Polling;
import waves.control.proto.OfferedDisk;
import waves.control.proto.Qcow2Options;
import waves.site.Json;

/**
 * A {@code qemu-nbd} that writes one copy. Its lock keeps any QEMU from running on that copy. It
 * ends with the thread that started it, and so with the agent.
 */
final class ImageServer implements CopyWriter {
  private static final Duration PATIENCE = Duration.ofSeconds(30);
  private static final int GATHERED_BYTES = 1 << 20;

  /** See {@link #killedIfStuck}. */
  static final Duration CLOSES_WITHIN = Duration.ofSeconds(15);

  private static final Duration ADMISSION_POLL = Duration.ofMillis(200);

  /** Says whether the storage has room for a write now. It throws if waiting would not help. */
  interface Admission {
    boolean admits(Extent range) throws IOException;
  }

  /** For all but flushes. */
  private final Nbd writer;

  /** A flush has a connection of its own, so that the stream goes on meanwhile. */
  private final Nbd flusher;

  /** Those two, and any more that a reader has asked for. */
  final List<Nbd> connections = new ArrayList<>();

  private final Process process;

  /** Adjacent pieces that will be written as one. It is empty unless {@link #gatheringWrites}. */
  private ByteBuffer gathered = ByteBuffer.allocate(0);

  private long gatheredFrom;
  private Admission admission = _ -> true;
  private volatile boolean isKilledIfStuck;
  private volatile boolean isClosing;

  /** {@code image} is the arguments that tell {@code qemu-nbd} what to open. */
  ImageServer(List<String> image, String label) throws IOException {
    this(image, label, 2);
  }

  ImageServer(List<String> image, String label, int clients) throws IOException {
    Path folder = Files.createTempDirectory("waves-nbd");
    Path socket = folder.resolve("socket");
    try (Closeable _ = () -> MoreFiles.deleteRecursively(folder)) {
      List<String> command =
          Lists.newArrayList(
              "setpriv",
              "--pdeathsig=KILL",
              "qemu-nbd",
              "--discard=unmap",
              "--shared=" + clients,
              "--socket=" + socket);
      command.addAll(image);
      Process started = start(command.toArray(String[]::new));
      process = started;
      // It listens before it has opened its image, so a connection can wait for as long as that
      // does.
      var isUp = new CompletableFuture<Boolean>();
      var _ =
          isUp.completeOnTimeout(false, PATIENCE.toSeconds(), TimeUnit.SECONDS)
              .thenAccept(inTime -> {
                if (!inTime) {
                  started.toHandle().destroyForcibly();
                }
              });
      var first = new AtomicReference<Nbd>();
      Polling.await(
          PATIENCE,
          "qemu-nbd",
          "start",
          () -> {
            if (!started.isAlive()) {
              requireSuccess(started);
            }
            try {
              first.set(new Nbd(socket, "", Nbd.ALLOCATION, label));
              return true;
            } catch (SocketException notYet) {
              return false;
            }
          });
      isUp.complete(true);
      writer = requireNonNull(first.get());
      connections.add(writer);
      while (connections.size() < clients) {
        connections.add(new Nbd(socket, "", Nbd.ALLOCATION, label));
      }
      flusher = connections.getLast();
      connections.forEach(Nbd::readFarAhead);
    }
  }

  /** For storage that takes about as long for a small write as for a large one. */
  ImageServer gatheringWrites() {
    gathered = ByteBuffer.allocate(GATHERED_BYTES);
    return this;
  }

  /**
   * For a client of Ceph, which waits for its writes before it ends, and so for ever in a full pool
   * or a dead cluster. Its image could not be removed meanwhile. A server that has not ended {@link
   * #CLOSES_WITHIN} after it was told to is killed.
   */
  ImageServer killedIfStuck() {
    isKilledIfStuck = true;
    return this;
  }

  ImageServer admittedBy(Admission check) {
    admission = check;
    return this;
  }

  private void awaitAdmission(Extent range) throws IOException {
    while (!admission.admits(range)) {
      if (isClosing) {
        throw new ClosedChannelException();
      }
      Polling.sleep(ADMISSION_POLL);
    }
  }

  /**
   * Makes an empty image like its original, which only the agent's user and this group can open.
   */
  static void create(SeedNote.Image image, OfferedDisk original, int group) throws IOException {
    createEmpty(image.path(), group);
    if (!image.format().equals(FileCopy.FORMAT)) {
      format(image, original);
    }
    Folders.sync(image.path());
    Folders.sync(requireNonNull(image.path().getParent()));
  }

  static void createEmpty(Path file, int group) throws IOException {
    Files.createFile(
        file, PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rw-rw----")));
    try {
      Files.setAttribute(file, "unix:gid", group);
    } catch (FileSystemException foreign) {
      LoggerFactory.getLogger(ImageServer.class).debug("a copy keeps the agent's group", foreign);
    }
  }

  private static void format(SeedNote.Image image, OfferedDisk original) throws IOException {
    requireSuccess(
        start(
            "qemu-img",
            "create",
            "-q",
            "-f",
            image.format(),
            "-o",
            "size=" + image.sizeBytes() + (original.hasQcow2() ? words(original.getQcow2()) : ""),
            image.file()));
  }

  private static String words(Qcow2Options options) {
    return ",cluster_size=%s,refcount_bits=%s"
            .formatted(options.getClusterBytes(), options.getRefcountBits())
        + (options.getIsVersion2() ? ",compat=0.10" : "")
        + (options.getLazyRefcounts() ? ",lazy_refcounts=on" : "")
        + (options.getExtendedL2() ? ",extended_l2=on" : "")
        + (options.getZstd() ? ",compression_type=zstd" : "");
  }

  /** Opens an image with no lock, and on this backing image or none, whatever its header names. */
  static ObjectNode options(String file, String format, @Nullable ObjectNode backing) {
    ObjectNode image = Json.MAPPER.createObjectNode().put("driver", format);
    image.putObject("file").put("driver", "file").put("filename", file).put("locking", "off");
    return format.equals("qcow2") ? image.set("backing", backing) : image;
  }

  /** What {@code qemu-img info} says of one image, or nothing if it cannot read that. */
  static JsonNode describe(String file, String format) throws IOException {
    Process info =
        start("qemu-img", "info", "--output=json", "json:" + options(file, format, null));
    String said = info.inputReader(UTF_8).readAllAsString();
    return info.onExit().join().exitValue() == 0 && said.startsWith("{")
        ? ((ObjectNode) Json.MAPPER.readTree(said)).put("filename", file)
        : Json.MAPPER.missingNode();
  }

  /** The data in an image that a guest has open, without that of its backing images. */
  static long dataBytes(String file, String format) throws IOException {
    Process map = start("qemu-img", "map", "--output=json", "json:" + options(file, format, null));
    long bytes = 0;
    try (MappingIterator<JsonNode> extents =
        Json.MAPPER
            .readerFor(JsonNode.class)
            .without(StreamReadFeature.AUTO_CLOSE_SOURCE)
            .readValues(map.getInputStream())) {
      while (extents.hasNextValue()) {
        JsonNode extent = extents.nextValue();
        boolean data = extent.path("data").asBoolean() && !extent.path("zero").asBoolean();
        bytes += data ? extent.path("length").asLong() : 0;
      }
      requireSuccess(map);
    }
    return bytes;
  }

  /** Writes these bytes at the start of an image, which a QEMU that is receiving may have open. */
  static void overwrite(String file, String format, byte[] bytes) throws IOException {
    ObjectNode image = Json.MAPPER.createObjectNode().put("driver", format);
    image.putObject("file").put("driver", "file").put("filename", file).put("locking", "off");
    Path raw = Files.createTempFile("waves-flash", "");
    try {
      Files.write(raw, bytes);
      requireSuccess(
          start(
              "qemu-img",
              "convert",
              "-n",
              "-f",
              "raw",
              "-O",
              format,
              raw.toString(),
              "json:" + image));
    } finally {
      Files.delete(raw);
    }
  }

  /** Has the kernel forget the image's pages that are flushed. */
  static void dropCache(SeedNote.Image image) throws IOException {
    requireSuccess(start("dd", "if=" + image.file(), "iflag=nocache", "count=0", "status=none"));
  }

  /** It frees the clusters that an unclean end has leaked. */
  static boolean hasSoundTables(SeedNote.Image image) throws IOException {
    if (!image.format().equals("qcow2")) {
      return true;
    }
    Process check =
        start("qemu-img", "check", "-q", "-r", "leaks", "-f", image.format(), image.file());
    ByteStreams.exhaust(check.getInputStream());
    return check.onExit().join().exitValue() == 0;
  }

  @Override
  public void write(long offset, ByteBuffer piece) throws IOException {
    awaitAdmission(new Extent(offset, piece.remaining()));
    if (offset != gatheredFrom + gathered.position() || piece.remaining() > gathered.remaining()) {
      writeGathered();
      gatheredFrom = offset;
    }
    if (piece.remaining() > gathered.remaining()) {
      writer.write(offset, piece);
    } else {
      gathered.put(piece);
    }
  }

  private void writeGathered() throws IOException {
    if (gathered.position() > 0) {
      ByteBuffer whole = gathered.slice(0, gathered.position());
      gathered.clear();
      writer.write(gatheredFrom, whole);
    }
  }

  /** Zeros cost a qcow2 image tables, so they are written only over data. */
  @Override
  public void zero(Extent range, Workers.Task beforeWrite) throws IOException {
    writeGathered();
    for (long at = range.offset(); at < range.end(); ) {
      Nbd.Status stretch = writer.status(at, range.end());
      for (Extent data : stretch.marked()) {
        awaitAdmission(data); // A clone makes objects of its own for zeros too.
        beforeWrite.run();
        writer.writeZeroes(data);
      }
      at = stretch.end();
    }
  }

  @Override
  public void setLength(long bytes) throws IOException {
    throw new ProtocolException("the source set the length of a disk that has a fixed size");
  }

  @Override
  public void read(List<Extent> extents, Nbd.Reader reader) throws IOException {
    writeGathered();
    writer.read(extents, reader);
  }

  @Override
  public void awaitWrites() throws IOException {
    writeGathered();
    writer.awaitWrites();
  }

  @Override
  public void flush() throws IOException {
    flusher.flush();
  }

  @Override
  public boolean hasWaited(Duration forFlush, Duration forOther) {
    return flusher.hasWaited(forFlush) || writer.hasWaited(forOther);
  }

  @Override
  public boolean hasFailed() {
    return writer.hasFailed() || flusher.hasFailed();
  }

  private static Process start(String... command) throws IOException {
    return new ProcessBuilder(
            Stream.concat(OwnSession.PREFIX.stream(), Stream.of(command)).toList())
        .redirectErrorStream(true)
        .start();
  }

  private static void requireSuccess(Process process) throws IOException {
    String said = String.join("; ", process.inputReader(UTF_8).readAllLines());
    if (process.onExit().join().exitValue() != 0) {
      throw new IOException(said.isEmpty() ? "qemu-nbd was killed" : said);
    }
  }

  @Override
  public void finish() throws IOException {
    writeGathered();
    writer.flush();
    flusher.disconnect();
    writer.disconnect();
    requireSuccess(process);
  }

  @Override
  public void kill() {
    process.destroyForcibly().onExit().join();
  }

  @Override
  public void expectClose() {
    isClosing = true;
    if (isKilledIfStuck) {
      CompletableFuture.delayedExecutor(CLOSES_WITHIN.toSeconds(), TimeUnit.SECONDS)
          .execute(process.toHandle()::destroyForcibly);
    }
  }

  @Override
  public void close() {
    expectClose();
    connections.forEach(Nbd::close);
    process.destroy();
    process.onExit().join();
  }
}
