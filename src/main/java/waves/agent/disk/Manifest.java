package waves.agent.disk;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.toSet;

import com.google.common.collect.Maps;
import com.google.common.hash.Hashing;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import waves.agent.disk.ServedImages.User;
import waves.agent.qemu.QemuCommands;
import waves.agent.storage.RealPath;
import waves.control.proto.DiskCopy;
import waves.control.proto.GuestDisk;
import waves.control.proto.OfferedDisk;
import waves.control.proto.Transfer;

/**
 * All that could be copied of one guest, or all that one transfer copies.
 *
 * <p>A transfer ends when its guest's list of disks changes. So read-only files are not listed by
 * themselves, but ride with a disk of their store, and a change of CD costs no seed.
 *
 * @param stamps of each file when it was looked at, by its path
 * @param idleStamps the same for its {@link IdleDisks}
 */
record Manifest(List<Part> parts, Map<String, FileStamp> stamps, Map<String, String> idleStamps) {
  /** The name of the empty disk that the read-only files ride with if the guest has no other. */
  static final String STAND_IN = "read-only files";

  /**
   * One disk of a listing. It is a flattened disk if it has only a drive, and the stand-in or one
   * of the {@link IdleDisks} if it has no drive and no file of either kind.
   *
   * @param drive set if a QEMU writes it, and so can track those writes
   * @param file set if it is copied byte for byte
   * @param idleFile set if it is flattened from the files of a guest that is shut off
   */
  record Part(
      GuestDisk disk,
      @Nullable Drive drive,
      @Nullable Belonging file,
      @Nullable IdleFile idleFile,
      List<Belonging> readOnly) {
    Part(GuestDisk disk, @Nullable Drive drive, @Nullable Belonging file) {
      this(disk, drive, file, null, List.of());
    }

    boolean isIdle() {
      return drive == null && idleFile == null && !disk.getAsFile();
    }

    boolean hasBacking() {
      return drive != null ? drive.hasBacking() : idleFile != null && idleFile.paths().size() > 1;
    }

    /** How many of a stream's positions it takes up. */
    long spanBytes() {
      return file == null ? disk.getSizeBytes() : FileCopy.SPAN_BYTES;
    }

    /** Describes it for the destination. It may take long, since it hashes the read-only files. */
    OfferedDisk offer(Folders folders, FileDigests digests) throws IOException {
      ImageStore images = folders.images(disk.getStore(), disk.getPath());
      OfferedDisk.Builder offer = OfferedDisk.newBuilder().setDisk(disk);
      // Another writer would change the image unseen, so the storage is asked afresh.
      if (images instanceof ServedImages served
          && served.obstacleNow(disk.getPath(), isIdle() ? User.NOBODY : User.ITS_GUEST)
              instanceof String obstacle
          && !obstacle.isEmpty()) {
        throw cannotCopy(disk.getName(), obstacle);
      }
      images.describe(offer);
      if (disk.getAsFile()) {
        offer.getDiskBuilder().setFormat(FileCopy.FORMAT).setSizeBytes(spanBytes());
      }
      if (file != null) {
        offer.setFile(file.offer()).setPathInFolder(nameInFolder(file, folders));
      } else if (!disk.getAsFile()) {
        offer.setPathInFolder(images.nameOf(Path.of(disk.getPath()).normalize().toString()));
        Optional.ofNullable(drive).map(Drive::qcow2).ifPresent(offer::setQcow2);
        Optional.ofNullable(idleFile).map(IdleFile::qcow2).ifPresent(offer::setQcow2);
      }
      for (Belonging each : readOnly) {
        Path path = RealPath.parse(each.path());
        offer.addReadOnlyFiles(
            each.offer()
                .setPathInFolder(nameInFolder(each, folders))
                .setLengthBytes(Files.size(path))
                .setDigest(digests.of(path, each.format())));
      }
      return offer.build();
    }

    /** The paths of the files whose content must not change while they are copied. */
    Stream<String> stillFiles() {
      return Stream.concat(
          idleFile == null ? Stream.empty() : idleFile.paths().stream(),
          Stream.concat(Stream.ofNullable(drive == null ? file : null), readOnly.stream())
              .map(Belonging::path));
    }
  }

  /** Finds a guest's belongings, given the paths of its disks that cannot be flattened. */
  interface Finder {
    List<Belonging> find(Set<String> unflattenable) throws IOException;
  }

