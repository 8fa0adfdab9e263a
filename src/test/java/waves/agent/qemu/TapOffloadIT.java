package waves.agent.qemu;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIf;

@EnabledIf(value = "hasTaps", disabledReason = "needs /dev/net/tun")
final class TapOffloadIT {
  static boolean hasTaps() {
    return Files.isWritable(Path.of("/dev/net/tun"));
  }

  /** Linux has had UFO for tap devices since 4.15, and USO since 6.2. */
  @Test
  void theKernelAnswersAndLacksNothingThatItsVersionHas() throws IOException {
    Set<TapOffload> lacked = TapOffload.probe();
    assertThat(lacked).doesNotContain(TapOffload.UFO);
    int[] version =
        Stream.of(System.getProperty("os.version").split("\\D", -1))
            .limit(2)
            .mapToInt(Integer::parseInt)
            .toArray();
    if (100 * version[0] + version[1] >= 602) {
      assertThat(lacked).doesNotContain(TapOffload.USO);
    }
  }
}
