package waves.agent.libvirt;

import static waves.agent.libvirt.Xml.child;
import static waves.agent.libvirt.Xml.children;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.w3c.dom.Element;
import org.w3c.dom.NamedNodeMap;

/**
 * A libvirt that knows a part of the guest's definition. libvirt drops what it does not know
 * without a word, and the guest would then boot with a new TPM, or misread its UEFI variables.
 *
 * @param part as in {@code nvram/@format}
 * @param least the first version that is sure to know it, as libvirt numbers them
 */
record LibvirtRelease(String part, long least) implements Need {
  /** Every supported libvirt knows these, or loses nothing of the guest's without them. */
  private static final String HARMLESS =
      "loader/@(readonly|type|secure|stateless)|nvram/(@template|@templateFormat|@type|source)"
          + "|(loader|nvram)/@format=raw"
          + "|tpm/(@type|@version|@persistent_state|@debug|encryption|active_pcr_banks|profile)";

  private static final Map<String, Long> SINCE =
      Map.of("loader/@format", 9_002_000L, "nvram/@format", 9_002_000L, "tpm/source", 10_009_000L);

  /**
   * For each part that says where the guest's firmware or TPM keeps its state, or how. One that is
   * not listed here needs a libvirt as new as the source's.
   */
  static List<Need> of(Element domain, long sourceVersion) {
    List<String> parts = new ArrayList<>();
    for (Element firmware : children(child(domain, "os"), "loader|nvram|varstore")) {
      addParts(firmware.getTagName(), firmware, parts);
    }
    for (Element tpm : children(child(domain, "devices"), "tpm")) {
      if (child(tpm, "backend") instanceof Element backend
          && backend.getAttribute("type").equals("emulator")) {
        addParts("tpm", backend, parts);
      }
    }
    return parts.stream()
        .filter(part -> !part.matches(HARMLESS))
        .<Need>map(part ->
            new LibvirtRelease(
                part, Math.min(sourceVersion, SINCE.getOrDefault(part, sourceVersion))))
        .toList();
  }

  /** As 11003000 stands for 11.3.0. */
  static long versionOf(Libvirt libvirt) throws IOException {
    return libvirt.call(Procedure.LIBVIRT_VERSION, new XdrWriter()).hyper();
  }

  private static void addParts(String name, Element element, List<String> parts) {
    NamedNodeMap attributes = element.getAttributes();
    for (int i = 0; i < attributes.getLength(); i++) {
      String key = attributes.item(i).getNodeName();
      boolean isRaw = key.equals("format") && element.getAttribute(key).equals("raw");
      parts.add(name + "/@" + key + (isRaw ? "=raw" : ""));
    }
    children(element, ".*").forEach(inner -> parts.add(name + "/" + inner.getTagName()));
  }

  @Override
  public String words() {
    return "libvirt %d.%d or later, for the %s in its definition"
        .formatted(least / 1_000_000, least / 1000 % 1000, part);
  }

  @Override
  public int format() {
    return 3;
  }

  @Override
  public Optional<String> objection(Host host) throws IOException {
    return versionOf(host.libvirt()) / 1000 >= least / 1000
        ? Optional.empty()
        : Optional.of("it lacks " + words());
  }
}
