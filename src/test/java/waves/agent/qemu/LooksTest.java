package waves.agent.qemu;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import waves.site.Json;

/** The stream has run at 800 Mbps, and so sends 1 MB in the time that a rest may cost. */
final class LooksTest {
  private final List<Object> limitsMs = new ArrayList<>();

  @Test
  void aCopyThatHasCaughtUpForASecondRestsUntilALookIsDue() throws IOException {
    Looks looks = pastItsFirstPass(true);
    looks.restIfCaughtUp(migration(0, 100), 10, 10);
    looks.restIfCaughtUp(migration(0, 100), 10.9, 10.9);
    assertThat(limitsMs).isEmpty();
    looks.restIfCaughtUp(migration(0, 100), 11, 11);
    looks.restIfCaughtUp(migration(0, 100), 11.4, 11);
    assertThat(limitsMs).containsExactly(0);
    looks.restIfCaughtUp(migration(0, 100), 11.6, 11);
    looks.restIfCaughtUp(migration(0, 100), 11.7, 11);
    assertThat(limitsMs).containsExactly(0, 1000);
    looks.restIfCaughtUp(migration(0, 100), 11.8, 11.8);
    assertThat(limitsMs).containsExactly(0, 1000, 0);
  }

  @Test
  void aGuestWhoseRestWouldLengthenItsDowntimeIsSweptWithoutABreak() throws IOException {
    Looks looks = pastItsFirstPass(true);
    for (int nowS = 10; nowS < 20; nowS++) {
      looks.restIfCaughtUp(migration(0, 500), nowS, nowS);
    }
    assertThat(limitsMs).isEmpty();
  }

  @Test
  void aCopyThatFallsBehindMustCatchUpAfresh() throws IOException {
    Looks looks = pastItsFirstPass(true);
    looks.restIfCaughtUp(migration(0, 100), 10, 10);
    looks.restIfCaughtUp(migration(0, 100), 11, 11);
    looks.restIfCaughtUp(migration(2_000_000, 100), 11.2, 11.1);
    looks.restIfCaughtUp(migration(0, 100), 11.5, 11.5);
    assertThat(limitsMs).containsExactly(0, 1000);
  }

  @Test
  void anEmulatedGuestKeepsItsWholeRounds() throws IOException {
    Looks looks = pastItsFirstPass(false);
    for (int nowS = 10; nowS < 20; nowS++) {
      looks.restIfCaughtUp(migration(0, 100), nowS, nowS - nowS % 2);
    }
    assertThat(limitsMs).isEmpty();
  }

  private Looks pastItsFirstPass(boolean kvm) throws IOException {
    var qmp =
        new QemuCommands() {
          @Override
          public JsonNode call(String command, Map<String, ?> arguments) {
            if (command.equals("migrate-set-parameters")) {
              limitsMs.add(arguments.get("downtime-limit"));
            }
            return Json.MAPPER.valueToTree(Map.of("enabled", kvm));
          }

          @Override
          public void close() {}
        };
    var looks = new Looks(qmp, false);
    looks.restIfCaughtUp(
        Json.MAPPER.valueToTree(Map.of("ram", Map.of("mbps", 800, "dirty-sync-count", 1))), 1, 0);
    return looks;
  }

  private static JsonNode migration(long remainingBytes, long dirtyPagesPerS) {
    return Json.MAPPER.valueToTree(
        Map.of(
            "ram",
            Map.of(
                "mbps", 1,
                "dirty-sync-count", 9,
                "page-size", 4096,
                "remaining", remainingBytes,
                "dirty-pages-rate", dirtyPagesPerS)));
  }
}
