package waves.lab.qemu;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;
import static org.junit.jupiter.api.Assumptions.assumeFalse;
import static waves.agent.hypervisor.Capable.handshake;

import com.google.common.io.ByteStreams;
import com.google.common.util.concurrent.Uninterruptibles;
import java.io.BufferedReader;
import java.io.IOException;
import java.net.UnixDomainSocketAddress;
import java.nio.ByteBuffer;
import java.nio.channels.Channels;
import java.nio.channels.ReadableByteChannel;
import java.nio.channels.SocketChannel;
import java.nio.channels.WritableByteChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIf;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import waves.KnownBug;
import waves.agent.hypervisor.ChangeCheck;
import waves.agent.hypervisor.Ending;
import waves.agent.hypervisor.GuestRefusedException;

/** A bare guest's flash, TPM and kinds of memory either arrive whole, or keep it from moving. */
@EnabledIf(value = "waves.lab.qemu.QemuDriverIT#installed", disabledReason = "needs QEMU 10")
final class GuestPartsIT extends OrdinaryQemus {
  private static final long MEMORY_BYTES = 16 * MIB;
  private static final int FLASH_BYTES = 64 << 10;
  private static final String BUS = " -accel tcg -qtest unix:HOST.bus,server=on,wait=off";
  private static final String TPM =
      "-chardev socket,id=c,path=HOST.tpm -tpmdev emulator,id=t,chardev=c -device tpm-tis,tpmdev=t";
  private static final byte HALT = (byte) 0xf4;
  private static final String MAIN_MEMORY =
      "-machine memory-backend=m -object memory-backend-%s,id=m,size=16M";

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aVariableThatIsStoredAfterTheFlashWasSentArrivesByTheNextAttempt(boolean polled)
      throws IOException {
    bootWithFlash("qcow2");
    open(1).relay();
    await().until(() -> source.progress(VM).round() > 1);
    storeVariable();
    assertThatIOException()
        .isThrownBy(() -> {
          if (polled) {
            var _ = source.progress(VM);
          } else {
            finish(1);
          }
        })
        .withMessageContaining("UEFI variable");
    source.resume(VM, 1);
    source.settle(VM, 1, Ending.STAYED);
    destination.destroy(VM, 1);

    open(2).relay();
    finish(2);
    assertLandsWithItsVariable(2);
  }

  @Test
  void aVariableThatIsStoredAfterARawFlashWasSentArrivesAllTheSame() throws IOException {
    bootWithFlash("raw");
    open(1).relay();
    await().until(() -> source.progress(VM).round() > 1);
    storeVariable();
    assertThat(source.progress(VM).round()).isGreaterThan(1);
    finish(1);
    assertThat(root.resolve("b.vars"))
        .as("before the resume")
        .hasSameBinaryContentAs(root.resolve("a.vars"));
    assertThat(memory("b")).hasSameBinaryContentAs(root.resolve("data"));
    assertLandsWithItsVariable(1);
  }

  @Test
  void aVariableThatIsStoredBeforeTheFlashIsSentCostsNoAttempt() throws IOException {
    bootWithFlash("qcow2");
    Copy copy = open(1);
    copy.pass(64 << 10);
    storeVariable();
    assertThat(source.progress(VM).round()).isOne();
    copy.relay();
    finish(1);
    assertLandsWithItsVariable(1);
  }

  @ParameterizedTest
  @ValueSource(strings = {"raw", "qcow2"})
  void anNvramIsWholeAndSyncedBeforeItsDestinationConfirms(String format) throws IOException {
    bootWithFlash(format);
    storeVariable();
    open(1).relay();
    assertThat(Syncs.during(() -> finish(1))).contains(root.resolve("b.vars"));
    run("qemu-img", "compare", "-U", root + "/a.vars", root + "/b.vars");
    assertLandsWithItsVariable(1);
  }

  @Test
  void aLateDestinationDoesNotUndoWhatItsSourceHasStoredInASharedNvram() throws IOException {
    bootWithFlash("raw");
    Files.delete(root.resolve("b.vars"));
    Files.createLink(root.resolve("b.vars"), root.resolve("a.vars"));
    Copy copy = open(1);
    storeVariable();
    source.stopAndFinish(VM);
    ByteStreams.copy(copy.out, copy.in);
    Files.write(root.resolve("a.vars"), new byte[] {3}, StandardOpenOption.WRITE);
    destination.awaitFullState(VM);
    assertThat(Files.readAllBytes(root.resolve("a.vars"))).startsWith(3);
  }

  @Test
  @EnabledIf(value = "hasSwtpm", disabledReason = "needs swtpm")
  void theStateOfATpmIsSyncedAtItsLanding() throws IOException {
    Process there = startTpm(root, "a", true);
    Process here = startTpm(root, "b", true);
    try {
      bootWith(TPM);
      open(1).relay();
      assertThat(Syncs.during(() -> finish(1)))
          .as("before the confirmation")
          .contains(root.resolve("b.state/tpm2-00.permall"), root.resolve("b.state"));
      assertThat(Syncs.during(() -> destination.resume(VM, 1)))
          .contains(root.resolve("b.state/tpm2-00.permall"), root.resolve("b.state"), root);
    } finally {
      there.destroyForcibly();
      here.destroyForcibly();
    }
  }

