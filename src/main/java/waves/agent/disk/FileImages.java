package waves.agent.disk;

import static java.nio.file.LinkOption.NOFOLLOW_LINKS;
import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;
import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.base.Suppliers;
import com.google.common.io.MoreFiles;
import java.io.IOException;
import java.nio.file.AccessDeniedException;
import java.nio.file.AtomicMoveNotSupportedException;
import java.nio.file.DirectoryStream;
import java.nio.file.FileStore;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.NoSuchFileException;
import java.nio.file.NotDirectoryException;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;
import waves.agent.storage.FileLocks;
import waves.agent.storage.Subfolders;
import waves.control.proto.DiskFolder;
import waves.control.proto.OfferedDisk;

/**
 * The images that are files in a disk folder. A copy is published by a hard link, which replaces no
 * file, and an image is set aside by a rename.
 */
final class FileImages implements ImageStore {
  private static final int STICKY = 01000;

  /** Other guests' thin disks may grow on the same file system, so a copy never fills it. */
  private static final long MOST_SPARE_BYTES = 4L << 30;

  private static final double SPARE_SHARE = 0.02;

  private final Folders folders;
  private final String store;

  /**
   * In the view that {@link #forListing} returns, one reading of the locks serves for all images.
   */
  private final @Nullable Supplier<CompletableFuture<FileLocks>> locks;

  FileImages(Folders folders, String store) {
    this(folders, store, null);
  }

  private FileImages(
      Folders folders, String store, @Nullable Supplier<CompletableFuture<FileLocks>> locks) {
    this.folders = folders;
    this.store = store;
    this.locks = locks;
  }

  @Override
  public ImageStore forListing() {
    return new FileImages(folders, store, Suppliers.memoize(() -> Workers.begin(FileLocks::read)));
  }

  @Override
  public Optional<String> imageOf(JsonNode leaf) {
    return Optional.of(leaf.path("file").asText())
        .filter(file -> leaf.path("drv").asText().equals("file") && holds(file));
  }

  @Override
  public boolean holds(String image) {
    return folders.storeOf(image).equals(Optional.of(store));
  }

  @Override
  public String nameOf(String image) throws IOException {
    return folders.pathIn(store, image);
  }

  @Override
  public boolean isSeed(String image) throws IOException {
    return Path.of(image).startsWith(folders.hidden(store));
  }

  @Override
  public Optional<Status> find(String image) throws IOException {
    try {
      return Optional.of(read(image, NOFOLLOW_LINKS));
    } catch (NoSuchFileException none) {
      return Optional.empty();
    }
  }

  @Override
  public Status status(String image) throws IOException {
    return read(image);
  }

  private static Status read(String image, LinkOption... links) throws IOException {
    Map<String, Object> found =
        Files.readAttributes(Path.of(image), "unix:ino,lastModifiedTime,ctime,size", links);
    return new Status(
        (long) requireNonNull(found.get("ino")),
        (FileTime) requireNonNull(found.get("lastModifiedTime")),
        (FileTime) requireNonNull(found.get("ctime")),
        (long) requireNonNull(found.get("size")));
  }

  @Override
  public Optional<String> linkTarget(String image) throws IOException {
    Path link = Path.of(image);
    if (!Files.isSymbolicLink(link) || Files.notExists(link)) {
      return Optional.empty();
    }
    Path folder = folders.of(store);
    Path target = folder.resolve(folder.toRealPath().relativize(link.toRealPath()));
    return Optional.of(target.toString()).filter(this::holds);
  }

  @Override
  public boolean isOpen(String image) throws IOException {
    return locks == null
        ? ImageLocks.isOpen(Path.of(image))
        : ImageLocks.isOpen(Path.of(image), Workers.await(locks.get()));
  }

  @Override
  public boolean staysOpen(String image) throws IOException {
    return ImageLocks.staysOpen(Path.of(image));
  }

  @Override
  public DiskFolder.Builder space() throws IOException {
    FileStore fileSystem = Files.getFileStore(folders.of(store));
    return DiskFolder.newBuilder()
        .setUnwritable(folders.unwritable(store).map(Path::toString).orElse(""))
        .setSizeBytes(fileSystem.getTotalSpace())
        .setFreeBytes(Math.max(0, usableBytes(fileSystem)));
  }

