package waves.agent.libvirt;

import static waves.agent.libvirt.Xml.child;

import com.google.common.math.LongMath;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.w3c.dom.Element;

/**
 * The {@link OptionRom}s of a saved guest, which has no QEMU to ask. Its source could restore it
 * only with ROMs of the sizes that its image expects, so the source's files give those sizes.
 */
final class SavedRoms {
  /** QEMU's default file, by libvirt's names for a card and its model. */
  private static final Map<String, String> DEFAULTS =
      Map.ofEntries(
          Map.entry("interface virtio", "efi-virtio.rom"),
          Map.entry("interface virtio-transitional", "efi-virtio.rom"),
          Map.entry("interface virtio-non-transitional", "efi-virtio.rom"),
          Map.entry("interface e1000", "efi-e1000.rom"),
          Map.entry("interface e1000e", "efi-e1000e.rom"),
          Map.entry("interface rtl8139", "efi-rtl8139.rom"),
          Map.entry("interface pcnet", "efi-pcnet.rom"),
          Map.entry("interface ne2k_pci", "efi-ne2k_pci.rom"),
          Map.entry("interface vmxnet3", "efi-vmxnet3.rom"),
          Map.entry("video vga", "vgabios-stdvga.bin"),
          Map.entry("video cirrus", "vgabios-cirrus.bin"),
          Map.entry("video qxl", "vgabios-qxl.bin"),
          Map.entry("video virtio", "vgabios-virtio.bin"),
          Map.entry("video vmvga", "vgabios-vmware.bin"),
          Map.entry("video bochs", "vgabios-bochs-display.bin"));

  private SavedRoms() {}

  /** {@code saved} is the image's definition. A size that it states already holds on any host. */
  static List<OptionRom> of(Element saved, List<Path> romFolders) throws IOException {
    return of(
        OptionRom.cards(saved).stream()
            .filter(card -> OptionRom.statedBytes(saved, card).isEmpty())
            .toList(),
        romFolders);
  }

  /** The sizes that this host's files would give the cards, whatever the definition states. */
  static List<OptionRom> ofAllCards(Element definition, List<Path> romFolders) throws IOException {
    return of(OptionRom.cards(definition), romFolders);
  }

  private static List<OptionRom> of(List<Element> cards, List<Path> romFolders) throws IOException {
    List<OptionRom> roms = new ArrayList<>();
    for (Element card : cards) {
      String file = fileOf(card);
      if (!file.isEmpty() && OptionRom.find(file, romFolders).orElse(null) instanceof Path found) {
        long bytes = LongMath.ceilingPowerOfTwo(Math.max(1, Files.size(found)));
        roms.add(new OptionRom(OptionRom.slot(card), file, bytes));
      }
    }
    return roms;
  }

  /** Empty if the card has no ROM in its memory, as a second video card has not. */
  static String fileOf(Element card) {
    if (Xml.attribute(card, "rom", "enabled").equals("no")
        || Xml.attribute(card, "rom", "bar").equals("off")
        || (card.getTagName().equals("video")
            && !Xml.attribute(card, "model", "primary").equals("yes"))) {
      return "";
    }
    return child(card, "rom") instanceof Element rom && rom.hasAttribute("file")
        ? rom.getAttribute("file")
        : DEFAULTS.getOrDefault(card.getTagName() + " " + Xml.attribute(card, "model", "type"), "");
  }
}
