package waves.agent.libvirt;

import static waves.agent.libvirt.Xml.attribute;
import static waves.agent.libvirt.Xml.child;
import static waves.agent.libvirt.Xml.children;

import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import org.w3c.dom.Element;
import waves.agent.hypervisor.NetworkCard;
import waves.control.proto.VlanNames;

/** Reads what a definition's network cards are plugged into. */
final class DomainNetworkCards {
  private DomainNetworkCards() {}

  /** From a live definition, which names each card's tap. */
  static List<NetworkCard> plugged(Element domain) {
    return children(child(domain, "devices"), "interface").stream()
        .filter(card -> !card.getAttribute("type").matches("user|null"))
        .filter(card -> !attribute(card, "link", "state").equals("down"))
        .map(card ->
            new NetworkCard(attribute(card, "mac", "address"), attribute(card, "target", "dev")))
        .toList();
  }

  /** Empty if something outside the definition, such as a controller, chooses a card's VLAN. */
  static Optional<VlanNames> vlans(Element domain) {
    Set<String> names = new TreeSet<>();
    for (Element card : children(child(domain, "devices"), "interface")) {
      String type = card.getAttribute("type");
      List<Element> tags = children(child(card, "vlan"), "tag");
      if (type.matches("user|null")) {
        continue;
      } else if (!type.matches("bridge|network|direct")
          || (tags.isEmpty() && child(card, "virtualport") != null)) {
        return Optional.empty();
      }
      String port = attribute(card, "source", type.equals("direct") ? "dev" : type);
      if (tags.isEmpty()) {
        names.add(port);
      }
      tags.forEach(tag -> names.add("VLAN %s on %s".formatted(tag.getAttribute("id"), port)));
    }
    return Optional.of(VlanNames.newBuilder().addAllNames(names).build());
  }
}
