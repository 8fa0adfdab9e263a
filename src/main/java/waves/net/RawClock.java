package waves.net;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;

import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;

/**
 * The hardware's monotonic clock. A time daemon slews the one behind {@link System#nanoTime}, by as
 * much as a tenth, and does so on every host at once when their time server steps.
 */
final class RawClock {
  /** The same on Linux and macOS. */
  private static final int CLOCK_MONOTONIC_RAW = 4;

  @SuppressWarnings("restricted") // Servers are started with native access.
  private static final MethodHandle CLOCK_GETTIME =
      Linker.nativeLinker()
          .downcallHandle(
              Linker.nativeLinker().defaultLookup().findOrThrow("clock_gettime"),
              FunctionDescriptor.of(JAVA_INT, JAVA_INT, ADDRESS),
              Linker.Option.critical(true));

  private RawClock() {}

  static long nanos() {
    long[] timespec = new long[2];
    int status;
    try {
      status =
          (int) CLOCK_GETTIME.invokeExact(CLOCK_MONOTONIC_RAW, MemorySegment.ofArray(timespec));
    } catch (Throwable e) {
      throw new IllegalStateException("cannot call the C library", e);
    }
    if (status != 0) {
      throw new IllegalStateException("this system has no CLOCK_MONOTONIC_RAW");
    }
    return 1_000_000_000 * timespec[0] + timespec[1];
  }
}
