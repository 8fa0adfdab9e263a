package waves.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.io.OutputStream;
import java.io.PrintStream;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import picocli.CommandLine;
import picocli.CommandLine.Model.CommandSpec;
import waves.cli.common.Exit;
import waves.net.Credentials;
import waves.net.Identity;
import waves.net.OldCertificates;
import waves.scheduler.LocalCluster;
import waves.site.Json;

class MainTest {
  private final StringWriter out = new StringWriter();
  private final StringWriter err = new StringWriter();

  @Test
  void optionsThatCannotBothBeObeyedAreRefused(@TempDir Path folder) {
    String[] line = {
      "generate", "--out=" + folder.resolve("site"), "--with=TIGHT_RACKS", "--without=TIGHT_RACKS"
    };
    var err = new StringWriter();
    assertThat(Main.commandLine(line).setErr(new PrintWriter(err)).execute(line))
        .isEqualTo(Exit.BAD_INPUT);
    assertThat(err.toString()).contains("both --with and --without");
  }

  @ParameterizedTest
  @CsvSource({
    "qemu:/run?strat=/bin/true, should be qemu:FOLDER",
    "qemu:/run?start=/no/such/program, cannot be run",
    "libvirt:/run/socket, should be libvirt:SOCKET"
  })
  void anAgentsCheckTriesItsHypervisorsUri(String uri, String why) {
    assertThat(
            waves(
                "agent",
                "--check",
                "--host=a",
                "--cluster=none",
                "--listen=127.0.0.1:1",
                "--hypervisor=" + uri))
        .isEqualTo(Exit.BAD_INPUT);
    assertThat(err.toString()).contains(why);
  }

  @Test
  void everyCommandHasHelp() {
    for (String command : Main.COMMANDS) {
      assertThat(waves(command, "--help")).isZero();
      assertThat(out.toString()).contains("Usage: waves " + command);
    }
  }

  @Test
  void misuseAndBadInputEndWithStatusTwoAndNoStackTrace() {
    assertThat(waves()).isEqualTo(2);
    assertThat(waves("plna")).isEqualTo(2);
    assertThat(waves("plan", "nowhere")).isEqualTo(2);
    assertThat(err.toString())
        .contains("Did you mean: waves plan", "nowhere: not a site")
        .doesNotContain("Exception");
    assertThat(out.toString()).isEmpty();
  }

  @Test
  void everyCommandThatPrintsAResultTakesJson() {
    assertThat(leaves(Main.commandLine()).filter(command -> command.findOption("--json") == null))
        .map(CommandSpec::qualifiedName)
        .containsExactlyInAnyOrder(
            "waves scheduler",
            "waves agent",
            "waves lab-scheduler",
            "waves lab-agent",
            "waves completion",
            "waves lab note",
            "waves lab keep");
  }

  @Test
  void aGeneratedSiteAndItsSimulationPrintNothingButJson(@TempDir Path folder) throws IOException {
    String site = folder.resolve("site").toString();
    JsonNode made = json("generate", "--out", site, "--vms", "20", "--plain", "--json");
    assertThat(made.get("site").asText()).isEqualTo(site);
    assertThat(made.get("vms").asInt()).isEqualTo(20);

    JsonNode summary = json("simulate", site, "--out", folder + "/night", "--json");
    assertThat(summary).isEqualTo(Json.read(folder.resolve("night/summary.json"), JsonNode.class));
    assertThat(summary.get("moved").asInt()).isEqualTo(20);
  }

  @Test
  void aCommandWhoseOutputIsLostFails(@TempDir Path folder) {
    String site = folder.resolve("site").toString();
    for (List<String> args :
        List.of(
            List.of("generate", "--out", site, "--vms", "20", "--plain"),
            List.of("plan", site),
            List.of("plan", site, "--json"),
            List.of("simulate", site, "--out", folder + "/night"),
            List.of("report", folder + "/night", "--json"),
            List.of("completion"),
            List.of("--help"))) {
      var full =
          new OutputStream() {
            @Override
            public void write(int b) throws IOException {
              throw new IOException("No space left on device");
            }
          };
      var stdout = new PrintStream(full, false, UTF_8);
      assertThat(Main.run(stdout, args.toArray(String[]::new))).as("%s", args).isEqualTo(1);
    }
    assertThat(waves("audit", folder + "/night")).isZero();
  }

  @Test
  void certsRenewsEveryUserThatItsFolderHolds(@TempDir Path folder) throws Exception {
    String[] line = {"certs", "--cluster=" + folder.resolve("c.json"), "--schedulers=127.0.0.1"};
    assertThat(waves(line)).isZero();
    Path credentials = folder.resolve("credentials");
    Instant soon = Instant.now().plus(Duration.ofDays(90));
    List<Identity> users = List.of(Identity.operator("admin"), Identity.viewer("büro 2"));
    for (Identity user : users) {
      OldCertificates.issue(credentials, user, soon);
    }
    Files.write(credentials.resolve("operator/admin.p12"), new byte[] {-1, 0});

    assertThat(waves(line)).isZero();

    for (Identity user : users) {
      assertThat(Credentials.load(credentials, user).certificate().getNotAfter()).isAfter(soon);
    }
  }

  @Test
  void certsTakesTheClusterFileFromTheEnvironment(@TempDir Path folder) throws Exception {
    Path file = new LocalCluster(folder, 1).path;
    String java = ProcessHandle.current().info().command().orElseThrow();
    var certs =
        new ProcessBuilder(
                java,
                "-cp",
                System.getProperty("java.class.path"),
                Main.class.getName(),
                "certs",
                "viewer:nina")
            .redirectErrorStream(true);
    certs.environment().remove("WAVES_CLUSTER");
    assertThat(certs.start().inputReader(UTF_8).readAllAsString())
        .contains("Missing required option");

    certs.environment().put("WAVES_CLUSTER", file.toString());
    assertThat(certs.start().inputReader(UTF_8).readAllAsString()).contains("New certificates in");
  }

  private static Stream<CommandSpec> leaves(CommandLine command) {
    return command.getSubcommands().isEmpty()
        ? Stream.of(command.getCommandSpec())
        : command.getSubcommands().values().stream().flatMap(MainTest::leaves);
  }

  private JsonNode json(String... args) throws IOException {
    out.getBuffer().setLength(0);
    assertThat(waves(args)).isZero();
    return Json.MAPPER
        .reader(DeserializationFeature.FAIL_ON_TRAILING_TOKENS)
        .readTree(out.toString());
  }

  private int waves(String... args) {
    return Main.commandLine(args)
        .setOut(new PrintWriter(out))
        .setErr(new PrintWriter(err))
        .execute(args);
  }
}
