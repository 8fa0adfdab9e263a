package waves.agent.qemu;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.util.concurrent.Uninterruptibles;
import java.io.IOException;
import java.net.ProtocolException;
import java.nio.ByteBuffer;
import java.nio.channels.ReadableByteChannel;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;
import waves.agent.hypervisor.PreCopyProgress;
import waves.agent.hypervisor.SideChannels;

/**
 * A stream out of a QEMU.
 *
 * <p>With {@code switchover-ack}, QEMU does not stop a running guest until the return path says so,
 * which it never does. It needs no such word for a guest that is stopped or has suspended itself,
 * and makes the final copy unasked. So the {@link SourceSocket} lets only the agent's own stop
 * finish the migration. Any other fails, and QEMU leaves the guest as it was. A suspended guest
 * could never be woken at a source that had finished.
 *
 * <p>An {@link Idle} guest's migration waits at its {@link PreSwitchover} for the order to stop. It
 * then makes its final copy, and is kept waiting for its return path until the driver cancels it.
 */
public final class OutgoingMigration implements ReadableByteChannel, SideChannels.Sending {
  public static final String AUTO_CONVERGE = "auto-converge";
  public static final String SWITCHOVER_ACK = "switchover-ack";

  public static final String RESUMED = "the guest was resumed during its copy";

  /** The event with which QEMU tells of any job, a snapshot's as well as a block job. */
  public static final String JOB_EVENT = "JOB_STATUS_CHANGE";

  /** The capabilities that hold a copy. */
  public static final List<String> HOLD = List.of("return-path", SWITCHOVER_ACK);

  /**
   * A QEMU that has caught up writes thousands of empty sections a second. After a run of reads
   * that each brought less than a page, they are left to gather, so that they cross in one frame.
   */
  private static final Duration REST = Duration.ofMillis(10);

  private static final int PAGE_BYTES = 4096;
  private static final int SCRAPS_BEFORE_REST = 8;

  private static final Duration LAUNCH_FAILS = Duration.ofMillis(500);
  private static final Duration WATCHDOG_EXIT = Duration.ofSeconds(2);

  private static final Duration INQUEST = WATCHDOG_EXIT.plusSeconds(1);

  public final FlashWatch flash;

  private final QemuCommands qmp;
  private final SourceSocket socket;
  private final Path path;
  private final Rounds rounds;
  private final Looks looks;

  /** Null unless the copy can be throttled. */
  private final Watchdog.@Nullable Watched watchdog;

  private final AtomicLong readBytes = new AtomicLong();
  private final CountDownLatch stopOrdered = new CountDownLatch(1);

  /** Why it was closed. */
  private final CompletableFuture<String> closed = new CompletableFuture<>();

  /** The socket is closed, and no command for this migration is still to be given. */
  private final CompletableFuture<Boolean> over = new CompletableFuture<>();

  private volatile boolean stopping;

  /** When the stream was last read, or else when its launch began. */
  private volatile double readAtS;

  /** See {@link Launch#leavesSwitchover}. */
  private volatile boolean switchesOver;

  /** See {@link #startIdle}. */
  private volatile boolean idle;

  /** QEMU has been let into its final copy, or will never be. */
  private volatile CompletableFuture<Boolean> passed = CompletableFuture.completedFuture(true);

  private volatile boolean disksAtRisk;

  /** Before QEMU 10.0, one can be begun even after the stop. */
  private volatile boolean hasBlockJob;

  private volatile Multifd multifd = new Multifd();
  private int scraps;
  private volatile int throttlePct;

  private OutgoingMigration(
      QemuCommands qmp,
      SourceSocket socket,
      Path path,
      Rounds rounds,
      Looks looks,
      FlashWatch flash,
      Watchdog.@Nullable Watched watchdog) {
    this.watchdog = watchdog;
    this.qmp = qmp;
    this.socket = socket;
    this.path = path;
    this.rounds = rounds;
    this.looks = looks;
    this.flash = flash;
  }

