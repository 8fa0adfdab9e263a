package waves.agent.disk;

import static java.nio.file.LinkOption.NOFOLLOW_LINKS;
import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;
import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.google.common.base.Stopwatch;
import java.io.IOException;
import java.nio.file.AccessDeniedException;
import java.nio.file.AtomicMoveNotSupportedException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import waves.agent.hypervisor.DiskMoves.Known;
import waves.agent.storage.FileLocks;
import waves.control.proto.DeleteDisks;
import waves.control.proto.SetAside;
import waves.site.Json;

/**
 * The images that this host has set aside. Each has a note in the hidden folder, which is written
 * before the image is moved, so that any later agent can finish that. An image that is open, or has
 * been written since, may be some guest's only disk, so it is neither listed nor deleted.
 */
record Shelf(Folders folders) {
  private static final Logger LOG = LoggerFactory.getLogger(Shelf.class);
  private static final String NOTE = ".json";
  private static final int STICKY = 01000;

  /** The targets of links are numbered from here, beyond any guest's disks. */
  private static final int TARGETS = 100_000;

  /**
   * An image that an attempt may leave unused.
   *
   * @param inode tells it from a later file of the same name
   * @param mostBytes that it can take, which for a sparse image is far less than its length
   * @param writtenEpochNs when it was last written before it was set aside, or 0 if that is unknown
   * @param kept see {@link SetAside#getKept}
   */
  record Entry(
      String vm,
      long attempt,
      String store,
      String from,
      long inode,
      String to,
      long mostBytes,
      long writtenEpochNs,
      @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean kept) {
    private Entry writtenAt(long epochNs) {
      return new Entry(vm, attempt, store, from, inode, to, mostBytes, epochNs, kept);
    }

    private Entry keptIf(boolean doubtful) {
      return new Entry(
          vm, attempt, store, from, inode, to, mostBytes, writtenEpochNs, kept || doubtful);
    }

    private boolean isMeantBy(DeleteDisks order) throws IOException {
      return vm.equals(order.getVm())
          && attempt == order.getAttempt()
          && (!kept || order.getEvenIfKept())
          && List.of("", to).contains(order.getPath())
          && List.of(0L, lastWrite(Path.of(to))).contains(order.getWrittenEpochNs());
    }

    private boolean isSpare(FileLocks locks) throws IOException {
      Path image = Path.of(to);
      return Folders.exists(image)
          && !ImageLocks.isOpen(image, locks)
          && (writtenEpochNs == 0 || lastWrite(image) <= writtenEpochNs);
    }
  }