  /** A folder in the place of its temporary file fails swtpm's write, as a full disk does. */
  @ParameterizedTest
  @CsvSource({"true, true", "true, false", "false, true", "false, false"})
  @EnabledIf(value = "hasSwtpm", disabledReason = "needs swtpm")
  void aGuestIsConfirmedOnlyIfSwtpmHasStoredItsState(boolean version2, boolean stored)
      throws IOException {
    Process there = startTpm(root, "a", version2);
    Process here = startTpm(root, "b", version2);
    try {
      bootWith(TPM);
      Copy copy = open(1);
      if (!stored) {
        Files.createDirectory(
            root.resolve(version2 ? "b.state/TMP2-00.permall" : "b.state/TMP-00.permall"));
      }
      copy.relay();
      if (stored) {
        finish(1);
        here.destroyForcibly().onExit().join();
        assertThatIOException()
            .isThrownBy(() -> destination.resume(VM, 1))
            .withMessageContaining("swtpm");
      } else {
        assertThatIOException().isThrownBy(() -> finish(1));
      }
    } finally {
      there.destroyForcibly();
      here.destroyForcibly();
    }
  }

  /** A fix must find another way to keep the state through a power cut just after the commit. */
  @Test
  @EnabledIf(value = "hasSwtpm", disabledReason = "needs swtpm")
  @KnownBug(
      value = "slow-system-disk-keeps-a-uefi-guest-from-moving",
      failsWith = "syncs in the pause")
  void thePauseOfAGuestWithATpmWaitsForNoDisk() throws IOException {
    List<Process> swtpms = List.of(startTpm(root, "a", true), startTpm(root, "b", true));
    try {
      bootWith(TPM);
      open(1).relay();
      assertThat(Syncs.during(() -> finish(1)))
          .as("syncs in the pause")
          .noneMatch(file -> file.startsWith(root));
    } finally {
      swtpms.forEach(Process::destroyForcibly);
    }
  }

  @Test
  void aDeviceMayHaveTheNameOfItsNode() throws IOException {
    run("qemu-img", "create", "-fqcow2", root + "/disk", "1M");
    bootWith(
        "-blockdev qcow2,node-name=d,file.driver=file,file.filename=ROOT/disk"
            + " -device virtio-scsi -device scsi-hd,drive=d,id=d");
    assertThat(source.guests().getFirst().obstacle()).isEmpty();
    copy(MEMORY_BYTES);
  }

