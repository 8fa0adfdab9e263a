package waves.agent.disk;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.google.common.base.Stopwatch;
import com.google.common.base.Strings;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import waves.agent.disk.ImageStore.Status;
import waves.agent.disk.ImageUsage.Judge;
import waves.agent.disk.ImageUsage.Subject;
import waves.agent.hypervisor.DiskMoves.Known;
import waves.agent.storage.Machine;
import waves.agent.storage.OpenWriters;
import waves.control.guests.ImageUses;
import waves.control.proto.DeleteDisks;
import waves.control.proto.ImageUse;
import waves.control.proto.SetAside;

/**
 * The images that this host has set aside. Each has a note in the hidden folder, which is written
 * before the image is moved, so that any later agent can finish that. An image that is open, or has
 * been written since, may be some guest's only disk, so it is neither listed nor deleted. Only an
 * image that {@link ImageUsage} has just found free is set aside or deleted.
 */
record Shelf(Folders folders) {
  private static final Logger LOG = LoggerFactory.getLogger(Shelf.class);
  private static final String NOTE = ".json";

  /** The targets of links are numbered from here, beyond any guest's disks. */
  private static final int TARGETS = 100_000;

  /**
   * An image that an attempt may leave unused.
   *
   * @param inode its {@linkplain ImageStore.Status#identity identity}
   * @param mostBytes that it can take, which for a sparse image is far less than its length
   * @param writtenEpochNs when it was last written before it was set aside, or 0 if that is unknown
   * @param kept see {@link SetAside#getKept}
   * @param boot the host's when the attempt began. Notes of earlier releases lack it
   * @param heldBecause see {@link SetAside#getHeldBecause}
   * @param waiting its guest has left, and it keeps its name until it is known to be free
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
      @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean kept,
      @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean waiting,
      @JsonInclude(JsonInclude.Include.NON_EMPTY) @Nullable String heldBecause,
      @JsonInclude(JsonInclude.Include.NON_EMPTY) @Nullable String boot) {
    private Entry writtenAt(long epochNs) {
      return new Entry(
          vm,
          attempt,
          store,
          from,
          inode,
          to,
          mostBytes,
          epochNs,
          kept,
          waiting,
          heldBecause,
          boot);
    }

    private Entry waitingIf(boolean unknown) {
      return new Entry(
          vm,
          attempt,
          store,
          from,
          inode,
          to,
          mostBytes,
          writtenEpochNs,
          kept,
          unknown,
          heldBecause,
          boot);
    }

    private Entry held(String why) {
      return new Entry(
          vm, attempt, store, from, inode, to, mostBytes, writtenEpochNs, kept, waiting, why, boot);
    }

    /** The definitions that its own VM has left behind name it too, and do not count. */
    private Subject original() {
      return new Subject(store, from, vm);
    }

    /** Whether it is a file that has yet to be set aside. */
    boolean isInPlace(Folders folders) throws IOException {
      return images(folders) instanceof FileImages files && !files.exists(to);
    }

    private Subject aside() {
      return new Subject(store, to, "");
    }

    private ImageStore images(Folders folders) throws IOException {
      return folders.images(store, to);
    }

    private Entry keptIf(boolean doubtful) {
      return new Entry(
          vm,
          attempt,
          store,
          from,
          inode,
          to,
          mostBytes,
          writtenEpochNs,
          kept || doubtful,
          waiting,
          heldBecause,
          boot);
    }

    private boolean isMeantBy(DeleteDisks order, Status aside) {
      return attempt == order.getAttempt()
          && (!kept || order.getEvenIfKept())
          && List.of("", to).contains(order.getPath())
          && List.of(0L, aside.writtenEpochNs()).contains(order.getWrittenEpochNs());
    }

