package waves.agent.disk;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;
import static java.util.Objects.requireNonNull;

import com.google.common.collect.Iterables;
import com.google.common.hash.Hashing;
import com.google.common.io.MoreFiles;
import java.io.Closeable;
import java.io.IOException;
import java.net.ProtocolException;
import java.nio.ByteBuffer;
import java.nio.file.AccessDeniedException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import waves.agent.storage.RealPath;
import waves.agent.storage.Subfolders;
import waves.control.proto.FileState;
import waves.control.proto.OfferedDisk;
import waves.control.proto.OfferedFile;
import waves.control.proto.Transfer;

/**
 * The destination's end of the read-only files of one stream, such as ISOs, kernels and templates.
 * Many guests may need the same one, and it crosses once for each store.
 *
 * <p>A file that the store already has under its name, with the same hash, is used as it is, if it
 * is no guest's own. Any other is copied into the folder {@code .waves/files}, which all hosts of
 * the store share, by whichever stream has locked it. It gets a name that guests can use only when
 * an attempt needs it. Until then each transfer that wants it holds a hard link, and it is deleted
 * with the last.
 */
final class ReadOnlyReceiver implements Closeable {
  private static final String POOL = "files";
  private static final String PARTIAL = ".part";

  /**
   * What this host says of the files around the copies.
   *
   * @param mayRead tells the paths outside the disk folders that an arriving guest may read
   * @param group the one that the agent shares with QEMU
   */
  record Host(
      Folders folders,
      FileDigests digests,
      ImageUsers others,
      Templates templates,
      Predicate<String> mayRead,
      int group) {}

  /** {@code wasLocal} says that it is in no store at its source. */
  private record Wanted(OfferedFile offer, String store, boolean wasLocal) {}

  /** The file that this stream has locked, and is writing. */
  private record Intake(int index, SparseFile partial, ImageStore.Room room) {}

  private final Transfer transfer;
  private final Host host;
  private final List<Wanted> files = new ArrayList<>();
  private final List<FileState> states = new ArrayList<>();
  private volatile @Nullable Intake intake;
  private volatile boolean closed;

  /** It may take long, since it hashes the files that seem to be here already. */
  ReadOnlyReceiver(Transfer transfer, List<OfferedDisk> offered, Host host) throws IOException {
    this.transfer = transfer;
    this.host = host;
    for (int i = 0; i < offered.size(); i++) {
      String store = transfer.getDisks(i).getStore();
      boolean wasLocal = transfer.getDisks(i).getFromStore().isEmpty();
      offered
          .get(i)
          .getReadOnlyFilesList()
          .forEach(file -> files.add(new Wanted(file, store, wasLocal)));
    }
    if (!files.stream().map(Wanted::store).allMatch(host.folders.byStore()::containsKey)) {
      files.clear(); // A store such as a Ceph pool holds no files, so the source keeps them all.
    }
    for (Wanted file : files) {
      states.add(isHeld(file) ? held() : FileState.getDefaultInstance());
    }
  }

  private static FileState held() {
    return FileState.newBuilder().setHeld(true).build();
  }

  List<FileState> states() {
    return List.copyOf(states);
  }

  private boolean isHeld(Wanted file) throws IOException {
    if (find(file, 0).isPresent()) {
      return true;
    }
    Path whole = pooled(file, "");
    try {
      hold(file, whole);
      return matches(file, whole);
    } catch (NoSuchFileException none) {
      return false;
    }
  }

  /** Where guests can already use the file, over the right backing image. */
  private Optional<Path> find(Wanted file, int depth) throws IOException {
    String backing = file.offer.getBacking();
    if (depth > files.size()) {
      throw new ProtocolException("its source has offered images that rest on each other");
    } else if (beneath(file) instanceof Wanted lower) {
      if (!(find(lower, depth + 1).orElse(null) instanceof Path found)) {
        return Optional.empty();
      }
      backing = found.toString();
    }
    List<Path> own = places(file);
    List<Path> places = new ArrayList<>(own);
    String original = file.offer.getPath();
    // A store that is being emptied may be mounted here, though the agent was not told of it.
    if (file.wasLocal && host.folders.storeOf(original).isEmpty() && host.mayRead.test(original)) {
      places.addFirst(RealPath.parse(original));
    }
    for (Path place : places) {
      if (Files.isRegularFile(place)
          && Files.size(place) == file.offer.getLengthBytes()
          && host.others.owning(ImageKeys.of(place.toString()), transfer.getVm()).isEmpty()
          && host.templates.mayBeShared(place, transfer.getVm(), own.indexOf(place) > 0)
          && matches(file, place)
          && (!isQcow2(file) || leadsTo(place, backing))) {
        return Optional.of(place);
      }
    }
    return Optional.empty();
  }

