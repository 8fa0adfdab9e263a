package waves.agent.libvirt;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.util.Optional;
import org.w3c.dom.Element;
import waves.agent.qemu.BlockJobs;
import waves.agent.qemu.QemuCommands;

/**
 * Stands in for libvirt's Begin, for a domain that has snapshots. Begin refuses such a domain since
 * libvirt would lose their records, which the agent carries itself. Perform then opens the job.
 */
record UnbegunMigration(Libvirt libvirt, Domain domain) {
  /** The one capability that libvirt turns on at a source by itself. */
  private static final String AUTOMATIC = "pause-before-switchover";

  /** Makes those of Begin's checks that neither the agent nor the destination makes anyway. */
  Phases.Begun describe() throws IOException {
    Element live = Xml.parse(libvirt.xml(domain, 0));
    QemuCommands qmp = libvirt.monitor(domain);
    Optional<String> obstacle = BlockJobs.obstacle(qmp);
    for (var blocker : qmp.call("query-migrate").path("blocked-reasons")) {
      obstacle = Optional.of(blocker.asText());
    }
    if (DomainDisks.elements(live).stream()
        .anyMatch(disk -> Xml.child(disk, "transient") != null)) {
      obstacle = Optional.of("it has a transient disk");
    }
    if (obstacle.isPresent()) {
      throw Refused.asLibvirtWould("cannot migrate domain: " + obstacle.get());
    }
    return new Phases.Begun(
        (Xml.print(cookie(live, qmp)) + "\0").getBytes(UTF_8),
        libvirt.xml(domain, Libvirt.XML_SECURE | Libvirt.XML_MIGRATABLE));
  }

  /** A definition that is sent has the CPU that was asked for, and the cookie the one in use. */
  private Element cookie(Element live, QemuCommands qmp) throws IOException {
    Element cookie = Xml.parse("<qemu-migration/>");
    String hostUuid = Xml.text(new Abilities(libvirt).host(), "uuid");
    add(cookie, "name").setTextContent(domain.name());
    add(cookie, "uuid").setTextContent(domain.uuid().toString());
    add(cookie, "hostname").setTextContent(hostUuid);
    add(cookie, "hostuuid").setTextContent(hostUuid);
    if (Xml.child(live, "cpu") instanceof Element cpu) {
      Xml.children(cpu, "numa").forEach(cpu::removeChild);
      cookie.appendChild(cookie.getOwnerDocument().importNode(cpu, true));
    }
    Element capabilities = add(cookie, "capabilities");
    for (String name : qmp.call("query-migrate-capabilities").findValuesAsText("capability")) {
      Element capability = add(capabilities, "cap");
      capability.setAttribute("name", name);
      capability.setAttribute("auto", name.equals(AUTOMATIC) ? "yes" : "no");
    }
    return cookie;
  }

  private static Element add(Element parent, String name) {
    return (Element) parent.appendChild(parent.getOwnerDocument().createElement(name));
  }
}
