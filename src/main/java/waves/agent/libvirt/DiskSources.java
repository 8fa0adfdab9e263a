package waves.agent.libvirt;

import com.google.common.net.HostAndPort;
import org.w3c.dom.Element;
import waves.agent.disk.DiskAddress;
import waves.agent.hypervisor.GuestRefusedException;
import waves.agent.kinds.Copying;
import waves.agent.kinds.ProvedKinds;
import waves.agent.storage.Disk;

/** Writes where a disk's image is into a domain's definition. */
final class DiskSources {
  /** Whether the guest may boot without the image. libvirt has it only for a path. */
  private static final String POLICY = "startupPolicy";

  private DiskSources() {}

  /**
   * Leaves a disk that names no image, and so no login either. It throws if the definition says
   * something of the image that a flattened copy would have to keep, such as its encryption.
   */
  static void clear(Element disk) throws GuestRefusedException {
    String obstacle = ProvedKinds.obstacle(DefinedTraits.of(disk), Copying.FLAT_LIVE);
    if (!obstacle.isEmpty()) {
      throw new GuestRefusedException(
          "the guest's disk %s cannot be copied: %s"
              .formatted(Xml.attribute(disk, "target", "dev"), obstacle));
    }
    String policy = Xml.attribute(disk, "source", POLICY);
    disk.setAttribute("type", "file");
    Xml.children(disk, "source|backingStore|auth").forEach(disk::removeChild);
    if (!policy.isEmpty()) {
      add(disk, "source").setAttribute(POLICY, policy);
    }
  }

  /** Follows {@link #clear}. */
  static void set(Element disk, DiskAddress address) {
    Disk image = address.disk();
    Element source = Xml.child(disk, "source") instanceof Element kept ? kept : add(disk, "source");
    if (image.hasPath()) {
      disk.setAttribute("type", address.isDevice() ? "block" : "file");
      source.setAttribute(address.isDevice() ? "dev" : "file", image.name());
      return;
    }
    disk.setAttribute("type", "network");
    source.removeAttribute(POLICY);
    source.setAttribute("protocol", image.protocol());
    source.setAttribute("name", image.name());
    for (String server : image.servers()) {
      HostAndPort parts = HostAndPort.fromString(server);
      Element host = add(source, "host");
      host.setAttribute("name", parts.getHost());
      if (parts.hasPort()) {
        host.setAttribute("port", String.valueOf(parts.getPort()));
      }
    }
    if (!image.config().isEmpty()) {
      add(source, "config").setAttribute("file", image.config());
    }
    if (!address.user().isEmpty()) {
      Element auth = add(source, "auth");
      auth.setAttribute("username", address.user());
      Element secret = add(auth, "secret");
      secret.setAttribute("type", "ceph");
      secret.setAttribute("uuid", address.secret());
    }
  }

  private static Element add(Element parent, String name) {
    return (Element) parent.appendChild(parent.getOwnerDocument().createElementNS(null, name));
  }
}
