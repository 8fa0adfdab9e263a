package waves.lab.qemu;

import static org.assertj.core.api.Assertions.assertThat;
import static waves.agent.hypervisor.Capable.handshake;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIf;

/** How much of a guest's memory its destination holds before any of it has arrived. */
@EnabledIf(
    value = "waves.lab.qemu.QemuDriverIT#installed",
    disabledReason = "needs QEMU 10 and binutils")
final class PreallocationIT extends OrdinaryQemus {
  private static final long BYTES = 768 * MIB;

  @Test
  void aGuestThatHasAllItsMemoryAtItsSourceIsGivenItAhead() throws IOException {
    Files.writeString(root.resolve("a.late"), "-mem-prealloc");
    assertThat(residentBytesBeforeTheStream()).isGreaterThan(BYTES);
  }

  @Test
  void aSparseGuestStaysSmall() throws IOException {
    assertThat(residentBytesBeforeTheStream()).isLessThan(BYTES / 4);
  }

  @Test
  void aQemuThatRefusesToPreallocateStillReceives() throws IOException {
    Files.writeString(root.resolve("a.late"), "-mem-prealloc");
    Files.writeString(
        root.resolve("b.late"),
        "-object memory-backend-ram,id=ram,reserve=off,size=%d -machine memory-backend=ram"
            .formatted(BYTES));
    assertThat(residentBytesBeforeTheStream()).isLessThan(BYTES / 4);
  }

  private long residentBytesBeforeTheStream() throws IOException {
    boot(PLAIN, BYTES);
    var _ = handshake(destination).prepare(VM, 1, handshake(source).describe(VM));
    try (var _ = destination.startReceiving(VM, 1, BYTES)) {
      String thread = monitor("b", "query-cpus-fast", Map.of()).at("/0/thread-id").asText();
      String status = Files.readString(Path.of("/proc", thread, "status"));
      return Long.parseLong(status.replaceFirst("(?s).*RssAnon:\\s*(\\d+).*", "$1")) << 10;
    }
  }
}
