package waves.agent.libvirt;

import static waves.agent.libvirt.Libvirt.on;

import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Gives a guest that runs again, at either end of its move, the time that it lost in its pause,
 * through its guest agent.
 */
final class GuestClock {
  private static final Logger LOG = LoggerFactory.getLogger(GuestClock.class);

  private GuestClock() {}

  /**
   * A clock is never set back, nor forward by more than the move has lasted: its owner wants it so,
   * or it is wrong for another reason.
   */
  static void catchUp(Attachment attachment, Domain domain, Duration move) {
    try (Libvirt libvirt = attachment.connect()) {
      if (!libvirt.xml(domain, 0).contains("org.qemu.guest_agent.0")) {
        return;
      }
      var _ = read(libvirt, domain); // The first answer is slow.
      Instant asked = Instant.now();
      Instant guest = read(libvirt, domain);
      Instant now = Instant.now();
      Duration behind = Duration.between(guest, asked);
      // The new time is as late as its way to the guest is long.
      if (behind.compareTo(Duration.between(asked, now)) > 0 && behind.compareTo(move) <= 0) {
        libvirt.call(
            Procedure.SET_TIME,
            on(domain).hyper(now.getEpochSecond()).integer(now.getNano()).integer(0));
        LOG.info(
            "set a guest's clock forward vm={} behind_ms={}", domain.name(), behind.toMillis());
      }
    } catch (IOException | RuntimeException e) { // A guest may give any time at all.
      LOG.info("cannot set a guest's clock vm={} cause=\"{}\"", domain.name(), e.getMessage());
    }
  }

  private static Instant read(Libvirt libvirt, Domain domain) throws IOException {
    XdrReader time = libvirt.call(Procedure.TIME, on(domain).integer(0));
    return Instant.ofEpochSecond(time.hyper(), time.integer());
  }
}
