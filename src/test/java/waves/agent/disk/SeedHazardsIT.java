package waves.agent.disk;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;
import static org.assertj.core.api.Assertions.assertThatNoException;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.io.ByteStreams;
import com.google.common.util.concurrent.Uninterruptibles;
import java.io.Closeable;
import java.io.IOException;
import java.net.StandardSocketOptions;
import java.net.UnixDomainSocketAddress;
import java.nio.ByteBuffer;
import java.nio.channels.SocketChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledIf;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import waves.KnownBug;
import waves.agent.hypervisor.DiskMoves;
import waves.agent.hypervisor.Ending;
import waves.agent.qemu.DiskRisks;
import waves.agent.qemu.Polling;
import waves.agent.qemu.QemuCommands;
import waves.control.proto.DiskCopy;
import waves.control.proto.GuestDisk;
import waves.control.proto.OfferedDisk;
import waves.control.proto.TransferReport.Stage;
import waves.site.Json;

/** A seed harms no guest whose disks are unusual, and waits for no storage in silence. */
@EnabledIf(value = "waves.lab.qemu.QemuDriverIT#installed", disabledReason = "needs QEMU 10")
@Timeout(240)
final class SeedHazardsIT {
  @TempDir Path folder;
  @AutoClose private DiskPair pair;

  @BeforeEach
  void bootGuest() throws IOException {
    pair = new DiskPair(folder, folder, "qcow2", "raw");
    pair.write();
  }

  @Test
  void aFlawWhereTheGuestNeverLooksFailsTheSeedAndLeavesItsDisk() throws IOException {
    pair.kill();
    ByteBuffer image = ByteBuffer.wrap(Files.readAllBytes(pair.image("a", 0)));
    int table = (int) image.getLong((int) image.getLong(40));
    Files.write(
        pair.image("a", 0),
        image.putLong(table + 3 * Long.BYTES, image.getLong(table) + 512).array());
    pair.boot();
    assertThatIOException().isThrownBy(pair::seed).withMessageContaining("are damaged");
    assertThat(pair.source.movableDisks(DiskPair.VM)).hasSize(2);
  }

  @Test
  void aStopDoesNotWaitForTheLimitOnReads() throws IOException {
    pair.readBytesPerS = 1;
    pair.copy(2);
    assertThat(pair.sentBytes).isGreaterThan(4096);
  }

  @Test
  void aDriveThatCopiesOnReadIsNotFilledWithItsBackingImage() throws IOException {
    Path overlay = overlay();
    bootWithDrive(overlay + ",copy-on-read=on");
    pair.copy(2);
    DiskPair.run("qemu-img compare -U", overlay, folder.resolve("b/overlay"));
    assertThat(Files.size(overlay)).as("the source's size").isLessThan(1 << 20);
  }

  @Test
  void aDriveThatCopiesOnReadTakesNoSnapshotUntilItsFirstPassIsOver() throws IOException {
    bootWithDrive(overlay() + ",copy-on-read=on");
    var sender = (DiskSender) pair.source.send(pair.transfer, DiskMoves.NO_ATTEMPT);
    try (sender;
        var receiver = receiveSeed(sender)) {
      relay(sender, receiver, 1 << 20);
      assertThatIOException().isThrownBy(this::snapshot).withMessageContaining("busy");
      assertThat(new DiskRisks(false).obstacle(pair.qmp())).isEmpty();
      relay(sender, receiver, Long.MAX_VALUE);
      snapshot();
    }
    sender.end();
  }

  @Test
  @KnownBug(value = "seed-of-a-copy-on-read-disk-fills-its-source", failsWith = "is busy")
  void aDriveThatCopiesOnReadTakesASnapshotInItsFirstPass() throws IOException {
    bootWithDrive(overlay() + ",copy-on-read=on");
    var sender = (DiskSender) pair.source.send(pair.transfer, DiskMoves.NO_ATTEMPT);
    try (Closeable _ = sender::end;
        var receiver = receiveSeed(sender)) {
      relay(sender, receiver, 1 << 20);
      assertThatNoException().isThrownBy(this::snapshot);
    }
  }

