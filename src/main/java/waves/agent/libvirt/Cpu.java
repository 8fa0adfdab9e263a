package waves.agent.libvirt;

import static waves.agent.libvirt.Xml.child;
import static waves.agent.libvirt.Xml.children;
import static waves.agent.libvirt.Xml.parse;

import java.io.IOException;
import java.io.StringWriter;
import java.util.Optional;
import java.util.Set;
import javax.xml.stream.XMLOutputFactory;
import javax.xml.stream.XMLStreamException;
import javax.xml.stream.XMLStreamWriter;
import org.jspecify.annotations.Nullable;
import org.w3c.dom.Element;

/**
 * What a running guest needs of a destination's processor.
 *
 * @param type such as {@code kvm}
 * @param xml its model and features, without its topology; empty if libvirt names no model
 */
record Cpu(String type, String arch, String machine, String xml) {
  private static final int FAIL_IF_INCOMPATIBLE = 1;

  /** The modes in which a guest sees all that its host can give. */
  private static final Set<String> LIKE_HOST = Set.of("host-passthrough", "maximum");

  static Cpu of(Libvirt libvirt, Domain domain) throws IOException {
    Element root = parse(libvirt.xml(domain, 0));
    Element os = child(child(root, "os"), "type");
    if (os == null) {
      throw new IOException("libvirt names no machine for " + domain.name());
    }
    var platform =
        new Cpu(root.getAttribute("type"), os.getAttribute("arch"), os.getAttribute("machine"), "");
    Element cpu = child(root, "cpu");
    if (cpu != null && LIKE_HOST.contains(cpu.getAttribute("mode"))) {
      cpu = platform.hostModel(libvirt);
    }
    return cpu == null || child(cpu, "model") == null
        ? platform
        : new Cpu(platform.type, platform.arch, platform.machine, modelAndFeatures(cpu));
  }

  /** Why that daemon's host cannot give it, if it cannot. */
  Optional<String> objection(Libvirt libvirt) throws IOException {
    try {
      if (!xml.isEmpty()) {
        libvirt.call(Procedure.COMPARE_CPU, platform().string(xml).integer(FAIL_IF_INCOMPATIBLE));
      }
      return Optional.empty();
    } catch (Refused e) {
      return Optional.of(String.valueOf(e.getMessage()));
    }
  }

  private @Nullable Element hostModel(Libvirt libvirt) throws IOException {
    String offered = libvirt.call(Procedure.DOMAIN_CAPABILITIES, platform().integer(0)).string();
    return children(child(parse(offered), "cpu"), "mode").stream()
        .filter(mode -> mode.getAttribute("name").equals("host-model"))
        .findAny()
        .orElse(null);
  }

  private XdrWriter platform() {
    return new XdrWriter().optional(null).optional(arch).optional(machine).optional(type);
  }

  private static String modelAndFeatures(Element cpu) throws IOException {
    var text = new StringWriter();
    try {
      XMLStreamWriter out = XMLOutputFactory.newDefaultFactory().createXMLStreamWriter(text);
      out.writeStartElement("cpu");
      out.writeAttribute("mode", "custom");
      for (Element part : children(cpu, "model|vendor|feature")) {
        out.writeStartElement(part.getTagName());
        if (part.hasAttribute("name")) {
          out.writeAttribute("policy", part.getAttribute("policy"));
          out.writeAttribute("name", part.getAttribute("name"));
        }
        out.writeCharacters(part.getTextContent());
        out.writeEndElement();
      }
      out.writeEndDocument();
      out.close();
    } catch (XMLStreamException e) {
      throw new IOException(e);
    }
    return text.toString();
  }
}
