package waves.agent.disk;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import waves.agent.disk.Nbd.Extent;
import waves.agent.storage.RealPath;
import waves.site.Json;

/**
 * What the header of a qcow2 image says of other files.
 *
 * @param backing the name of its backing image, or empty
 * @param backingFormat empty unless the header states exactly one
 * @param formatAt where in the file that format lies, after its length
 * @param name where in the file the name of the backing image lies
 */
public record Qcow2Header(
    String backing,
    String backingFormat,
    long formatAt,
    boolean hasDataFile,
    Extent name,
    long clusterBytes) {
  private static final int MAGIC = 0x514649fb;
  private static final int BACKING_FORMAT = 0xe2792aca;
  private static final int VERSION_AT = 4;
  private static final int NAME_OFFSET_AT = 8;
  private static final int NAME_LENGTH_AT = 16;
  private static final int CLUSTER_BITS_AT = 20;
  private static final int FEATURES_AT = 72;
  private static final int HEADER_LENGTH_AT = 100;
  private static final int DATA_FILE = 1 << 2;
  private static final int HEADER_BYTES = 32 << 10;
  private static final int LONGEST_NAME = 1023;
  private static final String OPTIONS = "json:";
  private static final String LOCAL_DRIVERS = "file|host_device|host_cdrom|raw";

  /** Empty for a file that is no qcow or qcow2 image. */
  public static Optional<Qcow2Header> read(Path image) throws IOException {
    try (var file = SparseFile.toRead(image)) {
      return read(file);
    }
  }

  static Optional<Qcow2Header> read(SparseFile file) throws IOException {
    ByteBuffer header = bytes(file, new Extent(0, HEADER_BYTES));
    if (header.getInt(0) != MAGIC) {
      return Optional.empty();
    }
    long offset = Math.clamp(header.getLong(NAME_OFFSET_AT), 0, file.length());
    var name =
        new Extent(
            offset, offset == 0 ? 0 : Math.clamp(header.getInt(NAME_LENGTH_AT), 0, LONGEST_NAME));
    List<Extent> formats = backingFormats(header, offset);
    Extent format = formats.size() == 1 ? formats.getFirst() : new Extent(0, 0);
    return Optional.of(
        new Qcow2Header(
            UTF_8.decode(bytes(file, name)).toString(),
            UTF_8.decode(bytes(file, format)).toString(),
            format.offset(),
            header.getInt(VERSION_AT) > 2 && (header.getLong(FEATURES_AT) & DATA_FILE) != 0,
            name,
            1L << header.getInt(CLUSTER_BITS_AT)));
  }

  private static ByteBuffer bytes(SparseFile file, Extent range) throws IOException {
    var all = ByteBuffer.allocate((int) range.length());
    file.read(List.of(range), (_, piece) -> all.put(piece));
    return all.flip();
  }

  /** The header's extensions lie between its fields and the backing image's name. */
  private static List<Extent> backingFormats(ByteBuffer header, long end) {
    List<Extent> formats = new ArrayList<>();
    int version = header.getInt(VERSION_AT);
    if (version < 2 || end > header.limit()) {
      return formats;
    }
    long at = version == 2 ? FEATURES_AT : Integer.toUnsignedLong(header.getInt(HEADER_LENGTH_AT));
    while (at + 8 <= end && header.getInt((int) at) != 0) {
      long length = Integer.toUnsignedLong(header.getInt((int) at + 4));
      if (at + 8 + length > end) {
        return List.of();
      } else if (header.getInt((int) at) == BACKING_FORMAT) {
        formats.add(new Extent(at + 8, length));
      }
      at += 8 + Math.ceilDiv(length, 8) * 8;
    }
    return formats;
  }

  /** The path of its backing image, if a {@code json:} name can open nothing but that one file. */
  public String backingFile() {
    JsonNode options = backingOptions();
    List<String> paths = valuesOf("filename", options).toList();
    return paths.size() == 1
            && paths.getFirst().startsWith("/")
            && valuesOf("driver", options).allMatch(driver -> driver.matches(LOCAL_DRIVERS))
        ? paths.getFirst()
        : backing;
  }

  /** Whether a {@code json:} name says more than a path would, as one with a range does. */
  public boolean hasBackingOptions() {
    JsonNode options = backingOptions();
    return backing.startsWith(OPTIONS)
        && (backingFile().equals(backing)
            || valuesOf("driver|filename", options).count() != valuesOf(".*", options).count());
  }

  private JsonNode backingOptions() {
    try {
      return Json.MAPPER.readTree(
          backing.startsWith(OPTIONS) ? backing.substring(OPTIONS.length()) : "{}");
    } catch (JsonProcessingException malformed) {
      return Json.MAPPER.missingNode();
    }
  }

  /** At any depth, whether the options are nested or written as {@code file.driver}. */
  private static Stream<String> valuesOf(String keys, JsonNode options) {
    return options
        .propertyStream()
        .flatMap(option ->
            option.getValue().isObject()
                ? valuesOf(keys, option.getValue())
                : Stream.of(option.getValue().asText())
                    .filter(_ -> option.getKey().matches("(?s)(.*\\.)?(" + keys + ")")));
  }

  /**
   * Whether the header lets its backing image be opened in this format and in no other that could
   * name further files. libvirt calls a LUKS image raw, and writes {@code luks} into the header.
   */
  private boolean suitsBackingOf(String format) {
    return backingFormat.equals(format) || backingFormat.matches("|raw|luks|file|host_device");
  }

  /** The bytes that {@link #rebase} may change. */
  List<Extent> nameFields() {
    return List.of(new Extent(NAME_LENGTH_AT, Integer.BYTES), name);
  }

  /** Whether the image, if it lay at {@code place}, would find this backing image, or none. */
  boolean leadsTo(Path place, String wanted) {
    return backing.isEmpty()
        || (!wanted.isEmpty()
            && !backing.matches("(?s)[\\w+]+:.*|.*\0.*")
            && RealPath.followed(
                    backing.startsWith("/") ? backing : place.getParent() + "/" + backing)
                .equals(RealPath.followed(wanted)));
  }

  /**
   * Makes the header of an arriving image lead to no file but its backing image on this host, as
   * {@code qemu-img rebase -u} would. That program cannot open an image whose tables are in
   * mid-change. libvirt opens whatever a header names, as root, so this also keeps a source from
   * naming any file of this host.
   *
   * @param place where the image will lie
   */
  static void rebase(SparseFile image, Path place, Backing wanted) throws IOException {
    if (!(read(image).orElse(null) instanceof Qcow2Header header)) {
      throw new IOException("the copy %s is no qcow2 image yet".formatted(place));
    }
    byte[] name = wanted.path().getBytes(UTF_8);
    if (header.hasDataFile) {
      throw new IOException("the header of %s names a file that has not come".formatted(place));
    } else if (header.hasBackingOptions() && name.length > 0) {
      throw new IOException(
          "the header of %s gives options for its backing image, which would be lost"
              .formatted(place));
    } else if (!wanted.format().isEmpty() && !header.suitsBackingOf(wanted.format())) {
      header.restate(image, place, wanted.format());
    }
    if (header.leadsTo(place, wanted.path())) {
      return;
    } else if (name.length > LONGEST_NAME
        || header.name.offset() + name.length > header.clusterBytes) {
      throw new IOException(
          "the header of %s has no room for the name %s".formatted(place, wanted.path()));
    }
    var padded = ByteBuffer.allocate((int) Math.max(name.length, header.name.length()));
    image.write(header.name.offset(), padded.put(0, name));
    image.write(
        NAME_OFFSET_AT,
        ByteBuffer.allocate(Long.BYTES + Integer.BYTES)
            .putLong(name.length == 0 ? 0 : header.name.offset())
            .putInt(name.length)
            .flip());
  }

  /** A definition may overrule a header, which then gets the format that the guest has used. */
  private void restate(SparseFile image, Path place, String format) throws IOException {
    if (Math.max(format.length(), backingFormat.getBytes(UTF_8).length) > Long.BYTES) {
      throw new IOException(
          "the header of %s has no room for the format %s. Correct it with `qemu-img rebase -u -F`"
              .formatted(place, format));
    }
    var field = ByteBuffer.allocate(Integer.BYTES + Long.BYTES).putInt(format.length());
    image.write(formatAt - Integer.BYTES, field.put(format.getBytes(UTF_8)).clear());
  }

  /**
   * The backing image that an arriving image has on this host.
   *
   * @param path empty if it has none
   * @param format empty unless that image is copied too
   */
  record Backing(String path, String format) {}
}
