package waves.agent.libvirt;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.util.Optional;
import waves.site.Json;

/**
 * How a host's Nova keeps instances' disks, as its driver has told the agent in a file. Nova builds
 * a guest's definition from these settings at each start, whatever the guest arrived with.
 *
 * @param imagesType such as qcow2, flat, lvm or rbd, or empty if an earlier driver has not said
 * @param instancesPath empty if an earlier driver has not said
 * @param fsid the Ceph cluster's, or empty until the driver has reached it
 * @param pool empty unless the disks are in Ceph
 * @param volumeGroup empty unless the disks are in LVM
 */
record NovaStorage(
    String imagesType, String instancesPath, String fsid, String pool, String volumeGroup) {
  static final String UPGRADE = "upgrade waves-nova there, and restart nova-compute";

  /** Empty if the driver has said nothing. */
  static Optional<NovaStorage> read(HostOffers offers) throws IOException {
    try {
      JsonNode told = Json.MAPPER.readTree(Files.readAllBytes(offers.folder().resolve(".pool")));
      return Optional.of(
          new NovaStorage(
              told.path("images_type").asText(),
              told.path("instances_path").asText(),
              told.path("fsid").asText(),
              told.path("pool").asText(),
              told.path("volume_group").asText()));
    } catch (NoSuchFileException earlierDriver) {
      return Optional.empty();
    }
  }

  boolean keepsFiles() {
    return pool.isEmpty() && volumeGroup.isEmpty();
  }

  /** Where Nova looks for a disk. */
  String place() {
    if (!pool.isEmpty()) {
      return fsid.isEmpty() ? "the Ceph pool " + pool : poolWords(pool, fsid);
    } else if (!volumeGroup.isEmpty()) {
      return "the volume group " + volumeGroup;
    }
    return instancesPath.isEmpty() ? "its folder of instances" : instancesPath;
  }

  static String poolWords(String pool, String fsid) {
    return "the pool %s of the Ceph cluster %s".formatted(pool, fsid);
  }
}
