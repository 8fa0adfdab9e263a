package waves.scheduler.api;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import waves.site.Json;

class LedgerCopyTest {
  @Test
  void aLedgerOfOverTwentyMegabytesCanBeRead() throws IOException {
    var copy =
        new LedgerCopy(
            0,
            "A".repeat(21_000_000),
            List.of(),
            List.of(),
            List.of(),
            List.of(),
            List.of(),
            List.of(),
            Map.of(),
            Map.of(),
            List.of(),
            false);

    LedgerCopy read = Json.MAPPER.readValue(Json.MAPPER.writeValueAsBytes(copy), LedgerCopy.class);
    assertThat(read.ledger().length()).isEqualTo(21_000_000);
  }
}
