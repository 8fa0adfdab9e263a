package waves.world.generate;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.Set;
import org.junit.jupiter.api.Test;
import waves.site.Site;
import waves.site.SiteCheck;

class RegionTest {
  private static final Recipe HALL = new Recipe(300, 1, Set.of());

  @Test
  void aRegionIsASoundSiteOfThatSizeWithTheSameNight() {
    Site site = new Region(2_000, 200).around(HALL).site();
    SiteCheck.require(site);
    assertThat(site.vms()).hasSize(2_000);
    assertThat(site.hosts()).hasSize(200);
    assertThat(site.moving()).isEqualTo(Generator.generate(HALL).site().moving());
  }

  @Test
  void oneThatIsTooLargeOrTooSmallIsRefused() {
    assertThatThrownBy(() -> new Region(2_000_000, 200).around(HALL))
        .hasMessageContaining("at most");
    assertThatThrownBy(() -> new Region(2_000, 20).around(HALL))
        .hasMessageContaining("hosts or more");
  }
}
