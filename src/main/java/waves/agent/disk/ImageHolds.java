package waves.agent.disk;

import java.io.IOException;
import java.nio.file.Files;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import waves.agent.storage.RealPath;
import waves.net.SecureSocket;

/**
 * Locks the images that a shut-off guest leaves behind, from its switchover until they are set
 * aside. Its owner can get around a bar in its definition, by defining the guest anew or reverting
 * it to a snapshot. But every QEMU and {@code qemu-img} heeds these locks, so the guest can neither
 * run on its old images nor change them. The locks end with the agent's process.
 *
 * <p>A block device is locked through its node. That keeps out {@code qemu-img} and its like, but
 * not a QEMU to which libvirt has given a {@code /dev} of its own.
 */
public final class ImageHolds {
  private final Map<String, List<SparseFile>> held = new ConcurrentHashMap<>();

  public boolean has(String vm) {
    return held.containsKey(vm);
  }

  /**
   * Locks those of the images that are files or block devices. It throws if a program has one open
   * for writing.
   */
  public void take(String vm, List<String> images) throws IOException {
    List<SparseFile> files = new ArrayList<>();
    try {
      for (String image : images) {
        if (image.startsWith("/") && Files.exists(RealPath.parse(image))) {
          files.add(SparseFile.toRead(RealPath.parse(image)));
          files.getLast().reserve();
        }
      }
    } catch (IOException e) {
      files.forEach(SecureSocket::closeQuietly);
      throw e;
    }
    if (held.put(vm, files) instanceof List<SparseFile> earlier) {
      earlier.forEach(SecureSocket::closeQuietly);
    }
  }

  public void release(String vm) {
    if (held.remove(vm) instanceof List<SparseFile> files) {
      files.forEach(SecureSocket::closeQuietly);
    }
  }

  public void releaseAll() {
    held.keySet().forEach(this::release);
  }
}
