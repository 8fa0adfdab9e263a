package waves.net;

/** A server's monotonic and wall clocks. */
public interface ProcessClock {
  /** Seconds since this clock was made. */
  double nowS();

  /** The wall clock, in milliseconds since 1970. It can jump either way. */
  long epochMs();

  /** The machine's own clocks. */
  static ProcessClock machine() {
    long startNanos = RawClock.nanos();
    return new ProcessClock() {
      @Override
      public double nowS() {
        return (RawClock.nanos() - startNanos) / 1e9;
      }

      @Override
      public long epochMs() {
        return System.currentTimeMillis();
      }
    };
  }
}
