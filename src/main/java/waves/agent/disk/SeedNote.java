package waves.agent.disk;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import waves.agent.hypervisor.DiskMoves.Known;
import waves.control.proto.GuestDisk;
import waves.control.proto.OfferedDisk;
import waves.control.proto.Transfer;

/**
 * What a destination has noted of a transfer's copies. They have hidden names, so that nothing can
 * boot from them. An attempt publishes them under the guest's own names, which replaces no image.
 *
 * @param checkpoint see {@link Checkpoint}, or empty if the copies must be checked
 * @param filledTo before this position they hold data
 * @param lentTo the attempt whose guest may open them, or 0
 * @param places the guest's own names for them
 */
record SeedNote(
    List<Image> images, String checkpoint, long filledTo, long lentTo, List<String> places) {
  /** It stands while images are made or moved, so that no note speaks for half-made ones. */
  private static final SeedNote UNMADE = new SeedNote(List.of(), "", 0, 0, List.of());

  /**
   * One disk's copy.
   *
   * @param file its hidden name in its {@link ImageStore}
   */
  record Image(String vm, long transfer, String file, String store, String format, long sizeBytes) {
    Path path() {
      return Path.of(file);
    }

    LentCopy lent(Folders folders) throws IOException {
      return new LentCopy(folders.images(this), file);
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

  static Optional<SeedNote> read(Path file) throws IOException {
    return Folders.read(file, SeedNote.class);
  }

  /** By their notes, the seeds in a folder whose transfers the log does not know. */
  static Map<Path, SeedNote> forgotten(Folders folders, String store, Known known)
      throws IOException {
    Map<Path, SeedNote> seeds = new TreeMap<>();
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
  static SeedNote open(
      Transfer transfer, List<OfferedDisk> offered, Folders folders, Known known, int group)
      throws IOException {
    List<Image> images = new ArrayList<>();
    for (int i = 0; i < offered.size(); i++) {
      GuestDisk disk = offered.get(i).getDisk();
      String store = transfer.getDisks(i).getStore();
      if (!Drive.FORMATS.contains(disk.getFormat()) && !disk.getFormat().equals(FileCopy.FORMAT)) {
        throw new IOException("it makes no images of the format " + disk.getFormat());
      }
      images.add(
          new Image(
              transfer.getVm(),
              transfer.getId(),
              folders.imagesFor(store, offered.get(i)).seedImage(prefix(transfer) + i),
              store,
              disk.getFormat(),
              disk.getSizeBytes()));
    }
    Path file = file(transfer, folders);
    SeedNote found = read(file).filter(own -> own.images.equals(images)).orElse(null);
    if (found == null || !found.couldBe(images, folders)) {
      found = takeOver(images, file, forgotten(folders, images.getFirst().store, known), folders);
    }
    if (found != null && found.readBack(file, folders) instanceof SeedNote sound) {
      return sound;
    }
    UNMADE.saved(file);
    for (int i = 0; i < images.size(); i++) {
      folders.images(images.get(i)).create(images.get(i), offered.get(i), group);
    }
    return new SeedNote(images, "", 0, 0, List.of()).saved(file);
  }

  private static @Nullable SeedNote takeOver(
      List<Image> images, Path file, Map<Path, SeedNote> forgotten, Folders folders)
      throws IOException {
    for (var entry : forgotten.entrySet()) {
      SeedNote old = entry.getValue();
      if (old.lentTo == 0 && old.couldBe(images, folders) && !old.isOpen(folders)) {
        UNMADE.saved(file);
        for (int i = 0; i < images.size(); i++) {
          folders.images(images.get(i)).rename(old.images.get(i), images.get(i));
        }
        Files.delete(entry.getKey());
        return new SeedNote(images, "", old.filledTo, 0, List.of()).saved(file);
      }
    }
    return null;
  }

  /**
   * Sees to it that all that is read of the copies from now on comes from their device. Linux keeps
   * a page that it failed to write as if it were written, and tells no later process. Returns null
   * if their tables are damaged.
   */
  private @Nullable SeedNote readBack(Path file, Folders folders) throws IOException {
    if (isOpen(folders)) { // Nothing keeps two programs from writing one raw image.
      throw new IOException("another program still has the copies of its disks open");
    }
    SeedNote seed = this;
    for (Image image : images) {
      ImageStore store = folders.images(image);
      try {
        store.sync(image);
      } catch (IOException lostWrite) {
        seed = unchecked().saved(file);
        store.sync(image);
      }
      store.dropCache(image);
    }
    for (Image image : images) {
      if (seed.checkpoint.isEmpty() && !ImageServer.hasSoundTables(image)) {
        return null;
      }
    }
    return seed;
  }

  /** Whether some copy may have been written since these {@linkplain LentCopy#stamp stamps}. */
  boolean isWrittenSince(List<FileTime> stamps, Folders folders) throws IOException {
    boolean written = stamps.size() != images.size();
    for (int i = 0; !written && i < images.size(); i++) {
      written = images.get(i).lent(folders).isWrittenSince(stamps.get(i));
    }
    return written;
  }

  /** How the guest's definition names each copy, once that is lent. */
  List<DiskAddress> addresses(Folders folders) throws IOException {
    List<DiskAddress> all = new ArrayList<>();
    for (int i = 0; i < places.size(); i++) {
      all.add(folders.images(images.get(i)).addressOf(images.get(i), places.get(i)));
    }
    return all;
  }

  boolean isOpen(Folders folders) throws IOException {
    return hasAny(folders, LentCopy::isOpen);
  }

  private boolean couldBe(List<Image> wanted, Folders folders) throws IOException {
    boolean fits = images.size() == wanted.size();
    for (int i = 0; fits && i < images.size(); i++) {
      Image image = images.get(i);
      fits =
          image.couldBe(wanted.get(i))
              && folders.images(wanted.get(i)).isSeed(image.file)
              && folders.images(image).isUsable(image);
    }
    return fits;
  }

  @CanIgnoreReturnValue
  SeedNote saved(Path file) throws IOException {
    Folders.save(file, this);
    return this;
  }

  SeedNote at(Checkpoint point) {
    long reached = point.isSeeded() ? Checkpoint.DONE : point.position();
    return new SeedNote(images, point.name(), Math.max(filledTo, reached), lentTo, places);
  }

  SeedNote boundFor(Path file, List<String> wanted) throws IOException {
    return wanted.equals(places)
        ? this
        : new SeedNote(images, checkpoint, filledTo, lentTo, wanted).saved(file);
  }

  /** The places of the copies that began with a parent's data, while the first pass lasts. */
  List<Integer> clones(Folders folders) throws IOException {
    List<Integer> found = new ArrayList<>();
    for (int i = 0; filledTo != Checkpoint.DONE && i < images.size(); i++) {
      if (folders.images(images.get(i)).isClone(images.get(i))) {
        found.add(i);
      }
    }
    return found;
  }

  /** In the order of the images. */
  List<LentCopy> copies(Folders folders) throws IOException {
    List<LentCopy> copies = new ArrayList<>();
    for (Image image : images) {
      copies.add(image.lent(folders));
    }
    return copies;
  }

  /** A question about one copy. */
  interface Test {
    boolean holdsFor(LentCopy copy) throws IOException;
  }

  boolean hasAny(Folders folders, Test test) throws IOException {
    for (Image image : images) {
      if (test.holdsFor(image.lent(folders))) {
        return true;
      }
    }
    return false;
  }

  /** Puts the copies where an attempt's guest will open them. */
  SeedNote lend(Path file, long attempt, Folders folders) throws IOException {
    for (LentCopy copy : copies(folders)) {
      Folders.save(copy.pulse(), Map.of());
      copy.noteLastOwnWrite(copy.stamp());
    }
    SeedNote lent = new SeedNote(images, checkpoint, filledTo, attempt, places).saved(file);
    for (int i = 0; i < images.size(); i++) {
      folders.images(images.get(i)).publish(images.get(i), places.get(i));
    }
    return lent;
  }

  /** Takes the guest's names away from the copies, and leaves any other image of such a name. */
  void withdraw(Folders folders) throws IOException {
    for (int i = 0; i < places.size(); i++) {
      folders.images(images.get(i)).withdraw(images.get(i), places.get(i));
    }
  }

  /** A guest that landed on a copy with only its hidden name would lose its disk with the seed. */
  void requireNames(Folders folders) throws IOException {
    for (int i = 0; lentTo != 0 && i < places.size(); i++) {
      if (!folders.images(images.get(i)).isPublished(images.get(i), places.get(i))) {
        throw new IOException("the copy %s was removed or replaced".formatted(places.get(i)));
      }
    }
  }

  /** To be checked by hashes. */
  SeedNote unchecked() {
    return new SeedNote(images, "", filledTo, lentTo, places);
  }

  /** No longer lent. {@code trusted} says that nothing but the agent has written the copies. */
  SeedNote returned(boolean trusted) {
    return new SeedNote(images, trusted ? checkpoint : "", filledTo, 0, places);
  }
}
