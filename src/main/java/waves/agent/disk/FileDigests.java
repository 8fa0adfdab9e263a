package waves.agent.disk;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.base.Throwables;
import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.ExecutionException;
import waves.agent.disk.Nbd.Extent;
import waves.agent.storage.RealPath;

/** What the agent has worked out about files, each of which is read again only once it changes. */
final class FileDigests {
  private static final int MOST_FILES = 10_000;

  /** A file's stamp, with its count of links and its owner. Those of a hidden copy do not count. */
  private record Look(FileStamp stamp, List<Object> linksAndOwner) {
    static Look at(Path file) throws IOException {
      Map<String, Object> found = new TreeMap<>(Files.readAttributes(file, "unix:nlink,uid,gid"));
      return new Look(FileStamp.of(file), List.copyOf(found.values()));
    }

    boolean accountsFor(Look later) {
      return stamp.equals(later.stamp)
          || (stamp.ignoringLinks().equals(later.stamp.ignoringLinks())
              && !linksAndOwner.equals(later.linksAndOwner));
    }
  }

  private record Checked(Look look, String digest) {}

  private final Cache<List<Object>, Checked> templates = cache();
  private final Cache<List<Object>, String> digests = cache();
  private final Cache<List<Object>, Long> dataBytes = cache();
  private final Cache<List<Object>, JsonNode> descriptions = cache();

  private static <T> Cache<List<Object>, T> cache() {
    return CacheBuilder.newBuilder().maximumSize(MOST_FILES).build();
  }

  /**
   * The SHA-256 of a file. That of a qcow2 image leaves out the name of its backing image, so the
   * copy of a template still matches its original once its header has been {@linkplain
   * Qcow2Header#rebase rewritten}.
   */
  String of(Path path, String format) throws IOException {
    return get(digests, List.of(FileStamp.of(path), format), () -> hash(path, format));
  }

  /** As {@link #of}, for a copy that has no name yet by which anybody else could write it. */
  String ofHidden(Path path, String format) throws IOException {
    FileStamp stamp = FileStamp.of(path);
    String digest = get(digests, List.of(stamp.ignoringLinks(), format), () -> hash(path, format));
    noteHidden(stamp, format, digest);
    return digest;
  }

  /** Takes the digest of such a copy, as after a change of its header that keeps the digest. */
  void noteHidden(FileStamp stamp, String format, String digest) {
    templates.put(
        List.of(stamp.device(), stamp.inode(), format),
        new Checked(new Look(stamp, List.of()), digest));
  }

  /**
   * As {@link #of}, for a file on which arriving guests rest. Each arrival removes a seed's link to
   * it, and libvirt gives it an owner. Both move the time of its last change, and the next attempt
   * cannot wait for the whole file to be read. So a new time of change is passed over if the file's
   * links or owner account for it, and its length and the time of its last write are the same.
   */
  String ofTemplate(Path path, String format) throws IOException {
    Look now = Look.at(path);
    List<Object> key = List.of(now.stamp.device(), now.stamp.inode(), format);
    String digest =
        templates.getIfPresent(key) instanceof Checked last && last.look.accountsFor(now)
            ? last.digest
            : of(path, format);
    templates.put(key, new Checked(now, digest));
    return digest;
  }

  /** See {@link ImageServer#describe}. */
  JsonNode description(String file, String format) throws IOException {
    return get(
        descriptions,
        List.of(FileStamp.of(RealPath.parse(file)), file, format),
        () -> ImageServer.describe(file, format));
  }

  /** How much of a file is no hole. */
  long dataBytes(Path path) throws IOException {
    return get(
        dataBytes,
        List.of(FileStamp.of(path)),
        () -> {
          try (var file = SparseFile.toRead(path)) {
            return file.dataBytes();
          }
        });
  }

  private static <T> T get(Cache<List<Object>, T> known, List<Object> key, Workers.Call<T> work)
      throws IOException {
    try {
      return known.get(key, work::run);
    } catch (ExecutionException e) {
      throw new IOException(Workers.words(Throwables.getRootCause(e)), e);
    }
  }

  private static String hash(Path path, String format) throws IOException {
    Hasher hasher = Hashing.sha256().newHasher();
    try (var file = SparseFile.toRead(path)) {
      List<Extent> omitted =
          format.equals("qcow2")
              ? Qcow2Header.read(file).map(Qcow2Header::nameFields).orElse(List.of())
              : List.of();
      file.read(
          List.of(new Extent(0, file.length())),
          (offset, piece) -> {
            omitted.forEach(range -> blank(piece, range.offset() - offset, range.end() - offset));
            hasher.putBytes(piece);
          });
    }
    return hasher.hash().toString();
  }

  private static void blank(ByteBuffer piece, long from, long to) {
    for (long at = Math.max(0, from); at < Math.min(to, piece.limit()); at++) {
      piece.put((int) at, (byte) 0);
    }
  }
}
