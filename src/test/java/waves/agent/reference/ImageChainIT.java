package waves.agent.reference;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import com.sun.management.ThreadMXBean;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIf;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import waves.agent.hypervisor.References.Blocks;
import waves.agent.reference.ImageChain.Image;

/** What is read of an image equals what {@code qemu-img} reads. */
@EnabledIf(value = "waves.lab.qemu.QemuDriverIT#installed", disabledReason = "needs QEMU 10")
final class ImageChainIT {
  @TempDir Path folder;
  private final Random random = new Random(1);

  @ParameterizedTest
  @ValueSource(
      strings = {
        "compat=0.10",
        "cluster_size=512",
        "cluster_size=2M",
        "extended_l2=on",
        "compression_type=zstd"
      })
  void aChainOfOverlaysOverACompressedImageIsRead(String options) throws IOException {
    run(
        """
        seq 600000 >data.raw; truncate -s 8M data.raw
        qemu-img convert -c -f raw -O qcow2 -o %1$s data.raw base.qcow2
        qemu-img create -q -f qcow2 -o %1$s -F qcow2 -b base.qcow2 top.qcow2 20M
        qemu-io -t unsafe -f qcow2 -c 'write -s data.raw 1001k 300k' -c 'write -z 2M 130k' \\
          -c 'write -s data.raw 15M 3k' -c 'write -P 5 900k 64k' top.qcow2
        qemu-img convert -f qcow2 -O raw top.qcow2 flat.raw
        """
            .formatted(options));
    byte[] flat = Files.readAllBytes(folder.resolve("flat.raw"));
    try (Blocks chain = open("top.qcow2", "base.qcow2");
        Blocks raw = open("flat.raw")) {
      assertReads(chain, flat);
      assertReads(raw, flat);
    }
  }

  @Test
  void aPageOfALargeCompressedClusterTakesLittleOfTheHeap() throws IOException {
    run(
        "seq 400000 >data.raw; qemu-img convert -c -f raw -O qcow2 -o cluster_size=2M data.raw"
            + " a.qcow2");
    var threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
    try (Blocks disk = open("a.qcow2")) {
      assertThat(read(disk, 0, 2)).asString(UTF_8).isEqualTo("1\n");
      long before = threads.getCurrentThreadAllocatedBytes();
      var _ = read(disk, (2 << 20) - 4096, 4096);
      assertThat(threads.getCurrentThreadAllocatedBytes() - before).isLessThan(512 << 10);
    }
  }

  @Test
  void noFormatIsProbedAndNoFileIsOpenedThatAnImageNames() throws IOException {
    run(
        "seq 99999 >secret; qemu-img create -q -f qcow2 -F raw -b secret a.qcow2; cp a.qcow2"
            + " a.raw");
    try (Blocks raw = open("a.raw");
        Blocks alone = open("a.qcow2")) {
      assertThat(read(raw, 0, 3)).asString(UTF_8).isEqualTo("QFI");
      assertThat(read(alone, 0, 9999)).containsOnly(0);
    }
    run("cp secret b.qcow2");
    assertThatIOException().isThrownBy(() -> open("b.qcow2")).withMessageContaining("not a qcow2");
    assertThatIOException().isThrownBy(() -> open("b.vmdk")).withMessageContaining("raw or qcow2");
  }

  @Test
  void qemuWritesAndResizesAnImageThatIsOpenHere() throws IOException {
    run(
        "qemu-img create -q -f qcow2 a.qcow2 8M; qemu-io -c 'write -P 1 0 8M' a.qcow2; cp a.qcow2"
            + " was");
    try (Blocks disk = open("a.qcow2")) {
      assertThat(read(disk, 5, 99)).containsOnly(1);
      run("cmp a.qcow2 was; qemu-io -c 'write -P 2 0 1M' -c 'truncate 1M' a.qcow2");
      assertThat(read(disk, 5, 99)).containsOnly(2);
      assertThat(read(disk, 7 << 20, 99)).containsOnly(0);
    }
  }

  private void assertReads(Blocks disk, byte[] flat) throws IOException {
    assertThat(disk.sizeBytes()).isEqualTo(flat.length);
    var copy = new byte[flat.length];
    long readBytes = 0;
    for (int at = (int) disk.nextData(0); at < flat.length; ) {
      int length = Math.min(flat.length - at, 1 + random.nextInt(300_000));
      System.arraycopy(read(disk, at, length), 0, copy, at, length);
      readBytes += length;
      at = (int) disk.nextData(at + length);
    }
    assertThat(Arrays.mismatch(copy, flat)).isEqualTo(-1);
    assertThat(readBytes).as("holes are passed over").isLessThan(flat.length / 2);
  }

  private static byte[] read(Blocks disk, long offset, int length) throws IOException {
    var bytes = new byte[length];
    Arrays.fill(bytes, (byte) -1);
    var _ = disk.read(offset, ByteBuffer.wrap(bytes));
    return bytes;
  }

  /** Each name ends in its image's format. */
  private Blocks open(String... names) throws IOException {
    return new ImageChain(
            Stream.of(names)
                .map(name ->
                    new Image(folder.resolve(name).toString(), name.replaceAll(".*\\.", "")))
                .toList())
        .open();
  }

  private void run(String script) throws IOException {
    Process shell =
        new ProcessBuilder("sh", "-ec", script)
            .directory(folder.toFile())
            .redirectErrorStream(true)
            .start();
    String said = new String(shell.getInputStream().readAllBytes(), UTF_8);
    assertThat(shell.onExit().join().exitValue()).as(said).isZero();
  }
}
