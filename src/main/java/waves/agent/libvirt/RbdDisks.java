package waves.agent.libvirt;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Base64;
import java.util.HashMap;
import java.util.Map;
import java.util.UUID;
import org.jspecify.annotations.Nullable;
import org.w3c.dom.Element;
import waves.agent.ceph.CephLogin;
import waves.agent.ceph.RbdImage;
import waves.agent.qemu.Watchdog;
import waves.agent.storage.Disk;

/** Finds a domain's Ceph images, each with the user and key that libvirt gives QEMU for it. */
record RbdDisks(Libvirt libvirt) {
  private static final int USAGE_CEPH = 2;

  /** By the name that {@link DomainDisks} gives it, each image at any depth of a backing chain. */
  Map<Disk, RbdImage> of(Element domain) throws IOException {
    Map<Disk, RbdImage> images = new HashMap<>();
    for (Element holder : Xml.descendants(domain)) {
      if (holder.getNodeName().matches("disk|backingStore|dataStore|nvram")
          && Xml.child(holder, "source") instanceof Element source
          && (source.hasAttribute("protocol") || source.hasAttribute("pool"))
          && DomainDisks.asFarAsKnown(DomainDisks.imagesOf(holder).getFirst(), libvirt)
              instanceof Disk disk
          && disk.protocol().equals(RbdImage.PROTOCOL)) {
        Element auth = auth(holder, source);
        var login =
            new CephLogin(
                disk.servers(),
                disk.config(),
                auth == null ? "" : auth.getAttribute("username"),
                key(Xml.child(auth, "secret")));
        images.put(disk.writable(), new RbdImage(login, disk.name()));
      }
    }
    return images;
  }

  private @Nullable Element auth(Element holder, Element source) throws IOException {
    if (source.hasAttribute("pool")) {
      return Xml.child(Xml.child(libvirt.pool(source.getAttribute("pool")), "source"), "auth");
    }
    return Xml.child(source, "auth") instanceof Element own ? own : Xml.child(holder, "auth");
  }

  /**
   * The key of a pool, whose secret must exist, since arriving guests' definitions will name it.
   */
  static String keyOf(String uuid, Path socket) throws IOException {
    try (Libvirt libvirt = Libvirt.connect(socket, Watchdog.PATIENCE)) {
      var disks = new RbdDisks(libvirt);
      return disks.value(disks.lookUp(uuid));
    } catch (Refused missing) {
      throw new IOException(
          "libvirt has no secret %s for a Ceph pool: run `virsh secret-define` and `virsh secret-set-value`"
              .formatted(uuid),
          missing);
    }
  }

  /** Empty if the secret is private or absent. Ceph then looks in the host's keyrings. */
  private String key(@Nullable Element secret) throws IOException {
    if (secret == null) {
      return "";
    }
    try {
      return value(
          secret.hasAttribute("uuid")
              ? lookUp(secret.getAttribute("uuid"))
              : libvirt.call(
                  Procedure.SECRET_LOOK_UP_BY_USAGE,
                  new XdrWriter().integer(USAGE_CEPH).string(secret.getAttribute("usage"))));
    } catch (Refused absent) {
      return "";
    }
  }

  private XdrReader lookUp(String uuid) throws IOException {
    return libvirt.call(Procedure.SECRET_LOOK_UP, new XdrWriter().uuid(UUID.fromString(uuid)));
  }

  private String value(XdrReader found) throws IOException {
    try {
      XdrWriter which =
          new XdrWriter()
              .hyper(found.hyper())
              .hyper(found.hyper())
              .integer(found.integer())
              .string(found.string());
      return Base64.getEncoder()
          .encodeToString(libvirt.call(Procedure.SECRET_VALUE, which.integer(0)).opaque());
    } catch (Refused unreadable) {
      return "";
    }
  }
}
