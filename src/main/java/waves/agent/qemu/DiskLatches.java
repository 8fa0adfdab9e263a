package waves.agent.qemu;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;

/**
 * Keeps others from changing a guest's disks in its switchover. The destination would know nothing
 * of a snapshot or a new medium, and a block job can crash a QEMU that gives its disks up.
 *
 * <p>A latch is an empty, unused overlay on a disk. QEMU refuses to snapshot, mirror, resize or
 * eject a node that backs another. It refuses any other job once the disk is inactive.
 *
 * @param disks the top node of each
 * @param graph as it was before the latches
 */
public record DiskLatches(QemuCommands qmp, List<String> disks, BlockGraph graph) {
  /** How the names begin of the empty nodes that hold the bitmaps of a last round of disks. */
  public static final String BITMAP_HOLDER = "waves-marks-";

  /** An empty node with which the agent makes QEMU refuse snapshots of the whole guest. */
  public static final String SNAPSHOT_GUARD = "waves-is-copying-its-disks";

  static final String PREFIX = "waves-latch-";
  private static final int CLUSTER_BITS = 9;

  /** QEMU's refusal of a resume names the fence, so the name explains it to the guest's owner. */
  private static final String FENCE = PREFIX + "guest-is-moving";

  /** The other nodes of a diskless guest's fence rest on this one, which sorts after them. */
  private static final String EMPTY = PREFIX + "zeros";

  /**
   * It is for just before the stop.
   *
   * @param image where to put the file that QEMU opens for them
   * @param active true if a migration is to give the disks up, which passes over those beneath an
   *     inactive node. False for {@link #deactivateDisks}, which is refused beneath an active one
   */
  public static DiskLatches close(QemuCommands qmp, Path image, boolean active) throws IOException {
    List<String> disks =
        qmp.call("query-block")
            .valueStream()
            .filter(disk -> disk.has("inserted"))
            .map(disk -> disk.at("/inserted/node-name").asText())
            .distinct()
            .toList();
    var graph = new BlockGraph(qmp);
    add(qmp, image, PREFIX, disks, active);
    if (!active) {
      forbidWrites(qmp, disks.stream().flatMap(graph::backingsOf).distinct().toList());
    }
    return new DiskLatches(qmp, disks, graph);
  }

  /**
   * No overlay keeps a job from a lower image, and QEMU aborts if that job ends once the image has
   * been given up. An unused filter that shares no writes does keep it out.
   */
  private static void forbidWrites(QemuCommands qmp, List<String> images) throws IOException {
    for (int i = 0; i < images.size(); i++) {
      try {
        forbidWrites(qmp, PREFIX + "lower-" + i, images.get(i));
      } catch (QemuCommands.Refusal refusal) {
        // The image has a writer, or this QEMU is older than 10.0. Its job is cancelled later.
      }
    }
  }

  private static void forbidWrites(QemuCommands qmp, String name, String image) throws IOException {
    qmp.call(
        "blockdev-add",
        Map.of(
            "driver",
            "blkdebug",
            "node-name",
            name,
            "read-only",
            true,
            "active",
            false,
            "image",
            image,
            "unshare-child-perms",
            List.of("write", "write-unchanged")));
  }

  /**
   * Makes QEMU refuse {@code cont} until the latches are {@linkplain #open opened}, whatever
   * becomes of the agent. The guest's disks must have been given up.
   *
   * <p>{@code cont} first takes every block node back, and fails if one cannot be taken. So the
   * files of each writable disk get an unused filter that shares no writes.
   */
  public static void fence(QemuCommands qmp) throws IOException {
    var graph = new BlockGraph(qmp);
    List<String> files =
        writableDisks(qmp.call("query-block")).stream()
            .flatMap(disk -> graph.leavesOf(disk).stream())
            .distinct()
            .toList();
    for (int i = 0; i < files.size(); i++) {
      forbidWrites(qmp, FENCE + Integer.toString(i, Character.MAX_RADIX), files.get(i));
    }
    if (files.isEmpty()) {
      // A raw node with a size of its own cannot be active while another may resize its file.
      qmp.call("blockdev-add", Map.of("driver", "null-co", "node-name", EMPTY));
      Disks.add(
          qmp,
          Map.of("driver", "raw", "node-name", FENCE, "file", EMPTY, "size", 0, "active", false));
      qmp.call(
          "blockdev-add",
          Map.of(
              "driver",
              "blkdebug",
              "node-name",
              FENCE + "0",
              "image",
              EMPTY,
              "take-child-perms",
              List.of("write", "resize")));
    }
  }