  private DiskMoves.Inflow receiveSeed(DiskSender sender) throws IOException {
    return pair.destination.receive(
        pair.transfer, DiskMoves.NO_ATTEMPT, sender.offer(), sender::heard);
  }

  private void snapshot() throws IOException {
    pair.qmp()
        .call(
            "blockdev-snapshot-sync",
            Map.of("device", "virtio0", "snapshot-file", folder + "/a/snapshot"));
  }

  @ParameterizedTest
  @ValueSource(strings = {"raw", "qcow2"})
  void aDiskOfNoLengthMovesWithTheOthers(String format) throws IOException {
    Path empty = folder.resolve("a/empty");
    DiskPair.run("qemu-img create -f", format, empty, 0);
    pair.kill();
    pair.boot("-drive if=virtio,format=%s,file=%s".formatted(format, empty));
    pair.transfer =
        pair.transfer.toBuilder().addDisks(1, DiskCopy.newBuilder().setName("virtio0")).build();
    pair.seed();
    pair.write();
    pair.copy(2);
    pair.assertWhole("b");
    assertThat(DiskPair.run("qemu-img info -f", format, folder.resolve("b/empty")))
        .contains("virtual size: 0 B");
  }

  /** A reply that QEMU could not send to a frozen agent would hold up the guest's next drain. */
  @Test
  void noMoreIsAskedForThanASmallSocketHolds() throws IOException {
    Path path = Exports.open(pair.qmp(), folder.resolve("nbd")).socket();
    pair.qmp().call("block-export-add", Map.of("type", "nbd", "id", "e", "node-name", "node1"));
    SocketChannel socket = SocketChannel.open(UnixDomainSocketAddress.of(path));
    socket.setOption(StandardSocketOptions.SO_SNDBUF, 16 << 10); // Linux doubles it.
    var disk = ByteBuffer.allocate(DiskPair.DISK_BYTES);
    try (var nbd = new Nbd(socket, "node1", Nbd.ALLOCATION, "disk1")) {
      nbd.read(
          List.of(new Nbd.Extent(0, disk.capacity())),
          (offset, piece) -> {
            assertThat(piece.remaining()).isLessThan(24 << 10);
            disk.position((int) offset).put(piece);
          });
    }
    assertThat(pair.image("a", 1)).hasBinaryContent(disk.array());
  }

  @Test
  @KnownBug(value = "hung-read-holds-up-a-cancel", failsWith = "the end of the seed")
  void aSeedEndsThoughAReadOfItHangs() throws IOException {
    Path trace = Files.createFile(folder.resolve("trace"));
    DiskPair.run("qemu-img create -f qcow2", folder.resolve("a/top"), "1M");
    DiskPair.run("qemu-io -c", "write 0 512", folder.resolve("a/top")); // QEMU reads it at once.
    bootWithDrive(
        "%s/a/top,backing.driver=null-co,backing.latency-ns=%d -trace nbd_co_receive_* -D %s"
            .formatted(folder, Duration.ofDays(1).toNanos(), trace));
    pair.transfer = pair.transfer.toBuilder().removeDisks(0).removeDisks(0).build();
    Thread seed = Workers.start("seed", pair::seed, _ -> {});
    try {
      // The first request is for the top image's own cluster.
      await().forever().until(() -> Files.readString(trace).matches("(?s)(.*\\(read\\)){2}.*"));
      assertThat(
              Workers.begin(() -> {
                pair.source.end(pair.transfer);
                return true;
              }))
          .as("the end of the seed")
          .succeedsWithin(Duration.ofSeconds(2));
    } finally {
      pair.kill();
      Uninterruptibles.joinUninterruptibly(seed);
    }
  }

