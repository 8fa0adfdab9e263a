package waves.agent.reference;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import waves.agent.hypervisor.References;
import waves.agent.hypervisor.References.Blocks;
import waves.net.SecureSocket;

/**
 * A disk's images, from the top one down, as its hypervisor names them. No format is ever probed,
 * since a guest chooses what a raw image begins with.
 */
public record ImageChain(List<Image> images) implements References.Disk {
  /** What lies beneath the last image. */
  static final Blocks EMPTY =
      new Blocks() {
        @Override
        public long sizeBytes() {
          return 0;
        }

        @Override
        public long read(long offset, ByteBuffer into) {
          into.put(new byte[into.remaining()]);
          return 0;
        }

        @Override
        public void close() {}
      };

  /**
   * One image.
   *
   * @param name the whole path of a file or a device. Any other image cannot be read
   */
  public record Image(String name, String format) {
    private boolean isReadable() {
      return name.startsWith("/") && format.matches("raw|qcow2");
    }
  }

  /** A backing image on another file system counts as empty, since that may lie across a link. */
  @Override
  public Blocks open() throws IOException {
    if (!images.getFirst().isReadable()) {
      throw new IOException(
          "its disk %s is not a raw or qcow2 image in a file or on a block device"
              .formatted(images.getFirst().name));
    }
    List<Blocks> files = new ArrayList<>();
    try {
      for (Image image : images) {
        if (!files.isEmpty() && !(image.isReadable() && liesBesideTop(image))) {
          break;
        }
        files.add(new RawImage(Path.of(image.name)));
      }
      Blocks disk = EMPTY;
      for (int i = files.size() - 1; i >= 0; i--) {
        Image image = images.get(i);
        disk =
            image.format.equals("raw")
                ? files.get(i)
                : new Qcow2Image(files.get(i), disk, image.name);
      }
      return disk;
    } catch (IOException e) {
      files.forEach(SecureSocket::closeQuietly);
      throw e;
    }
  }

  private boolean liesBesideTop(Image image) throws IOException {
    try {
      return device(image).equals(device(images.getFirst()));
    } catch (FileSystemException hidden) {
      return false;
    }
  }

  private static Object device(Image image) throws IOException {
    return Files.getAttribute(Path.of(image.name), "unix:dev");
  }
}