  /**
   * @param keepsChains says to copy every disk that has a backing image byte for byte
   * @param renamable says that the guest's definitions will follow a change of name
   */
  static Manifest of(
      List<Drive> drives,
      List<StoredDrive> stored,
      List<GuestDisk> idle,
      Finder finder,
      boolean keepsChains,
      boolean renamable,
      Folders folders,
      FileDigests known)
      throws IOException {
    List<Belonging> found =
        finder.find(
            drives.stream()
                .filter(drive -> drive.needsItsFile() || (keepsChains && drive.hasBacking()))
                .map(drive -> drive.disk().getPath())
                .collect(toSet()));
    List<IdleFile> idleFiles = IdleFile.among(stored, found, keepsChains, known);
    List<Belonging> files = IdleFile.besides(idleFiles, found);
    Map<String, Belonging> own = new HashMap<>();
    files.stream().filter(file -> !file.readOnly()).forEach(file -> own.put(file.path(), file));
    List<Part> parts = new ArrayList<>();
    for (Drive drive : drives) {
      Belonging file = own.remove(drive.disk().getPath());
      Drive copied = file == null ? drive : drive.asFile(file.obstacle());
      parts.add(new Part(copied.disk(), copied, file));
    }
    for (IdleFile each : idleFiles) {
      parts.add(
          new Part(
              each.disk(),
              null,
              own.remove(each.file().path()),
              each.isFlattened() ? each : null,
              List.of()));
    }
    idle.forEach(disk -> parts.add(new Part(disk, null, null)));
    for (Belonging file : files) {
      if (own.containsKey(file.path())) {
        GuestDisk disk =
            fileDisk("file " + file.path(), file.store())
                .setPath(file.path())
                .setDataBytes(dataBytes(file, known))
                .setObstacle(file.obstacle())
                .setOnlyInSnapshots(file.onlyInSnapshots())
                .build();
        parts.add(new Part(disk, null, file));
      }
    }
    if (files.stream().anyMatch(file -> file.store().isEmpty())
        && parts.stream().noneMatch(part -> part.disk.getStore().isEmpty())) {
      parts.add(new Part(fileDisk(STAND_IN, "").build(), null, null));
    }
    List<Belonging> riders = new ArrayList<>(files.stream().filter(Belonging::readOnly).toList());
    List<Part> loaded = new ArrayList<>();
    for (Part part : parts) {
      GuestDisk.Builder disk = part.disk.toBuilder();
      List<Belonging> its =
          riders.stream().filter(file -> file.store().equals(disk.getStore())).toList();
      riders.removeAll(its);
      for (Belonging file : its) {
        disk.setDataBytes(disk.getDataBytes() + dataBytes(file, known));
        if (disk.getObstacle().isEmpty() && !file.obstacle().isEmpty()) {
          disk.setObstacle("it needs %s, and %s".formatted(file.path(), file.obstacle()));
        }
      }
      disk.setReadOnlyFiles(its.size())
          .addAllImageKeys(ImageKeys.forListing(disk.getStore(), disk.getPath(), folders))
          .setMayBeRenamed(
              renamable && (disk.getAsFile() || folders.storeOf(disk.getPath()).isPresent()));
      loaded.add(new Part(disk.build(), part.drive, part.file, part.idleFile, its));
    }
    return new Manifest(loaded, Map.of(), Map.of());
  }

  private static GuestDisk.Builder fileDisk(String name, String store) {
    return GuestDisk.newBuilder().setName(name).setStore(store).setAsFile(true);
  }

  private static long dataBytes(Belonging file, FileDigests known) throws IOException {
    return file.obstacle().isEmpty() ? known.dataBytes(RealPath.parse(file.path())) : 0;
  }

  List<GuestDisk> disks() {
    return parts.stream().map(Part::disk).toList();
  }

  /**
   * The parts that a transfer copies, in its order, with their files' stamps.
   *
   * @param qmp null for a guest that has no QEMU
   */
  Manifest of(Transfer transfer, @Nullable QemuCommands qmp) throws IOException {
    Map<String, Part> byName = Maps.uniqueIndex(parts, part -> part.disk.getName());
    List<Part> chosen = new ArrayList<>();
    for (DiskCopy copy : transfer.getDisksList()) {
      Part part = byName.get(copy.getName());
      String obstacle = part == null ? "it is not in a disk folder" : part.disk.getObstacle();
      if (part == null || !obstacle.isEmpty()) {
        if (qmp != null) {
          Bitmaps.removeFromSnapshotted(qmp);
        }
        throw cannotCopy(copy.getName(), obstacle);
      }
      if (!part.disk.getStore().equals(copy.getFromStore())) {
        throw new IOException("its disk %s is now on other storage".formatted(copy.getName()));
      }
      chosen.add(part);
    }
    return new Manifest(chosen, stampsOf(chosen), Map.of());
  }

  static IOException cannotCopy(String disk, String obstacle) {
    return new IOException("its disk %s cannot be copied: %s".formatted(disk, obstacle));
  }

  List<String> idleImages() {
    return parts.stream().filter(Part::isIdle).map(part -> part.disk.getPath()).toList();
  }

  /** See {@link IdleDisks#stampsOf}. */
  Manifest withIdleStamps(IdleDisks idle, boolean fresh) throws IOException {
    return new Manifest(parts, stamps, idle.stampsOf(idleImages(), fresh));
  }

