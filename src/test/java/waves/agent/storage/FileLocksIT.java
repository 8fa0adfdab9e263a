package waves.agent.storage;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.api.io.TempDir;

@EnabledIfSystemProperty(named = "user.name", matches = "root", disabledReason = "it mounts")
final class FileLocksIT {
  /**
   * On btrfs, {@code stat} gives another device than the table of locks does. So it does on an
   * overlay of two file systems, which needs no loop device.
   */
  @Test
  void aLockIsFoundWhereStatGivesAnotherDeviceThanTheMount(@TempDir Path folder)
      throws IOException {
    run(
        folder,
        "mkdir lower top merged && mount -t tmpfs tmpfs top && mkdir top/upper top/work && mount -t"
            + " overlay -o lowerdir=lower,upperdir=top/upper,workdir=top/work,xino=off overlay"
            + " merged");
    Path image = folder.resolve("merged/image");
    try (FileChannel file = FileChannel.open(image, CREATE, WRITE)) {
      assertThat(Mounts.numbers((long) Files.getAttribute(image, "unix:dev")))
          .isNotEqualTo(Mounts.OWN.of(RealPath.of(image.toString())).device());
      assertThat(FileLocks.read().has(image)).isFalse();
      try (var _ = file.lock(100, 2, false)) {
        assertThat(FileLocks.read().has(image)).isTrue();
        assertThat(FileLocks.read().filesLockedAt(101)).contains(FileLocks.nameOf(image));
        assertThat(FileLocks.read().filesLockedAt(102)).doesNotContain(FileLocks.nameOf(image));
      }
    } finally {
      run(folder, "umount merged top");
    }
  }

  private static void run(Path folder, String script) throws IOException {
    Process shell =
        new ProcessBuilder("sh", "-c", script).directory(folder.toFile()).inheritIO().start();
    assertThat(shell.onExit().join().exitValue()).as(script).isZero();
  }
}
