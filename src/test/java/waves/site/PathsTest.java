package waves.site;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class PathsTest {
  private static final String LINKS =
      """
      links:
        - {name: a-b, between: [b, a], gbps: 40}
        - {name: a-core, between: [core, a], gbps: 80}
        - {name: core-c, between: [core, c], gbps: 60, mtu: 9000}
        - {name: b-c, between: [b, c], gbps: 60}
      """;
  private static final String PATHS = "paths: [{name: a-c, links: [core-c, a-core]}]\n";
  private static final String NIGHT = "evacuate: {from: a, to: [b, c], within: 1h}\n";

  @TempDir Path folder;

  private Site read(String yaml) throws IOException {
    Files.writeString(
        folder.resolve("site.yaml"),
        yaml
            + """
            migration_share: 0.7
            rack_uplink_gbps: 100
            stream_gbps: 10
            max_downtime_ms: 300
            max_throttle_pct: 99
            max_split_s: 600
            vcpus_per_core: 4
            """);
    Files.writeString(
        folder.resolve("hosts.csv"),
        """
        host,hall,rack,memory_gib,cores,migration_gbps
        a1,a,r1,64,8,10
        b1,b,r2,64,8,10
        c1,c,r3,64,8,10
        """);
    Files.writeString(folder.resolve("vms.csv"), "vm,host,memory_gib,vcpus\nvm,a1,1,1\n");
    return SiteReader.read(folder);
  }

  @Test
  void aPathLeadsBothWaysAndAJunctionIsNoHall() throws IOException {
    Site site = read(LINKS + PATHS + NIGHT);
    assertThat(site.paths("a", "c").getFirst().hops()).map(Hop::from).containsExactly("a", "core");
    assertThat(site.paths("c", "a").getFirst().hops()).map(Hop::from).containsExactly("c", "core");
    assertThat(site.paths("a", "c").getFirst().mtu()).isEqualTo(Link.ASSUMED_MTU);
    assertThat(site.paths("a", "a")).containsExactly(LinkPath.within("a"));
    assertThat(site.allPaths()).map(LinkPath::name).containsExactly("a-b", "b-c", "a-c");
    assertThat(site.links())
        .map(link -> site.outward(link).from())
        .containsExactly("a", "a", "core", "b");
  }

  @Test
  void filesAndJsonKeepEveryShapeOfSite() throws IOException {
    for (String yaml : List.of(LINKS + PATHS + NIGHT, LINKS, "")) {
      Site site = read(yaml);
      assertThat(site.hasEvacuation()).isEqualTo(yaml.contains("evacuate"));
      SiteWriter.write(site, folder.resolve("copy"));
      assertThat(SiteReader.read(folder.resolve("copy"))).isEqualTo(site);
      assertThat(SiteCheck.require(Json.MAPPER.readValue(Json.pretty(site), Site.class)))
          .isEqualTo(site);
    }
  }

  @Test
  void pathsThatLeadNowhereAreRefused() {
    Map.of(
            NIGHT,
            "and no path",
            "paths: [{name: p, links: [a-b, core-c]}]",
            "must begin where the last ends",
            "paths: [{name: p, links: [a-b, b-c, core-c, a-core]}]",
            "no loop",
            "paths: [{name: p, links: [a-b, bc]}]",
            "bc",
            "paths: [{name: p, links: [a-b]}]",
            "two links or more",
            "paths: [{name: b-c, links: [a-core, core-c]}]",
            "listed twice")
        .forEach((yaml, words) ->
            assertThatThrownBy(() -> read(LINKS + yaml + "\n"))
                .isInstanceOf(BadInput.class)
                .hasMessageContaining(words));
  }
}
