package waves.lab.qemu;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import org.junit.jupiter.api.Test;

final class DomainXmlTest {
  @Test
  void aKvmGuestHasNoneOfEmulationsFeatures() {
    assertThat(xml(Accelerator.KVM)).contains("<domain type='kvm'").doesNotContain("tcg");
    assertThat(xml(Accelerator.EMULATION)).contains("<domain type='qemu'", "<tcg>");
  }

  private static String xml(Accelerator accelerator) {
    return new DomainXml("vm", 1 << 24, Path.of("/witness"), accelerator).bare(Path.of("/rom"));
  }
}
