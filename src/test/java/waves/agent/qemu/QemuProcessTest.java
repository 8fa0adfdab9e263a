package waves.agent.qemu;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class QemuProcessTest {
  @ParameterizedTest
  @CsvSource({
    "usr/bin/qemu-kvm-one, usr/bin/qemu-system-x86_64, true",
    "usr/bin/qemu-kvm-one, usr/bin/sh, false",
    "usr/bin/qemu-kvm-one, qemu-system-x86_64, false",
    "qemu-kvm-one, usr/bin/qemu-system-x86_64, false"
  })
  void aLinkPassesOnlyFromTheSystemsProgramsToItsQemu(
      String name, String target, boolean passes, @TempDir Path root) throws IOException {
    Files.createDirectories(root.resolve("usr/bin"));
    Path link =
        Files.createSymbolicLink(root.resolve(name), Files.createFile(root.resolve(target)));
    assertThat(QemuProcess.isSystemQemu(link.toString(), root.toString())).isEqualTo(passes);
  }

  @Test
  void aKernelAndItsInitrdAreAmongAGuestsFiles() {
    String line = "qemu -kernel /store/vmlinuz -initrd /store/initrd -append /quiet";
    assertThat(new QemuProcess(1, List.of(line.split(" "))).namedFiles())
        .containsExactlyInAnyOrder("/store/vmlinuz", "/store/initrd");
  }
}
