package waves.agent.qemu;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.base.Stopwatch;
import java.io.IOException;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import waves.agent.ceph.RbdImage;

/**
 * Remembers how one guest's QEMU last described its images, so that routine listings need not ask
 * again. To describe an image, QEMU reads from its storage under the global lock, so the guest's
 * CPUs stand still for as long as that storage stalls. The block graph can be read without touching
 * storage, and changes whenever an image is opened or closed.
 *
 * <p>Whenever QEMU must be asked after all, the agent first reads the same storage itself.
 */
public final class ImageDescriptions {
  /** The network drivers that ask their servers in order to describe an image. */
  private static final String ASKS_ITS_SERVER = "rbd|gluster|nfs";

  /** How long the sizes of a guest with such a disk may be out of date in a listing. */
  private static final Duration SIZES_KEPT = Duration.ofMinutes(10);

  /** One listing asks several questions in a row, and a single probe does for them all. */
  private static final Duration PROBE_KEPT = Duration.ofMillis(200);

  /** A stream asks a dozen as it opens, and each probe starts a program for each image. */
  private static final Duration STREAMS_PROBE_KEPT = Duration.ofSeconds(1);

  /** Finds a guest's RBD images, without asking its QEMU to describe them. */
  public interface RbdFinder {
    Collection<RbdImage> find() throws IOException;
  }

  private record Answer(Object graph, JsonNode result, Stopwatch age) {}

  private final StorageProbe.Images files;
  private final RbdFinder rbdImages;
  private final Map<List<Object>, Answer> answers = new ConcurrentHashMap<>();
  private volatile List<JsonNode> nodes = List.of();
  private volatile Stopwatch sinceProbe = Stopwatch.createUnstarted();

  public ImageDescriptions(StorageProbe.Finder files, RbdFinder rbdImages) {
    this.files = new StorageProbe.Images(files);
    this.rbdImages = rbdImages;
  }

  /** Equal for as long as the same QEMU process has the same images open. */
  public static Object graphOf(QemuCommands qmp) throws IOException {
    return List.of(
        qmp.call("query-cpus-fast").path(0).path("thread-id"),
        qmp.call("x-debug-query-block-graph"));
  }

  /** For moves: a monitor that always asks QEMU, unless the storage of a file hangs. */
  public QemuCommands current(QemuCommands qmp) {
    return new StorageProbe(qmp, files);
  }

  /**
   * For streams of disks: a monitor that has a running guest's network disks described only just
   * after the agent has read them itself, and otherwise refuses.
   */
  public QemuCommands probing(QemuCommands qmp) {
    return new Forwarding(qmp) {
      @Override
      public JsonNode call(String command, Map<String, ?> arguments) throws IOException {
        if (StorageProbe.describesImages(command)
            && mayStall()
            && qmp.call("query-status").path("running").asBoolean()) {
          requireStorageAnswers(qmp, STREAMS_PROBE_KEPT);
        }
        return learn(command, qmp.call(command, arguments));
      }
    };
  }

  private JsonNode learn(String command, JsonNode result) {
    if (command.equals(StorageProbe.NODES)) {
      nodes = result.valueStream().toList();
    }
    return result;
  }

  /** A monitor whose descriptions have the right images, but may have old sizes and snapshots. */
  public QemuCommands layout(QemuCommands qmp) {
    return new Remembering(qmp, false);
  }

  /**
   * A monitor whose descriptions are current, or up to ten minutes old for a guest with a network
   * disk that could stall its QEMU.
   */
  public QemuCommands recent(QemuCommands qmp) {
    return new Remembering(qmp, true);
  }

  /** Throws a refusal if the storage of one of the guest's images does not answer now. */
  public void requireStorageAnswers(QemuCommands qmp) throws IOException {
    requireStorageAnswers(qmp, PROBE_KEPT);
  }

  private void requireStorageAnswers(QemuCommands qmp, Duration probeKept) throws IOException {
    if (!sinceProbe.isRunning() || sinceProbe.elapsed().compareTo(probeKept) > 0) {
      for (RbdImage image : rbdImages.find()) {
        if (!StorageProbe.answers(image)) {
          throw new StorageProbe.Stalled(qmp, image);
        }
      }
      sinceProbe = Stopwatch.createStarted();
    }
    files.requireAnswers(qmp);
  }

  /** QEMU's last description of each block node that this has seen. */
  public List<JsonNode> lastNodes() {
    return nodes;
  }

  /** For when a device may have been replaced by another with the same node names. */
  public void forget() {
    answers.clear();
  }

  /** Whether QEMU asks a server to describe one of the images, under its global lock. */
  public boolean mayStall() {
    return nodes.stream().anyMatch(node -> node.path("drv").asText().matches(ASKS_ITS_SERVER));
  }

  private final class Remembering extends Forwarding {
    private final boolean needsSizes;

    Remembering(QemuCommands qmp, boolean needsSizes) {
      super(qmp);
      this.needsSizes = needsSizes;
    }

    @Override
    public JsonNode call(String command, Map<String, ?> arguments) throws IOException {
      if (!StorageProbe.describesImages(command)) {
        return qmp.call(command, arguments);
      }
      List<Object> question = List.of(command, arguments);
      Object graph = graphOf(qmp);
      if (answers.get(question) instanceof Answer last
          && last.graph.equals(graph)
          && (!needsSizes || (mayStall() && last.age.elapsed().compareTo(SIZES_KEPT) < 0))) {
        return last.result;
      }
      requireStorageAnswers(qmp);
      JsonNode result = current(qmp).call(command, arguments);
      answers.put(question, new Answer(graph, result, Stopwatch.createStarted()));
      return learn(command, result);
    }
  }

  private abstract static class Forwarding implements QemuCommands {
    final QemuCommands qmp;

    Forwarding(QemuCommands qmp) {
      this.qmp = qmp;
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
}