  /** Stops the guest. It throws unless it is what stopped it. */
  public interface Stop {
    void run() throws IOException;
  }

  /** Has QEMU begin a migration to a socket. */
  public interface Launch {
    /** It turns on {@code switchover-ack}, and {@code auto-converge} for a throttle. */
    void begin(boolean mayThrottle) throws IOException;

    /** How many {@link Multifd} channels it has QEMU open. */
    default int multifdChannels() {
      return 0;
    }

    /** Throws if the migration is known to have failed since. */
    default void check() throws IOException {}

    /**
     * Whether QEMU's {@link PreSwitchover} is left to the agent. No stop but the agent's own then
     * leads to a final copy, or has the guest's disks given up.
     */
    default boolean leavesSwitchover() {
      return false;
    }
  }

  /** A launch by QEMU's own commands. */
  public static Launch launch(QemuCommands qmp, Path path) {
    return launch(qmp, path, 0);
  }

  /** The same, on so many {@link Multifd} channels. */
  public static Launch launch(QemuCommands qmp, Path path, int multifdChannels) {
    return new Launch() {
      @Override
      public void begin(boolean mayThrottle) throws IOException {
        migrate(
            qmp,
            path,
            mayThrottle
                ? List.of(PreSwitchover.CAPABILITY, AUTO_CONVERGE)
                : List.of(PreSwitchover.CAPABILITY),
            multifdChannels);
      }

      @Override
      public int multifdChannels() {
        return multifdChannels;
      }

      @Override
      public boolean leavesSwitchover() {
        return true;
      }
    };
  }

  /** Begins a held migration, with these capabilities too. */
  static void migrate(QemuCommands qmp, Path path, List<String> capabilities, int multifdChannels)
      throws IOException {
    List<String> wanted = new ArrayList<>(HOLD);
    wanted.addAll(capabilities);
    Capabilities.only(qmp, wanted);
    Multifd.turnOn(qmp, multifdChannels);
    Multifd.clearEmptyPages(qmp, multifdChannels);
    qmp.call("migrate", Map.of("uri", "unix:" + path));
  }

  /**
   * Begins the migration. Nothing is read from it until it is known to be held.
   *
   * @param path where to listen for it
   * @param watchdog started if the copy may be throttled
   */
  public static OutgoingMigration start(
      QemuCommands qmp,
      Path path,
      Launch launch,
      Pacing pacing,
      long memoryBytes,
      Watchdog watchdog)
      throws IOException {
    Watchdog ifThrottled = pacing.expectsThrottle() ? watchdog : null;
    Rounds rounds = pacing.rounds(memoryBytes);
    pacing.expectThrottle(false);
    try {
      OutgoingMigration begun = begin(qmp, path, launch, rounds, ifThrottled, false);
      begun.multifd = pacing.multifd;
      return begun;
    } catch (IOException e) {
      pacing.multifd.forgo();
      throw e;
    }
  }

  /** Begins the migration of an {@link Idle} guest, which QEMU must have in the state paused. */
  public static OutgoingMigration startIdle(QemuCommands qmp, Path path, long memoryBytes)
      throws IOException {
    return begin(
        qmp, path, launch(qmp, path), new Rounds(memoryBytes, false, 0, nowS()), null, true);
  }

