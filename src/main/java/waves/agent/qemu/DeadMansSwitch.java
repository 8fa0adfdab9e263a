package waves.agent.qemu;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemoryLayout;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.SymbolLookup;
import java.lang.invoke.MethodHandle;
import java.time.Duration;

/**
 * A timer in the kernel that kills this process, and so closes its sockets. It needs nothing of the
 * process, which may be stopped, frozen or swapped out by then. The layouts are 64-bit Linux's.
 */
@SuppressWarnings("restricted")
final class DeadMansSwitch {
  private static final int CLOCK_MONOTONIC = 1;
  private static final int SIGKILL = 9;

  /** A {@code sigevent} of zeros asks for a signal, whose number is its third int. */
  private static final int SIGEVENT_INTS = 16;

  private static final int SIGNAL_INDEX = 2;

  private final Arena arena = Arena.global();
  private final SymbolLookup library = SymbolLookup.libraryLookup("librt.so.1", arena);
  private final MethodHandle setTime =
      function("timer_settime", ADDRESS, JAVA_INT, ADDRESS, ADDRESS);

  /** An {@code itimerspec}: the interval, and then the time left. */
  private final MemorySegment times = arena.allocate(JAVA_LONG, 4);

  private final MemorySegment timer;

  DeadMansSwitch() throws IOException {
    MemorySegment event = arena.allocate(JAVA_INT, SIGEVENT_INTS);
    event.setAtIndex(JAVA_INT, SIGNAL_INDEX, SIGKILL);
    MemorySegment made = arena.allocate(ADDRESS);
    call(function("timer_create", JAVA_INT, ADDRESS, ADDRESS), CLOCK_MONOTONIC, event, made);
    timer = made.get(ADDRESS, 0);
  }

  /** Replaces any earlier time. Zero turns it off. */
  synchronized void killIn(Duration time) throws IOException {
    times.setAtIndex(JAVA_LONG, 2, time.toSeconds());
    times.setAtIndex(JAVA_LONG, 3, time.toNanosPart());
    call(setTime, timer, 0, times, MemorySegment.NULL);
  }

  private MethodHandle function(String name, MemoryLayout... arguments) {
    return Linker.nativeLinker()
        .downcallHandle(library.findOrThrow(name), FunctionDescriptor.of(JAVA_INT, arguments));
  }

  private static void call(MethodHandle function, Object... arguments) throws IOException {
    int status;
    try {
      status = (int) function.invokeWithArguments(arguments);
    } catch (Throwable e) {
      throw new IOException(e);
    }
    if (status != 0) {
      throw new IOException("the kernel refused a timer");
    }
  }
}
