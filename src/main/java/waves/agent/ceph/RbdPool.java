package waves.agent.ceph;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.MappingIterator;
import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import com.google.common.collect.TreeRangeSet;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDateTime;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Collectors;
import waves.site.Json;

/**
 * Asks about one pool's images, and changes them, through Ceph's own {@code rbd} and {@code ceph}.
 */
public record RbdPool(PoolSettings settings, Keys keys) {
  private static final Duration LIMIT = Duration.ofSeconds(30);

  /** For commands that visit each object of an image. */
  private static final Duration LONG_LIMIT = Duration.ofMinutes(30);

  /**
   * {@code rbd trash purge} leaves an image until it expires, and only an operator deletes ours.
   */
  private static final String NEVER = "2100-01-01 00:00:00";

  private static final DateTimeFormatter CTIME =
      DateTimeFormatter.ofPattern("EEE MMM ppd HH:mm:ss yyyy", Locale.US);

  /** Finds the key, in base64, that a libvirt secret has. It is empty if the secret is private. */
  public interface Keys {
    String of(String secret) throws IOException;
  }

  /**
   * An image's header.
   *
   * @param id it stays the same through renames and in the trash
   * @param modified when it was written. Clients renew this at most once a minute
   * @param parent the snapshot that it is a clone of, as {@code POOL/IMAGE@SNAPSHOT}, or empty
   */
  public record Info(
      String id,
      long sizeBytes,
      int snapshots,
      Instant modified,
      String parent,
      boolean hasObjectMap) {}

  /** {@code freeBytes} allows for replication, the cluster's full ratio and the pool's quota. */
  public record Space(long sizeBytes, long freeBytes) {}

  public CephLogin login() throws IOException {
    String key = settings.secret().isEmpty() ? "" : keys.of(settings.secret());
    return new CephLogin(settings.monitors(), settings.config(), settings.user(), key);
  }

  /** Empty only if the cluster has answered that there is no such image. */
  public Optional<Info> info(String image) throws IOException {
    if (!(askAbout("info", image).orElse(null) instanceof JsonNode header)) {
      return Optional.empty();
    }
    JsonNode parent = header.path("parent");
    String namespace = parent.path("pool_namespace").asText();
    return Optional.of(
        new Info(
            header.path("id").asText(),
            header.path("size").asLong(),
            header.path("snapshot_count").asInt(),
            header.has("modify_timestamp")
                ? LocalDateTime.parse(header.path("modify_timestamp").asText(), CTIME)
                    .toInstant(ZoneOffset.UTC)
                : Instant.EPOCH,
            parent.isObject()
                ? "%s/%s@%s"
                    .formatted(
                        parent.path("pool").asText() + (namespace.isEmpty() ? "" : "/" + namespace),
                        parent.path("image").asText(),
                        parent.path("snapshot").asText())
                : "",
            header
                .path("features")
                .valueStream()
                .anyMatch(each -> each.asText().equals("object-map"))));
  }

  /**
   * The addresses of the clients that have the image open for writing. One that was killed counts
   * for 30 s more.
   */
  public List<String> watchers(String image) throws IOException {
    return askAbout("status", image)
        .map(status -> status.path("watchers").findValuesAsText("address"))
        .orElse(List.of());
  }

  /** The offsets in the objects that hold the image's data, or that it reads from a parent. */
  public RangeSet<Long> data(String image) throws IOException {
    RangeSet<Long> data = TreeRangeSet.create();
    byte[] listed = run(LONG_LIMIT, "diff --whole-object --format=json", spec(image));
    try (MappingIterator<JsonNode> extents =
        Json.MAPPER.readerFor(JsonNode.class).readValues(listed)) {
      while (extents.hasNextValue()) {
        JsonNode extent = extents.nextValue();
        long offset = extent.required("offset").asLong();
        if (extent.required("exists").asBoolean()) {
          data.add(Range.closedOpen(offset, offset + extent.required("length").asLong()));
        }
      }
    }
    return data;
  }

  public long dataBytes(String image) throws IOException {
    return data(image).asRanges().stream()
        .mapToLong(range -> range.upperEndpoint() - range.lowerEndpoint())
        .sum();
  }

  /**
   * When the map of an image's objects was last changed, as text. Every client locks that map
   * before its first write and unlocks it after its last, and either renews this time.
   */
  public String objectMapStamp(Info image) throws IOException {
    return rados("stat2", "rbd_object_map." + image.id());
  }

  @CanIgnoreReturnValue
  private String rados(String command, String object) throws IOException {
    String[] names = (settings.pool() + "/").split("/", -1);
    List<String> words = List.of("--pool=" + names[0], "--namespace", names[1], command, object);
    return new String(login().run("rados", words, LIMIT), StandardCharsets.UTF_8).strip();
  }

