package waves.agent.disk;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.StandardOpenOption.WRITE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;
import static org.junit.jupiter.api.Assumptions.assumeTrue;
import static waves.agent.disk.DiskPair.VM;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIf;
import org.junit.jupiter.api.io.TempDir;
import waves.agent.hypervisor.Ending;
import waves.agent.storage.DeviceSettings;
import waves.agent.storage.Disk;

/**
 * A shut-off guest's device is changed from beneath, as by {@code lvconvert --merge}. The kernel
 * counts no write to the device then. The file of a loop device stands for what is beneath.
 */
@SuppressWarnings("NullAway.Init")
@EnabledIf(value = "waves.lab.qemu.QemuDriverIT#installed", disabledReason = "needs QEMU 10")
final class ShutOffDisksIT {
  private static final int DISK_BYTES = 4 << 20;
  private static final int PAGE_BYTES = 4096;

  @TempDir Path home;
  private DiskPair pair;
  private Path beneath;
  private String device;

  @BeforeEach
  void seed() throws IOException {
    assumeTrue(ImageHoldsIT.hasLoopDevices(), "needs loop devices");
    var content = new byte[DISK_BYTES];
    new Random(1).nextBytes(content);
    beneath = Files.write(home.resolve("beneath"), content);
    device = DiskPair.run("losetup --find --show", beneath).strip();
    pair = new DiskPair(home, Files.createDirectory(home.resolve("files")), "raw", "raw");
    pair.kill();
    pair.moreStores =
        folders -> {
          try {
            return folders.withDevices(
                Map.of("", new DeviceSettings(device, null)), home.resolve("lasting"));
          } catch (IOException e) {
            throw new UncheckedIOException(e);
          }
        };
    pair.restartAgents();
    pair.whileShutOff.add(Disk.file(device, false));
    pair.copyOnly(pair.source.movableDisks(VM).getFirst().getName(), "", "");
    pair.seed();
  }

  @AfterEach
  void detach() throws IOException {
    if (device != null) {
      DiskPair.run("losetup --detach", device);
    }
  }

  @Test
  void aChangeSinceTheSeedArrivesAndOnlyItIsSent() throws IOException {
    rollBack();
    pair.copy(1);
    assertThat(pair.sentBytes).isEqualTo(PAGE_BYTES);
    assertThat(pair.destination.arriving(1).getFirst().to()).hasSameBinaryContentAs(beneath);
  }

  @Test
  void aLargeChangeEndsTheAttemptAndIsLeftToTheSeed() throws IOException {
    var content = new byte[DISK_BYTES];
    new Random(2).nextBytes(content);
    Files.write(beneath, content, WRITE);
    assertThatIOException().isThrownBy(() -> pair.copy(1)).withMessageContaining("renewed first");
    pair.destination.settleDisks(pair.attempt(1), Ending.TURNED_BACK, false);
    pair.seed();
    assertThat(pair.sentBytes).isEqualTo(DISK_BYTES);
    pair.copy(2);
    assertThat(pair.destination.arriving(2).getFirst().to()).hasBinaryContent(content);
  }

  @Test
  void aChangeWhileTheAttemptWaitsForItsSwitchoverEndsIt() {
    assertThatIOException()
        .isThrownBy(() -> pair.stream(1, this::rollBack))
        .withMessageContaining("was written during its copy");
  }

  private void rollBack() throws IOException {
    try (var file = FileChannel.open(beneath, WRITE)) {
      file.write(ByteBuffer.wrap("old".getBytes(UTF_8)), DISK_BYTES - PAGE_BYTES);
    }
  }
}
