package waves.agent.disk;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import java.io.Closeable;
import java.io.IOException;
import java.io.OutputStream;
import java.net.StandardProtocolFamily;
import java.net.UnixDomainSocketAddress;
import java.nio.ByteBuffer;
import java.nio.channels.Channels;
import java.nio.channels.Pipe;
import java.nio.channels.ServerSocketChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import waves.agent.ceph.RbdImage;
import waves.agent.hypervisor.DiskMoves;
import waves.agent.hypervisor.Guest;
import waves.agent.hypervisor.References;
import waves.agent.qemu.ImageDescriptions;
import waves.agent.qemu.QemuCommands;
import waves.agent.qemu.Qmp;
import waves.agent.reference.QemuPages;
import waves.agent.storage.Disk;
import waves.control.guests.ImageUses;
import waves.control.proto.Attempt;
import waves.control.proto.DiskCopy;
import waves.control.proto.Transfer;
import waves.control.proto.TransferReport.Stage;

/**
 * The two ends of a move of disks from host a to host b, joined directly. The source has a real
 * QEMU with two small disks, whose writes are made through its monitor.
 */
final class DiskPair implements Closeable {
  static final String VM = "vm";
  static final int DISK_BYTES = 256 << 10;
  private static final int WRITE_BYTES = 4096;

  Transfer transfer =
      Transfer.newBuilder()
          .setId(1)
          .setVm(VM)
          .setSource("a")
          .setDestination("b")
          .addDisks(DiskCopy.newBuilder().setName("disk0"))
          .addDisks(DiskCopy.newBuilder().setName("disk1"))
          .build();

  /** What shut-off guests of either host name. */
  final List<Disk> defined = new ArrayList<>();

  /** Why that guest may need other images too. */
  volatile String doubt = "";

  /** While it has any, the guest is shut off at its source, with these disks. */
  final List<Disk> whileShutOff = new ArrayList<>();

  /** Those that the source's agent probes before QEMU describes them. */
  final List<RbdImage> rbdImages = new ArrayList<>();

  /** The guest's belongings, and those that it has only if its chains are kept. */
  final List<Belonging> belongings = new ArrayList<>();

  final List<Belonging> ifChainsAreKept = new ArrayList<>();

  /** What all streams have carried. */
  long streamedBytes;

  /** Adds stores that are no folders, for the agents that are started from now on. */
  UnaryOperator<Folders> moreStores = UnaryOperator.identity();

  /** The limit on the next streams' reads. 0 is none. */
  double readBytesPerS;

  /** The data that the last stream has sent. */
  long sentBytes;

  QemuDiskMoves source;
  QemuDiskMoves destination;

  private final Path home;
  private final Path storage;
  private final List<String> formats;
  private final byte[][] expected = new byte[2][DISK_BYTES];
  private int writes;
  private volatile @Nullable DiskReceiver latest;
  private @Nullable Process qemu;
  private @Nullable Qmp monitor;

  /** The hosts' disk folders are in {@code storage}, and all else is in {@code home}. */
  DiskPair(Path home, Path storage, String... formats) throws IOException {
    this.home = home;
    this.storage = storage;
    this.formats = List.of(formats);
    source = agent("a");
    destination = agent("b");
    Files.createDirectories(storage.resolve("a/vm"));
    Files.createDirectory(storage.resolve("b"));
    Folders.sync(storage);
    for (int disk = 0; disk < expected.length; disk++) {
      run("qemu-img create -q -f", formats[disk], image("a", disk), DISK_BYTES);
      Folders.sync(image("a", disk));
      source.folders.syncName("", image("a", disk));
    }
    boot();
  }

  Path image(String host, int disk) {
    return storage.resolve(host, VM, "image" + disk);
  }

  Attempt attempt(long id) {
    return Attempt.newBuilder().setId(id).setVm(VM).setDisks(transfer).build();
  }

  void restartAgents() {
    source = agent("a");
    destination = agent("b");
  }

