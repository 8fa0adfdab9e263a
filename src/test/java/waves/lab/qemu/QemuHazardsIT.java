package waves.lab.qemu;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatIOException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;
import static org.awaitility.Awaitility.await;
import static waves.agent.hypervisor.Capable.changeCheck;
import static waves.agent.hypervisor.Capable.handshake;
import static waves.agent.hypervisor.Capable.recovery;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.util.concurrent.Uninterruptibles;
import java.io.IOException;
import java.io.InputStream;
import java.net.URI;
import java.net.UnixDomainSocketAddress;
import java.nio.ByteBuffer;
import java.nio.channels.Channels;
import java.nio.channels.ReadableByteChannel;
import java.nio.channels.SocketChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.FutureTask;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIf;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import waves.KnownBug;
import waves.agent.AgentJvm;
import waves.agent.DeadAgent;
import waves.agent.bare.QemuDriver;
import waves.agent.hypervisor.Ending;
import waves.agent.hypervisor.Hypervisor;
import waves.agent.hypervisor.ResumeRefusedException;
import waves.agent.hypervisor.StopRefusedException;
import waves.agent.qemu.DiskLatches;
import waves.agent.qemu.DiskLayout;
import waves.agent.qemu.DiskRepair;
import waves.agent.qemu.Disks;
import waves.agent.qemu.OutgoingMigration;
import waves.agent.qemu.Pacing;
import waves.agent.qemu.Polling;
import waves.agent.qemu.QemuCommands;
import waves.agent.qemu.QemuProcess;
import waves.agent.qemu.QemuVersion;
import waves.agent.qemu.Qmp;
import waves.agent.qemu.Watchdog;
import waves.world.GuestLoad;

/** The ways in which a migration could cost a guest its disk, or its QEMU. */
@EnabledIf(value = "waves.lab.qemu.QemuDriverIT#installed", disabledReason = "needs QEMU 10")
final class QemuHazardsIT extends OrdinaryQemus {
  private static final String PC = "[machine]\ntype = \"pc\"\n";
  private static final String TRACE_ENDS = "-trace migrat*cancel -trace migrate_set_state";
  private static final Duration LIMIT = Duration.ofMinutes(1);

  private final List<Process> agents = new ArrayList<>();

  @AfterEach
  void endAgents() {
    agents.forEach(Process::destroyForcibly);
  }

  @Test
  void aDestinationThatHasDroppedADiskNeverRunsTheGuest() throws IOException {
    boot(withDisk(), 64 * MIB);
    copy(64 * MIB);
    flipDisk();
    assertRefusesToResume(destination, "Could not reopen qcow2");
    flipDisk();
    assertRefusesToResume(destination, "dropped a disk");
    destination = reattach("b");
    assertRefusesToResume(destination, "dropped a disk");
    assertThat(recovery(destination).neverResumed(VM, 1)).isTrue();
    assertThat(runState("b")).isEqualTo("paused");

    destination.destroy(VM, 1);
    source.resume(VM, 1);
    assertRunsWithItsDisk();
  }

  @Test
  void aSourceWaitsForItsStorageBeforeItTakesItsDiskBack() throws IOException {
    boot(withDisk(), 64 * MIB);
    copy(64 * MIB);
    flipDisk();
    assertRefusesToResume(source, "once the storage is back");
    assertRefusesToResume(source, "once the storage is back");
    flipDisk();
    source.resume(VM, 1);
    assertRunsWithItsDisk();
  }

  /** QEMU hangs if its main thread, once woken, takes the core from the disk's own thread. */
  @Test
  void aDiskInAThreadOfItsOwnIsProbedWithoutHangingQemu() throws IOException {
    run("qemu-img", "create", "-fqcow2", root + "/disk", "1M");
    Process storage = serveDisk();
    Files.writeString(
        root.resolve("a.late"),
        "-object iothread,id=i -device virtio-scsi,iothread=i -device scsi-hd,drive=d"
            + " -drive if=none,id=d,format=qcow2,file=nbd:unix:%s/nbd".formatted(root));
    Process qemu = boot(PC, 64 * MIB);
    ReadableByteChannel out = source.startSending(VM, 1);
    source.stopAndFinish(VM);
    assertThat(discard(out)).succeedsWithin(LIMIT).isEqualTo(true);
    await().until(() -> runState("a").equals("postmigrate"));
    String core =
        Files.readString(Path.of("/proc/self/stat")).replaceFirst(".*\\) ", "").split(" ")[36];
    run("taskset", "-apc", core, "" + qemu.pid());
    for (int i = 0; i < 50; i++) {
      Disks.requireUsable(commands());
    }
    storage.destroyForcibly().onExit().join();
    assertRefusesToResume(source, "cannot be opened");
    var _ = serveDisk();
    await().atMost(LIMIT).ignoreExceptions().untilAsserted(() -> source.resume(VM, 1));
    assertRunsWithItsDisk();
  }

  @ParameterizedTest
  @CsvSource({
    "true, qcow2, 'virtio-scsi,iothread=i -device scsi-hd,id=sda'",
    "true, qcow2, 'virtio-scsi,iothread=i -device scsi-hd'",
    "false, raw, 'virtio-scsi,iothread=i -device scsi-hd'",
    "false, qcow2, 'virtio-scsi -device scsi-hd'",
    "false, qcow2, 'virtio-blk,iothread=i'"
  })
  void anImageWhoseRepairCouldHangQemuIsAnObstacle(boolean listed, String format, String device)
      throws IOException {
    run("qemu-img", "create", "-f" + format, root + "/disk", "1M");
    Files.writeString(
        root.resolve("a.late"),
        "-object iothread,id=i -device %s,drive=d -drive if=none,id=d,format=%s,file=%s/disk"
            .formatted(device, format, root));
    boot(PC, 64 * MIB);
    boolean fixed = QemuVersion.of(commands().call("query-version")).opensImagesInThreads();
    assertThat(source.guests().getFirst().obstacle())
        .matches(listed && !fixed ? ".* with an I/O thread, .*" : "");
  }

  private Process serveDisk() throws IOException {
    Path socket = root.resolve("nbd");
    Files.deleteIfExists(socket);
    Process server =
        new ProcessBuilder("qemu-nbd", "-tfraw", "-k" + socket, root + "/disk").start();
    agents.add(server);
    await().until(() -> Files.exists(socket));
    return server;
  }

  /** A copy that may be throttled gives its disks up as soon as the guest stops. */
  @Test
  void aFinalCopyThatIsGivenUpWhileTheStorageIsAwayCostsNoDisk() throws IOException {
    boot(withDisk(), 2048 * MIB);
    source.expectThrottle(VM);
    ReadableByteChannel out = source.startSending(VM, 1);
    await().until(() -> migration().at("/ram/duplicate").asLong() > 0);
    source.stopAndFinish(VM);
    Channels.newInputStream(out).readNBytes(3 << 20);
    flipDisk();
    source.cancel(VM);
    assertRefusesToResume(source, "once the storage is back");
    flipDisk();
    source.resume(VM, 1);
    assertRunsWithItsDisk();
  }

