package waves.agent.disk;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.base.Ascii;
import com.google.common.hash.Hashing;
import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import waves.agent.storage.DeviceSettings;
import waves.agent.storage.Disk;
import waves.control.proto.DiskFolder;
import waves.control.proto.OfferedDisk;

/**
 * The block devices of a store, such as logical volumes or iSCSI LUNs. Few of those can be renamed,
 * so a copy keeps the path that it was made with, and a device that is set aside stays where it is.
 * Only this host's notes say which is which.
 *
 * <p>A guest's device is known by its path, a copy as {@code volume:STORE:NAME}, and a device that
 * is set aside as {@code device:PATH/NAME}. The last two have a note of that name.
 */
final class DeviceImages implements ServedImages {
  private static final Logger LOG = LoggerFactory.getLogger(DeviceImages.class);
  private static final Duration FACTS_KEPT = Duration.ofSeconds(10);
  private static final String ASIDE = "device:";
  private static final String NOTE = ".volume";
  private static final FileTime UNKNOWN = FileTime.fromMillis(0);

  /**
   * A device that this host answers for. A copy's note is written before its volume is made.
   *
   * @param name the one that the program was given, which no other volume ever has
   * @param path empty until the program has answered
   * @param identity tells the device from another that gets its path
   * @param published a guest may have it as its disk, so it does not end with its seed
   */
  private record Note(String name, long sizeBytes, String path, long identity, boolean published) {
    Note published(boolean now) {
      return new Note(name, sizeBytes, path, identity, now);
    }
  }

  /** Where notes are kept. */
  interface Notes {
    /** Makes the folder, and returns it. */
    Path make() throws IOException;
  }

  private final String prefix;
  private final String ofCopies;
  private final @Nullable VolumeProgram program;
  private final Path notes;
  private final Notes maker;
  private final Devices devices;
  private final Remembered<String, Optional<Devices.Facts>> facts;

  /** Whether this is the view that {@link #forListing} returns. */
  private final boolean remembers;

  DeviceImages(String store, DeviceSettings settings, Path notes, Notes maker) {
    prefix = settings.prefix();
    ofCopies = "volume:%s:".formatted(store);
    program = settings.program() instanceof Path given ? new VolumeProgram(given, prefix) : null;
    this.notes = notes;
    this.maker = maker;
    devices = prefix.startsWith(DeviceSettings.ISCSI) ? new IscsiLuns() : new KernelDevices();
    facts = new Remembered<>(devices::find);
    remembers = false;
  }

  private DeviceImages(DeviceImages same) {
    prefix = same.prefix;
    ofCopies = same.ofCopies;
    program = same.program;
    notes = same.notes;
    maker = same.maker;
    devices = same.devices;
    facts = same.facts;
    remembers = true;
  }

  /** The kernel answers at once, but a question to a target starts a program. */
  @Override
  public ImageStore forListing() {
    return devices instanceof IscsiLuns ? new DeviceImages(this) : this;
  }

  Path notes() {
    return notes;
  }

  boolean canCreate() {
    return program != null;
  }

  private VolumeProgram program() throws IOException {
    if (program == null) {
      throw new IOException(
          "it cannot create volumes in %s: add ,program=PROGRAM to that &devices= of its agent's --hypervisor, or give the agent a folder"
              .formatted(prefix));
    }
    return program;
  }

  @Override
  public Optional<String> imageOf(JsonNode leaf) {
    return devices.pathOf(leaf).filter(path -> path.startsWith(prefix));
  }

  Optional<String> imageOf(Disk disk) {
    return devices.pathOf(disk).filter(path -> path.startsWith(prefix));
  }

  @Override
  public boolean holds(String image) {
    return image.startsWith(prefix)
        || image.startsWith(ofCopies)
        || image.startsWith(ASIDE + prefix);
  }

  @Override
  public String nameOf(String image) {
    return image.startsWith(prefix)
        ? devices.nameOf(image)
        : image.substring(isSeed(image) ? ofCopies.length() : image.lastIndexOf('/') + 1);
  }

  @Override
  public boolean isSeed(String image) {
    return image.startsWith(ofCopies);
  }

  @Override
  public Times times() {
    return Times.NONE;
  }

  /** Nothing tells which of a device's blocks hold data. Those that are zero still send nothing. */
  @Override
  public Survey survey(String image, User user) throws IOException {
    return new Survey(Long.MAX_VALUE, obstacleNow(image, user));
  }

