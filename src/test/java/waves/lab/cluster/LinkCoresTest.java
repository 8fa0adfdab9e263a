package waves.lab.cluster;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;

@EnabledOnOs(OS.LINUX)
class LinkCoresTest {
  @TempDir Path folder;
  private final List<Process> started = new ArrayList<>();
  private final List<String> notes = new ArrayList<>();
  private final Watcher watcher =
      new Watcher() {
        @Override
        public void update(double fraction, String text) {}

        @Override
        public void note(String text) {
          notes.add(text);
        }
      };

  @AfterEach
  void stop() {
    started.forEach(Process::destroyForcibly);
  }

  @Test
  void aLinkGetsTheLastCoreAndThoseStillRunningTheRest() throws IOException {
    List<String> all = LinkCores.allowed(ProcessHandle.current());
    assumeTrue(all.size() > 1);
    ProcessHandle link = sleeper();
    ProcessHandle other = sleeper();
    ProcessHandle ended = sleeper();
    started.getLast().destroyForcibly().onExit().join();

    usable("taskset").setApart(List.of(link), List.of(ended, other));

    assertThat(LinkCores.allowed(link)).containsExactly(all.getLast());
    assertThat(LinkCores.allowed(other)).isEqualTo(all.subList(0, all.size() - 1));
  }

  @Test
  void aTasksetThatIsMissingOrRefusedIsFoundOutBeforeTheLabStarts() throws IOException {
    assertThat(LinkCores.tryOut(folder.resolve("missing").toString(), watcher)).isNull();
    assertThat(LinkCores.tryOut(program("echo not permitted >&2; exit 1"), watcher)).isNull();

    assertThat(notes).hasSize(2).allMatch(note -> note.contains("share of each budget is spared"));
    assertThat(notes.getLast()).endsWith("not permitted");
  }

  @Test
  void aLaterFailureIsAnError() throws IOException {
    ProcessHandle other = sleeper();
    LinkCores cores =
        usable(program("[ $3 != %d ] || { echo refused >&2; exit 1; }".formatted(other.pid())));

    assertThatThrownBy(() -> cores.setApart(List.of(), List.of(sleeper(), other)))
        .isInstanceOf(IOException.class)
        .hasMessageContaining("process " + other.pid())
        .hasMessageEndingWith("refused");
  }

  @Test
  void aProcessIsTriedAgainWhenOneOfItsThreadsHasEnded() throws IOException {
    ProcessHandle link = sleeper();
    String failsOnce = program("mkdir \"$0.$3\" && exit 1; exec taskset \"$@\"");

    usable(failsOnce).setApart(List.of(link), List.of());

    assertThat(LinkCores.allowed(link))
        .containsExactly(LinkCores.allowed(ProcessHandle.current()).getLast());
  }

  private LinkCores usable(String taskset) {
    return requireNonNull(LinkCores.tryOut(taskset, watcher), notes::toString);
  }

  private ProcessHandle sleeper() throws IOException {
    started.add(new ProcessBuilder("sleep", "600").start());
    return started.getLast().toHandle();
  }

  private String program(String script) throws IOException {
    Path file = Files.writeString(folder.resolve("taskset"), "#!/bin/sh\n" + script + "\n");
    Files.setPosixFilePermissions(file, PosixFilePermissions.fromString("rwx------"));
    return file.toString();
  }
}