  @Test
  void anImageThatWasResizedBeneathAFilterMovesWhole() throws IOException {
    Path overlay = overlay();
    pair.kill();
    pair.boot(
        "-blockdev qcow2,node-name=image,file.driver=file,file.filename=" + overlay,
        "-blockdev copy-on-read,node-name=filter,file=image",
        "-device virtio-blk-pci,id=filtered,drive=filter");
    pair.qmp().call("block_resize", Map.of("node-name", "image", "size", 1 << 30));
    pair.transfer =
        pair.transfer.toBuilder().addDisks(DiskCopy.newBuilder().setName("filtered")).build();
    pair.copy(2);
    Path copy = folder.resolve("b/overlay");
    DiskPair.run("qemu-img compare -U", overlay, copy);
    assertThat(DiskPair.run("qemu-img info -U", copy)).contains("virtual size: 1 GiB");
  }

  @Test
  void anExportThatABackupAddsToTheAgentsServerOutlivesTheStream() throws IOException {
    pair.stream(
        2,
        () ->
            pair.qmp()
                .call(
                    "block-export-add",
                    Map.of("type", "nbd", "id", "backup", "node-name", "node0")));
    pair.destination.settleDisks(pair.attempt(2), Ending.TURNED_BACK, false);
    pair.write();
    pair.copy(3);
    pair.assertWhole("b");
    assertThat(pair.qmp().call("query-block-exports").findValuesAsText("id"))
        .containsExactly("backup");
  }

  @Test
  void aBadSectorAtTheSourceIsCalledAnIoError() throws IOException {
    Path overlay = overlay();
    Path faults =
        Files.writeString(
            folder.resolve("faults"),
            "[inject-error]\nevent = \"read_aio\"\nsector = \"9000\"\niotype = \"read\"\n");
    DiskPair.run(
        "qemu-img rebase -u -F raw -b", "blkdebug:%s:%s/base".formatted(faults, folder), overlay);
    bootWithDrive(overlay.toString());
    assertThatIOException()
        .isThrownBy(pair::seed)
        .withMessageContaining("overlay gave an I/O error");
  }

  @Test
  void noDiskIsCopiedFromAQemuThatAnIoThreadCouldCrash() throws IOException {
    QemuCommands old =
        new QemuCommands() {
          @Override
          public JsonNode call(String command, Map<String, ?> arguments) throws IOException {
            return command.equals("query-version")
                ? Json.MAPPER.valueToTree(
                    Map.of("qemu", Map.of("major", 8, "minor", 2, "micro", 2)))
                : pair.qmp().call(command, arguments);
          }

          @Override
          public void close() {}
        };
    assertThat(pair.source.manifest(pair.transfer, old).drives()).hasSize(2);
    pair.qmp().call("object-add", Map.of("qom-type", "iothread", "id", "io"));
    assertThatIOException()
        .isThrownBy(() -> pair.source.manifest(pair.transfer, old).drives())
        .withMessageContaining("8.2.3");
    pair.seed();
  }

  @Test
  void aBriefSnapshotInTheFirstPassDoesNotBringOutTheBackingImage() throws IOException {
    Path overlay = overlay();
    DiskPair.run("qemu-io -c", "write -P 3 0 32M", overlay);
    bootWithDrive(overlay + ",node-name=image");
    var sender = (DiskSender) pair.source.send(pair.transfer, DiskMoves.NO_ATTEMPT);
    try (sender;
        var receiver = receiveSeed(sender)) {
      relay(sender, receiver, 1 << 20);
      snapshot();
      relay(sender, receiver, 16 << 20);
      pair.qmp().call("block-commit", Map.of("device", "virtio0", "base-node", "image"));
      await().forever().until(() -> pair.qmp().call("query-block-jobs").at("/0/ready").asBoolean());
      pair.qmp().call("block-job-complete", Map.of("device", "virtio0"));
      await().forever().until(() -> pair.qmp().call("query-block-jobs").isEmpty());
      relay(sender, receiver, Long.MAX_VALUE);
    }
    pair.copy(2);
    DiskPair.run("qemu-img compare -U", overlay, folder.resolve("b/overlay"));
  }

