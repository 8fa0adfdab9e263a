package waves.agent;

import com.google.common.collect.ImmutableMap;
import com.google.common.collect.Maps;
import java.io.IOException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import waves.agent.disk.Folders;
import waves.agent.storage.RealPath;

/** Tells which store holds a file, though links lead to the file or to the store's folder. */
final class StoreFolders {
  private final Map<String, Path> given;

  /** Each is followed aside, so that a store which hangs holds up no file of another. */
  private final Map<String, CompletableFuture<Path>> real;

  StoreFolders(Map<String, Path> byStore) {
    given = byStore;
    real =
        ImmutableMap.copyOf(
            Maps.transformValues(
                byStore,
                folder ->
                    CompletableFuture.supplyAsync(
                        () -> followed(folder.toString()), Thread.ofPlatform().daemon()::start)));
  }

  /** The store that the path itself names, which is empty for local disks. It never waits. */
  Optional<String> byName(String path) {
    return new Folders(given, "").storeOf(path);
  }

  /** The store to which the path leads, or else the one that it names. It may wait for ever. */
  Optional<String> holding(String path) {
    if (!path.startsWith("/")) {
      return Optional.empty();
    }
    Map<String, Path> folders = new HashMap<>(given);
    real.forEach(
        (store, found) -> folders.computeIfPresent(store, (_, named) -> found.getNow(named)));
    return new Folders(folders, "").storeOf(followed(path).toString()).or(() -> byName(path));
  }

  private static Path followed(String path) {
    try {
      return RealPath.of(path).path();
    } catch (IOException dangles) {
      return RealPath.parse(path);
    }
  }
}
