package waves.agent.disk;

import static java.util.stream.Collectors.toSet;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import com.google.common.math.LongMath;
import java.io.IOException;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import waves.agent.qemu.BlockGraph;
import waves.agent.qemu.DiskLatches;
import waves.agent.qemu.ImageDescriptions;
import waves.agent.qemu.QemuCommands;

/**
 * The dirty bitmaps that track a guest's writes for one stream. Every disk has the same ones. None
 * is stored in an image: QEMU crashes if a stored one is exported during a final copy.
 *
 * <p>They change by single commands, since a transaction stops QEMU until no disk has a request. No
 * write slips between two: a bitmap begins to record before it is filled, and before its forerunner
 * ends.
 */
final class Bitmaps implements WriteTracker {
  private static final int LEAST_GRANULARITY_BYTES = 4096;

  /** A bitmap takes at most 32 MiB of QEMU's memory, so that of a disk over 1 TiB is coarser. */
  private static final long MOST_BITS = 1L << 28;

  /** How the name of each disk's {@linkplain #mark mark} begins. */
  private static final String MARK = "waves-seed-disk-";

  private static final String OWN = "waves-(seed|round)-.*";

  private final QemuCommands qmp;
  private final List<Drive> drives;
  private final Set<String> names = new HashSet<>();

  /** The round that is being recorded. */
  private long next = Checkpoint.newId();

  private Bitmaps(QemuCommands qmp, List<Drive> drives) {
    this.qmp = qmp;
    this.drives = drives;
  }

  /** Drops whatever tracking the guest has, and begins anew. */
  static Bitmaps begin(Exports exports, List<Drive> drives) throws IOException {
    removeAllBut(exports.qmp(), Set.of());
    SnapshotGuard.raise(exports.qmp());
    var bitmaps = new Bitmaps(exports.qmp(), drives);
    for (Drive drive : drives) {
      markLastBlock(exports, drive, mark(drives, drive));
    }
    bitmaps.add(name(bitmaps.next), null, false);
    return bitmaps;
  }

  /**
   * The name of the bitmap that ties a block node to one copy, by its place among the disks and its
   * image's path. A checkpoint holds only while each disk has its own.
   *
   * <p>QEMU records nothing when a disk shrinks, so one that has grown again would pass for
   * unchanged. This bitmap has only the bit of the last block, which it loses then.
   */
  private static String mark(List<Drive> drives, Drive drive) {
    return MARK + drives.indexOf(drive) + "-" + Folders.key(drive.disk().getPath());
  }

  private static boolean isMarked(JsonNode node, List<Drive> drives, Drive drive) {
    return find(node, mark(drives, drive))
        .filter(mark -> mark.path("count").asLong() > 0 || drive.trackedBytes() == 0)
        .isPresent();
  }

  private static Optional<JsonNode> find(JsonNode node, String name) {
    return node.path("dirty-bitmaps")
        .valueStream()
        .filter(bitmap -> bitmap.path("name").asText().equals(name))
        .findAny();
  }

  /** Only a write sets a bit, so that is made to an empty node of the same size. */
  private static void markLastBlock(Exports exports, Drive drive, String mark) throws IOException {
    QemuCommands qmp = exports.qmp();
    String empty = DiskLatches.BITMAP_HOLDER + "end";
    qmp.call(
        "blockdev-add",
        Map.of("driver", "null-co", "node-name", empty, "size", drive.trackedBytes()));
    // A merge between unlike bitmaps touches only the memory of the bits that are set.
    change(
        qmp,
        "add",
        Map.of("node", empty, "name", mark, "granularity", granularityBytes(drive) / 2));
    if (drive.trackedBytes() > 0) {
      exports.writeLastByte(empty, drive);
    }
    copy(qmp, mark, drive, empty, drive.tracked());
    qmp.call("blockdev-del", Map.of("node-name", empty));
  }

  private static long granularityBytes(Drive drive) {
    return LongMath.ceilingPowerOfTwo(
        Math.max(LEAST_GRANULARITY_BYTES, drive.sizeBytes() / MOST_BITS));
  }

