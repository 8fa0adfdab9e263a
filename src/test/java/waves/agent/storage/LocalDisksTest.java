package waves.agent.storage;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LocalDisksTest {
  @TempDir Path folder;

  /** The root is ext4, and these are mounted at one point in turn. */
  private Mounts mounted(Path point, String... types) throws IOException {
    var table = new StringBuilder("1 0 8:1 / / rw - ext4 /dev/sda1 rw\n");
    for (String type : types) {
      table.append("2 1 0:40 / %s rw - %s filer:/vms rw\n".formatted(point, type));
    }
    return new Mounts(Files.writeString(folder.resolve("mountinfo"), table));
  }

  @Test
  void anImageOnAShareBelowTheFolderIsNoLocalDisk() throws IOException {
    Path real = Files.createDirectory(folder.toRealPath().resolve("real"));
    Path images = Files.createSymbolicLink(folder.resolve("images"), real);
    for (String type : new String[] {"nfs4", "autofs", "fuse"}) {
      var disks = new LocalDisks(mounted(real.resolve("pool"), "xfs", type), images);
      assertThat(disks.holds(images.resolve("pool/web.raw"))).as(type).isFalse();
      assertThat(disks.holds(images.resolve("pool2/web.raw"))).as(type).isTrue();
    }
  }

  @Test
  void aShareOnTheFolderItselfHoldsLocalDisksOnlyIfTheOperatorNamedThatFolder() throws IOException {
    Path named = folder.toRealPath();
    assertThat(new LocalDisks(mounted(named, "nfs4"), named).holds(named.resolve("web.raw")))
        .isTrue();

    Path usual = LocalDisks.DEFAULT_FOLDER;
    Path point = RealPath.followed(usual.toString());
    assertThat(new LocalDisks(mounted(point, "nfs4"), usual).holds(usual.resolve("web.raw")))
        .isFalse();
    assertThat(new LocalDisks(mounted(point, "xfs"), usual).holds(usual.resolve("web.raw")))
        .isTrue();
  }
}
