package waves.agent.storage;

import com.google.common.base.Throwables;
import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import com.google.common.hash.Hashing;
import com.google.common.io.MoreFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import waves.agent.compression.CompressionCores;

/** The hashes of files, each of which is read again only once it has changed. */
final class Digests {
  private static final int MOST_FILES = 1000;

  private final Cache<Map<String, Object>, String> known =
      CacheBuilder.newBuilder().maximumSize(MOST_FILES).build();

  String of(Path file) throws IOException {
    try {
      return known.get(
          Files.readAttributes(file, "unix:dev,ino,size,lastModifiedTime,ctime"), () -> hash(file));
    } catch (ExecutionException e) {
      throw new IOException(Throwables.getRootCause(e));
    }
  }

  /** The agent's virtual threads share one carrier, which a long hash would keep from them all. */
  private static String hash(Path file) throws ExecutionException, InterruptedException {
    var task = new FutureTask<>(() -> MoreFiles.asByteSource(file).hash(Hashing.sha256()));
    CompressionCores.ordinaryThread("image-hasher", task).start();
    return task.get().toString();
  }
}
