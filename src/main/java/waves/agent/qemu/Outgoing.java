package waves.agent.qemu;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.util.concurrent.Uninterruptibles;
import java.io.IOException;
import java.net.StandardProtocolFamily;
import java.net.UnixDomainSocketAddress;
import java.nio.ByteBuffer;
import java.nio.channels.ReadableByteChannel;
import java.nio.channels.ServerSocketChannel;
import java.nio.channels.SocketChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Duration;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;
import waves.agent.hypervisor.Progress;

/**
 * A stream out of a QEMU.
 *
 * <p>With {@code switchover-ack}, QEMU does not stop a running guest until the return path says so,
 * and needs no such word for a guest that is already stopped. The return path is therefore ended at
 * once. QEMU then never stops or restarts the guest by itself, and completes after the agent's
 * stop.
 */
public final class Outgoing extends MigrationSocket implements ReadableByteChannel {
  static final String AUTO_CONVERGE = "auto-converge";
  static final String SWITCHOVER_ACK = "switchover-ack";

  /** The return path's last message: type SHUT, four bytes long, no error. */
  private static final byte[] END_OF_RETURN_PATH = {0, 1, 0, 4, 0, 0, 0, 0};

  /** QEMU looks for dirty pages at every turn once it could send what it knows of in this time. */
  private static final int NEAR_MS = 1000;

  /** Its largest value. A throttle changes only at such a look, so it must look all the time. */
  private static final int ALWAYS_NEAR_MS = 2_000_000;

  /**
   * With this, what is left counts as near however large the guest, and however slow its stream.
   */
  private static final long ALWAYS_NEAR_BYTES_PER_S = 1L << 40;

  /** It then looks only when it has nothing left to send. */
  private static final int NEVER_NEAR_MS = 1;

  /** How long a throttled copy may go without a look, give or take a poll. */
  private static final double LOOK_EVERY_S = 0.5;

  /**
   * A QEMU that has caught up writes thousands of empty sections a second. After a run of reads
   * that each brought less than a page, they are left to gather, so that they cross in one frame.
   */
  private static final Duration REST = Duration.ofMillis(10);

  private static final int PAGE_BYTES = 4096;
  private static final int SCRAPS_BEFORE_REST = 8;

  private static final Duration WATCHDOG_EXIT = Duration.ofSeconds(2);
  private static final Duration CONNECT_LIMIT = Duration.ofSeconds(10);

  private final QemuCommands qmp;
  private final Rounds rounds;
  private final AtomicLong readBytes = new AtomicLong();
  private final CountDownLatch stopOrdered = new CountDownLatch(1);
  private volatile boolean stopping;
  private int scraps;
  private volatile int throttlePct;
  private volatile boolean sparing;
  private volatile @Nullable Process watchdog;

  private Outgoing(QemuCommands qmp, SocketChannel socket, Rounds rounds) {
    super(socket);
    this.qmp = qmp;
    this.rounds = rounds;
  }

  /** Has QEMU begin a migration to a socket. */
  public interface Launch {
    /** It turns on {@code switchover-ack}, and {@code auto-converge} for a throttle. */
    void begin(boolean mayThrottle) throws IOException;

    /** Throws if the migration is known to have failed since. */
    default void check() throws IOException {}
  }

  /**
   * Begins the migration. Nothing is read from it until it is known to be held.
   *
   * @param path where to listen for it
   * @param watchdog started if the copy may be throttled
   */
  public static Outgoing start(
      QemuCommands qmp,
      Path path,
      Launch launch,
      Pacing pacing,
      long memoryBytes,
      Watchdog watchdog)
      throws IOException {
    boolean canThrottle = pacing.expectsThrottle();
    Rounds rounds = pacing.rounds(memoryBytes);
    var outgoing = new Outgoing(qmp, accept(qmp, path, launch, canThrottle), rounds);
    try {
      if (!Capabilities.isOn(qmp, SWITCHOVER_ACK)) {
        throw new IOException(qmp + " would switch over by itself: switchover-ack is off");
      }
      qmp.call("migrate-set-parameters", Map.of("max-bandwidth", 0));
      setNear(qmp, canThrottle ? ALWAYS_NEAR_MS : NEAR_MS);
      setThrottle(qmp, 1, 1);
      outgoing.socket.write(ByteBuffer.wrap(END_OF_RETURN_PATH));
      if (canThrottle) {
        outgoing.guardWith(watchdog.start());
      }
    } catch (IOException e) {
      outgoing.close();
      throw e;
    }
    pacing.expectThrottle(false);
    return outgoing;
  }

  /** After the stop QEMU is not asked, since it answers nothing during the final copy. */
  public Progress progress() throws IOException {
    requireOpen();
    if (stopping) {
      return rounds.afterStop(readBytes.get());
    }
    JsonNode migration = qmp.call("query-migrate");
    if (migration.path("status").asText().startsWith("cancel")) {
      throw ended("QEMU's migration was cancelled");
    }
    Progress progress = rounds.read(migration, readBytes.get(), nowS());
    prime(migration);
    spareLooks(
        throttlePct > 1
            && migration.path("cpu-throttle-percentage").asInt() == throttlePct
            && nowS() - rounds.lookedAtS() < LOOK_EVERY_S);
    return progress;
  }