  @Test
  void aFinalCopyThatBreaksWhileTheStorageIsAwayCostsNoDisk() throws IOException {
    breakFinalCopyWhileTheStorageIsAway();
    flipDisk();
    source.resume(VM, 1);
    assertRunsWithItsDisk();
  }

  private void breakFinalCopyWhileTheStorageIsAway() throws IOException {
    boot(
        withDisk() + "[device \"b\"]\ndriver = \"virtio-blk-device\"\ndrive = \"d\"\n", 2048 * MIB);
    source.expectThrottle(VM);
    ReadableByteChannel out = source.startSending(VM, 1);
    await().until(() -> migration().at("/ram/duplicate").asLong() > 0);
    source.stopAndFinish(VM);
    Channels.newInputStream(out).readNBytes(3 << 20);
    readUntilReleased(out, root.resolve("disk"));
    flipDisk();
    watchdog().orElseThrow().destroyForcibly();
    source.cancel(VM);
    assertRefusesToResume(source, "once the storage is back");
  }

  /** The owner's stop stands for a disk error's. QEMU must not give the disk up. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aGuestThatStopsInItsCopyWhileTheStorageIsAwayKeepsItsDisk(boolean newAgent)
      throws Exception {
    boot(withDisk() + "[device \"b\"]\ndriver = \"virtio-blk-device\"\ndrive = \"d\"\n", 64 * MIB);
    source.expectThrottle(VM);
    CompletableFuture<Boolean> finished = discard(source.startSending(VM, 1));
    await().until(() -> migration().at("/ram/dirty-sync-count").asInt() > 2);
    flipDisk();
    monitor("stop", Map.of());
    assertThat(finished).succeedsWithin(LIMIT).isEqualTo(false);
    if (newAgent) {
      source = reattach("a");
    }
    assertStaysPausedWithItsDisk();
  }

  @Test
  void aGuestThatStoppedByItselfKeepsItsDiskThoughItsStreamBreaks() throws IOException {
    boot(withDisk() + "[device \"b\"]\ndriver = \"virtio-blk-device\"\ndrive = \"d\"\n", 64 * MIB);
    source.expectThrottle(VM);
    var _ = discard(source.startSending(VM, 1));
    ProcessHandle watchdog = watchdog().orElseThrow();
    flipDisk();
    monitor("stop", Map.of());
    watchdog.destroyForcibly();
    assertStaysPausedWithItsDisk();
  }

  /** The attempt ends while the storage is still away, and QEMU never opens the image again. */
  private void assertStaysPausedWithItsDisk() throws IOException {
    source.cancel(VM);
    source.resume(VM, 1);
    source.settle(VM, 1, Ending.STAYED);
    assertThat(runState("a")).isEqualTo("paused");
    assertThat(root.resolve("a.log")).content().doesNotContain("Could not reopen qcow2");
    flipDisk();
    monitor("cont", Map.of());
    assertRunsWithItsDisk();
  }

  /** A refused {@code cont} stands for storage that fails just after the agent's probe. */
  @ParameterizedTest
  @CsvSource({
    "disk, '-drive if=virtio,file=ROOT/top'",
    "top, '-drive if=virtio,file=ROOT/top'",
    "disk, '-blockdev qcow2,node-name=d,file.driver=file,file.filename=ROOT/top -device"
        + " virtio-blk,drive=d'",
    "top, '-object throttle-group,id=g -blockdev"
        + " qcow2,node-name=d,file.driver=file,file.filename=ROOT/top -blockdev"
        + " copy-on-read,node-name=c,file=d -blockdev throttle,node-name=t,throttle-group=g,file=c"
        + " -device virtio-blk,drive=t'",
  })
  void aSourceThatHasDroppedAnImageGetsItBackWithItsData(String failing, String options)
      throws IOException {
    run("qemu-img", "create", "-fqcow2", root + "/disk", "1M");
    run("qemu-io", "-cwrite -P 1 0 4k", root + "/disk");
    run("qemu-img", "create", "-fqcow2", "-Fqcow2", "-b" + root + "/disk", root + "/top");
    Files.writeString(root.resolve("a.late"), options.replace("ROOT", "" + root));
    boot(PC, 64 * MIB);
    useDisk("write -P 2 64k 4k");
    List<String> before = givenNames(monitor("query-named-block-nodes", Map.of()));
    ReadableByteChannel out = source.startSending(VM, 1);
    source.stopAndFinish(VM);
    assertThat(discard(out)).succeedsWithin(LIMIT).isEqualTo(true);
    await().until(() -> runState("a").equals("postmigrate"));
    flip(root.resolve(failing));
    assertThatIOException().isThrownBy(() -> monitor("cont", Map.of()));
    assertRefusesToResume(source, "once the storage is back");
    flip(root.resolve(failing));
    source = reattach("a");
    source.resume(VM, 1);
    assertThat(runState("a")).isEqualTo("running");
    assertThat(givenNames(monitor("query-named-block-nodes", Map.of()))).containsAll(before);
    useDisk("write -P 3 128k 4k");
    monitor("quit", Map.of());
    await().until(() -> QemuProcess.all(root + "/").isEmpty());
    run("qemu-io", "-cread -P 1 0 4k", "-cread -P 2 64k 4k", "-cread -P 3 128k 4k", root + "/top");
    run("qemu-img", "check", root + "/top");
  }

  @Test
  @KnownBug(value = "source-loses-disk-while-storage-is-away", failsWith = "a dropped disk")
  void storageThatFailsJustAfterItsProbeCostsNoDisk() throws IOException {
    boot(withDisk(), 64 * MIB);
    ReadableByteChannel out = source.startSending(VM, 1);
    source.stopAndFinish(VM);
    var _ = discard(out);
    await().atMost(LIMIT).until(() -> runState("a").equals("postmigrate"));
    Disks.requireUsable(commands());
    flipDisk();
    var _ = catchThrowable(() -> monitor("cont", Map.of()));
    flipDisk();
    assertThat(Disks.anyIsDropped(commands())).as("a dropped disk").isFalse();
  }

  @Test
  @KnownBug(value = "source-cont-with-dead-disk", failsWith = "a dropped disk")
  void aFinalCopyThatLosesAllOfItsAgentWhileTheStorageIsAwayDropsNoDisk() throws IOException {
    breakFinalCopyWhileTheStorageIsAway();
    flipDisk();
    assertThat(Disks.anyIsDropped(commands())).as("a dropped disk").isFalse();
  }

