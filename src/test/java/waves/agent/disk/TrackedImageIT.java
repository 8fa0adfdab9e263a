package waves.agent.disk;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;
import static waves.agent.disk.DiskPair.VM;
import static waves.agent.disk.DiskPair.run;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledIf;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import waves.agent.hypervisor.DiskMoves;
import waves.control.proto.TransferReport.Stage;

/** A running guest's image that is copied byte for byte, whatever the guest and its owner do. */
@EnabledIf(value = "waves.lab.qemu.QemuDriverIT#installed", disabledReason = "needs QEMU 10")
@Timeout(120)
class TrackedImageIT {
  private static final int DISK_BYTES = 8 << 20;
  private static final String SECRET = "secret,id=key,data=word";

  @TempDir Path folder;
  private DiskPair pair;
  private Path image;
  private Path copy;
  private final Random random = new Random(1);

  @BeforeEach
  void makeHosts() throws IOException {
    pair = new DiskPair(folder, folder, "raw", "raw");
    image = folder.resolve("a/image");
    copy = folder.resolve("b/image");
    pair.kill();
  }

  @AfterEach
  void end() throws IOException {
    pair.close();
  }

  private void create(String options) throws IOException {
    run("qemu-img create -q -f qcow2 --object " + SECRET + " -o", options, image, DISK_BYTES);
  }

  private void boot(String format, String options) throws IOException {
    pair.boot(
        "-object " + SECRET,
        "-blockdev file,node-name=file,discard=unmap,filename=" + image,
        "-blockdev %s,node-name=image,file=file,discard=unmap%s".formatted(format, options),
        "-device scsi-hd,id=own,drive=image");
    pair.belongings.add(new Belonging(image.toString(), "", format, false, "", List.of(), ""));
    pair.copyOnly("own", "", "");
  }

  private void io(String command) throws IOException {
    assertThat(pair.qmp().human("qemu-io -d own \"%s\"".formatted(command))).isBlank();
  }

  private void actAtRandom() throws IOException {
    int length = 512 << random.nextInt(10);
    int unit = random.nextBoolean() ? length : 512;
    String range = "%d %d".formatted(random.nextInt((DISK_BYTES - length) / unit) * unit, length);
    switch (random.nextInt(8)) {
      case 0 -> io("flush");
      case 1, 2 -> io("discard -q " + range);
      case 3 -> io("write -q -z %s%s".formatted(random.nextBoolean() ? "-u " : "", range));
      default -> io("write -q -P %d %s".formatted(1 + random.nextInt(255), range));
    }
  }

  private void giveUpDisks() throws IOException {
    pair.qmp().call("blockdev-set-active", Map.of("active", false));
  }

  private void checkpoint() throws IOException {
    pair.qmp()
        .call("block-dirty-bitmap-add", Map.of("node", "image", "name", "own", "persistent", true));
  }

  private void snapshot(String verb, String tag) throws IOException {
    pair.qmp()
        .call(
            "blockdev-snapshot-%sinternal-sync".formatted(verb),
            Map.of("device", "image", "name", tag));
  }

  /** A stream that breaks after so many bytes, of which its destination may have kept any. */
  private void seedUntil(int bytes) throws IOException {
    var sender = (DiskSender) pair.source.send(pair.transfer, DiskMoves.NO_ATTEMPT);
    var receiver =
        (DiskReceiver)
            pair.destination.receive(
                pair.transfer, DiskMoves.NO_ATTEMPT, sender.offer(), sender::heard);
    var piece = ByteBuffer.allocate(4096);
    for (int left = bytes, idle = 0; left > 0 && idle < 2; left -= receiver.write(piece.flip())) {
      idle += sender.read(piece.clear()) == DiskRecord.HEADER_BYTES ? 1 : 0;
    }
    sender.end();
    receiver.close();
    receiver.closedAt.join();
  }

