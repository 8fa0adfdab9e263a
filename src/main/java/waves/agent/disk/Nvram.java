package waves.agent.disk;

import static java.nio.file.StandardOpenOption.WRITE;

import com.google.common.primitives.Bytes;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Arrays;
import java.util.Base64;
import java.util.List;
import java.util.stream.IntStream;
import java.util.zip.DeflaterInputStream;
import java.util.zip.InflaterInputStream;
import waves.agent.hypervisor.References.Blocks;
import waves.agent.qemu.Flash;
import waves.agent.qemu.QemuCommands;
import waves.agent.reference.ImageChain;
import waves.agent.reference.ImageChain.Image;

/**
 * The local image of an arriving guest's flash. QEMU writes it only at the resume, so until then
 * the guest's next boot would find a template.
 */
public final class Nvram {
  /** It is read and written in the pause. */
  private static final long MOST_BYTES = 2 << 20;

  /** The byte that a QEMU locks while it may write an image. */
  private static final int WRITERS_LOCK = 101;

  /** The flash, as far as the stream has brought it. */
  final byte[] arrived;

  private final Image image;
  private final byte[] before;

  /** What was last made to outlast a power cut. */
  private byte[] kept;

  private Nvram(Image image, byte[] before, byte[] arrived) {
    this.image = image;
    this.before = before;
    kept = before;
    this.arrived = arrived;
  }

  /** For a local file, before the copy begins. */
  static Nvram of(Image image) throws IOException {
    byte[] before = read(image);
    return new Nvram(image, before, before.clone());
  }

  /** All that a later agent needs to write it, as short text. */
  public String pack() throws IOException {
    try (var packed =
        new DeflaterInputStream(new ByteArrayInputStream(Bytes.concat(before, arrived)))) {
      return Base64.getEncoder().encodeToString(packed.readAllBytes());
    }
  }

  public static Nvram unpack(Image image, String text) throws IOException {
    try (var in =
        new InflaterInputStream(new ByteArrayInputStream(Base64.getDecoder().decode(text)))) {
      byte[] both = in.readAllBytes();
      return new Nvram(
          image,
          Arrays.copyOf(both, both.length / 2),
          Arrays.copyOfRange(both, both.length / 2, both.length));
    }
  }

  /**
   * Has what has arrived kept, unless the file is the source's too, whose guest may be running.
   * That one has the flash already, or has changed since the copy began.
   */
  void keepWith(BootFiles.Keeper keeper) throws IOException {
    if (!Arrays.equals(arrived, kept) && Arrays.equals(read(image), before)) {
      keeper.keep(this);
      kept = arrived.clone();
    }
  }

  /** An image may grow as QEMU writes it at the resume, and QEMU tells nobody if that fails. */
  void requireRoom() throws IOException {
    if (Files.getFileStore(Path.of(image.name())).getUsableSpace() < 2L * arrived.length) {
      throw new IOException("there is no space left for the NVRAM " + image.name());
    }
  }

  /** Whether QEMU has written less than all of it, and nobody has written anything else. */
  public boolean isUnfinished() throws IOException {
    byte[] now = read(image);
    return now.length == arrived.length
        && !Arrays.equals(now, arrived)
        && IntStream.range(0, now.length)
            .allMatch(i -> now[i] == before[i] || now[i] == arrived[i]);
  }

  /** Writes what has arrived to the file, unless the operator has waived that it cannot be. */
  public void write() throws IOException {
    if (isWritable()) {
      writeTo(Path.of(image.name()));
    }
  }

  boolean isWritable() {
    return Files.isWritable(Path.of(image.name()));
  }

  /** Has a stopped guest's QEMU write what has arrived, from a scratch file that it can read. */
  public void writeThrough(QemuCommands qmp, Path scratch) throws IOException {
    Files.createFile(
        scratch,
        PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rw-r-----")));
    try {
      Files.write(scratch, arrived);
      for (Flash flash : Flash.all(qmp)) {
        var _ =
            qmp.human(
                "qemu-io %s \"write -q -s %s 0 %d\""
                    .formatted(flash.node(), scratch, arrived.length));
      }
    } finally {
      Files.delete(scratch);
    }
    BootFiles.sync(qmp);
    if (isUnfinished()) { // qemu-io prints its errors in QEMU's log, and not on the monitor.
      throw new IOException("QEMU has not written the NVRAM " + image.name());
    }
  }

  /** Writes what has arrived to the file or a copy of it, and syncs that. */
  public void writeTo(Path path) throws IOException {
    try (FileChannel file = FileChannel.open(path, WRITE)) {
      if (file.tryLock(WRITERS_LOCK, 1, false) == null) {
        throw new IOException("another guest runs on the NVRAM " + path);
      } else if (image.format().equals("raw")) {
        Channels.newOutputStream(file).write(arrived);
      } else {
        ImageServer.overwrite(path.toString(), image.format(), arrived);
      }
      file.force(true);
    }
  }

  private static byte[] read(Image image) throws IOException {
    try (Blocks blocks = new ImageChain(List.of(image)).open()) {
      if (blocks.sizeBytes() > MOST_BYTES) {
        throw new IOException("it is over 2 MiB, which is too much to write in a pause");
      }
      var bytes = ByteBuffer.allocate((int) blocks.sizeBytes());
      var _ = blocks.read(0, bytes);
      return bytes.array();
    }
  }
}
