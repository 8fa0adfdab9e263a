package waves;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.DisabledIfSystemProperty;
import org.junit.jupiter.api.io.TempDir;
import waves.site.Json;

@DisabledIfSystemProperty(named = "archive.skipped", matches = "true")
class ArchiveIT {
  private static final Pattern LOCAL_LINK = Pattern.compile("]\\(([^):#]+)[#)]");

  @TempDir Path temp;

  @Test
  void runsOutsideTheCheckoutThroughALink() throws Exception {
    // Its cache is still in the making when the test's own folder is deleted.
    Path kept = Files.createTempDirectory(Path.of("target").toAbsolutePath(), "archive");
    Path home = Files.createDirectory(kept.resolve("with space"));
    run(
        "tar",
        "xzf",
        Path.of("target/waves.tar.gz").toAbsolutePath().toString(),
        "-C",
        home.toString());
    String waves =
        Files.createSymbolicLink(temp.resolve("link"), home.resolve("waves/bin/waves")).toString();

    String site = home.resolve("waves/examples/demo").toString();
    String plan = run("env", "WAVES_CACHE=" + kept, waves, "plan", "--json", site);
    assertThat(Json.MAPPER.readTree(plan).get("fits").asBoolean()).isTrue();
    assertThat(run(waves, "agent", "--help")).contains("--hypervisor");
    assertThat(run(waves, "completion")).contains("_picocli_waves_import_rvtools");
  }

  @Test
  void theUnitsKeepWhatSystemdWouldOtherwiseLose() throws Exception {
    run("tar", "xzf", Path.of("target/waves.tar.gz").toAbsolutePath().toString());
    Path home = temp.resolve("waves");

    assertThat(home.resolve("docs/install.md"))
        .content()
        .contains("HYPERVISOR=qemu:/run/waves/qemu?");
    assertThat(Files.readAllLines(home.resolve("systemd/waves-agent.service")))
        .contains(
            "RuntimeDirectory=waves/qemu",
            "RuntimeDirectoryPreserve=yes",
            "KillMode=process",
            "RuntimeDirectoryMode=2770",
            "UMask=0007",
            "CPUSchedulingPolicy=rr")
        .noneMatch(line -> line.startsWith("NoNewPrivileges") || line.startsWith("ProtectHome"));
    assertThat(Files.readAllLines(home.resolve("systemd/waves-scheduler.service")))
        .contains("RuntimeDirectoryPreserve=yes", "KillMode=mixed");
  }

  @Test
  void holdsEveryFileThatItsPagesLinkTo() throws Exception {
    run("tar", "xzf", Path.of("target/waves.tar.gz").toAbsolutePath().toString());
    List<Path> pages;
    try (Stream<Path> files = Files.walk(temp.resolve("waves"))) {
      pages = files.filter(file -> file.toString().endsWith(".md")).toList();
    }

    List<Path> linked = new ArrayList<>();
    for (Path page : pages) {
      LOCAL_LINK
          .matcher(Files.readString(page))
          .results()
          .forEach(link -> linked.add(page.resolveSibling(link.group(1))));
    }
    assertThat(linked).isNotEmpty().allSatisfy(file -> assertThat(file).exists());
  }

  @Test
  void aServersFirstStartMakesTheCacheThatItsNextStartUses() throws Exception {
    run("tar", "xzf", Path.of("target/waves.tar.gz").toAbsolutePath().toString());
    String waves = temp.resolve("waves/bin/waves").toString();
    // This mode refuses to start without a cache that fits.
    String[] cached = {"env", "WAVES_JAVA_OPTS=-XX:AOTMode=on -Xlog:aot", waves, "agent", "--help"};

    run("sh", "-c", "\"$0\" agent --host=no-other-options || true", waves);

    await().atMost(Duration.ofMinutes(3)).until(this::hasAgentCache);
    assertThat(run(cached)).contains("Opened AOT cache", "--hypervisor");
  }

  private boolean hasAgentCache() {
    File[] builds = temp.resolve("cache").toFile().listFiles();
    return builds != null
        && Stream.of(builds)
            .anyMatch(build ->
                new File(build, "agent/classes").exists()
                    && !new File(build, "agent/training").exists());
  }

  private String run(String... command) throws IOException, InterruptedException {
    var builder = new ProcessBuilder(command).directory(temp.toFile()).redirectErrorStream(true);
    builder.environment().put("JAVA_HOME", System.getProperty("java.home"));
    builder.environment().put("WAVES_CACHE", temp.resolve("cache").toString());
    Process process = builder.start();
    String output = new String(process.getInputStream().readAllBytes(), UTF_8);
    assertThat(process.waitFor()).as(output).isZero();
    return output;
  }
}
