package waves.agent.libvirt;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.InvalidPathException;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.Optional;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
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
  private static final Logger LOG = LoggerFactory.getLogger(PowerButton.class);
  private static final Path SYSTEM_STATUS = Path.of("/run/libvirt/qemu");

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

  /** Finds a reboot that was asked for while no agent listened. */
  void catchUp(Domain domain, QemuProcess qemu) throws IOException {
    if (isToReboot(domain, qemu)
        && !(Files.exists(file) && Files.readString(file).equals(domain.toString()))) {
      heard(domain, "POWERDOWN");
    }
  }

  Optional<String> obstacle(Domain domain) throws IOException {
    Instant pressed;
    try {
      pressed = Files.getLastModifiedTime(file).toInstant();
      if (!Files.readString(file).equals(domain.toString())) {
        return Optional.empty();
      }
    } catch (NoSuchFileException notPressed) {
      return Optional.empty();
    }
    if (Duration.between(pressed, Instant.now()).abs().compareTo(LONGEST_SHUTDOWN) <= 0) {
      return Optional.of(
          "it was asked to shut down or reboot, and moves once it has rebooted, or has ignored a shutdown for %d minutes"
              .formatted(LONGEST_SHUTDOWN.toMinutes()));
    }
    for (QemuProcess qemu : QemuProcess.all(domain.uuid().toString())) {
      if (isToReboot(domain, qemu)) {
        return Optional.of(
            "it has yet to obey a `virsh reboot`, which a move would turn into a power-off; it"
                + " moves once it has rebooted or been reset");
      }
    }
    Files.deleteIfExists(file);
    return Optional.empty();
  }

  /**
   * The daemon notes a reboot in its status file, beside the file of the QEMU's process id. Another
   * user needs {@code CAP_DAC_READ_SEARCH} to read it, which the packaged agent has.
   */
  private static boolean isToReboot(Domain domain, QemuProcess qemu) {
    try {
      Path status = SYSTEM_STATUS.resolve(domain.name() + ".xml");
      if (!status.toFile().exists()) {
        status =
            qemu.openFile(domain.name() + ".pid")
                .orElse(status)
                .resolveSibling(status.getFileName());
      }
      return Xml.child(Xml.parse(Files.readString(status)), "fakereboot") != null;
    } catch (IOException | InvalidPathException e) {
      LOG.warn(
          "cannot tell whether a reboot is pending vm={} cause=\"{}\"",
          domain.name(),
          e.toString());
      return false;
    }
  }
}