  /**
   * False for a guest whose disks are all read-only. Once a guest has any disk, QEMU 10.0 may skip
   * the nodes that belong to no disk when it takes them back. A disk that has been given up tells
   * nothing, and was judged before that.
   */
  static boolean canFence(QemuCommands qmp) throws IOException {
    List<List<String>> drives = new BlockGraph(qmp).permissions;
    return drives.isEmpty()
        || drives.stream().anyMatch(drive -> drive.isEmpty() || drive.contains("write"));
  }

  private static List<String> writableDisks(JsonNode drives) {
    return drives
        .valueStream()
        .filter(drive -> drive.has("qdev") && !drive.at("/inserted/ro").asBoolean(true))
        .map(drive -> drive.at("/inserted/node-name").asText())
        .toList();
  }

  /** Latches one disk for a pass of its copy. The latch is removed with the holders of bitmaps. */
  public static void closeForPass(QemuCommands qmp, Path image, int index, String disk)
      throws IOException {
    add(qmp, image, BITMAP_HOLDER + "latch" + index + "-", List.of(disk), true);
  }

  private static void add(
      QemuCommands qmp, Path image, String prefix, List<String> disks, boolean active)
      throws IOException {
    Files.write(image, emptyImage());
    try {
      Files.setPosixFilePermissions(image, PosixFilePermissions.fromString("rw-r--r--"));
      var file = Map.of("driver", "file", "filename", image.toString(), "locking", "off");
      for (int i = 0; i < disks.size(); i++) {
        Disks.add(
            qmp,
            Map.of(
                "driver",
                "qcow2",
                "node-name",
                prefix + i,
                "read-only",
                true,
                "active",
                active,
                "file",
                file,
                "backing",
                disks.get(i)));
      }
    } finally {
      Files.delete(image);
    }
  }

  /**
   * Gives the stopped guest's disks up. QEMU refuses that for a disk on which a job has just put
   * its filter, whereas a migration would give it up under the job. The nodes that already lay
   * above a disk, such as another disk that it backs, go before it.
   *
   * <p>It does give up a lower image under a job that began before the latches. That job skips its
   * writes, and would leave the image with holes, so it is cancelled.
   */
  public void deactivateDisks() throws IOException {
    for (String node : disks.stream().flatMap(graph::downTo).distinct().toList()) {
      try {
        qmp.call("blockdev-set-active", Map.of("node-name", node, "active", false));
      } catch (QemuCommands.Refusal refusal) {
        if (refusal.reason().endsWith("has not been found")) {
          return; // Before 10.0, only the migration gives them up.
        }
        throw refusal;
      }
    }
    List<String> jobs =
        BlockJobs.unfinished(qmp).stream().map(job -> job.path("device").asText()).toList();
    for (String job : jobs) {
      qmp.call("job-cancel", Map.of("id", job));
    }
    if (!jobs.isEmpty()) {
      throw new IOException(
          "the block job %s began as the guest was stopped, and was cancelled"
              .formatted(jobs.getFirst()));
    }
  }

  /** Removes them all, whichever agent has left them. */
  public static void open(QemuCommands qmp) throws IOException {
    for (String node : new TreeSet<>(new BlockGraph(qmp).nodes)) {
      if (isLatch(node)) {
        qmp.call("blockdev-del", Map.of("node-name", node));
      }
    }
  }

  /** Returns the block nodes that are not the agent's own. */
  public static Set<String> otherNodes(QemuCommands qmp) throws IOException {
    var graph = new BlockGraph(qmp);
    Set<String> others = new HashSet<>(graph.nodes);
    for (String node : graph.nodes) {
      if (isLatch(node) || node.startsWith(BITMAP_HOLDER) || node.equals(SNAPSHOT_GUARD)) {
        others.remove(node);
        others.removeAll(graph.filesOf(node).values());
      }
    }
    return others;
  }

  static boolean isLatch(String node) {
    return node.startsWith(PREFIX);
  }

  /** A qcow2 image of version 2 and no size: a header, and then an empty table of refcounts. */
  private static byte[] emptyImage() {
    return ByteBuffer.allocate(2 << CLUSTER_BITS)
        .putInt(0, 0x514649fb)
        .putInt(4, 2)
        .putInt(20, CLUSTER_BITS)
        .putLong(48, 1 << CLUSTER_BITS)
        .putInt(56, 1)
        .array();
  }
}
