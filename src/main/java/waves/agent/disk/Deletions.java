package waves.agent.disk;

import java.io.IOException;
import java.nio.file.Files;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Predicate;
import waves.agent.hypervisor.Guest;
import waves.agent.storage.DeviceSettings;
import waves.agent.storage.Disk;
import waves.agent.storage.RealPath;
import waves.control.proto.DeleteDisks;

/**
 * Carries out the orders to delete set-aside images, each after asking what the host's guests use.
 */
final class Deletions {
  /** Deletes what an order names in one store. */
  interface Step {
    void deleteIn(String store, Predicate<String> isNamed) throws IOException;
  }

  private final Folders folders;
  private final QemuDiskMoves.Qemus qemus;
  private final Set<DeleteDisks> underWay = ConcurrentHashMap.newKeySet();
  private CompletableFuture<Set<String>> namedFiles = CompletableFuture.completedFuture(Set.of());

  Deletions(Folders folders, QemuDiskMoves.Qemus qemus) {
    this.folders = folders;
    this.qemus = qemus;
  }

  void obey(DeleteDisks order, Step step) throws IOException {
    if (underWay.add(order)) { // The leader repeats an order until the image has gone.
      try {
        delete(order, step);
      } finally {
        underWay.remove(order);
      }
    }
  }

  /** Orders come in bursts, which share one look at the guests. */
  private synchronized CompletableFuture<Set<String>> lookAtGuests() {
    if (namedFiles.isDone()) {
      namedFiles = Workers.begin(this::namedFiles);
    }
    return namedFiles;
  }

  private void delete(DeleteDisks order, Step step) throws IOException {
    Set<String> named = Workers.await(lookAtGuests());
    for (String store : folders.storeOf(order.getPath()).map(Set::of).orElse(folders.stores())) {
      step.deleteIn(store, image -> named.contains(lastName(image)));
    }
  }

  /** The last names of the files that guests use. Many paths can lead to a folder. */
  private Set<String> namedFiles() throws IOException {
    List<Disk> disks = new ArrayList<>(qemus.definedDisks());
    for (Guest guest : qemus.guests()) {
      if (guest.state() != Guest.State.UNDRIVEN) {
        disks.addAll(qemus.disks(guest.vm()));
      }
    }
    Set<String> names = new HashSet<>();
    for (Disk disk : disks) {
      new IscsiLuns().pathOf(disk).map(Deletions::lastName).ifPresent(names::add);
      String path =
          disk.hasPath() && disk.name().startsWith("/") && Files.exists(RealPath.parse(disk.name()))
              ? RealPath.of(disk.name()).path().toString()
              : disk.name();
      names.add(lastName(path));
    }
    return names;
  }

  /** That of a LUN has its target too, since every target has the same numbers. */
  private static String lastName(String image) {
    return image.startsWith(DeviceSettings.ISCSI)
        ? new IscsiLuns().nameOf(image)
        : image.substring(image.lastIndexOf('/') + 1);
  }
}
