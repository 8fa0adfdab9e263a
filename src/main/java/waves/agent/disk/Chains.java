package waves.agent.disk;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import waves.agent.storage.RealPath;
import waves.control.proto.OfferedDisk;
import waves.control.proto.OfferedFile;
import waves.control.proto.Transfer;

/**
 * Settles whether a transfer flattens its guest's backing chains or keeps them. A flattened copy is
 * the default, since it holds nothing that the guest has overwritten. Keeping a chain sends less if
 * the destination has one of its images, or will need that for other guests too.
 *
 * <p>Only the destination knows. So a source first offers flattened disks, with a sketch of their
 * chains, and offers the chains on its next stream if it is asked to.
 */
final class Chains {
  /** By VM, the transfer from this host whose destination has asked for chains. */
  private final Map<String, Long> asked = new ConcurrentHashMap<>();

  void askedFor(Transfer transfer) {
    asked.put(transfer.getVm(), transfer.getId());
  }

  boolean areAskedFor(Transfer transfer) {
    return asked.getOrDefault(transfer.getVm(), 0L) == transfer.getId();
  }

  void forget(Transfer transfer) {
    asked.remove(transfer.getVm(), transfer.getId());
  }

  /** The read-only files that a part would gain by keeping the chains. None is hashed yet. */
  static List<OfferedFile> sketch(
      String vm, Manifest.Part flattened, Manifest.Part kept, ImageUsers others, Folders folders)
      throws IOException {
    List<OfferedFile> images = new ArrayList<>();
    for (Belonging image : kept.readOnly()) {
      if (!flattened.readOnly().contains(image)) {
        images.add(
            OfferedFile.newBuilder()
                .setPathInFolder(Manifest.nameInFolder(image, folders))
                .setLengthBytes(Files.size(RealPath.parse(image.path())))
                .setHasOtherUsers(others.naming(ImageKeys.of(image.path()), vm).isPresent())
                .build());
      }
    }
    return images;
  }

  /**
   * At a destination. Copies that have been begun keep their form. A file of the same name and
   * length is only a hint: if its hash turns out to differ, the image is copied beside it.
   */
  static boolean areWanted(Transfer transfer, List<OfferedDisk> offered, Folders folders)
      throws IOException {
    if (offered.stream().allMatch(disk -> disk.getCouldRestOnCount() == 0)) {
      return false;
    } else if (SeedNote.read(SeedNote.file(transfer, folders)).orElse(null) instanceof SeedNote seed
        && seed.images().size() == offered.size()) {
      return seed.images().stream().filter(image -> image.format().equals(FileCopy.FORMAT)).count()
          > offered.stream().filter(disk -> disk.getDisk().getAsFile()).count();
    }
    for (int i = 0; i < offered.size(); i++) {
      for (OfferedFile image : offered.get(i).getCouldRestOnList()) {
        Path place = folders.place(transfer.getDisks(i).getStore(), image.getPathInFolder());
        if (image.getHasOtherUsers()
            || (Files.isRegularFile(place) && Files.size(place) == image.getLengthBytes())) {
          return true;
        }
      }
    }
    return false;
  }
}
