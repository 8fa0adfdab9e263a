package waves.agent.qemu;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.collect.Maps;
import java.io.IOException;
import java.nio.file.AccessDeniedException;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import waves.agent.qemu.LockProof.Verdict;
import waves.agent.storage.FileLocks;
import waves.agent.storage.RealPath;

/**
 * Checks that the path of each of one guest's images still leads to the file that its QEMU has
 * open. QEMU keeps a file that was replaced, renamed or deleted, but a destination opens the path,
 * and so does the source when it takes its disks back after a failed switchover. Either would give
 * the running guest other data.
 *
 * <p>What it has learnt lasts as long as the agent and the QEMU do.
 */
public final class OpenImages {
  private static final String CURE =
      "so a move would give the guest other data. Put the original file back, or shut the guest"
          + " down and start it again";

  /**
   * A block node that has a file or a device open.
   *
   * @param top the path of its disk's own image
   */
  private record Image(String node, String path, String top, boolean isBacking) {}

  /**
   * The file that a path led to.
   *
   * @param key see {@link Descriptors#keyOf}
   * @param inLockTable see {@link FileLocks#nameOf}
   */
  private record File(String key, String inLockTable) {}

  private final Predicate<String> isVouched;
  private final ReentrantLock busy = new ReentrantLock();

  /** The file that each image was last found to have open, and one that it was proved not to. */
  private final Map<Image, File> held = new HashMap<>();

  private final Map<Image, File> disproved = new HashMap<>();

  private @Nullable Descriptors qemu;
  private List<String> nodes = List.of();
  private List<Image> images = List.of();

  /** By path, the keys of the files with which the latest move began. */
  private volatile Map<String, String> atStart = Map.of();

  /** {@code isVouched} tells the paths that the operator has named with {@code &same=}. */
  public OpenImages(Predicate<String> isVouched) {
    this.isVouched = isVouched;
  }

  /**
   * Why a running guest may not move, as far as can be told without changing anything in its QEMU.
   *
   * @param isCopied tells the images that move with the guest. Their backing images are read
   *     through QEMU and never opened again, so those may have been replaced
   */
  public Optional<String> obstacle(QemuCommands qmp, Predicate<String> isCopied)
      throws IOException {
    if (!busy.tryLock()) {
      return Optional.empty(); // A move is making the full check.
    }
    try {
      return check(qmp, isCopied, false);
    } catch (QemuCommands.Refusal storageIsAway) {
      return Optional.empty(); // The move will ask again.
    } finally {
      busy.unlock();
    }
  }

  /** As {@link #obstacle} for every image, but it waits for a move's check to end. */
  public Optional<String> obstacleOnceIdle(QemuCommands qmp) throws IOException {
    busy.lock();
    try {
      return obstacle(qmp, _ -> false);
    } finally {
      busy.unlock();
    }
  }

  /** As {@link #obstacle}, for the start of a move, with a {@link LockProof} of each file. */
  public Optional<String> obstacleAtStart(QemuCommands qmp, Predicate<String> isCopied)
      throws IOException {
    busy.lock();
    try {
      return check(qmp, isCopied, true);
    } finally {
      busy.unlock();
    }
  }

  /** For just before the guest is stopped: whether a path has changed since the move began. */
  public Optional<String> obstacleAtStop() {
    for (Map.Entry<String, String> image : atStart.entrySet()) {
      Path path = RealPath.parse(image.getKey());
      try {
        if (!StorageProbe.answers(path)) {
          return Optional.of("the storage of " + path + " does not answer");
        } else if (!Descriptors.keyOf(path).equals(image.getValue())) {
          return Optional.of(replaced(image.getKey()));
        }
      } catch (NoSuchFileException gone) {
        return Optional.of(deleted(image.getKey()));
      } catch (IOException e) {
        return Optional.of("the storage of %s fails: %s".formatted(path, e.getMessage()));
      }
    }
    return Optional.empty();
  }

  private Optional<String> check(QemuCommands qmp, Predicate<String> isCopied, boolean prove)
      throws IOException {
    Descriptors process = refresh(qmp, prove);
    Map<String, String> keys = new HashMap<>();
    for (Image image : images) {
      if (image.isBacking && isCopied.test(image.top)) {
        continue;
      }
      Path path = RealPath.parse(image.path);
      try {
        if (!StorageProbe.answers(path)) {
          throw new IOException("the storage of " + path + " does not answer");
        }
        String key = Descriptors.keyOf(path);
        keys.put(image.path, key);
        if (!prove && held.get(image) instanceof File known && known.key.equals(key)) {
          continue;
        }
        var file = new File(key, FileLocks.nameOf(path));
        Optional<String> doubt = compare(qmp, process, image, file, prove);
        if (doubt.isPresent() && !isOnlyOutOfSight(process, image)) {
          return doubt;
        }
      } catch (NoSuchFileException gone) {
        if (!isOnlyOutOfSight(process, image)) {
          return Optional.of(deleted(image.path));
        }
      } catch (AccessDeniedException hidden) {
        // The agent cannot look into that folder, so the image is known only by its name there.
      } catch (IOException e) {
        if (prove) {
          throw e;
        }
      }
    }
    if (prove) {
      atStart = keys;
    }
    return Optional.empty();
  }