  /**
   * Where an image would be set aside, which it tries with an empty file. One that is on another
   * mount than the hidden folder stays in its own folder. It throws if the agent could not move it.
   */
  Path placeFor(String vm, long attempt, int index, String store, Path image) throws IOException {
    Path folder = requireNonNull(image.getParent());
    Path hidden = folders.makeHidden(store);
    String name = freeName(hidden, folder, prefix(vm, attempt) + index);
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
      return hidden.resolve(name);
    } catch (AtomicMoveNotSupportedException otherMount) {
      Files.delete(tried);
      return folders.hiddenIn(folder, name);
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

  /** It changes no image. A link's target goes with it, if that is in the same store. */
  void expect(String vm, long attempt, int index, String store, Path image, long mostBytes)
      throws IOException {
    Path to = placeFor(vm, attempt, index, store, image);
    save(
        new Entry(
            vm,
            attempt,
            store,
            image.toString(),
            inode(image),
            to.toString(),
            mostBytes,
            Files.getLastModifiedTime(image).to(TimeUnit.NANOSECONDS),
            false));
    if (Files.isSymbolicLink(image)) {
      Path folder = folders.of(store);
      Path target = folder.resolve(folder.toRealPath().relativize(image.toRealPath()));
      if (folders.storeOf(target.toString()).equals(Optional.of(store))) {
        try {
          expect(vm, attempt, TARGETS + index, store, target, mostBytes);
        } catch (IOException e) {
          LOG.warn("the target of a link will stay vm={} cause=\"{}\"", vm, e.getMessage());
        }
      }
    }
  }

  private void save(Entry entry) throws IOException {
    String name = entry.to.substring(entry.to.lastIndexOf('/') + 1);
    Folders.save(folders.hidden(entry.store).resolve(name + NOTE), entry);
  }

  /**
   * For a source whose QEMU has just given its disks up: notes their times, by which any later
   * agent knows that nobody has written them since.
   */
  void noteLastWrites(String vm, long attempt, Collection<String> stores) throws IOException {
    Stopwatch sinceLastRound = Stopwatch.createStarted();
    for (var note : notes(vm, attempt, stores).entrySet()) {
      Entry entry = note.getValue();
      long epochNs = Files.getLastModifiedTime(Path.of(entry.from)).to(TimeUnit.NANOSECONDS);
      // A store that hung meanwhile may have given somebody else time to write.
      if (epochNs != entry.writtenEpochNs && sinceLastRound.elapsed().compareTo(Pulse.SLACK) < 0) {
        Folders.save(note.getKey(), entry.writtenAt(epochNs));
      }
    }
  }

  /** What the agent knows of the writes to the images that it sets aside. */
  enum Watch {
    /** It has lived through the attempt. */
    UNBROKEN,
    /** It has started since, so only an image whose time is exactly the noted one is spare. */
    RESTARTED,
    /** It has found that somebody else may have written them. */
    BROKEN
  }

  /**
   * Sets aside what was expected of an attempt in these stores, unless another guest names or uses
   * it. An image that somebody may have written is marked as kept.
   */
  void take(String vm, long attempt, Collection<String> stores, OtherGuests others, Watch watch)
      throws IOException {
    List<Map.Entry<Path, Entry>> notes = new ArrayList<>(notes(vm, attempt, stores).entrySet());
    // A link is known by its target, so it goes first.
    notes.sort(Comparator.comparing(note -> !Files.isSymbolicLink(Path.of(note.getValue().from))));
    for (var note : notes) {
      Entry entry = note.getValue();
      Path from = Path.of(entry.from);
      Path to = Path.of(entry.to);
      if (!Folders.exists(to) && !Files.notExists(from) && inode(from) == entry.inode) {
        if (others.naming(from).orElse(null) instanceof String other) {
          LOG.warn(
              "left an image to another guest that names it vm={} other={} image={}",
              vm,
              other,
              from);
          continue;
        } else if (isInUseAgain(entry, note.getKey())) {
          LOG.warn("left an image that is open or has been written since vm={} image={}", vm, from);
          continue;
        }
        entry = entry.keptIf(isDoubtful(entry, note.getKey(), watch));
        Folders.save(note.getKey(), entry.writtenAt(lastWrite(from)));
        Files.move(from, to, ATOMIC_MOVE);
        LOG.info(
            "set aside vm={} attempt={} from={} to={} kept={}", vm, attempt, from, to, entry.kept);
      }
      // The new name comes first, so that a power cut leaves one name or both.
      Folders.syncParent(to);
      if (Files.exists(from) && Files.exists(to) && Files.isSameFile(from, to)) {
        Files.delete(from);
      }
      Folders.syncParent(from);
    }
    forgetExpected(vm, attempt, stores);
  }

  /** {@code cp -p} sets the time of a write back, but not that of the change. */
  private static boolean isDoubtful(Entry entry, Path note, Watch watch) throws IOException {
    Path image = Path.of(entry.from);
    return watch == Watch.BROKEN
        || (Files.getLastModifiedTime(image).to(TimeUnit.NANOSECONDS) != entry.writtenEpochNs
            && (watch == Watch.RESTARTED
                || Pulse.hadEndedBy((FileTime) Files.getAttribute(image, "unix:ctime"), note)));
  }

  /** The move may be days old. Its {@link Pulse} has touched the note. */
  private boolean isInUseAgain(Entry entry, Path note) throws IOException {
    Path image = Path.of(entry.from);
    if (image.startsWith(folders.hidden(entry.store))) {
      return false;
    }
    FileTime written = Files.getLastModifiedTime(image);
    return (written.to(TimeUnit.NANOSECONDS) != entry.writtenEpochNs
            && Pulse.hadEndedBy(written, note))
        || ImageLocks.staysOpen(image);
  }

  void forgetExpected(String vm, long attempt, Collection<String> stores) throws IOException {
    for (var note : notes(vm, attempt, stores).entrySet()) {
      if (!Folders.exists(Path.of(note.getValue().to))) {
        Files.delete(note.getKey());
      }
    }
  }

  /**
   * An image that is only expected is left, and so is its note.
   *
   * @param isNamed whether some guest names an image. That one leaves the shelf and is kept, or the
   *     order would stand until the guest had stopped
   */
  void delete(DeleteDisks order, String store, Known known, Predicate<Path> isNamed)
      throws IOException {
    FileLocks locks = FileLocks.read();
    for (var note : withForgottenSeeds(store, known).entrySet()) {
      boolean ordered = false;
      boolean needed = false;
      for (Entry entry : note.getValue()) {
        Path image = Path.of(entry.to);
        if (!entry.isSpare(locks) || !entry.isMeantBy(order)) {
          needed |= Folders.exists(image);
          continue;
        }
        ordered = true;
        Files.deleteIfExists(new LentCopy(image).pulse());
        if (isNamed.test(image) || ImageLocks.isLockedInItsStore(image)) {
          LOG.warn("kept an image that a guest names, as no longer set aside image={}", image);
        } else {
          Files.delete(image);
          LOG.info("deleted vm={} attempt={} image={}", entry.vm, entry.attempt, image);
        }
      }
      if (ordered && !needed) {
        Files.delete(note.getKey());
      }
    }
  }

  List<SetAside> list(String store, Known known) throws IOException {
    List<Entry> entries =
        withForgottenSeeds(store, known).values().stream().flatMap(List::stream).toList();
    if (entries.isEmpty()) {
      return List.of();
    }
    FileLocks locks = FileLocks.read();
    List<SetAside> all = new ArrayList<>();
    for (Entry entry : entries) {
      if (entry.isSpare(locks)) {
        long lengthBytes = (long) Files.getAttribute(Path.of(entry.to), "size", NOFOLLOW_LINKS);
        all.add(
            SetAside.newBuilder()
                .setVm(entry.vm)
                .setAttempt(entry.attempt)
                .setPath(entry.to)
                .setBytes(Math.min(entry.mostBytes, lengthBytes))
                .setStore(store)
                .setKept(entry.kept)
                .setWrittenEpochNs(lastWrite(Path.of(entry.to)))
                .build());
      }
    }
    return all;
  }

  /** By their notes. A forgotten seed has its transfer in place of an attempt. */
  private Map<Path, List<Entry>> withForgottenSeeds(String store, Known known) throws IOException {
    Map<Path, List<Entry>> all = new TreeMap<>();
    notesIn(store, "aside-").forEach((file, entry) -> all.put(file, List.of(entry)));
    Seed.forgotten(folders, store, known)
        .forEach(
            (file, seed) -> all.put(file, seed.images().stream().map(Shelf::entryOf).toList()));
    return all;
  }

  private static Entry entryOf(Seed.Image copy) {
    return new Entry(
        copy.vm(), copy.transfer(), copy.store(), "", 0, copy.file(), copy.sizeBytes(), 0, false);
  }

  /** It reads no other store, since any may hang. */
  Map<Path, Entry> notes(String vm, long attempt, Collection<String> stores) throws IOException {
    Map<Path, Entry> notes = new TreeMap<>();
    for (String store : stores) {
      notes.putAll(notesIn(store, prefix(vm, attempt)));
    }
    return notes;
  }

  private Map<Path, Entry> notesIn(String store, String prefix) throws IOException {
    Map<Path, Entry> notes = new TreeMap<>();
    for (Path file :
        folders.hiddenFiles(
            store, "{,%s}%s*%s".formatted(folders.hiddenIn(Path.of(""), ""), prefix, NOTE))) {
      notes.put(file, Json.MAPPER.readValue(Files.readAllBytes(file), Entry.class));
    }
    return notes;
  }

  private static String prefix(String vm, long attempt) {
    return "aside-" + Folders.key(vm) + "-" + attempt + ".";
  }

  private static long inode(Path file) throws IOException {
    return (long) Files.getAttribute(file, "unix:ino");
  }

  private static long lastWrite(Path file) throws IOException {
    return Files.getLastModifiedTime(file, NOFOLLOW_LINKS).to(TimeUnit.NANOSECONDS);
  }
}
