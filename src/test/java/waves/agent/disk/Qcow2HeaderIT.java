package waves.agent.disk;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;
import static waves.agent.disk.DiskPair.run;

import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIf;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The header of an overlay that arrives, as {@code qemu-img} has written it. */
@EnabledIf(value = "waves.lab.qemu.QemuDriverIT#installed", disabledReason = "needs QEMU 10")
class Qcow2HeaderIT {
  @TempDir Path folder;

  @ParameterizedTest
  @ValueSource(strings = {"raw", "luks", "file", "host_device"})
  void itFollowsABaseThatLibvirtCallsRaw(String format) throws IOException {
    assertThat(rebased("/old/base", format).backing()).isEqualTo("/new/base");
  }

  @Test
  void itNoLongerOpensARawBaseInAFormatThatNamesMoreFiles() throws IOException {
    assertThat(rebased("/old/base", "qcow2").backingFormat()).isEqualTo("raw");
    assertThat(run("qemu-img info", folder.resolve("overlay"))).contains("file format: raw");
  }

  @Test
  void aRangeOfItsBaseIsNotReplacedByTheWholeFile() {
    String range = "json:{\"driver\":\"raw\",\"offset\":512,\"file.filename\":\"/old/base\"}";
    assertThatIOException()
        .isThrownBy(() -> rebased(range, "raw"))
        .withMessageContaining("would be lost");
  }

  private Qcow2Header rebased(String backing, String format) throws IOException {
    Path overlay = folder.resolve("overlay");
    run("qemu-img create -q -f qcow2 -u -F", format, "-b", backing, overlay, "1M");
    try (var copy = SparseFile.toWrite(overlay)) {
      Qcow2Header.rebase(copy, overlay, new Qcow2Header.Backing("/new/base", "raw"));
    }
    return Qcow2Header.read(overlay).orElseThrow();
  }
}
