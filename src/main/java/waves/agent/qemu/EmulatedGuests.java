package waves.agent.qemu;

import java.io.IOException;
import java.util.Optional;

/**
 * Whether an agent migrates guests that run under QEMU's software emulation (TCG) and not KVM.
 * Emulation can miss a guest's write during pre-copy, and nothing outside QEMU can detect or
 * prevent that. See journal/bugs/emulation-loses-writes.md.
 */
public enum EmulatedGuests {
  REFUSED,
  ALLOWED;

  public static EmulatedGuests fromEnvironment() {
    return "1".equals(System.getenv("WAVES_ALLOW_EMULATION")) ? ALLOWED : REFUSED;
  }

  /** Why this QEMU's guest may not be migrated, if it is emulated and that is not allowed. */
  public Optional<String> obstacle(QemuCommands qmp) throws IOException {
    return this == REFUSED && QemuFeatures.emulates(qmp)
        ? Optional.of(
            "it runs under software emulation, in which a live migration can lose its writes to"
                + " memory. Run it under KVM, or accept that risk by starting its host's agent with"
                + " --allow-emulation or WAVES_ALLOW_EMULATION=1")
        : Optional.empty();
  }
}
