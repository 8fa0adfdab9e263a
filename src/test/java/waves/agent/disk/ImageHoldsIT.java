package waves.agent.disk;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIf;
import org.junit.jupiter.api.io.TempDir;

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

  private static boolean qemuWrites(String device) throws IOException {
    Process write = new ProcessBuilder("qemu-io", "-f", "raw", "-c", "write 0 4k", device).start();
    return write.onExit().join().exitValue() == 0;
  }
}
