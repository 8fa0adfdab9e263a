package waves.agent.disk;

import static org.assertj.core.api.Assertions.assertThat;
import static waves.agent.disk.DiskPair.run;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIf;
import org.junit.jupiter.api.io.TempDir;
import waves.agent.disk.Nbd.Extent;

/**
 * A snapshot that comes and goes between two looks at an image's outline, which then is the same.
 */
@EnabledIf(value = "waves.lab.qemu.QemuDriverIT#installed", disabledReason = "needs QEMU 10")
class Qcow2ChangesIT {
  @TempDir Path folder;
  private Path image;
  private Path copy;

  @BeforeEach
  void create() throws IOException {
    image = folder.resolve("image");
    copy = Files.createFile(folder.resolve("copy"));
    run("qemu-img create -q -f qcow2", image, "8M");
    run("qemu-img snapshot -c kept", image);
  }

  @Test
  void theTableOfSnapshotsArrivesThoughTheFirstPassFoundItsClusterFree() throws IOException {
    long outline = new Qcow2Layout(this::read).outline();
    try (var changes = new Qcow2Changes(this::read)) {
      run("qemu-img snapshot -c brief", image);
      send(changes, List.of(new Extent(0, Files.size(image))));
      run("qemu-img snapshot -d brief", image);
      assertThat(new Qcow2Layout(this::read).outline()).isEqualTo(outline);
      round(changes, Qcow2Changes.Writes.NONE, true);
    }
    assertThat(run("qemu-img snapshot -l", copy)).contains("kept");
    run("qemu-img check", copy);
  }

  @Test
  void theFlagsThatItClearedAreSetAgainInATableThatTheGuestNoLongerWrites() throws IOException {
    var written = new PageSet();
    written.add(new Extent(0, 4096));
    try (var changes = new Qcow2Changes(this::read)) {
      send(changes, List.of(new Extent(0, Files.size(image))));
      run("qemu-io -c", "write -q 0 4k", image);
      round(changes, written::status, false);
      run("qemu-img snapshot -c brief", image);
      round(changes, written::status, false);
      round(changes, Qcow2Changes.Writes.NONE, false);
      run("qemu-img snapshot -d brief", image);
      round(changes, Qcow2Changes.Writes.NONE, true);
    }
    run("qemu-img check", copy);
  }

  private void round(Qcow2Changes changes, Qcow2Changes.Writes writes, boolean isLast)
      throws IOException {
    var changed = new PageSet();
    changes.addTo(changed, this::read, writes, 8 << 20, isLast);
    send(changes, changed.status(0, Files.size(image)).marked());
  }

  private void send(Qcow2Changes changes, List<Extent> extents) throws IOException {
    try (var file = SparseFile.toWrite(copy)) {
      for (Extent extent : extents) {
        ByteBuffer piece = read(extent);
        changes.layTablesOver(extent.offset(), piece);
        file.write(extent.offset(), piece);
      }
    }
  }

  private ByteBuffer read(Extent range) throws IOException {
    var bytes = ByteBuffer.allocate((int) range.length());
    try (var file = SparseFile.toRead(image)) {
      file.read(List.of(range), (_, piece) -> bytes.put(piece));
    }
    return bytes.flip();
  }
}
