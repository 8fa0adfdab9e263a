package waves.agent.disk;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import com.google.common.hash.Hashing;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.time.Duration;
import java.util.Optional;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import waves.agent.ceph.CephLogin;
import waves.agent.ceph.PoolSettings;
import waves.agent.ceph.PoolSpace;
import waves.agent.ceph.RbdPool;
import waves.agent.ceph.TrashEntry;
import waves.agent.qemu.Polling;
import waves.agent.storage.Disk;
import waves.control.proto.DiskFolder;
import waves.control.proto.OfferedDisk;

/**
 * The images of an RBD pool. A copy is published by a rename, which replaces no image, and an image
 * is set aside in Ceph's trash. RBD's lock keeps no second writer out, so an image counts as open
 * while it has a watcher.
 *
 * <p>An image is known as {@code rbd:STORE:POOL/NAME}, and one in the trash has {@code @trash-ID}
 * after that. Unlike a file, a copy has only one name at a time. So a note says which name it was
 * published under, and its hidden name leads there for as long as that note stands.
 */
final class RbdImages implements ServedImages {
  private static final Logger LOG = LoggerFactory.getLogger(RbdImages.class);
  private static final String IN_TRASH = "@trash-";
  private static final String NOTE = ".rbd";
  private static final FileTime UNKNOWN = FileTime.fromMillis(0);

  /** Ceph drops the watch of a client that was killed after 30 s. */
  private static final Duration WATCH_LAPSES = Duration.ofSeconds(40);

  /**
   * What this host has noted of a copy, before it is made, or of an image, before it goes to the
   * trash.
   *
   * @param place the name that it was last published under, or empty
   * @param identity the copy's, which tells it from another image of that name. For an image in the
   *     trash, it is the {@linkplain TrashEntry mark} of that stay
   */
  private record Note(String place, long identity) {}

  private final String prefix;
  private final String seedPrefix;
  private final Path notes;
  private final RbdPool pool;
  private final PoolWatch watch;

  /** Whether this is the view that {@link #forListing} returns. */
  private final boolean remembers;

  /** {@code notes} is a folder that outlasts a reboot. */
  RbdImages(String store, String host, RbdPool pool, Path notes) {
    this(
        "rbd:%s:%s/".formatted(store, pool.settings().pool()),
        "waves-" + Folders.key(host) + "-",
        notes,
        pool,
        new PoolWatch(pool),
        false);
  }

  private RbdImages(
      String prefix,
      String seedPrefix,
      Path notes,
      RbdPool pool,
      PoolWatch watch,
      boolean remembers) {
    this.prefix = prefix;
    this.seedPrefix = seedPrefix;
    this.notes = notes;
    this.pool = pool;
    this.watch = watch;
    this.remembers = remembers;
  }

  Path notes() {
    return notes;
  }

  @Override
  public ImageStore forListing() {
    return new RbdImages(prefix, seedPrefix, notes, pool, watch, true);
  }

  @Override
  public Optional<String> imageOf(JsonNode leaf) {
    return RbdOptions.diskOf(leaf).flatMap(this::imageOf);
  }

  Optional<String> imageOf(Disk disk) {
    return pool.settings().imageOf(disk).map(prefix::concat);
  }

  @Override
  public boolean holds(String image) {
    return image.startsWith(prefix);
  }

  @Override
  public String nameOf(String image) throws IOException {
    if (!holds(image)) {
      throw new IOException(
          "%s is not in %s: restore this store's pool in the agent's --hypervisor"
              .formatted(image, prefix));
    }
    return image.substring(prefix.length());
  }

  @Override
  public boolean isSeed(String image) {
    return image.startsWith(prefix + seedPrefix);
  }

  /** Clients renew an image's time of modification at most once a minute. */
  @Override
  public Times times() {
    return Times.COARSE;
  }

  @Override
  public Optional<Status> find(String image) throws IOException {
    if (image.contains(IN_TRASH)) {
      boolean isThere = isStillInTrash(image, remembers);
      return Optional.of(new Status(identity(trashId(image)), UNKNOWN, UNKNOWN, Long.MAX_VALUE))
          .filter(_ -> isThere);
    }
    return info(presentName(image))
        .map(header -> {
          FileTime modified = FileTime.from(header.modified());
          return new Status(identity(header.id()), modified, modified, header.sizeBytes());
        });
  }

