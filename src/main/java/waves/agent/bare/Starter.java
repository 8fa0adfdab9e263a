package waves.agent.bare;

import java.io.IOException;
import java.lang.ProcessBuilder.Redirect;
import java.nio.channels.SocketChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicReference;
import waves.agent.qemu.OwnSession;
import waves.agent.qemu.QemuFolder;
import waves.agent.qemu.Qmp;

/** One run of the operator's program that starts a destination's QEMU. */
final class Starter {
  private static final Duration LEAST_LIMIT = Duration.ofSeconds(30);

  /** QEMU may touch all of its memory before it answers, at about a second for each GiB. */
  private static final Duration LIMIT_PER_GIB = Duration.ofSeconds(4);

  private final QemuFolder folder;
  private final String vm;
  private final Duration limit;
  private final QemuLog log;
  private final Process process;

  /** It has failed, or its QEMU has been seen, so no other is still to come. */
  private boolean spent;

  Starter(Path program, QemuFolder folder, String vm, long attempt, long memoryBytes)
      throws IOException {
    this.folder = folder;
    this.vm = vm;
    limit = limit(memoryBytes);
    log = new QemuLog(folder.file(vm, QemuFolder.LOG));
    Files.deleteIfExists(folder.file(vm, QemuFolder.MONITOR));
    Files.deleteIfExists(folder.file(vm, QemuFolder.FENCE));
    List<String> command = new ArrayList<>();
    command.addAll(OwnSession.PREFIX);
    command.addAll(List.of(program.toString(), vm, Long.toString(memoryBytes)));
    command.addAll(List.of("-S", "-incoming", "defer"));
    command.addAll(folder.monitorOptions(vm));
    new PendingStart(attempt, memoryBytes, System.currentTimeMillis(), 0).write(folder, vm);
    process =
        new ProcessBuilder(command)
            .redirectInput(Redirect.DISCARD.file())
            .redirectOutput(log.file().toFile())
            .redirectErrorStream(true)
            .start();
    new PendingStart(attempt, memoryBytes, System.currentTimeMillis(), process.pid())
        .write(folder, vm);
  }

  /** How long a QEMU with this much memory gets to listen, and then again to answer. */
  static Duration limit(long memoryBytes) {
    return LEAST_LIMIT.plus(LIMIT_PER_GIB.multipliedBy(memoryBytes >> 30));
  }

  QemuLog log() {
    return log;
  }

  /** The program may become QEMU, or end with status 0 once it has handed QEMU to another. */
  void awaitAnswering(Monitor monitor) throws IOException {
    var fence = new AtomicReference<SocketChannel>();
    monitor.await(
        limit,
        "start",
        () -> {
          if (!process.isAlive() && process.exitValue() != 0) {
            spent = true;
            throw new IOException(
                "starting %s ended with status %d: %s"
                    .formatted(monitor, process.exitValue(), log.lastWords()));
          }
          // A socket's file is there a moment before QEMU listens at it.
          fence.set(folder.connect(vm, QemuFolder.FENCE));
          return fence.get() != null;
        });
    spent = true;
    try {
      Qmp.over(Objects.requireNonNull(fence.get()), monitor.toString(), limit, _ -> {}).close();
    } catch (IOException e) {
      throw new IOException("%s as it started: %s".formatted(e.getMessage(), log.lastWords()), e);
    }
    monitor.await(limit, "start", () -> monitor.find() != null);
  }

  /**
   * Ends the program and its children. It may have handed QEMU to a service, so the start stays
   * pending unless that is known to be over too.
   */
  void end(Monitor monitor) throws IOException {
    PendingStart.end(process.toHandle());
    if (spent && monitor.isGone()) {
      PendingStart.forget(folder, vm);
    }
  }
}
