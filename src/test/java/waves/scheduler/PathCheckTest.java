package waves.scheduler;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import waves.site.Evacuation;
import waves.site.Site;
import waves.site.SiteReader;

class PathCheckTest {
  @Test
  void aSiteThatOnlyDrainsIsTriedWithinAndBetweenItsHalls() throws IOException {
    Site site = SiteReader.read(Path.of("examples/drains"), _ -> {});
    assertThat(PathCheck.ways(site, List.of()).values()).containsExactly("hall-b", "hall-c");
    assertThat(PathCheck.ways(site.withEvacuation(Evacuation.NONE), List.of()).get("hall-c"))
        .containsExactly("hall-c", "hall-a", "hall-b");
  }

  @Test
  void aFurtherHallIsTriedIfTheNightFetchesAMemberFromIt() throws IOException {
    Site site = SiteReader.read(Path.of("examples/drains"), _ -> {});
    var scattered = List.of(Set.of("hall-a", "hall-b", "far"), Set.of("hall-b", "other"));

    assertThat(PathCheck.ways(site, scattered).asMap()).containsOnlyKeys("hall-a", "far");
  }
}