  @Test
  void aDroppedImageKeepsTheBitmapsOfItsBackupsAndItsDiscards() throws IOException {
    run("qemu-img", "create", "-fqcow2", root + "/disk", "1M");
    Files.writeString(
        root.resolve("a.late"), "-drive if=virtio,discard=unmap,file=" + root + "/disk");
    boot(PC, 64 * MIB);
    monitor("block-dirty-bitmap-add", Map.of("node", "virtio0", "name", "backup"));
    monitor("human-monitor-command", Map.of("command-line", "qemu-io virtio0 \"write 0 128k\""));
    ReadableByteChannel out = source.startSending(VM, 1);
    source.stopAndFinish(VM);
    assertThat(discard(out)).succeedsWithin(LIMIT).isEqualTo(true);
    await().until(() -> runState("a").equals("postmigrate"));
    flipDisk();
    assertThatIOException().isThrownBy(() -> monitor("cont", Map.of()));
    flipDisk();
    source.resume(VM, 1);
    JsonNode bitmaps = monitor("query-block", Map.of()).findPath("dirty-bitmaps");
    assertThat(bitmaps.findValuesAsText("name")).containsExactly("backup");
    assertThat(bitmaps.at("/0/count").asInt()).isEqualTo(128 << 10);
    for (String command : List.of("discard 0 128k", "flush")) {
      monitor(
          "human-monitor-command", Map.of("command-line", "qemu-io virtio0 \"" + command + "\""));
    }
    run("qemu-io", "-rU", "-cread -P 0 0 128k", root + "/disk");
  }

  /** libvirt gives the second {@code cont} when a final copy breaks. */
  @Test
  void aDroppedImageUnderAnOverlayThatHasRunIsGivenBack() throws IOException {
    run("qemu-img", "create", "-fqcow2", root + "/disk", "1M");
    run("qemu-io", "-cwrite -P 1 0 4k", root + "/disk");
    run("qemu-img", "create", "-fqcow2", "-Fqcow2", "-b" + root + "/disk", root + "/top");
    Files.writeString(root.resolve("a.late"), "-drive if=virtio,file=" + root + "/top");
    boot(PC, 64 * MIB);
    useDisk("write -P 2 64k 64k");
    DiskLayout layout = DiskLayout.read(commands());
    ReadableByteChannel out = source.startSending(VM, 1);
    source.stopAndFinish(VM);
    assertThat(discard(out)).succeedsWithin(LIMIT).isEqualTo(true);
    await().until(() -> runState("a").equals("postmigrate"));
    flipDisk();
    assertThatIOException().isThrownBy(() -> monitor("cont", Map.of()));
    monitor("cont", Map.of());
    monitor("stop", Map.of());
    flipDisk();
    DiskLatches.open(commands()); // As both drivers do before a repair.
    DiskRepair.mend(commands(), layout);
    monitor("cont", Map.of());
    useDisk("write -P 3 128k 4k");
    monitor("quit", Map.of());
    await().until(() -> QemuProcess.all(root + "/").isEmpty());
    run("qemu-io", "-cread -P 1 0 4k", "-cread -P 2 64k 64k", "-cread -P 3 128k 4k", root + "/top");
    run("qemu-img", "check", root + "/top");
  }

  /** QEMU reads an image's bitmaps to list its nodes, and refuses the list if it cannot. */
  @Test
  void anUnreadableBitmapIsNotTakenForADroppedDisk() throws IOException {
    String config = withDisk();
    Path image = root.resolve("disk");
    run("qemu-img", "bitmap", "--add", "" + image, "backup");
    boot(config, 64 * MIB);
    try (QemuCommands qmp = commands()) {
      DiskLayout layout = DiskLayout.read(qmp);
      Files.write(image, new byte[0]);
      assertThatIOException().isThrownBy(() -> qmp.call("query-named-block-nodes"));
      assertThat(DiskRepair.isDue(qmp, layout)).isFalse();
      assertThat(Disks.anyIsDropped(qmp)).isFalse();
      assertThatThrownBy(() -> Disks.requireUsable(qmp))
          .isInstanceOf(ResumeRefusedException.class)
          .hasMessageContaining("once the storage is back");
    }
  }

  /** The owner's stop stands for a disk error's. A final copy would fail on the bitmap. */
  @Test
  void anOutageCostsNoDiskOfAGuestWithAStoredBitmap() throws IOException {
    Path other = root.resolve("other");
    run("qemu-img", "create", "-fqcow2", "" + other, "1M");
    run("qemu-img", "bitmap", "--add", "" + other, "backup");
    Files.writeString(root.resolve("a.late"), "-drive if=none,id=e,file=" + other);
    boot(withDisk(), 64 * MIB);
    source.expectThrottle(VM);
    var _ = discard(source.startSending(VM, 1));
    flipDisk();
    Files.write(other, new byte[0]);
    monitor("stop", Map.of());
    await()
        .atMost(LIMIT)
        .until(() -> migration().path("status").asText().matches("failed|cancelled"));
    await().atMost(LIMIT).until(() -> !runState("a").equals("finish-migrate"));
    assertThat(Files.readString(root.resolve("a.log")))
        .as("a disk is dropped")
        .doesNotContain("Could not reopen qcow2");
  }

  /** QEMU cuts the filter's description short. */
  @Test
  void aThrottledDiskWithALongDescriptionIsSent() throws IOException {
    run("qemu-img", "create", "-fqcow2", root + "/disk", "1M");
    Files.writeString(
        root.resolve("a.late"),
        "-object throttle-group,id=g -blockdev throttle,node-name=t,throttle-group=g,"
            + "file.driver=qcow2,file.file.driver=file,file.file.filename="
            + root
            + "/".repeat(4050 - root.toString().length())
            + "disk");
    boot(PLAIN, 64 * MIB);
    assertThatCode(() -> source.startSending(VM, 1).close()).doesNotThrowAnyException();
  }

  /**
   * Nobody reads the stream, so QEMU has yet to give up the disks, and would do so under the job.
   */
  @Test
  void aBlockJobIsKeptOutOfThePause() throws IOException {
    boot(withDisk(), 8192 * MIB);
    var _ = source.startSending(VM, 1);
    source.stopAndFinish(VM);
    Throwable refusal = catchThrowable(() -> monitor("block-stream", Map.of("device", "d")));
    assertThat(refusal).as("a block job after the stop").isInstanceOf(IOException.class);
  }

  /** This QEMU is given an unknown name for the command that those before 10.0 lack. */
  @Test
  @KnownBug(value = "old-qemu-takes-a-job-in-the-pause", failsWith = "a block job after the stop")
  void aBlockJobIsKeptOutOfThePauseOfAnOlderQemu() throws IOException {
    boot(withDisk(), 64 * MIB);
    QemuCommands older = commands(name -> name.replace("blockdev-set-active", "unknown"));
    var latches = DiskLatches.close(older, root.resolve("latch"), true);
    monitor("stop", Map.of());
    latches.deactivateDisks();
    Throwable refusal = catchThrowable(() -> monitor("block-stream", Map.of("device", "d")));
    assertThat(refusal).as("a block job after the stop").isInstanceOf(IOException.class);
  }