  /**
   * A cluster that was taken and freed between two rounds may differ, so only what counts is
   * compared.
   */
  private void assertSameImage(String options) throws IOException {
    String opened = "driver=qcow2,file.locking=off%s,file.filename=".formatted(options);
    String common = " --object " + SECRET + " --image-opts";
    run("qemu-img compare" + common, opened + image, opened + copy);
    assertThat(run("qemu-img check" + common, opened + copy))
        .isEqualTo(run("qemu-img check" + common, opened + image));
    assertThat(Files.size(copy)).isEqualTo(Files.size(image));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "cluster_size=64k",
        "cluster_size=512,refcount_bits=2",
        "cluster_size=4k,compat=0.10",
        "cluster_size=128k,extended_l2=on",
        "cluster_size=16k,lazy_refcounts=on,preallocation=metadata",
        "cluster_size=8k,encrypt.format=luks,encrypt.key-secret=key,encrypt.iter-time=10"
      })
  void anImageArrivesWholeThroughWritesTrimsAndBrokenStreams(String options) throws IOException {
    create(options);
    String key = options.contains("encrypt") ? ",encrypt.format=luks,encrypt.key-secret=key" : "";
    boot("qcow2", key);
    for (int i = 0; i < 40; i++) {
      actAtRandom();
    }
    snapshot("", "first");
    if (!options.contains("compat")) {
      checkpoint();
    }
    var acts = new AtomicBoolean(true);
    CompletableFuture<Boolean> guest =
        Workers.begin(() -> {
          while (acts.get()) {
            actAtRandom();
          }
          return true;
        });
    pair.seed();
    for (int bytes : List.of(300_000, 20_000, 3_000_000)) {
      seedUntil(bytes);
    }
    acts.set(false);
    var _ = Workers.await(guest);
    pair.stream(
        2,
        () -> {
          for (int i = 0; i < 40; i++) {
            actAtRandom();
          }
          giveUpDisks();
        });
    assertSameImage(key);
    for (Path each : List.of(image, copy)) {
      run(
          "qemu-img convert -l first -O raw --object " + SECRET + " --image-opts",
          "driver=qcow2,file.locking=off%s,file.filename=%s".formatted(key, each),
          each + ".first");
    }
    assertThat(Path.of(copy + ".first")).hasSameBinaryContentAs(Path.of(image + ".first"));
  }

  @Test
  void aGuestOutlivesATrimOfTheClusterInWhichItsFileEnds() throws IOException {
    create("cluster_size=128k,extended_l2=on");
    boot("qcow2", "");
    checkpoint();
    pair.seed();
    for (String command : List.of("write -q 4M 4k", "flush", "discard -q 4M 128k", "flush")) {
      io(command);
    }
    pair.stream(2, this::giveUpDisks);
    assertThat(copy).hasSameBinaryContentAs(image);
  }

  @Test
  void aGuestOutlivesTheRenewalOfItsSnapshotAndItsSeedIsChecked() throws IOException {
    create("cluster_size=64k");
    boot("qcow2", "");
    snapshot("", "day0");
    pair.seed();
    for (int day = 1; day < 4; day++) {
      io("write -q -P %d 0 4k".formatted(day));
      snapshot("", "day" + day);
      io("write -q -P 9 0 4k");
      snapshot("delete-", "day" + (day - 1));
    }
    assertThat(pair.source.backlog(pair.transfer).stage()).isNotEqualTo(Stage.SEEDED);
    pair.seed();
    pair.stream(2, this::giveUpDisks);
    assertThat(copy).hasSameBinaryContentAs(image);
  }

  @Test
  void aSnapshotInThePauseFailsTheAttempt() throws IOException {
    create("cluster_size=64k");
    boot("qcow2", "");
    pair.seed();
    assertThatIOException()
        .isThrownBy(() -> pair.stream(2, () -> snapshot("", "late")))
        .withMessageContaining("was changed during its copy");
  }

  /** No bitmap records them, since the guest would read the same as before. */
  @Test
  void clustersThatABlockJobHasFilledArriveToo() throws IOException {
    Path base = folder.resolve("base");
    Path middle = folder.resolve("middle");
    run("qemu-img create -q -f raw", base, DISK_BYTES);
    run("qemu-img create -q -f qcow2 -F raw -b", base, middle);
    run("qemu-io -c", "write -q -P 5 0 1M", middle);
    create("cluster_size=4k,backing_fmt=qcow2,backing_file=" + middle);
    run("qemu-io -c", "write -q -P 6 1M 4k", image);
    boot("qcow2", "");
    pair.belongings.set(
        0, new Belonging(image.toString(), "", "qcow2", false, middle.toString(), List.of(), ""));
    pair.seed();
    pair.qmp()
        .call(
            "blockdev-add", Map.of("driver", "copy-on-read", "node-name", "cor", "file", "image"));
    assertThat(pair.qmp().human("qemu-io cor \"read -q 0 1M\"")).isBlank();
    pair.qmp().call("blockdev-del", Map.of("node-name", "cor"));
    pair.stream(2, this::giveUpDisks);
    assertThat(copy).hasSameBinaryContentAs(image);
  }

  @Test
  void aSmallWriteInPlaceSendsOnlyItsPage() throws IOException {
    create("cluster_size=1M");
    boot("qcow2", "");
    io("write -q -P 1 0 2M");
    pair.seed();
    io("write -q -P 2 4k 4k");
    pair.stream(2, this::giveUpDisks);
    assertThat(pair.sentBytes).isBetween(4096L, 16_384L);
    assertThat(copy).hasSameBinaryContentAs(image);
  }

  @Test
  void anAgentThatWasRestartedChecksTheCopy() throws IOException {
    create("cluster_size=64k");
    boot("qcow2", "");
    pair.seed();
    pair.restartAgents();
    io("write -q -P 2 4k 4k");
    assertThat(pair.source.backlog(pair.transfer).stage()).isNotEqualTo(Stage.SEEDED);
    pair.seed();
    pair.stream(2, this::giveUpDisks);
    assertThat(copy).hasSameBinaryContentAs(image);
  }

  @Test
  void aBitmapThatAnOlderAgentLeftOnTheFileIsRemovedAtTheFirstListing() throws IOException {
    create("cluster_size=64k");
    boot("qcow2", "");
    pair.qmp().call("block-dirty-bitmap-add", Map.of("node", "file", "name", "waves-round-1"));
    assertThat(pair.source.movableDisks(VM)).isNotEmpty();
    assertThat(Drive.nodes(pair.qmp()).toString()).doesNotContain("waves-round");
  }

  @Test
  void aRawFileThatShrankAndGrewIsChecked() throws IOException {
    run("qemu-img create -q -f raw", image, DISK_BYTES);
    boot("raw", "");
    io("write -q -P 3 6M 64k");
    pair.seed();
    for (int bytes : List.of(DISK_BYTES / 2, DISK_BYTES)) {
      pair.qmp().call("block_resize", Map.of("node-name", "image", "size", bytes));
    }
    pair.seed();
    pair.stream(2, this::giveUpDisks);
    assertThat(copy).hasSameBinaryContentAs(image);
  }
}
