package waves.agent.disk;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.util.List;
import java.util.Optional;
import waves.agent.storage.Disk;

/**
 * One way in which a host reaches block devices. {@link DeviceImages} keeps the notes that say what
 * each is for. A device is known by its path, which for a LUN is its address.
 */
interface Devices {
  /** {@code identity} tells the device from a later one with the same path. */
  record Facts(String identity, long sizeBytes) {}

  /** The device that a leaf of QEMU's block graph has open, if it is reached in this way. */
  Optional<String> pathOf(JsonNode leaf);

  /** The same for an image that a definition names. */
  Optional<String> pathOf(Disk disk);

  DiskAddress addressOf(String path);

  /** What its copy is called in a folder or a pool. */
  String nameOf(String path);

  /** Empty only if there is surely no such device. */
  Optional<Facts> find(String path) throws IOException;

  /** The name under which a guest could have it open. */
  String realName(String path) throws IOException;

  /** Whether some QEMU is known to have it open. */
  boolean isOpen(String path) throws IOException;

  /** Whether it is open even after the time that an ending QEMU needs to close it. */
  boolean staysOpen(String path) throws IOException;

  /** Whether the agent's user must first be granted access. */
  boolean isClosedToAgent(String path);

  /** The arguments with which {@code qemu-nbd} opens it. Without locks, a guest can start on it. */
  List<String> serverArguments(String path, boolean locks) throws IOException;

  /** Why it cannot be copied while its guest is shut off, or empty. */
  String obstacleWhileIdle(String path) throws IOException;

  /** See {@link ServedImages#writeStamp}. */
  String writeStamp(String path) throws IOException;
}