  /** False once it has been restored, even if somebody has put it in the trash again since. */
  private boolean isStillInTrash(String aside, boolean mayBeOld) throws IOException {
    String id = trashId(aside);
    try {
      return noteOf(aside).orElse(null) instanceof Note note
          && (mayBeOld ? watch.trashEntry(id) : pool.trashEntry(id)).orElse(null)
              instanceof TrashEntry entry
          && entry.isStay(
              note.identity, Files.getLastModifiedTime(fileOf(aside, NOTE)).toInstant());
    } catch (NoSuchFileException deletedMeanwhile) {
      return false;
    }
  }

  private Optional<RbdPool.Info> info(String name) throws IOException {
    return remembers ? watch.info(name) : pool.info(name);
  }

  /** The name that an image has in the pool now, if it exists. */
  private String presentName(String image) throws IOException {
    if (isSeed(image) && noteOf(image).orElse(null) instanceof Note note && !note.place.isEmpty()) {
      String published = nameOf(note.place);
      if (info(published).filter(header -> identity(header.id()) == note.identity).isPresent()) {
        return published;
      }
    }
    return nameOf(image);
  }

  private static long identity(String id) {
    return Hashing.farmHashFingerprint64().hashString(id, UTF_8).asLong();
  }

  private static String trashId(String image) {
    return image.substring(image.lastIndexOf(IN_TRASH) + IN_TRASH.length());
  }

  /** Nothing can open an image in the trash, and Ceph deletes none that is still open. */
  @Override
  public boolean isOpen(String image) throws IOException {
    if (image.contains(IN_TRASH)) {
      return false;
    }
    String name = presentName(image);
    return !(remembers ? watch.watchers(name) : pool.watchers(name)).isEmpty();
  }

  @Override
  public boolean staysOpen(String image) throws IOException {
    return !Polling.holdsWithin(WATCH_LAPSES, Duration.ofSeconds(1), () -> !isOpen(image));
  }

  @Override
  public Survey survey(String image, User user) throws IOException {
    return watch.survey(nameOf(image), user);
  }

  @Override
  public String obstacleNow(String image, User user) throws IOException {
    return watch.obstacleNow(nameOf(image), user);
  }

  @Override
  public Optional<RangeSet<Long>> dataOf(String image, long sizeBytes) throws IOException {
    long lengthBytes = status(image).lengthBytes();
    if (IdleDisks.inWholeSectors(lengthBytes) != sizeBytes) {
      return Optional.empty();
    }
    RangeSet<Long> data = pool.data(nameOf(image));
    if (data.contains(lengthBytes - 1)) {
      data.add(Range.closedOpen(lengthBytes - 1, sizeBytes));
    }
    return Optional.of(data);
  }

  @Override
  public String writeStamp(String image) throws IOException {
    RbdPool.Info header = headerOf(image);
    return "%s %d %s %s"
        .formatted(
            header.id(),
            header.sizeBytes(),
            header.modified(),
            header.hasObjectMap() ? pool.objectMapStamp(header) : "");
  }

  /** Each client chooses how often it renews the time of modification, and may choose never. */
  @Override
  public boolean stampsEveryWrite(String image) throws IOException {
    return headerOf(image).hasObjectMap();
  }

  @Override
  public Optional<String> openingStamp(String image) throws IOException {
    return Optional.of(pool.headerStamp(headerOf(image), nameOf(image)));
  }

  private RbdPool.Info headerOf(String image) throws IOException {
    return pool.info(nameOf(image)).orElseThrow(() -> new NoSuchFileException(image));
  }

  @Override
  public DiskFolder.Builder space() throws IOException {
    PoolSpace space = watch.space();
    return DiskFolder.newBuilder()
        .setSizeBytes(space.sizeBytes())
        .setFreeBytes(Math.max(0, space.usableBytes()))
        .setUnwritable(
            pool.isOutOfGuestsReach()
                ? prefix + ", and a libvirt that can name an RBD namespace"
                : watch.mayWrite() ? "" : prefix);
  }

  @Override
  public Room room() {
    return () -> watch.recentFigures().usableBytes() >= 0;
  }

  /** See {@link PoolWatch#hasNews}. */
  boolean hasNews() {
    return watch.hasNews();
  }

  @Override
  public void describe(OfferedDisk.Builder disk) throws IOException {
    String name = nameOf(disk.getDisk().getPath());
    disk.setRbdParent(withoutOwnPool(pool.info(name).map(RbdPool.Info::parent).orElse("")));
  }

  /** For listings. It is empty unless the image is known to be a clone. */
  String parentOf(String image) throws IOException {
    return withoutOwnPool(watch.parent(nameOf(image)));
  }

  /** For listings: whether another pool's clone would have to be sent here whole. */
  boolean lacksParent(String parent) {
    return watch.lacksSnapshot(withOwnPool(parent));
  }

