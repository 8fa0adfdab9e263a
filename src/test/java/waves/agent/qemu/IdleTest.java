package waves.agent.qemu;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import org.junit.jupiter.api.Test;
import waves.agent.hypervisor.GuestRefusedException;

class IdleTest {
  @Test
  void aDestinationNeedsQemu10() throws IOException {
    Idle.PAUSED.requireFit("web", new QemuVersion(10, 0, 0));
    assertThatThrownBy(() -> Idle.PAUSED.requireFit("web", new QemuVersion(9, 2, 4)))
        .isInstanceOf(GuestRefusedException.class)
        .hasMessageEndingWith("a guest that is paused needs QEMU 10.0 or later");
  }
}
