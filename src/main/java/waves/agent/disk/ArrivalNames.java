package waves.agent.disk;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import waves.control.proto.GuestDisk;
import waves.control.proto.OfferedDisk;
import waves.control.proto.Transfer;

/**
 * Chooses the names under which arriving guests will open their disks on this host. A disk keeps
 * its name if that is free. Otherwise it gets another, unless something fixes its path.
 */
final class ArrivalNames {
  private final Folders folders;

  /** By name, the VM whose seed is bound for it. Two that arrive at once then get two names. */
  private final Map<String, String> promised = new ConcurrentHashMap<>();

  ArrivalNames(Folders folders) {
    this.folders = folders;
  }

  /**
   * One for each offered disk. It replaces whatever was chosen for the VM before.
   *
   * @param hadCopies the stores have had copies of these disks before
   */
  List<MovedDisk> choose(
      Transfer transfer, List<OfferedDisk> offered, ImageUsers others, boolean hadCopies)
      throws IOException {
    String vm = transfer.getVm();
    release(vm);
    List<MovedDisk> moved = new ArrayList<>();
    for (OfferedDisk disk : offered) {
      String store = transfer.getDisks(moved.size()).getStore();
      ImageStore images = folders.imagesFor(store, disk);
      GuestDisk original = disk.getDisk();
      if (original.getAsFile() && !folders.byStore().containsKey(store)) {
        throw new IOException(
            "its disk %s must be copied as a file, and store %s holds no files. Give its own store another moves_to"
                .formatted(original.getName(), store));
      }
      Path place =
          Path.of(
              original.getAsFile() && !disk.hasFile()
                  ? images.seedImage(SeedNote.prefix(transfer) + "stand-in")
                  : choose(vm, disk, images, others, hadCopies, moved));
      moved.add(
          disk.hasFile()
              ? MovedDisk.of(disk.getFile(), place)
              : new MovedDisk(
                  original.getPath(), place, original.getFormat(), original.getSizeBytes()));
    }
    return moved;
  }

  private String choose(
      String vm,
      OfferedDisk disk,
      ImageStore images,
      ImageUsers others,
      boolean hadCopies,
      List<MovedDisk> earlier)
      throws IOException {
    boolean renamable = disk.getDisk().getMayBeRenamed();
    for (String name : Names.toTry(disk.getPathInFolder(), vm)) {
      String place = images.place(vm, disk.toBuilder().setPathInFolder(name).build(), hadCopies);
      Optional<String> clash = clash(vm, place, images, others, earlier);
      if (!renamable && clash.isPresent()) {
        throw new IOException(clash.get());
      } else if (clash.isEmpty() && (!renamable || promised.putIfAbsent(place, vm) == null)) {
        return place;
      }
    }
    throw new IOException("it has no free name for " + disk.getPathInFolder());
  }

  private Optional<String> clash(
      String vm, String place, ImageStore images, ImageUsers others, List<MovedDisk> earlier)
      throws IOException {
    if (images.exists(place)) {
      return Optional.of(isTaken(place));
    } else if (earlier.stream().anyMatch(disk -> disk.to().toString().equals(place))) {
      return Optional.of("two of its disks would both become %s: rename one".formatted(place));
    }
    return others
        .naming(ImageKeys.of(place), vm)
        .map(other ->
            "its domain %s names %s too, and would start on this guest's disk"
                .formatted(other, place));
  }

  private static String isTaken(String place) {
    return "it already has %s %s, which is not replaced"
        .formatted(place.startsWith("/") ? "a file" : "an image", place);
  }

  /** Throws if an image has taken the name that a VM's disk must have. */
  void requireStillFree(String vm, String place, ImageStore images) throws IOException {
    if (!vm.equals(promised.get(place)) && images.exists(place)) {
      throw new IOException(isTaken(place));
    }
  }

  void release(String vm) {
    promised.values().removeIf(vm::equals);
  }
}
