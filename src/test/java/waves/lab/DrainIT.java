package waves.lab;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse.BodyHandlers;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import waves.lab.cluster.Nodes;
import waves.lab.cluster.RunFolder;
import waves.lab.cluster.RunningProcesses;
import waves.lab.link.LinkNews;
import waves.lab.link.LinkSetup;
import waves.net.ClusterFile;
import waves.net.Credentials;
import waves.net.Identity;
import waves.scheduler.api.ApiClient;
import waves.scheduler.api.DrainStatus;
import waves.scheduler.api.DrainStatus.Stage;
import waves.scheduler.api.Verdict;
import waves.scheduler.api.VmStatus;
import waves.site.Json;
import waves.site.SiteReader;

/** Drains of hosts on a lab, during a night and through the death of the leader. */
@Timeout(600)
class DrainIT {
  private static final int VMS = 12;
  private static final Duration PATIENCE = Duration.ofMinutes(3);

  @TempDir Path scratch;
  private final List<Process> started = new ArrayList<>();
  private ApiClient client;

  @BeforeEach
  void startLab() throws Exception {
    Path site = scratch.resolve("site");
    Files.createDirectories(site.resolve("lab"));
    Files.writeString(
        site.resolve("site.yaml"),
        """
        links:
          - {name: only, between: [old, new], gbps: 10}
        migration_share: 0.7
        rack_uplink_gbps: 100
        stream_gbps: 4
        max_downtime_ms: 2000
        max_throttle_pct: 99
        max_split_s: 600
        vcpus_per_core: 4
        evacuate: {from: old, to: new, within: 1h}
        """);
    Files.writeString(
        site.resolve("hosts.csv"),
        """
        host,hall,rack,memory_gib,cores,migration_gbps
        a,old,r0,64,16,25
        sick,new,r1,64,16,25
        b1,new,r2,64,16,25
        b2,new,r2,64,16,25
        """);
    List<String> vms = new ArrayList<>(List.of("vm,host,memory_gib,vcpus,affinity_group"));
    List<String> hosts = List.of("a", "a", "sick", "b1", "b2", "a");
    for (int i = 0; i < VMS; i++) {
      vms.add("vm-%d,%s,0.25,1,%s".formatted(i, hosts.get(i % 6), i < 4 ? "pair" + i / 2 : ""));
    }
    Files.write(site.resolve("vms.csv"), vms);
    finish(start("lab", "up", site, "--out", out()), 0);
    ClusterFile cluster = ClusterFile.read(out().resolve("cluster.json"));
    client =
        new ApiClient(
            cluster, Credentials.load(cluster.credentials(), Identity.operator("lab")), PATIENCE);
  }

  @AfterEach
  void stopLab() throws IOException {
    started.forEach(Process::destroyForcibly);
    RunningProcesses.end(RunningProcesses.of(new RunFolder(out())), Duration.ZERO);
    client.close();
  }

  @Test
  void drainsOutliveTheLeaderAndTheirCommandAndLaterNightsNeedNoWiping() throws Exception {
    Object[] rolling = {"drain", "--rack", "r2", "--at-once", 1, "--when-empty", patchProgram()};
    // With no budget the night stays under way, while moves within a hall go on.
    steer("evacuate", out().resolve("site"), "--start", "+1h");
    steer("budget", "only", 0);
    steer("schedule", "--start", "now");
    steer("drain", "--host", "sick", "--priority", 10);
    Process first = command(rolling);
    killLeader();
    await().atMost(PATIENCE).until(() -> client.drain("sick").state() == DrainStatus.State.DONE);
    await().atMost(PATIENCE).until(() -> calls().equals(List.of("begin b1")));
    assertThat(client.drain("r2").hostsAt(Stage.WAITING)).containsExactly("b2");
    assertThat(finish(command(rolling), 2)).contains("Another command");

    first.destroyForcibly().waitFor();
    Process second = command(rolling);
    steer("budget", "only", "--reset");
    awaitNight();
    assertThat(client.vms()).extracting(VmStatus::host).containsOnly("b2");
    Files.writeString(scratch.resolve("patched-b1"), "");
    assertThat(finish(second, 1)).contains("the program failed on b2");
    assertThat(client.drain("r2").state()).isEqualTo(DrainStatus.State.PAUSED);
    assertThat(steer("status")).contains("1 drain paused", "r2: paused");
    assertThat(client.vms()).extracting(VmStatus::host).containsOnly("b1");

    Files.writeString(scratch.resolve("patched-b2"), "");
    steer(rolling);
    assertThat(calls())
        .containsExactly(
            "begin b1", "end b1", "begin b1", "end b1", "begin b2", "begin b2", "end b2");
    assertThat(steer("drains"))
        .contains("evacuation: done; 6 moved", "sick: done; 2 moved", "r2: ended");
    assertThat(client.reportOfDrain("r2").vms()).hasSize(VMS);

    steer("drain", "--end", "sick");
    steer("return");
    awaitNight();
    assertThat(client.vms()).filteredOn(vm -> vm.host().equals("a")).hasSize(6);
    steer("evacuate", out().resolve("site"));
    awaitNight();
    assertThat(client.vms()).extracting(VmStatus::hall).containsOnly("new");
    finish(start("lab", "down", out()), 0);
    finish(start("audit", out()), 0);
  }

