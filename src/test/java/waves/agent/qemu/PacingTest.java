package waves.agent.qemu;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.util.Map;
import org.junit.jupiter.api.Test;
import waves.site.Json;

class PacingTest {
  private static final long MEMORY_BYTES = 1L << 30;

  private final Pacing pacing = new Pacing();

  /** A QEMU that does something whenever it is told to begin a window. */
  private record Qemu(Runnable atWindow) implements QemuCommands {
    @Override
    public JsonNode call(String command, Map<String, ?> arguments) {
      if (command.equals("calc-dirty-rate")) {
        atWindow.run();
      }
      return Json.MAPPER.createObjectNode().put("dirty-rate", 1);
    }

    @Override
    public void close() {}
  }

  private long sample(Runnable atWindow) throws IOException {
    return pacing.sample(new Qemu(atWindow), MEMORY_BYTES, 0.8);
  }

  @Test
  void aSampleIsRefusedWhileAnotherIsUnderWayAndOnlyThen() throws IOException {
    Runnable overlap =
        () ->
            assertThatIOException()
                .isThrownBy(() -> sample(() -> {}))
                .withMessageContaining("still under way");

    assertThat(sample(overlap)).isPositive();
    assertThat(sample(() -> {})).isPositive();
  }
}