    /** The image's status, if it is set aside and nobody has used it since. */
    private Optional<Status> spareIn(ImageStore images) throws IOException {
      return images.find(to).orElse(null) instanceof Status aside
              && !images.isOpen(to)
              && (writtenEpochNs == 0 || aside.writtenEpochNs() <= writtenEpochNs)
          ? Optional.of(aside)
          : Optional.empty();
    }
  }

  /** Where an image would be set aside. It throws if the agent could not move it there. */
  String placeFor(String vm, long attempt, int index, String store, String image)
      throws IOException {
    return folders.images(store, image).asideImage(vm, prefix(vm, attempt) + index, image);
  }

  /** It changes no image. A link's target goes with it, if that is in the same store. */
  void expect(String vm, long attempt, int index, String store, String image, long mostBytes)
      throws IOException {
    String to = placeFor(vm, attempt, index, store, image);
    Status now = folders.images(store, image).status(image);
    save(
        new Entry(
            vm,
            attempt,
            store,
            image,
            now.identity(),
            to,
            mostBytes,
            now.writtenEpochNs(),
            false,
            false,
            null,
            Machine.bootId()));
    if (folders.images(store, image).linkTarget(image).orElse(null) instanceof String target) {
      try {
        expect(vm, attempt, TARGETS + index, store, target, mostBytes);
      } catch (IOException e) {
        LOG.warn("the target of a link will stay vm={} cause=\"{}\"", vm, e.getMessage());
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
      long epochNs = entry.images(folders).status(entry.from).writtenEpochNs();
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
   * Sets aside what was expected of an attempt in these stores, unless another guest needs it. An
   * image that somebody may have written is marked as kept.
   *
   * @return whether any image waits, because nobody can tell yet whether it is free
   */
  boolean take(String vm, long attempt, Collection<String> stores, Judge judge, Watch watch)
      throws IOException {
    List<Map.Entry<Path, Entry>> notes = new ArrayList<>(notes(vm, attempt, stores).entrySet());
    // A link is known by its target, so it goes first.
    notes.sort(Comparator.comparing(note -> !Files.isSymbolicLink(Path.of(note.getValue().from))));
    List<Subject> named = new ArrayList<>();
    for (var note : notes) {
      Entry entry = note.getValue();
      if (!entry.images(folders).isSeed(entry.from) && inPlace(entry) != null) {
        named.add(entry.original());
      }
    }
    Map<Subject, ImageUse> uses = judge.of(named);
    Set<Path> waiting = new HashSet<>();
    for (var note : notes) {
      Entry entry = note.getValue();
      if (!(inPlace(entry) instanceof Status now)) {
        entry.images(folders).finishSettingAside(entry.from, entry.to);
      } else if (mustWait(
          entry,
          now,
          note.getKey(),
          // No guest's definition names a copy by its hidden name.
          entry.images(folders).isSeed(entry.from)
              ? ImageUses.FREE
              : uses.getOrDefault(entry.original(), ImageUse.getDefaultInstance()),
          entry.waiting ? Watch.RESTARTED : watch)) {
        waiting.add(note.getKey());
      }
    }
    forgetExpected(vm, attempt, stores, waiting);
    return !waiting.isEmpty();
  }

  /** Null unless the very image that was noted still has its name. */
  private @Nullable Status inPlace(Entry entry) throws IOException {
    ImageStore images = entry.images(folders);
    return !images.exists(entry.to)
            && dataOf(entry.from, images) instanceof Status now
            && now.identity() == entry.inode
        ? now
        : null;
  }

  /** Sets one image aside, leaves it for good, or notes that it waits. */
  private boolean mustWait(Entry entry, Status now, Path note, ImageUse use, Watch watch)
      throws IOException {
    ImageStore images = entry.images(folders);
    String vm = entry.vm;
    String from = entry.from;
    boolean isFree = ImageUses.isFree(use);
    if (ImageUses.isUsed(use)) {
      LOG.warn(
          "left an image to another guest vm={} image={} cause=\"{}\"", vm, from, use.getReason());
      return false;
    } else if (!isFree && entry.waiting) {
      return true;
    } else if (images.hasSnapshots(from)) {
      LOG.warn(
          "left an image of which a snapshot was taken during its move vm={} image={}", vm, from);
      return false;
    } else if (isInUseAgain(entry, now, note)) {
      LOG.warn("left an image that is open or has been written since vm={} image={}", vm, from);
      return false;
    }
    Entry judged = entry.keptIf(isDoubtful(entry, images.status(from), note, watch));
    Folders.save(
        note, judged.waitingIf(!isFree).writtenAt(images.find(from).orElse(now).writtenEpochNs()));
    if (!isFree) {
      LOG.warn(
          "an image keeps its name until it is known to be free vm={} image={} cause=\"{}\"",
          vm,
          from,
          use.getReason());
      return true;
    }
    images.setAside(from, entry.to);
    LOG.info(
        "set aside vm={} attempt={} from={} to={} kept={}",
        vm,
        entry.attempt,
        from,
        entry.to,
        judged.kept);
    images.finishSettingAside(from, entry.to);
    return false;
  }

  /** Null if there is no such image, or it is a link that leads nowhere. */
  private static @Nullable Status dataOf(String image, ImageStore images) throws IOException {
    try {
      return images.status(image);
    } catch (NoSuchFileException none) {
      return null;
    }
  }

  /**
   * {@code cp -p} sets the time of a write back, but not that of the change. A power cut can undo
   * both, and leave the data.
   */
  private boolean isDoubtful(Entry entry, Status now, Path note, Watch watch) throws IOException {
    return watch == Watch.BROKEN
        || (entry.boot != null && !entry.boot.equals(Machine.bootId()))
        || entry.images(folders).times() == ImageStore.Times.NONE
        || (watch == Watch.RESTARTED && !entry.images(folders).hasExactTimes())
        || (now.writtenEpochNs() != entry.writtenEpochNs
            && (watch == Watch.RESTARTED || Pulse.hadEndedBy(now.changed(), note)));
  }

  /** The move may be days old. Its {@link Pulse} has touched the note. */
  private boolean isInUseAgain(Entry entry, Status now, Path note) throws IOException {
    if (entry.images(folders).isSeed(entry.from)) {
      return false;
    }
    return (now.writtenEpochNs() != entry.writtenEpochNs && Pulse.hadEndedBy(now.written(), note))
        || entry.images(folders).staysOpen(entry.from);
  }

  void forgetExpected(String vm, long attempt, Collection<String> stores) throws IOException {
    forgetExpected(vm, attempt, stores, Set.of());
  }

  private void forgetExpected(String vm, long attempt, Collection<String> stores, Set<Path> except)
      throws IOException {
    for (var note : notes(vm, attempt, stores).entrySet()) {
      if (!except.contains(note.getKey())
          && !note.getValue().images(folders).exists(note.getValue().to)) {
        Files.delete(note.getKey());
      }
    }
  }

  /** What must be judged before the images that an order names can be deleted. */
  List<Subject> subjectsOf(DeleteDisks order, String store, Known known) throws IOException {
    Map<String, ImageStore> views = new HashMap<>();
    List<Subject> subjects = new ArrayList<>();
    for (List<Entry> entries : withForgottenSeeds(store, known).values()) {
      for (Entry entry : entries) {
        if (isOrdered(entry, order, views)) {
          subjects.add(entry.aside());
          if (hasVacatedName(entry)) {
            subjects.add(entry.original());
          }
        }
      }
    }
    return subjects;
  }

  private boolean isOrdered(Entry entry, DeleteDisks order, Map<String, ImageStore> views)
      throws IOException {
    return entry.vm.equals(order.getVm())
        && entry
            .spareIn(view(entry, views))
            .filter(aside -> entry.isMeantBy(order, aside))
            .isPresent();
  }

  /** A guest that names the image as it was called means this one, unless another has that name. */
  private boolean hasVacatedName(Entry entry) throws IOException {
    ImageStore images = entry.images(folders);
    return !entry.from.isEmpty() && !images.isSeed(entry.from) && !images.exists(entry.from);
  }

  /**
   * Deletes the images that an order names and that are free. An image that is only expected is
   * left, and so is its note.
   *
   * <p>One that a guest uses where it lies leaves the shelf, or the order would stand until the
   * guest had stopped. One that a guest misses under its old name is marked as kept, which ends the
   * order.
   *
   * @param uses the verdicts on its {@link #subjectsOf subjects}
   * @return whether any image had to stay on the shelf
   */
  boolean delete(DeleteDisks order, String store, Known known, Map<Subject, ImageUse> uses)
      throws IOException {
    Map<String, ImageStore> views = new HashMap<>();
    boolean heldUp = false;
    for (var note : withForgottenSeeds(store, known).entrySet()) {
      boolean ordered = false;
      boolean needed = false;
      for (Entry entry : note.getValue()) {
        if (!isOrdered(entry, order, views)) {
          needed |= view(entry, views).exists(entry.to);
        } else if (leavesTheShelf(entry, note.getKey(), uses)) {
          ordered = true;
        } else {
          needed = true;
          heldUp = true;
        }
      }
      if (ordered && !needed) {
        Files.delete(note.getKey());
      }
    }
    return heldUp;
  }

  private boolean leavesTheShelf(Entry entry, Path note, Map<Subject, ImageUse> uses)
      throws IOException {
    ImageStore images = entry.images(folders);
    String image = entry.to;
    ImageUse unjudged = ImageUse.getDefaultInstance();
    ImageUse aside = uses.getOrDefault(entry.aside(), unjudged);
    ImageUse original =
        hasVacatedName(entry) ? uses.getOrDefault(entry.original(), unjudged) : ImageUses.FREE;
    if (ImageUses.isUsed(aside) || images.isOpen(image) || isOpenWithoutLock(images, image)) {
      Files.deleteIfExists(images.pulseOf(image));
      LOG.warn("kept an image that a guest names, as no longer set aside image={}", image);
    } else if (ImageUses.isUsed(original)) {
      String why = "%s as %s; move it back there".formatted(original.getReason(), entry.from);
      noteHeld(entry, entry.keptIf(true).held(why), note);
      return false;
    } else if (ImageUses.both(aside, original) instanceof ImageUse use && !ImageUses.isFree(use)) {
      noteHeld(entry, entry.held(use.getReason()), note);
      return false;
    } else {
      Files.deleteIfExists(images.pulseOf(image));
      images.delete(image);
      LOG.info("deleted vm={} attempt={} image={}", entry.vm, entry.attempt, image);
    }
    return true;
  }

  /** Only QEMU's programs lock what they open. */
  private static boolean isOpenWithoutLock(ImageStore images, String image) throws IOException {
    return images instanceof FileImages && OpenWriters.find().of(Path.of(image)).isPresent();
  }

  /** A forgotten seed has a note of another kind. */
  private static void noteHeld(Entry was, Entry now, Path note) throws IOException {
    if (!now.equals(was)) {
      LOG.warn("not deleted image={} cause=\"{}\"", now.to, now.heldBecause);
      if (!now.from.isEmpty()) {
        Folders.save(note, now);
      }
    }
  }

  List<SetAside> list(String store, Known known) throws IOException {
    List<Entry> entries =
        withForgottenSeeds(store, known).values().stream().flatMap(List::stream).toList();
    List<SetAside> all = new ArrayList<>();
    Map<String, ImageStore> views = new HashMap<>();
    for (Entry entry : entries) {
      if (entry.spareIn(view(entry, views)).orElse(null) instanceof Status aside) {
        all.add(
            SetAside.newBuilder()
                .setVm(entry.vm)
                .setAttempt(entry.attempt)
                .setPath(entry.to)
                .setBytes(Math.min(entry.mostBytes, aside.lengthBytes()))
                .setStore(store)
                .setKept(entry.kept)
                .setHeldBecause(Strings.nullToEmpty(entry.heldBecause))
                .setWrittenEpochNs(aside.writtenEpochNs())
                .build());
      }
    }
    return all;
  }

  /** A forgotten seed may have copies in several stores. */
  private ImageStore view(Entry entry, Map<String, ImageStore> views) throws IOException {
    ImageStore images = entry.images(folders);
    String key = entry.store + images.getClass();
    if (!views.containsKey(key)) {
      views.put(key, images.forListing());
    }
    return requireNonNull(views.get(key));
  }

  /** By their notes. A forgotten seed has its transfer in place of an attempt. */
  private Map<Path, List<Entry>> withForgottenSeeds(String store, Known known) throws IOException {
    Map<Path, List<Entry>> all = new TreeMap<>();
    notesIn(store, "aside-").forEach((file, entry) -> all.put(file, List.of(entry)));
    SeedNote.forgotten(folders, store, known)
        .forEach(
            (file, seed) -> all.put(file, seed.images().stream().map(Shelf::entryOf).toList()));
    return all;
  }

  private static Entry entryOf(SeedNote.Image copy) {
    return new Entry(
        copy.vm(),
        copy.transfer(),
        copy.store(),
        "",
        0,
        copy.file(),
        copy.sizeBytes(),
        0,
        false,
        false,
        null,
        null);
  }

  /** It reads no other store, since any may hang. */
  Map<Path, Entry> notes(String vm, long attempt, Collection<String> stores) throws IOException {
    Map<Path, Entry> notes = new TreeMap<>();
    for (String store : stores) {
      notes.putAll(notesIn(store, prefix(vm, attempt)));
    }
    return notes;
  }

  Collection<Entry> notesIn(String store) throws IOException {
    return notesIn(store, "aside-").values();
  }

  private Map<Path, Entry> notesIn(String store, String prefix) throws IOException {
    Map<Path, Entry> notes = new TreeMap<>();
    for (Path file :
        folders.hiddenFiles(
            store, "{,%s}%s*%s".formatted(folders.hiddenIn(Path.of(""), ""), prefix, NOTE))) {
      Folders.read(file, Entry.class).ifPresent(entry -> notes.put(file, entry));
    }
    return notes;
  }

  private static String prefix(String vm, long attempt) {
    return "aside-" + Folders.key(vm) + "-" + attempt + ".";
  }
}
