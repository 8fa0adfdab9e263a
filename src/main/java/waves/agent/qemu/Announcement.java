package waves.agent.qemu;

import java.io.IOException;
import java.util.Map;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Tells the switches that a guest is at its source after all. A destination's QEMU announces the
 * guest as soon as it has loaded it, though it stays stopped. After an abort or a revert, a guest
 * that only answers would otherwise never get another packet.
 */
public final class Announcement {
  private static final Logger LOG = LoggerFactory.getLogger(Announcement.class);

  /** QEMU's own gaps in milliseconds, and twice its rounds, so as to outlast the destination's. */
  private static final Map<String, Integer> ROUNDS =
      Map.of("initial", 50, "step", 100, "max", 550, "rounds", 10);

  private Announcement() {}

  /** The guest runs already, so a failure is only logged. */
  public static void send(QemuCommands qmp) {
    try {
      qmp.call("announce-self", ROUNDS);
    } catch (IOException e) {
      LOG.warn("cannot announce a guest on its networks cause=\"{}\"", e.getMessage());
    }
  }
}
