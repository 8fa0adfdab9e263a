package waves.agent.libvirt;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import com.google.common.collect.ImmutableSetMultimap;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;
import waves.agent.disk.Qcow2Header;
import waves.agent.storage.RealPath;

/**
 * Tells when the files of shut-off domains change. Each store is looked at on a thread of its own.
 * While one hangs, its files keep their last stamps, and nothing waits for it again.
 */
final class ImageStamps {
  private static final Duration PATIENCE = Duration.ofMillis(700);

  /** The name of the local disk folder among the stores. */
  static final String LOCAL = "";

  private final Map<String, CompletableFuture<?>> looks = new ConcurrentHashMap<>();
  private final Map<String, String> latest = new ConcurrentHashMap<>();

  /** Looks at these paths, which are given by their stores, and forgets all others. */
  void renew(ImmutableSetMultimap<String, String> paths) {
    latest.keySet().retainAll(Set.copyOf(paths.values()));
    List<CompletableFuture<?>> begun = new ArrayList<>();
    for (String store : paths.keySet()) {
      if (!(looks.get(store) instanceof CompletableFuture<?> earlier) || earlier.isDone()) {
        CompletableFuture<?> look = look(store, paths.get(store));
        looks.put(store, look);
        begun.add(look);
      }
    }
    CompletableFuture.allOf(begun.toArray(CompletableFuture<?>[]::new))
        .completeOnTimeout(null, PATIENCE.toNanos(), NANOSECONDS)
        .join();
  }

  private CompletableFuture<?> look(String store, Collection<String> paths) {
    return CompletableFuture.runAsync(
        () -> paths.forEach(path -> latest.put(path, read(store, path))),
        Thread.ofPlatform().name("image-stamps").daemon()::start);
  }

  /** Null if the file has yet to be looked at. */
  @Nullable String latest(String path) {
    return latest.get(path);
  }

  /** The stamp of a file in the local disk folder, as it is now. */
  String ofLocal(String path) throws IOException {
    StatePlaces.requireAnswers(RealPath.parse(path));
    String stamp = read(LOCAL, path);
    latest.put(path, stamp);
    return stamp;
  }

  /**
   * A guest on another host may be writing a shared image all the time. So the stamp of such an
   * image changes only with the file's identity, its backing image, or a raw image's size.
   */
  private static String read(String store, String name) {
    try {
      Path path = RealPath.parse(name);
      var file = Files.readAttributes(path, BasicFileAttributes.class);
      if (!file.isRegularFile()) {
        return String.valueOf(file.fileKey());
      }
      return store.equals(LOCAL)
          ? StatePlaces.stamp(path)
          : file.fileKey()
              + " "
              + Qcow2Header.read(path).map(String::valueOf).orElse(String.valueOf(file.size()));
    } catch (IOException e) {
      return e.getClass().getName();
    }
  }
}
