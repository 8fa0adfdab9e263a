package waves.agent.libvirt;

import static waves.agent.libvirt.Xml.child;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.w3c.dom.Element;
import waves.agent.qemu.QemuCommands;
import waves.agent.qemu.RamBlock;

/**
 * A firmware image or a card's {@link OptionRom}, of which a destination needs its own copy. QEMU
 * cannot load a guest unless the firmware has the size that the guest has had since its boot.
 *
 * @param file a whole path, or a name that QEMU looks for in its own folders
 * @param bytes 0 for an option ROM, which may have any size
 */
record Firmware(Platform platform, String file, long bytes) implements Need {
  /**
   * Those of a running guest. Its QEMU is asked, since the files may have changed since its boot.
   */
  static List<Need> of(Element domain, QemuCommands qmp) throws IOException {
    Platform platform = Platform.of(domain);
    List<Need> needs = new ArrayList<>();
    if (child(child(domain, "os"), "loader") instanceof Element loader
        && loader.getAttribute("format").matches("|raw")) {
      for (RamBlock block : RamBlock.all(qmp)) {
        if (block.name().matches("pc\\.bios|.*flash0")) {
          needs.add(new Firmware(platform, loader.getTextContent().strip(), block.bytes()));
        }
      }
    }
    OptionRom.of(domain, qmp).forEach(rom -> needs.add(new Firmware(platform, rom.file(), 0)));
    return needs;
  }

  /** A saved guest could be restored at its source only with a file of the size that is there. */
  static Optional<Need> ofSaved(Element domain) throws IOException {
    String file = Xml.text(child(domain, "os"), "loader").strip();
    Path found = OptionRom.find(file, List.of()).orElse(null);
    return found == null || !Xml.attribute(child(domain, "os"), "loader", "format").matches("|raw")
        ? Optional.empty()
        : Optional.of(new Firmware(Platform.of(domain), file, Files.size(found)));
  }

  @Override
  public String words() {
    return bytes == 0
        ? "the ROM " + file
        : "the firmware %s of %d KiB".formatted(file, bytes >> 10);
  }

  @Override
  public int format() {
    return 1;
  }

  @Override
  public Optional<String> objection(Host host) throws IOException {
    List<Path> folders;
    try {
      folders = file.startsWith("/") ? List.of() : host.abilities().romFolders(platform);
    } catch (Refused cannotRunIt) {
      return Optional.empty(); // The guest's Cpu keeps it from this host.
    }
    Path own = OptionRom.find(file, folders).orElse(null);
    if (own == null) {
      // A whole path is the definition's own, and so a Resource too.
      return folders.isEmpty() ? Optional.empty() : Optional.of("its QEMU lacks " + words());
    }
    long ownBytes = Files.size(own);
    return bytes == 0 || ownBytes == bytes
        ? Optional.empty()
        : Optional.of(
            "its copy of the firmware %s has %d KiB and not %d: give it the file that the guest booted with, or restart the guest with this one"
                .formatted(file, ownBytes >> 10, bytes >> 10));
  }
}
