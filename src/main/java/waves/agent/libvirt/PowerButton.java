package waves.agent.libvirt;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.Optional;
import waves.agent.qemu.QemuProcess;

/**
 * Keeps a guest at its source while it shuts down at somebody's request. For {@code virsh reboot}
 * libvirt presses the power button, and only the source's daemon knows that the guest is then to be
 * restarted. No call tells of that, so the press is what counts, and a plain shutdown is waited for
 * too.
 *
 * @param file names the QEMU whose button was pressed, and is as old as the press
 */
record PowerButton(Path file) {
  /** A guest that still runs after this has ignored the button. */
  private static final Duration LONGEST_SHUTDOWN = Duration.ofMinutes(15);

  /** Takes in one of QEMU's events. */
  void heard(Domain domain, String event) throws IOException {
    if (event.equals("POWERDOWN")) {
      Files.writeString(file, domain.toString());
    } else if (event.equals("SHUTDOWN") || event.equals("RESET")) {
      Files.deleteIfExists(file);
    }
  }

  /**
   * Finds a reboot that was asked for while no agent listened. The daemon notes one in its status
   * file, beside the file of the QEMU's process id. Only the daemon's own user can read it.
   */
  void catchUp(Domain domain, QemuProcess qemu) throws IOException {
    if (qemu.openFile(domain.name() + ".pid").orElse(null) instanceof Path pidFile
        && Xml.child(
                Xml.parse(Files.readString(pidFile.resolveSibling(domain.name() + ".xml"))),
                "fakereboot")
            != null
        && !(Files.exists(file) && Files.readString(file).equals(domain.toString()))) {
      heard(domain, "POWERDOWN");
    }
  }

  Optional<String> obstacle(Domain domain) throws IOException {
    try {
      Instant pressed = Files.getLastModifiedTime(file).toInstant();
      if (Duration.between(pressed, Instant.now()).abs().compareTo(LONGEST_SHUTDOWN) > 0
          || !Files.readString(file).equals(domain.toString())) {
        return Optional.empty();
      }
    } catch (NoSuchFileException notPressed) {
      return Optional.empty();
    }
    return Optional.of(
        "it was asked to shut down or reboot, and moves once it has rebooted, or after %d minutes"
            .formatted(LONGEST_SHUTDOWN.toMinutes()));
  }
}
