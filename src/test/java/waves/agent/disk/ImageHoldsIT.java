package waves.agent.disk;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIf;
import org.junit.jupiter.api.io.TempDir;
import waves.agent.storage.OpenWriters;

@EnabledIf(value = "waves.lab.qemu.QemuDriverIT#installed", disabledReason = "needs QEMU 10")
final class ImageHoldsIT {
  static boolean hasLoopDevices() {
    return Files.isWritable(Path.of("/dev/loop-control"));
  }

  @Test
  @EnabledIf(value = "hasLoopDevices", disabledReason = "needs loop devices")
  void noQemuCanWriteAHeldDeviceAndItsGuestCanStillMove(@TempDir Path folder) throws IOException {
    Path backing = Files.write(folder.resolve("backing"), new byte[1 << 20]);
    String device = DiskPair.run("losetup --find --show", backing).strip();
    var holds = new ImageHolds();
    try {
      holds.take("guest", List.of(device));
      assertThat(qemuWrites(device)).isFalse();
      assertThat(new KernelDevices().obstacleWhileIdle(device)).isEmpty();
      holds.release("guest");
      assertThat(qemuWrites(device)).isTrue();
    } finally {
      holds.releaseAll();
      var _ = DiskPair.run("losetup --detach", device);
    }
  }

  @Test
  @EnabledIf(value = "hasLoopDevices", disabledReason = "needs loop devices")
  void aLoopDeviceOnAnImageAndAClaimOnADeviceAreFound(@TempDir Path folder) throws IOException {
    Path backing = Files.write(folder.resolve("backing"), new byte[1 << 20]);
    String device = DiskPair.run("losetup --find --show", backing).strip();
    // A mount claims a device just as this open does.
    String claim =
        "import os, sys; os.open(sys.argv[1], os.O_EXCL); print(flush=True); sys.stdin.read()";
    Process holder = new ProcessBuilder("python3", "-c", claim, device).start();
    try {
      assertThat(holder.inputReader(UTF_8).readLine()).isEmpty();
      assertThat(OpenWriters.find().of(backing)).contains("the loop device " + device);
      assertThat(new KernelDevices().obstacleWhileIdle(device)).contains("mounted");
    } finally {
      holder.destroyForcibly().onExit().join();
      var _ = DiskPair.run("losetup --detach", device);
    }
  }

  private static boolean qemuWrites(String device) throws IOException {
    Process write = new ProcessBuilder("qemu-io", "-f", "raw", "-c", "write 0 4k", device).start();
    return write.onExit().join().exitValue() == 0;
  }
}
