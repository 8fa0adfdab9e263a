package waves.agent.libvirt;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.Optional;
import waves.agent.qemu.QemuFolder;

/**
 * What a later agent must know of a VM that was arriving here.
 *
 * <p>libvirt kills an unfinished copy when its agent or its daemon dies, even after the commit. A
 * mark is made before the copy, and removed before the order to resume. While it stands, the copy
 * has not run, and the source may take the guest back. Without it the guest is in doubt.
 */
final class ArrivalNotes {
  static final String MARK = "unrun";

  /** A power cut can undo a removal, so a mark counts only until the machine reboots. */
  private static final Path BOOT = Path.of("/proc/sys/kernel/random/boot_id");

  private final Path mark;
  private final Path definition;

  ArrivalNotes(QemuFolder folder, String vm) {
    mark = folder.file(vm, MARK);
    definition = folder.file(vm, "xml");
  }

  void markUnrun(long attempt) throws IOException {
    Files.deleteIfExists(definition);
    Files.writeString(mark, text(attempt));
  }

  boolean isUnrun() {
    return Files.exists(mark);
  }

  boolean provesUnrun(long attempt) throws IOException {
    return read(mark).equals(Optional.of(text(attempt)));
  }

  void markMayHaveRun() throws IOException {
    Files.deleteIfExists(mark);
  }

  void keepDefinition(String xml) throws IOException {
    if (!xml.isEmpty()) {
      Files.writeString(definition, xml);
    }
  }

  /** The definition that libvirt has yet to be given, once the guest runs. */
  Optional<String> definition() throws IOException {
    return read(definition);
  }

  void clear() throws IOException {
    Files.deleteIfExists(definition);
    Files.deleteIfExists(mark);
  }

  private static String text(long attempt) throws IOException {
    return attempt + " " + Files.readString(BOOT);
  }

  private static Optional<String> read(Path file) throws IOException {
    try {
      return Optional.of(Files.readString(file));
    } catch (NoSuchFileException none) {
      return Optional.empty();
    }
  }
}
