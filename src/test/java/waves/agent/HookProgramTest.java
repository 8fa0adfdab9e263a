package waves.agent;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;
import static org.awaitility.Awaitility.await;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Duration;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(60)
class HookProgramTest {
  private static final Duration AMPLE = Duration.ofSeconds(30);

  @TempDir Path folder;

  private HookProgram program(String script, Duration limit) throws IOException {
    Path file = Files.writeString(folder.resolve("bind"), "#!/bin/sh\n" + script + "\n");
    Files.setPosixFilePermissions(file, PosixFilePermissions.fromString("rwx------"));
    return new HookProgram(file, limit);
  }

  @Test
  void aNameReachesItAsText() throws IOException {
    assertThat(program("printf '%s|%s' \"$1\" \"$2\" > \"$0.args\"", AMPLE).run("a b; $(c)", "h"))
        .isEmpty();
    assertThat(folder.resolve("bind.args")).hasContent("a b; $(c)|h");
  }

  /** The batch policy stands in for the real-time one, which needs a privilege. */
  @Test
  void itDoesNotInheritTheAgentsPriority() throws Exception {
    HookProgram hook = program("chrt -p $$ > \"$0.policy\"", AMPLE);
    var run =
        new FutureTask<>(() -> {
          String thread = String.valueOf(Path.of("/proc/thread-self").toRealPath().getFileName());
          assertThat(new ProcessBuilder("chrt", "--batch", "-p", "0", thread).start().waitFor())
              .isZero();
          return hook.run("vm", "h");
        });
    Thread.ofPlatform().start(run);
    assertThat(run.get()).isEmpty();
    assertThat(folder.resolve("bind.policy")).content().contains("SCHED_OTHER");
  }

  @Test
  void aFailureHasItsStatusAndOnlyItsLastWords() throws IOException {
    assertThat(
            program("seq 100000; seq 100000 >&2; echo no such port >&2; exit 3", AMPLE)
                .run("vm", "h"))
        .contains("ended with status 3")
        .endsWith("100000; no such port")
        .hasSizeLessThan(600);
  }

  @Test
  void oneThatHangsIsKilledWithItsChildren() throws IOException {
    var hangs = program("sleep 600 & echo $! > \"$0.pid\"; wait", Duration.ofSeconds(1));
    assertThat(hangs.run("vm", "h")).endsWith("was killed after 1.0 s");
    long child = Long.parseLong(Files.readString(folder.resolve("bind.pid")).strip());
    await().until(() -> ProcessHandle.of(child).flatMap(left -> left.info().command()).isEmpty());
  }

  @Test
  void oneThatCannotRunIsRefusedOrReported() throws IOException {
    assertThatIllegalArgumentException().isThrownBy(() -> new HookProgram(folder, AMPLE));
    HookProgram removed = program("true", AMPLE);
    Files.delete(removed.program());
    assertThat(removed.run("vm", "h")).contains("ended with status 127");
  }
}
