package waves.agent.qemu;

import java.io.IOException;
import java.util.concurrent.atomic.AtomicBoolean;

/** What is known of one guest's writes before it is sent, and whether it will need a throttle. */
public final class Pacing {
  public final Multifd multifd = new Multifd();

  private final AtomicBoolean sampling = new AtomicBoolean();
  private volatile boolean throttleExpected;
  private volatile double sampledBytesPerS;

  /**
   * Returns how many distinct bytes the guest writes in a window.
   *
   * <p>It refuses to overlap another sample. QEMU accepts a second one until the thread of the
   * first has begun. One of the two threads then ends while it is still on the list of RCU readers,
   * and QEMU crashes later.
   */
  public long sample(QemuCommands qemu, long memoryBytes, double windowS) throws IOException {
    if (!sampling.compareAndSet(false, true)) {
      throw new IOException("an earlier sample of the guest is still under way");
    }
    double bytesPerS;
    try {
      bytesPerS = DirtyRate.bytesPerS(qemu, memoryBytes, windowS);
    } finally {
      sampling.set(false);
    }
    sampledBytesPerS = windowS <= 1 ? bytesPerS : Math.max(sampledBytesPerS, bytesPerS);
    return Math.min(memoryBytes, Math.round(bytesPerS * windowS));
  }

  public void expectThrottle(boolean expected) {
    throttleExpected = expected;
  }

  public boolean expectsThrottle() {
    return throttleExpected;
  }

  Rounds rounds(long memoryBytes) {
    return new Rounds(memoryBytes, throttleExpected, sampledBytesPerS, OutgoingMigration.nowS());
  }

  public void throttle(OutgoingMigration copy, double percent) throws IOException {
    if (copy.canThrottle()) {
      copy.throttle(percent);
    } else if (percent >= 1 && !copy.isIdle()) {
      throw new IOException(
          "QEMU throttles only a copy that was begun for it, as the next will be");
    }
  }
}