  /** Whether the cluster has this snapshot, which is named as {@code POOL/IMAGE@SNAPSHOT}. */
  public boolean hasSnapshot(String snapshot) throws IOException {
    try {
      run(LIMIT, "info", snapshot);
      return true;
    } catch (CephLogin.Failure failure) {
      if (failure.says("(2) ")) {
        return false;
      }
      throw failure;
    }
  }

  /**
   * It tries to remove an object that does not exist, which Ceph refuses first for want of rights.
   */
  public boolean mayWrite() throws IOException {
    try {
      rados("rm", "waves-no-such-object");
      return true;
    } catch (CephLogin.Failure failure) {
      if (failure.says("(1) ") || failure.says("(2) ")) {
        return failure.says("(2) ");
      }
      throw failure;
    }
  }

  public Space space() throws IOException {
    String name = settings.pool().replaceFirst("/.*", "");
    JsonNode all =
        Json.MAPPER.readTree(login().run("ceph", List.of("--format=json", "df", "detail"), LIMIT));
    for (JsonNode pool : all.path("pools")) {
      if (pool.path("name").asText().equals(name) && all.at("/stats/total_bytes").asLong() > 0) {
        long usedBytes = pool.at("/stats/stored").asLong();
        long quotaBytes = pool.at("/stats/quota_bytes").asLong();
        long sizeBytes = usedBytes + pool.at("/stats/max_avail").asLong();
        sizeBytes = quotaBytes > 0 ? Math.min(quotaBytes, sizeBytes) : sizeBytes;
        return new Space(sizeBytes, Math.max(0, sizeBytes - usedBytes));
      }
    }
    throw new IOException(
        "`ceph df` gives no figures for the pool %s: check its name, and that a ceph-mgr runs"
            .formatted(name));
  }

  /** By their ids, the names that the images in the pool's trash had. */
  public Map<String, String> trash() throws IOException {
    return ask(LIMIT, "trash ls", settings.pool())
        .valueStream()
        .collect(
            Collectors.toMap(
                entry -> entry.path("id").asText(), entry -> entry.path("name").asText()));
  }

  /** Like {@link #clone} and {@link #rename}, it never replaces an image. */
  public void create(String image, long sizeBytes) throws IOException {
    run(LIMIT, "create --size=" + sizeBytes + "B", spec(image));
  }

  public void clone(String parent, String image, long sizeBytes) throws IOException {
    run(LIMIT, "clone", parent, spec(image));
    if (info(image).filter(made -> made.sizeBytes != sizeBytes).isPresent()) {
      run(LONG_LIMIT, "resize --no-progress --allow-shrink --size=" + sizeBytes + "B", spec(image));
    }
  }

  public void rename(String image, String to) throws IOException {
    run(LIMIT, "rename", spec(image), spec(to));
  }

  /**
   * Removes the locks of an image that has no watcher. Ceph also blocklists each holder, so that a
   * write which it had sent can no longer land.
   */
  public void breakLocks(String image) throws IOException {
    for (JsonNode lock : ask(LIMIT, "lock ls", spec(image))) {
      run(LIMIT, "lock rm", spec(image), lock.path("id").asText(), lock.path("locker").asText());
    }
  }

  /** Ceph refuses this for an image that has a watcher or a snapshot. */
  public void remove(String image) throws IOException {
    run(LONG_LIMIT, "rm --no-progress", spec(image));
  }

  public void moveToTrash(String image) throws IOException {
    login().run("rbd", List.of("trash", "mv", "--expires-at=" + NEVER, "--", spec(image)), LIMIT);
  }

  /** Ceph refuses this for an image that has a watcher or a snapshot. */
  public void removeFromTrash(String id) throws IOException {
    run(LONG_LIMIT, "trash rm --no-progress --force", spec(id));
  }

  private String spec(String image) {
    return settings.pool() + "/" + image;
  }

  private Optional<JsonNode> askAbout(String command, String image) throws IOException {
    try {
      return Optional.of(ask(LIMIT, command, spec(image)));
    } catch (CephLogin.Failure failure) {
      // A missing pool or keyring gives the same exit status.
      if (failure.says("error opening image %s: (2) ".formatted(image))) {
        return Optional.empty();
      }
      throw failure;
    }
  }

  private JsonNode ask(Duration limit, String command, String subject) throws IOException {
    return Json.MAPPER.readTree(run(limit, command + " --format=json", subject));
  }

  @CanIgnoreReturnValue
  private byte[] run(Duration limit, String command, String... names) throws IOException {
    List<String> words = new ArrayList<>(List.of((command + " --").split(" ", -1)));
    words.addAll(List.of(names));
    return login().run("rbd", words, limit);
  }
}