  @Test
  void routineWorkIsPreviewedScheduledAndLeavesEachVmWhereItWasAskedToBe() throws Exception {
    client.survey(SiteReader.read(out().resolve("site")));
    await().atMost(PATIENCE).until(() -> client.status().hosts().connected() == 4);
    assertThat(steer("move", "vm-9", "--to", "b2", "--watch"))
        .contains("move-vm-9: ended; 1 moved");
    assertThat(finish(command("move", "vm-9", "--to", "nowhere"), 2))
        .contains("no host, rack or hall named");
    List<String> before = client.vms().stream().map(VmStatus::host).toList();
    assertThat(client.vm("vm-9").host()).isEqualTo("b2");

    assertThat(steer("drain", "--rack", "r2", "--at-once", 1, "--put-back", "--dry-run"))
        .contains("TURN", "8 moves of 2 GiB", "2 turns");
    assertThat(finish(command("drain", "--hall", "new", "--dry-run"), 2))
        .contains("would be refused");
    assertThat(steer("rebalance", "--dry-run")).contains("Hall \"new\"", "Nothing would move");
    assertThat(steer("rebalance", "--watch")).contains("nothing moves");

    Object[] patch = {
      "drain",
      "--rack",
      "r2",
      "--at-once",
      1,
      "--put-back",
      "--when-empty",
      "/bin/true",
      "--start",
      "+8s"
    };
    Process patching = command(patch);
    await().atMost(PATIENCE).until(() -> client.drains().size() == 2);
    assertThat(client.drain("r2").state()).isEqualTo(DrainStatus.State.SCHEDULED);
    assertThat(finish(patching, 0)).contains("r2: ended; 8 moved");
    DrainStatus patched = client.drain("r2");
    assertThat(patched.firstMoveEpochMs()).isGreaterThan(patched.askedEpochMs() + 5_000);
    assertThat(client.vms()).map(VmStatus::host).isEqualTo(before);
    assertThat(steer("history")).contains("move --to b2 vm-9", "--put-back", "rebalance");
  }

  @Test
  void aProgramThatFailsOnAHostThatWasSkippedDoesNotHoldUpTheRest() throws Exception {
    steer("evacuate", out().resolve("site"), "--start", "+1h");
    Process rolling =
        command("drain", "--host", "b2,b1", "--at-once", 1, "--when-empty", patchProgram());
    await().atMost(PATIENCE).until(() -> calls().equals(List.of("begin b2")));
    steer("drain", "--skip", "b2");

    Files.writeString(scratch.resolve("patched-b1"), "");

    assertThat(rolling.waitFor(PATIENCE)).as("the command ends").isTrue();
    finish(rolling, 1);
    assertThat(calls()).containsExactly("begin b2", "begin b1", "end b1");
  }

  @Test
  void aResumeAfterAFailedProgramLetsTheCommandThatStillRunsGoOn() throws Exception {
    steer("evacuate", out().resolve("site"), "--start", "+1h");
    Process both =
        command("drain", "--host", "b2,b1", "--name", "patch", "--when-empty", patchProgram("b1"));
    await()
        .atMost(PATIENCE)
        .until(
            () -> calls().size() == 2 && client.drain("patch").state() == DrainStatus.State.PAUSED);
    Files.writeString(scratch.resolve("patched-b2"), "");

    steer("drain", "--resume", "patch");
    Files.writeString(scratch.resolve("patched-b1"), "");

    assertThat(both.waitFor(PATIENCE)).as("the command ends").isTrue();
    finish(both, 0);
    assertThat(calls())
        .containsExactlyInAnyOrder("begin b1", "begin b2", "begin b2", "end b1", "end b2");
  }

