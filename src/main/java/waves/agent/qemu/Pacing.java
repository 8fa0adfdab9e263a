package waves.agent.qemu;

import java.io.IOException;

/** What is known of one guest's writes before it is sent, and whether it will need a throttle. */
public final class Pacing {
  public final Multifd multifd = new Multifd();

  private volatile boolean throttleExpected;
  private volatile double sampledBytesPerS;

  /** Returns how many distinct bytes the guest writes in a window. */
  public long sample(QemuCommands qemu, long memoryBytes, double windowS) throws IOException {
    double bytesPerS = DirtyRate.bytesPerS(qemu, memoryBytes, windowS);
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
    return new Rounds(memoryBytes, throttleExpected, sampledBytesPerS, Outgoing.nowS());
  }

  public void throttle(Outgoing copy, double percent) throws IOException {
    if (copy.canThrottle()) {
      copy.throttle(percent);
    } else if (percent >= 1 && !copy.isIdle()) {
      throw new IOException(
          "QEMU throttles only a copy that was begun for it, as the next will be");
    }
  }
}