  /** Passes on so much of a seed, unless that is complete or has failed before. */
  private static void relay(DiskSender sender, DiskMoves.Inflow receiver, long mostBytes) {
    var bytes = ByteBuffer.allocate(Nbd.PIECE_BYTES);
    try {
      for (long left = mostBytes;
          left > 0
              && sender.backlog().stage() != Stage.SEEDED
              && sender.read(bytes.clear()) >= 0; ) {
        left -= receiver.write(bytes.flip());
      }
    } catch (IOException noticed) {
      // On a slow machine the sender sees the snapshot, which is right too.
    }
  }

  @Test
  void anImageWithADataFileArrivesWhole() throws IOException {
    Path image = folder.resolve("a/tables");
    DiskPair.run("qemu-img create -f qcow2 -o", "data_file=" + folder + "/a/data", image, "8M");
    DiskPair.run("qemu-io -c", "write -P 2 1M 4k", image);
    bootWithDrive(image.toString());
    pair.copy(2);
    DiskPair.run("qemu-img compare -U", image, folder.resolve("b/tables"));
  }

  private Path overlay() throws IOException {
    Path base = folder.resolve("base");
    Path overlay = folder.resolve("a/overlay");
    DiskPair.run("truncate -s 32M", base);
    DiskPair.run("qemu-io -f raw -c", "write -P 1 0 8M", base);
    DiskPair.run("qemu-img create -f qcow2 -F raw -b", base, overlay, "33M");
    DiskPair.run("qemu-io -c", "write -P 2 1M 4k", "-c", "write -z 3M 64k", overlay);
    return overlay;
  }

  private void bootWithDrive(String file) throws IOException {
    pair.kill();
    pair.boot("-drive if=virtio,format=qcow2,file=" + file);
    pair.transfer =
        pair.transfer.toBuilder().addDisks(DiskCopy.newBuilder().setName("virtio0")).build();
  }

  @Test
  void aCompressedImageCountsByItsData() throws IOException {
    Path plain = folder.resolve("plain");
    Path base = folder.resolve("base");
    Path overlay = folder.resolve("a/overlay");
    DiskPair.run("truncate -s 64M", plain);
    DiskPair.run("qemu-io -f raw -c", "write -P 1 0 32M", plain);
    DiskPair.run("qemu-img convert -c -f raw -O qcow2", plain, base);
    DiskPair.run("qemu-img create -f qcow2 -F qcow2 -b", base, overlay);
    bootWithDrive(overlay.toString());

    assertThat(pair.source.movableDisks(DiskPair.VM))
        .filteredOn(disk -> disk.getName().equals("virtio0"))
        .extracting(disk -> disk.getDataBytes() >> 21)
        .containsExactly(16L);
  }

  @Test
  void aDiskThatIsBeingBackedUpIsListedAsItself() throws IOException {
    pair.qmp()
        .call(
            "blockdev-add",
            Map.of("driver", "null-co", "node-name", "scratch", "size", DiskPair.DISK_BYTES));
    pair.qmp()
        .call(
            "blockdev-backup",
            Map.of("job-id", "job", "device", "node0", "target", "scratch", "sync", "none"));
    GuestDisk disk = pair.source.movableDisks(DiskPair.VM).getFirst();
    assertThat(disk.getPath()).isEqualTo(pair.image("a", 0).toString());
    assertThat(disk.getObstacle()).contains("being backed up");
  }

  @Test
  void eachDisksWritesAreCountedUnderItsListedNameWhileAnotherDiskStalls() throws IOException {
    bootWithDiskThatStalls();
    pair.qmp().human("qemu-io stalled \"aio_read 0 512\"");
    Map<String, Long> before = pair.source.writtenBytes(DiskPair.VM);
    pair.qmp().human("qemu-io -d disk0 \"aio_write -q 0 64k\"");

    String name = pair.transfer.getDisks(0).getName();
    long expected = requireNonNull(before.get(name)) + (64 << 10);
    await()
        .untilAsserted(
            () -> assertThat(pair.source.writtenBytes(DiskPair.VM)).containsEntry(name, expected));
  }

