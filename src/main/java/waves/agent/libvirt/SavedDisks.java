package waves.agent.libvirt;

import static java.util.stream.Collectors.toSet;

import java.io.IOException;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.w3c.dom.Element;
import waves.agent.storage.Disk;

/**
 * libvirt restores a saved domain from the definition in its saved image. That has the disks which
 * were plugged in before the save, and those which the stored definition has lost since.
 */
final class SavedDisks {
  private SavedDisks() {}

  /** The definition in the domain's saved image, if its next start would restore one. */
  static Optional<Element> definition(Libvirt libvirt, Domain domain) throws IOException {
    return !domain.isActive() && libvirt.hasSavedImage(domain)
        ? Optional.of(Xml.parse(SavedImage.definition(libvirt, domain)))
        : Optional.empty();
  }

  /**
   * The stored definition, with each device and network disk that only the saved image writes. A
   * file that only the saved image names is left out, since it moves as one of the {@link
   * Belongings}.
   */
  static Element withStored(Libvirt libvirt, Domain domain) throws IOException {
    Element stored = Xml.parse(libvirt.xml(domain, Libvirt.XML_INACTIVE));
    if (!(definition(libvirt, domain).orElse(null) instanceof Element saved)
        || !(Xml.child(stored, "devices") instanceof Element devices)) {
      return stored;
    }
    Set<Disk> known =
        DomainDisks.asFarAsKnown(stored, libvirt).stream().map(Disk::writable).collect(toSet());
    Set<String> names =
        DomainDisks.elements(stored).stream()
            .map(disk -> StoredDrives.nameOf(disk, stored))
            .collect(toSet());
    for (Element disk : DomainDisks.elements(saved)) {
      List<Disk> images = DomainDisks.imagesOf(disk);
      Disk top = images.isEmpty() ? null : DomainDisks.asFarAsKnown(images.getFirst(), libvirt);
      if (top != null && !top.readOnly() && !known.contains(top) && !isFile(top)) {
        Element copy = (Element) stored.getOwnerDocument().importNode(disk, true);
        String name = StoredDrives.nameOf(disk, saved);
        // The stored definition may have another disk in the same place.
        setAlias(copy, names.contains(name) ? "saved-" + name : name);
        devices.appendChild(copy);
      }
    }
    return stored;
  }

  private static boolean isFile(Disk disk) {
    return disk.hasPath() && SharedFiles.isFile(disk.name());
  }

  private static void setAlias(Element disk, String name) {
    Xml.children(disk, "alias").forEach(disk::removeChild);
    Element alias = disk.getOwnerDocument().createElement("alias");
    alias.setAttribute("name", name);
    disk.appendChild(alias);
  }
}
