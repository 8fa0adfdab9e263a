package waves.agent.bare;

import java.io.IOException;
import java.nio.file.Files;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import waves.agent.qemu.Polling;
import waves.agent.qemu.QemuFolder;
import waves.agent.qemu.QemuProcess;
import waves.site.Json;

/**
 * A run of the start program whose QEMU has no {@link QemuNote} yet. It is kept in a file, since
 * the program outlives an agent, and the QEMU that it brings would take the sockets of any later
 * one.
 *
 * @param pid the program's, or 0 just before it starts
 */
record PendingStart(long attempt, long memoryBytes, long startedAtMs, long pid) {
  static final String KIND = "start";

  /** The kernel dates a process from its own boot, which it gives in whole seconds. */
  private static final Duration DATING_ERROR = Duration.ofSeconds(3);

  /** A damaged one counts as none: a power loss has then ended the program too. */
  static Optional<PendingStart> read(QemuFolder folder, String vm) {
    try {
      return Optional.of(
          Json.MAPPER.readValue(Files.readString(folder.file(vm, KIND)), PendingStart.class));
    } catch (IOException none) {
      return Optional.empty();
    }
  }

  void write(QemuFolder folder, String vm) throws IOException {
    Json.write(folder.file(vm, KIND), this);
  }

  static void forget(QemuFolder folder, String vm) throws IOException {
    Files.deleteIfExists(folder.file(vm, KIND));
  }

  /** Whether a QEMU may still come of it. The program may have left that to a service. */
  boolean isAwaited() {
    return isWithin(Starter.limit(memoryBytes), System.currentTimeMillis())
        || program().isPresent();
  }

  /** Returns once a QEMU listens, or its time is up. */
  void await(Monitor monitor) throws IOException {
    Duration limit = Starter.limit(memoryBytes);
    while (isWithin(limit, System.currentTimeMillis()) && !monitor.listensAt(QemuFolder.FENCE)) {
      Polling.sleep(Duration.ofMillis(50));
    }
  }

  /** Unless it has become a QEMU, which is ended only through its monitor. */
  void endProgram() throws IOException {
    List<QemuProcess> qemus = QemuProcess.all("");
    program()
        .filter(program ->
            Stream.concat(Stream.of(program), program.descendants())
                .noneMatch(each -> qemus.stream().anyMatch(qemu -> qemu.pid() == each.pid())))
        .ifPresent(PendingStart::end);
  }

  static void end(ProcessHandle program) {
    List<ProcessHandle> children = program.descendants().toList();
    program.destroy();
    children.forEach(ProcessHandle::destroy);
  }

  private Optional<ProcessHandle> program() {
    return ProcessHandle.of(pid)
        .filter(process ->
            process
                .info()
                .startInstant()
                .filter(at -> isWithin(DATING_ERROR, at.toEpochMilli()))
                .isPresent());
  }

  private boolean isWithin(Duration time, long atMs) {
    return Math.abs(atMs - startedAtMs) < time.toMillis();
  }
}
