package waves.agent.libvirt;

import static waves.agent.libvirt.Xml.child;
import static waves.agent.libvirt.Xml.children;
import static waves.agent.libvirt.Xml.parse;

import java.io.IOException;
import java.io.StringWriter;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import javax.xml.stream.XMLOutputFactory;
import javax.xml.stream.XMLStreamException;
import javax.xml.stream.XMLStreamWriter;
import org.jspecify.annotations.Nullable;
import org.w3c.dom.Element;

/**
 * What a guest needs of a destination's processor.
 *
 * @param type such as {@code kvm}
 * @param xml its model and features, without its topology; empty if libvirt names no model
 */
record Cpu(String type, String arch, String machine, String xml) implements Need {
  private static final int FAIL_IF_INCOMPATIBLE = 1;

  /** The modes in which a guest sees all that its host can give. */
  private static final Set<String> LIKE_HOST = Set.of("host-passthrough", "maximum");

  /** QEMU derives these from the guest's topology, so no host's model has them. */
  private static final Set<String> OF_THE_TOPOLOGY = Set.of("ht", "cmp_legacy");

  /** A guest that is like its host gets this only if it asks, since it hinders migration. */
  private static final String ONLY_IF_ASKED = "invtsc";

  static Cpu of(Libvirt libvirt, Domain domain) throws IOException {
    return of(libvirt, new Abilities(libvirt), domain);
  }

  static Cpu of(Libvirt libvirt, Abilities abilities, Domain domain) throws IOException {
    if (domain.isActive()) {
      return of(libvirt, parse(libvirt.xml(domain, 0)));
    } else if (libvirt.hasSavedImage(domain)) {
      return of(libvirt, parse(SavedImage.definition(libvirt, domain)));
    }
    // A boot takes what its host has, so only a model that this host could give in full counts.
    Element stored = parse(libvirt.xml(domain, 0));
    Cpu named = of(libvirt, stored);
    return isLikeHost(stored) || named.objection(libvirt, abilities).isPresent()
        ? new Cpu(named.type, named.arch, named.machine, "")
        : named;
  }

  /** Of a guest that runs, or that ran when this definition was stored with its memory. */
  static Cpu of(Libvirt libvirt, Element root) throws IOException {
    Platform platform = Platform.of(root);
    Element cpu = child(root, "cpu");
    Map<String, String> features = new LinkedHashMap<>();
    Element model = cpu;
    if (isLikeHost(root)) {
      model = new Abilities(libvirt).cpuModel(platform);
      addFeatures(model, features);
      features.remove(ONLY_IF_ASKED);
    }
    addFeatures(cpu, features);
    features.keySet().removeAll(OF_THE_TOPOLOGY);
    String xml = model == null || child(model, "model") == null ? "" : print(model, features);
    return new Cpu(platform.type(), platform.arch(), platform.machine(), xml);
  }

  /** Whether the guest gets the CPU of whichever host it runs on. */
  static boolean isLikeHost(Element domain) {
    return LIKE_HOST.contains(Xml.attribute(domain, "cpu", "mode"));
  }

  /** Whether a guest that is like its host has this feature whenever the host has it. */
  static boolean comesFromHost(String feature) {
    return !feature.equals(ONLY_IF_ASKED) && !OF_THE_TOPOLOGY.contains(feature);
  }

  @Override
  public String words() {
    String model = xml.replaceFirst("(?s).*<model>(.*)</model>.*|.*", "$1");
    return model.isEmpty()
        ? "machine " + machine
        : "machine %s with its %s CPU".formatted(machine, model);
  }

  @Override
  public Optional<String> objection(Host host) throws IOException {
    return objection(host.libvirt(), host.abilities());
  }

  private Optional<String> objection(Libvirt libvirt, Abilities abilities) throws IOException {
    String asked = "run a %s guest of machine %s".formatted(type, machine);
    var platform = new Platform(type, arch, machine);
    try {
      var _ = abilities.of(platform);
      if (!xml.isEmpty()) {
        asked = "give the same CPU";
        libvirt.call(
            Procedure.COMPARE_CPU, platform.arguments().string(xml).integer(FAIL_IF_INCOMPATIBLE));
      }
      return Optional.empty();
    } catch (Refused e) {
      return Optional.of("it cannot %s: %s".formatted(asked, e.getMessage()));
    }
  }

  /** By name, each one's policy. */
  private static void addFeatures(@Nullable Element cpu, Map<String, String> features) {
    children(cpu, "feature")
        .forEach(each -> features.put(each.getAttribute("name"), each.getAttribute("policy")));
  }

  /** A host's model as a CPU of its own, which libvirt can compare and expand. */
  static String print(@Nullable Element model) throws IOException {
    Map<String, String> features = new LinkedHashMap<>();
    addFeatures(model, features);
    return print(model, features);
  }

  private static String print(@Nullable Element cpu, Map<String, String> features)
      throws IOException {
    var text = new StringWriter();
    try {
      XMLStreamWriter out = XMLOutputFactory.newDefaultFactory().createXMLStreamWriter(text);
      out.writeStartElement("cpu");
      out.writeAttribute("mode", "custom");
      for (Element part : children(cpu, "model|vendor")) {
        out.writeStartElement(part.getTagName());
        out.writeCharacters(part.getTextContent());
        out.writeEndElement();
      }
      for (var feature : features.entrySet()) {
        out.writeEmptyElement("feature");
        out.writeAttribute("policy", feature.getValue());
        out.writeAttribute("name", feature.getKey());
      }
      out.writeEndDocument();
      out.close();
    } catch (XMLStreamException e) {
      throw new IOException(e);
    }
    return text.toString();
  }
}
