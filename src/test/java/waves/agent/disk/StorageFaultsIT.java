package waves.agent.disk;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Collections;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledIf;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import waves.agent.hypervisor.Ending;

/** Disks move on storage that fails, and that loses all that was not synced. */
@EnabledIf(value = "waves.lab.qemu.QemuDriverIT#installed", disabledReason = "needs QEMU 10")
@Timeout(1200)
final class StorageFaultsIT {
  @TempDir Path folder;

  @BeforeAll
  static void requireFuse() throws IOException {
    assumeTrue(FaultyStorage.available(), "needs root, FUSE and python3-fusepy");
  }

  /**
   * Fails each operation in turn, at either host, and cuts the power when the move is over. What a
   * power cut leaves changes only at a sync, so to cut it at each sync is to cut it everywhere.
   */
  @ParameterizedTest
  @CsvSource({"(?!getattr|statfs|flush).*, 150", "fsync.* cut, 40"})
  void noFaultLosesAFlushedWriteOrLeavesTwoCopiesToBoot(String fault, int leastTrials)
      throws InterruptedException, ExecutionException {
    assertThat(sweep(fault, 1)).isGreaterThan(leastTrials);
  }

  /** Returns how many operations it has failed. */
  private int sweep(String fault, int stride) throws InterruptedException, ExecutionException {
    var trials = new AtomicInteger();
    int threads = Math.min(8, Runtime.getRuntime().availableProcessors());
    Callable<Integer> untilNoneIsLeft =
        () -> {
          int struck = 0;
          while (strikes(trials.addAndGet(stride), fault)) {
            struck++;
          }
          return struck;
        };
    int struck = 0;
    try (var pool = Executors.newFixedThreadPool(threads)) {
      for (Future<Integer> each : pool.invokeAll(Collections.nCopies(threads, untilNoneIsLeft))) {
        struck += each.get();
      }
    }
    return struck;
  }

  /** All of these take minutes, so it tries a sample unless given {@code -Dwaves.sweep=all}. */
  @ParameterizedTest
  @CsvSource({"(statfs|flush).*, 50", "getattr.*, 50", "(?!getattr|statfs|flush).* cut, 150"})
  void norDoesAFailedLookOrCloseOrAPowerCutAtAnyOperation(String fault, int leastTrials)
      throws InterruptedException, ExecutionException {
    int stride = "all".equals(System.getProperty("waves.sweep")) ? 1 : 47;
    assertThat(sweep(fault, stride)).isGreaterThanOrEqualTo(leastTrials / stride);
  }

  /** Returns false if the move has fewer operations. */
  private boolean strikes(int operation, String fault) throws IOException {
    Path home = folder.resolve(Integer.toString(operation));
    try (var storage = new FaultyStorage(home);
        var pair = new DiskPair(home, storage.folder, "qcow2", "raw")) {
      storage.ask("fail %d %s".formatted(operation, fault));
      try {
        new Move(storage, pair, fault.endsWith("cut")).run();
      } catch (IOException | AssertionError e) {
        throw new AssertionError(
            "after a failed " + storage.ask("struck") + ": " + e.getMessage(), e);
      }
      return !storage.ask("struck").isEmpty();
    }
  }

  /**
   * A seed, an attempt that is aborted, and one that lands. Each step is repeated as by an agent.
   */
  private static final class Move {
    private final FaultyStorage storage;
    private final DiskPair pair;
    private boolean cutIsDue;
    private boolean committed;
    private boolean failed;

    Move(FaultyStorage storage, DiskPair pair, boolean cuts) {
      this.storage = storage;
      this.pair = pair;
      cutIsDue = cuts;
    }

    void run() throws IOException {
      write();
      repeat(pair::seed);
      write();
      var _ = succeeds(() -> pair.copy(2));
      abort(2);
      long landed = copyFrom(3);
      pair.kill();
      repeat(() -> pair.source.settleDisks(pair.attempt(landed), Ending.LEFT, false));
      repeat(() -> pair.destination.end(pair.transfer.toBuilder().setMayHaveRun(true).build()));

      storage.reboot();
      pair.assertWhole("b");
      DiskPair.run("qemu-img check -r leaks -f qcow2", pair.image("b", 0));
      pair.assertWhole(DiskPair.setAside(pair.source));
      assertCannotBootOn("a");
    }

