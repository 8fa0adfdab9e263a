package waves.agent.disk;

import waves.agent.storage.Disk;

/**
 * What a guest's definition must say to open an image.
 *
 * @param user and {@code secret}, the UUID of a libvirt secret, are empty unless it needs a login
 */
public record DiskAddress(Disk disk, boolean isDevice, String user, String secret) {
  public static DiskAddress ofPath(String path) {
    return new DiskAddress(Disk.file(path, false), false, "", "");
  }

  static DiskAddress ofDevice(String path) {
    return new DiskAddress(Disk.file(path, false), true, "", "");
  }
}