  /** Goes on from a checkpoint. The next round has all that was written since. */
  static Bitmaps resume(QemuCommands qmp, List<Drive> drives, Checkpoint from) throws IOException {
    var bitmaps = new Bitmaps(qmp, drives);
    SnapshotGuard.raise(qmp); // An agent of an earlier release may have begun the seed.
    bitmaps.names.addAll(namesOf(from));
    removeAllBut(
        qmp,
        Sets.union(
            bitmaps.names, drives.stream().map(drive -> mark(drives, drive)).collect(toSet())));
    bitmaps.add(name(bitmaps.next), from.name(), false);
    for (Drive drive : drives) { // A last block that was cut only in part has kept its bit.
      change(
          qmp,
          "merge",
          Map.of(
              "node",
              drive.tracked(),
              "target",
              name(bitmaps.next),
              "bitmaps",
              List.of(mark(drives, drive))));
    }
    return bitmaps;
  }

  /** A transfer's checkpoints that every disk still tracks, each with the bytes written since. */
  static Map<Checkpoint, Long> checkpoints(QemuCommands qmp, List<Drive> drives, long transfer)
      throws IOException {
    Map<String, JsonNode> nodes = Drive.nodes(qmp);
    ListMultimap<String, JsonNode> byName = ArrayListMultimap.create();
    for (Drive drive : drives) {
      if (!(nodes.get(drive.tracked()) instanceof JsonNode node)
          || !isMarked(node, drives, drive)) {
        return Map.of();
      }
      node.path("dirty-bitmaps").forEach(each -> byName.put(each.path("name").asText(), each));
    }
    Map<Checkpoint, Long> found = new HashMap<>();
    for (String name : byName.keySet()) {
      List<JsonNode> bitmaps = byName.get(name);
      if (Checkpoint.parse(name).orElse(null) instanceof Checkpoint point
          && point.transfer() == transfer
          && bitmaps.stream().allMatch(each -> each.path("recording").asBoolean())
          && namesOf(point).stream().allMatch(own -> byName.get(own).size() == drives.size())) {
        found.put(point, bitmaps.stream().mapToLong(each -> each.path("count").asLong()).sum());
      }
    }
    return found;
  }

  /** A later transfer of the guest has dropped this one's tracking already, and keeps its own. */
  static void removeAllOf(QemuCommands qmp, long transfer) throws IOException {
    if (Drive.nodes(qmp).values().stream()
        .flatMap(node -> node.path("dirty-bitmaps").findValuesAsText("name").stream())
        .flatMap(name -> Checkpoint.parse(name).stream())
        .noneMatch(point -> point.transfer() > transfer)) {
      removeAllBut(qmp, Set.of());
      SnapshotGuard.lower(qmp);
    }
  }

  /** It looks at every node, since a snapshot leaves bitmaps behind on the old image. */
  private static void removeAllBut(QemuCommands qmp, Set<String> kept) throws IOException {
    removeAllBut(qmp, kept, Drive.nodes(qmp));
  }

  /**
   * An image with snapshots is not copied. QEMU would refuse to revert it while it has a bitmap,
   * but only once it had reverted the disks before it. The {@link SnapshotGuard} does not stop a
   * snapshot of named nodes, as libvirt takes.
   */
  static void removeFromSnapshotted(QemuCommands qmp) throws IOException {
    removeAllBut(
        qmp,
        Set.of(),
        Maps.filterValues(Drive.nodes(qmp), node -> node.path("image").has("snapshots")));
    if (Drive.nodes(qmp).values().stream()
        .flatMap(node -> node.path("dirty-bitmaps").findValuesAsText("name").stream())
        .noneMatch(name -> name.matches(OWN))) {
      SnapshotGuard.lower(qmp);
    }
  }

  /**
   * Agents of an earlier release tracked a qcow2 image on the node of its file, where a bitmap can
   * make QEMU abort. Their seeds are checked by hashes instead.
   */
  static void removeFromQcow2Files(ImageDescriptions images, QemuCommands qmp) throws IOException {
    Map<String, JsonNode> nodes = Drive.nodes(images.layout(qmp));
    var graph = new BlockGraph(qmp);
    Set<String> files = new HashSet<>();
    for (var image : nodes.entrySet()) {
      if (image.getValue().path("drv").asText().equals("qcow2")
          && graph.child(image.getKey(), "file") instanceof String file
          && nodes.get(file) instanceof JsonNode node
          && node.findValuesAsText("name").stream().anyMatch(name -> name.matches(OWN))) {
        files.add(file);
      }
    }
    if (!files.isEmpty()) {
      images.forget();
      removeAllBut(qmp, Set.of(), Maps.filterKeys(Drive.nodes(qmp), files::contains));
    }
  }

