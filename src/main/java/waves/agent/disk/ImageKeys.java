package waves.agent.disk;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import waves.agent.qemu.StorageProbe;
import waves.agent.storage.DeviceSettings;
import waves.agent.storage.Disk;
import waves.agent.storage.RealPath;
import waves.control.guests.ImageUses;
import waves.control.proto.GuestDisk;

/**
 * Recognises one image under all its names. Two names that share any key are the same image.
 *
 * @param ofName shared by the names that lead nowhere once the image is renamed, whether they go
 *     through symbolic links or bind mounts
 * @param ofData shared by all that reach its bytes, as hard links and second device nodes do too
 */
record ImageKeys(List<String> ofName, List<String> ofData) {
  private static final String FILE = "file\0";
  private static final String DEVICE = "device\0";
  private static final int FILE_TYPE = 0170000;
  private static final int BLOCK_DEVICE = 0060000;

  /** Of an image as a guest's definition names it. */
  static ImageKeys of(Disk disk, Folders folders) {
    List<String> names = new ArrayList<>();
    if (folders.imageOf(disk).orElse(null) instanceof String image
        && folders.storeOf(image).orElse(null) instanceof String store) {
      names.add(image);
      try {
        names.add(inStore(store, folders.images(store, image).nameOf(image)));
      } catch (IOException noName) {
        // Another host can ask only about an image that has one.
      }
    }
    new IscsiLuns().pathOf(disk).map(ImageKeys::ofLun).ifPresent(names::add);
    return disk.hasPath() && disk.name().startsWith("/")
        ? ofFile(disk.name(), names)
        : new ImageKeys(names, names);
  }

  /** Of an image as one of this host's stores names it. It need not exist. */
  static ImageKeys of(String image) {
    List<String> names = new ArrayList<>(List.of(image));
    if (image.startsWith(DeviceSettings.ISCSI)) {
      names.add(ofLun(image));
    }
    return image.startsWith("/") ? ofFile(image, names) : new ImageKeys(names, names);
  }

  /** Of an image as another host of its store names it, which may mount that elsewhere. */
  static ImageKeys of(String store, String name, Folders folders) {
    List<String> names = new ArrayList<>(List.of(inStore(store, name)));
    return folders.byStore().get(store) instanceof Path folder
        ? ofFile(folder + "/" + name, names)
        : new ImageKeys(names, names);
  }

  /**
   * The {@linkplain GuestDisk#getImageKeysList keys} by which the leader compares guests' disks.
   */
  static List<Long> forListing(String store, String image, Folders folders) throws IOException {
    if (!image.startsWith("/") || !StorageProbe.answers(RealPath.parse(image))) {
      return List.of();
    }
    List<String> keys = new ArrayList<>();
    of(image).ofData.stream()
        .filter(key -> key.startsWith(FILE) || key.startsWith(DEVICE))
        .forEach(key -> keys.add(folders.host() + "\0" + key));
    if (!store.isEmpty()
        && folders.images(store, image) instanceof FileImages files
        && files.holds(image)) {
      keys.add(inStore(store, files.nameOf(files.linkTarget(image).orElse(image))));
    }
    return keys.stream().map(ImageUses::keyOf).toList();
  }

  private static String inStore(String store, String name) {
    return "store\0" + store + "\0" + name;
  }

  /** A target can have several portals, so the portal is left out. */
  private static String ofLun(String path) {
    return "lun\0" + new IscsiLuns().nameOf(path);
  }

  /** A file whose storage hangs is known by its path alone. */
  private static ImageKeys ofFile(String name, List<String> names) {
    Path path = RealPath.parse(name);
    names.add("path\0" + path);
    if (!StorageProbe.answers(path)) {
      return new ImageKeys(names, names);
    }
    Path real = RealPath.followed(name);
    names.add("path\0" + real);
    List<String> data = new ArrayList<>();
    try {
      if (real.getParent() instanceof Path folder) {
        names.add("entry\0" + Files.getAttribute(folder, "fileKey") + real.getFileName());
      }
      if (((int) Files.getAttribute(real, "unix:mode") & FILE_TYPE) == BLOCK_DEVICE) {
        names.add(DEVICE + Files.getAttribute(real, "unix:rdev"));
      }
      data.add(FILE + Files.getAttribute(real, "fileKey"));
    } catch (IOException absentOrHidden) {
      // Its paths are all that there is to go by.
    }
    data.addAll(names);
    return new ImageKeys(names, data);
  }
}
