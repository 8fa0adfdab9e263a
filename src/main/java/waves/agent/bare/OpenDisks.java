package waves.agent.bare;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.collect.Maps;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import waves.agent.disk.MovedDisk;
import waves.agent.hypervisor.GuestRefusedException;
import waves.agent.hypervisor.HostStorage;
import waves.agent.qemu.BlockGraph;
import waves.agent.qemu.Descriptors;
import waves.agent.qemu.MemoryBackend;
import waves.agent.qemu.QemuCommands;
import waves.agent.qemu.QemuProcess;
import waves.agent.storage.Disk;
import waves.agent.storage.RealPath;
import waves.agent.storage.Tokens;
import waves.agent.storage.Volume;
import waves.agent.storage.Volumes;

/**
 * The volumes that a QEMU has open for its guest. QEMU's stream says nothing of them, so a
 * destination compares its own with its source's before the copy.
 */
record OpenDisks(List<Drive> drives) {
  private static final Pattern VHOST =
      Pattern.compile("child<(vhost-(user-(blk|scsi|fs)|scsi)).*>");

  /**
   * One of the guest's devices that has a medium.
   *
   * @param path the name of its top image
   * @param images from its top image down
   */
  record Drive(String name, String path, List<Volume> images) {}

  /** {@code copied} says which top images move with the guest. Their drives get no volumes. */
  static OpenDisks read(QemuCommands qmp, Volumes volumes, Predicate<String> copied)
      throws IOException {
    Descriptors process = Descriptors.of(qmp);
    List<Drive> drives = new ArrayList<>();
    for (var drive : images(qmp, process).entrySet()) {
      List<Volume> images = new ArrayList<>();
      String path = drive.getValue().stream().map(Disk::name).findFirst().orElse("");
      for (Disk image : copied.test(path) ? List.<Disk>of() : drive.getValue()) {
        images.add(
            hasOtherOpen(process, image)
                ? Volume.unknown(image, "not the file that QEMU has open under that name")
                : volumes.identify(image));
      }
      drives.add(new Drive(drive.getKey(), path, images));
    }
    return new OpenDisks(drives);
  }

  static HostStorage.Opened all(QemuCommands qmp) throws IOException {
    Descriptors process = Descriptors.of(qmp);
    List<String> files = new ArrayList<>();
    QemuProcess.of(Long.parseLong(process.process().getFileName().toString()))
        .namedFiles()
        .forEach(files::add);
    files.addAll(MemoryBackend.paths(qmp));
    drives(qmp, process, true)
        .values()
        .forEach(flash -> flash.forEach(one -> files.add(one.words())));
    return new HostStorage.Opened(
        images(qmp, process).values().stream().flatMap(List::stream).toList(),
        files.stream().filter(path -> path.startsWith("/")).sorted().toList());
  }

  /** Drives are paired by their names, or in order if the start program has given them others. */
  void requireSameAs(OpenDisks source, List<MovedDisk> copies, String vm, Tokens tokens)
      throws IOException {
    if (drives.size() != source.drives.size()) {
      throw refusal(
          vm,
          "its QEMU has %d disks, and the source's has %d"
              .formatted(drives.size(), source.drives.size()));
    }
    Map<String, Drive> byName = new HashMap<>();
    drives.forEach(drive -> byName.put(drive.name, drive));
    boolean named = source.drives.stream().allMatch(drive -> byName.containsKey(drive.name));
    Map<String, MovedDisk> unpaired = new HashMap<>(Maps.uniqueIndex(copies, MovedDisk::from));
    for (int i = 0; i < drives.size(); i++) {
      Drive theirs = source.drives.get(i);
      Drive ours = named ? byName.getOrDefault(theirs.name, theirs) : drives.get(i);
      if (unpaired.remove(theirs.path) instanceof MovedDisk copy) {
        if (ours.images.size() != 1 || !Path.of(ours.path).normalize().equals(copy.to())) {
          throw refusal(
              vm, "its disk %s must be %s, with no backing image".formatted(ours.name, copy.to()));
        }
        continue;
      } else if (ours.images.size() != theirs.images.size()) {
        throw refusal(vm, "its disk %s has another chain of images".formatted(ours.name));
      }
      for (int j = 0; j < ours.images.size(); j++) {
        Optional<String> objection = tokens.objection(theirs.images.get(j), ours.images.get(j));
        if (objection.isPresent()) {
          throw refusal(vm, objection.get());
        }
      }
    }
    if (!unpaired.isEmpty()) {
      throw refusal(vm, "its disks were changed as its move began");
    }
  }

  private static IOException refusal(String vm, String why) {
    return GuestRefusedException.because(vm, why);
  }

  private static Map<String, List<Disk>> images(QemuCommands qmp, Descriptors process)
      throws IOException {
    Map<String, List<Disk>> images = servedAside(qmp);
    images.putAll(drives(qmp, process, false));
    return images;
  }

  /** By device, the images of the firmware's flash chips, or else of the disks. */
  private static Map<String, List<Disk>> drives(
      QemuCommands qmp, Descriptors process, boolean flash) throws IOException {
    Map<String, List<Disk>> images = new LinkedHashMap<>();
    List<JsonNode> drives =
        qmp.call("query-block")
            .valueStream()
            .filter(drive -> drive.has("inserted") && drive.has("qdev"))
            .filter(drive -> drive.path("qdev").asText().matches(BlockGraph.FLASH) == flash)
            .toList();
    if (drives.isEmpty()) {
      return images;
    }
    var graph = new BlockGraph(qmp);
    Map<String, JsonNode> nodes = new HashMap<>();
    qmp.call("query-named-block-nodes", Map.of("flat", true))
        .forEach(node -> nodes.put(node.path("node-name").asText(), node));
    for (JsonNode drive : drives) {
      List<Disk> found = new ArrayList<>();
      for (String leaf : graph.leavesOf(drive.at("/inserted/node-name").asText())) {
        if (nodes.get(leaf) instanceof JsonNode node) {
          found.add(whole(FileNames.disk(node), process));
        }
      }
      images.put(drive.path("qdev").asText(), found);
    }
    return images;
  }

  /** The devices whose storage another program or the kernel serves, unseen by QEMU. */
  private static Map<String, List<Disk>> servedAside(QemuCommands qmp) throws IOException {
    List<String> kinds = new ArrayList<>();
    for (String folder : GuestHardware.DEVICES) {
      for (JsonNode device : qmp.call("qom-list", Map.of("path", folder))) {
        Matcher kind = VHOST.matcher(device.path("type").asText());
        if (kind.matches()) {
          kinds.add(kind.group(1));
        }
      }
    }
    Map<String, List<Disk>> devices = new LinkedHashMap<>();
    for (String kind : kinds.stream().sorted().toList()) {
      devices.put(kind + devices.size(), List.of(new Disk(kind, List.of(), "", "", false)));
    }
    return devices;
  }

  private static Disk whole(Disk image, Descriptors process) {
    return image.hasPath() ? Disk.file(process.absolute(image.name()), image.readOnly()) : image;
  }

  /**
   * Whether the name leads to a file that QEMU does not have open, because QEMU sees other mounts
   * than the agent, or because a destination's file was replaced as its QEMU started.
   */
  private static boolean hasOtherOpen(Descriptors process, Disk image) throws IOException {
    return image.hasPath()
        && image.name().startsWith("/")
        && process.keys().orElse(null) instanceof Set<String> open
        && Descriptors.findKey(RealPath.parse(image.name()))
            .filter(key -> !open.contains(key))
            .isPresent();
  }
}
