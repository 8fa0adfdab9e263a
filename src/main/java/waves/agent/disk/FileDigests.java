package waves.agent.disk;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.base.Throwables;
import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.ExecutionException;
import waves.agent.disk.Nbd.Extent;
import waves.agent.storage.RealPath;

/** What the agent has worked out about files, each of which is read again only once it changes. */
final class FileDigests {
  private static final int MOST_FILES = 10_000;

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
    return get(
        digests, List.of(FileStamp.of(path).ignoringLinks(), format), () -> hash(path, format));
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