  private static boolean leadsTo(Path image, String backing) throws IOException {
    return Qcow2Header.read(image).filter(header -> header.leadsTo(image, backing)).isPresent();
  }

  private static boolean isQcow2(Wanted file) {
    return file.offer.getFormat().equals("qcow2");
  }

  private @Nullable Wanted beneath(Wanted file) {
    return Iterables.find(
        files, lower -> lower.offer.getPath().equals(file.offer.getBacking()), null);
  }

  private List<Path> places(Wanted file) throws IOException {
    List<Path> places = new ArrayList<>();
    for (String name : Names.toTry(file.offer.getPathInFolder(), file.offer.getDigest())) {
      places.add(host.folders.place(file.store, name));
    }
    return places;
  }

  private boolean matches(Wanted file, Path path) throws IOException {
    try {
      if (Files.size(path) != file.offer.getLengthBytes()) {
        return false;
      }
      String format = file.offer.getFormat();
      boolean isHidden = isEntry(path, pooled(file, "")) || isEntry(path, pooled(file, PARTIAL));
      return (isHidden
              ? host.digests.ofHidden(path, format)
              : host.digests.ofTemplate(path, format))
          .equals(file.offer.getDigest());
    } catch (AccessDeniedException closed) {
      return false;
    }
  }

  /** A file is in the pool only until it has a name that guests can use. */
  private static boolean isEntry(Path path, Path entry) throws IOException {
    try {
      return Files.isSameFile(path, entry);
    } catch (NoSuchFileException none) {
      return false;
    }
  }

  /** Two files share an entry only if they would also share a name, and a backing image. */
  private String key(Wanted file) {
    List<String> facts = new ArrayList<>();
    Wanted each = file;
    for (int depth = 0; each != null && depth <= files.size(); depth++) {
      Wanted lower = beneath(each);
      facts.addAll(List.of(each.offer.getDigest(), each.offer.getPathInFolder()));
      facts.add(lower == null ? each.offer.getBacking() : "");
      each = lower;
    }
    return Hashing.sha256().hashString(String.join("\0", facts), UTF_8).toString();
  }

  private Path pooled(Wanted file, String suffix) throws IOException {
    return pool(host.folders, file.store).resolve(key(file) + suffix);
  }

  private static Path pool(Folders folders, String store) throws IOException {
    return folders.of(store).resolve(Folders.HIDDEN).resolve(POOL);
  }

  /** The transfer's own link to an entry of the pool, which goes with the rest of its seed. */
  private Path link(Wanted file) throws IOException {
    return host.folders.makeHidden(file.store).resolve(SeedNote.prefix(transfer) + key(file));
  }

  private void hold(Wanted file, Path entry) throws IOException {
    Path link = link(file);
    if (!Files.exists(link) || !Files.isSameFile(link, entry)) {
      Files.deleteIfExists(link);
      Files.createLink(link, entry);
    }
  }

  /** The source offers to send a file. Returns whether its state has changed. */
  boolean ask(long index) throws IOException {
    if (index < 0 || index >= files.size()) {
      throw new ProtocolException("the source named a file that it has not offered");
    }
    Wanted file = files.get((int) index);
    if (intake != null || states.get((int) index).getHeld()) {
      return false;
    } else if (!isHeld(file)) {
      SparseFile partial = claim(file);
      if (partial == null) {
        return false;
      }
      intake = new Intake((int) index, partial, host.folders.images(file.store).room());
      if (closed) {
        close();
      }
      long from = Math.min(partial.length(), file.offer.getLengthBytes());
      states.set((int) index, FileState.newBuilder().setWantedFrom(from).build());
      return true;
    }
    states.set((int) index, held());
    return true;
  }

  /** Null while another stream is writing the file, or has just finished it. */
  private @Nullable SparseFile claim(Wanted file) throws IOException {
    Path partial = pooled(file, PARTIAL);
    Path link = link(file);
    Subfolders.openLikeParent(Files.createDirectories(requireNonNull(partial.getParent())));
    try {
      if (Files.exists(partial)) {
        hold(file, partial);
      } else { // The link comes first, or the entry could be swept away as unwanted.
        Files.deleteIfExists(link);
        ImageServer.createEmpty(link, host.group);
        Files.createLink(partial, link);
      }
      var opened = SparseFile.toWrite(link);
      boolean claimed = false;
      try {
        claimed = opened.claim() && Files.isSameFile(partial, link);
        return claimed ? opened : null;
      } finally {
        if (!claimed) {
          opened.close();
        }
      }
    } catch (FileAlreadyExistsException | NoSuchFileException overtaken) {
      return null;
    }
  }

