package waves.agent.disk;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import waves.agent.storage.BlockDevices;
import waves.agent.storage.Disk;
import waves.site.Json;

/**
 * The block devices of this host's kernel, such as logical volumes and the LUNs it has attached.
 */
final class KernelDevices implements Devices {
  private static final BlockDevices KERNEL = new BlockDevices(Path.of("/"));

  @Override
  public Optional<String> pathOf(JsonNode leaf) {
    return Optional.of(leaf.path("file").asText())
        .filter(_ -> leaf.path("drv").asText().equals("host_device"));
  }

  @Override
  public Optional<String> pathOf(Disk disk) {
    return Optional.of(disk).filter(Disk::hasPath).map(Disk::name);
  }

  @Override
  public DiskAddress addressOf(String path) {
    return DiskAddress.ofDevice(path);
  }

  @Override
  public String nameOf(String path) {
    return path.substring(path.lastIndexOf('/') + 1);
  }

  @Override
  public Optional<Facts> find(String path) throws IOException {
    try {
      Path device = Path.of(path).toRealPath();
      return Optional.of(new Facts(KERNEL.identity(device), KERNEL.sizeBytes(device)));
    } catch (NoSuchFileException none) {
      return Optional.empty();
    }
  }

  @Override
  public String realName(String path) throws IOException {
    return Path.of(path).toRealPath().toString();
  }

  @Override
  public boolean isOpen(String path) throws IOException {
    return ImageLocks.isOpen(Path.of(path));
  }

  @Override
  public boolean staysOpen(String path) throws IOException {
    return ImageLocks.staysOpen(Path.of(path));
  }

  @Override
  public boolean isClosedToAgent(String path) {
    return !Files.isWritable(Path.of(path));
  }

  @Override
  public List<String> serverArguments(String path, boolean locks) throws IOException {
    var device =
        Map.of("driver", "host_device", "filename", path, "locking", locks ? "auto" : "off");
    return List.of(
        "--cache=none",
        "--format=raw",
        "json:" + Json.MAPPER.writeValueAsString(Map.of("file", device)));
  }

  @Override
  public String obstacleWhileIdle(String path) throws IOException {
    return isOpen(path) && !isReserved(path)
        ? "another program has it open, and may write it. `fuser %s` names that".formatted(path)
        : "";
  }

  /** The agent's own {@link ImageHolds} lock a device during its switchover. */
  private static boolean isReserved(String path) throws IOException {
    try (var device = SparseFile.toRead(Path.of(path))) {
      return device.isReserved();
    }
  }

  @Override
  public String writeStamp(String path) throws IOException {
    return KERNEL.writeStamp(Path.of(path).toRealPath());
  }
}
