package waves.agent.disk;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import java.io.IOException;
import java.nio.file.AccessDeniedException;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.FileTime;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import waves.agent.hypervisor.DiskMoves.Known;
import waves.agent.storage.FileLocks;
import waves.agent.storage.Subfolders;
import waves.control.proto.GuestDisk;
import waves.control.proto.OfferedDisk;
import waves.control.proto.Transfer;
import waves.site.Json;

/**
 * What a destination has noted of a transfer's copies. They have hidden names, so that nothing can
 * boot from them. An attempt links them to the guest's own names, and a link replaces no file.
 *
 * @param checkpoint see {@link Checkpoint}, or empty if the copies must be checked
 * @param filledTo before this position they hold data
 * @param lentTo the attempt whose guest may open them, or 0
 * @param places the guest's own names for them
 */
record Seed(
    List<Image> images, String checkpoint, long filledTo, long lentTo, List<String> places) {
  /** It stands while images are made or moved, so that no note speaks for half-made ones. */
  private static final Seed UNMADE = new Seed(List.of(), "", 0, 0, List.of());

  /** One disk's copy. */
  record Image(String vm, long transfer, String file, String store, String format, long sizeBytes) {
    Path path() {
      return Path.of(file);
    }

    LentCopy lent() {
      return new LentCopy(path());
    }

    boolean couldBe(Image other) {
      return equals(
          new Image(other.vm, transfer, file, other.store, other.format, other.sizeBytes));
    }
  }

  static Path file(Transfer transfer, Folders folders) throws IOException {
    return folders.hidden(transfer.getDisks(0).getStore()).resolve(prefix(transfer) + "json");
  }

  /** How the names of all its files begin. */
  static String prefix(Transfer transfer) {
    return prefix(transfer.getVm()) + transfer.getId() + ".";
  }

  static String prefix(String vm) {
    return "seed-" + Folders.key(vm) + "-";
  }

  static Optional<Seed> read(Path file) throws IOException {
    try {
      return Optional.of(Json.MAPPER.readValue(Files.readAllBytes(file), Seed.class));
    } catch (NoSuchFileException none) {
      return Optional.empty();
    }
  }

  /** By their notes, the seeds in a folder whose transfers the log does not know. */
  static Map<Path, Seed> forgotten(Folders folders, String store, Known known) throws IOException {
    Map<Path, Seed> seeds = new TreeMap<>();
    for (Path file : folders.hiddenFiles(store, "seed-*.json")) {
      read(file)
          .filter(
              seed -> seed.images.stream().anyMatch(image -> !known.has(image.vm, image.transfer)))
          .ifPresent(seed -> seeds.put(file, seed));
    }
    return seeds;
  }

  /**
   * Finds a transfer's seed, or else takes over a forgotten one that was not lent, which is then
   * checked by hashes. It makes empty copies if neither fits these disks.
   */
  static Seed open(
      Transfer transfer, List<OfferedDisk> offered, Folders folders, Known known, int group)
      throws IOException {
    List<Image> images = new ArrayList<>();
    for (int i = 0; i < offered.size(); i++) {
      GuestDisk disk = offered.get(i).getDisk();
      String store = transfer.getDisks(i).getStore();
      if (!Drive.FORMATS.contains(disk.getFormat())) {
        throw new IOException("it makes no images of the format " + disk.getFormat());
      }
      Path image = folders.makeHidden(store).resolve(prefix(transfer) + i);
      images.add(
          new Image(
              transfer.getVm(),
              transfer.getId(),
              image.toString(),
              store,
              disk.getFormat(),
              disk.getSizeBytes()));
    }
    Path file = file(transfer, folders);
    Seed found =
        read(file).filter(own -> own.images.equals(images) && own.couldBe(images)).orElse(null);
    if (found == null) {
      found = takeOver(images, file, forgotten(folders, images.getFirst().store, known));
    }
    if (found != null && found.readBack(file) instanceof Seed sound) {
      return sound;
    }
    UNMADE.saved(file);
    for (int i = 0; i < images.size(); i++) {
      Files.deleteIfExists(images.get(i).path());
      ImageServer.create(images.get(i), offered.get(i), group);
    }
    return new Seed(images, "", 0, 0, List.of()).saved(file);
  }

  private static @Nullable Seed takeOver(List<Image> images, Path file, Map<Path, Seed> forgotten)
      throws IOException {
    for (var entry : forgotten.entrySet()) {
      Seed old = entry.getValue();
      if (old.lentTo == 0 && old.couldBe(images) && !old.isOpen()) {
        UNMADE.saved(file);
        for (int i = 0; i < images.size(); i++) {
          Files.move(
              old.images.get(i).path(), images.get(i).path(), StandardCopyOption.ATOMIC_MOVE);
        }
        Files.delete(entry.getKey());
        return new Seed(images, "", old.filledTo, 0, List.of()).saved(file);
      }
    }
    return null;
  }

  /**
   * Sees to it that all that is read of the copies from now on comes from their device. Linux keeps
   * a page that it failed to write as if it were written, and tells no later process. Returns null
   * if their tables are damaged.
   */
  private @Nullable Seed readBack(Path file) throws IOException {
    if (isOpen()) { // Nothing keeps two programs from writing one raw image.
      throw new IOException("another program still has the copies of its disks open");
    }
    Seed seed = this;
    for (Image image : images) {
      try {
        Folders.sync(image.path());
      } catch (IOException lostWrite) {
        seed = unchecked().saved(file);
        Folders.sync(image.path());
      }
      ImageServer.dropCache(image);
    }
    for (Image image : images) {
      if (seed.checkpoint.isEmpty() && !ImageServer.hasSoundTables(image)) {
        return null;
      }
    }
    return seed;
  }

  private boolean isOpen() throws IOException {
    FileLocks locks = FileLocks.read();
    return hasAny(copy -> ImageLocks.isOpen(copy.image(), locks));
  }

  /** libvirt may have left a copy to another owner, which is then of no use. */
  private boolean couldBe(List<Image> wanted) {
    return images.size() == wanted.size()
        && IntStream.range(0, images.size())
            .allMatch(i ->
                images.get(i).couldBe(wanted.get(i)) && Files.isWritable(images.get(i).path()));
  }

  @CanIgnoreReturnValue
  Seed saved(Path file) throws IOException {
    Folders.save(file, this);
    return this;
  }

  Seed at(Checkpoint point) {
    long reached = point.isSeeded() ? Checkpoint.DONE : point.position();
    return new Seed(images, point.name(), Math.max(filledTo, reached), lentTo, places);
  }

  Seed boundFor(Path file, List<String> wanted) throws IOException {
    return wanted.equals(places)
        ? this
        : new Seed(images, checkpoint, filledTo, lentTo, wanted).saved(file);
  }

  List<Path> pulses() {
    return images.stream().map(image -> image.lent().pulse()).toList();
  }

  /** See {@link LentCopy#noteLastOwnWrite}. The times are in the order of the images. */
  void noteLastOwnWrites(List<FileTime> times) throws IOException {
    for (int i = 0; i < times.size(); i++) {
      images.get(i).lent().noteLastOwnWrite(times.get(i));
    }
  }

  /** A question about one copy. */
  interface Test {
    boolean holdsFor(LentCopy copy) throws IOException;
  }

  boolean hasAny(Test test) throws IOException {
    for (Image image : images) {
      if (test.holdsFor(image.lent())) {
        return true;
      }
    }
    return false;
  }

  /** Puts the copies where an attempt's guest will open them. */
  Seed lend(Path file, long attempt, Folders folders) throws IOException {
    for (Path pulse : pulses()) {
      Folders.save(pulse, Map.of());
    }
    noteLastOwnWrites(writtenAt());
    Seed lent = new Seed(images, checkpoint, filledTo, attempt, places).saved(file);
    for (int i = 0; i < images.size(); i++) {
      Path place = Path.of(places.get(i));
      Subfolders.make(requireNonNull(place.getParent()));
      Files.createLink(place, images.get(i).path());
      folders.syncName(images.get(i).store, place);
    }
    return lent;
  }

  /** Throws if a copy could not be given that name, which it tries with an empty file. */
  static void requireLinkable(String vm, String store, Path place, Folders folders)
      throws IOException {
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

  /** Takes the guest's names away from the copies, and leaves any other file of such a name. */
  void unlink() throws IOException {
    for (int i = 0; i < places.size(); i++) {
      Path place = Path.of(places.get(i));
      if (hasName(i)) {
        Files.delete(place);
      }
      Folders.syncParent(place);
    }
  }

  /** A guest that landed on a copy with only its hidden name would lose its disk with the seed. */
  void requireNames() throws IOException {
    for (int i = 0; lentTo != 0 && i < places.size(); i++) {
      if (!hasName(i)) {
        throw new IOException("the copy %s was removed or replaced".formatted(places.get(i)));
      }
    }
  }

  private boolean hasName(int disk) throws IOException {
    Path place = Path.of(places.get(disk));
    Path image = images.get(disk).path();
    return !Files.notExists(place) && Folders.exists(image) && Files.isSameFile(place, image);
  }

  /** To be checked by hashes. */
  Seed unchecked() {
    return new Seed(images, "", filledTo, lentTo, places);
  }

  /** No longer lent. {@code trusted} says that nothing but the agent has written the copies. */
  Seed returned(boolean trusted) {
    return new Seed(images, trusted ? checkpoint : "", filledTo, 0, places);
  }

  List<FileTime> writtenAt() throws IOException {
    List<FileTime> times = new ArrayList<>();
    for (Image image : images) {
      times.add(Files.getLastModifiedTime(image.path()));
    }
    return times;
  }
}