  static boolean hasSwtpm() {
    return Files.isExecutable(Path.of("/usr/bin/swtpm_setup"));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "ram",
        "memfd,share=on",
        "file,share=on,mem-path=HOST.ram",
        "file,share=on,mem-path=ROOT",
        "file,share=off,mem-path=ROOT/ram"
      })
  void memoryThatIsEachHostsOwnArrivesWhole(String backend) throws IOException {
    bootWith(MAIN_MEMORY.formatted(backend));
    assertThat(source.guests().getFirst().obstacle()).isEmpty();
    copy(MEMORY_BYTES);
    assertThat(memory("b")).hasSameBinaryContentAs(root.resolve("data"));
  }

  @Test
  void noCopyIsMadeIntoTheFileInWhichTheGuestRuns() throws IOException {
    bootWith(MAIN_MEMORY.formatted("file,share=on,discard-data=on,mem-path=ROOT/ram"));
    assertThatThrownBy(() -> copy(MEMORY_BYTES))
        .isInstanceOf(GuestRefusedException.class)
        .hasMessageContaining(root + "/ram, in which it still runs");
    destination.destroy(VM, 1);
    assertThat(memory("a")).hasSameBinaryContentAs(root.resolve("data"));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "-device VGA,vgamem_mb=32",
        "-object memory-backend-ram,id=unused,size=32M",
        "-object memory-backend-ram,id=m,size=8M -numa node,memdev=m"
            + " -object memory-backend-ram,id=n,size=8M -numa node,memdev=n"
      })
  void anEmulatedGuestWhoseWritesQemuWouldMissIsListed(String options) throws IOException {
    bootWith(options);
    assertThat(source.guests().getFirst().obstacle()).contains("needs KVM");
    assertThatIOException().isThrownBy(() -> copy(MEMORY_BYTES)).withMessageContaining("needs KVM");
  }

  /**
   * The guest only counts, in a page at 15 MiB. A device makes round two long, so a look is
   * prompted while that page waits, and finds no new one.
   */
  @Test
  @KnownBug(value = "emulation-loses-writes", failsWith = "the guest's count")
  void anEmulatedGuestLosesNoWriteToALookThatFindsNothingNew() throws IOException {
    var bios = ByteBuffer.allocate(FLASH_BYTES);
    bios.put(FLASH_BYTES - 16, HexFormat.of().parseHex("6766ff050000f000ebf6"));
    bootWith("-bios " + Files.write(root.resolve("bios"), bios.array()) + BUS);
    onBus("memset %d %d 1".formatted(MIB, 14 * MIB));
    source.expectThrottle(VM);
    try {
      Copy copy = open(1);
      copy.pass(10 << 20);
      onBus("memset %d %d 2".formatted(MIB, 8 * MIB));
      while (migration().at("/ram/dirty-sync-count").asInt() < 2) {
        copy.pass(64 << 10);
      }
      var _ = source.progress(VM);
      Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(600));
      var _ = source.progress(VM);
      copy.pass(4 << 20);
      copy.relay();
      await().until(() -> migration().at("/ram/remaining").asLong() < MIB / 8);
      Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(200));
      finish(1);
    } catch (IOException e) {
      assumeFalse(
          String.valueOf(e.getMessage()).contains("stood still"),
          "known bug not tried, as the machine stalled");
      throw e;
    }
    var count = Map.of("command-line", "xp /1wx 0xf00000");
    assertThat(monitor("b", "human-monitor-command", count).asText())
        .as("the guest's count")
        .isEqualTo(monitor("human-monitor-command", count).asText());
  }

  private record Copy(ReadableByteChannel out, WritableByteChannel in) {
    void pass(int bytes) throws IOException {
      Channels.newOutputStream(in).write(Channels.newInputStream(out).readNBytes(bytes));
    }

    void relay() {
      Thread.startVirtualThread(new FutureTask<>(() -> ByteStreams.copy(out, in)));
    }
  }

  private Copy open(long attempt) throws IOException {
    var _ = handshake(destination).prepare(VM, attempt, handshake(source).describe(VM));
    WritableByteChannel in = destination.startReceiving(VM, attempt, MEMORY_BYTES);
    return new Copy(source.startSending(VM, attempt), in);
  }

  private void finish(long attempt) throws IOException {
    source.stopAndFinish(VM);
    destination.awaitFullState(VM);
    source.capability(ChangeCheck.class).orElseThrow().requireUnchanged(VM, attempt);
  }

  /** Another reader of a qcow2 image sees new clusters only once its writer has flushed. */
  private void assertLandsWithItsVariable(long attempt) throws IOException {
    assertThat(Syncs.during(() -> destination.resume(VM, attempt)))
        .contains(root.resolve("b.vars"), root);
    run("qemu-io", "-rU", "-cread -P 7 0 1", root + "/b.vars");
  }

  private void bootWithFlash(String format) throws IOException {
    run("qemu-img", "create", "-f" + format, root + "/a.vars", "" + FLASH_BYTES);
    run("qemu-img", "create", "-f" + format, root + "/b.vars", "" + FLASH_BYTES);
    fill("code", FLASH_BYTES);
    bootWith(
        "-drive if=pflash,format=raw,readonly=on,file=ROOT/code -drive"
            + " if=pflash,file=HOST.vars,format="
            + format
            + BUS);
  }

  /** Programs the first byte of the second flash over the bus, as firmware does. */
  private void storeVariable() throws IOException {
    for (int value : new int[] {0x10, 7, 0xff}) {
      onBus("writeb %d %d".formatted((1L << 32) - 2 * FLASH_BYTES, value));
    }
  }

  private void onBus(String command) throws IOException {
    try (var bus = SocketChannel.open(UnixDomainSocketAddress.of(root.resolve("a.bus")))) {
      bus.write(UTF_8.encode(command + "\n"));
      assertThat(new BufferedReader(Channels.newReader(bus, UTF_8)).readLine()).isEqualTo("OK");
    }
  }

  static Process startTpm(Path root, String host, boolean version2) throws IOException {
    return startTpm(root.resolve(host + ".tpm"), root.resolve(host + ".state"), version2);
  }

  static Process startTpm(Path socket, Path state, boolean version2) throws IOException {
    Files.createDirectory(state);
    Process tpm =
        new ProcessBuilder(
                "swtpm",
                "socket",
                version2 ? "--tpm2" : "--terminate",
                "--ctrl",
                "type=unixio,path=" + socket,
                "--tpmstate",
                "dir=" + state)
            .start();
    await().until(() -> Files.exists(socket));
    return tpm;
  }

  /** Only the source is given the data in its memory. */
  private void bootWith(String options) throws IOException {
    String both = options.replace("ROOT", root.toString());
    Files.writeString(
        root.resolve("a.late"),
        both.replace("HOST", root + "/a")
            + " -device loader,force-raw=on,addr=0x200000,file="
            + fill("data", 4 << 20));
    Files.writeString(root.resolve("b.late"), both.replace("HOST", root + "/b"));
    boot("[machine]\ntype = \"pc\"\n", MEMORY_BYTES);
  }

  private Path memory(String host) throws IOException {
    Path dump = root.resolve("dump");
    monitor(host, "pmemsave", Map.of("val", 2 * MIB, "size", 4 * MIB, "filename", dump.toString()));
    return dump;
  }

  private Path fill(String name, int length) throws IOException {
    byte[] bytes = new byte[length];
    Arrays.fill(bytes, HALT);
    return Files.write(root.resolve(name), bytes);
  }
}