  private static OutgoingMigration begin(
      QemuCommands qmp,
      Path path,
      Launch launch,
      Rounds rounds,
      @Nullable Watchdog watchdog,
      boolean idle)
      throws IOException {
    var looks = new Looks(qmp, idle);
    var flash = new FlashWatch(qmp);
    boolean disksAtRisk = Disks.anyIsAtRisk(qmp);
    double beganAtS = nowS();
    OutgoingMigration outgoing;
    if (watchdog != null) {
      Watchdog.Watched watched = watchdog.start(qmp, path, launch);
      outgoing = new OutgoingMigration(qmp, watched.socket(), path, rounds, looks, flash, watched);
    } else {
      outgoing =
          new OutgoingMigration(
              qmp, SourceSocket.accept(qmp, path, launch, false), path, rounds, looks, flash, null);
    }
    outgoing.idle = idle;
    outgoing.readAtS = beganAtS;
    outgoing.disksAtRisk = disksAtRisk;
    outgoing.switchesOver = launch.leavesSwitchover();
    try {
      List<String> on = Capabilities.on(qmp);
      if (!on.contains(SWITCHOVER_ACK)
          || (outgoing.switchesOver && !on.contains(PreSwitchover.CAPABILITY))) {
        // A launch that has failed has also turned them off, and is about to say why.
        var _ =
            Polling.holdsWithin(
                LAUNCH_FAILS,
                () -> {
                  launch.check();
                  return false;
                });
        throw new IOException(qmp + " would switch over by itself: it has only " + on);
      }
      qmp.call("migrate-set-parameters", Map.of("max-bandwidth", 0));
      looks.begin();
      setThrottle(qmp, 1, 1);
      if (outgoing.watchdog != null) {
        outgoing.follow(outgoing.watchdog);
      }
    } catch (IOException e) {
      outgoing.close();
      throw e;
    }
    return outgoing;
  }

  /** After the stop QEMU is not asked, since it answers nothing during the final copy. */
  public PreCopyProgress progress() throws IOException {
    requireOpen();
    if (stopping) {
      return rounds.afterStop(readBytes.get()).withSweep(sweepS()).withIdle(idle);
    }
    JsonNode migration = qmp.call("query-migrate");
    String status = migration.path("status").asText();
    if (status.startsWith("cancel")) {
      throw ended("QEMU's migration was cancelled");
    } else if (status.equals("device")
        || (switchesOver && !idle && status.equals("pre-switchover"))) {
      abandon("the guest was stopped, or suspended itself, during its copy");
      requireOpen();
    } else if (idle && RunState.of(qmp).equals("running")) {
      abandon(RESUMED); // Its event came before the driver had this copy to tell.
      requireOpen();
    }
    flash.review();
    PreCopyProgress progress = rounds.read(migration, readBytes.get(), nowS());
    prime(migration);
    if (canThrottle()) {
      looks.keepFrequent(migration, nowS() - rounds.lookedAtS());
    } else {
      looks.restIfCaughtUp(migration, nowS(), rounds.lookedAtS());
    }
    return progress.withSweep(sweepS()).withIdle(idle);
  }

  /**
   * QEMU throttles on its second finding that the guest writes too much, a second apart at best. It
   * is allowed the first at once, and no more until a throttle is asked for.
   */
  private void prime(JsonNode migration) throws IOException {
    if (canThrottle() && throttlePct == 0 && migration.at("/ram/dirty-pages-rate").asLong() > 0) {
      throttlePct = 1;
      setThrottle(qmp, 1, 100);
    }
  }

  /** The stop of a copy that can be throttled never waits for a sweep. */
  private double sweepS() {
    return canThrottle() ? 0 : looks.sweepS();
  }

  Path socketPath() throws IOException {
    return socket.path();
  }

  /** The step runs in a thread of its own. */
  public void whenClosed(Runnable step) {
    var _ = closed.thenRunAsync(step, Thread::startVirtualThread);
  }

  boolean isIdle() {
    return idle;
  }

