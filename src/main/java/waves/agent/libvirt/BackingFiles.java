package waves.agent.libvirt;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import waves.agent.qemu.StorageProbe;
import waves.agent.storage.Disk;
import waves.agent.storage.RealPath;
import waves.site.Json;

/**
 * Reads the backing files of an image that no QEMU has open from their headers, as libvirt will.
 */
final class BackingFiles {
  private static final int QCOW_MAGIC = 0x514649fb;
  private static final int BACKING_FORMAT = 0xe2792aca;
  private static final int VERSION_2_FIELDS_BYTES = 72;
  private static final int HEADER_BYTES = 32 << 10;
  private static final String OPTIONS = "json:";
  private static final int LONGEST_NAME = 1023;

  /** libvirt's own limit, which also ends a loop. */
  private static final int MOST_IMAGES = 200;

  private static final Pattern LOCAL_DRIVER = Pattern.compile("file|host_device|host_cdrom|raw");

  /** What an image's header says of its backing file. The name is empty if it has none. */
  private record Backing(String name, boolean isRaw) {
    static final Backing NONE = new Backing("", false);
  }

  private BackingFiles() {}

  /**
   * From the image itself down. It ends at a file that the header above it calls raw. Any other raw
   * image that looks like qcow2 can only add to it.
   */
  static List<Disk> chainOf(Disk top) throws IOException {
    List<Disk> chain = new ArrayList<>(List.of(top));
    while (chain.size() < MOST_IMAGES && chain.getLast().hasPath()) {
      String above = chain.getLast().name();
      Backing backing = above.startsWith("/") ? backingOf(RealPath.parse(above)) : Backing.NONE;
      String name = fileInOptions(backing.name).orElse(backing.name);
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
      if (backing.isRaw) {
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

  private static Backing backingOf(Path image) throws IOException {
    if (!StorageProbe.answers(image)) {
      throw new IOException("the storage of " + image + " does not answer");
    } else if (!Files.isRegularFile(image)) {
      return Backing.NONE;
    }
    try (FileChannel file = FileChannel.open(image)) {
      var header = ByteBuffer.allocate(HEADER_BYTES);
      if (file.read(header) < Integer.BYTES
          || header.getInt(0) != QCOW_MAGIC
          || header.getLong(8) <= 0) {
        return Backing.NONE;
      }
      var name = ByteBuffer.allocate(Math.clamp(header.getInt(16), 0, LONGEST_NAME));
      var _ = file.read(name, header.getLong(8));
      return new Backing(
          UTF_8.decode(name.flip()).toString(), backingFormats(header).equals(List.of("raw")));
    } catch (FileSystemException hidden) {
      return Backing.NONE;
    }
  }

  /** The header's extensions lie between its fields and the backing file's name. */
  private static List<String> backingFormats(ByteBuffer header) {
    List<String> formats = new ArrayList<>();
    int version = header.getInt(4);
    long end = header.getLong(8);
    if (version < 2 || end > header.position()) {
      return formats;
    }
    long at = version == 2 ? VERSION_2_FIELDS_BYTES : Integer.toUnsignedLong(header.getInt(100));
    while (at + 8 <= end && header.getInt((int) at) != 0) {
      long length = Integer.toUnsignedLong(header.getInt((int) at + 4));
      if (at + 8 + length > end) {
        return List.of();
      } else if (header.getInt((int) at) == BACKING_FORMAT) {
        formats.add(new String(header.array(), (int) at + 8, (int) length, UTF_8));
      }
      at += 8 + Math.ceilDiv(length, 8) * 8;
    }
    return formats;
  }
}