  private static Map<String, FileStamp> stampsOf(List<Part> parts) throws IOException {
    Map<String, FileStamp> stamps = new HashMap<>();
    for (Part part : parts) {
      if (part.file != null && part.drive != null) {
        long outline = part.drive.isTrackedByItsTables() ? TrackedImage.outlineOf(part.drive) : 0;
        stamps.put(
            part.file.path(), FileStamp.of(RealPath.parse(part.file.path())).identity(outline));
      }
      for (String path : part.stillFiles().toList()) {
        stamps.put(path, FileStamp.of(RealPath.parse(path)));
      }
    }
    return stamps;
  }

  /**
   * It comes between the stamps and the reading. A write to a mapped page that is already dirty
   * moves no time, and a flush leaves no such page.
   */
  void flushStillFiles() throws IOException {
    for (String path : parts.stream().flatMap(Part::stillFiles).toList()) {
      try (var file = FileChannel.open(RealPath.parse(path))) {
        file.force(false);
      } catch (IOException cannotBeSynced) {
        // A read-only file system may refuse that. Any other trouble will fail the reading.
      }
    }
  }

  /** Throws if a file has been replaced, or has been written where no QEMU tracks that. */
  void requireUnchanged(IdleDisks idle, boolean fresh) throws IOException {
    for (String image :
        Maps.difference(idleStamps, idle.stampsOf(idleImages(), fresh))
            .entriesDiffering()
            .keySet()) {
      throw new IOException("its disk %s was written during its copy".formatted(image));
    }
    for (String path : Maps.difference(stamps, stampsOf(parts)).entriesDiffering().keySet()) {
      throw new IOException("its file %s was changed during its copy".formatted(path));
    }
  }

  /** Whether every disk of the transfer could be copied, with all the images beneath it. */
  boolean covers(Transfer transfer) {
    List<String> names = transfer.getDisksList().stream().map(DiskCopy::getName).toList();
    var chosen =
        new Manifest(
            parts.stream()
                .filter(part -> names.contains(part.disk.getName()))
                .filter(part -> part.disk.getObstacle().isEmpty())
                .toList(),
            Map.of(),
            Map.of());
    List<String> paths = chosen.files().stream().map(Belonging::path).toList();
    return chosen.parts.size() == names.size()
        && chosen.files().stream()
            .allMatch(file -> file.backing().isEmpty() || paths.contains(file.backing()));
  }

  List<Belonging> files() {
    return Stream.concat(ownFiles().stream(), readOnlyFiles().stream()).toList();
  }

  List<Drive> drives() {
    return parts.stream().map(Part::drive).filter(Objects::nonNull).toList();
  }

  List<Belonging> ownFiles() {
    return parts.stream().map(Part::file).filter(Objects::nonNull).toList();
  }

  List<Belonging> readOnlyFiles() {
    return parts.stream().flatMap(part -> part.readOnly.stream()).toList();
  }

  long dataBytes() {
    return parts.stream().mapToLong(part -> part.disk.getDataBytes()).sum();
  }

  /**
   * Stands for the guest's own files as they were stamped, and for their places in the stream. It
   * is 0 if there are none. See {@link Checkpoint#files}.
   */
  long fingerprint() {
    return parts.stream().allMatch(part -> part.file == null && part.idleFile == null)
            && idleStamps.isEmpty()
        ? 0
        : hash(parts.stream().map(this::factsOf));
  }

  private Object factsOf(Part part) {
    if (part.file != null) {
      return List.of(part.file.path(), part.file.backing(), stampOf(part.file.path()));
    } else if (part.idleFile != null) {
      return List.of(
          part.idleFile.drive(), part.idleFile.paths().stream().map(this::stampOf).toList());
    }
    return part.isIdle() ? List.of(part.spanBytes(), idleStamps) : part.spanBytes();
  }

  /** As {@link #fingerprint}, but of the read-only files too. */
  long fingerprintOfAll() {
    return stamps.isEmpty() && idleStamps.isEmpty()
        ? 0
        : hash(
            Stream.concat(
                Stream.of(fingerprint()),
                readOnlyFiles().stream().map(file -> stampOf(file.path()))));
  }

  /** A new mount may give a device another number. */
  private String stampOf(String path) {
    FileStamp stamp = Objects.requireNonNull(stamps.get(path));
    return stamp.boot()
        + " "
        + stamp.inode()
        + " "
        + stamp.lengthBytes()
        + " "
        + stamp.written()
        + " "
        + stamp.changed();
  }

  private static long hash(Stream<?> facts) {
    return Hashing.sha256().hashString(facts.toList().toString(), UTF_8).asLong() >>> 1 | 1;
  }

  /** The name that a file should get below a disk folder. One from outside keeps only its last. */
  static String nameInFolder(Belonging file, Folders folders) throws IOException {
    return folders.storeOf(file.path()).orElse(null) instanceof String store
        ? folders.pathIn(store, file.path())
        : String.valueOf(Path.of(file.path()).getFileName());
  }
}