  public boolean canThrottle() {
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

  /**
   * Has the guest stopped, and then lets the stream end. If that fails, so does the copy. For an
   * idle guest, {@code stop} runs once QEMU refuses {@code cont}, and must give the disks up.
   */
  public void stop(Stop stop) throws IOException {
    requireOpen();
    stopping = true;
    stopOrdered.countDown();
    socket.sides.forEach(MultifdSocket::hurry);
    try {
      if (idle && !PreSwitchover.isReached(qmp)) {
        requireOpen();
        throw new IOException("QEMU ended the migration");
      }
      stop.run();
      requireOpen();
      if (switchesOver) {
        passed = CompletableFuture.supplyAsync(this::pass, Thread::startVirtualThread);
      }
      if (!idle) {
        socket.release();
      }
    } catch (IOException e) {
      abandon(String.valueOf(e.getMessage()));
      throw e;
    }
  }

  private boolean pass() {
    try {
      PreSwitchover.pass(qmp, () -> hasBlockJob);
      if (idle) {
        PreSwitchover.awaitFinalCopy(qmp);
        DiskLatches.fence(qmp);
        socket.endHere();
      }
      return true;
    } catch (IOException e) {
      abandon(String.valueOf(e.getMessage()));
      socket.close();
      return false;
    }
  }

  /** Takes in one of QEMU's events. Those from before a stop must come before its answer. */
  public void heard(JsonNode event) {
    String name = event.path("event").asText();
    if (name.equals("SUSPEND")) {
      abandon("the guest suspended itself during its copy");
    } else if (name.equals("RESUME") && idle) {
      abandon(RESUMED);
    } else if (name.equals("STOP") && !stopping) {
      abandon("the guest was stopped during its copy");
    } else if (name.equals(JOB_EVENT) && event.at("/data/status").asText().equals("created")) {
      yieldToJob();
    } else if (name.equals(FlashWatch.EVENT)) {
      flash.heard();
    }
  }

  /** Ends the copy, because somebody has begun a job on the guest's disks. */
  public void yieldToJob() {
    hasBlockJob = true;
    abandon("a block job was begun during its copy");
  }

  @Override
  public int read(ByteBuffer into) throws IOException {
    if (scraps >= SCRAPS_BEFORE_REST) {
      scraps = 0;
      var _ = Uninterruptibles.awaitUninterruptibly(stopOrdered, REST);
    }
    int read;
    try {
      read = flash.read(socket, into);
      scraps = read < PAGE_BYTES && into.hasRemaining() ? scraps + 1 : 0;
    } catch (IOException e) {
      requireOpen();
      throw e;
    }
    if (read < 0 && !socket.isWhole()) {
      requireOpen();
      socket.close();
      String cause = qmp.call("query-migrate").path("error-desc").asText();
      IOException ended = ended("QEMU ended the migration" + (cause.isEmpty() ? "" : ": " + cause));
      abandon(String.valueOf(ended.getMessage()));
      throw ended;
    }
    readBytes.addAndGet(Math.max(0, read));
    readAtS = nowS();
    return read;
  }

  @Override
  public List<ReadableByteChannel> sides() {
    return socket.sides.stream().<ReadableByteChannel>map(Side::new).toList();
  }

  /** Discards what its side channels bring from now on, for a caller that drains the main one. */
  public void drainSides() {
    socket.sides.forEach(MultifdSocket::drain);
  }

  @Override
  public boolean isOpen() {
    return !closed.isDone();
  }

  @Override
  public void close() {
    abandon("the stream is closed");
  }

  /** Closes it, with a cause for whoever uses it next. It does not wait. */
  public void abandon(String why) {
    if (!closed.complete(why)) {
      return;
    }
    boolean released = socket.isReleased();
    if (idle && socket.isWhole()) {
      // The socket stays open: QEMU would try to take the disks back if the migration broke.
      socket.shut();
      Thread.startVirtualThread(socket::drain);
      over.complete(true);
    } else if (released && disksAtRisk && switchesOver) {
      // If it broke, QEMU would take the disks back at once, whether or not their storage answers.
      socket.shut();
      endAfter(socket::drain);
    } else if (!released && disksAtRisk && (stopping || !switchesOver)) {
      socket.shut();
      Thread.startVirtualThread(socket::drain);
      endAfter(() -> {
        DiskGuard.awaitSafeEnd(qmp);
        socket.close();
        endMigration();
      });
    } else {
      socket.close();
      if (!released && (canThrottle() || switchesOver)) {
        endAfter(this::endMigration);
      } else {
        over.complete(true);
      }
    }
  }

  /** As {@link #abandon}, but it breaks the stream at once, even if the guest's storage is away. */
  public void breakOff(String why) {
    abandon(why);
    socket.close();
  }

  private void endAfter(Runnable step) {
    Thread.startVirtualThread(() -> {
      step.run();
      over.complete(true);
    });
  }

  /**
   * The socket of a copy that can be throttled stays open, since the {@link QemuRelay} drains it.
   */
  private void endMigration() {
    try {
      if (canThrottle()) {
        qmp.call("migrate_cancel");
      } else if (switchesOver) {
        PreSwitchover.turnBack(qmp);
      }
    } catch (IOException unheard) {
      // The drain ends it, or the next connection to the monitor does.
    }
  }

  /** Whether it is closed, and can do nothing more to QEMU. */
  public boolean isOver() {
    return over.isDone() && passed.isDone();
  }

  /**
   * Takes over from the watchdog, and makes sure that the migration has left no {@link SyncTimer}.
   * It is for when the migration has ended, and the guest is this host's again.
   */
  public void disarm(QemuCommands line) throws IOException {
    if (watchdog != null) {
      watchdog.process().destroyForcibly().onExit().join();
      SyncTimer.disarm(line, path);
      watchdog.standby().destroyForcibly();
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

  /** The agent learns that the copy has ended even while it does not read. */
  private void follow(Watchdog.Watched watched) {
    watched
        .process()
        .onExit()
        .thenRun(() -> {
          if (stopping) { // The timer stands still with the guest, and a resume disarms it.
            watched.standby().destroyForcibly();
          } else {
            abandon(String.valueOf(ended("the watchdog of a throttled copy ended").getMessage()));
          }
        });
    Thread.startVirtualThread(this::watchForStall);
  }

  /** A watchdog that waits for a frozen monitor outlives its stream. */
  private void watchForStall() {
    long seenBytes = -1;
    double seenAtS = nowS();
    while (isOpen() && !socket.isReleased()) {
      if (readBytes.get() != seenBytes) {
        seenBytes = readBytes.get();
        seenAtS = nowS();
      } else if (1000 * (nowS() - seenAtS) > Watchdog.LONGEST_STALL.toMillis()) {
        abandon(stoodStill());
      }
      Uninterruptibles.sleepUninterruptibly(Watchdog.POLL);
    }
  }

  private void requireOpen() throws IOException {
    if (!isOpen()) {
      throw new IOException(closed.join());
    }
  }

  /** A watchdog that is short of CPU may end a stall by its death, or by its drain alone. */
  private IOException ended(String otherwise) {
    boolean stalled =
        watchdog != null
            && (1000 * (nowS() - readAtS) > Watchdog.LONGEST_STALL.toMillis()
                || hasCancelled(watchdog.process()));
    return new IOException(stalled ? stoodStill() : otherwise);
  }

  /** Multifd channels need more of a lease than one channel does to keep QEMU from blocking. */
  private String stoodStill() {
    multifd.forgo();
    return Watchdog.STOOD_STILL;
  }

  private static boolean hasCancelled(Process watchdog) {
    return watchdog
            .onExit()
            .thenApply(Process::exitValue)
            .completeOnTimeout(0, WATCHDOG_EXIT.toSeconds(), TimeUnit.SECONDS)
            .join()
        == Watchdog.CANCELLED;
  }

  static double nowS() {
    return System.nanoTime() / 1e9;
  }

  private final class Side implements ReadableByteChannel {
    private final MultifdSocket side;

    Side(MultifdSocket side) {
      this.side = side;
    }

    @Override
    public int read(ByteBuffer into) throws IOException {
      try {
        int read = side.read(into);
        readBytes.addAndGet(Math.max(0, read));
        return read;
      } catch (ProtocolException e) {
        multifd.forgo();
        throw e;
      } catch (IOException e) {
        // The main channel's reader closes all the sockets first, and then finds out the cause.
        var _ = closed.copy().completeOnTimeout("", INQUEST.toSeconds(), TimeUnit.SECONDS).join();
        requireOpen();
        throw e;
      }
    }

    @Override
    public boolean isOpen() {
      return OutgoingMigration.this.isOpen();
    }

    @Override
    public void close() {}
  }
}
