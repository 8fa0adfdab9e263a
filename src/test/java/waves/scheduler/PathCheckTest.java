package waves.scheduler;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import waves.site.Evacuation;
import waves.site.Site;
import waves.site.SiteReader;

class PathCheckTest {
  @Test
  void aSiteThatOnlyDrainsIsTriedWithinAndBetweenItsHalls() throws IOException {
    Site site = SiteReader.read(Path.of("examples/drains"), _ -> {});
    assertThat(PathCheck.ways(site).values()).containsExactly("hall-b", "hall-c");
    assertThat(PathCheck.ways(site.withEvacuation(Evacuation.NONE)).get("hall-c"))
        .containsExactly("hall-c", "hall-a", "hall-b");
  }
}