  @Override
  public String obstacleNow(String image, User user) throws IOException {
    return user == User.NOBODY ? devices.obstacleWhileIdle(image) : "";
  }

  @Override
  public String writeStamp(String image) throws IOException {
    return devices.writeStamp(deviceOf(image));
  }

  @Override
  public ServedBlocks read(String image) throws IOException {
    return new ServedBlocks(devices.serverArguments(deviceOf(image), false), image, () -> {});
  }

  @Override
  public Optional<Status> find(String image) throws IOException {
    if (image.startsWith(prefix)) {
      return statusOf(image);
    }
    return noteOf(image).orElse(null) instanceof Note note && !note.path.isEmpty()
        ? statusOf(note.path).filter(device -> device.identity() == note.identity)
        : Optional.empty();
  }

  private Optional<Status> statusOf(String path) throws IOException {
    return (remembers ? Workers.await(facts.get(path, FACTS_KEPT)) : devices.find(path))
        .map(found ->
            new Status(
                Hashing.farmHashFingerprint64().hashString(found.identity(), UTF_8).asLong(),
                UNKNOWN,
                UNKNOWN,
                found.sizeBytes()));
  }

  /** The path of the device that an image's name stands for. It throws if that is gone. */
  private String deviceOf(String image) throws IOException {
    var _ = status(image);
    return image.startsWith(prefix) ? image : requireNote(image).path;
  }

  @Override
  public String realName(String image) throws IOException {
    return devices.realName(deviceOf(image));
  }

  @Override
  public boolean isOpen(String image) throws IOException {
    return exists(image) && devices.isOpen(deviceOf(image));
  }

  @Override
  public boolean staysOpen(String image) throws IOException {
    return exists(image) && devices.staysOpen(deviceOf(image));
  }

  @Override
  public DiskFolder.Builder space() throws IOException {
    return program == null ? DiskFolder.newBuilder() : program.space();
  }

  /** A volume has all its space from the start. */
  @Override
  public Room room() {
    return () -> true;
  }

  @Override
  public void describe(OfferedDisk.Builder disk) {
    disk.setIsDevice(true);
  }

  @Override
  public String seedImage(String name) {
    return ofCopies + name;
  }

  /** The volume may hold its last user's data, over which the first pass writes data or zeros. */
  @Override
  public void create(SeedNote.Image copy, OfferedDisk original, int group) throws IOException {
    delete(copy.file());
    String name =
        "%s-%s-%08x"
            .formatted(
                Ascii.truncate(copy.vm(), 40, ""),
                Ascii.truncate(original.getDisk().getName(), 20, ""),
                ThreadLocalRandom.current().nextInt());
    var note = new Note("waves-" + name.replaceAll("[^\\w-]", "_"), copy.sizeBytes(), "", 0, false);
    note(copy.file(), note);
    String path = program().create(note.name, note.sizeBytes);
    facts.forget(path);
    Status made = statusOf(path).orElseThrow(() -> new NoSuchFileException(path));
    note(copy.file(), new Note(note.name, note.sizeBytes, path, made.identity(), false));
    if (made.lengthBytes() != copy.sizeBytes()) {
      delete(copy.file());
      throw new IOException(
          "its new volume %s had %,d bytes, and a guest's disk must keep its size of %,d. Resize the disk to a size that this store can give"
              .formatted(path, made.lengthBytes(), copy.sizeBytes()));
    }
  }

  @Override
  public boolean isUsable(SeedNote.Image copy) throws IOException {
    return find(copy.file()).filter(device -> device.lengthBytes() == copy.sizeBytes()).isPresent();
  }

  @Override
  public void rename(SeedNote.Image copy, SeedNote.Image to) throws IOException {
    if (!copy.file().equals(to.file())) {
      delete(to.file());
      Files.move(fileOf(copy.file(), NOTE), fileOf(to.file(), NOTE));
      Folders.sync(notes);
    }
  }

  /** Copies are written past the page cache, so a write that is lost has been reported. */
  @Override
  public void sync(SeedNote.Image copy) {}

  @Override
  public void dropCache(SeedNote.Image copy) {}

  @Override
  public ImageServer open(SeedNote.Image copy, String label) throws IOException {
    String device = deviceOf(copy.file());
    if (devices.isClosedToAgent(device)) {
      program().grant(device);
    }
    return new ImageServer(devices.serverArguments(device, true), label).gatheringWrites();
  }

  @Override
  public Path pulseOf(String image) {
    return fileOf(image, ".pulse");
  }

  private Path fileOf(String image, String ending) {
    return notes.resolve(nameOf(image) + ending);
  }

