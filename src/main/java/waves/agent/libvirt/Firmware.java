package waves.agent.libvirt;

import static waves.agent.libvirt.Xml.child;
import static waves.agent.libvirt.Xml.children;

import com.google.common.math.LongMath;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.w3c.dom.Element;
import waves.agent.qemu.QemuCommands;
import waves.agent.qemu.RamBlock;
import waves.agent.storage.RealPath;

/**
 * A firmware image or a device's option ROM. A destination's QEMU sizes the memory for it by its
 * own file, and cannot load the guest unless that gives the size that the guest has had since its
 * boot.
 *
 * @param file a whole path, or a name that QEMU looks for in its own folders
 * @param rounded whether QEMU rounds the file's size up to a power of two, as for an option ROM
 */
record Firmware(Platform platform, String file, long bytes, boolean rounded) implements Need {
  /** QEMU's {@code romsize} of a device that has no ROM in its memory. */
  private static final long NO_ROM = 0xffff_ffffL;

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
          needs.add(new Firmware(platform, loader.getTextContent().strip(), block.bytes(), false));
        }
      }
    }
    if (Xml.print(domain).contains("romsize")) {
      return needs; // A size that the definition states holds on any host.
    }
    for (Element device : children(child(domain, "devices"), "interface|video")) {
      if (Xml.attribute(device, "address", "type").equals("pci")) {
        optionRom(platform, Xml.attribute(device, "alias", "name"), qmp).ifPresent(needs::add);
      }
    }
    return needs;
  }

  private static Optional<Need> optionRom(Platform platform, String alias, QemuCommands qmp)
      throws IOException {
    String path = "/machine/peripheral/" + alias;
    try {
      long bytes = qmp.call("qom-get", Map.of("path", path, "property", "romsize")).asLong();
      if (bytes <= 0 || bytes == NO_ROM) {
        return Optional.empty();
      }
      String file = qmp.call("qom-get", Map.of("path", path, "property", "romfile")).asText();
      return Optional.of(new Firmware(platform, file, bytes, true));
    } catch (QemuCommands.Refusal unplugged) {
      return Optional.empty();
    }
  }

  @Override
  public String words() {
    return "%s of %d KiB".formatted(name(), bytes >> 10);
  }

  @Override
  public int format() {
    return 1;
  }

  private String name() {
    return (rounded ? "the ROM " : "the firmware ") + file;
  }

  @Override
  public Optional<String> objection(Host host) throws IOException {
    List<Path> candidates;
    try {
      candidates =
          file.startsWith("/")
              ? List.of(RealPath.parse(file))
              : host.abilities().romFolders(platform).stream()
                  .map(folder -> RealPath.parse(folder + "/" + file))
                  .toList();
    } catch (Refused cannotRunIt) {
      return Optional.empty(); // The guest's Cpu keeps it from this host.
    }
    Path own = candidates.stream().filter(Files::isRegularFile).findFirst().orElse(null);
    if (own == null) {
      // A whole path is the definition's own, and so a Resource too.
      return file.startsWith("/") || candidates.isEmpty()
          ? Optional.empty()
          : Optional.of("its QEMU lacks " + name());
    }
    long fileBytes = Files.size(own);
    long ownBytes = rounded ? LongMath.ceilingPowerOfTwo(Math.max(1, fileBytes)) : fileBytes;
    return ownBytes == bytes
        ? Optional.empty()
        : Optional.of(
            "its copy of %s takes %d KiB and not %d: give it the file that the guest booted with, or restart the guest with this one"
                .formatted(name(), ownBytes >> 10, bytes >> 10));
  }
}
