package waves.lab.hypervisor;

import com.google.common.util.concurrent.Uninterruptibles;
import java.io.FilterInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.time.Duration;

/** Holds a slow host's streams to what it can send and take, each alone and all together. */
final class StandInBrake {
  /** A stream moves this much time's worth of bytes at once. */
  private static final double SLICE_S = 0.004;

  /** An oversleep of up to this long is made up for. */
  private static final double SLACK_S = 0.005;

  private final double scale;
  private double streamRealBytesPerS = Double.POSITIVE_INFINITY;
  private double hostRealBytesPerS = Double.POSITIVE_INFINITY;
  private double hostFreeAtS = Double.NEGATIVE_INFINITY;

  StandInBrake(double scale) {
    this.scale = scale;
  }

  /** Both are in modelled bytes. */
  synchronized void apply(double streamBytesPerS, double hostBytesPerS) {
    streamRealBytesPerS = streamBytesPerS / scale;
    hostRealBytesPerS = hostBytesPerS / scale;
  }

  void release() {
    apply(Double.POSITIVE_INFINITY, Double.POSITIVE_INFINITY);
  }

  /** One stream's share of the brake. */
  final class Grip {
    private double freeAtS = Double.NEGATIVE_INFINITY;

    /** How many of the real bytes that are wanted to move at once. */
    int slice(int wantedBytes) {
      synchronized (StandInBrake.this) {
        double bytes = SLICE_S * Math.min(streamRealBytesPerS, hostRealBytesPerS);
        return (int) Math.min(wantedBytes, Math.ceil(bytes));
      }
    }

    /** Waits for as long as moving these real bytes takes. */
    void drag(int bytes) {
      double nowS = System.nanoTime() / 1e9;
      double untilS;
      synchronized (StandInBrake.this) {
        freeAtS = Math.max(freeAtS, nowS - SLACK_S) + bytes / streamRealBytesPerS;
        hostFreeAtS = Math.max(hostFreeAtS, nowS - SLACK_S) + bytes / hostRealBytesPerS;
        untilS = Math.max(freeAtS, hostFreeAtS);
      }
      if (untilS > nowS) {
        Uninterruptibles.sleepUninterruptibly(Duration.ofNanos((long) ((untilS - nowS) * 1e9)));
      }
    }

    InputStream on(InputStream stream) {
      return new FilterInputStream(stream) {
        @Override
        public int read(byte[] into, int offset, int length) throws IOException {
          int count = super.read(into, offset, slice(length));
          drag(Math.max(0, count));
          return count;
        }
      };
    }
  }
}
