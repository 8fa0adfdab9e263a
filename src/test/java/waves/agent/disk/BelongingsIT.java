package waves.agent.disk;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;
import static waves.agent.disk.DiskPair.VM;
import static waves.agent.disk.DiskPair.run;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledIf;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import waves.agent.hypervisor.DiskMoves;
import waves.agent.hypervisor.Ending;
import waves.agent.storage.Disk;
import waves.control.proto.CopyState;
import waves.control.proto.DiskCopy;
import waves.control.proto.GuestDisk;
import waves.control.proto.OfferedDisk;
import waves.control.proto.OfferedFile;
import waves.control.proto.Transfer;
import waves.control.proto.TransferReport.Stage;

/** Files that are copied byte for byte, beside a real QEMU or with none. */
@EnabledIf(value = "waves.lab.qemu.QemuDriverIT#installed", disabledReason = "needs QEMU 10")
@Timeout(240)
class BelongingsIT {
  private static final int FILE_BYTES = 1 << 20;

  @TempDir Path folder;
  private DiskPair pair;
  private final Random random = new Random(1);

  @BeforeEach
  void boot() throws IOException {
    pair = new DiskPair(folder, folder, "qcow2", "raw");
  }

  @AfterEach
  void end() throws IOException {
    pair.close();
  }

  @Test
  void anImageThatGrowsInEveryRoundArrivesByteForByte() throws IOException {
    Path image = pair.image("a", 0);
    pair.kill();
    run("qemu-img resize -q", image, "1G");
    run("qemu-img snapshot -c first", image);
    pair.boot();
    add(image, "qcow2", false, "");
    var grows = new AtomicBoolean(true);
    CompletableFuture<Integer> writer =
        Workers.begin(() -> {
          int writes = 0;
          for (; writes < 100 || (grows.get() && writes < 1000); writes++) {
            write(writes * 1024L * 1024);
          }
          return writes;
        });
    pair.seed();
    pair.seed();
    grows.set(false);
    int writes = Workers.await(writer);
    pair.stream(
        2,
        () -> {
          write(writes * 1024L * 1024);
          pair.qmp().call("blockdev-set-active", Map.of("active", false));
        });
    assertThat(pair.image("b", 0)).hasSameBinaryContentAs(image);
    assertThat(run("qemu-img snapshot -l", pair.image("b", 0))).contains("first");
    run("qemu-img check", pair.image("b", 0));
  }

  private void write(long offset) throws IOException {
    assertThat(pair.qmp().human("qemu-io -d disk0 \"write -q -P 7 %d 4k\"".formatted(offset)))
        .isBlank();
  }

  @Test
  void anIdleFileThatIsWrittenAfterItsSeedIsCheckedAgain() throws IOException {
    Path memory = add(file("a/memory"), "raw", false, "");
    pair.seed();
    assertThat(pair.source.backlog(pair.transfer).stage()).isEqualTo(Stage.SEEDED);
    file("a/memory");
    assertThat(pair.source.backlog(pair.transfer).stage()).isEqualTo(Stage.SEEDING);
    pair.seed();
    pair.copy(2);
    assertThat(folder.resolve("b/memory")).hasSameBinaryContentAs(memory);
  }

  @ParameterizedTest
  @CsvSource({"a, false", "a, true", "b, true"})
  void aWriteIsNoticedThoughItsTimeIsSetBack(String host, boolean readOnly) throws IOException {
    Path original = add(file("a/image"), "raw", readOnly, "");
    Path written = host.equals("a") ? original : Files.copy(original, folder.resolve("b/image"));
    pair.seed();
    FileTime time = Files.getLastModifiedTime(written);
    Files.setLastModifiedTime(file(host + "/image"), time);
    pair.seed();
    pair.copy(2);
    assertThat(pair.destination.arriving(2))
        .filteredOn(copy -> copy.from().equals(original.toString()))
        .singleElement()
        .satisfies(copy -> assertThat(copy.to()).hasSameBinaryContentAs(original));
  }

