package waves.agent.disk;

import java.io.IOException;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import waves.agent.disk.ServedImages.User;
import waves.agent.kinds.Copying;
import waves.agent.kinds.ProvedKinds;
import waves.agent.kinds.Trait;
import waves.agent.storage.Disk;
import waves.control.proto.GuestDisk;

/**
 * The disks of shut-off guests that are in Ceph or on block devices. No QEMU tracks their writes,
 * so their copies hold only while their {@linkplain ServedImages#writeStamp stamps} stay the same.
 * A move compares those once more after its guest has been barred from starting, and compares the
 * content of the {@link UnprovedDisks}.
 */
final class IdleDisks {
  private static final int SECTOR_BYTES = 512;

  /** A stamp takes programs to read, and an idle seed is asked about several times a second. */
  private static final Duration STAMP_KEPT = Duration.ofMinutes(1);

  private final Folders folders;
  private final Remembered<String, String> stamps =
      new Remembered<>(image -> storeOf(image).writeStamp(image));

  IdleDisks(Folders folders) {
    this.folders = folders;
  }

  /**
   * Those of a guest's images that are such disks. One that cannot be copied is listed too, so that
   * its guest does not leave it behind.
   *
   * @param drives the guest's disks, of which those images are the tops or the backing images
   */
  List<GuestDisk> among(List<Disk> images, List<StoredDrive> drives) throws IOException {
    Map<String, GuestDisk> disks = new LinkedHashMap<>();
    for (Disk disk : images) {
      if (!disk.readOnly()
          && folders.imageOf(disk).orElse(null) instanceof String image
          && folders.storeOf(image).orElse(null) instanceof String store
          && folders.images(store, image) instanceof ServedImages served) {
        StoredDrive drive =
            drives.stream().filter(each -> each.top().equals(disk)).findFirst().orElse(null);
        GuestDisk.Builder found =
            GuestDisk.newBuilder()
                .setName(drive == null ? image : drive.name())
                .setPath(image)
                .setStore(store)
                .setFormat("raw");
        String obstacle = drive == null ? "it is no disk's own image" : obstacle(drive.traits());
        if (obstacle.isEmpty()) {
          measure(found, served);
        } else {
          found.setObstacle(obstacle);
        }
        disks.put(image, found.build());
      }
    }
    return List.copyOf(disks.values());
  }

  /** It advises a start only if the disk would then be copied. */
  private static String obstacle(List<Trait> traits) {
    if (ProvedKinds.allow(traits, Copying.VOLUME_IDLE)) {
      return "";
    }
    String whileRunning =
        ProvedKinds.obstacle(
            traits.stream().filter(trait -> !trait.equals(Trait.SNAPSHOTS)).toList(),
            Copying.FLAT_LIVE);
    return whileRunning.isEmpty()
        ? "while its guest is shut off, a disk on a block device or in Ceph moves only if it is"
            + " a whole raw image, and the guest has no snapshots. Start the guest, which may then"
            + " be paused"
        : whileRunning;
  }

  private static void measure(GuestDisk.Builder disk, ServedImages store) throws IOException {
    String image = disk.getPath();
    if (!(store.forListing().find(image).orElse(null) instanceof ImageStore.Status status)) {
      disk.setObstacle("it does not exist. Activate or attach it, or take it from the guest");
      return;
    }
    ServedImages.Survey survey = store.survey(image, User.NOBODY);
    long sizeBytes = inWholeSectors(status.lengthBytes());
    disk.setSizeBytes(sizeBytes)
        .setDataBytes(Math.min(sizeBytes, Drive.inSteps(Math.min(sizeBytes, survey.dataBytes()))))
        .setObstacle(survey.obstacle());
    if (!disk.getStore().isEmpty()) {
      disk.setPathInFolder(store.nameOf(image));
    }
  }

  /**
   * The size that QEMU gives an image of this length, which {@code rbd import} can leave uneven.
   */
  static long inWholeSectors(long lengthBytes) {
    return Math.ceilDiv(lengthBytes, SECTOR_BYTES) * SECTOR_BYTES;
  }

  private ServedImages storeOf(String image) throws IOException {
    return (ServedImages) folders.images(folders.storeOf(image).orElseThrow(), image);
  }

  /** By image. Unless they are {@code fresh}, they may be a minute old. */
  Map<String, String> stampsOf(Iterable<String> images, boolean fresh) throws IOException {
    Map<String, String> found = new TreeMap<>();
    for (String image : images) {
      found.put(image, fresh ? stamps.renew(image) : Workers.await(stamps.get(image, STAMP_KEPT)));
    }
    return found;
  }

  /**
   * Opens a disk for its one pass. Its map is fetched only when the pass begins, so that it misses
   * no write from before then.
   */
  Original open(GuestDisk disk, Workers.Call<DataMap> fetchMap) throws IOException {
    ServedBlocks blocks = storeOf(disk.getPath()).read(disk.getPath());
    if (blocks.sizeBytes() != disk.getSizeBytes()) {
      blocks.close();
      throw new IOException("its disk %s was resized during its copy".formatted(disk.getName()));
    }
    return new Original() {
      private @Nullable DataMap map;

      @Override
      public Nbd.Status status(long from, long to) throws IOException {
        if (map == null) {
          map = fetchMap.run();
        }
        return map.status(from, to);
      }

      @Override
      public void read(List<Nbd.Extent> extents, Nbd.Reader reader) throws IOException {
        blocks.read(extents, reader);
      }

      @Override
      public void close() throws IOException {
        blocks.close();
      }
    };
  }
}
