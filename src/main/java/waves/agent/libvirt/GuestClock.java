package waves.agent.libvirt;

import static waves.agent.libvirt.Libvirt.on;

import com.google.common.base.Stopwatch;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import waves.agent.qemu.Polling;

/**
 * Gives a guest that runs again, at either end of its move, the time that it lost in its pause,
 * through its guest agent.
 */
final class GuestClock {
  private static final Logger LOG = LoggerFactory.getLogger(GuestClock.class);
  private static final Duration PATIENCE = Duration.ofSeconds(10);
  private static final Duration AGAIN = Duration.ofMillis(250);

  /** A slower answer cannot tell how far the clock is behind. */
  private static final Duration PROMPT = Duration.ofMillis(100);

  /**
   * The guest's clock, as its guest agent gives it. Both throw {@link Refused} if that is silent.
   */
  interface Clock {
    Instant read() throws IOException;

    void set(Instant now) throws IOException;
  }

  private record ThroughLibvirt(Libvirt libvirt, Domain domain) implements Clock {
    @Override
    public Instant read() throws IOException {
      XdrReader time = libvirt.call(Procedure.TIME, on(domain).integer(0));
      return Instant.ofEpochSecond(time.hyper(), time.integer());
    }

    @Override
    public void set(Instant now) throws IOException {
      libvirt.call(
          Procedure.SET_TIME,
          on(domain).hyper(now.getEpochSecond()).integer(now.getNano()).integer(0));
    }
  }

  private GuestClock() {}

  static void catchUp(Attachment attachment, Domain domain, Duration move) {
    try (Libvirt libvirt = attachment.connect()) {
      if (libvirt.xml(domain, 0).contains("org.qemu.guest_agent.0")) {
        catchUp(domain.name(), new ThroughLibvirt(libvirt, domain), move);
      }
    } catch (IOException | RuntimeException e) { // A guest may give any time at all.
      LOG.warn(
          "a guest's clock may be behind by its pause vm={} cause=\"{}\"",
          domain.name(),
          e.getMessage());
    }
  }

  /**
   * A guest agent may be slow or silent just after the resume, so it is asked again for a while.
   */
  static void catchUp(String vm, Clock clock, Duration move) throws IOException {
    Stopwatch spent = Stopwatch.createStarted();
    for (boolean isLast = false; !isLast; Polling.sleep(AGAIN)) {
      isLast = spent.elapsed().compareTo(PATIENCE) > 0;
      try {
        if (correct(vm, clock, move)) {
          return;
        }
      } catch (Refused silent) {
        if (isLast) {
          throw silent;
        }
      }
    }
  }

  /**
   * A clock is never set back, nor forward by more than the move has lasted: its owner wants it so,
   * or it is wrong for another reason.
   *
   * @return whether the guest has answered promptly
   */
  private static boolean correct(String vm, Clock clock, Duration move) throws IOException {
    var _ = clock.read(); // The first answer is slow.
    Instant asked = Instant.now();
    Instant guest = clock.read();
    Instant now = Instant.now();
    Duration behind = Duration.between(guest, asked);
    Duration roundTrip = Duration.between(asked, now);
    // The new time is as late as its way to the guest is long.
    if (behind.compareTo(roundTrip) > 0 && behind.compareTo(move) <= 0) {
      clock.set(now);
      LOG.info("set a guest's clock forward vm={} behind_ms={}", vm, behind.toMillis());
    }
    return roundTrip.compareTo(PROMPT) <= 0;
  }
}
