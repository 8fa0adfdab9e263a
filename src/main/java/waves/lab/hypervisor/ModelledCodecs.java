package waves.lab.hypervisor;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Supplier;
import waves.agent.compression.Codec;
import waves.agent.compression.Effort;
import waves.agent.compression.ZstdCodec;
import waves.world.GuestMemory;

/**
 * The real codec for one guest's stand-in pages, which then holds its core for as long as the
 * memory that they stand for would take.
 */
final class ModelledCodecs implements Supplier<Codec> {
  /** The speed may change in the night, so it is asked for again after this long. */
  private static final long FRESH_NANOS = 500_000_000;

  /** An oversleep of up to this long is made up for. */
  private static final long SLACK_NANOS = 5_000_000;

  /** Real bytes of the guest's memory that a core compresses in a second. */
  interface Speed {
    double ask() throws IOException;
  }

  private final Speed speed;
  private double realBytesPerS;
  private long askedAtNanos = System.nanoTime() - FRESH_NANOS;

  ModelledCodecs(Speed speed) {
    this.speed = speed;
  }

  @Override
  public Codec get() {
    return new Slowed();
  }

  private synchronized double realBytesPerS() throws IOException {
    if (System.nanoTime() - askedAtNanos >= FRESH_NANOS) {
      realBytesPerS = speed.ask();
      askedAtNanos = System.nanoTime();
    }
    return realBytesPerS;
  }

  private final class Slowed implements Codec {
    private final Codec real = new ZstdCodec();
    private long lateNanos;

    /** The world knows one share and one speed for a guest, so the cheapest effort serves. */
    @Override
    public void compress(ByteBuffer from, ByteBuffer to, Effort effort) throws IOException {
      long beganNanos = System.nanoTime();
      int bytes = from.remaining();
      real.compress(from, to, Effort.USUAL);
      hold(beganNanos, bytes / realBytesPerS());
    }

    @Override
    public void decompress(ByteBuffer from, ByteBuffer to) throws IOException {
      long beganNanos = System.nanoTime();
      int before = to.position();
      real.decompress(from, to);
      hold(
          beganNanos,
          (to.position() - before) / realBytesPerS() / GuestMemory.DECOMPRESSION_SPEEDUP);
    }

    @Override
    public void close() {
      real.close();
    }

    private void hold(long beganNanos, double forS) {
      long untilNanos = beganNanos + (long) (forS * 1e9) - lateNanos;
      while (System.nanoTime() < untilNanos) {
        LockSupport.parkNanos(untilNanos - System.nanoTime());
      }
      lateNanos = Math.min(System.nanoTime() - untilNanos, SLACK_NANOS);
    }
  }
}