  @Test
  void anIdleFileThatIsWrittenInThePauseFailsTheAttempt() throws IOException {
    add(file("a/memory"), "raw", false, "");
    pair.seed();
    assertThatIOException()
        .isThrownBy(() -> pair.stream(2, () -> Files.writeString(folder.resolve("a/memory"), "x")))
        .withMessageContaining("memory was changed during its copy");
  }

  /** The destination's QEMU would keep the key that it found in the old header. */
  @Test
  void anAttemptDoesNotGoOnFromACopyThatMayHaveAnotherHeader() throws IOException {
    add(pair.image("a", 0), "qcow2", false, "");
    pair.seed();
    pair.kill();
    pair.boot();
    assertThatIOException()
        .isThrownBy(() -> pair.copy(2))
        .withMessageContaining("must be checked before it can move");
    assertThat(pair.source.backlog(pair.transfer).stage()).isNotEqualTo(Stage.SEEDED);
  }

  @Test
  void anOverlayFollowsABaseThatGetsAnotherName() throws IOException {
    Path base = image("a/base.qcow2");
    Path overlay = image("a/next-boot.qcow2", "-F", "qcow2", "-b", "base.qcow2");
    Path stranger = file("b/base.qcow2");
    byte[] strangers = Files.readAllBytes(stranger);
    add(base, "qcow2", true, "");
    add(overlay, "qcow2", false, base.toString());
    pair.seed();
    pair.copy(2);
    run("qemu-img compare", overlay, folder.resolve("b/next-boot.qcow2"));
    assertThat(stranger).hasBinaryContent(strangers);
  }

  @Test
  void aHeaderCannotNameAFileOfTheDestination() throws IOException {
    Path overlay = image("a/next-boot.qcow2", "-F", "raw", "-b", file("b/private").toString());
    add(overlay, "qcow2", false, "");
    pair.seed();
    pair.copy(2);
    assertThat(run("qemu-img info", folder.resolve("b/next-boot.qcow2"))).doesNotContain("backing");
  }

  @Test
  void aFileThatTheDestinationHasIsNotSent() throws IOException {
    Files.copy(add(file("a/install.iso"), "raw", true, ""), folder.resolve("b/install.iso"));
    pair.seed();
    assertThat(pair.streamedBytes).isLessThan(FILE_BYTES);
    pair.copy(2);
    assertThat(pair.destination.arriving(2))
        .map(MovedDisk::to)
        .contains(folder.resolve("b/install.iso"));
  }

  /** The name goes again when that guest's attempt is aborted. */
  @Test
  void aCopyThatIsLentToAnotherGuestIsNotTakenForATemplate() throws IOException {
    Path base = add(file("a/base"), "raw", false, "");
    pair.seed();
    pair.copy(2);
    OfferedDisk.Builder clone = OfferedDisk.newBuilder().setPathInFolder("clone");
    clone.getDiskBuilder().setFormat("raw").setSizeBytes(FILE_BYTES);
    clone.addReadOnlyFiles(offerOf(base));
    Transfer.Builder transfer = pair.transfer.toBuilder().setId(3).setVm("clone").clearDisks();
    transfer.addDisksBuilder();
    List<CopyState> states = new ArrayList<>();
    var receiver =
        (DiskReceiver)
            pair.destination.receive(
                transfer.build(), DiskMoves.NO_ATTEMPT, List.of(clone.build()), states::add);
    receiver.close();
    receiver.closedAt.join();
    assertThat(folder.resolve("b/base")).hasSameBinaryContentAs(base);
    assertThat(states.getFirst().getFilesList()).singleElement().matches(file -> !file.getHeld());
  }

  /** That store is being emptied, and the destination's agent was not told of it. */
  @Test
  void aFileOfAStoreIsCopiedThoughTheDestinationSeesTheOriginal() throws IOException {
    Path iso = file("install.iso");
    OfferedDisk.Builder offered = OfferedDisk.newBuilder();
    offered.addReadOnlyFiles(offerOf(iso));
    Folders folders = pair.destination.folders;
    var host =
        new ReadOnlyReceiver.Host(
            folders,
            new FileDigests(),
            new ImageUsers(Map.of(), folders),
            new Templates(folders, new ImageUsage(folders, Map::of)),
            _ -> true,
            0);
    for (String fromStore : List.of("", "old")) {
      Transfer.Builder transfer = pair.transfer.toBuilder();
      transfer.getDisksBuilder(0).setFromStore(fromStore);
      try (var receiver = new ReadOnlyReceiver(transfer.build(), List.of(offered.build()), host)) {
        assertThat(receiver.states().getFirst().getHeld()).isEqualTo(fromStore.isEmpty());
      }
    }
  }