  /** Why the file that an image's path now leads to is not the open one, or cannot be shown to. */
  private Optional<String> compare(
      QemuCommands qmp, Descriptors process, Image image, File file, boolean prove)
      throws IOException {
    Optional<Set<String>> open = process.keys();
    boolean isDevice = Descriptors.isDevice(file.key);
    Verdict proof =
        prove && !isDevice ? LockProof.of(qmp, image.node, file.inLockTable) : Verdict.UNKNOWN;
    if (proof == Verdict.OTHER_FILE && FileLocks.read().has(file.inLockTable)) {
      disproved.put(image, file);
    }
    boolean shownOpen = proof == Verdict.SAME_FILE;
    if (isDevice && open.isEmpty()) {
      // No lock tells which device is open, but one that is open keeps its number.
      if (held.get(image) instanceof File earlier && !earlier.key.equals(file.key)) {
        return Optional.of(replaced(image.path));
      }
    } else if (!shownOpen) {
      FileLocks locks = open.isPresent() ? new FileLocks(Set.of()) : FileLocks.read();
      Predicate<File> isOpen =
          one -> open.map(all -> all.contains(one.key)).orElse(locks.has(one.inLockTable));
      boolean keepsEarlier =
          held.get(image) instanceof File earlier && !earlier.equals(file) && isOpen.test(earlier);
      if (keepsEarlier || file.equals(disproved.get(image))) {
        return Optional.of(replaced(image.path));
      } else if (!isOpen.test(file) && (open.isPresent() || proof == Verdict.OTHER_FILE)) {
        return Optional.of(replaced(image.path));
      } else if (!isOpen.test(file) && !isVouched.test(image.path)) {
        return Optional.of(
            ("its image %s seems to have been replaced since its QEMU opened it, as no process has"
                 + " locked the file that is there now, %s. If it is the same file and its storage"
                 + " shows no locks, give the agent CAP_SYS_PTRACE, or add \"&same=%1$s\" to its"
                 + " --hypervisor")
                .formatted(image.path, CURE));
      }
    }
    held.put(image, file);
    return Optional.empty();
  }

  /** A QEMU in a container may have the right file under a path that the agent sees otherwise. */
  private boolean isOnlyOutOfSight(Descriptors process, Image image) throws IOException {
    return isVouched.test(image.path)
        && process.keyInOwnMounts(image.path).orElse(null) instanceof String key
        && !key.equals(Descriptors.findKey(RealPath.parse(image.path)).orElse(null))
        && process.keys().filter(open -> open.contains(key)).isPresent();
  }

  /**
   * QEMU touches the storage to describe its images, and holds the guest up while that hangs. So a
   * listing reads them again only once the nodes have changed.
   */
  private Descriptors refresh(QemuCommands qmp, boolean always) throws IOException {
    Descriptors process = Descriptors.of(qmp);
    var graph = new BlockGraph(qmp);
    if (graph.nodes.remove(LockProof.FILTER)) { // An earlier agent died in its proof.
      var _ = Disks.delete(qmp, LockProof.FILTER);
    }
    boolean isNew = !process.equals(qemu);
    if (always || isNew || !graph.nodes.equals(nodes)) {
      images = read(qmp, graph, process);
      nodes = graph.nodes;
      qemu = process;
      held.keySet().retainAll(isNew ? List.of() : images);
      disproved.keySet().retainAll(isNew ? List.of() : images);
    }
    return process;
  }

  /** It leaves out the firmware's flash, which travels in the migration stream. */
  private static List<Image> read(QemuCommands qmp, BlockGraph graph, Descriptors process)
      throws IOException {
    Map<String, JsonNode> nodes =
        Maps.uniqueIndex(Disks.nodes(qmp), node -> node.path("node-name").asText());
    List<Image> images = new ArrayList<>();
    for (JsonNode drive : qmp.call("query-block")) {
      if (!drive.has("inserted") || drive.path("qdev").asText().matches(BlockGraph.FLASH)) {
        continue;
      }
      String root = drive.at("/inserted/node-name").asText();
      List<String> backing =
          graph.backingsOf(root).flatMap(node -> graph.leavesOf(node).stream()).toList();
      String top = null;
      for (String leaf : graph.leavesOf(root)) {
        if (nodes.get(leaf) instanceof JsonNode node) {
          String path = process.absolute(node.path("file").asText());
          top = top == null ? path : top;
          if (node.path("drv").asText().matches("file|host_device|host_cdrom")
              && path.matches("/(?!dev/fd(set)?/|proc/).+")) {
            images.add(new Image(leaf, path, top, backing.contains(leaf)));
          }
        }
      }
    }
    return images;
  }

  private static String replaced(String path) {
    return "its image %s has been replaced since its QEMU opened it, %s".formatted(path, CURE);
  }

  private static String deleted(String path) {
    return ("its image %s has been deleted or renamed since its QEMU opened it. Put the file back,"
            + " or copy the disk out of the running QEMU, as `virsh blockcopy --pivot` does")
        .formatted(path);
  }
}
