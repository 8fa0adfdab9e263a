package waves.agent.libvirt;

import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.w3c.dom.Element;
import org.w3c.dom.NamedNodeMap;
import waves.agent.disk.Folders;
import waves.agent.kinds.Trait;
import waves.agent.kinds.Trait.Aspect;

/** Lists all that a definition says of a disk, so that nothing of it is dropped unseen. */
final class DefinedTraits {
  private static final String LOWER = "backingStore";

  private DefinedTraits() {}

  /** Of a {@code <disk>} and the images beneath it. */
  static List<Trait> of(Element disk) {
    List<Trait> traits = new ArrayList<>();
    if (disk.hasAttribute("device")) {
      traits.add(Aspect.ROLE.is(disk.getAttribute("device")));
    }
    for (Element layer = disk; layer != null; layer = Xml.child(layer, LOWER)) {
      Xml.children(layer, "(?!" + LOWER + "$).*")
          .forEach(child -> traits.add(Aspect.ELEMENT.is(child.getNodeName())));
      addSource(Xml.child(layer, "source"), traits);
    }
    return traits;
  }

  private static void addSource(@Nullable Element source, List<Trait> traits) {
    if (source != null) {
      NamedNodeMap attributes = source.getAttributes();
      for (int i = 0; i < attributes.getLength(); i++) {
        traits.add(Aspect.ELEMENT.is("source/@" + attributes.item(i).getNodeName()));
      }
      Xml.children(source, ".*")
          .forEach(child -> traits.add(Aspect.ELEMENT.is("source/" + child.getNodeName())));
    }
  }

  /** What both definitions of a running guest say of the disks that it writes, by their paths. */
  static Map<String, List<Trait>> byPath(Libvirt libvirt, String vm, Folders folders)
      throws IOException {
    Map<String, List<Trait>> traits = new HashMap<>();
    if (libvirt.find(vm).orElse(null) instanceof Domain domain) {
      for (int flags : List.of(0, Libvirt.XML_INACTIVE)) {
        for (Element disk : DomainDisks.elements(Xml.parse(libvirt.xml(domain, flags)))) {
          traits
              .computeIfAbsent(
                  Relocation.Chain.of(disk, libvirt, folders).path(), _ -> new ArrayList<>())
              .addAll(of(disk));
        }
      }
    }
    return traits;
  }
}
