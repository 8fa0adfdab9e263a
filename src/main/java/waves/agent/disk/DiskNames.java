package waves.agent.disk;

import com.google.common.io.MoreFiles;
import java.io.IOException;
import java.nio.file.AccessDeniedException;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import waves.agent.storage.RealPath;
import waves.control.proto.Claim;
import waves.control.proto.CpuAnswer;
import waves.control.proto.GuestDisk;

/**
 * The names in a host's folder for local disks, as claims. A disk that cannot be renamed needs its
 * name to be free at its destination. Any disk needs its subfolder to be writable.
 */
public final class DiskNames {
  private static final Duration PATIENCE = Duration.ofSeconds(2);

  /** Each takes about 200 bytes, and a message holds 1 MiB. */
  private static final int MOST_NAMES = 3000;

  private static final CpuAnswer INCOMPLETE = CpuAnswer.newBuilder().setIncomplete(true).build();

  private final Path folder;
  private CompletableFuture<CpuAnswer> walk = CompletableFuture.completedFuture(INCOMPLETE);

  public DiskNames(Path folder) {
    this.folder = folder;
  }

  /** The key of the claim on a name, which is given as a path below the folder. */
  public static String key(String pathInFolder) {
    return "disk " + pathInFolder;
  }

  private static String subfolderKey(Path pathInFolder) {
    return "disk folder " + pathInFolder;
  }

  /** What these guests' local disks claim, and the names that are taken here. */
  public CpuAnswer claims(Map<String, List<GuestDisk>> disksByVm) {
    CpuAnswer.Builder answer = taken().toBuilder();
    disksByVm.forEach((vm, disks) ->
        disks.stream()
            .filter(disk ->
                disk.getStore().isEmpty()
                    && disk.getPath().startsWith("/")
                    && RealPath.parse(disk.getPath()).normalize().startsWith(folder))
            .forEach(disk -> addClaims(vm, disk, answer)));
    return answer.build();
  }

  private void addClaims(String vm, GuestDisk disk, CpuAnswer.Builder answer) {
    Path name = folder.relativize(RealPath.parse(disk.getPath()).normalize());
    if (!disk.getMayBeRenamed()) {
      answer.addClaims(
          Claim.newBuilder()
              .setVm(vm)
              .setKey(key(name.toString()))
              .setWords("the local disk name " + name));
    }
    if (name.getParent() instanceof Path subfolder) {
      answer.addClaims(
          Claim.newBuilder()
              .setVm(vm)
              .setKey(subfolderKey(subfolder))
              .setWords("a writable subfolder %s for local disks".formatted(subfolder))
              .setShared(true));
    }
  }

  /** A folder whose storage hangs is not walked again until that walk has ended. */
  private CpuAnswer taken() {
    return startWalk()
        .exceptionally(_ -> INCOMPLETE)
        .completeOnTimeout(INCOMPLETE, PATIENCE.toMillis(), TimeUnit.MILLISECONDS)
        .join();
  }

  private synchronized CompletableFuture<CpuAnswer> startWalk() {
    if (walk.isDone()) {
      walk = Workers.begin(() -> addTaken(folder, CpuAnswer.newBuilder()).build());
    }
    return walk;
  }

  private CpuAnswer.Builder addTaken(Path within, CpuAnswer.Builder found) throws IOException {
    List<Path> entries;
    try {
      entries = MoreFiles.listFiles(within);
    } catch (NoSuchFileException removed) {
      return found;
    }
    for (Path entry : entries) {
      Path name = folder.relativize(entry);
      if (found.getHeldCount() >= MOST_NAMES) {
        return found.setIncomplete(true);
      } else if (entry.getFileName().toString().startsWith(Folders.HIDDEN)) {
        continue;
      } else if (!Files.isDirectory(entry, LinkOption.NOFOLLOW_LINKS)) {
        found
            .addHeldBuilder()
            .setKey(key(name.toString()))
            .setObjection("it already has a file " + entry);
        continue;
      }
      if (!Files.isWritable(entry)) {
        found
            .addHeldBuilder()
            .setKey(subfolderKey(name))
            .setObjection("its agent may not write the folder " + entry);
      }
      try {
        var _ = addTaken(entry, found);
      } catch (AccessDeniedException closed) {
        // No disk can arrive in a folder such as lost+found, so its names do not matter.
      }
    }
    return found;
  }
}