  private static OfferedFile.Builder offerOf(Path file) throws IOException {
    return belonging(file, "raw", true, "")
        .offer()
        .setPathInFolder(String.valueOf(file.getFileName()))
        .setLengthBytes(FILE_BYTES)
        .setDigest(new FileDigests().of(file, "raw"));
  }

  @Test
  void anAbortLeavesACopyOnWhichAnotherGuestHasComeToRest() throws IOException {
    Path base = add(file("a/base"), "raw", false, "");
    pair.seed();
    pair.copy(2);
    pair.defined.add(Disk.file(folder.resolve("b/base").toString(), true));
    pair.destination.settleDisks(pair.attempt(2), Ending.TURNED_BACK, false);
    assertThat(folder.resolve("b/base")).hasSameBinaryContentAs(base);
    assertThat(pair.image("b", 0)).doesNotExist();
  }

  @Test
  void anImageThatAnotherGuestWritesByAHardLinkIsNotCopied() throws IOException {
    Path link = Files.createLink(folder.resolve("link"), pair.image("a", 1));
    pair.defined.add(Disk.file(link.toString(), false));
    assertThatIOException().isThrownBy(pair::seed).withMessageContaining("rescue writes it too");
  }

  @Test
  void aFileThatTwoGuestsWantCrossesOnceAndGoesWithTheLastOfThem() throws IOException {
    add(file("a/install.iso"), "raw", true, "");
    Transfer first = pair.transfer;
    pair.seed();
    pair.transfer = first.toBuilder().setId(2).setVm("other").build();
    pair.seed();
    assertThat(pair.streamedBytes).isBetween((long) FILE_BYTES, 2L * FILE_BYTES);
    pair.destination.end(first);
    assertThat(pool()).hasSize(1);
    pair.destination.end(pair.transfer);
    assertThat(pool()).isEmpty();
    assertThat(folder.resolve("b/install.iso")).doesNotExist();
  }

  @Test
  void aPartialCopyThatWasDamagedIsMadeAgain() throws IOException {
    Path iso = add(file("a/install.iso"), "raw", true, "");
    var sender = (DiskSender) pair.source.send(pair.transfer, DiskMoves.NO_ATTEMPT);
    var receiver =
        (DiskReceiver)
            pair.destination.receive(
                pair.transfer, DiskMoves.NO_ATTEMPT, sender.offer(), sender::heard);
    var bytes = ByteBuffer.allocate(4096);
    while (pool().isEmpty() || Files.size(pool().getFirst()) == 0) {
      sender.read(bytes.clear());
      receiver.write(bytes.flip());
    }
    sender.end();
    receiver.close();
    receiver.closedAt.join();
    Files.write(pool().getFirst(), new byte[4096]);

    assertThatIOException().isThrownBy(pair::seed).withMessageContaining("has the wrong hash");
    pair.seed();
    pair.copy(2);
    assertThat(folder.resolve("b/install.iso")).hasSameBinaryContentAs(iso);
  }

  @Test
  void aChangeOfCdLeavesTheListOfDisksAndTheSeedAsTheyAre() throws IOException {
    List<String> before = pair.source.movableDisks(VM).stream().map(GuestDisk::getName).toList();
    pair.write();
    pair.seed();
    pair.streamedBytes = 0;
    add(Files.writeString(folder.resolve("a/seed.iso"), "cloud-init"), "raw", true, "");
    assertThat(pair.source.movableDisks(VM)).map(GuestDisk::getName).isEqualTo(before);
    assertThat(pair.source.backlog(pair.transfer).stage()).isEqualTo(Stage.SEEDING);
    pair.seed();
    pair.copy(2);
    assertThat(pair.streamedBytes).isLessThan(32 << 10);
    assertThat(folder.resolve("b/seed.iso")).hasContent("cloud-init");
  }

