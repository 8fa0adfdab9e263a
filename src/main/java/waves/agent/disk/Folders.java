package waves.agent.disk;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import com.google.common.base.Ascii;
import com.google.common.collect.ImmutableList;
import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import com.google.common.hash.Hashing;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;
import waves.agent.ceph.PoolSettings;
import waves.agent.ceph.RbdPool;
import waves.agent.hypervisor.References;
import waves.agent.storage.DeviceSettings;
import waves.agent.storage.Disk;
import waves.agent.storage.LocalDisks;
import waves.agent.storage.Mounts;
import waves.agent.storage.RealPath;
import waves.agent.storage.Subfolders;
import waves.control.proto.OfferedDisk;
import waves.site.Json;
import waves.site.WholeFile;

/**
 * The folders whose images may leave this host, and in which images may arrive. Each has a hidden
 * folder in which this host keeps its seeds and what it has set aside.
 *
 * @param byStore with the empty name for the host's local disks
 * @param pools the stores that are RBD pools. Their hidden folders are on the host's own disk
 * @param devices the stores' block devices. A store may have both those and a folder
 */
public record Folders(
    Map<String, Path> byStore,
    String host,
    Map<String, RbdImages> pools,
    Map<String, DeviceImages> devices) {
  static final String HIDDEN = ".waves";
  private static final Path FSTAB = Path.of("/etc/fstab");

  public Folders(Map<String, Path> byStore, String host) {
    this(byStore, host, Map.of(), Map.of());
  }

  /**
   * Adds the stores that are pools. {@code lasting} is the agent's folder that outlasts a reboot.
   */
  public Folders withPools(Map<String, PoolSettings> settings, RbdPool.Keys keys, Path lasting) {
    Map<String, RbdImages> all = new TreeMap<>();
    settings.forEach((store, pool) ->
        all.put(
            store, new RbdImages(store, host, new RbdPool(pool, keys), notesIn(lasting, store))));
    return new Folders(byStore, host, all, devices);
  }

  /** Adds the stores' block devices. A store that has a folder keeps all its notes there. */
  public Folders withDevices(Map<String, DeviceSettings> settings, Path lasting)
      throws IOException {
    Map<String, DeviceImages> all = new TreeMap<>();
    for (var entry : settings.entrySet()) {
      String store = entry.getKey();
      Path own = notesIn(lasting, store);
      all.put(
          store,
          byStore.containsKey(store)
              ? new DeviceImages(store, entry.getValue(), hidden(store), () -> makeHidden(store))
              : new DeviceImages(store, entry.getValue(), own, () -> makeLasting(own)));
    }
    return new Folders(byStore, host, pools, all);
  }

  private Path notesIn(Path lasting, String store) {
    return lasting.resolve("stores").resolve(key(host)).resolve(key(store));
  }

  /** The name by which the stores know a disk's image, if one of them holds it. */
  public Optional<String> imageOf(Disk disk) {
    return disk.hasPath()
        ? storeOf(disk.name()).map(_ -> disk.name())
        : Stream.concat(
                pools.values().stream().map(pool -> pool.imageOf(disk)),
                devices.values().stream().map(own -> own.imageOf(disk)))
            .flatMap(Optional::stream)
            .findFirst();
  }

  /** How references read a disk that is in one of the pools. */
  public Optional<References.Disk> inPool(Disk disk) {
    for (RbdImages pool : pools.values()) {
      if (pool.imageOf(disk).orElse(null) instanceof String image) {
        return Optional.of(() -> pool.read(image));
      }
    }
    return Optional.empty();
  }

  public Optional<String> storeOf(Disk disk) {
    return imageOf(disk).flatMap(this::storeOf);
  }

  /** The store that holds an image. Of nested folders, the innermost counts. */
  public Optional<String> storeOf(String file) {
    Optional<String> noFile =
        Stream.of(pools, devices)
            .flatMap(
                kind -> Maps.filterValues(kind, images -> images.holds(file)).keySet().stream())
            .findFirst();
    if (noFile.isPresent() || !file.startsWith("/")) {
      return noFile;
    }
    Path path = RealPath.parse(file).normalize();
    return byStore.entrySet().stream()
        .filter(folder -> path.startsWith(folder.getValue()))
        .max(Map.Entry.comparingByValue())
        .filter(folder ->
            !folder.getKey().isEmpty() || new LocalDisks(Mounts.OWN, folder.getValue()).holds(path))
        .map(Map.Entry::getKey);
  }

  /** Such an image is copied in every move. One in a store is copied only if the store moves. */
  public boolean isLocal(String file) {
    return storeOf(file).equals(Optional.of(""));
  }

  Path of(String store) throws IOException {
    Path folder = byStore.get(store);
    if (folder == null) {
      throw new IOException(
          store.isEmpty()
              ? "it has no folder for local disks: add &disks=FOLDER to its agent's --hypervisor"
              : "it has no folder for %1$s: add &store=%1$s:FOLDER to its agent's --hypervisor"
                  .formatted(store));
    }
    return folder;
  }

  /** The names of all the stores whose images may leave this host or arrive. */
  public Set<String> stores() {
    return Sets.union(byStore.keySet(), Sets.union(pools.keySet(), devices.keySet()));
  }

  /** Each kind of storage that a store has on this host, with any folder first. */
  List<ImageStore> kinds(String store) throws IOException {
    List<ImageStore> kinds = new ArrayList<>();
    Stream.of(pools.get(store), devices.get(store)).filter(Objects::nonNull).forEach(kinds::add);
    if (kinds.isEmpty() || byStore.containsKey(store)) {
      var _ = of(store);
      kinds.addFirst(new FileImages(this, store));
    }
    return kinds;
  }

  /** The store's files, or else its one other kind of storage. */
  ImageStore images(String store) throws IOException {
    return kinds(store).getFirst();
  }

  /** The kind of storage that an image of the store is in. */
  ImageStore images(String store, String image) throws IOException {
    return devices.get(store) instanceof DeviceImages own && own.holds(image) ? own : images(store);
  }

  ImageStore images(SeedNote.Image copy) throws IOException {
    return images(copy.store(), copy.file());
  }

  /** Where a disk arrives. A device stays a device if it can, and otherwise becomes a file. */
  ImageStore imagesFor(String store, OfferedDisk disk) throws IOException {
    return devices.get(store) instanceof DeviceImages own
            && own.canCreate()
            && disk.getIsDevice()
            && disk.getDisk().getFormat().equals("raw")
        ? own
        : images(store);
  }

  public String pathIn(String store, String file) throws IOException {
    return devices.get(store) instanceof DeviceImages own && own.holds(file)
        ? own.nameOf(file)
        : of(store).relativize(RealPath.parse(file).normalize()).toString();
  }

  /** Where an arriving image belongs. Another host has chosen the name, so it is checked. */
  Path place(String store, String pathInFolder) throws IOException {
    Path folder = of(store);
    Path place = folder.resolve(pathInFolder).normalize();
    if (!storeOf(place.toString()).equals(Optional.of(store))
        || place.equals(folder)
        || ("/" + folder.relativize(place)).contains("/" + HIDDEN)) {
      throw new IOException(pathInFolder + " is no name for an image in " + folder);
    }
    return place;
  }

  Path hidden(String store) throws IOException {
    if (pools.get(store) instanceof RbdImages pool) {
      return pool.notes();
    }
    return devices.get(store) instanceof DeviceImages own
        ? own.notes()
        : of(store).resolve(HIDDEN).resolve(key(host));
  }

  /**
   * The folder in which the agent keeps or would make its hidden one, if it may not write there.
   * The store's own folder may be closed to it, as Nova's is, whose images are all in subfolders.
   */
  Optional<Path> unwritable(String store) throws IOException {
    return Stream.of(hidden(store), of(store).resolve(HIDDEN), of(store))
        .filter(Files::exists)
        .findFirst()
        .filter(folder -> !Files.isWritable(folder));
  }

  Mounts.Mount mountOf(String store) throws IOException {
    return Mounts.OWN.of(RealPath.of(of(store).toString()));
  }

  boolean isMounted(String store) throws IOException {
    return mountOf(store).point().equals(of(store).toRealPath());
  }

  /**
   * A store that is not mounted leaves a plain folder on the host's own file system. Such a folder
   * is taken for the store only if some agent has used it, or else if the store that the disk
   * leaves is no different, and the host expects no mount there.
   *
   * @param disk as its source has offered it
   * @param hadCopies the store has had copies of this disk, so it cannot be unused
   */
  void requireMounted(String store, OfferedDisk disk, boolean hadCopies) throws IOException {
    if (store.isEmpty() || exists(of(store).resolve(HIDDEN))) {
      return;
    }
    Mounts.Mount mount = mountOf(store);
    if (!mount.isShared()
        && !isMounted(store)
        && (hadCopies
            || disk.getIsMounted()
            || mount.standsInFor(FSTAB, of(store))
            || !List.of("", mount.type()).contains(disk.getFileSystem()))) {
      throw new IOException(
          "%s seems not to be mounted at %s; mount it, or if that folder is the store, make a folder %s in it"
              .formatted(store, of(store), HIDDEN));
    }
  }

  /** Makes the hidden folder, but never the disk folder, whose mount may be missing. */
  Path makeHidden(String store) throws IOException {
    if (!Files.isDirectory(of(store))) {
      throw new IOException("there is no folder " + of(store));
    }
    Path ofAllHosts = of(store).resolve(HIDDEN);
    Subfolders.openLikeParent(Files.createDirectories(ofAllHosts));
    Path own = Files.createDirectories(hidden(store));
    syncName(store, own);
    return own;
  }

  /** Makes a folder on the host's own disk, with any above it, so that it outlasts a power cut. */
  @CanIgnoreReturnValue
  static Path makeLasting(Path folder) throws IOException {
    if (!Files.isDirectory(folder)) {
      Path parent = requireNonNull(folder.getParent());
      makeLasting(parent);
      Files.createDirectories(folder);
      sync(parent);
    }
    return folder;
  }

  /** Makes a file's name outlast a power cut, with those of the folders above it. */
  void syncName(String store, Path file) throws IOException {
    for (Path above = file.getParent();
        above != null && above.startsWith(of(store));
        above = above.getParent()) {
      sync(above);
    }
  }

  /** A hidden name in another folder, for what cannot lie in this host's hidden one. */
  Path hiddenIn(Path folder, String name) {
    return folder.resolve(HIDDEN + "-" + key(host) + "-" + name);
  }

  /** It follows no link, and unlike {@link Files#exists} takes no error for an absence. */
  static boolean exists(Path file) throws IOException {
    try {
      var _ = Files.readAttributes(file, BasicFileAttributes.class, LinkOption.NOFOLLOW_LINKS);
      return true;
    } catch (NoSuchFileException none) {
      return false;
    }
  }

  List<Path> hiddenFiles(String store, String glob) throws IOException {
    try (DirectoryStream<Path> files = Files.newDirectoryStream(hidden(store), glob)) {
      return ImmutableList.sortedCopyOf(files);
    } catch (NoSuchFileException none) {
      return List.of();
    }
  }

  /** A short file name for a host or a VM, which people can still recognise. */
  static String key(String name) {
    return Ascii.truncate(name.replaceAll("[^\\w-]", "_"), 40, "")
        + "-"
        + Hashing.sha256().hashString(name, UTF_8).toString().substring(0, 12);
  }

  /** Reads what {@link #save} has written, if it has. */
  static <T> Optional<T> read(Path file, Class<T> type) throws IOException {
    try {
      return Optional.of(Json.MAPPER.readValue(Files.readAllBytes(file), type));
    } catch (NoSuchFileException none) {
      return Optional.empty();
    }
  }

  /** Replaces a file with a value as JSON, so that a power cut leaves the one or the other. */
  public static void save(Path file, Object value) throws IOException {
    WholeFile.write(
        file, partial -> sync(Files.write(partial, Json.MAPPER.writeValueAsBytes(value))));
    sync(requireNonNull(file.getParent()));
  }

  /** Makes the making or the removal of a name outlast a power cut, unless its folder is gone. */
  static void syncParent(Path file) throws IOException {
    Path folder = requireNonNull(file.getParent());
    if (!Files.notExists(folder)) {
      sync(folder);
    }
  }

  public static void sync(Path path) throws IOException {
    try (FileChannel channel = FileChannel.open(path)) {
      channel.force(true);
    }
  }
}
