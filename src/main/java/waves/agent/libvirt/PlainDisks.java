package waves.agent.libvirt;

import java.io.IOException;
import java.util.HashSet;
import java.util.Set;
import org.w3c.dom.Element;
import waves.agent.storage.Disk;

/**
 * Finds the disks of a shut-off domain whose images hold just what the guest reads. A copy of those
 * bytes is the same disk on any kind of storage, though no QEMU has opened either.
 */
final class PlainDisks {
  private static final String MORE_THAN_BYTES = "encryption|slices|shareable|transient|dataStore";

  private PlainDisks() {}

  static Set<Disk> of(Libvirt libvirt, String vm) throws IOException {
    Set<Disk> plain = new HashSet<>();
    if (libvirt.find(vm).orElse(null) instanceof Domain domain
        && !Snapshots.exist(libvirt, domain)) {
      for (Element disk :
          DomainDisks.elements(Xml.parse(libvirt.xml(domain, Libvirt.XML_INACTIVE)))) {
        if (DomainDisks.imagesOf(disk).size() == 1
            && disk.getAttribute("device").equals("disk")
            && Xml.attribute(disk, "driver", "type").matches("raw|")
            && Xml.descendants(disk).stream()
                .noneMatch(part -> part.getNodeName().matches(MORE_THAN_BYTES))) {
          plain.add(DomainDisks.asFarAsKnown(DomainDisks.imagesOf(disk).getFirst(), libvirt));
        }
      }
    }
    return plain;
  }
}