  /**
   * QEMU throttles on its second finding that the guest writes too much, a second apart at best. It
   * is allowed the first at the start, and no more until a throttle is asked for.
   */
  private void prime(JsonNode migration) throws IOException {
    if (canThrottle() && throttlePct == 0 && migration.at("/ram/dirty-pages-rate").asLong() > 0) {
      throttlePct = 1;
      setThrottle(qmp, 1, 100);
    }
  }

  /** Under emulation a look waits for the throttled vCPU to wake, and the stream waits with it. */
  private void spareLooks(boolean spare) throws IOException {
    if (spare != sparing) {
      sparing = spare;
      setNear(qmp, spare ? NEVER_NEAR_MS : ALWAYS_NEAR_MS);
    }
  }

  /** QEMU multiplies the time by the bandwidth that it is given, or with 0, by the stream's. */
  private static void setNear(QemuCommands qmp, int ms) throws IOException {
    long bytesPerS = ms == ALWAYS_NEAR_MS ? ALWAYS_NEAR_BYTES_PER_S : 0;
    qmp.call(
        "migrate-set-parameters",
        Map.of("downtime-limit", ms, "avail-switchover-bandwidth", bytesPerS));
  }

  /** A throttled copy is spared most of its looks. */
  public double sweepS() {
    return canThrottle() ? 0 : NEAR_MS / 1000.0;
  }

  boolean canThrottle() {
    return watchdog != null;
  }

  /**
   * The first takes effect within about 1 s, and a change within 2 s. Until the sending ends, QEMU
   * can go no lower than 1%.
   */
  void throttle(double percent) throws IOException {
    requireOpen();
    throttlePct = Math.clamp((long) (percent + 1e-9), 1, 99);
    setThrottle(qmp, throttlePct, 1);
  }

  /** Comes just before the guest is stopped. The stream may then end. */
  public void expectStop() throws IOException {
    requireOpen();
    stopping = true;
    stopOrdered.countDown();
  }

  void stopAndFinish() throws IOException {
    expectStop();
    qmp.call("stop");
  }

  @Override
  public int read(ByteBuffer into) throws IOException {
    if (scraps >= SCRAPS_BEFORE_REST) {
      scraps = 0;
      var _ = Uninterruptibles.awaitUninterruptibly(stopOrdered, REST);
    }
    int read;
    try {
      read = socket.read(into);
      scraps = read < PAGE_BYTES && into.hasRemaining() ? scraps + 1 : 0;
    } catch (IOException e) {
      requireOpen();
      throw e;
    }
    if (read < 0 && !stopping) {
      close();
      String cause = qmp.call("query-migrate").path("error-desc").asText();
      throw ended("QEMU ended the migration" + (cause.isEmpty() ? "" : ": " + cause));
    }
    readBytes.addAndGet(Math.max(0, read));
    return read;
  }

  private static SocketChannel accept(
      QemuCommands qmp, Path path, Launch launch, boolean mayThrottle) throws IOException {
    try (var server = ServerSocketChannel.open(StandardProtocolFamily.UNIX)) {
      server.bind(UnixDomainSocketAddress.of(path)).configureBlocking(false);
      // QEMU may run as another user of the folder's group.
      Files.setPosixFilePermissions(path, PosixFilePermissions.fromString("rw-rw----"));
      launch.begin(mayThrottle);
      var accepted = new AtomicReference<SocketChannel>();
      Polling.await(
          CONNECT_LIMIT,
          qmp,
          "connect to " + path,
          () -> {
            launch.check();
            accepted.set(server.accept());
            return accepted.get() != null;
          });
      return Objects.requireNonNull(accepted.get());
    } finally {
      Files.deleteIfExists(path);
    }
  }

  /**
   * QEMU raises its throttle whenever the guest has twice dirtied more than a share of what was
   * sent. With the first step and the last set alike, that makes it go to one figure.
   */
  private static void setThrottle(QemuCommands qmp, int percent, int triggerPercent)
      throws IOException {
    qmp.call(
        "migrate-set-parameters",
        Map.of(
            "cpu-throttle-initial", percent,
            "max-cpu-throttle", percent,
            "cpu-throttle-increment", 99,
            "cpu-throttle-tailslow", false,
            "throttle-trigger-threshold", triggerPercent));
  }

  /** The copy does not go on without its watchdog, which in turn ends with the copy. */
  private void guardWith(Process process) {
    watchdog = process;
    process
        .onExit()
        .thenRun(() -> {
          if (!stopping) {
            close();
          }
        });
  }

  private void requireOpen() throws IOException {
    if (!isOpen()) {
      throw ended("the stream is closed");
    }
  }

  private IOException ended(String otherwise) {
    Process process = watchdog;
    boolean stalled =
        process != null
            && process
                    .onExit()
                    .thenApply(Process::exitValue)
                    .completeOnTimeout(0, WATCHDOG_EXIT.toSeconds(), TimeUnit.SECONDS)
                    .join()
                == Watchdog.CANCELLED;
    return new IOException(
        stalled
            ? "a throttled copy stood still for %.1f s, and any longer would freeze the guest"
                .formatted((double) Watchdog.LONGEST_STALL.toMillis() / 1000)
            : otherwise);
  }

  static double nowS() {
    return System.nanoTime() / 1e9;
  }
}
