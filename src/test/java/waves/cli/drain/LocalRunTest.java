package waves.cli.drain;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Duration;
import java.util.UUID;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@EnabledOnOs(OS.LINUX)
class LocalRunTest {
  private static final String WORK = "(touch working; while [ -e working ]; do sleep 0.05; done)";

  @TempDir Path folder;

  @Test
  void noRunAsksForLeaveWhileOneThatTheClusterHasForgottenHasItsHost() throws Exception {
    LocalRun forgotten = prepare(WORK);
    forgotten.go();
    until(() -> Files.exists(folder.resolve("working")));
    assertThat(again()).isNull();

    Files.delete(folder.resolve("working"));
    forgotten.process().waitFor();

    assertThat(again()).isNotNull().satisfies(LocalRun::callOff);
  }

  @Test
  void theOperatorsWordFreesAHostFromWhatARunLeftBehind() throws Exception {
    LocalRun cutShort = prepare(WORK + " >/dev/null 2>&1 & exit 255");
    cutShort.go();
    until(() -> Files.exists(folder.resolve("working")));
    cutShort.process().waitFor();
    assertThat(again()).isNull();

    Files.delete(LocalRun.lockOfHost(locks(), "cluster", "h-1"));

    assertThat(again()).isNotNull().satisfies(LocalRun::callOff);
  }

  @Test
  void aRunThatARestoreBringsBackIsKnownToHaveEnded() throws Exception {
    LocalRun run = prepare("true");
    run.go();
    run.process().waitFor();

    LocalRun.forget(locks(), run.id());

    assertThat(LocalRun.hasEnded(locks(), run.id())).isTrue();
  }

  @Test
  void aRunThatTheLastReleaseStartedIsSeenByItsLock() throws IOException {
    Path locks = folder.resolve("programs");
    Path ofDrain = folder.resolve("7-" + UUID.nameUUIDFromBytes("patch".getBytes(UTF_8)));
    Path lock =
        Files.createDirectory(ofDrain).resolve(UUID.nameUUIDFromBytes("h-1".getBytes(UTF_8)) + "");
    Process old = new ProcessBuilder("flock", lock.toString(), "sh", "-c", "echo; cat").start();
    assertThat(old.getInputStream().read()).isEqualTo('\n');
    assertThat(LocalRun.isUnloggedOneAtWork(locks, 7, "patch", "h-1")).isTrue();

    old.getOutputStream().close();
    old.onExit().join();

    assertThat(LocalRun.isUnloggedOneAtWork(locks, 7, "patch", "h-1")).isFalse();
  }

  @Test
  void aRunLastsUntilAllThatItStartedHasEndedIfItWasCutShort() throws Exception {
    LocalRun run = prepare(WORK + "; true");
    run.go();
    until(() -> Files.exists(folder.resolve("working")));

    run.process().children().forEach(ProcessHandle::destroyForcibly);
    run.process().destroyForcibly().waitFor();

    assertThat(LocalRun.hasEnded(locks(), run.id())).isFalse();
    Files.delete(folder.resolve("working"));
    until(() -> LocalRun.hasEnded(locks(), run.id()));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "env -i /usr/bin/setsid",
        "prlimit --locks=unlimited env -i",
        "prlimit --locks=unlimited setsid -w"
      })
  void aChildThatLacksTheLocksKeepsItsHostThoughItsProgramIsKilled(String tool) throws Exception {
    LocalRun run = prepare(tool + " /bin/sh -c '" + WORK + "' 8>&- 9>&-; true");
    run.go();
    until(() -> Files.exists(folder.resolve("working")));

    run.process().children().forEach(ProcessHandle::destroyForcibly);
    run.process().waitFor();

    assertThat(LocalRun.hasEnded(locks(), run.id())).as("it has ended").isFalse();
    assertThat(again()).isNull();
    Files.delete(folder.resolve("working"));
    until(() -> LocalRun.hasEnded(locks(), run.id()));
  }

  @Test
  void aProcessGroupOfAnEarlierContainerIsNotThisOnes() throws Exception {
    LocalRun run =
        prepare(
            "prlimit --locks=unlimited env -i /bin/sh -c '"
                + WORK
                + "' >/dev/null 2>&1 8>&- 9>&- & exit 255");
    run.go();
    until(() -> Files.exists(folder.resolve("working")));
    run.process().waitFor();
    Path lock = LocalRun.lockOfHost(locks(), "cluster", "h-1");
    assertThat(LeftoverProcesses.areNamedBy(lock)).isTrue();

    // As if the program had started before process 1.
    Files.writeString(lock, Files.readString(lock).replaceFirst("(\\)( \\S+){19}) \\d+", "$1 -1"));

    assertThat(LeftoverProcesses.areNamedBy(lock)).isFalse();
    Files.delete(folder.resolve("working"));
  }

  @Test
  void aDaemonThatAProgramLeavesBehindDoesNotKeepItsHost() throws Exception {
    LocalRun run = prepare(WORK + " >/dev/null 2>&1 & exit 3");
    run.go();
    until(() -> Files.exists(folder.resolve("working")));

    assertThat(run.process().waitFor()).isEqualTo(3);
    assertThat(LocalRun.hasEnded(locks(), run.id())).isTrue();
  }

  @Test
  void aProgramThatGetsNoLeaveNeverRuns() throws Exception {
    LocalRun run = prepare("touch ran");
    assertThat(LocalRun.hasEnded(locks(), run.id())).isFalse();

    run.callOff();
    run.process().waitFor();

    assertThat(LocalRun.hasEnded(locks(), run.id())).isTrue();
    assertThat(folder.resolve("ran")).doesNotExist();
  }

  @Test
  void anotherMachinesRunIsNeverTakenToHaveEnded() throws IOException {
    assertThat(LocalRun.hasEnded(locks(), "elsewhere")).isFalse();
  }

  private LocalRun prepare(String lines) throws IOException {
    Path program =
        Files.writeString(folder.resolve("patch"), "#!/bin/sh\ncd \"${0%/*}\"\n" + lines + "\n");
    Files.setPosixFilePermissions(program, PosixFilePermissions.fromString("rwx------"));
    return requireNonNull(again());
  }

  private @Nullable LocalRun again() throws IOException {
    return LocalRun.prepare(locks(), folder.resolve("patch").toString(), "cluster", "h-1");
  }

  private Path locks() {
    return folder.resolve("programs");
  }

  private static void until(Callable<Boolean> condition) {
    await().atMost(Duration.ofMinutes(1)).until(condition);
  }
}