  /** A parent in a clone's own pool is looked for in the pool to which that clone moves. */
  private String withoutOwnPool(String parent) {
    String ownPool = pool.settings().pool() + "/";
    boolean isBeside = parent.startsWith(ownPool) && parent.indexOf('/', ownPool.length()) < 0;
    return isBeside ? parent.substring(ownPool.length()) : parent;
  }

  private String withOwnPool(String parent) {
    return parent.contains("/") ? parent : pool.settings().pool() + "/" + parent;
  }

  @Override
  public String seedImage(String name) {
    return prefix + seedPrefix + name;
  }

  /** The parent is never trusted: the copy is then checked by hashes. */
  @Override
  public void create(SeedNote.Image copy, OfferedDisk original, int group) throws IOException {
    String name = nameOf(copy.file());
    note(copy.file(), new Note("", 0));
    pool.prepareTrash();
    remove(name);
    String parent = original.getRbdParent();
    try {
      if (!parent.isEmpty()) {
        try {
          pool.clone(withOwnPool(parent), name, copy.sizeBytes());
          return;
        } catch (CephLogin.Failure noSuchParent) {
          LOG.info(
              "a clone is copied whole vm={} parent={} cause=\"{}\"",
              copy.vm(),
              parent,
              noSuchParent.getMessage());
          remove(name);
        }
      }
      pool.create(name, copy.sizeBytes());
    } finally {
      watch.changed(name);
    }
  }

  @Override
  public boolean isClone(SeedNote.Image copy) throws IOException {
    return info(presentName(copy.file())).filter(header -> !header.parent().isEmpty()).isPresent();
  }

  @Override
  public boolean isUsable(SeedNote.Image copy) throws IOException {
    return pool.info(nameOf(copy.file()))
        .filter(header -> header.sizeBytes() == copy.sizeBytes())
        .isPresent();
  }

  @Override
  public void rename(SeedNote.Image copy, SeedNote.Image to) throws IOException {
    if (!copy.file().equals(to.file())) {
      note(to.file(), new Note("", 0));
      remove(nameOf(to.file()));
      rename(copy.file(), to.file());
      Files.deleteIfExists(fileOf(copy.file(), NOTE));
    }
  }

  private void rename(String image, String to) throws IOException {
    try {
      pool.rename(nameOf(image), nameOf(to));
    } finally {
      watch.changed(nameOf(image), nameOf(to));
    }
  }

  /** Ceph answers a write only once it is stored. */
  @Override
  public void sync(SeedNote.Image copy) {}

  @Override
  public void dropCache(SeedNote.Image copy) {}

  /**
   * A server that was killed has left its lock. The new one might never write, and breaking that
   * lock would then hold up the guest's first write.
   */
  @Override
  public ImageServer open(SeedNote.Image copy, String label) throws IOException {
    String name = presentName(copy.file());
    if (!pool.watchers(name).isEmpty()) {
      throw new IOException("another program has %s open".formatted(label));
    }
    pool.breakLocks(name);
    long objectBytes =
        watch.info(name).orElseThrow(() -> new NoSuchFileException(copy.file())).objectBytes();
    String hidden = nameOf(copy.file());
    try (var options = new RbdOptions(pool, name)) {
      return new ImageServer(options.forServer(), label)
          .gatheringWrites()
          .killedIfStuck()
          .admittedBy(range -> watch.room.admits(hidden, objectBytes, range));
    }
  }

  @Override
  public ServedBlocks read(String image) throws IOException {
    String name = nameOf(image);
    watch.readers.add(name);
    try (var options = new RbdOptions(pool, name)) {
      return new ServedBlocks(options.forServer(), image, () -> watch.readers.remove(name));
    } catch (IOException e) {
      watch.readers.remove(name);
      throw e;
    }
  }

  @Override
  public Path pulseOf(String image) throws IOException {
    return fileOf(image, ".pulse");
  }

  private Path fileOf(String image, String ending) throws IOException {
    return notes.resolve(nameOf(image).substring(isSeed(image) ? seedPrefix.length() : 0) + ending);
  }

  private Optional<Note> noteOf(String copy) throws IOException {
    return Folders.read(fileOf(copy, NOTE), Note.class);
  }

  private void note(String copy, Note note) throws IOException {
    Folders.makeLasting(notes);
    Folders.save(fileOf(copy, NOTE), note);
  }