  private Optional<Note> noteOf(String image) throws IOException {
    return Folders.read(fileOf(image, NOTE), Note.class);
  }

  private Note requireNote(String image) throws IOException {
    return noteOf(image).orElseThrow(() -> new NoSuchFileException(image));
  }

  private void note(String image, Note note) throws IOException {
    var _ = maker.make();
    Folders.save(fileOf(image, NOTE), note);
  }

  /**
   * A volume's path is known only once it is made, so this name has no image, and never clashes.
   */
  @Override
  public String place(String vm, OfferedDisk disk, boolean hadCopies) throws IOException {
    var _ = program();
    if (!disk.getDisk().getFormat().equals("raw")) {
      throw new IOException(
          "its disk %s is not a raw image, and only those move to a volume. Give the agent a folder too"
              .formatted(disk.getDisk().getName()));
    }
    var _ = maker.make();
    return ofCopies + Folders.key(vm + "-" + disk.getDisk().getName());
  }

  @Override
  public DiskAddress addressOf(SeedNote.Image copy, String place) throws IOException {
    return devices.addressOf(requireNote(copy.file()).path);
  }

  @Override
  public void publish(SeedNote.Image copy, String place) throws IOException {
    note(copy.file(), requireNote(copy.file()).published(true));
  }

  @Override
  public boolean isPublished(SeedNote.Image copy, String place) throws IOException {
    return exists(copy.file()) && requireNote(copy.file()).published;
  }

  /** A volume that is out of sight, as one that is not active, may have been used, and is left. */
  @Override
  public void withdraw(SeedNote.Image copy, String place) throws IOException {
    if (exists(copy.file())) {
      note(copy.file(), requireNote(copy.file()).published(false));
    }
  }

  @Override
  public void disown(SeedNote.Image copy) throws IOException {
    forget(copy.file());
  }

  @Override
  public String asideImage(String vm, String name, String image) throws IOException {
    var _ = maker.make();
    String aside = ASIDE + deviceOf(image) + "/" + name;
    // Wiped schedulers count attempts from 1 again.
    return noteOf(aside).isPresent() ? asideImage(vm, name + "+", image) : aside;
  }

  @Override
  public void setAside(String image, String aside) throws IOException {
    Status device = status(image);
    forgetEarlierStays(deviceOf(image));
    note(aside, new Note("", device.lengthBytes(), deviceOf(image), device.identity(), false));
  }

  /**
   * A device that is set aside again has been in use since, perhaps by another VM. An earlier note
   * would let that VM's data be released under the first one's name.
   */
  private void forgetEarlierStays(String path) throws IOException {
    try (DirectoryStream<Path> files = Files.newDirectoryStream(maker.make(), "aside-*" + NOTE)) {
      for (Path file : files) {
        if (Folders.read(file, Note.class).filter(note -> note.path.equals(path)).isPresent()) {
          Files.delete(file);
        }
      }
    }
  }

  @Override
  public void finishSettingAside(String image, String aside) throws IOException {
    if (isSeed(image) && exists(aside)) {
      forget(image);
    }
  }

  /** It releases no device that has only taken over the noted one's path. */
  @Override
  public void delete(String image) throws IOException {
    if (noteOf(image).orElse(null) instanceof Note note && !note.published) {
      if (note.path.isEmpty()) { // The agent that asked for it has not heard the answer.
        releaseUnheardOf(note);
      } else if (program == null) {
        LOG.warn("no program releases this device, so it is left to you device={}", note.path);
      } else if (exists(image) || statusOf(note.path).isEmpty()) {
        program.release(note.path);
      }
    }
    forget(image);
  }

  /**
   * The same request gives the same volume. If it fails again, as for want of space, there is none.
   */
  private void releaseUnheardOf(Note note) throws IOException {
    String path;
    try {
      path = program().create(note.name, note.sizeBytes);
    } catch (IOException neverMade) {
      LOG.info(
          "a volume seems never to have been made name={} cause=\"{}\"",
          note.name,
          neverMade.getMessage());
      return;
    }
    program().release(path);
  }

  private void forget(String image) throws IOException {
    Files.deleteIfExists(fileOf(image, NOTE));
    Folders.syncParent(fileOf(image, NOTE));
  }

  @Override
  public void deleteCopyNotedIn(Path file) throws IOException {
    String name = String.valueOf(file.getFileName());
    if (name.endsWith(NOTE)) {
      delete(seedImage(name.substring(0, name.length() - NOTE.length())));
    }
  }
}
