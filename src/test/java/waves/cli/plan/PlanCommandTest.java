package waves.cli.plan;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.PrintStream;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Instant;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import waves.cli.Main;
import waves.site.Json;

class PlanCommandTest {
  private static final String QUIET = "web,a1,16,2,,\n";

  /** Each converges alone, but together they outrun the link, and may not be throttled. */
  private static final String BUSY_GROUP =
      "db1,a1,16,2,db,300\ndb2,a1,16,2,db,300\ndb3,a1,16,2,db,300\n";

  @TempDir Path site;
  private String said = "";

  @Test
  void aHallThatFitsPrintsItsWavesAndItsMoves() throws IOException {
    write("10m", "", QUIET);
    assertThat(plan()).isZero();
    assertThat(said).startsWith("Fits: 1 VM,").contains("100% unknown", "moves at once on link-1");
    JsonNode plan = json();
    assertThat(plan.get("fits").asBoolean()).isTrue();
    assertThat(plan.get("floor_s").asDouble()).isEqualTo(19.6);
    assertThat(plan.get("time_s").asDouble()).isBetween(19.6, 22.0);
    assertThat(plan.get("blocked")).isEmpty();
    assertThat(plan.at("/waves/0/moves/0/to").asText()).isEqualTo("b1");
  }

  @Test
  void packetHeadersLengthenTheNight() throws IOException {
    write("10m", "", QUIET);
    double bareS = json().get("time_s").asDouble();
    write("10m", ", mtu: 1500", QUIET);
    assertThat(json().get("time_s").asDouble() / bareS).isCloseTo(1.08, withinPercentage(1));
  }

  @Test
  void aDeadlineTooNearIsStatus3WithWhatWouldFit() throws IOException {
    write("15s", "", QUIET);
    assertThat(plan()).isEqualTo(3);
    assertThat(said).startsWith("Does not fit").contains("To make it fit", "allow 1m00s");
  }

  @Test
  void aPlacementThatTheSearchGaveUpOnIsNotKnownAndOneThatACountRulesOutDoesNotFit()
      throws IOException {
    var random = new Random(1);
    var hosts = new StringBuilder("a1,a,r,100000,1000,25\n");
    var vms = new StringBuilder();
    for (int host = 0; host < 60; host++) {
      int[] sizesGib = random.ints(3, 20, 120).toArray();
      hosts.append("b%d,b,r,%d,8,25\n".formatted(host, Arrays.stream(sizesGib).sum()));
      for (int i = 0; i < sizesGib.length; i++) {
        vms.append("vm%d-%d,a1,%d,1,,1\n".formatted(host, i, sizesGib[i]));
      }
    }
    String heading = "host,hall,rack,memory_gib,cores,migration_gbps\n";
    write("24h", "", vms.toString());
    Files.writeString(site.resolve("hosts.csv"), heading + hosts);
    assertThat(plan()).isEqualTo(1);
    assertThat(said).startsWith("Not known whether it fits").contains("search was cut short");
    assertThat(json().get("answer").asText()).isEqualTo("NOT_KNOWN");
    assertThat(json().get("fits").asBoolean()).isFalse();
    assertThat(plan("--accept-unknown")).isEqualTo(3);

    write("24h", "", vms + "one-more,a1,20,1,,1\n");
    Files.writeString(site.resolve("hosts.csv"), heading + hosts);
    assertThat(plan()).isEqualTo(3);
  }

  @Test
  void aBlockedGroupIsStatus3UntilStagingIsAllowed() throws IOException {
    write("10m", "", QUIET + BUSY_GROUP);
    assertThat(plan()).isEqualTo(3);
    assertThat(json().get("blocked").findValuesAsText("vm")).containsExactly("db1", "db2", "db3");
    assertThat(plan("--allow-staging")).isZero();
    assertThat(said).contains("Staged, in several commits: db");
  }

  @Test
  void aPreparationIsAnUpperBoundWhileDisksMayCompress() throws IOException {
    write("10m", "", QUIET);
    Files.writeString(
        site.resolve("vms.csv"), "vm,host,memory_gib,vcpus,disk_gib,compress\nweb,a1,4,2,20,yes\n");
    assertThat(plan()).isZero();
    assertThat(said).contains("beforehand takes at most ");
  }

  @Test
  void dedicatedPartsAreAddedUp() throws IOException {
    write("10m", "", QUIET);
    Files.writeString(
        site.resolve("vms.csv"),
        "vm,host,memory_gib,vcpus,dedicated\nx,a1,4,2,cpus=2\ny,a1,4,2,cpus=2\nz,b1,4,2,cpus=2\n");
    String hosts =
        "host,hall,rack,memory_gib,cores,migration_gbps,dedicated\n"
            + "a1,a,r,128,8,25,\n"
            + "b1,b,r,128,8,25,";
    Files.writeString(site.resolve("hosts.csv"), hosts + "cpus=6");
    assertThat(plan()).isZero();
    Files.writeString(site.resolve("hosts.csv"), hosts + "cpus=5");
    assertThat(plan()).isEqualTo(3);
    assertThat(json().get("blocked").toString()).containsOnlyOnce("with dedicated cpus=2");
    Files.writeString(site.resolve("hosts.csv"), hosts + "cpus=-1");
    assertThat(plan()).isEqualTo(2);
  }

  @Test
  void aFolderWithNoSiteIsStatus2() {
    assertThat(plan()).isEqualTo(2);
  }

