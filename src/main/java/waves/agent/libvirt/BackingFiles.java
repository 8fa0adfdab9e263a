package waves.agent.libvirt;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import waves.agent.qemu.StorageProbe;
import waves.agent.storage.Disk;
import waves.agent.storage.RealPath;

/**
 * Reads the backing files of an image that no QEMU has open from their headers, as libvirt will.
 */
final class BackingFiles {
  private static final int QCOW_MAGIC = 0x514649fb;
  private static final int HEADER_BYTES = 20;
  private static final int LONGEST_NAME = 1023;

  /** libvirt's own limit, which also ends a loop. */
  private static final int MOST_IMAGES = 200;

  private BackingFiles() {}

  /** From the image itself down. A raw image that looks like qcow2 can only add to it. */
  static List<Disk> chainOf(Disk top) throws IOException {
    List<Disk> chain = new ArrayList<>(List.of(top));
    while (chain.size() < MOST_IMAGES && chain.getLast().hasPath()) {
      String above = chain.getLast().name();
      String name = above.startsWith("/") ? backingOf(RealPath.parse(above)) : "";
      if (name.isEmpty() || name.contains("\0")) {
        break;
      } else if (name.matches("[\\w+]+:.*")) {
        chain.add(new Disk("?", List.of(), name, "", true));
      } else {
        chain.add(
            Disk.file(
                name.startsWith("/") ? name : above.substring(0, above.lastIndexOf('/') + 1) + name,
                true));
      }
    }
    return chain;
  }

  private static String backingOf(Path image) throws IOException {
    if (!StorageProbe.answers(image)) {
      throw new IOException("the storage of " + image + " does not answer");
    } else if (!Files.isRegularFile(image)) {
      return "";
    }
    try (FileChannel file = FileChannel.open(image)) {
      var header = ByteBuffer.allocate(HEADER_BYTES);
      if (file.read(header) < HEADER_BYTES
          || header.getInt(0) != QCOW_MAGIC
          || header.getLong(8) <= 0) {
        return "";
      }
      var name = ByteBuffer.allocate(Math.clamp(header.getInt(16), 0, LONGEST_NAME));
      var _ = file.read(name, header.getLong(8));
      return UTF_8.decode(name.flip()).toString();
    } catch (FileSystemException hidden) {
      return "";
    }
  }
}
