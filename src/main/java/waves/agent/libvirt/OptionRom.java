package waves.agent.libvirt;

import static waves.agent.libvirt.Xml.child;
import static waves.agent.libvirt.Xml.children;

import com.google.common.math.LongMath;
import com.google.common.primitives.Longs;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.w3c.dom.Element;
import waves.agent.qemu.QemuCommands;
import waves.agent.storage.RealPath;
import waves.site.Json;

/**
 * The boot ROM of a running guest's network or video card. Its content travels in QEMU's stream,
 * but a destination's QEMU sizes the memory for it by its own file, and cannot load the guest if a
 * package upgrade has changed that size. Such a destination states the size in the live definition
 * instead. The stored definition is left alone, so the next boot takes the host's own ROM.
 *
 * @param slot the card's PCI address, which is the same on every host
 * @param file a whole path, or a name that QEMU looks for in its own folders
 * @param bytes the size that the guest has had since its boot
 */
record OptionRom(String slot, String file, long bytes) {
  private static final String QEMU = "http://libvirt.org/schemas/domain/qemu/1.0";
  private static final String SIZE = "romsize";
  private static final String FILE = "romfile";

  /**
   * A small ROM that every x86 QEMU has. In a revert QEMU first loads the card's file, and refuses
   * one that exceeds the stated size. What it loads is then overwritten by the guest's own.
   */
  private static final String STAND_IN = "kvmvapic.bin";

  private static final String IN_HANDSHAKE = "rom ";

  /** QEMU's {@code romsize} of a device that has no ROM in its memory. */
  private static final long NO_ROM = 0xffff_ffffL;

  /**
   * Those of a running guest. Its QEMU is asked, since the files may have changed since its boot.
   */
  static List<OptionRom> of(Element domain, QemuCommands qmp) throws IOException {
    List<OptionRom> roms = new ArrayList<>();
    for (Element card : cards(domain)) {
      String path = "/machine/peripheral/" + Xml.attribute(card, "alias", "name");
      try {
        long bytes = qmp.call("qom-get", Map.of("path", path, "property", SIZE)).asLong();
        if (bytes > 0 && bytes != NO_ROM) {
          String file = qmp.call("qom-get", Map.of("path", path, "property", FILE)).asText();
          roms.add(new OptionRom(slot(card), file, bytes));
        }
      } catch (QemuCommands.Refusal unplugged) {
        // A card that is gone needs no ROM.
      }
    }
    return roms;
  }

  static List<Element> cards(Element domain) {
    return children(child(domain, "devices"), "interface|video").stream()
        .filter(card -> Xml.attribute(card, "address", "type").equals("pci"))
        .toList();
  }

  static String slot(Element card) {
    return Stream.of("domain", "bus", "slot", "function")
        .map(part -> Xml.attribute(card, "address", part).replace("0x", ""))
        .collect(Collectors.joining("-"));
  }

  /** As a line of a handshake's postscript, which an agent of an earlier release passes over. */
  String inHandshake() throws IOException {
    return IN_HANDSHAKE + Json.MAPPER.writeValueAsString(this);
  }

  static List<OptionRom> from(List<String> postscript) throws IOException {
    List<OptionRom> roms = new ArrayList<>();
    for (String line : postscript) {
      if (line.startsWith(IN_HANDSHAKE)) {
        roms.add(Json.MAPPER.readValue(line.substring(IN_HANDSHAKE.length()), OptionRom.class));
      }
    }
    return roms;
  }

  /** The file that a host's QEMU would load, given the folders in which it looks. */
  static Optional<Path> find(String file, List<Path> folders) {
    Stream<String> paths =
        file.startsWith("/")
            ? Stream.of(file)
            : folders.stream().map(folder -> folder + "/" + file);
    return paths.map(RealPath::parse).filter(Files::isRegularFile).findFirst();
  }

  /**
   * States the ROM's size in an arriving guest's live definition, if this host's file gives
   * another.
   */
  void fit(Element domain, Abilities host) throws IOException {
    List<Path> folders = host.romFolders(Platform.of(domain));
    if (find(file, folders).orElse(null) instanceof Path own
        && LongMath.ceilingPowerOfTwo(Math.max(1, Files.size(own))) != bytes) {
      for (Element card : cards(domain)) {
        if (slot(card).equals(slot)) {
          state(domain, card, SIZE, "unsigned", Long.toString(bytes));
          if (Files.size(own) > bytes && find(STAND_IN, folders).isPresent()) {
            state(domain, card, FILE, "string", STAND_IN);
          }
        }
      }
    }
  }

  /** The size that an earlier move has stated for a card's ROM. */
  static Optional<Long> statedBytes(Element domain, Element card) {
    return children(child(domain, "\\w+:override"), "\\w+:device").stream()
        .filter(device -> device.getAttribute("alias").equals(Xml.attribute(card, "alias", "name")))
        .flatMap(device -> Xml.descendants(device).stream())
        .filter(property -> property.getAttribute("name").equals(SIZE))
        .flatMap(property -> Stream.ofNullable(Longs.tryParse(property.getAttribute("value"))))
        .findFirst();
  }

  /** libvirt keeps an alias that begins with "ua-" through later moves, and renumbers any other. */
  private void state(Element domain, Element card, String name, String type, String value) {
    String alias = Xml.attribute(card, "alias", "name");
    if (!alias.startsWith("ua-")) {
      alias = "ua-waves-rom-" + slot;
      children(card, "alias").forEach(card::removeChild);
      Element named = domain.getOwnerDocument().createElement("alias");
      named.setAttribute("name", alias);
      card.appendChild(named);
    }
    Element device = part(part(domain, "override", "", ""), "device", "alias", alias);
    Element property = part(part(device, "frontend", "", ""), "property", "name", name);
    property.setAttribute("type", type);
    property.setAttribute("value", value);
  }

  /**
   * The child in QEMU's namespace whose attribute has this value, which is made if there is none.
   */
  private static Element part(Element parent, String name, String attribute, String value) {
    for (Element found : children(parent, "\\w+:" + name)) {
      if (QEMU.equals(found.getNamespaceURI()) && found.getAttribute(attribute).equals(value)) {
        return found;
      }
    }
    Element made = parent.getOwnerDocument().createElementNS(QEMU, "qemu:" + name);
    if (!attribute.isEmpty()) {
      made.setAttribute(attribute, value);
    }
    parent.appendChild(made);
    return made;
  }

  /** Whether a definition's {@code override} section sets nothing but the sizes of ROMs. */
  static boolean statesOnlySizes(Element override) {
    List<Element> parts = Xml.descendants(override);
    return !parts.isEmpty()
        && parts.stream()
            .allMatch(part ->
                part.getLocalName().matches("device|frontend")
                    || (part.getLocalName().equals("property") && isOfASize(part)));
  }

  private static boolean isOfASize(Element property) {
    return switch (property.getAttribute("name")) {
      case SIZE -> property.getAttribute("type").equals("unsigned");
      case FILE -> property.getAttribute("value").equals(STAND_IN);
      default -> false;
    };
  }
}
