package waves.agent.disk;

import com.google.common.base.Ticker;
import com.google.common.cache.CacheBuilder;
import com.google.common.collect.ConcurrentHashMultiset;
import com.google.common.collect.Maps;
import com.google.common.collect.Multiset;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import waves.agent.ceph.PoolSpace;
import waves.agent.ceph.RbdPool;
import waves.agent.ceph.TrashEntry;
import waves.agent.disk.ServedImages.Survey;
import waves.agent.disk.ServedImages.User;

/**
 * What listings say of an RBD pool. Each question to Ceph starts a program, and may wait for a
 * cluster that has stalled, so listings get the last answers.
 */
final class PoolWatch {
  private static final Duration RECENT = Duration.ofSeconds(10);

  private static final Duration OBSTACLE_KEPT = Duration.ofSeconds(3);

  /** Longer than between two routine listings. */
  private static final Duration LISTED_FOR = Duration.ofSeconds(45);

  /**
   * Every host asks about every pool and about each of its seeds, for days while those are idle.
   */
  private static final Duration IDLE_KEPT = Duration.ofMinutes(1);

  /** A host may have hundreds of disks, and their sizes only steer the plan. */
  private static final Duration SURVEY_KEPT = Duration.ofMinutes(5);

  /**
   * A listing waits this long for a disk's first survey. Until that has ended, it counts as full.
   */
  private static final Duration PATIENCE = Duration.ofMillis(300);

  private static final String UUID = "\\p{XDigit}{8}(-\\p{XDigit}{4}){3}-\\p{XDigit}{12}";

  /**
   * The images that the agent's own read-only servers have open. Each of those is a watcher too.
   */
  final Multiset<String> readers = ConcurrentHashMultiset.create();

  private record Use(String image, User user) {}

  private record DatedSpace(PoolSpace space, long askedAtNs) {}

  final PoolRoom room = new PoolRoom(this::recentFigures, Ticker.systemTicker());

  /** The obstacle that each disk was last listed with, which is empty for most. */
  private final Map<Use, String> listed =
      CacheBuilder.newBuilder().expireAfterWrite(LISTED_FOR).<Use, String>build().asMap();

  private final RbdPool pool;
  private final Remembered<String, DatedSpace> space;
  private final Remembered<String, Map<String, String>> trash;
  private final Remembered<String, Optional<TrashEntry>> trashEntries;
  private final Remembered<String, Long> dataBytes;
  private final Remembered<Use, String> obstacles;
  private final Remembered<String, Optional<RbdPool.Info>> headers;
  private final Remembered<String, List<String>> watchers;
  private final Remembered<String, String> parents;
  private final Remembered<String, Boolean> snapshots;
  private final Remembered<String, Boolean> mayWrite;

  PoolWatch(RbdPool pool) {
    this.pool = pool;
    space =
        new Remembered<>(_ -> {
          long askedAtNs = System.nanoTime();
          return new DatedSpace(pool.space(), askedAtNs);
        });
    trash = new Remembered<>(_ -> pool.trash());
    trashEntries = new Remembered<>(pool::trashEntry);
    dataBytes = new Remembered<>(pool::dataBytes);
    obstacles = new Remembered<>(this::obstacle);
    headers = new Remembered<>(pool::info);
    watchers = new Remembered<>(pool::watchers);
    parents = new Remembered<>(image -> pool.info(image).map(RbdPool.Info::parent).orElse(""));
    snapshots = new Remembered<>(pool::hasSnapshot);
    mayWrite = new Remembered<>(_ -> pool.mayWrite());
  }

  PoolSpace space() throws IOException {
    Duration kept = space.get("", IDLE_KEPT).isCompletedExceptionally() ? RECENT : IDLE_KEPT;
    return Workers.await(space.get("", kept)).space;
  }

  /** It asks now, and is true only if the cluster says so. */
  boolean isFull() {
    try {
      return space.renew("").space.freeBytes() == 0;
    } catch (IOException noFigures) {
      return false;
    }
  }

  /** For while copies fill the pool. */
  PoolRoom.Figures recentFigures() throws IOException {
    DatedSpace last = Workers.await(space.get("", RECENT));
    return new PoolRoom.Figures(last.space.usableBytes(), last.askedAtNs);
  }