  @Test
  void theCommandThatRunsTheProgramWaitsThroughAPauseOfAllMoves() throws Exception {
    steer("evacuate", out().resolve("site"), "--start", "+1h");
    Files.writeString(scratch.resolve("patched-b2"), "");
    Process rolling =
        command("drain", "--rack", "r2", "--at-once", 1, "--when-empty", patchProgram());
    await().atMost(PATIENCE).until(() -> calls().equals(List.of("begin b1")));

    steer("pause");
    Files.writeString(scratch.resolve("patched-b1"), "");
    await().atMost(PATIENCE).until(() -> client.drain("r2").hostsAt(Stage.BACK).contains("b1"));
    assertThat(rolling.waitFor(Duration.ofSeconds(3))).isFalse();
    steer("resume");

    finish(rolling, 0);
    assertThat(calls()).containsExactly("begin b1", "end b1", "begin b2", "end b2");
  }

  @Test
  void aLinkOfTheLabTakesNewsOnlyFromThoseWhoHoldItsKey() throws Exception {
    String setups;
    try (Stream<Path> files = Files.list(out().resolve("setup"))) {
      setups =
          Files.readString(
              files
                  .filter(file -> file.getFileName().toString().startsWith("link"))
                  .findFirst()
                  .orElseThrow());
    }
    LinkSetup link = Json.MAPPER.readValue(setups, LinkSetup.class);

    assertThat(postNews(link, "/news")).isEqualTo(404);
    assertThat(postNews(link, LinkNews.path(Path.of(link.credentials())))).isEqualTo(204);
  }

  private static int postNews(LinkSetup link, String path) throws Exception {
    try (var http = HttpClient.newHttpClient()) {
      var request =
          HttpRequest.newBuilder(URI.create("http://" + link.http() + path))
              .POST(
                  BodyPublishers.ofByteArray(
                      Json.MAPPER.writeValueAsBytes(new LinkNews(null, Map.of(), null))));
      return http.send(request.build(), BodyHandlers.discarding()).statusCode();
    }
  }

  private Path patchProgram() throws IOException {
    return patchProgram("$1");
  }

  /** On the slow host it waits for b1's patch. It fails where the test has put none. */
  private Path patchProgram(String slow) throws IOException {
    Path program =
        Files.writeString(
            scratch.resolve("patch"),
            """
            #!/bin/sh
            cd "$(dirname "$0")"
            echo "begin $1" >>calls
            while [ "$1" = "%s" ] && [ ! -e patched-b1 ] && [ -e "$0" ]; do sleep 0.1; done
            [ -e "patched-$1" ] && echo "end $1" >>calls
            """
                .formatted(slow));
    Files.createFile(scratch.resolve("calls"));
    return Files.setPosixFilePermissions(program, PosixFilePermissions.fromString("rwx------"));
  }

  private List<String> calls() throws IOException {
    return Files.readAllLines(scratch.resolve("calls"));
  }

  private void awaitNight() {
    await()
        .atMost(PATIENCE)
        .until(() -> client.status().verdict().outcome() == Verdict.Outcome.DONE);
  }

  private void killLeader() throws IOException {
    await().atMost(PATIENCE).until(() -> client.drains().size() == 3);
    String leader = client.status().leader();
    for (JsonNode process :
        Json.read(out().resolve("cluster.json"), JsonNode.class).get("processes")) {
      if (process.get("name").asText().equals(leader)) {
        ProcessHandle.of(process.get("pid").asLong()).orElseThrow().destroyForcibly();
        return;
      }
    }
    throw new AssertionError("the lab has no process " + leader);
  }

  private String steer(Object... words) throws IOException, InterruptedException {
    return finish(command(words), 0);
  }

  private Process command(Object... words) throws IOException {
    return start(
        Stream.concat(Stream.of(words), Stream.of("--cluster", out().resolve("cluster.json")))
            .toArray());
  }

  private static String finish(Process process, int status)
      throws IOException, InterruptedException {
    String said = new String(process.getInputStream().readAllBytes(), UTF_8);
    assertThat(process.waitFor()).as(said).isEqualTo(status);
    return said;
  }

  private Process start(Object... words) throws IOException {
    List<String> command = Nodes.java("-Duser.home=" + scratch, List.of(), Nodes.MAIN);
    Stream.of(words).map(Object::toString).forEach(command::add);
    started.add(new ProcessBuilder(command).redirectErrorStream(true).start());
    return started.getLast();
  }

  private Path out() {
    return scratch.resolve("out");
  }
}
