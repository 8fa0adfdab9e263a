package waves.cli.rehearse;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import waves.cli.Main;
import waves.cli.common.Exit;
import waves.site.Json;
import waves.world.GuestMemory;
import waves.world.Steps;
import waves.world.World;
import waves.world.WorldReader;
import waves.world.WorldWriter;

class SimulateCommandTest {
  private static final String DEMO = "examples/demo";

  @TempDir Path out;
  private String said = "";

  @Test
  void theAuditOfItsFilesAgreesWithItsSummary() throws IOException {
    assertThat(simulate(DEMO, "--fault-every", "10")).isZero();
    JsonNode summary = Json.MAPPER.readTree(out.resolve("summary.json").toFile());
    assertThat(summary.get("promises")).hasSize(9).allMatch(v -> v.asText().equals("held"));
    assertThat(summary.get("blocked")).isEmpty();
    assertThat(summary.get("p50_pause_ms").asDouble()).isPositive();
    assertThat(waves("audit", out.toString(), "--json")).isZero();
    assertThat(Json.MAPPER.readTree(said)).isEqualTo(summary);
  }

  @Test
  void evidenceThatIsCutShortIsUnknownAndStatus1() throws IOException {
    simulate(DEMO);
    Path record = out.resolve("evidence/simulation.jsonl");
    List<String> lines = Files.readAllLines(record);
    Files.write(record, lines.subList(0, lines.size() / 2));
    assertThat(waves("audit", out.toString())).isEqualTo(Exit.FAILED);
    assertThat(said).contains("unknown", "cut short").doesNotContain("held", "broken");
  }

  @Test
  void theSeedDecidesTheSchedule() throws IOException {
    String first = schedule("--seed", "5");
    assertThat(schedule("--seed", "5")).isEqualTo(first);
    assertThat(schedule("--seed", "6")).isNotEqualTo(first);
  }

  @Test
  void eitherPolicyCanTakeTheMovesHostByHost() throws IOException {
    for (String policy : List.of("waves", "fixed:2")) {
      assertThat(schedule("--policy", policy, "--order", "host"))
          .isNotEqualTo(schedule("--policy", policy));
    }
  }

  @Test
  void aNightPastItsDeadlineStillMovesEverythingAndIsStatus3(@TempDir Path copy)
      throws IOException {
    assertThat(waves("simulate", DEMO, "--out", copy.toString())).isZero();
    Path yaml = copy.resolve("site/site.yaml");
    Files.writeString(yaml, Files.readString(yaml).replaceFirst("within: [^,}\\n]*", "within: 5s"));
    assertThat(simulate(copy.resolve("site").toString())).isEqualTo(Exit.DOES_NOT_FIT);
    assertThat(said).contains("past the deadline").doesNotContain("Still in the hall");
  }

  @Test
  void itOverwritesNeitherItsOwnInputNorALabRun() throws IOException {
    simulate(DEMO);
    assertThat(simulate(out.resolve("site").toString(), "--shrink", "2")).isEqualTo(Exit.BAD_INPUT);
    Files.delete(out.resolve("schedule.csv"));
    assertThat(simulate(DEMO)).isEqualTo(Exit.BAD_INPUT);
    assertThat(out.resolve("summary.json")).exists();
  }

  @ParameterizedTest
  @CsvSource({
    "simulate, schedule.csv site/vms.csv",
    "simulate, schedule.csv",
    "simulate, summary.json",
    "simulate, report.csv",
    "simulate, report.html",
    "plan, report.csv",
    "plan, report.html",
    "plan, apps.csv"
  })
  void aUsersFileOfTheSameNameIsKept(String command, String names) throws IOException {
    List<Path> files = Stream.of(names.split(" ")).map(out::resolve).toList();
    for (Path file : files) {
      Files.createDirectories(file.getParent());
      Files.writeString(file, "mine");
    }
    assertThat(waves(command, DEMO, "--out", out.toString())).isEqualTo(Exit.BAD_INPUT);
    assertThat(files).allSatisfy(file -> assertThat(file).hasContent("mine"));
  }

  @Test
  void aLabIsWrittenOnlyForTheVmsOfItsSite(@TempDir Path site) throws IOException {
    World world = WorldReader.read(Path.of(DEMO));
    WorldWriter.write(
        world.withMemories(Map.of("found", Steps.constant(new GuestMemory(0.5, 1e8)))), site);
    assertThat(WorldReader.read(site).memories()).isEmpty();
  }

  @Test
  void badOptionsAreStatus2AndWriteNothing() {
    for (String option :
        List.of(
            "--policy=fixed:0", "--schedulers=4", "--scale=0", "--shrink=0", "--fault-every=0")) {
      assertThat(simulate(DEMO, option)).as(option).isEqualTo(Exit.BAD_INPUT);
      assertThat(said).contains(option.split("=")[0]);
    }
    assertThat(out).isEmptyDirectory();
    assertThat(waves("audit", out.toString())).isEqualTo(Exit.BAD_INPUT);
  }

  private String schedule(String... options) throws IOException {
    assertThat(simulate(DEMO, options)).isZero();
    return Files.readString(out.resolve("schedule.csv"));
  }

  private int simulate(String site, String... options) {
    return waves(
        Stream.concat(Stream.of("simulate", site, "--out", out.toString()), Stream.of(options))
            .toArray(String[]::new));
  }

  private int waves(String... args) {
    var text = new StringWriter();
    var writer = new PrintWriter(text);
    int status = Main.commandLine(args).setOut(writer).setErr(writer).execute(args);
    writer.flush();
    said = text.toString();
    return status;
  }
}
