package waves.agent.disk;

import static java.util.Objects.requireNonNull;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import java.io.IOException;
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
import java.util.function.LongPredicate;
import java.util.stream.IntStream;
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
  /** One disk's copy. */
  record Image(String vm, long transfer, String file, String store, String format, long sizeBytes) {
    Path path() {
      return Path.of(file);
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
  static Map<Path, Seed> forgotten(Folders folders, String store, LongPredicate known)
      throws IOException {
    Map<Path, Seed> seeds = new TreeMap<>();
    for (Path file : folders.hiddenFiles(store, "seed-*.json")) {
      read(file)
          .filter(seed -> seed.images.stream().anyMatch(image -> !known.test(image.transfer)))
          .ifPresent(seed -> seeds.put(file, seed));
    }
    return seeds;
  }

  /**
   * Finds a transfer's seed, or else takes over a forgotten one that was not lent, which is then
   * checked by hashes. It makes empty copies if neither fits these disks.
   */
  static Seed open(
      Transfer transfer, List<OfferedDisk> offered, Folders folders, LongPredicate known)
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
    if (read(file).orElse(null) instanceof Seed found
        && found.images.equals(images)
        && images.stream().map(Image::path).allMatch(Files::exists)) {
      return found;
    }
    // The note goes first and comes last, so that it never speaks for half-made images.
    Folders.save(file, new Seed(List.of(), "", 0, 0, List.of()));
    for (var entry : forgotten(folders, images.getFirst().store, known).entrySet()) {
      Seed old = entry.getValue();
      if (old.lentTo == 0 && old.couldBe(images)) {
        for (int i = 0; i < images.size(); i++) {
          Files.move(
              old.images.get(i).path(), images.get(i).path(), StandardCopyOption.ATOMIC_MOVE);
        }
        Files.delete(entry.getKey());
        return new Seed(images, "", old.filledTo, 0, List.of()).saved(file);
      }
    }
    for (Image image : images) {
      Files.deleteIfExists(image.path());
      ImageServer.create(image);
    }
    return new Seed(images, "", 0, 0, List.of()).saved(file);
  }

  private boolean couldBe(List<Image> wanted) {
    return images.size() == wanted.size()
        && IntStream.range(0, images.size())
            .allMatch(
                i -> images.get(i).couldBe(wanted.get(i)) && Files.exists(images.get(i).path()));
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

  /** Puts the copies where an attempt's guest will open them. */
  Seed lend(Path file, long attempt) throws IOException {
    Seed lent = new Seed(images, checkpoint, filledTo, attempt, places).saved(file);
    for (int i = 0; i < images.size(); i++) {
      Path place = Path.of(places.get(i));
      Path folder = Files.createDirectories(requireNonNull(place.getParent()));
      Files.createLink(place, images.get(i).path());
      Folders.sync(folder);
    }
    return lent;
  }

  /** Takes the guest's names away from the copies, and leaves any other file of such a name. */
  void unlink() throws IOException {
    for (int i = 0; i < places.size(); i++) {
      Path place = Path.of(places.get(i));
      Path image = images.get(i).path();
      if (Files.exists(place) && Files.exists(image) && Files.isSameFile(place, image)) {
        Files.delete(place);
        Folders.sync(requireNonNull(place.getParent()));
      }
    }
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