  void write(long offset, ByteBuffer piece) throws IOException {
    Intake open = intake();
    OfferedFile offer = files.get(open.index).offer;
    if (offset < 0 || offset > offer.getLengthBytes() - piece.remaining()) {
      throw new ProtocolException("the source named a range that is in no file");
    }
    DiskReceiver.requireSpace(open.room, "the copy of " + offer.getPath());
    open.partial.write(offset, piece);
  }

  /** A power cut can leave a partial copy with wrong bytes, which only this check finds. */
  void end() throws IOException {
    Intake open = intake();
    Wanted file = files.get(open.index);
    Path partial = pooled(file, PARTIAL);
    try (SparseFile copy = open.partial) {
      copy.setLength(file.offer.getLengthBytes());
      copy.flush();
      copy.dropCache(new Nbd.Extent(0, copy.length()));
      if (!matches(file, copy.path)) {
        Files.delete(partial);
        throw new IOException(
            "the copy of %s has the wrong hash, and will be made again"
                .formatted(file.offer.getPath()));
      }
      Files.move(partial, pooled(file, ""), ATOMIC_MOVE);
    }
    intake = null;
    states.set(open.index, held());
  }

  private Intake intake() throws ProtocolException {
    if (intake instanceof Intake open) {
      return open;
    }
    throw new ProtocolException("the source sent a file that was not asked for");
  }

  /**
   * For an attempt: gives each file a name that its guest can use. A file keeps that name whatever
   * becomes of the attempt, since another guest may have come to use it.
   */
  List<MovedDisk> publish() throws IOException {
    List<MovedDisk> published = new ArrayList<>();
    for (Wanted file : files) {
      published.add(MovedDisk.of(file.offer, publish(file)));
    }
    return published;
  }

  private Path publish(Wanted file) throws IOException {
    if (find(file, 0).orElse(null) instanceof Path found) {
      return found;
    }
    var backing =
        beneath(file) instanceof Wanted lower
            ? new Qcow2Header.Backing(publish(lower).toString(), lower.offer.getFormat())
            : new Qcow2Header.Backing(file.offer.getBacking(), "");
    for (Path place : places(file)) {
      if (find(file, 0).orElse(null) instanceof Path found) { // Another attempt may be faster.
        return found;
      } else if (!Folders.exists(place)
          && host.others.naming(ImageKeys.of(place.toString()), transfer.getVm()).isEmpty()
          && tryToPublish(file, place, backing)) {
        return place;
      }
    }
    throw new IOException("it has no free name for " + file.offer.getPath());
  }

  private boolean tryToPublish(Wanted file, Path place, Qcow2Header.Backing backing)
      throws IOException {
    Path link = link(file);
    if (!Files.exists(link) || !matches(file, link)) {
      throw new IOException("the copy of %s has yet to be made".formatted(file.offer.getPath()));
    } else if (isQcow2(file)) {
      try (var copy = SparseFile.toWrite(link)) {
        Qcow2Header.rebase(copy, place, backing);
        copy.flush();
      }
      host.digests.noteHidden(FileStamp.of(link), file.offer.getFormat(), file.offer.getDigest());
    }
    Subfolders.make(requireNonNull(place.getParent()));
    try {
      Files.createLink(place, link);
    } catch (FileAlreadyExistsException overtaken) {
      return false;
    }
    host.folders.syncName(file.store, place);
    Files.deleteIfExists(pooled(file, ""));
    host.templates.published(place);
    return true;
  }

  /** Deletes the copies in a store that no transfer of any host wants. */
  static void sweep(Folders folders, String store) throws IOException {
    Path pool = pool(folders, store);
    for (Path entry : Files.isDirectory(pool) ? MoreFiles.listFiles(pool) : List.<Path>of()) {
      try {
        if ((int) Files.getAttribute(entry, "unix:nlink") == 1) {
          Files.delete(entry);
        }
      } catch (NoSuchFileException sweptByAnother) {
        // That is as good.
      }
    }
  }

  /** Leaves a partial copy for any stream to go on with. */
  @Override
  public void close() throws IOException {
    closed = true;
    if (intake instanceof Intake open) {
      open.partial.close();
    }
  }
}
