package waves.agent.disk;

import static java.util.Objects.requireNonNull;

import com.google.common.io.Closer;
import java.io.Closeable;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import waves.agent.disk.ServedImages.User;
import waves.control.proto.GuestDisk;

/**
 * The disks of a shut-off guest that can be written without a change of their stamps: a device from
 * beneath or by another host, and an RBD image that has no object map. Nothing proves that their
 * seeds are current, so the attempt that moves them compares them with their copies by hashes. See
 * journal/current-copies.md.
 *
 * <p>Each stays open from then until the attempt's end. Where the storage shows every opening of an
 * image, that proves that nobody else has written it since.
 */
final class UnprovedDisks implements Closeable {
  private record Opened(Original original, ServedImages store, Optional<String> openingStamp) {}

  private final Map<String, ServedImages> stores = new HashMap<>();
  private final Map<String, Opened> opened = new HashMap<>();
  private final Closer readers = Closer.create();
  private long dataBytes;

  /** Finds them among the parts that an attempt moves. */
  UnprovedDisks(List<Manifest.Part> parts, Folders folders) throws IOException {
    for (Manifest.Part part : parts) {
      GuestDisk disk = part.disk();
      if (part.isIdle()
          && folders.images(disk.getStore(), disk.getPath()) instanceof ServedImages store
          && !store.stampsEveryWrite(disk.getPath())) {
        stores.put(disk.getPath(), store);
        dataBytes += disk.getDataBytes();
      }
    }
  }

  boolean isEmpty() {
    return stores.isEmpty();
  }

  boolean has(Manifest.Part part) {
    return stores.containsKey(part.disk().getPath());
  }

  long dataBytes() {
    return dataBytes;
  }

  /** Whether one of them is an RBD image, whose time would be trusted once it is set aside. */
  boolean anyHasTimes() {
    return stores.values().stream().anyMatch(store -> store.times() != ImageStore.Times.NONE);
  }

  /** Opens one of them, and keeps it open. The stamp is read after the agent's own opening. */
  Original open(GuestDisk disk, Workers.Call<Original> opening) throws IOException {
    String image = disk.getPath();
    ServedImages store = requireNonNull(stores.get(image));
    Original original = readers.register(opening.run());
    opened.put(image, new Opened(original, store, store.openingStamp(image)));
    if (store.obstacleNow(image, User.NOBODY) instanceof String obstacle && !obstacle.isEmpty()) {
      throw Manifest.cannotCopy(disk.getName(), obstacle);
    }
    return original;
  }

  /**
   * Behind the bar: throws if somebody has opened the disk since it was compared.
   *
   * @return its reader if the storage cannot tell, so that only its content can
   */
  Optional<Original> inDoubt(GuestDisk disk) throws IOException {
    if (!(opened.get(disk.getPath()) instanceof Opened then)) {
      return Optional.empty();
    } else if (!then.store.openingStamp(disk.getPath()).equals(then.openingStamp)) {
      throw written(disk);
    }
    return Optional.of(then.original).filter(_ -> then.openingStamp.isEmpty());
  }

  static IOException written(GuestDisk disk) {
    return new IOException("its disk %s was written during its copy".formatted(disk.getPath()));
  }

  @Override
  public void close() throws IOException {
    readers.close();
  }
}
