package waves.agent.disk;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.collect.Iterables;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import waves.agent.kinds.Copying;
import waves.agent.kinds.ProvedKinds;
import waves.agent.kinds.Trait;
import waves.agent.qemu.StorageProbe;
import waves.agent.storage.RealPath;
import waves.control.proto.GuestDisk;
import waves.control.proto.Qcow2Options;
import waves.site.Json;

/**
 * A disk of a shut-off guest whose image is a file. It is listed and copied just as its {@link
 * Drive} would be if the guest ran: under the same name, and flattened unless that would lose
 * something. So a start or a stop costs its seed only a check by hashes.
 *
 * @param file its top image, as it would be copied byte for byte
 * @param qcow2 null for any other format
 */
record IdleFile(StoredDrive drive, Belonging file, GuestDisk disk, @Nullable Qcow2Options qcow2) {
  /**
   * @param files all that would go with the guest if nothing were flattened
   * @param keepsChains says to copy a disk that has a backing image byte for byte
   */
  static List<IdleFile> among(
      List<StoredDrive> drives, List<Belonging> files, boolean keepsChains, FileDigests known)
      throws IOException {
    List<IdleFile> found = new ArrayList<>();
    for (StoredDrive drive : drives) {
      Belonging file =
          files.stream()
              .filter(own -> !own.readOnly() && own.path().equals(drive.top().name()))
              .filter(own -> found.stream().noneMatch(earlier -> earlier.file.equals(own)))
              .findFirst()
              .orElse(null);
      if (file == null || !file.obstacle().isEmpty()) {
        continue;
      }
      List<JsonNode> images = new ArrayList<>();
      for (StoredDrive.Image image : drive.chain()) {
        images.add(describe(image, known));
      }
      boolean flattens =
          ProvedKinds.allow(traitsOf(drive, images), Copying.FLAT_IDLE)
              && !(keepsChains && images.size() > 1)
              && standsAlone(drive, file, files);
      found.add(of(drive, file, images, flattens, known).withChain(files));
    }
    return found;
  }

  private static IdleFile of(
      StoredDrive drive, Belonging file, List<JsonNode> images, boolean flattens, FileDigests known)
      throws IOException {
    long sizeBytes = images.getFirst().path("virtual-size").asLong();
    GuestDisk.Builder disk =
        GuestDisk.newBuilder()
            .setName(drive.name())
            .setPath(file.path())
            .setStore(file.store())
            .setSizeBytes(sizeBytes);
    if (!flattens) {
      disk.setAsFile(true).setDataBytes(known.dataBytes(RealPath.parse(file.path())));
      return new IdleFile(drive, file, disk.build(), null);
    }
    disk.setFormat(file.format()).setDataBytes(Drive.dataBytes(images, sizeBytes));
    boolean isQcow2 = file.format().equals("qcow2");
    return new IdleFile(
        drive, file, disk.build(), isQcow2 ? Drive.optionsOf(images.getFirst()) : null);
  }

  /** The leader counts a flattened disk's backing images among the files that leave its store. */
  private IdleFile withChain(List<Belonging> files) {
    String store = file.store();
    GuestDisk.Builder listed = disk.toBuilder();
    GuestDisk.Builder above = listed;
    for (StoredDrive.Image image : Iterables.skip(drive.chain(), 1)) {
      if (store.isEmpty()
          || !isFlattened()
          || files.stream()
              .noneMatch(
                  lower -> lower.isNamed(image.file().name()) && lower.store().equals(store))) {
        break;
      }
      above = above.getBackingBuilder().setFormat(image.format());
    }
    return new IdleFile(drive, file, listed.build(), qcow2);
  }

  /** What {@code qemu-img info} says of an image, or nothing if it is no file that can be read. */
  private static JsonNode describe(StoredDrive.Image image, FileDigests known) throws IOException {
    if (!image.file().hasPath() || !image.file().name().startsWith("/")) {
      return Json.MAPPER.missingNode();
    }
    Path path = RealPath.parse(image.file().name());
    if (!StorageProbe.answers(path)) {
      throw new IOException("the storage of " + path + " does not answer");
    }
    return Files.isRegularFile(path)
        ? known.description(image.file().name(), image.format())
        : Json.MAPPER.missingNode();
  }

  private static List<Trait> traitsOf(StoredDrive drive, List<JsonNode> images) {
    List<Trait> traits = new ArrayList<>(drive.traits());
    if (images.getFirst().has("snapshots")) {
      traits.add(Trait.SNAPSHOTS);
    }
    if (images.getFirst().at("/format-specific/data").has("bitmaps")) {
      traits.add(Trait.BITMAPS);
    }
    for (JsonNode image : images) {
      JsonNode header = image.at("/format-specific/data");
      if (image.isMissingNode() || header.path("corrupt").asBoolean()) {
        traits.add(Trait.DAMAGED);
      }
      if (image.path("encrypted").asBoolean()) {
        traits.add(Trait.ENCRYPTED);
      }
      if (header.has("data-file")) {
        traits.add(Trait.DATA_FILE);
      }
    }
    return traits;
  }

  /** Whether no other image rests on it, and no other name or writer leads into its chain. */
  private static boolean standsAlone(StoredDrive drive, Belonging file, List<Belonging> files) {
    List<String> paths = pathsOf(drive);
    return file.names().size() <= 1
        && files.stream()
            .filter(other -> !other.equals(file))
            .noneMatch(other ->
                other.backing().equals(file.path())
                    || (!other.readOnly() && paths.contains(other.path())));
  }

  /** The files that must still be copied byte for byte, beside these disks. */
  static List<Belonging> besides(List<IdleFile> disks, List<Belonging> files) {
    Set<String> spared = new HashSet<>();
    disks.stream().filter(IdleFile::isFlattened).forEach(disk -> spared.addAll(disk.paths()));
    for (int before = -1; before != spared.size(); ) {
      before = spared.size();
      files.stream()
          .filter(file -> !spared.contains(file.path()))
          .forEach(file -> spared.remove(file.backing()));
    }
    return files.stream().filter(file -> !spared.contains(file.path())).toList();
  }

  boolean isFlattened() {
    return !disk.getAsFile();
  }

  List<String> paths() {
    return pathsOf(drive);
  }

  private static List<String> pathsOf(StoredDrive drive) {
    return drive.chain().stream().map(image -> image.file().name()).toList();
  }

  /**
   * Opens it for its one pass. The reader takes no lock, so the owner can still start the guest.
   * What is then read is wrong, which the {@link FileStamp}s of its images show.
   */
  Original open() throws IOException {
    ObjectNode chain = null;
    for (StoredDrive.Image image : drive.chain().reversed()) {
      chain = ImageServer.options(image.file().name(), image.format(), chain);
    }
    var server = new ImageServer(List.of("--read-only", "json:" + chain), file.path(), 1);
    Nbd blocks = server.connections.getFirst();
    if (blocks.sizeBytes() != disk.getSizeBytes()) {
      server.close();
      throw new IOException("its disk %s was resized during its copy".formatted(disk.getName()));
    }
    return new Original() {
      @Override
      public Nbd.Status status(long from, long to) throws IOException {
        return blocks.status(from, to);
      }

      @Override
      public void read(List<Nbd.Extent> extents, Nbd.Reader reader) throws IOException {
        blocks.read(extents, reader);
      }

      @Override
      public void close() {
        server.close();
      }
    };
  }
}
