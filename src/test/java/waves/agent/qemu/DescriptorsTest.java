package waves.agent.qemu;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DescriptorsTest {
  @TempDir Path proc;

  @Test
  void theFilesOfQemuAreSeenAlsoAfterItsProgramWasUpgraded() throws IOException {
    Descriptors qemu = thread("qemu-kvm (deleted)", "812");
    assertThat(qemu.keys()).isPresent();
    assertThat(qemu.absolute("disk")).isEqualTo(proc + "/disk");
  }

  @Test
  void aProgramThatHasTheIdOfAContainersQemuSaysNothingOfItsFiles() throws IOException {
    Descriptors stranger = thread("sshd", "812");
    assertThat(stranger.keys()).isEmpty();
    assertThat(stranger.absolute("disk")).isEqualTo("disk");
  }

  @Test
  void norDoesAQemuThatWouldReportAnotherId() throws IOException {
    assertThat(thread("qemu-system-x86_64", "812\t1812").keys()).isEmpty();
  }

  /** The thread 812, with one open file, and these ids in its nested namespaces. */
  private Descriptors thread(String program, String ids) throws IOException {
    Path folder = proc.resolve("812");
    Files.createFile(Files.createDirectories(folder.resolve("fd")).resolve("3"));
    Files.createSymbolicLink(folder.resolve("exe"), proc.resolve(program));
    Files.createSymbolicLink(folder.resolve("cwd"), proc);
    Files.writeString(folder.resolve("status"), "Pid:\t812\nNSpid:\t" + ids + "\n");
    return new Descriptors(folder);
  }
}