  @Override
  public String place(String vm, OfferedDisk disk, boolean hadCopies) throws IOException {
    String name = disk.getPathInFolder().replaceAll("[/@]", "-");
    if (!disk.getDisk().getFormat().equals("raw")) {
      throw new IOException(
          "its disk %s is not a raw image, and only those move to a Ceph pool. Give its store a folder as its moves_to"
              .formatted(disk.getDisk().getName()));
    } else if (pool.isOutOfGuestsReach()) {
      throw new IOException(
          "its libvirt cannot name an RBD namespace, so no guest could start from %s. Give that store a pool of its own"
              .formatted(prefix));
    } else if (name.isEmpty() || name.matches("waves-.*-seed-.*")) {
      throw new IOException("\"%s\" is no name for an image in %s".formatted(name, prefix));
    }
    Folders.makeLasting(notes);
    return prefix + name;
  }

  @Override
  public DiskAddress addressOf(SeedNote.Image copy, String place) throws IOException {
    PoolSettings settings = pool.settings();
    return new DiskAddress(
        settings.diskOf(nameOf(place)), false, settings.user(), settings.secret());
  }

  @Override
  public void publish(SeedNote.Image copy, String place) throws IOException {
    note(copy.file(), new Note(place, status(copy.file()).identity()));
    rename(copy.file(), place);
  }

  /**
   * It is asked in the guest's pause, so it goes by the note. Ceph removes no image that is open,
   * and one that has any name but its hidden one does not end with its seed.
   */
  @Override
  public boolean isPublished(SeedNote.Image copy, String place) throws IOException {
    return noteOf(copy.file()).filter(note -> note.place.equals(place)).isPresent();
  }

  @Override
  public void withdraw(SeedNote.Image copy, String place) throws IOException {
    if (presentName(copy.file()).equals(nameOf(place))) {
      rename(place, copy.file());
    }
    note(copy.file(), new Note("", 0));
  }

  /** Ceph renames no image in a full pool, but it does remove one. */
  @Override
  public void deleteIfStorageIsFull(SeedNote.Image copy) throws IOException {
    if (watch.isFull()) {
      String name = presentName(copy.file());
      LOG.warn("deleting a copy from a full pool vm={} image={}", copy.vm(), prefix + name);
      remove(name);
      watch.changed(name);
    }
  }

  @Override
  public void disown(SeedNote.Image copy) throws IOException {
    note(copy.file(), new Note("", 0));
  }

  @Override
  public String asideImage(String vm, String name, String image) throws IOException {
    Folders.makeLasting(notes);
    String id = pool.info(nameOf(image)).orElseThrow(() -> new NoSuchFileException(image)).id();
    return prefix + name + IN_TRASH + id;
  }

  @Override
  public boolean hasSnapshots(String image) throws IOException {
    return pool.info(nameOf(image)).filter(header -> header.snapshots() > 0).isPresent();
  }

  /** The image keeps its name in the trash, and has it again once it is restored. */
  @Override
  public void setAside(String image, String aside) throws IOException {
    long mark = TrashEntry.markFor(seedPrefix + aside);
    note(aside, new Note("", mark));
    pool.keepInTrash(nameOf(image), trashId(aside), mark);
  }

  @Override
  public void finishSettingAside(String image, String aside) throws IOException {
    watch.changed(nameOf(image));
    watch.trashChanged(trashId(aside));
  }

  @Override
  public void delete(String image) throws IOException {
    if (image.contains(IN_TRASH)) {
      if (isStillInTrash(image, false)) {
        pool.removeFromTrash(trashId(image));
      }
      Files.deleteIfExists(fileOf(image, NOTE));
      watch.trashChanged(trashId(image));
    } else if (isSeed(image)) {
      remove(nameOf(image));
      Files.deleteIfExists(fileOf(image, NOTE));
      watch.changed(nameOf(image));
    }
  }

  @Override
  public void deleteCopyNotedIn(Path file) throws IOException {
    String name = String.valueOf(file.getFileName());
    if (name.endsWith(NOTE)) {
      delete(seedImage(name.substring(0, name.length() - NOTE.length())));
    }
  }

  /**
   * A job that takes a snapshot of every image also takes one of a seed. Ceph then refuses to
   * remove that seed, and the snapshot is not the agent's to delete.
   */
  private void remove(String name) throws IOException {
    Optional<RbdPool.Info> header = pool.info(name);
    if (header.filter(found -> found.snapshots() > 0).isPresent()) {
      pool.moveToTrash(name, TrashEntry.markFor(name));
      LOG.warn("left a seed in the trash, since it has snapshots image={}", prefix + name);
    } else if (header.isPresent()) {
      pool.remove(name);
    }
    watch.room.forget(name);
  }
}
