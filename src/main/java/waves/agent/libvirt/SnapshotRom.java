package waves.agent.libvirt;

import java.io.IOException;
import java.util.List;
import java.util.Optional;
import org.w3c.dom.Element;

/**
 * The {@link OptionRom} of a card in a snapshot that has memory. A revert ends the running guest,
 * and then fails unless the ROM has the size of the snapshot's time. So the destination states that
 * size in the snapshot's definition.
 *
 * @param bytes the size that the source's QEMU would give it in a revert
 */
record SnapshotRom(Platform platform, String file, long bytes) implements Need {
  static List<Need> of(Element definition, Abilities source) throws IOException {
    Platform platform = Platform.of(definition);
    return SavedRoms.ofAllCards(definition, source.romFolders(platform)).stream()
        .<Need>map(rom -> new SnapshotRom(platform, rom.file(), rom.bytes()))
        .toList();
  }

  /** Gives the cards of an arriving snapshot's definition the sizes that they had at the source. */
  static void fit(Element definition, List<Need> needs, Abilities host) throws IOException {
    for (Element card : OptionRom.cards(definition)) {
      for (Need need : needs) {
        if (need instanceof SnapshotRom rom && rom.file.equals(SavedRoms.fileOf(card))) {
          long bytes = OptionRom.statedBytes(definition, card).orElse(rom.bytes);
          new OptionRom(OptionRom.slot(card), rom.file, bytes).fit(definition, host);
        }
      }
    }
  }

  @Override
  public String words() {
    return "the ROM %s, for a snapshot".formatted(file);
  }

  @Override
  public int format() {
    return 3;
  }

  @Override
  public Optional<String> objection(Host host) throws IOException {
    return new Firmware(platform, file, 0).objection(host);
  }
}
