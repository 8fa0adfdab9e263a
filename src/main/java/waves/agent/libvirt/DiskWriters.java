package waves.agent.libvirt;

import com.google.common.collect.Multimaps;
import com.google.common.collect.SetMultimap;
import com.google.common.collect.TreeMultimap;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.w3c.dom.Element;
import waves.agent.storage.Disk;
import waves.agent.storage.RealPath;

/**
 * Which shut-off domains of a host would write each disk file. Two that take turns on one local
 * disk would each get a copy of their own, and would then silently stop seeing each other's writes.
 *
 * @param byPath the domains' names
 */
record DiskWriters(SetMultimap<String, String> byPath, AllowedPaths places) {
  /** It asks nothing of a running domain, which may be in a switchover. */
  static DiskWriters read(Need.Host host) throws IOException {
    Libvirt libvirt = host.libvirt();
    SetMultimap<String, String> byPath = TreeMultimap.create();
    for (Domain domain : libvirt.stored()) {
      try {
        if (domain.isActive()) {
          continue;
        }
        Element stored = Xml.parse(libvirt.xml(domain, Libvirt.XML_INACTIVE));
        List<Disk> disks = new ArrayList<>(DomainDisks.asFarAsKnown(stored, libvirt));
        if (SavedDisks.definition(libvirt, domain).orElse(null) instanceof Element saved) {
          disks.addAll(DomainDisks.asFarAsKnown(saved, libvirt));
        }
        for (Disk disk : disks) {
          if (disk.hasPath() && !disk.readOnly() && SharedFiles.isFile(disk.name())) {
            byPath.put(disk.name(), domain.name());
          }
        }
      } catch (Refused undefinedMeanwhile) {
        // It writes nothing any more.
      }
    }
    return new DiskWriters(byPath, host.places());
  }

  /** Why that domain cannot move while it is shut off, if it has such a disk. */
  Optional<String> obstacle(String vm) throws IOException {
    for (Map.Entry<String, Set<String>> disk : Multimaps.asMap(byPath).entrySet()) {
      if (disk.getValue().size() > 1 && disk.getValue().contains(vm)) {
        StatePlaces.requireAnswers(RealPath.parse(disk.getKey()));
        if (!places.isShared(disk.getKey())) {
          return Optional.of(
              "the domains %s have the same local disk %s, which a move would split in two. Take it from all but one with `virsh detach-disk --config`, or put it on shared storage"
                  .formatted(String.join(" and ", disk.getValue()), disk.getKey()));
        }
      }
    }
    return Optional.empty();
  }
}