  private QemuDiskMoves agent(String host) {
    var folders =
        moreStores.apply(
            new Folders(Map.of("", storage.resolve(host), "other", home.resolve("other")), host));
    var images = new ImageDescriptions(_ -> List.of(), () -> rbdImages);
    var agent =
        new QemuDiskMoves(
            folders,
            Set.of(),
            new QemuDiskMoves.Qemus() {
              @Override
              public Optional<QemuCommands> monitor(String vm) {
                return Optional.ofNullable(host.equals("a") ? monitor : null);
              }

              @Override
              public ImageDescriptions images(String vm) {
                return images;
              }

              @Override
              public boolean isShutOff(String vm) {
                return !whileShutOff.isEmpty();
              }

              @Override
              public List<Disk> storedDisks(String vm) {
                return whileShutOff;
              }

              @Override
              public List<StoredDrive> storedDrives(String vm) {
                return whileShutOff.stream()
                    .map(disk ->
                        new StoredDrive(
                            disk.name(), List.of(new StoredDrive.Image(disk, "raw")), List.of()))
                    .toList();
              }

              @Override
              public Path diskSocket(String vm) {
                return home.resolve("nbd");
              }

              @Override
              public References references() {
                return new QemuReferences(folders, home, _ -> Map.of(), QemuPages::new);
              }

              @Override
              public Optional<Guest> guest(String vm) {
                return Optional.of(new Guest(vm, Guest.State.RUNNING, 0, 0));
              }

              @Override
              public List<Guest> guests() {
                return List.of();
              }

              @Override
              public List<Disk> disks(String vm) {
                return List.of();
              }

              @Override
              public Map<String, GuestImages> imagesOfDefinitions() {
                return Map.of("rescue", new GuestImages(defined, doubt));
              }

              @Override
              public List<Belonging> belongings(String vm, Set<String> unflattenable) {
                return unflattenable.isEmpty() || ifChainsAreKept.isEmpty()
                    ? belongings
                    : ifChainsAreKept;
              }

              @Override
              public boolean hasItsBackingImages(String vm) {
                return !ifChainsAreKept.isEmpty();
              }
            });
    agent.consult((_, asked) -> completedFuture(Collections.nCopies(asked.size(), ImageUses.FREE)));
    return agent;
  }

  void boot(String... options) throws IOException {
    Path socket = home.resolve("qmp");
    Files.deleteIfExists(socket);
    var line =
        new StringBuilder(
            "setpriv --pdeathsig=KILL qemu-system-x86_64 -S -nodefaults -display none -m 2 -accel"
                + " tcg,tb-size=1 -device virtio-scsi-pci");
    for (int disk = 0; disk < expected.length; disk++) {
      line.append(
          " -blockdev %2$s,node-name=node%1$d,file.driver=file,file.filename=%3$s -device scsi-hd,id=disk%1$d,drive=node%1$d"
              .formatted(disk, formats.get(disk), image("a", disk)));
    }
    try (var server = ServerSocketChannel.open(StandardProtocolFamily.UNIX)) {
      server.bind(UnixDomainSocketAddress.of(socket));
      Stream.of(options).forEach(option -> line.append(' ').append(option));
      qemu = start(line.toString(), "-qmp", "unix:" + socket);
      monitor = Qmp.over(server.accept(), VM, Duration.ofMinutes(2), _ -> {});
    }
  }

  QemuCommands qmp() {
    return requireNonNull(monitor);
  }

  /** The guest flushes a block to each disk that is like no other. */
  void write() throws IOException {
    for (int disk = 0; disk < expected.length; disk++) {
      int at = ++writes * 9 * WRITE_BYTES % DISK_BYTES;
      String write = "write -q -P %d %d %d".formatted(writes, at, WRITE_BYTES);
      for (String command : List.of(write, "flush")) {
        assertThat(qmp().human("qemu-io -d disk%d \"%s\"".formatted(disk, command))).isBlank();
      }
      Arrays.fill(expected[disk], at, at + WRITE_BYTES, (byte) writes);
    }
  }

  /** Makes the transfer one of this disk alone. */
  void copyOnly(String disk, String fromStore, String toStore) {
    transfer =
        transfer.toBuilder()
            .clearDisks()
            .addDisks(DiskCopy.newBuilder().setName(disk).setFromStore(fromStore).setStore(toStore))
            .build();
  }

