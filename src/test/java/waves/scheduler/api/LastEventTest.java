package waves.scheduler.api;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import org.junit.jupiter.api.Test;

class LastEventTest {
  @Test
  void aLeadersLastEventIsReadWithOrWithoutItsCluster() throws IOException {
    assertThat(EventLine.LastEvent.parse("{\"index\": 7, \"cursor\": \"ab-7\"}".getBytes(UTF_8)))
        .isEqualTo(new Cursor("ab", 7));
    assertThat(EventLine.LastEvent.parse("{\"index\": 7}".getBytes(UTF_8)))
        .isEqualTo(new Cursor(null, 7));
  }
}
