package waves.agent.disk;

import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.FileSystemException;
import java.nio.file.InvalidPathException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import waves.agent.hypervisor.References.Blocks;
import waves.agent.reference.ImageChain;
import waves.agent.reference.ImageChain.Image;
import waves.agent.storage.Mounts;

/**
 * The local image of an arriving guest's flash. QEMU writes it only at the resume, so until then
 * the guest's next boot would find a template.
 */
final class Nvram {
  private static final Logger LOG = LoggerFactory.getLogger(Nvram.class);

  /** It is read and written in the pause. */
  private static final long MOST_BYTES = 4 << 20;

  /** The byte that a QEMU locks while it may write an image. */
  private static final int WRITERS_LOCK = 101;

  /** The flash, as far as the stream has brought it. */
  final byte[] arrived;

  private final Image image;
  private final byte[] before;

  private Nvram(Image image) throws IOException {
    this.image = image;
    before = read(image);
    arrived = before.clone();
  }

  /** It must be made before the copy begins. */
  static Optional<Nvram> of(Image image) {
    try {
      return Mounts.OWN.isLocal(image.name()) ? Optional.of(new Nvram(image)) : Optional.empty();
    } catch (IOException | InvalidPathException e) {
      warn(image, e);
      return Optional.empty();
    }
  }

  /**
   * Writes what has arrived, and returns whether it did. A file that the source writes too is left
   * alone, since its guest may be running again. Such a file has the flash already, or has changed
   * since the copy began.
   */
  boolean write() throws IOException {
    if (Arrays.equals(arrived, before) || !Arrays.equals(read(image), before)) {
      return false;
    }
    try (FileChannel file = FileChannel.open(Path.of(image.name()), WRITE)) {
      if (file.tryLock(WRITERS_LOCK, 1, false) == null) {
        return false; // Some guest runs on it.
      } else if (image.format().equals("raw")) {
        Channels.newOutputStream(file).write(arrived);
      } else {
        ImageServer.overwrite(image.name(), image.format(), arrived);
      }
      file.force(true);
      return true;
    } catch (FileSystemException closed) {
      warn(image, closed);
      return false;
    }
  }

  private static byte[] read(Image image) throws IOException {
    try (Blocks blocks = new ImageChain(List.of(image)).open()) {
      if (blocks.sizeBytes() > MOST_BYTES) {
        throw new IOException("it is too large for a pause");
      }
      var bytes = ByteBuffer.allocate((int) blocks.sizeBytes());
      var _ = blocks.read(0, bytes);
      return bytes.array();
    }
  }

  private static void warn(Image image, Exception cause) {
    LOG.warn(
        "an NVRAM is written only at the resume file={} cause=\"{}\"",
        image.name(),
        cause.toString());
  }
}
