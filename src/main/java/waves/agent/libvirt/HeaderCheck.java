package waves.agent.libvirt;

import java.io.IOException;
import java.util.List;
import java.util.Optional;
import org.w3c.dom.Element;
import waves.agent.storage.Disk;

/**
 * Checks the backing files that an arriving guest's definition leaves out. libvirt takes those from
 * the images' headers and opens them as root, so whoever can write an image could have the guest
 * read any file of this host.
 *
 * @param opened the images that the guest has open at its source, which have been checked here
 */
record HeaderCheck(List<Disk> opened, Libvirt libvirt) {
  /**
   * Why the disk may not be opened here, if its headers lead to an image that is not the guest's.
   */
  Optional<String> objection(Element disk) throws IOException {
    Element last = disk;
    while (Xml.child(last, "backingStore") instanceof Element below) {
      last = below;
    }
    List<Disk> stated = DomainDisks.imagesOf(last);
    String format = Xml.attribute(last, last.isSameNode(disk) ? "driver" : "format", "type");
    if (stated.isEmpty() || !format.startsWith("qcow")) {
      return Optional.empty();
    }
    Disk image = DomainDisks.asFarAsKnown(stated.getFirst(), libvirt);
    for (BackingFiles.Image lower : BackingFiles.beneath(image)) {
      Disk backing = lower.file();
      if (opened.stream().noneMatch(open -> isSame(open, backing))) {
        return Optional.of(
            "the header of its image %s now leads to the backing file %s, which it does not have open at its source. Mend that with `qemu-img rebase -u`, or restart the guest"
                .formatted(image.name(), backing.name()));
      }
    }
    return Optional.empty();
  }

  /**
   * Only libvirt can read a name with a protocol, so that passes if the guest has such an image.
   */
  private boolean isSame(Disk open, Disk backing) {
    Disk known = DomainDisks.asFarAsKnown(open, libvirt);
    return backing.hasPath()
        ? Relocation.isFile(known, backing.name())
        : !known.hasPath() || backing.name().equals("file:" + known.name());
  }
}
