package waves.agent.libvirt;

import static java.util.stream.Collectors.toSet;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import waves.agent.ceph.RbdImage;
import waves.agent.hypervisor.GuestRefusedException;
import waves.agent.storage.Disk;

/**
 * Proves that the RBD images which stay where they are, are the same at both ends of a move.
 * Another cluster may answer at the same address, with a mirror or a restored copy under the same
 * name. Ceph gives each image an id when it is made, so such a copy has another.
 *
 * <p>The source's ids travel as strings in the handshake. An image whose id one end cannot read is
 * known by its address alone, as for an agent of an earlier release.
 */
final class RbdIdentities {
  private static final Logger LOG = LoggerFactory.getLogger(RbdIdentities.class);
  private static final String IN_HANDSHAKE = "rbd-image ";

  private RbdIdentities() {}

  /** At the source. */
  static List<String> inHandshake(DomainDescription guest, Libvirt libvirt) throws IOException {
    List<String> told = new ArrayList<>();
    for (var image : staying(guest, libvirt).entrySet()) {
      try {
        told.add(prefix(image.getKey()) + image.getValue().id());
      } catch (IOException e) {
        unread(image.getValue(), e);
      }
    }
    return told;
  }

  /** At the destination, which must have admitted the definition, since it logs in as that says. */
  static void requireSame(String vm, DomainDescription guest, List<String> told, Libvirt libvirt)
      throws IOException {
    if (told.stream().noneMatch(line -> line.startsWith(IN_HANDSHAKE))) {
      return;
    }
    for (var image : staying(guest, libvirt).entrySet()) {
      String prefix = prefix(image.getKey());
      if (told.stream().filter(line -> line.startsWith(prefix)).findAny().orElse(null)
              instanceof String source
          && isOther(image.getValue(), source.substring(prefix.length()))) {
        throw GuestRefusedException.because(
            vm,
            "%s is another image there than at the source, such as a replica. Give each cluster an address of its own, or name the two pools as stores so that the disk is copied"
                .formatted(image.getKey()));
      }
    }
  }

  private static boolean isOther(RbdImage image, String id) {
    try {
      return !image.id().equals(id);
    } catch (IOException e) {
      unread(image, e);
      return false;
    }
  }

  private static void unread(RbdImage image, IOException cause) {
    LOG.warn("{} is known only by its address cause=\"{}\"", image, cause.getMessage());
  }

  private static String prefix(String url) {
    return IN_HANDSHAKE + url + "\n";
  }

  /** By URL, the images that the guest writes, and that its destination is to open as they are. */
  private static Map<String, RbdImage> staying(DomainDescription guest, Libvirt libvirt)
      throws IOException {
    Set<Disk> written =
        Objects.requireNonNullElse(guest.needs(), List.<Need>of()).stream()
            .filter(SameVolume.class::isInstance)
            .map(need -> ((SameVolume) need).disk())
            .filter(disk -> !disk.hasPath() && !disk.readOnly())
            .map(disk -> DomainDisks.asFarAsKnown(disk, libvirt))
            .collect(toSet());
    Map<String, RbdImage> images = new TreeMap<>();
    if (!written.isEmpty()) {
      new RbdDisks(libvirt)
          .of(Xml.parse(guest.begun().xml()))
          .forEach((disk, image) -> {
            if (written.contains(disk)) {
              images.put(disk.words(), image);
            }
          });
    }
    return images;
  }
}
