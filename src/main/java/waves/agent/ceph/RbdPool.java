package waves.agent.ceph;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.MappingIterator;
import com.google.common.collect.Lists;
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
  static final Duration LIMIT = Duration.ofSeconds(30);

  /** For commands that visit each object of an image. */
  private static final Duration LONG_LIMIT = Duration.ofMinutes(30);

  /** With an image's id, this names the group that keeps Ceph from removing that image. */
  private static final String GROUP = "waves-set-aside-";

  /** The object that lists the trash. */
  private static final String TRASH = "rbd_trash";

  private static final int EPERM = 1;
  private static final int ENOENT = 2;
  private static final int EEXIST = 17;

  private static final DateTimeFormatter EXPIRY =
      DateTimeFormatter.ofPattern("yyyy-MM-dd HH:mm:ss").withZone(ZoneOffset.UTC);

  private static final DateTimeFormatter CTIME =
      DateTimeFormatter.ofPattern("EEE MMM ppd HH:mm:ss yyyy", Locale.US);

  /** Finds the key, in base64, that a libvirt secret has. It is empty if the secret is private. */
  public interface Keys {
    String of(String secret) throws IOException;

    /**
     * Whether that libvirt gives QEMU the namespace of a disk named {@code POOL/NAMESPACE/IMAGE}.
     */
    default boolean namesNamespaces() throws IOException {
      return true;
    }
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
      long objectBytes,
      int snapshots,
      Instant modified,
      String parent,
      boolean hasObjectMap) {}

  /** Ceph's programs are run in UTC. */
  private static Instant parseTime(String printed) {
    return LocalDateTime.parse(printed, CTIME).toInstant(ZoneOffset.UTC);
  }

  /** Whether this is a namespace, in which this host's guests could open no image. */
  public boolean isOutOfGuestsReach() throws IOException {
    return settings.pool().contains("/") && !keys.namesNamespaces();
  }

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
            header.path("object_size").asLong(),
            header.path("snapshot_count").asInt(),
            header.has("modify_timestamp")
                ? parseTime(header.path("modify_timestamp").asText())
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

  /**
   * When an image's header object was last changed, as text. Every client that may write begins by
   * watching that object, which renews this time. An image of the old format has no id.
   */
  public String headerStamp(Info image, String name) throws IOException {
    return rados("stat2", image.id().isEmpty() ? name + ".rbd" : "rbd_header." + image.id());
  }

  @CanIgnoreReturnValue
  private String rados(String command, String object) throws IOException {
    return new String(radosBytes(command, object), StandardCharsets.UTF_8).strip();
  }

  private byte[] radosBytes(String... command) throws IOException {
    String[] names = (settings.pool() + "/").split("/", -1);
    List<String> words = new ArrayList<>(List.of("--pool=" + names[0], "--namespace", names[1]));
    words.addAll(List.of(command));
    return login().run("rados", words, LIMIT);
  }

  /** Whether the cluster has this snapshot, which is named as {@code POOL/IMAGE@SNAPSHOT}. */
  public boolean hasSnapshot(String snapshot) throws IOException {
    try {
      run(LIMIT, "info", snapshot);
      return true;
    } catch (CephLogin.Failure failure) {
      if (failure.isError(ENOENT)) {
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
      if (failure.isError(EPERM) || failure.isError(ENOENT)) {
        return failure.isError(ENOENT);
      }
      throw failure;
    }
  }

  public PoolSpace space() throws IOException {
    String name = settings.pool().replaceFirst("/.*", "");
    Map<String, String> defaults =
        ask(LIMIT, "config pool list", name)
            .valueStream()
            .collect(
                Collectors.toMap(
                    each -> each.path("name").asText(), each -> each.path("value").asText()));
    CephLogin login = login();
    return PoolSpace.read(
        words ->
            Json.MAPPER.readTree(login.run("ceph", Lists.asList("--format=json", words), LIMIT)),
        name,
        defaults.getOrDefault("rbd_default_data_pool", ""),
        1L << Integer.parseInt(defaults.getOrDefault("rbd_default_order", "22")));
  }

  /** By their ids, the names that the images in the pool's trash had. */
  public Map<String, String> trash() throws IOException {
    return ask(LIMIT, "trash ls", settings.pool())
        .valueStream()
        .collect(
            Collectors.toMap(
                entry -> entry.path("id").asText(), entry -> entry.path("name").asText()));
  }

  /**
   * Empty if the image is not in the trash. It reads the stored entry, because {@code rbd trash ls
   * --long} opens every image there, and fails if one of them is being removed.
   */
  public Optional<TrashEntry> trashEntry(String id) throws IOException {
    try {
      return Optional.of(TrashEntry.decode(radosBytes("getomapval", TRASH, "id_" + id, "-")));
    } catch (CephLogin.Failure failure) {
      if (failure.beginsWith("No such key: ")
          || (failure.beginsWith("error getting omap value ") && failure.isError(ENOENT))) {
        return Optional.empty();
      }
      throw failure;
    }
  }

  /**
   * Whether a client keeps flushed writes in a cache on its own host, or did when it died. This
   * reads the header object itself, since {@code rbd image-meta} would open the image as a writer.
   */
  public boolean hasPersistentCache(Info image) throws IOException {
    return !image.id().isEmpty()
        && rados("listomapkeys", "rbd_header." + image.id())
            .lines()
            .anyMatch("metadata_.rbd_persistent_cache_state"::equals);
  }

  /**
   * Creates the object that lists the trash. Ceph removes an image by way of the trash, and could
   * not create that object once the pool is full.
   */
  public void prepareTrash() throws IOException {
    ignoring(EEXIST, () -> rados("create", TRASH));
  }

  interface Command {
    void run() throws IOException;
  }

  private static void ignoring(int errno, Command command) throws IOException {
    try {
      command.run();
    } catch (CephLogin.Failure failure) {
      if (!failure.isError(errno)) {
        throw failure;
      }
    }
  }

  /**
   * As {@link #moveToTrash}, but the image first joins a group, unless it is in one. {@code rbd
   * trash purge --threshold} would otherwise remove it, whatever its expiry.
   */
  public void keepInTrash(String image, String id, long mark) throws IOException {
    ignoring(EEXIST, () -> run(LIMIT, "group create", spec(GROUP + id)));
    ignoring(EEXIST, () -> run(LIMIT, "group image add", spec(GROUP + id), spec(image)));
    outsideGroupIfNeedBe(() -> moveToTrash(image, mark), () -> removeGroup(id));
  }

  /** The {@code rbd} of Ceph 20 puts no member of a group in the trash. That of Ceph 18 does. */
  static void outsideGroupIfNeedBe(Command move, Command removeGroup) throws IOException {
    try {
      move.run();
    } catch (IOException failure) {
      if (!String.valueOf(failure.getMessage()).contains("belongs to a group")) {
        throw failure;
      }
      removeGroup.run();
      move.run();
    }
  }

  private void removeGroup(String id) throws IOException {
    ignoring(ENOENT, () -> run(LIMIT, "group rm", spec(GROUP + id)));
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

  /** {@link TrashEntry} explains the mark. */
  public void moveToTrash(String image, long mark) throws IOException {
    String expiry = "--expires-at=" + EXPIRY.format(TrashEntry.expiryOf(mark));
    login().run("rbd", List.of("trash", "mv", expiry, "--", spec(image)), LIMIT);
  }

  /** Ceph refuses this for an image that has a watcher or a snapshot, or is in another's group. */
  public void removeFromTrash(String id) throws IOException {
    removeGroup(id);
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
      if (failure.beginsWith("rbd: error opening image ") && failure.isError(ENOENT)) {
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