  /** One question tells which images are there at all, so each entry is read only now and then. */
  Optional<TrashEntry> trashEntry(String id) throws IOException {
    if (Workers.await(trash.get("", RECENT)).containsKey(id)) {
      boolean isKnown = trashEntries.peek(id).filter(Optional::isPresent).isPresent();
      return Workers.await(trashEntries.get(id, isKnown ? IDLE_KEPT : RECENT));
    }
    trashEntries.forget(id);
    return Optional.empty();
  }

  Optional<RbdPool.Info> info(String image) throws IOException {
    return Workers.await(headers.get(image, IDLE_KEPT));
  }

  List<String> watchers(String image) throws IOException {
    return Workers.await(watchers.get(image, IDLE_KEPT));
  }

  /** False only if the cluster has said so. */
  boolean mayWrite() {
    return mayWrite.getOr("", IDLE_KEPT, PATIENCE, true);
  }

  /** Empty until it is known. */
  String parent(String image) {
    return parents.getOr(image, SURVEY_KEPT, PATIENCE, "");
  }

  /** True only if the cluster has said so. */
  boolean lacksSnapshot(String snapshot) {
    return !snapshots.getOr(snapshot, IDLE_KEPT, PATIENCE, true);
  }

  /** An obstacle is soon looked at again. */
  Survey survey(String image, User user) {
    var use = new Use(image, user);
    var bytes = dataBytes.get(image, SURVEY_KEPT);
    String obstacle = obstacles.getOr(use, SURVEY_KEPT, PATIENCE, "");
    if (!obstacle.isEmpty() || bytes.isCompletedExceptionally()) {
      var _ = obstacles.get(use, RECENT);
      var _ = dataBytes.get(image, bytes.isCompletedExceptionally() ? RECENT : SURVEY_KEPT);
    }
    listed.put(use, obstacle);
    return new Survey(dataBytes.getOr(image, SURVEY_KEPT, PATIENCE, Long.MAX_VALUE), obstacle);
  }

  /**
   * Whether an obstacle has come or gone since it was listed. It does not wait. It also asks about
   * the obstacle that has gone unchecked for longest, so an operator who removes one is soon heard,
   * and a host with hundreds starts only one more program.
   */
  boolean hasNews() {
    Maps.filterValues(listed, obstacle -> !obstacle.isEmpty()).keySet().stream()
        .map(use -> Map.entry(use, obstacles.ageOf(use)))
        .max(Map.Entry.comparingByValue())
        .ifPresent(oldest -> {
          var _ = obstacles.get(oldest.getKey(), OBSTACLE_KEPT);
        });
    return listed.entrySet().stream()
        .anyMatch(each ->
            obstacles.peek(each.getKey()).filter(now -> !now.equals(each.getValue())).isPresent());
  }

  String obstacleNow(String image, User user) throws IOException {
    return obstacles.renew(new Use(image, user));
  }

  private String obstacle(Use use) throws IOException {
    String image = use.image;
    if (image.matches("volume-" + UUID)) {
      return "it is a Cinder volume, whose address Cinder keeps. Move it with `openstack volume"
          + " migrate`";
    } else if (image.matches(UUID + "_disk.*")) {
      return "it is a Nova instance's RBD disk, and those move only between hosts that share their"
          + " pool";
    }
    Optional<RbdPool.Info> found = pool.info(image);
    if (found.filter(header -> header.snapshots() > 0).isPresent()) {
      return "its RBD snapshots would be left behind; it can move after `rbd snap purge`";
    } else if (found.isPresent() && pool.hasPersistentCache(found.get())) {
      return "a host's persistent write-back cache may hold writes that Ceph lacks; it can move"
          + " once its guest has been shut down cleanly, or runs without"
          + " `rbd_persistent_cache_mode`";
    }
    int own = readers.count(image);
    List<String> clients = pool.watchers(image);
    return clients.size() > (use.user == User.NOBODY ? 0 : 1) + Math.max(own, readers.count(image))
        ? "another client has it open too, and may write it. `rbd status` lists "
            + String.join(" and ", clients)
            + "; it can move once the others have closed it"
        : "";
  }

  void changed(String... images) {
    for (String image : images) {
      headers.forget(image);
      watchers.forget(image);
    }
  }

  void trashChanged(String id) throws IOException {
    trashEntries.forget(id);
    var _ = trash.renew("");
  }
}
