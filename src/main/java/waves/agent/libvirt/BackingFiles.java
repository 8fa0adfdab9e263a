package waves.agent.libvirt;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import waves.agent.disk.Qcow2Header;
import waves.agent.qemu.StorageProbe;
import waves.agent.storage.Disk;
import waves.agent.storage.RealPath;
import waves.site.Json;

/**
 * Reads the backing files of an image that no QEMU has open from their headers, as libvirt will.
 */
final class BackingFiles {
  private static final String OPTIONS = "json:";

  /** libvirt's own limit, which also ends a loop. */
  private static final int MOST_IMAGES = 200;

  private static final Pattern LOCAL_DRIVER = Pattern.compile("file|host_device|host_cdrom|raw");

  /** A backing image, with the format that libvirt will open it in. */
  record Image(Disk file, String format) {}

  private BackingFiles() {}

  /**
   * From the image itself down. It ends at a file that the header above it calls raw. Any other raw
   * image that looks like qcow2 can only add to it.
   */
  static List<Disk> chainOf(Disk top) throws IOException {
    return Stream.concat(Stream.of(top), beneath(top).stream().map(Image::file)).toList();
  }

  /** As {@link #chainOf}, without the image itself. */
  static List<Image> beneath(Disk top) throws IOException {
    List<Image> chain = new ArrayList<>();
    Disk above = top;
    while (chain.size() + 1 < MOST_IMAGES && headerOf(above) instanceof Qcow2Header header) {
      String name = fileInOptions(header.backing()).orElse(header.backing());
      if (name.isEmpty() || name.contains("\0")) {
        break;
      }
      String folder = above.name().substring(0, above.name().lastIndexOf('/') + 1);
      above =
          name.matches("[\\w+]+:.*")
              ? new Disk("?", List.of(), name, "", true)
              : Disk.file(name.startsWith("/") ? name : folder + name, true);
      String format = header.backingFormat();
      chain.add(
          new Image(above, !format.isEmpty() ? format : headerOf(above) == null ? "raw" : "qcow2"));
      if (format.equals("raw")) {
        break;
      }
    }
    return chain;
  }

  /** The path in a {@code json:} name, if its options can open nothing but that one file. */
  private static Optional<String> fileInOptions(String name) {
    if (!name.startsWith(OPTIONS)) {
      return Optional.empty();
    }
    try {
      JsonNode options = Json.MAPPER.readTree(name.substring(OPTIONS.length()));
      List<String> paths = valuesOf("filename", options).toList();
      return paths.size() == 1
              && valuesOf("driver", options).allMatch(LOCAL_DRIVER.asMatchPredicate())
          ? Optional.of(paths.getFirst()).filter(path -> path.startsWith("/"))
          : Optional.empty();
    } catch (JsonProcessingException malformed) {
      return Optional.empty();
    }
  }

  /** At any depth, whether the options are nested or written as {@code file.driver}. */
  private static Stream<String> valuesOf(String key, JsonNode options) {
    return Stream.concat(
        options
            .propertyStream()
            .filter(option -> ("." + option.getKey()).endsWith("." + key))
            .map(option -> option.getValue().asText()),
        options.valueStream().flatMap(inner -> valuesOf(key, inner)));
  }

  private static @Nullable Qcow2Header headerOf(Disk image) throws IOException {
    if (!image.hasPath() || !image.name().startsWith("/")) {
      return null;
    }
    Path path = RealPath.parse(image.name());
    if (!StorageProbe.answers(path)) {
      throw new IOException("the storage of " + path + " does not answer");
    }
    try {
      return Files.isRegularFile(path) ? Qcow2Header.read(path).orElse(null) : null;
    } catch (FileSystemException hidden) {
      return null;
    }
  }
}