    private long copyFrom(long attempt) throws IOException {
      write();
      if (succeeds(
          () -> {
            pair.copy(attempt);
            committed = true;
          })) {
        return attempt;
      }
      abort(attempt);
      return copyFrom(attempt + 1);
    }

    private void abort(long attempt) throws IOException {
      repeat(() -> pair.destination.settleDisks(pair.attempt(attempt), Ending.TURNED_BACK, false));
      repeat(() -> pair.source.settleDisks(pair.attempt(attempt), Ending.STAYED, false));
      assertCannotBootOn("b");
    }

    private void assertCannotBootOn(String host) throws IOException {
      storage.ask("hold");
      assertThat(pair.image(host, 0)).doesNotExist();
      assertThat(pair.image(host, 1)).doesNotExist();
      storage.ask("go");
    }

    private void write() throws IOException {
      storage.ask("hold");
      pair.write();
      storage.ask("go");
    }

    private void repeat(Workers.Task step) throws IOException {
      if (!succeeds(step)) {
        repeat(step);
      }
    }

    /** One fault may fail one step. */
    private boolean succeeds(Workers.Task step) throws IOException {
      boolean done = false;
      try {
        step.run();
        done = true;
      } catch (IOException e) {
        if (failed || storage.ask("struck").isEmpty()) {
          throw e;
        }
        failed = true;
      }
      if (cutIsDue && !storage.ask("struck").isEmpty()) {
        cutIsDue = false;
        pair.kill();
        storage.reboot();
        pair.restartAgents();
        pair.assertWhole(committed ? "b" : "a");
        if (!committed) {
          pair.boot();
        }
      }
      return done;
    }
  }

  @Test
  void anAttemptThatIsStillOpenWhenItIsSettledKeepsNoCheckpointAfterAFailedWrite()
      throws IOException {
    try (var storage = new FaultyStorage(folder);
        var pair = new DiskPair(folder, storage.folder, "raw", "raw")) {
      pair.seed();
      pair.write();
      var sender = (DiskSender) pair.source.send(pair.transfer, 2);
      try (Closeable _ = sender::end) {
        var receiver = pair.destination.receive(pair.transfer, 2, sender.offer(), sender::heard);
        storage.ask("fail 1 write/.*seed-.*[.]0");
        var bytes = ByteBuffer.allocate(DiskPair.DISK_BYTES);
        assertThatIOException()
            .isThrownBy(() -> {
              while (sender.read(bytes.clear()) >= 0) {
                receiver.write(bytes.flip());
              }
            });
      }

      pair.destination.settleDisks(pair.attempt(2), Ending.TURNED_BACK, false);

      Path note = SeedNote.file(pair.transfer, pair.destination.folders);
      assertThat(SeedNote.read(note).orElseThrow().checkpoint()).isEmpty();
    }
  }

  /** The error went to a server that was then killed with its agent, so no note tells of it. */
  @Test
  void aCheckByHashesDoesNotBelievePagesThatWereNeverWritten() throws IOException {
    try (var storage = new FaultyStorage(folder);
        var pair = new DiskPair(folder, storage.folder, "raw", "raw")) {
      pair.seed();
      pair.write();
      Path copy = pair.destination.folders.hidden("").resolve(SeedNote.prefix(pair.transfer) + 0);
      try (FileChannel server = FileChannel.open(copy, StandardOpenOption.WRITE)) {
        server.write(ByteBuffer.wrap(Files.readAllBytes(pair.image("a", 0))));
        storage.ask("fail 1 fsync/.*");
        assertThatIOException().isThrownBy(() -> server.force(false));
      }
      pair.kill();
      pair.boot();
      pair.restartAgents();

      pair.seed();
      pair.copy(2);
      storage.reboot();
      pair.assertWhole("b");
    }
  }
}
