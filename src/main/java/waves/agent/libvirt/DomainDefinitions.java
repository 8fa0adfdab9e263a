package waves.agent.libvirt;

import java.io.IOException;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import org.w3c.dom.Element;
import waves.control.proto.GuestDefinition;

/** Reads each domain's XML as its next boot would use it, without its secrets. */
record DomainDefinitions(Libvirt libvirt) {
  private static final Set<String> HELPERS = Set.of(NvramFiles.HELPER, Ownership.HELPER);
  private static final int PORTABLE = Libvirt.XML_INACTIVE | Libvirt.XML_MIGRATABLE;

  Set<String> names() throws IOException {
    return libvirt.all().stream()
        .map(Domain::name)
        .filter(name -> !HELPERS.contains(name))
        .collect(Collectors.toSet());
  }

  Optional<GuestDefinition> of(String vm) throws IOException {
    Domain domain = libvirt.find(vm).orElse(null);
    if (domain == null
        || (domain.isActive()
            && (libvirt.state(domain).isUnfinished()
                || libvirt.unansweredFor(domain).compareTo(LibvirtGuest.HUNG_AFTER) > 0
                || SavedImage.isStandIn(libvirt, domain)))) {
      return Optional.empty();
    }
    String xml = Mark.strip(libvirt.xml(domain, PORTABLE));
    String secure =
        xml.contains("<graphics") ? libvirt.xml(domain, PORTABLE | Libvirt.XML_SECURE) : xml;
    boolean hasPassword = secure.contains(" passwd=");
    return Optional.of(
        GuestDefinition.newBuilder()
            .setVm(vm)
            .setXml(hasPassword ? withConsolesLocked(xml, secure) : xml)
            .setConsoleLocked(hasPassword)
            .build());
  }

  /**
   * libvirt leaves a console's password out of the ordinary XML, and a guest that was started from
   * that would let anybody in. So each such console gets a password that has expired.
   */
  static String withConsolesLocked(String xml, String secure) throws IOException {
    Element domain = Xml.parse(xml);
    List<Element> consoles = consoles(domain);
    List<Element> withPasswords = consoles(Xml.parse(secure));
    if (consoles.size() != withPasswords.size()) {
      throw new IOException("its definition changed while it was being read");
    }
    for (int i = 0; i < consoles.size(); i++) {
      if (withPasswords.get(i).hasAttribute("passwd")) {
        consoles.get(i).setAttribute("passwd", "expired");
        consoles.get(i).setAttribute("passwdValidTo", "2000-01-01T00:00:00");
      }
    }
    return Xml.print(domain) + "\n";
  }

  private static List<Element> consoles(Element domain) {
    return Xml.children(Xml.child(domain, "devices"), "graphics");
  }
}
