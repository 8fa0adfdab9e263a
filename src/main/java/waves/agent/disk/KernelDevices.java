package waves.agent.disk;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import waves.agent.qemu.Libc;
import waves.agent.storage.BlockDevices;
import waves.agent.storage.Disk;
import waves.site.Json;

/**
 * The block devices of this host's kernel, such as logical volumes and the LUNs it has attached.
 */
final class KernelDevices implements Devices {
  private static final BlockDevices KERNEL = new BlockDevices(Path.of("/"));
  private static final int O_EXCL_CLOEXEC = 0x80080;
  private static final int EBUSY = 16;
  private static final MethodHandle OPEN = Libc.withErrno("open", JAVA_INT, ADDRESS, JAVA_INT);
  private static final MethodHandle CLOSE = Libc.function("close", JAVA_INT, JAVA_INT);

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
    if (isOpen(path) && !isReserved(path)) {
      return "another program has it open, and may write it. `fuser %s` names that".formatted(path);
    }
    return isClaimed(path)
        ? "it is mounted, or another device rests on it, as `lsblk %s` shows. It can move once that is over"
            .formatted(path)
        : "";
  }

  /**
   * The kernel refuses an exclusive open of a device that a mount or another device has claimed, in
   * any namespace. Two of the agent's own tries would refuse each other.
   */
  private static synchronized boolean isClaimed(String path) throws IOException {
    try (var arena = Arena.ofConfined()) {
      MemorySegment errno = arena.allocate(Linker.Option.captureStateLayout());
      int device = (int) Libc.call(OPEN, errno, arena.allocateFrom(path), O_EXCL_CLOEXEC);
      if (device >= 0) {
        var _ = Libc.call(CLOSE, device);
      }
      return device < 0 && errno.get(JAVA_INT, 0) == EBUSY;
    }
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