  /** QEMU would answer nothing more, once it had begun to wait for that read. */
  @Test
  void aCheckpointDoesNotWaitForTheRequestsOfAnotherDisk() throws IOException {
    bootWithDiskThatStalls();
    Bitmaps bitmaps =
        Bitmaps.begin(
            Exports.open(pair.qmp(), folder.resolve("nbd")),
            pair.source.manifest(pair.transfer, pair.qmp()).drives());
    pair.qmp().human("qemu-io stalled \"aio_read 0 512\"");
    var point = new Checkpoint(1, 1, bitmaps.rotate(), 0, 0, 0);
    bitmaps.add(point);
    bitmaps.keepOnly(List.of());
    assertThat(bitmaps.dirtyBytes()).isZero();
  }

  @Test
  @KnownBug(
      value = "seed-freezes-guest-while-a-disk-without-virtio-stalls",
      failsWith = "QEMU's answer")
  void aSeedDoesNotStopQemuForAStallThatNoVirtioQueueShows() throws IOException {
    bootWithDiskThatStalls();
    pair.qmp().human("qemu-io stalled \"aio_read 0 512\"");
    Thread seed = Workers.start("seed", pair::seed, _ -> {});
    try {
      for (int looks = 0; looks < 1000; looks++) {
        assertThat(Workers.begin(() -> pair.qmp().call("query-status")))
            .as("QEMU's answer")
            .succeedsWithin(Duration.ofSeconds(2));
        Polling.sleep(Duration.ofMillis(100));
      }
    } finally {
      pair.kill();
      Uninterruptibles.joinUninterruptibly(seed);
    }
  }

  private void bootWithDiskThatStalls() throws IOException {
    pair.kill();
    pair.boot(
        "-drive if=none,id=stalled,driver=null-co,latency-ns=" + Duration.ofDays(1).toNanos());
  }

  @Test
  @KnownBug("source-names-the-files-of-its-destination")
  void aSourceCannotMakeAFileUnderAnotherGuestsName() throws IOException {
    var sender = (DiskSender) pair.source.send(pair.transfer, 2);
    List<OfferedDisk> forged =
        sender.offer().stream()
            .map(
                disk -> disk.toBuilder().setPathInFolder("other-" + disk.getPathInFolder()).build())
            .toList();
    sender.end();
    var receiver = (DiskReceiver) pair.destination.receive(pair.transfer, 2, forged, _ -> {});
    receiver.close();
    receiver.closedAt.join();
    assertThat(folder.resolve("b/other-vm")).doesNotExist();
  }

  @Test
  void aServerThatTakesNoMoreWritesIsReported() throws IOException {
    var sender = (DiskSender) pair.source.send(pair.transfer, DiskMoves.NO_ATTEMPT);
    try (sender;
        var receiver =
            (DiskReceiver)
                pair.destination.receive(
                    pair.transfer, DiskMoves.NO_ATTEMPT, sender.offer(), sender::heard)) {
      receiver.requireAnswers(Duration.ZERO);
      List<ProcessHandle> servers =
          ProcessHandle.current()
              .children()
              .filter(child -> child.info().commandLine().orElse("").contains(folder + "/b/"))
              .toList();
      for (ProcessHandle server : servers) {
        DiskPair.run("sh -c", "kill -STOP " + server.pid());
      }
      Workers.start("stream", () -> ByteStreams.copy(sender, receiver), _ -> {});
      await()
          .forever()
          .untilAsserted(() ->
              assertThatIOException()
                  .isThrownBy(() -> receiver.requireAnswers(Duration.ZERO))
                  .withMessageContaining("does not answer"));
      servers.forEach(ProcessHandle::destroyForcibly);
    }
    sender.end();
  }
}
