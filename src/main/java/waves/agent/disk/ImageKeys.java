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
  private static final String ENDING = "ending\0";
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
    endingsOf(disk, folders).forEach(ending -> names.add(ENDING + ending));
    return disk.hasPath() && disk.name().startsWith("/")
        ? ofFile(disk.name(), names)
        : new ImageKeys(names, names);
  }

  /**
   * What the image could be called in a store that this host reaches, but was not told of: each
   * ending of its name, before and after its links are followed.
   */
  private static List<String> endingsOf(Disk disk, Folders folders) {
    List<String> names = new ArrayList<>();
    if (disk.hasPath() && disk.name().startsWith("/")) {
      Path named = RealPath.parse(disk.name());
      Path real = StorageProbe.answers(named) ? RealPath.followed(disk.name()) : named;
      for (Path path : List.of(named.normalize(), real)) {
        String store = folders.storeOf(path.toString()).orElse(null);
        if (store == null) {
          names.add(path.toString());
        } else if (store.isEmpty() && folders.byStore().get("") instanceof Path local) {
          // A store may be mounted within the local folder, but cannot be that folder.
          names.add(path.startsWith(local) ? local.relativize(path).toString() : "");
        }
      }
    } else if (folders.storeOf(disk).isEmpty()) {
      names.add("/" + disk.name().replaceFirst("@.*", ""));
      new IscsiLuns().pathOf(disk).ifPresent(lun -> names.add("/" + new IscsiLuns().nameOf(lun)));
    }
    List<String> endings = new ArrayList<>();
    for (String name : names) {
      for (int at = name.indexOf('/'); at >= 0; at = name.indexOf('/', at + 1)) {
        endings.add(name.substring(at + 1));
      }
    }
    return endings;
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
    List<String> names =
        new ArrayList<>(
            List.of(folders.stores().contains(store) ? inStore(store, name) : ENDING + name));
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