  /** Returns once the copies are seeded. */
  void seed() throws IOException {
    stream(DiskMoves.NO_ATTEMPT, () -> {});
  }

  /** Returns when the destination would confirm. */
  void copy(long attempt) throws IOException {
    stream(attempt, () -> {});
  }

  /**
   * For an attempt, {@code inPause} runs just before the last round. For a seed, it runs once the
   * copies are seeded, while the stream is still open.
   */
  void stream(long attempt, Workers.Task inPause) throws IOException {
    var sender = (DiskSender) source.send(transfer, attempt);
    sender.limitReads(readBytesPerS);
    try (Closeable _ = sender::end) {
      var receiver =
          (DiskReceiver) destination.receive(transfer, attempt, sender.offer(), sender::heard);
      latest = receiver;
      try (receiver) {
        boolean moves = attempt != DiskMoves.NO_ATTEMPT;
        if (moves) {
          receiver.carry(Channels.newChannel(OutputStream.nullOutputStream()));
          endMemoryAfter(sender, inPause);
        }
        var bytes = ByteBuffer.allocate(DISK_BYTES);
        while ((moves || sender.backlog().stage() != Stage.SEEDED)
            && sender.read(bytes.clear()) >= 0) {
          streamedBytes += receiver.write(bytes.flip());
        }
        sentBytes = sender.backlog().sentBytes();
        if (moves) {
          receiver.awaitWhole();
        } else {
          inPause.run();
        }
      } finally {
        receiver.closedAt.exceptionally(_ -> List.of()).join();
      }
    }
  }

  /** For an attempt's pause. */
  void awaitRestOfCopies() {
    await().atMost(Duration.ofMinutes(1)).until(requireNonNull(latest).own::isAtRest);
  }

  private static void endMemoryAfter(DiskSender sender, Workers.Task inPause) throws IOException {
    Pipe memory = Pipe.open();
    sender.carry(memory.source());
    sender.hurry();
    Workers.start(
        "pause",
        () -> {
          try (var _ = memory.sink()) {
            sender.awaitRest();
            inPause.run();
          }
        },
        _ -> {});
  }

  /** These images, in the order of the disks, can be opened and have all that the guest flushed. */
  void assertWhole(List<Path> images) throws IOException {
    assertThat(images).hasSize(expected.length);
    for (int disk = 0; disk < expected.length; disk++) {
      Path flat = images.get(disk);
      if (!formats.get(disk).equals("raw")) {
        flat = home.resolve("flat");
        run("qemu-img convert -O raw -f", formats.get(disk), images.get(disk), flat);
      }
      assertThat(Arrays.mismatch(Files.readAllBytes(flat), expected[disk]))
          .as("the first wrong byte of %s", images.get(disk))
          .isEqualTo(-1);
    }
  }

  void assertWhole(String host) throws IOException {
    assertWhole(List.of(image(host, 0), image(host, 1)));
  }

  static List<Path> setAside(QemuDiskMoves host) throws IOException {
    return new Shelf(host.folders)
        .list("", (_, _) -> true).stream().map(image -> Path.of(image.getPath())).toList();
  }

  /** Has the source's QEMU close its images and end. */
  void quit() throws IOException {
    requireNonNull(qemu).destroy();
    qemu.onExit().join();
    kill();
  }

  /** Ends the source's QEMU. */
  void kill() throws IOException {
    if (qemu != null && monitor != null) {
      qemu.destroyForcibly().onExit().join();
      monitor.close();
      monitor = null;
    }
  }

  @Override
  public void close() throws IOException {
    kill();
  }

  @CanIgnoreReturnValue
  static String run(String words, Object... more) throws IOException {
    Process process = start(words, more);
    String said = process.inputReader(UTF_8).readAllAsString();
    assertThat(process.onExit().join().exitValue()).as(said).isZero();
    return said;
  }

  private static Process start(String words, Object... more) throws IOException {
    return new ProcessBuilder(
            Stream.concat(Stream.of(words.split(" ")), Stream.of(more).map(String::valueOf))
                .toList())
        .redirectErrorStream(true)
        .start();
  }
}