  @Override
  public Room room() throws IOException {
    FileStore fileSystem = Files.getFileStore(folders.of(store));
    return () -> usableBytes(fileSystem) >= 0;
  }

  /** What copies may still take of a file system. It is negative once they have taken too much. */
  private static long usableBytes(FileStore fileSystem) throws IOException {
    return fileSystem.getUsableSpace()
        - (long) Math.min(MOST_SPARE_BYTES, SPARE_SHARE * fileSystem.getTotalSpace());
  }

  @Override
  public void describe(OfferedDisk.Builder disk) throws IOException {
    disk.setFileSystem(folders.mountOf(store).type()).setIsMounted(folders.isMounted(store));
  }

  @Override
  public String seedImage(String name) throws IOException {
    return folders.makeHidden(store).resolve(name).toString();
  }

  @Override
  public void create(SeedNote.Image copy, OfferedDisk original, int group) throws IOException {
    Files.deleteIfExists(copy.path());
    ImageServer.create(copy, original, group);
  }

  /** libvirt may have left a copy to another owner, which is then of no use. */
  @Override
  public boolean isUsable(SeedNote.Image copy) {
    return Files.isWritable(copy.path());
  }

  @Override
  public void rename(SeedNote.Image copy, SeedNote.Image to) throws IOException {
    Files.move(copy.path(), to.path(), ATOMIC_MOVE);
  }

  @Override
  public void sync(SeedNote.Image copy) throws IOException {
    Folders.sync(copy.path());
  }

  @Override
  public void dropCache(SeedNote.Image copy) throws IOException {
    ImageServer.dropCache(copy);
  }

  @Override
  public ImageServer open(SeedNote.Image copy, String label) throws IOException {
    return new ImageServer(List.of("--format=" + copy.format(), copy.file()), label);
  }

  @Override
  public Path pulseOf(String image) {
    return Path.of(image + ".pulse");
  }

  @Override
  public String place(String vm, OfferedDisk disk, boolean hadCopies) throws IOException {
    Path place = folders.place(store, disk.getPathInFolder());
    folders.requireMounted(store, disk, hadCopies);
    freeName(vm, place);
    requireLinkable(vm, place);
    return place.toString();
  }

  /**
   * Frees a name that another host of the store has left on its copy, as one that died in an
   * attempt does. That copy keeps its hidden name. The VM must be at its source.
   */
  void freeName(String vm, Path place) throws IOException {
    if (store.isEmpty()
        || !Folders.exists(place)
        || !(ofAnotherHost(vm, place).orElse(null) instanceof LentCopy copy)) {
      return;
    }
    if (copy.wasWrittenByOthers() || !copy.isUntouched() || ImageLocks.isOpen(place)) {
      throw new IOException(
          "%s is the copy that an earlier move left, but it is open or has been changed since. If no guest needs it, remove that name: its data stays at %s"
              .formatted(place, copy.image()));
    }
    Files.delete(place);
    Folders.syncParent(place);
  }

  private Optional<LentCopy> ofAnotherHost(String vm, Path place) throws IOException {
    Path own = folders.makeHidden(store);
    for (Path host : MoreFiles.listFiles(folders.of(store).resolve(Folders.HIDDEN))) {
      try (DirectoryStream<Path> files =
          Files.newDirectoryStream(host, SeedNote.prefix(vm) + "*")) {
        for (Path file : files) {
          if (!host.equals(own) && Files.isSameFile(file, place)) {
            return Optional.of(new LentCopy(this, file.toString()));
          }
        }
      } catch (AccessDeniedException | NoSuchFileException | NotDirectoryException e) {
        LoggerFactory.getLogger(FileImages.class).debug("cannot look into {}", host, e);
      }
    }
    return Optional.empty();
  }

