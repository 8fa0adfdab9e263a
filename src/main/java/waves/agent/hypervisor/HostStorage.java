package waves.agent.hypervisor;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import waves.agent.ceph.CephLogin;
import waves.agent.storage.Disk;

/** Tells what would be lost with a host's power, beside its running guests. */
public interface HostStorage extends Capability {
  /**
   * All that a guest has open.
   *
   * @param disks every image that it reads or writes, or will at its next boot
   * @param files the paths of the rest, such as its firmware's variables and shared folders
   */
  record Opened(List<Disk> disks, List<String> files) {}

  /** Of a guest that runs or is shut off. It is asked at each listing. */
  Opened opened(String vm) throws IOException;

  /** How a guest logs in to the Ceph cluster of one of its RBD disks, if that is known. */
  default Optional<CephLogin> cephLogin(String vm, Disk disk) throws IOException {
    return Optional.empty();
  }

  /** By store, its folder on this host. The empty name stands for the local disks. */
  Map<String, Path> storeFolders();

  /** The store that holds a disk which is no file, if the agent has been told of it. */
  default Optional<String> storeOf(Disk disk) {
    return Optional.empty();
  }

  /** The VMs that this host keeps a definition of, and does not run. */
  List<String> shutOff() throws IOException;
}
