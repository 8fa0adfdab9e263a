package waves.agent.disk;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.collect.Maps;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Supplier;
import waves.agent.hypervisor.References;
import waves.agent.qemu.BlockGraph;
import waves.agent.qemu.DiskLayout;
import waves.agent.qemu.QemuCommands;
import waves.agent.reference.ImageChain;
import waves.agent.reference.ImageChain.Image;
import waves.control.proto.GuestDisk;

/** Lets one host's QEMUs use references, whichever driver reaches them. */
public final class QemuReferences implements References {
  private static final String INDEXES = "indexes";

  /** Asks a driver for the disks that a VM writes. */
  public interface Chains {
    Map<String, Disk> of(String vm) throws IOException;
  }

  private final Folders folders;
  private final Path indexFolder;
  private final Chains chains;
  private final Supplier<PageFinder> finders;

  /** The driver's folder is usually in memory, so the service's cache is used if it has one. */
  public QemuReferences(
      Folders folders, Path driversFolder, Chains chains, Supplier<PageFinder> finders) {
    this.folders = folders;
    this.chains = chains;
    this.finders = finders;
    String cache = System.getenv("CACHE_DIRECTORY");
    indexFolder = Path.of(Objects.requireNonNullElse(cache, driversFolder.toString()), INDEXES);
  }

  @Override
  public Path indexFolder() {
    return indexFolder;
  }

  @Override
  public Map<String, Path> storeIndexFolders() {
    return Maps.transformValues(
        folders.byStore(), folder -> folder.resolve(Folders.HIDDEN).resolve(INDEXES));
  }

  @Override
  public Map<String, Disk> disks(String vm) throws IOException {
    return chains.of(vm);
  }

  @Override
  public Disk stored(GuestDisk disk) throws IOException {
    List<Image> images = new ArrayList<>();
    for (GuestDisk each = disk;
        images.isEmpty() || !each.getFormat().isEmpty();
        each = each.getBacking()) {
      Path place = folders.place(disk.getStore(), each.getPathInFolder());
      images.add(new Image(place.toString(), each.getFormat()));
    }
    return new ImageChain(images);
  }

  @Override
  public PageFinder pageFinder(String vm) {
    return finders.get();
  }

  /** The disks that a guest writes, by QEMU's own word. */
  public static Map<String, Disk> disksOf(QemuCommands qmp) throws IOException {
    Map<String, Disk> disks = new LinkedHashMap<>();
    var graph = new BlockGraph(qmp);
    Map<String, JsonNode> nodes = Drive.nodes(qmp);
    Path qemusFolder =
        Path.of("/proc", qmp.call("query-cpus-fast").at("/0/thread-id").asText(), "cwd");
    for (JsonNode device : Drive.writtenDevices(qmp)) {
      List<Image> images = new ArrayList<>();
      for (String node = device.at("/inserted/node-name").asText();
          node != null && nodes.get(node) instanceof JsonNode image; ) {
        String format = image.path("drv").asText();
        boolean isFilter = DiskLayout.FILTERS.contains(format);
        String file = Objects.requireNonNullElse(graph.child(node, "file"), node);
        if (!isFilter && nodes.get(file) instanceof JsonNode leaf) {
          String name = leaf.path("file").asText();
          boolean hasPath = leaf.path("drv").asText().matches("file|host_device");
          images.add(
              new Image(
                  hasPath ? qemusFolder.resolve(name).toString() : name,
                  file.equals(node) ? "raw" : format));
        }
        node = graph.child(node, isFilter ? "file" : "backing");
      }
      disks.put(Drive.name(device), new ImageChain(images));
    }
    return disks;
  }
}