  /** Throws if a copy could not be given that name, which it tries with an empty file. */
  private void requireLinkable(String vm, Path place) throws IOException {
    Path folder = requireNonNull(place.getParent());
    while (!Folders.exists(folder)) {
      folder = requireNonNull(folder.getParent());
    }
    String trial = "trial-" + Folders.key(vm);
    Path file = Files.write(folders.makeHidden(store).resolve(trial), new byte[0]);
    Path link = folders.hiddenIn(folder, trial);
    try {
      Files.deleteIfExists(link);
      Files.delete(Files.createLink(link, file));
    } catch (FileSystemException e) {
      if (e instanceof AccessDeniedException && !folder.equals(place.getParent())) {
        return; // A control plane makes the guest's folder only when it prepares the move.
      }
      throw new IOException(
          "it cannot link a copy into %s (%s): the agent must be able to write that folder, and it must be on the mount of %s, with hard links"
              .formatted(
                  folder,
                  requireNonNullElse(e.getReason(), "Permission denied"),
                  folders.of(store)),
          e);
    } finally {
      Files.delete(file);
    }
  }

  @Override
  public void publish(SeedNote.Image copy, String name) throws IOException {
    Path place = Path.of(name);
    Subfolders.make(requireNonNull(place.getParent()));
    Files.createLink(place, copy.path());
    folders.syncName(store, place);
  }

  @Override
  public boolean isPublished(SeedNote.Image copy, String name) throws IOException {
    Path place = Path.of(name);
    return !Files.notExists(place)
        && Folders.exists(copy.path())
        && Files.isSameFile(place, copy.path());
  }

  @Override
  public void withdraw(SeedNote.Image copy, String place) throws IOException {
    if (isPublished(copy, place)) {
      Files.delete(Path.of(place));
    }
    Folders.syncParent(Path.of(place));
  }

  @Override
  public void disown(SeedNote.Image copy) throws IOException {
    if (Folders.exists(copy.path()) && (int) Files.getAttribute(copy.path(), "unix:nlink") > 1) {
      Files.delete(copy.path());
    }
  }

  /**
   * Where an image would be set aside, which it tries with an empty file. One that is on another
   * mount than the hidden folder stays in its own folder. It throws if the agent could not move it.
   */
  @Override
  public String asideImage(String vm, String wanted, String file) throws IOException {
    Path image = Path.of(file);
    Path folder = requireNonNull(image.getParent());
    Path hidden = folders.makeHidden(store);
    String name = freeName(hidden, folder, wanted);
    String trial = "trial-" + Folders.key(vm);
    Path tried = folders.hiddenIn(folder, trial);
    try {
      if (!mayRename(owner(Files.write(tried, new byte[0])), image, folder)) {
        Files.delete(tried);
        throw new IOException(
            "its source's agent could not set %s aside: take the sticky bit off that folder"
                .formatted(image));
      }
      Files.delete(Files.move(tried, hidden.resolve(trial), ATOMIC_MOVE));
      return hidden.resolve(name).toString();
    } catch (AtomicMoveNotSupportedException otherMount) {
      Files.delete(tried);
      return folders.hiddenIn(folder, name).toString();
    } catch (AccessDeniedException e) {
      throw new IOException(
          "its source's agent could not set %s aside: let it write that folder".formatted(image),
          e);
    }
  }

  /** Wiped schedulers count attempts from 1 again. */
  private String freeName(Path hidden, Path folder, String name) throws IOException {
    return Folders.exists(hidden.resolve(name)) || Folders.exists(folders.hiddenIn(folder, name))
        ? freeName(hidden, folder, name + "+")
        : name;
  }

  private static boolean mayRename(int user, Path image, Path folder) throws IOException {
    return ((int) Files.getAttribute(folder, "unix:mode") & STICKY) == 0
        || List.of(0, owner(folder.toRealPath()), owner(image)).contains(user);
  }

  private static int owner(Path file) throws IOException {
    return (int) Files.getAttribute(file, "unix:uid", NOFOLLOW_LINKS);
  }

  @Override
  public void setAside(String image, String aside) throws IOException {
    Files.move(Path.of(image), Path.of(aside), ATOMIC_MOVE);
  }

  /** The new name is synced first, so that a power cut leaves one name or both. */
  @Override
  public void finishSettingAside(String image, String aside) throws IOException {
    Path from = Path.of(image);
    Path to = Path.of(aside);
    Folders.syncParent(to);
    if (Files.exists(from) && Files.exists(to) && Files.isSameFile(from, to)) {
      Files.delete(from);
    }
    Folders.syncParent(from);
  }

  @Override
  public void delete(String image) throws IOException {
    Files.deleteIfExists(Path.of(image));
  }
}