  @Test
  void anEarlierReleaseThatTakesNoFilesIsSentNone() throws IOException {
    add(file("a/install.iso"), "raw", true, "");
    var sender = (DiskSender) pair.source.send(pair.transfer, 2);
    sender.heard(CopyState.newBuilder().setSeq(1).build());
    assertThat(pair.source.leavingFiles(VM)).isEmpty();
    sender.end();
  }

  @Test
  void aChainWhoseBaseTheDestinationHasStaysAChain() throws IOException {
    Files.copy(bootOnBase(), folder.resolve("b/base"));
    moveAsChain();
    assertThat(pair.streamedBytes).isLessThan(FILE_BYTES);
  }

  @Test
  void soDoesOneWhoseBaseOtherGuestsRestOn() throws IOException {
    pair.defined.add(Disk.file(bootOnBase().toString(), true));
    moveAsChain();
  }

  @Test
  void anyOtherChainIsFlattened() throws IOException {
    bootOnBase();
    pair.seed();
    pair.copy(2);
    assertThat(run("qemu-img info", pair.image("b", 0))).doesNotContain("backing");
  }

  /** The destination could not open it, whereas a flattened copy needs nothing of the source. */
  @Test
  void aChainWithAnImageThatWouldStayIsFlattened() throws IOException {
    Path base = bootOnBase();
    Files.copy(base, folder.resolve("b/base"));
    pair.ifChainsAreKept.set(1, belonging(base, "raw", true, "/dev/vg0/template"));
    pair.seed();
    pair.copy(2);
    assertThat(run("qemu-img info", pair.image("b", 0))).doesNotContain("backing");
  }

  private void moveAsChain() throws IOException {
    assertThatIOException().isThrownBy(pair::seed).withMessageContaining("backing chains");
    pair.seed();
    pair.stream(2, () -> pair.qmp().call("blockdev-set-active", Map.of("active", false)));
    assertThat(run("qemu-img info", pair.image("b", 0)))
        .contains("backing file: " + folder.resolve("b/base"));
    run("qemu-img compare -U", pair.image("a", 0), pair.image("b", 0));
  }

  @CanIgnoreReturnValue
  private Path bootOnBase() throws IOException {
    Path base = file("a/base");
    pair.kill();
    run("qemu-img create -q -f qcow2 -F raw -b", base, pair.image("a", 0));
    pair.boot();
    write(0);
    pair.ifChainsAreKept.add(belonging(pair.image("a", 0), "qcow2", false, base.toString()));
    pair.ifChainsAreKept.add(belonging(base, "raw", true, ""));
    return base;
  }

  private List<Path> pool() throws IOException {
    Path pool = folder.resolve("b/.waves/files");
    try (Stream<Path> files = Files.exists(pool) ? Files.list(pool) : Stream.of()) {
      return files.toList();
    }
  }

  @CanIgnoreReturnValue
  private Path file(String name) throws IOException {
    var bytes = new byte[FILE_BYTES];
    random.nextBytes(bytes);
    return Files.write(folder.resolve(name), bytes);
  }

  /** A qcow2 image with a block of its own. */
  private Path image(String name, String... options) throws IOException {
    Path image = folder.resolve(name);
    run(
        String.join(" ", "qemu-img create -q -f qcow2", String.join(" ", options)).strip(),
        image,
        "1M");
    run("qemu-io -f qcow2 -c", "write -q -P 9 %dk 4k".formatted(64 * random.nextInt(16)), image);
    return image;
  }

  private static Belonging belonging(Path file, String format, boolean readOnly, String backing) {
    return new Belonging(file.toString(), "", format, readOnly, backing, List.of(), "");
  }

  /** Gives the guest a belonging, and the transfer all that is then listed. */
  @CanIgnoreReturnValue
  private Path add(Path file, String format, boolean readOnly, String backing) throws IOException {
    pair.belongings.add(belonging(file, format, readOnly, backing));
    Transfer.Builder transfer = pair.transfer.toBuilder().clearDisks();
    for (GuestDisk disk : pair.source.movableDisks(VM)) {
      transfer.addDisks(DiskCopy.newBuilder().setName(disk.getName()));
    }
    pair.transfer = transfer.build();
    return file;
  }
}
