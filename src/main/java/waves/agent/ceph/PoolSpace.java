package waves.agent.ceph;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.math.LongMath;
import java.io.IOException;
import java.util.Comparator;
import java.util.stream.Stream;

/**
 * How full a pool is, by the nearest of its limits: the cluster's capacity, the pool's quota of
 * bytes, and its quota of objects. At any of them Ceph holds up every write of the pool's guests.
 */
public record PoolSpace(long sizeBytes, long freeBytes) {
  /** Guests go on writing, and Ceph's figures lag, so copies stop well short of each limit. */
  private static final double SPARE_SHARE = 0.05;

  /** What copies may still take. It is negative once the pool is into its spare share. */
  public long usableBytes() {
    return freeBytes - (long) (SPARE_SHARE * sizeBytes);
  }

  /** Runs {@code ceph} with these arguments. */
  interface Cluster {
    JsonNode ask(String... words) throws IOException;
  }

  /**
   * @param dataPool where new images keep their data, or empty if that is in {@code pool}
   * @param objectBytes the size of a new image's objects
   */
  static PoolSpace read(Cluster cluster, String pool, String dataPool, long objectBytes)
      throws IOException {
    JsonNode usage = cluster.ask("df", "detail");
    PoolSpace own = of(cluster, usage, pool, objectBytes);
    // The pool then holds only the images' headers, which matter only if it has no room at all.
    return dataPool.isEmpty() || own.usableBytes() < 0
        ? own
        : of(cluster, usage, dataPool, objectBytes);
  }

  private static PoolSpace of(Cluster cluster, JsonNode usage, String pool, long objectBytes)
      throws IOException {
    JsonNode stats =
        usage
            .path("pools")
            .valueStream()
            .filter(each -> each.path("name").asText().equals(pool))
            .filter(_ -> usage.at("/stats/total_bytes").asLong() > 0)
            .findAny()
            .orElseThrow(() ->
                new IOException(
                    "`ceph df` gives no figures for the pool %s: check its name, and that a ceph-mgr runs"
                        .formatted(pool)))
            .path("stats");
    long storedBytes = stats.path("stored").asLong();
    long availableBytes = stats.path("max_avail").asLong();
    var capacity = new PoolSpace(storedBytes + availableBytes, availableBytes);
    long quotaBytes = stats.path("quota_bytes").asLong();
    // A quota counts each object up to its last written byte, which can be far more than is stored.
    long countedBytes =
        quotaBytes > 0
            ? cluster
                .ask("osd", "pool", "get-quota", pool)
                .path("current_num_bytes")
                .asLong(storedBytes)
            : 0;
    return Stream.of(
            capacity,
            quota(quotaBytes, countedBytes),
            quota(
                LongMath.saturatedMultiply(stats.path("quota_objects").asLong(), objectBytes),
                stats.path("objects").asLong() * objectBytes))
        .min(Comparator.comparingLong(PoolSpace::usableBytes))
        .orElseThrow();
  }

  /** A quota of 0 is no limit. */
  private static PoolSpace quota(long limitBytes, long usedBytes) {
    long sizeBytes = limitBytes > 0 ? limitBytes : Long.MAX_VALUE;
    return new PoolSpace(sizeBytes, Math.max(0, sizeBytes - usedBytes));
  }
}