  /** Such a job skips its writes, and would then drop the image that has their data. */
  @Test
  void aJobOnALowerImageThatBeginsAtTheStopIsCancelled() throws IOException {
    bootWithThreeImages();
    monitor("block-stream", Map.of("job-id", "j", "device", "middle", "speed", 1));
    var latches = DiskLatches.close(commands(), root.resolve("latch"), false);
    monitor("stop", Map.of());
    assertThatIOException().isThrownBy(latches::deactivateDisks).withMessageContaining("job j");
    await().until(() -> monitor("query-block-jobs", Map.of()).isEmpty());
    DiskLatches.open(commands());
    monitor("cont", Map.of());
    run("qemu-io", "-rU", "-cread -P 7 0 8M", root + "/disk");
    assertThat(runState("a")).isEqualTo("running");
  }

  /** QEMU would abort if it ended before the agent had cancelled it. */
  @Test
  void aJobOnALowerImageIsKeptOutOnceTheDisksAreLatched() throws IOException {
    bootWithThreeImages();
    Map<String, ?> job = Map.of("job-id", "j", "device", "middle");
    var latches = DiskLatches.close(commands(), root.resolve("latch"), false);
    monitor("stop", Map.of());
    assertThatIOException().isThrownBy(() -> monitor("block-stream", job));
    latches.deactivateDisks();
    assertThat(monitor("query-named-block-nodes", Map.of()))
        .filteredOn(node -> node.path("active").asBoolean())
        .allMatch(node -> node.path("file").asText().endsWith("/latch"));
    DiskLatches.open(commands());
    monitor("cont", Map.of());
    monitor("block-stream", job);
    await().atMost(LIMIT).until(() -> monitor("query-block-jobs", Map.of()).isEmpty());
    run("qemu-io", "-rU", "-cread -P 7 0 8M", root + "/disk");
  }

  private void bootWithThreeImages() throws IOException {
    run("qemu-img", "create", "-fqcow2", root + "/base", "8M");
    run("qemu-io", "-cwrite -P 7 0 8M", root + "/base");
    run("qemu-img", "create", "-fqcow2", "-Fqcow2", "-bbase", root + "/middle");
    String config = withDisk() + "backing.node-name = \"middle\"\n";
    run("qemu-img", "create", "-fqcow2", "-Fqcow2", "-bmiddle", root + "/disk");
    boot(config, 64 * MIB);
  }

  /** QEMU before 10.0 cannot give its disks up at the stop, which is so left out here. */
  @Test
  void aJobThatNothingKeptOutOfThePauseCancelsTheCopy() throws IOException {
    boot(withDisk(), 64 * MIB);
    OutgoingMigration copy = startUnheardCopy();
    var _ = discard(copy);
    assertThatIOException()
        .isThrownBy(() ->
            copy.stop(() -> {
              var socket = SocketChannel.open(UnixDomainSocketAddress.of(root.resolve("a.look")));
              try (Qmp qmp = Qmp.over(socket, VM, LIMIT, copy::heard)) {
                qmp.call("stop");
                qmp.call(
                    "drive-mirror",
                    Map.of("device", "d", "target", root + "/mirror", "sync", "full"));
              }
            }))
        .withMessageContaining("block job");
    await().atMost(LIMIT).until(() -> copy.isOver() && runState("a").equals("paused"));
    assertThat(migration().path("status").asText()).isIn("cancelled", "failed");
    monitor("cont", Map.of());
    await().until(() -> monitor("query-block-jobs", Map.of()).path(0).path("ready").asBoolean());
  }

  @Test
  @KnownBug(value = "brief-stop-in-throttled-copy-leaves-guest-paused", failsWith = "not finalized")
  void aContIsObeyedBeforeTheAgentHasHeardOfTheStop() throws IOException {
    boot(PLAIN, 64 * MIB);
    try (OutgoingMigration copy = startUnheardCopy()) {
      var _ = discard(copy);
      monitor("stop", Map.of());
      await().atMost(LIMIT).until(() -> runState("a").equals("finish-migrate"));
      assertThat(catchThrowable(() -> monitor("cont", Map.of()))).isNull();
    }
  }

  /** It is given none of QEMU's events. */
  private OutgoingMigration startUnheardCopy() throws IOException {
    Path socket = root.resolve("stream");
    var unused = new Watchdog(getClass(), List.of(), root.resolve("watchdog"));
    return OutgoingMigration.start(
        commands(),
        socket,
        OutgoingMigration.launch(commands(), socket),
        new Pacing(),
        64 * MIB,
        unused);
  }

  private QemuCommands commands() {
    return commands(name -> name);
  }

  private QemuCommands commands(UnaryOperator<String> renamed) {
    return new QemuCommands() {
      @Override
      public JsonNode call(String command, Map<String, ?> arguments) throws IOException {
        return monitor(renamed.apply(command), arguments);
      }

      @Override
      public void close() {}
    };
  }

