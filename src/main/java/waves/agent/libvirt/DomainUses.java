package waves.agent.libvirt;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.w3c.dom.Element;
import waves.agent.hypervisor.HostStorage;
import waves.agent.storage.Disk;
import waves.control.proto.Guest;

/** Reads from a domain's definitions what it uses of its host and of storage, for listings. */
final class DomainUses {
  /** Finds the files that hold the memory of a domain that runs. */
  interface MemoryFiles {
    List<String> of(Domain domain) throws IOException;
  }

  private DomainUses() {}

  /** See {@link waves.agent.hypervisor.HostParts#usedBy}. */
  static Guest parts(Need.Host host, Domain domain) throws IOException {
    Element definition = Xml.parse(host.libvirt().xml(domain, 0));
    var used = Guest.newBuilder();
    used.setHasLocalState(StateFiles.anyIsLocal(definition, host.places()));
    DomainNetworkCards.vlans(definition).ifPresent(used::setVlans);
    return used.putAllDedicated(Allotment.of(definition).counted(HostTopology.OWN).amounts())
        .build();
  }

  static List<Disk> disksOf(Element definition, Libvirt libvirt) throws IOException {
    List<Disk> disks = new ArrayList<>();
    for (Disk disk : DomainDisks.of(definition)) {
      disks.add(DomainDisks.outOfItsPool(disk, libvirt));
    }
    return disks;
  }

  /** Without the images that only its snapshots rest on. */
  static HostStorage.Opened opened(Libvirt libvirt, Domain domain, MemoryFiles memory)
      throws IOException {
    Element xml = Xml.parse(libvirt.xml(domain, 0));
    List<Disk> disks = disksOf(xml, libvirt);
    if (Xml.child(Xml.child(xml, "os"), "nvram") instanceof Element nvram
        && nvram.getAttribute("type").matches("block|network")) {
      disks.addAll(DomainDisks.imagesOf(nvram));
    }
    // Its next boot needs the disks of its stored definition, which does not name their backing
    // images.
    Set<Disk> open = domain.isActive() ? Set.copyOf(disks) : Set.of();
    List<Element> starts = new ArrayList<>();
    starts.add(Xml.parse(libvirt.xml(domain, Libvirt.XML_INACTIVE)));
    SavedDisks.definition(libvirt, domain).ifPresent(starts::add);
    List<String> files = new ArrayList<>(DomainDisks.otherFiles(xml));
    for (Element next : starts) {
      for (Disk disk : DomainDisks.of(next)) {
        if (!open.contains(DomainDisks.asFarAsKnown(disk, libvirt))) {
          disks.addAll(BackingFiles.chainOf(disk, next, libvirt));
        }
      }
      files.addAll(DomainDisks.filesToStart(next));
    }
    files.addAll(DomainSnapshots.read(libvirt, domain).writtenFiles());
    if (domain.isActive() && Xml.child(xml, "memoryBacking") != null) {
      files.addAll(memory.of(domain));
    }
    return new HostStorage.Opened(
        disks.stream().distinct().toList(), files.stream().distinct().toList());
  }
}
