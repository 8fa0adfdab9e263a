package waves.agent.disk;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.Iterables;
import com.google.common.collect.ListMultimap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Stream;
import waves.agent.storage.Disk;
import waves.control.guests.ImageUses;
import waves.control.proto.ImageUse;

/** Who needs which image, as one reading of all the guests of this host has found. */
final class ImageUsers {
  private enum Access {
    READS,
    /** Only a snapshot of the guest has it as a disk of its own. */
    OWNS,
    WRITES
  }

  private record User(String vm, Access access) {}

  private final ListMultimap<String, User> byKey = ArrayListMultimap.create();
  private final Map<String, String> doubts = new TreeMap<>();

  /** It follows every name to its file, so it belongs on one of the {@link Workers}. */
  ImageUsers(Map<String, GuestImages> byVm, Folders folders) {
    Map<Disk, ImageKeys> known = new HashMap<>();
    new TreeMap<>(byVm)
        .forEach((vm, images) -> {
          for (Disk disk : Iterables.concat(images.disks(), images.ofSnapshots())) {
            Access access = images.disks().contains(disk) ? Access.WRITES : Access.OWNS;
            var user = new User(vm, disk.readOnly() ? Access.READS : access);
            known
                .computeIfAbsent(disk.onlyRead(), _ -> ImageKeys.of(disk, folders))
                .ofData()
                .forEach(key -> byKey.put(key, user));
          }
          if (!images.doubt().isEmpty()) {
            doubts.put(vm, images.doubt());
          }
        });
  }

  /**
   * Whether a guest would miss the image under its name. No image is free while any guest cannot be
   * read to the end.
   *
   * @param exceptVm does not count, or is empty
   */
  ImageUse use(ImageKeys image, String exceptVm) {
    return verdict(naming(image, exceptVm).map(vm -> vm + " uses it"), exceptVm);
  }

  /** The same, but of the guests that may write the image, under any name. */
  ImageUse useByWriters(ImageKeys image, String exceptVm) {
    return verdict(owning(image, exceptVm).map(vm -> vm + " writes it"), exceptVm);
  }

  /** A guest that is known to name the image. Finding none does not make the image free. */
  Optional<String> naming(ImageKeys image, String exceptVm) {
    return users(image.ofName(), exceptVm).map(User::vm).findFirst();
  }

  /** A guest that is known to have the image as a disk that it writes, now or at its next start. */
  Optional<String> writing(ImageKeys image, String exceptVm) {
    return users(image.ofData(), exceptVm)
        .filter(user -> user.access == Access.WRITES)
        .map(User::vm)
        .findFirst();
  }

  /** The same, or one that would write it in deleting a snapshot or reverting to one. */
  Optional<String> owning(ImageKeys image, String exceptVm) {
    return users(image.ofData(), exceptVm)
        .filter(user -> user.access != Access.READS)
        .map(User::vm)
        .findFirst();
  }

  private Stream<User> users(List<String> keys, String exceptVm) {
    return keys.stream()
        .flatMap(key -> byKey.get(key).stream())
        .filter(user -> !user.vm.equals(exceptVm));
  }

  private ImageUse verdict(Optional<String> user, String exceptVm) {
    return user.map(ImageUses::used)
        .or(() ->
            doubts.entrySet().stream()
                .filter(doubt -> !doubt.getKey().equals(exceptVm))
                .map(doubt -> ImageUses.unknown(doubt.getKey() + " " + doubt.getValue()))
                .findFirst())
        .orElse(ImageUses.FREE);
  }
}
