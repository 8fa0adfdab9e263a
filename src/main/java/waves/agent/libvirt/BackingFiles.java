package waves.agent.libvirt;

import java.io.IOException;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.w3c.dom.Element;
import waves.agent.disk.ImageFormats;
import waves.agent.disk.Qcow2Header;
import waves.agent.qemu.StorageProbe;
import waves.agent.storage.Disk;
import waves.agent.storage.RealPath;

/**
 * Reads the backing files of an image that no QEMU has open from their headers, as libvirt will.
 */
final class BackingFiles {
  /** libvirt's own limit, which also ends a loop. */
  private static final int MOST_IMAGES = 200;

  /**
   * A backing image, with the format that libvirt will open it in.
   *
   * @param hasOptions the header above it says more of it than its path, such as a range
   */
  record Image(Disk file, String format, boolean hasOptions) {}

  private BackingFiles() {}

  /**
   * An image that a definition names, and then those that libvirt would find beneath it. It reads
   * no header of a raw disk, whose guest chooses those bytes, nor one that the definition
   * overrules.
   */
  static List<Disk> chainOf(Disk named, Element definition, Libvirt libvirt) throws IOException {
    Disk top = DomainDisks.asFarAsKnown(named, libvirt);
    boolean goesOn =
        FileReference.chains(definition).stream()
            .map(List::getLast)
            .anyMatch(last ->
                last.file().equals(named)
                    && !last.endsItsChain()
                    && last.format().startsWith("qcow"));
    return goesOn ? chainOf(top) : List.of(top);
  }

  /** A qcow2 image, and then those beneath it. */
  static List<Disk> chainOf(Disk top) throws IOException {
    return Stream.concat(Stream.of(top), beneath(top).stream().map(Image::file)).toList();
  }

  /** The images beneath a qcow2 image, down to one that the header above it calls raw. */
  static List<Image> beneath(Disk top) throws IOException {
    List<Image> chain = new ArrayList<>();
    Disk above = top;
    while (chain.size() + 1 < MOST_IMAGES && headerOf(above) instanceof Qcow2Header header) {
      String name = header.backingFile();
      if (name.isEmpty() || name.contains("\0")) {
        break;
      }
      String folder = above.name().substring(0, above.name().lastIndexOf('/') + 1);
      above =
          name.matches("[\\w+]+:.*")
              ? new Disk("?", List.of(), name, "", true)
              : Disk.file(name.startsWith("/") ? name : folder + name, true);
      String format = header.backingFormat().replaceFirst("^(file|host_device)$", "raw");
      chain.add(
          new Image(above, format.isEmpty() ? probe(above) : format, header.hasBackingOptions()));
      if (format.equals("raw")) {
        break;
      }
    }
    return chain;
  }

  /** As libvirt does for an image of no stated format. */
  private static String probe(Disk image) throws IOException {
    try {
      return fileOf(image) instanceof Path path ? ImageFormats.probe(path) : "raw";
    } catch (FileSystemException hidden) {
      return "raw"; // Nothing is copied from a file that the agent cannot read.
    }
  }

  private static @Nullable Qcow2Header headerOf(Disk image) throws IOException {
    try {
      return fileOf(image) instanceof Path path ? Qcow2Header.read(path).orElse(null) : null;
    } catch (FileSystemException hidden) {
      return null;
    }
  }

  private static @Nullable Path fileOf(Disk image) throws IOException {
    if (!image.hasPath() || !image.name().startsWith("/")) {
      return null;
    }
    Path path = RealPath.parse(image.name());
    if (!StorageProbe.answers(path)) {
      throw new IOException("the storage of " + path + " does not answer");
    }
    return Files.isRegularFile(path) ? path : null;
  }
}