  private static void removeAllBut(QemuCommands qmp, Set<String> kept, Map<String, JsonNode> nodes)
      throws IOException {
    for (var node : nodes.entrySet()) {
      for (String name : node.getValue().path("dirty-bitmaps").findValuesAsText("name")) {
        if (name.matches(OWN) && !kept.contains(name)) {
          change(qmp, "remove", Map.of("node", node.getKey(), "name", name));
        }
      }
    }
  }

  static void copy(QemuCommands qmp, String name, Drive drive, String from, String to)
      throws IOException {
    addEmpty(qmp, name, drive, to);
    change(
        qmp,
        "merge",
        Map.of("node", to, "target", name, "bitmaps", List.of(Map.of("node", from, "name", name))));
  }

  private static void addEmpty(QemuCommands qmp, String name, Drive drive, String node)
      throws IOException {
    change(
        qmp,
        "add",
        Map.of(
            "node", node, "name", name, "granularity", granularityBytes(drive), "disabled", true));
  }

  static String name(long round) {
    return "waves-round-" + round;
  }

  private static List<String> namesOf(Checkpoint point) {
    return point.round() == Checkpoint.ALL || point.position() == Checkpoint.DONE
        ? List.of(point.name())
        : List.of(point.name(), name(point.round()));
  }

  @Override
  public long rotate() throws IOException {
    long ended = next;
    long following = Checkpoint.newId();
    add(name(following), null, true);
    next = following;
    return ended;
  }

  @Override
  public void putOff(long round, Drive drive) throws IOException {
    change(
        qmp,
        "merge",
        Map.of("node", drive.tracked(), "target", name(next), "bitmaps", List.of(name(round))));
  }

  @Override
  public void add(Checkpoint point) throws IOException {
    add(point.name(), name(next), false);
  }

  private void add(String name, @Nullable String copied, boolean endsRound) throws IOException {
    for (Drive drive : drives) {
      String node = drive.tracked();
      change(
          qmp, "add", Map.of("node", node, "name", name, "granularity", granularityBytes(drive)));
      if (copied != null) {
        change(qmp, "merge", Map.of("node", node, "target", name, "bitmaps", List.of(copied)));
      }
      if (endsRound) {
        change(qmp, "disable", Map.of("node", node, "name", name(next)));
      }
    }
    names.add(name);
  }

  @Override
  public void keepOnly(List<Checkpoint> points) throws IOException {
    Set<String> spent = new HashSet<>(names);
    spent.remove(name(next));
    points.forEach(point -> namesOf(point).forEach(spent::remove));
    for (Drive drive : drives) {
      for (String name : spent) {
        change(qmp, "remove", Map.of("node", drive.tracked(), "name", name));
      }
    }
    names.removeAll(spent);
  }

  private static void change(QemuCommands qmp, String verb, Map<String, ?> arguments)
      throws IOException {
    qmp.call("block-dirty-bitmap-" + verb, arguments);
  }

  /**
   * What the next round has so far. It throws if a disk has been resized or given another image,
   * whose writes these bitmaps would miss.
   */
  @Override
  public long dirtyBytes() throws IOException {
    Map<String, JsonNode> nodes = new HashMap<>();
    for (JsonNode top : qmp.call("query-block").findValues("inserted")) {
      nodes.put(top.path("node-name").asText(), top);
    }
    long bytes = 0;
    for (Drive drive : drives) {
      JsonNode top = nodes.get(drive.top());
      Map<String, JsonNode> all = drive.tracked().equals(drive.top()) ? nodes : Drive.nodes(qmp);
      JsonNode image = all.get(drive.node());
      JsonNode node = all.get(drive.tracked());
      if (top == null
          || image == null
          || node == null
          || !drive.isStill(top, image)
          || !isMarked(node, drives, drive)) {
        throw drive.changed();
      }
      bytes +=
          find(node, name(next))
              .orElseThrow(() -> new IOException("its writes are no longer tracked"))
              .path("count")
              .asLong();
    }
    return bytes;
  }
}