  @Test
  void ignoredColumnsAreNotedOnce() throws IOException {
    write("10m", "", "");
    Files.writeString(
        site.resolve("vms.csv"),
        "vm,host,Owner,memory_gib,vcpus,Cost centre\nx,a1,me,1,1,7\ny,a1,me,1,1,7\n");
    assertThat(plan()).isZero();
    assertThat(said).containsOnlyOnce("Columns ignored: \"Owner\", \"Cost centre\" in");
  }

  @Test
  void aPlanLikeAnotherKeepsItsOrderAndRefusesWhatIsNoPlan() throws IOException {
    write("10m", "", "x,a1,16,1,,\ny,a1,16,1,,\n");
    Path published = site.resolve("plan.json");
    String moves =
        "{'waves': [{'moves': [{'vm': '%s', 'to': 'b1', 'end_s': 9}, {'vm': '%s', 'to': 'b1',"
            + " 'end_s': 1}]}]}";
    for (List<String> names : List.of(List.of("x", "y"), List.of("y", "x"))) {
      Files.writeString(published, moves.formatted(names.toArray()).replace('\'', '"'));
      plan("--json", "--like", published.toString());
      assertThat(Json.MAPPER.readTree(said.substring(said.indexOf('{'))).findValuesAsText("vm"))
          .isEqualTo(names.reversed());
    }
    for (String other :
        List.of("{}", "[", moves.formatted("p", "q"), moves.replace("end_s", "end"))) {
      Files.writeString(published, other.replace('\'', '"'));
      assertThat(plan("--like", published.toString())).isEqualTo(2);
      assertThat(said).contains("plan.json");
    }
  }

  @Test
  void eachAppsWindowIsWrittenInClockTimeAndWithinItsOwn() throws IOException {
    write("2h", "", "");
    Files.writeString(
        site.resolve("vms.csv"),
        """
        vm,host,memory_gib,vcpus,app,not_before,not_after
        x,a1,1,1,=shop,2099-01-31T01:00Z,2099-01-31T01:05Z
        y,a1,1,1,late,,2099-01-30T23:00Z
        """);
    assertThat(plan("--start", "2099-01-31T00:00Z", "--out", site.resolve("out").toString()))
        .isEqualTo(3);
    assertThat(said).contains("y: its window, which ends at 2099-01-30T23:00:00Z, has passed");
    List<String> rows = Files.readAllLines(site.resolve("out/apps.csv"));
    List<String> shop = List.of(rows.get(1).split(","));
    assertThat(shop).startsWith("'=shop", "1", "0");
    assertThat(shop.subList(3, 5))
        .map(Instant::parse)
        .containsExactly(
            Instant.parse("2099-01-31T01:00:00Z"), Instant.parse("2099-01-31T01:05:00Z"));
    assertThat(rows.get(2)).isEqualTo("late,1,1,,,,");
  }

  @Test
  void aPlanKeepsNamesInAnAsciiLocale() throws IOException {
    write("10m", "", "Raë,a1,1,1,,\n");
    var bytes = new ByteArrayOutputStream();
    Main.run(
        new PrintStream(bytes, true, StandardCharsets.US_ASCII), "plan", site.toString(), "--json");
    assertThat(bytes.toString(StandardCharsets.UTF_8)).contains("Raë");
  }

  private void write(String within, String linkExtra, String vms) throws IOException {
    Files.writeString(
        site.resolve("site.yaml"),
        """
        links: [{name: link-1, between: [a, b], gbps: 10%s}]
        migration_share: 0.7
        rack_uplink_gbps: 100
        stream_gbps: 10
        max_downtime_ms: 300
        max_throttle_pct: 0
        max_split_s: 600
        vcpus_per_core: 4
        evacuate: {from: a, to: b, within: %s}
        """
            .formatted(linkExtra, within));
    Files.writeString(
        site.resolve("hosts.csv"),
        "host,hall,rack,memory_gib,cores,migration_gbps\na1,a,r,128,8,25\nb1,b,r,128,8,25\n");
    Files.writeString(
        site.resolve("vms.csv"), "vm,host,memory_gib,vcpus,affinity_group,dirty_mb_s\n" + vms);
  }

  private JsonNode json() throws IOException {
    plan("--json");
    return Json.MAPPER.readTree(said);
  }

  private int plan(String... options) {
    String[] args =
        Stream.concat(Stream.of("plan", site.toString()), Stream.of(options))
            .toArray(String[]::new);
    StringWriter text = new StringWriter();
    PrintWriter out = new PrintWriter(text);
    int status = Main.commandLine(args).setOut(out).setErr(out).execute(args);
    said = text.toString();
    return status;
  }

  @Test
  void eachWavesMovesStandUnderTheirOwnLink() throws IOException {
    write("1h", "}, {name: link-2, between: [a, c], gbps: 10", "");
    Path yaml = site.resolve("site.yaml");
    Files.writeString(yaml, Files.readString(yaml).replace("to: b", "to: [b, c]"));
    Files.writeString(site.resolve("hosts.csv"), "c1,c,r,128,8,25\n", StandardOpenOption.APPEND);
    Files.writeString(
        site.resolve("vms.csv"),
        "vm,host,memory_gib,vcpus,not_before\nweb,a1,16,2,\ndb,a1,16,2,600\n");

    assertThat(plan()).isZero();
    assertThat(said).containsPattern("on link-., link-.\n.* 1, 0\n.* 0, 1\n");
  }
}
