package waves.agent.qemu;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.base.Stopwatch;
import java.io.IOException;
import java.time.Duration;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Predicate;
import waves.agent.ceph.RbdImage;

/**
 * Remembers how one guest's QEMU last described its images, so that routine listings need not ask
 * again. To describe an image, QEMU reads from its storage under the global lock, so the guest's
 * CPUs stand still for as long as that storage stalls. The block graph can be read without touching
 * storage, and changes whenever an image is opened or closed.
 *
 * <p>Whenever QEMU must be asked after all, the agent first reads the same storage itself. A stall
 * can still begin between the two reads, so a guest with a network disk is described as seldom as
 * will do. See journal/bugs/guest-freezes-as-its-migration-begins.md.
 */
public final class ImageDescriptions {
  /** The network drivers that ask their servers in order to describe an image. */
  private static final String ASKS_ITS_SERVER = "rbd|gluster|nfs";

  /** How long the sizes of a guest with such a disk may be out of date in a listing. */
  private static final Duration SIZES_KEPT = Duration.ofMinutes(10);

  /** A move or a stream asks a dozen questions as it opens, and one description does for them. */
  private static final Duration OPENING = Duration.ofSeconds(5);

  /** A probe does only for a question that follows at once. */
  private static final Duration PROBE_KEPT = Duration.ofMillis(50);

  private static final Question DEVICES = new Question("query-block", Map.of());
  private static final Question NODES = new Question(StorageProbe.NODES, Map.of("flat", true));

  /** Finds a guest's RBD images, without asking its QEMU to describe them. */
  public interface RbdFinder {
    Collection<RbdImage> find() throws IOException;
  }

  private record Question(String command, Map<String, ?> arguments) {}

  /** How often the descriptions have been {@linkplain #outdate outdated}, and a bitmap changed. */
  private record Changes(long all, long ofBitmaps) {}

  /** {@code changes} are those that had been made before it was asked for. */
  private record Answer(Object graph, Changes changes, JsonNode result, Stopwatch age) {
    boolean isYoungerThan(Duration limit) {
      return age.elapsed().compareTo(limit) < 0;
    }
  }

  private final StorageProbe.Images files;
  private final RbdFinder rbdImages;
  private final Map<Question, Answer> answers = new ConcurrentHashMap<>();
  private final AtomicLong outdatings = new AtomicLong();
  private final AtomicLong bitmapChanges = new AtomicLong();
  private volatile List<JsonNode> nodes = List.of();
  private volatile Stopwatch sinceProbe = Stopwatch.createUnstarted();

  public ImageDescriptions(StorageProbe.Finder files, RbdFinder rbdImages) {
    this.files = new StorageProbe.Images(files);
    this.rbdImages = rbdImages;
  }

  /**
   * Equal for as long as the same QEMU process has the same images open. It leaves out the exports
   * and the empty nodes that come and go with each round of a copy.
   */
  public static Object graphOf(QemuCommands qmp) throws IOException {
    JsonNode graph = qmp.call("x-debug-query-block-graph");
    Map<JsonNode, String> names = new HashMap<>();
    for (JsonNode node : graph.path("nodes")) {
      String name = node.path("name").asText();
      if (!name.isEmpty()
          && !name.startsWith(DiskLatches.BITMAP_HOLDER)
          && !name.equals(DiskLatches.SNAPSHOT_GUARD)) {
        names.put(node.path("id"), node.path("type").asText() + " " + name);
      }
    }
    Set<Object> parts = new HashSet<>(names.values());
    for (JsonNode edge : graph.path("edges")) {
      if (names.get(edge.path("parent")) instanceof String parent
          && names.get(edge.path("child")) instanceof String child) {
        parts.add(List.of(parent, edge.path("name"), child, edge.path("perm")));
      }
    }
    return List.of(qmp.call("query-cpus-fast").path(0).path("thread-id"), parts);
  }

  /**
   * A monitor that always asks QEMU, unless the guest runs and has a network disk. That guest is
   * described only just after the agent has read its disks, and the description stands for a few
   * seconds, unless the graph changes.
   */
  public QemuCommands guarded(QemuCommands qmp) {
    return new Guarded(unguarded(qmp), false);
  }

