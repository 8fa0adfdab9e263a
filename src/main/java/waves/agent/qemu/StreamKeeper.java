package waves.agent.qemu;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_SHORT;
import static java.util.stream.Collectors.joining;
import static waves.agent.qemu.Libc.call;

import com.google.common.util.concurrent.Uninterruptibles;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.nio.channels.SocketChannel;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CountDownLatch;
import org.slf4j.LoggerFactory;

/**
 * A shell that shares the agent's end of a stream, so that the agent's death does not break the
 * migration. It then drains any multifd channels, and runs a program whose standard input is the
 * main one. While the agent is frozen, it runs that again and again, with {@link #FROZEN} as a last
 * argument.
 *
 * <p>The C library starts it, since the JDK passes no socket on to a child.
 */
public final class StreamKeeper {
  public static final String FROZEN = "frozen";

  /**
   * Its first argument lists the stream's descriptors, the main one first, and it closes every
   * other file that it has inherited. An empty line of input dismisses it.
   */
  static final String SCRIPT =
      """
      for file in /proc/self/fd/*; do
        n=${file##*/}
        ((n < 3)) || [[ ,$1, == *,$n,* ]] || exec {n}<&-
      done
      exec >/dev/null 2>&1
      IFS=, read -r main sides <<<"$1"
      while :; do
        if read -r -t 5 beat; then [[ $beat ]] || exit
        elif (($? > 128)); then (exec 2>>"$2"; exec "${@:3}" %s </dev/null)
        else
          for n in ${sides//,/ }; do cat <&"$n" {main}<&- & done
          exec 2>>"$2"; exec "${@:3}" <&"$main"; exit
        fi
      done
      """
          .formatted(FROZEN);

  private static final Duration BEAT = Duration.ofSeconds(1);

  private static final int AF_UNIX = 1;
  private static final int ADDRESS_BYTES = 128;
  private static final int F_GETFL = 3;
  private static final int O_NONBLOCK = 0x800;
  private static final MethodHandle FCNTL = Libc.variadic("fcntl", 2, JAVA_INT, JAVA_INT, JAVA_INT);
  private static final MethodHandle GETSOCKNAME =
      Libc.function("getsockname", JAVA_INT, JAVA_INT, ADDRESS, ADDRESS);
  private static final MethodHandle POPEN = Libc.function("popen", ADDRESS, ADDRESS, ADDRESS);
  private static final MethodHandle FPUTC = Libc.function("fputc", JAVA_INT, JAVA_INT, ADDRESS);
  private static final MethodHandle FFLUSH = Libc.function("fflush", JAVA_INT, ADDRESS);
  private static final MethodHandle PCLOSE = Libc.function("pclose", JAVA_INT, ADDRESS);

  private final MemorySegment input;
  private final CountDownLatch told = new CountDownLatch(1);
  private volatile boolean dismissed;

  /** {@code log} takes the program's errors. */
  public StreamKeeper(OutgoingMigration copy, List<String> program, Path log) throws IOException {
    this(copy.socketPath(), program, log);
  }

  /** Keeps every socket of this process whose own address is {@code socket}. */
  public StreamKeeper(Path socket, List<String> program, Path log) throws IOException {
    try (var arena = Arena.ofConfined()) {
      List<String> words = new ArrayList<>(OwnSession.PREFIX);
      words.addAll(List.of("bash", "-c", SCRIPT, "waves-stream-keeper"));
      words.addAll(List.of(descriptors(socket, arena), log.toString()));
      words.addAll(program);
      String line =
          words.stream()
              .map(word -> word.replace("'", "'\\''"))
              .collect(joining("' '", "exec '", "'"));
      input = (MemorySegment) call(POPEN, arena.allocateFrom(line), arena.allocateFrom("we"));
    }
    if (input.equals(MemorySegment.NULL)) {
      throw new IOException("cannot start a shell to keep the stream open");
    }
    Thread.ofPlatform().daemon().start(this::accompany);
  }

  /** Has it run its program now, or else end without that. Only the first call counts. */
  public synchronized void end(boolean runProgram) {
    if (told.getCount() > 0) {
      dismissed = !runProgram;
      told.countDown();
    }
  }

  /** For the program: lets the migration of a stopped guest finish, and discards its stream. */
  public static void drainInherited() throws IOException {
    var socket = new SourceSocket(List.of((SocketChannel) System.inheritedChannel()));
    socket.release();
    socket.drain();
  }

  /** For the program: breaks the stream, whoever else has its socket. */
  public static void breakInherited() throws IOException {
    ((SocketChannel) System.inheritedChannel()).shutdownInput().shutdownOutput();
  }

  private void accompany() {
    try {
      while (!Uninterruptibles.awaitUninterruptibly(told, BEAT)) {
        var _ = call(FPUTC, (int) '.', input);
        var _ = call(FPUTC, (int) '\n', input);
        var _ = call(FFLUSH, input);
      }
      if (dismissed) {
        var _ = call(FPUTC, (int) '\n', input);
      }
      var _ = call(PCLOSE, input);
    } catch (IOException e) {
      LoggerFactory.getLogger(StreamKeeper.class).warn("cannot end the keeper of a stream", e);
    }
  }

  /** The main channel is the one that does not block. */
  private static String descriptors(Path socket, Arena arena) throws IOException {
    List<String> found = new ArrayList<>();
    MemorySegment address = arena.allocate(ADDRESS_BYTES, Long.BYTES);
    try (DirectoryStream<Path> files = Files.newDirectoryStream(Path.of("/proc/self/fd"))) {
      for (Path file : files) {
        String number = file.getFileName().toString();
        MemorySegment room = arena.allocateFrom(JAVA_INT, ADDRESS_BYTES - 1);
        if (call(GETSOCKNAME, Integer.parseInt(number), address.fill((byte) 0), room).equals(0)
            && address.get(JAVA_SHORT, 0) == AF_UNIX
            && address.getString(Short.BYTES).equals(socket.toString())) {
          int flags = (int) call(FCNTL, Integer.parseInt(number), F_GETFL);
          found.add((flags & O_NONBLOCK) != 0 ? 0 : found.size(), number);
        }
      }
    }
    if (found.isEmpty()) {
      throw new IOException("the stream at " + socket + " is closed");
    }
    return String.join(",", found);
  }
}
