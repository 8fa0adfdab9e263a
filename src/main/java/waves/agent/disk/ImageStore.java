package waves.agent.disk;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import waves.control.proto.DiskFolder;
import waves.control.proto.OfferedDisk;

/**
 * One store's images, as this host reaches them. There is an implementation for each kind of
 * storage, and it only keeps images. {@link SeedNote}, {@link LentCopy} and {@link Shelf} decide
 * when that is safe, and keep their notes in the store's {@linkplain Folders#hidden hidden folder}.
 *
 * <p>An image is known by a string that only its store interprets, such as a file's path. Any
 * method may wait for as long as the storage hangs.
 */
interface ImageStore {
  /**
   * What the storage says of an image. For a symbolic link, it is of the link itself.
   *
   * @param identity tells the image from a later one of the same name
   * @param written when its data was last written
   * @param changed the same, except that no program can set it back
   */
  record Status(long identity, FileTime written, FileTime changed, long lengthBytes) {
    long writtenEpochNs() {
      return written.to(TimeUnit.NANOSECONDS);
    }
  }

  /** How much the times in a {@link Status} tell of writes that the agent has not watched. */
  enum Times {
    /** Every write changes them, and they are quick to read. */
    EXACT,
    /** They may miss a minute of writes, and are too slow to read in a guest's pause. */
    COARSE,
    /** The storage keeps none. */
    NONE
  }

  /** A check that is cheap enough to repeat after every few MiB of a copy. */
  interface Room {
    boolean isLeft() throws IOException;
  }

  // Identifying images.

  /** The image that a leaf of QEMU's block graph has open, if that is in this store. */
  Optional<String> imageOf(JsonNode leaf);

  /** Whether this name is one of the store's, whether or not such an image exists. */
  boolean holds(String image);

  /** The image's name within the store, which its copy gets in another store. */
  String nameOf(String image) throws IOException;

  /** Whether this is the hidden name of one of this host's copies. */
  boolean isSeed(String image) throws IOException;

  default Times times() {
    return Times.EXACT;
  }

  default boolean hasExactTimes() {
    return times() == Times.EXACT;
  }

  /** The name under which a guest could have the image open. */
  default String realName(String image) throws IOException {
    return image;
  }

  /** Empty only if there is surely no such image. */
  Optional<Status> find(String image) throws IOException;

  default boolean exists(String image) throws IOException {
    return find(image).isPresent();
  }

  /** The status of the image's data, at the end of any links. */
  default Status status(String image) throws IOException {
    return find(image).orElseThrow(() -> new NoSuchFileException(image));
  }

  /** The image in this store that a symbolic link leads to. It is empty for any other image. */
  default Optional<String> linkTarget(String image) throws IOException {
    return Optional.empty();
  }

  /** Whether any program has the image open, on any host that the storage knows of. */
  boolean isOpen(String image) throws IOException;

  /**
   * The same store, for looks that are frequent or at many images, whose answers may be some
   * seconds old.
   */
  default ImageStore forListing() throws IOException {
    return this;
  }

  /** Whether the image is open even after the time that an ending QEMU needs to close it. */
  boolean staysOpen(String image) throws IOException;

  /** The store's size and free space, for listings. */
  DiskFolder.Builder space() throws IOException;

  Room room() throws IOException;

  /** Adds what a destination must know of the store that a disk leaves. */
  void describe(OfferedDisk.Builder disk) throws IOException;

  // Creating and opening copies.

  /** The image that a seed of this name has. No guest's definition names it. */
  String seedImage(String name) throws IOException;

  /**
   * Makes a copy, in place of any earlier one of that seed.
   *
   * @param group the one that the agent shares with QEMU
   */
  void create(SeedNote.Image copy, OfferedDisk original, int group) throws IOException;

  /** Whether the copy was made with data that may match its original. */
  default boolean isClone(SeedNote.Image copy) throws IOException {
    return false;
  }

  /** Whether the copy exists, and the agent may write it. */
  boolean isUsable(SeedNote.Image copy) throws IOException;

  /** Gives a forgotten seed's copy to a new seed. */
  void rename(SeedNote.Image copy, SeedNote.Image to) throws IOException;

  /** Throws if the storage has lost a write to the copy. A second call then passes. */
  void sync(SeedNote.Image copy) throws IOException;

  /** Has this host forget what it has cached of the copy and flushed. */
  void dropCache(SeedNote.Image copy) throws IOException;

  /** Starts a server that writes the copy. {@code label} names the copy in errors. */
  ImageServer open(SeedNote.Image copy, String label) throws IOException;

  /** The file in which the agent notes, for a copy that is lent, that it still watches it. */
  Path pulseOf(String image) throws IOException;

  // Publishing a copy under its guest's own name for it.

  /**
   * The name under which an arriving guest will open a disk. It throws if the store could not give
   * a copy that name, for any reason but that an image has it.
   *
   * @param hadCopies the store has had copies of this disk before
   */
  String place(String vm, OfferedDisk disk, boolean hadCopies) throws IOException;

  /** How the guest's definition names a copy, once that is published in this place. */
  default DiskAddress addressOf(SeedNote.Image copy, String place) throws IOException {
    return DiskAddress.ofPath(place);
  }

  /** It never replaces an image, and its effect outlasts a power cut. */
  void publish(SeedNote.Image copy, String place) throws IOException;

  boolean isPublished(SeedNote.Image copy, String place) throws IOException;

  /** Takes the guest's name away from the copy, and leaves any other image of that name. */
  void withdraw(SeedNote.Image copy, String place) throws IOException;

  /**
   * For a published copy that only the agent has written. Storage that is full may hold up the
   * {@link #withdraw} of a copy, and every guest's writes, until something is deleted.
   */
  default void deleteIfStorageIsFull(SeedNote.Image copy) throws IOException {}

  /** Leaves a copy that is published to the guest, so that it is no longer the seed's. */
  void disown(SeedNote.Image copy) throws IOException;

  // Setting aside and deleting.

  /**
   * What an image would be called once it is set aside. The last part of that, after any slash,
   * contains {@code name}. It changes no image, and throws if the agent could not set this one
   * aside.
   */
  String asideImage(String vm, String name, String image) throws IOException;

  /** Whether the storage keeps snapshots of the image, which no copy has. */
  default boolean hasSnapshots(String image) throws IOException {
    return false;
  }

  /** Moves an image to where no guest's definition names it. */
  void setAside(String image, String aside) throws IOException;

  /** Completes a {@link #setAside} that a power cut may have interrupted, or does nothing. */
  void finishSettingAside(String image, String aside) throws IOException;

  /**
   * Deletes an image that is set aside, or a seed's copy. One that is published stays its guest's.
   */
  void delete(String image) throws IOException;

  /** Deletes the copy that one of an ended seed's files in the hidden folder stands for, if any. */
  default void deleteCopyNotedIn(Path file) throws IOException {}
}