  /** For moves: as {@link #guarded}, and it refuses while the storage of a file hangs. */
  public QemuCommands current(QemuCommands qmp) {
    return new Guarded(new StorageProbe(unguarded(qmp), files), false);
  }

  /**
   * For streams of disks: as {@link #guarded}, but no description outlasts a change of a bitmap.
   */
  public QemuCommands probing(QemuCommands qmp) {
    return new Guarded(unguarded(qmp), true);
  }

  private static QemuCommands unguarded(QemuCommands qmp) {
    return qmp instanceof Guarded guarded ? guarded.qmp : qmp;
  }

  /**
   * For the steps of a move that need only the images' names and formats. It costs a guest with
   * only local disks nothing.
   */
  public QemuCommands sparing(QemuCommands qmp) {
    return mayStall() ? layout(qmp) : qmp;
  }

  /** The next description for a move or a stream will be a new one. */
  public void outdate() {
    outdatings.incrementAndGet();
  }

  /** libvirt has just had QEMU describe the images, which does as a probe for a new description. */
  public void describedByLibvirt() {
    outdate();
    sinceProbe = Stopwatch.createStarted();
  }

  /** Returns the remembered answer if that will do, and otherwise asks QEMU behind a probe. */
  private JsonNode answer(QemuCommands qmp, Question question, Predicate<Answer> willDo)
      throws IOException {
    Object graph = graphOf(qmp);
    if (answers.get(question) instanceof Answer last
        && last.graph.equals(graph)
        && willDo.test(last)) {
      return last.result;
    }
    requireStorageAnswers(qmp);
    JsonNode result = ask(qmp, question, graph);
    if (mayStall()) {
      try {
        var _ = ask(qmp, question.equals(NODES) ? DEVICES : NODES, graph);
      } catch (QemuCommands.Refusal e) {
        // The other description mostly follows. Whoever does need it will hear this refusal.
      }
    }
    return result;
  }

  private JsonNode ask(QemuCommands qmp, Question question, Object graph) throws IOException {
    Changes changesBefore = changes();
    JsonNode result = qmp.call(question.command, question.arguments);
    answers.put(question, new Answer(graph, changesBefore, result, Stopwatch.createStarted()));
    return learn(question.command, result);
  }

  private Changes changes() {
    return new Changes(outdatings.get(), bitmapChanges.get());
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
    if (stalledRbdImage().orElse(null) instanceof RbdImage image) {
      throw new StorageProbe.Stalled(qmp, image);
    }
    files.requireAnswers(qmp);
  }

  /** One of the guest's RBD images that does not answer a read now, if any. */
  public Optional<RbdImage> stalledRbdImage() throws IOException {
    if (sinceProbe.isRunning() && sinceProbe.elapsed().compareTo(PROBE_KEPT) <= 0) {
      return Optional.empty();
    }
    Optional<RbdImage> stalled = StorageProbe.findStalled(rbdImages.find());
    sinceProbe = stalled.isEmpty() ? Stopwatch.createStarted() : Stopwatch.createUnstarted();
    return stalled;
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
      return answer(
          new StorageProbe(unguarded(qmp), files),
          new Question(command, arguments),
          last -> !needsSizes || (mayStall() && last.isYoungerThan(SIZES_KEPT)));
    }
  }

  private final class Guarded extends Forwarding {
    private final boolean needsBitmaps;

    Guarded(QemuCommands qmp, boolean needsBitmaps) {
      super(qmp);
      this.needsBitmaps = needsBitmaps;
    }

    @Override
    public JsonNode call(String command, Map<String, ?> arguments) throws IOException {
      if (StorageProbe.describesImages(command)
          && mayStall()
          && qmp.call("query-status").path("running").asBoolean()) {
        return answer(qmp, new Question(command, arguments), this::willDo);
      }
      try {
        return learn(command, qmp.call(command, arguments));
      } finally {
        if (command.startsWith("block-dirty-bitmap-")) {
          bitmapChanges.incrementAndGet();
        } else if (command.equals("block-set-write-threshold")) {
          outdate();
        }
      }
    }

    private boolean willDo(Answer last) {
      Changes now = changes();
      return last.isYoungerThan(OPENING)
          && (needsBitmaps ? last.changes.equals(now) : last.changes.all == now.all);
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
