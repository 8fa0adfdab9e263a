package waves.agent.qemu;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.collect.Maps;
import com.google.common.io.MoreFiles;
import java.io.IOException;
import java.nio.file.AccessDeniedException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import waves.agent.ceph.RbdImage;
import waves.agent.storage.RealPath;

/**
 * A monitor that does not have QEMU describe its images while the storage of one hangs. QEMU looks
 * at each file for that under its global lock, so even an unused CD would freeze the guest. The
 * agent looks at them first, and refuses in QEMU's place if one does not answer.
 */
public record StorageProbe(QemuCommands qmp, Images images) implements QemuCommands {
  private static final Logger LOG = LoggerFactory.getLogger(StorageProbe.class);
  static final String NODES = "query-named-block-nodes";
  private static final Duration PATIENCE = Duration.ofMillis(1500);

  private static final int TYPE_BITS = 0xF000;
  private static final int CHARACTER_DEVICE = 0x2000;

  /** A look at a Ceph image starts a program and logs in, which takes longer. */
  private static final Duration CEPH_PATIENCE = Duration.ofSeconds(3);

  /** A look that hangs would keep a virtual thread's carrier. */
  private static final Executor THREADS =
      Executors.newCachedThreadPool(Thread.ofPlatform().name("storage-probe").daemon().factory());

  /** The looks under way. Storage that hangs gets no second look, and is waited for only once. */
  private static final Map<Object, CompletableFuture<Boolean>> LOOKS = new ConcurrentHashMap<>();

  /** The agent has not asked QEMU, because the storage of one of its images does not answer. */
  public static final class Stalled extends Refusal {
    private static final long serialVersionUID = 1;

    Stalled(QemuCommands qmp, Object image) {
      super(
          qmp.toString(), "to describe its disks", "the storage of " + image + " does not answer");
    }
  }

  /** Finds the files of a guest's images, without touching them. */
  public interface Finder {
    Collection<Path> find(QemuCommands qmp) throws IOException;
  }

  /** All that a QEMU has open, if the agent may see that. */
  public static List<Path> openFiles(QemuCommands qmp) throws IOException {
    String thread = qmp.call("query-cpus-fast").path(0).path("thread-id").asText();
    try {
      return MoreFiles.listFiles(Path.of("/proc", thread, "fd"));
    } catch (AccessDeniedException | NoSuchFileException hidden) {
      return List.of();
    }
  }

  /** One guest's files, as QEMU last named them. */
  public static final class Images {
    private final Finder atFirst;
    private volatile Map<String, Path> byNode = Map.of();

    public Images(Finder atFirst) {
      this.atFirst = atFirst;
    }

    void requireAnswers(QemuCommands qmp) throws IOException {
      if (findHung(qmp).orElse(null) instanceof Path file) {
        throw new Stalled(qmp, file);
      }
    }

    private Optional<Path> findHung(QemuCommands qmp) throws IOException {
      Map<String, Path> named = byNode;
      if (named.isEmpty()) {
        return atFirst.find(qmp).stream().filter(file -> !answers(file)).findFirst();
      }
      for (Map.Entry<String, Path> image : named.entrySet()) {
        // It may have been ejected since.
        if (!answers(image.getValue()) && new BlockGraph(qmp).nodes.contains(image.getKey())) {
          return Optional.of(image.getValue());
        }
      }
      return Optional.empty();
    }

    private void learn(JsonNode nodes) {
      Map<String, Path> files = new HashMap<>();
      for (JsonNode node : nodes) {
        if (node.path("file").asText().startsWith("/")) {
          files.put(node.path("node-name").asText(), RealPath.parse(node.path("file").asText()));
        }
      }
      byNode = files;
    }
  }

  @Override
  public JsonNode call(String command, Map<String, ?> arguments) throws IOException {
    if (describesImages(command)) {
      images.requireAnswers(qmp);
    }
    JsonNode result = qmp.call(command, arguments);
    if (command.equals(NODES)) {
      images.learn(result);
    }
    return result;
  }

  static boolean describesImages(String command) {
    return command.equals(NODES) || command.equals("query-block");
  }

  /** Whether a look at the file ends in time. */
  public static boolean answers(Path file) {
    return look(
            PATIENCE,
            file,
            () -> {
              var _ = Files.isRegularFile(file);
            })
        .join();
  }

  /** A file system may answer a look from its cache while a read would hang, as NFS does. */
  public static boolean answersRead(Path file) {
    return look(
            PATIENCE,
            List.of(file),
            () -> {
              try {
                readPastCache(file);
              } catch (IOException e) {
                LOG.debug("cannot read from {}", file, e); // That too is an answer.
              }
            })
        .join();
  }

  /** To open a character device, such as a tape, could act on it. */
  private static void readPastCache(Path file) throws IOException {
    if (((int) Files.getAttribute(file, "unix:mode") & TYPE_BITS) != CHARACTER_DEVICE) {
      new ProcessBuilder("dd", "if=" + file, "of=/dev/null", "iflag=direct", "bs=4K", "count=1")
          .redirectError(ProcessBuilder.Redirect.DISCARD)
          .start()
          .onExit()
          .join();
    }
  }

  /**
   * One of the images whose read does not end in time, if any. They are read side by side, so that
   * each answer is still fresh when the last has come. While one read hangs, so are all images of
   * that cluster taken to, or a listing would wait for each guest in turn.
   */
  static Optional<RbdImage> findStalled(Collection<RbdImage> images) {
    Map<RbdImage, CompletableFuture<Boolean>> reads = Maps.toMap(images, StorageProbe::read);
    return images.stream().filter(image -> !requireNonNull(reads.get(image)).join()).findFirst();
  }

  private static CompletableFuture<Boolean> read(RbdImage image) {
    if (LOOKS.entrySet().stream()
        .anyMatch(look ->
            look.getKey() instanceof RbdImage other
                && other.login().equals(image.login())
                && !look.getValue().getNow(true))) {
      return CompletableFuture.completedFuture(false);
    }
    return look(
        CEPH_PATIENCE,
        image,
        () -> {
          try {
            image.readFirstBytes();
          } catch (IOException e) {
            LOG.warn("cannot probe {} cause=\"{}\"", image, e.toString());
          }
        });
  }

  /** Its result says whether the read has ended in time. */
  private static CompletableFuture<Boolean> look(Duration patience, Object subject, Runnable read) {
    var look = new CompletableFuture<Boolean>();
    if (LOOKS.putIfAbsent(subject, look) instanceof CompletableFuture<Boolean> earlier) {
      return earlier;
    }
    THREADS.execute(() -> {
      read.run();
      LOOKS.remove(subject, look);
      look.complete(true);
    });
    return look.completeOnTimeout(false, patience.toMillis(), TimeUnit.MILLISECONDS);
  }

  @Override
  public void close() throws IOException {
    qmp.close();
  }

  @Override
  public String toString() {
    return qmp.toString();
  }
}