  static List<String> givenNames(JsonNode nodes) {
    return nodes.findValuesAsText("node-name").stream().filter(n -> !n.startsWith("#")).toList();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aGuestThatGetsASnapshotInItsMoveIsNotStopped(boolean inTheCopy) throws IOException {
    boot(withDisk(), 64 * MIB);
    changeCheck(source).expectSending(VM, 1);
    if (inTheCopy) {
      var _ = discard(source.startSending(VM, 1));
    }
    monitor("blockdev-snapshot-sync", Map.of("device", "d", "snapshot-file", root + "/top"));
    assertThatIOException()
        .isThrownBy(inTheCopy ? () -> source.stopAndFinish(VM) : () -> source.startSending(VM, 1))
        .withMessageContaining("were changed");
    source.cancel(VM);
    assertThat(runState("a")).isEqualTo("running");
    var _ = discard(source.startSending(VM, 2));
    source.stopAndFinish(VM);
  }

  @Test
  void aGuestWhoseDiskGrowsInItsCopyIsNotStopped() throws IOException {
    boot(withDisk(), 64 * MIB);
    var _ = discard(source.startSending(VM, 1));
    monitor("block_resize", Map.of("device", "d", "size", 2 * MIB));
    assertThatIOException()
        .isThrownBy(() -> source.stopAndFinish(VM))
        .withMessageContaining("were changed");
  }

  @Test
  void aGuestWhoseMirrorHasPivotedSinceItsMoveBeganIsNotSent() throws IOException {
    boot(withDisk(), 64 * MIB);
    changeCheck(source).expectSending(VM, 1);
    monitor("drive-mirror", Map.of("device", "d", "target", root + "/mirror", "sync", "full"));
    await()
        .atMost(LIMIT)
        .until(() -> monitor("query-block-jobs", Map.of()).at("/0/ready").asBoolean());
    monitor("block-job-complete", Map.of("device", "d"));
    await().atMost(LIMIT).until(() -> monitor("query-block-jobs", Map.of()).isEmpty());
    assertThatIOException()
        .isThrownBy(() -> source.startSending(VM, 1))
        .withMessageContaining("were changed");
  }

  @Test
  void aGuestWhoseMediumIsChangedInItsCopyIsNotStopped() throws IOException {
    run("qemu-img", "create", "-fraw", root + "/iso", "1M");
    Files.writeString(root.resolve("a.late"), "-drive if=ide,media=cdrom,id=cd");
    boot(PC, 64 * MIB);
    var _ = discard(source.startSending(VM, 1));
    monitor("blockdev-change-medium", Map.of("device", "cd", "filename", root + "/iso"));
    assertThatIOException()
        .isThrownBy(() -> source.stopAndFinish(VM))
        .withMessageContaining("were changed");
  }

  @Test
  void aBlockJobEndsACopyAndKeepsOffTheNext() throws IOException {
    boot(withDisk() + "[device \"b\"]\ndriver = \"virtio-blk-device\"\ndrive = \"d\"\n", 64 * MIB);
    CompletableFuture<Boolean> finished = discard(source.startSending(VM, 1));
    monitor("drive-mirror", Map.of("device", "d", "target", root + "/mirror", "sync", "full"));
    assertThat(finished).succeedsWithin(LIMIT).isEqualTo(false);
    source.cancel(VM);
    assertThat(source.guests().getFirst().obstacle()).contains("block job d (mirror)");
    assertThatIOException()
        .isThrownBy(() -> source.startSending(VM, 2))
        .withMessageContaining("block job");
    monitor("block-job-cancel", Map.of("device", "d"));
    await().atMost(LIMIT).until(() -> source.guests().getFirst().obstacle().isEmpty());
  }

  /** QEMU refuses the owner's {@code cont} for as long as it is in a final copy. */
  @Test
  void aGuestThatIsPausedOnSoundStorageIsNotDrainedIntoAFinalCopy() throws IOException {
    Files.writeString(root.resolve("a.late"), "-trace vmstate_downtime_checkpoint");
    boot(withDisk(), 8192 * MIB);
    try (var _ = source.startSending(VM, 1)) {
      monitor("stop", Map.of());
      await().atMost(LIMIT).until(() -> migration().path("status").asText().equals("failed"));
    }
    assertThat(Files.readString(root.resolve("a.log"))).doesNotContain("vmstate_downtime");
    monitor("cont", Map.of());
    assertRunsWithItsDisk();
  }

  /** As the guest would. */
  private void useDisk(String command) throws IOException {
    String device = monitor("query-block", Map.of()).path(0).path("qdev").asText();
    monitor(
        "human-monitor-command",
        Map.of("command-line", "qemu-io -d %s \"%s\"".formatted(device, command)));
  }

  @Test
  void anEncryptedDiskIsTakenBack() throws IOException {
    bootWithEncryptedDisk("");
    copy(64 * MIB);
    source.resume(VM, 1);
    assertRunsWithItsDisk();
  }

  @Test
  void anEncryptedDiskThatQemuHasDroppedIsTakenBack() throws IOException {
    bootWithEncryptedDisk(" -device virtio-blk-device,drive=d");
    ReadableByteChannel out = source.startSending(VM, 1);
    source.stopAndFinish(VM);
    assertThat(discard(out)).succeedsWithin(LIMIT).isEqualTo(true);
    await().until(() -> runState("a").equals("postmigrate"));
    flipDisk();
    assertThatIOException().isThrownBy(() -> monitor("cont", Map.of()));
    flipDisk();
    assertThatCode(() -> source.resume(VM, 1)).doesNotThrowAnyException();
    assertRunsWithItsDisk();
  }

  @ParameterizedTest
  @CsvSource({
    "true, '-drive if=none,file=ROOT/disk'",
    "true, '-blockdev qcow2,node-name=d,file.driver=file,file.filename=ROOT/disk -blockdev"
        + " raw,node-name=r,file=d -device virtio-blk,drive=r'",
    "false, '-drive if=virtio,file=ROOT/top'",
    "false, '-blockdev qcow2,node-name=d,file.driver=file,file.filename=ROOT/top -blockdev"
        + " copy-on-read,node-name=c,file=d -device virtio-blk,drive=c'",
  })
  void anImageThatCouldNotBeMendedIsAnObstacle(boolean listed, String options) throws IOException {
    run("qemu-img", "create", "-fqcow2", root + "/disk", "1M");
    run("qemu-img", "create", "-fqcow2", "-Fqcow2", "-b" + root + "/disk", root + "/top");
    Files.writeString(root.resolve("a.late"), options.replace("ROOT", "" + root));
    boot(PC, 64 * MIB);
    assertThat(source.guests().getFirst().obstacle())
        .matches(listed ? "its image .*/disk has no device, or lies under .*" : "");
  }

  /** The leader's last listing can be older than the image, and it heeds none during a move. */
  @Test
  void anImageWithNoDeviceThatIsOpenedAfterTheListingKeepsTheGuestFromItsStop() throws IOException {
    run("qemu-img", "create", "-fqcow2", root + "/late", "1M");
    boot(PLAIN, 64 * MIB);
    handshake(source).accept(VM, new byte[0]);
    var _ = discard(source.startSending(VM, 1));
    var file = Map.of("driver", "file", "filename", root + "/late");
    monitor("blockdev-add", Map.of("driver", "qcow2", "node-name", "late", "file", file));
    assertThatIOException()
        .isThrownBy(() -> source.stopAndFinish(VM))
        .withMessageContaining("were changed");
    assertThat(runState("a")).isEqualTo("running");
    source.cancel(VM);
    source.settle(VM, 1, Ending.STAYED);
    assertThatIOException()
        .isThrownBy(() -> handshake(source).accept(VM, new byte[0]))
        .withMessageContaining("has no device");
  }

  /** QEMU gives a node up only after all that rest on it. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "-blockdev qcow2,node-name=t,file.driver=file,file.filename=ROOT/top,backing=b -device"
            + " virtio-blk,drive=t",
        "-blockdev raw,node-name=unused,file=b,read-only=on"
      })
  void aGuestWithADiskBeneathAnotherNodeMoves(String above) throws IOException {
    run("qemu-img", "create", "-fraw", root + "/base", "1M");
    run("qemu-img", "create", "-fqcow2", "-Fraw", "-b" + root + "/base", root + "/top");
    String options =
        "-blockdev file,node-name=b,filename=ROOT/base,read-only=on -device virtio-blk,drive=b ";
    Files.writeString(root.resolve("a.late"), (options + above).replace("ROOT", "" + root));
    Files.writeString(root.resolve("b.late"), Files.readString(root.resolve("a.late")));
    boot(PC, 64 * MIB);
    copy(64 * MIB);
    destination.resume(VM, 1);
    assertThat(runState("b")).isEqualTo("running");
  }

  /**
   * QEMU would refuse a {@code cont} for all of a final copy, which begins by giving up the disks.
   */
  @Test
  void aBriefStopInACopyThatMayBeThrottledIsUndone() throws Exception {
    Files.writeString(root.resolve("a.late"), TRACE_ENDS);
    boot(withDisk(), 64 * MIB);
    monitor("trace-event-set-state", Map.of("name", "migration_block_activation", "enable", true));
    source.expectThrottle(VM);
    var _ = discard(source.startSending(VM, 1));
    await().atMost(LIMIT).until(() -> migration().at("/ram/dirty-sync-count").asInt() > 2);
    monitor("stop", Map.of());
    await()
        .atMost(LIMIT)
        .until(() -> migration().path("status").asText().matches("cancelled|failed"));
    assertCancelledBeforeAnyFailure();
    await().until(() -> runState("a").equals("paused"));
    monitor("cont", Map.of());
    assertRunsWithItsDisk();
    assertThat(root.resolve("a.log"))
        .content()
        .containsPattern("migration_block_activation +active")
        .doesNotContain("inactive");
  }

  @ParameterizedTest
  @CsvSource({
    "system_reset, RESET",
    "system_powerdown, POWERDOWN",
    "cont, RESUME",
    "device_add virtio-rng-pci, were changed"
  })
  void aGuestThatIsActedOnInItsPauseIsNotReady(String command, String why) throws IOException {
    boot(PC, 64 * MIB);
    copy(64 * MIB);
    await().until(() -> runState("a").equals("postmigrate"));
    changeCheck(source).requireUnchanged(VM, 1);
    monitor("human-monitor-command", Map.of("command-line", command));
    assertThatIOException()
        .isThrownBy(() -> changeCheck(source).requireUnchanged(VM, 1))
        .withMessageContaining(why);
    source.resume(VM, 1);
    assertThat(runState("a")).isEqualTo("running");
  }

  @Test
  void aSnapshotIsKeptOutOfThePause() throws IOException {
    boot(withDisk(), 64 * MIB);
    copy(64 * MIB);
    await().until(() -> runState("a").equals("postmigrate"));
    Throwable refusal =
        catchThrowable(() ->
            monitor(
                "blockdev-snapshot-sync", Map.of("device", "d", "snapshot-file", root + "/top")));
    assertThat(refusal).as("a snapshot in the pause").isInstanceOf(IOException.class);
    source = reattach("a");
    source.resume(VM, 1);
    monitor("blockdev-snapshot-sync", Map.of("device", "d", "snapshot-file", root + "/top"));
  }

  private void bootWithEncryptedDisk(String device) throws IOException {
    Path image = root.resolve("disk");
    String key = "encrypt.format=luks,encrypt.key-secret=k,encrypt.iter-time=1";
    await()
        .atMost(LIMIT)
        .untilAsserted(() ->
            run(
                "qemu-img",
                "create",
                "-fqcow2",
                "--object=secret,id=k,data=x",
                "-o" + key,
                "" + image,
                "1M"));
    String options =
        "-object secret,id=a,data=y -object secret,id=k,data=x -object secret,id=z,data=y"
            + " -drive if=none,id=d,encrypt.key-secret=k,file="
            + image
            + device;
    Files.writeString(root.resolve("a.late"), options);
    boot(PLAIN, 64 * MIB);
  }

  /** The name in its header leads nowhere from QEMU's working folder. */
  @Test
  void aDiskWithADataFileIsTakenBack() throws IOException {
    run("env", "-C", "" + root, "qemu-img", "create", "-fqcow2", "-odata_file=data", "disk", "1M");
    String options = "-drive if=none,file=%s/disk,data-file.filename=%s/data".formatted(root, root);
    Files.writeString(root.resolve("a.late"), options);
    boot(PLAIN, 64 * MIB);
    copy(64 * MIB);
    source.resume(VM, 1);
    assertThat(runState("a")).isEqualTo("running");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aGuestThatSuspendsItselfInItsCopyCanBeWoken(boolean throttled) throws IOException {
    boot(PC, 64 * MIB);
    if (throttled) {
      source.expectThrottle(VM);
    }
    CompletableFuture<Boolean> finished = discard(source.startSending(VM, 1));
    // The chipset's sleep register, which is there once the firmware has run.
    await()
        .atMost(LIMIT)
        .until(() -> {
          monitor("human-monitor-command", Map.of("command-line", "o /h 0x604 0x2400"));
          return !runState("a").equals("running");
        });
    assertThat(finished).succeedsWithin(LIMIT).isEqualTo(false);
    assertThatIOException()
        .isThrownBy(() -> source.stopAndFinish(VM))
        .isInstanceOf(StopRefusedException.class);
    source.cancel(VM);
    source.resume(VM, 1);
    assertThat(runState("a")).isEqualTo("suspended");
    monitor("system_wakeup", Map.of());
    assertThat(runState("a")).isEqualTo("running");
  }

  @Test
  void aGuestThatItsOwnerPausesInItsCopyIsLeftPaused() throws IOException {
    boot(PLAIN, 64 * MIB);
    CompletableFuture<Boolean> finished = discard(source.startSending(VM, 1));
    monitor("stop", Map.of());
    assertThat(finished).succeedsWithin(LIMIT).isEqualTo(false);
    source.cancel(VM);
    source.resume(VM, 1);
    assertThat(runState("a")).isEqualTo("paused");
  }

  /** QEMU can abort if its stream has broken when it wakes. */
  @Test
  void theThrottledStreamOfAFrozenQemuIsNotBroken() throws IOException {
    Files.writeString(root.resolve("a.late"), TRACE_ENDS);
    Process qemu = boot(PLAIN, 64 * MIB);
    source.expectThrottle(VM);
    ReadableByteChannel out = source.startSending(VM, 1);
    CompletableFuture<Boolean> finished = discard(out);
    run("kill", "-STOP", "" + qemu.pid());
    out.close();
    assertThat(finished).succeedsWithin(LIMIT).isEqualTo(false);
    run("kill", "-CONT", "" + qemu.pid());
    await().until(() -> !migration().path("status").asText().matches("setup|active|cancelling"));
    assertCancelledBeforeAnyFailure();
  }

  /** QEMU shuts its own socket before it notes a cancel, and so may call the migration failed. */
  private void assertCancelledBeforeAnyFailure() {
    assertThat(root.resolve("a.log"))
        .content()
        .containsPattern("migrat\\w+_cancel")
        .doesNotContainPattern("(?s)\\A(?:(?!_cancel).)*state fail");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aThrottledCopyIsFollowedByOneThatDeletesItsTimer(boolean newAgent) throws IOException {
    Path trace = root.resolve("a.log");
    Files.writeString(root.resolve("a.late"), "-trace savevm_state_setup");
    boot(PLAIN, 64 * MIB);
    source.expectThrottle(VM);
    var _ = discard(source.startSending(VM, 1));
    if (newAgent) {
      source = reattach("a");
    }
    source.cancel(VM);
    assertThat(Files.readAllLines(trace))
        .filteredOn(line -> line.contains("savevm_state_setup"))
        .hasSize(2);
    assertThat(monitor("query-migrate-capabilities", Map.of()))
        .noneMatch(
            each -> each.path("state").asBoolean() && each.toString().contains("auto-converge"));
    assertThat(runState("a")).isEqualTo("running");
  }

  @Test
  void aStalledThrottledCopyEndsThoughItsWatchdogIsFrozen() throws IOException {
    boot(PLAIN, 1024 * MIB);
    source.expectThrottle(VM);
    ReadableByteChannel out = source.startSending(VM, 1);
    await().until(() -> watchdog().isPresent());
    ProcessHandle watchdog = watchdog().orElseThrow();
    run("kill", "-STOP", "" + watchdog.pid());
    try {
      await().atMost(LIMIT).until(() -> !out.isOpen());
      source.cancel(VM);
      assertThat(runState("a")).isEqualTo("running");
      assertThat(watchdog.isAlive()).isFalse();
    } finally {
      watchdog.destroyForcibly();
    }
  }

  /** The agent is held up as it starts the copy, and so has not begun to time the stall itself. */
  @Test
  void aWatchdogThatDiesOfAStallIsNotTakenForItsCause() throws IOException {
    boot(PLAIN, 64 * MIB);
    Path socket = root.resolve("a/web.stream");
    Path log = root.resolve("watchdog");
    QemuCommands slow =
        commands(name -> {
          if (name.equals("migrate-set-parameters")
              && watchdog().orElse(null) instanceof ProcessHandle watchdog) {
            Uninterruptibles.sleepUninterruptibly(Duration.ofSeconds(4));
            watchdog.destroyForcibly(); // As the kernel does to one that falls behind.
            watchdog.onExit().join();
          }
          return name;
        });
    var pacing = new Pacing();
    pacing.expectThrottle(true);
    var idle = new Watchdog(IdleWatchdog.class, List.of(), log);
    try (OutgoingMigration copy =
        OutgoingMigration.start(
            slow, socket, OutgoingMigration.launch(commands(), socket), pacing, 64 * MIB, idle)) {
      await().atMost(LIMIT).until(() -> !copy.isOpen());
      assertThatIOException().isThrownBy(copy::progress).withMessageContaining("stood still");
      copy.disarm(commands());
    }
  }

  /** It never reaches its QEMU, so it cancels nothing. */
  static final class IdleWatchdog {
    private IdleWatchdog() {}

    public static void main(String[] args) throws IOException {
      System.exit(
          Watchdog.watch(() -> {
            Polling.sleep(LIMIT);
            return null;
          }));
    }
  }

  /** The watchdog is all that is left once the agent has died, with QEMU frozen in its copy. */
  @Test
  void theWatchdogDeletesTheTimerOfACopyThatBrokeAfterALongStall() throws Exception {
    Process qemu = bootBusy("-trace savevm_state_setup");
    Process agent = startAgent();
    ProcessHandle watchdog = watchdog().orElseThrow();
    try {
      run("kill", "-STOP", "" + qemu.pid());
      agent.destroyForcibly().waitFor();
      Thread.sleep(Duration.ofSeconds(11));
      run("kill", "-CONT", "" + qemu.pid());
      await().atMost(LIMIT).until(() -> watchdog.info().commandLine().isEmpty());
      assertThat(Files.readAllLines(root.resolve("a.log")))
          .filteredOn(line -> line.contains("savevm_state_setup"))
          .hasSize(2);
      assertThat(runState("a")).isEqualTo("running");
    } finally {
      watchdog.destroyForcibly();
    }
  }

  /** The timer's second tick, 10 s into the copy, would be the first to block. */
  @Test
  void aThrottledGuestRunsOnThoughItsAgentAndItsWatchdogAreBothFrozen() throws Exception {
    bootBusy("");
    Process agent = startAgent();
    ProcessHandle watchdog = watchdog().orElseThrow();
    try {
      run("kill", "-STOP", "" + agent.pid(), "" + watchdog.pid());
      Thread.sleep(Duration.ofSeconds(12));
      var answer = new FutureTask<>(() -> runState("a"));
      Thread.startVirtualThread(answer);
      assertThat(answer).as("QEMU answers").succeedsWithin(LIMIT).isEqualTo("running");
      assertThat(migration().path("status").asText()).isEqualTo("failed");
    } finally {
      watchdog.destroyForcibly();
    }
  }

  /** An idle guest that waits for its turn sends only empty sections, and needs little lease. */
  @Test
  void aThrottledCopyThatHasCaughtUpLastsOnATrickle() throws Exception {
    byte[] halts = new byte[64 << 10];
    Arrays.fill(halts, (byte) 0xf4);
    Files.writeString(root.resolve("a.late"), "-bios " + Files.write(root.resolve("bios"), halts));
    boot(PLAIN, 32 * MIB);
    source.expectThrottle(VM);
    InputStream out = Channels.newInputStream(source.startSending(VM, 1));
    // More than all of its pages.
    assertThat(out.readNBytes(400_000)).hasSize(400_000);
    for (int step = 0; step < 160; step++) {
      assertThat(out.readNBytes(1000)).hasSize(1000);
      Thread.sleep(50);
    }
    assertThat(migration().path("status").asText()).isEqualTo("active");
  }

  /** As when libvirt's daemon is frozen. */
  @Test
  void aStalledThrottledCopyEndsThoughItsWatchdogCannotReachTheMonitor() throws Exception {
    bootBusy("");
    Process agent = startAgent();
    ProcessHandle watchdog = watchdog().orElseThrow();
    try (var taken = SocketChannel.open(UnixDomainSocketAddress.of(root + "/a/web.fence"));
        var _ = Qmp.over(taken, VM, LIMIT, _ -> {})) {
      run("kill", "-STOP", "" + agent.pid());
      await().atMost(LIMIT).until(() -> !migration().path("status").asText().equals("active"));
      assertThat(runState("a")).isEqualTo("running");
    } finally {
      watchdog.destroyForcibly();
    }
  }

  /** A timer that has armed itself again aborts QEMU 5 s after it wakes. */
  @Test
  void theTimerOfAFrozenQemuIsDeletedThoughItsAgentAndItsWatchdogHaveDied() throws Exception {
    Process qemu = bootBusy("-trace savevm_state_setup");
    Process agent = startAgent();
    ProcessHandle watchdog = watchdog().orElseThrow();
    run("kill", "-STOP", "" + qemu.pid());
    watchdog.destroyForcibly();
    agent.destroyForcibly().waitFor();
    Thread.sleep(Duration.ofSeconds(6)); // The timer's tick is then overdue.
    run("kill", "-CONT", "" + qemu.pid());
    await()
        .atMost(Duration.ofSeconds(5))
        .untilAsserted(() ->
            assertThat(Files.readAllLines(root.resolve("a.log")))
                .filteredOn(line -> line.contains("savevm_state_setup"))
                .hasSize(2));
    await()
        .during(Duration.ofSeconds(6))
        .atMost(LIMIT)
        .until(() -> runState("a").equals("running"));
  }

  /** It shows that nothing deletes the timer, and not the abort, which is a race. */
  @Test
  @KnownBug(value = "frozen-qemu-loses-agent-and-watchdog", failsWith = "deletes the timer")
  void theTimerIsDeletedThoughTheStandbyHasDiedToo() throws Exception {
    var _ = bootBusy("-trace savevm_state_setup");
    Process agent = startAgent();
    run("kill", "-STOP", "" + agent.pid());
    agent.descendants().forEach(ProcessHandle::destroyForcibly);
    agent.destroyForcibly().waitFor();
    assertThat(
            Polling.holdsWithin(
                Duration.ofSeconds(5),
                () ->
                    Files.readAllLines(root.resolve("a.log")).stream()
                            .filter(line -> line.contains("savevm_state_setup"))
                            .count()
                        > 1))
        .as("the migration that deletes the timer")
        .isTrue();
  }

  /** QEMU then waits on the stream under its global lock, and answers no monitor. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aDeputyResumesAGuestWhoseAgentFrozeInItsFinalCopy(boolean throttled) throws Exception {
    boot(PLAIN, 8192 * MIB);
    Process agent = spawn(StoppingAgent.class, "" + throttled);
    assertThat(agent.inputReader().lines().anyMatch("sending"::equals)).isTrue();
    // All that is left then goes in the final copy, once QEMU's next 100 ms have begun.
    monitor(
        "migrate-set-parameters",
        Map.of("downtime-limit", 2_000_000, "avail-switchover-bandwidth", 1L << 40));
    Thread.sleep(200);
    agent.getOutputStream().close();
    assertThat(agent.inputReader().lines().anyMatch("stopped"::equals)).isTrue();
    run("kill", "-STOP", "" + agent.pid());
    DeadAgent.leaves(uri("a"), "a", VM, 1);
    assertThat(agent.onExit()).succeedsWithin(LIMIT);
    assertThat(runState("a")).isEqualTo("running");
  }

  @Test
  void aDeputyWaitsForTheStorage() throws Exception {
    Path trace = root.resolve("a.log");
    Files.writeString(root.resolve("a.late"), "-trace handle_qmp_command");
    boot(withDisk(), 64 * MIB);
    copy(64 * MIB);
    source.close();
    flipDisk();
    var rescue =
        new FutureTask<>(() -> {
          DeadAgent.leaves(uri("a"), "a", VM, 1);
          return runState("a");
        });
    Thread.startVirtualThread(rescue);
    // A refused probe is not followed by another within one try.
    await()
        .atMost(LIMIT)
        .until(() -> rescue.isDone() || Files.readString(trace).split("blockdev-add").length > 2);
    flipDisk();
    assertThat(rescue).succeedsWithin(LIMIT).isEqualTo("running");
    assertRunsWithItsDisk();
  }

  /** Stands for an agent that stops reading once its final copy is under way. */
  static final class StoppingAgent {
    private StoppingAgent() {}

    public static void main(String[] args) throws Exception {
      Hypervisor host = new QemuDriver().attach(URI.create(args[0]), "a", () -> {});
      if (Boolean.parseBoolean(args[1])) {
        host.expectThrottle(VM);
      }
      InputStream out = Channels.newInputStream(host.startSending(VM, 1));
      System.out.println("sending");
      System.in.readAllBytes();
      host.stopAndFinish(VM);
      out.readNBytes(3 << 20);
      System.out.println("stopped");
      Thread.sleep(LIMIT.multipliedBy(5));
    }
  }

  /** Stands for an agent that reads a throttled copy slowly. */
  static final class SlowAgent {
    private SlowAgent() {}

    public static void main(String[] args) throws Exception {
      Hypervisor host = new QemuDriver().attach(URI.create(args[0]), "a", () -> {});
      host.expectThrottle(VM);
      ReadableByteChannel out = host.startSending(VM, 1);
      for (var buffer = ByteBuffer.allocate(8192); out.read(buffer.clear()) > 0; ) {
        Thread.sleep(10);
      }
    }
  }

  private Process spawn(Class<?> main, String argument) throws IOException {
    source.close();
    String classes = System.getProperty("java.class.path");
    Process agent =
        new ProcessBuilder(AgentJvm.java(), "-cp", classes, main.getName(), "" + uri("a"), argument)
            .start();
    agents.add(agent);
    return agent;
  }

  /**
   * A {@link SlowAgent} is soon past its first pass, when the timer counts, and never catches up.
   */
  private Process bootBusy(String options) throws IOException {
    Path bios = root.resolve("bios");
    GuestAssembler.build(bios, 16 * MIB, 0.95, new GuestLoad(8e6, 16 * MIB));
    Files.writeString(root.resolve("a.late"), "-bios " + bios + " " + options);
    return boot(PLAIN, 16 * MIB);
  }

  private Process startAgent() throws IOException {
    Process agent = spawn(SlowAgent.class, "");
    await()
        .atMost(LIMIT)
        .until(() -> migration().at("/ram/dirty-sync-count").asInt() > 2 && watchdog().isPresent());
    return agent;
  }

  private Optional<ProcessHandle> watchdog() {
    return ProcessHandle.current()
        .descendants()
        .filter(child -> child.info().commandLine().orElse("").contains(root + "/a/web.stream"))
        .findAny();
  }

  private String withDisk() throws IOException {
    run("qemu-img", "create", "-fqcow2", root + "/disk", "1M");
    return PLAIN
        + "[drive \"d\"]\nif = \"none\"\nformat = \"qcow2\"\nfile = \"%s/disk\"\n".formatted(root);
  }

  private void flipDisk() throws IOException {
    flip(root.resolve("disk"));
  }

  /** Makes an image unreadable, or readable again. */
  static void flip(Path file) throws IOException {
    byte[] image = Files.readAllBytes(file);
    image[0] ^= 1;
    Files.write(file, image);
  }

  /** A final copy that breaks before QEMU has let go of the image leaves it none to open again. */
  static void readUntilReleased(ReadableByteChannel out, Path image) throws IOException {
    while (isHeld(image)) {
      assertThat(Channels.newInputStream(out).readNBytes(256 << 10)).hasSize(256 << 10);
    }
  }

  private static boolean isHeld(Path image) {
    try {
      Programs.run(List.of("qemu-img", "info", image.toString()));
      return false;
    } catch (IOException locked) {
      return true;
    }
  }

  private static void assertRefusesToResume(Hypervisor host, String why) {
    assertThatThrownBy(() -> host.resume(VM, 1))
        .isInstanceOf(ResumeRefusedException.class)
        .hasMessageContaining(why);
  }

  private void assertRunsWithItsDisk() throws IOException {
    assertThat(runState("a")).isEqualTo("running");
    assertThat(monitor("query-named-block-nodes", Map.of()))
        .hasSize(2)
        .allMatch(node -> node.path("active").asBoolean());
  }
}
