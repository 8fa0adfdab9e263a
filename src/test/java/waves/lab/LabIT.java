package waves.lab;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import waves.audit.evidence.Event;
import waves.audit.evidence.EvidenceFiles;
import waves.lab.cluster.Nodes;
import waves.lab.cluster.RunFolder;
import waves.lab.cluster.RunningProcesses;
import waves.site.Json;
import waves.world.Defects;

/** The lab's commands, each as a process of its own. */
@Timeout(300)
class LabIT {
  private static final int VMS = 12;

  @TempDir Path scratch;
  private final List<Process> started = new ArrayList<>();

  @BeforeEach
  void writeSite() throws IOException {
    Files.createDirectories(site().resolve("lab"));
    Files.writeString(
        site().resolve("site.yaml"),
        """
        links:
          - {name: only, between: [old, new], gbps: 10}
        migration_share: 0.7
        rack_uplink_gbps: 100
        stream_gbps: 4
        max_downtime_ms: 1000
        max_throttle_pct: 99
        max_split_s: 600
        vcpus_per_core: 4
        evacuate: {from: old, to: new, within: 4m}
        """);
    Files.writeString(
        site().resolve("hosts.csv"),
        """
        host,hall,rack,memory_gib,cores,migration_gbps
        a,old,r,64,16,25
        b,new,r,64,16,25
        """);
    List<String> vms =
        new ArrayList<>(List.of("vm,host,memory_gib,vcpus,affinity_group,dirty_mb_s"));
    for (int i = 0; i < VMS; i++) {
      vms.add("vm-%d,a,0.75,1,%s,20".formatted(i, i < 3 ? "three" : ""));
    }
    Files.write(site().resolve("vms.csv"), vms);
  }

  @AfterEach
  void stopWhatAFailureLeft() throws IOException {
    started.forEach(Process::destroyForcibly);
    if (Files.exists(out())) {
      RunningProcesses.end(survivors(), Duration.ZERO);
    }
  }

  @Test
  void keepsEveryPromiseWhenTheLeaderAndADestinationsHypervisorDieInASwitchover() throws Exception {
    Files.writeString(
        site().resolve("lab/faults.csv"),
        """
        at_s,action,target,for_s,step
        0,kill-hypervisor,busy-destination,1,resume
        6,kill,leader,2,received
        """);
    succeed("lab", "run", site(), "--out", out());

    assertThat(summary().get("moved").asInt()).isEqualTo(VMS);
    assertThat(events(Event.Crashed.class)).hasSize(1);
    assertThat(events(Event.FaultBegan.class)).hasSize(2);
    assertThat(survivors()).isEmpty();
  }

  @Test
  void keepsEveryPromiseUnderDrawnFaultsAndRestlessClients() throws Exception {
    String said =
        succeed("lab", "run", site(), "--out", out(), "--seed", 1, "--fault-every", 3, "--json");

    assertThat(said).contains(Files.readString(out().resolve("summary.json")));
    assertThat(summary().get("moved").asInt()).isEqualTo(VMS);
    assertThat(events(Event.FaultBegan.class)).hasSizeGreaterThan(1);
    assertThat(events(Event.Request.class)).anyMatch(sent -> sent.action() == Event.Action.CANCEL);
  }

  @Test
  void movesShutOffVmsWhileTheirOwnersStartAndStopThem() throws Exception {
    Files.write(
        site().resolve("vms.csv"),
        List.of(
            "vm,host,memory_gib,vcpus,affinity_group,disk_gib,state",
            "mate,a,0.5,1,pair,,",
            "off,a,0.5,1,pair,0.5,shut-off",
            "saved,a,0.5,1,,,saved",
            "started,a,0.5,1,,4,shut-off",
            "stopped,a,8,1,,,"));
    Files.write(
        site().resolve("lab/churn.csv"),
        List.of("at_s,action,vm", "1,start,started", "1,stop,stopped"));
    succeed("lab", "run", site(), "--out", out());

    assertThat(summary().get("moved").asInt()).isEqualTo(5);
    assertThat(events(Event.Running.class))
        .filteredOn(run -> run.host().equals("b") && run.paused())
        .extracting(Event.Running::vm)
        .containsExactlyInAnyOrder("off", "saved", "stopped");
  }

  @Test
  void movesDisksThatWerePartlySeededAhead() throws Exception {
    Files.write(
        site().resolve("vms.csv"),
        List.of(
            "vm,host,memory_gib,vcpus,disk_gib,disk_write_mb_s",
            "one,a,0.75,1,2,5",
            "two,a,0.75,1,2,5"));
    succeed("lab", "run", site(), "--out", out(), "--prepare", "3s");

    assertThat(summary().get("moved").asInt()).isEqualTo(2);
    assertThat(events(Event.Image.class))
        .filteredOn(image -> image.state() == Event.ImageState.FLUSHED)
        .extracting(Event.Image::vm)
        .containsOnly("one", "two");
  }

  @Test
  void sendsReferencesToDisksThatAHostOfTheStoresHallHasIndexed() throws Exception {
    Files.writeString(
        site().resolve("site.yaml"),
        "compression: true\nstores: [{name: far, hall: new, read_mb_s: 4000}]\n",
        StandardOpenOption.APPEND);
    Files.writeString(
        site().resolve("vms.csv"), "vm,host,memory_gib,vcpus,disk_gib,store\none,a,2,1,2,far\n");
    Files.writeString(
        site().resolve("lab/memory.csv"), "vm,packed,core_mb_s,on_disk\none,0.5,500,0.6\n");
    succeed("lab", "up", site(), "--out", out());

    assertThat(steer("prepare", site(), "--watch")).contains("1 of 1 VMs indexed");
    assertThat(steer("why", "one")).contains("of its memory can cross as references");
    steer("evacuate", site(), "--watch");
    succeed("lab", "down", out());

    assertThat(succeed("audit", out()))
        .startsWith("Moved 1 of 1 VM")
        .contains("of memory crossed as references");
  }

  @Test
  void leavesNoProcessWhenTheLauncherIsKilled() throws Exception {
    Process launcher = start("lab", "run", site(), "--out", out());
    await().atMost(Duration.ofMinutes(2)).until(() -> Files.exists(out().resolve("cluster.json")));
    assertThat(survivors()).hasSize(7);

    launcher.destroyForcibly();
    await().atMost(Duration.ofSeconds(30)).until(() -> survivors().isEmpty());
  }

  private void assertThatEveryProcessIsListedAndTheFolderIsTaken() throws Exception {
    Path clusterFile = out().resolve("cluster.json");
    JsonNode listed = Json.MAPPER.readTree(clusterFile.toFile()).get("processes");
    assertThat(listed.findValuesAsText("role"))
        .containsExactlyInAnyOrder(
            "scheduler", "scheduler", "scheduler", "agent", "agent", "hypervisor", "link");
    assertThat(survivors().stream().map(process -> Long.toString(process.pid())))
        .containsAll(listed.findValuesAsText("pid"));
    succeed("status", "--cluster", clusterFile);
    assertThat(start("lab", "up", site(), "--out", out()).waitFor()).isEqualTo(2);
  }

  @Test
  void aHallThatChangesWhileItIsSteeredAndBrokenByHandIsEmptiedAndAudited() throws Exception {
    assertThat(succeed("lab", "up", site(), "--out", out(), "--json"))
        .contains("\"cluster\" : \"" + out().resolve("cluster.json"));
    assertThatEveryProcessIsListedAndTheFolderIsTaken();
    succeed("lab", "hall", "power-off", out(), "b");
    steer("evacuate", site(), "--accept-unknown");
    steer("budget", "only", 4);
    succeed("lab", "hall", "create", out(), "late", "a", "--memory-gib", 0.5, "--vcpus", 3);
    succeed("lab", "hall", "shutdown", out(), "vm-2");
    assertThat(succeed("lab", "hall", "delete", out(), "vm-11", "--json"))
        .contains("\"name\" : \"vm-11\"");
    succeed("lab", "hall", "power-on", out(), "b");
    for (JsonNode process :
        Json.MAPPER.readTree(out().resolve("cluster.json").toFile()).get("processes")) {
      if (process.get("name").asText().equals("scheduler-0")) {
        ProcessHandle.of(process.get("pid").asLong()).orElseThrow().destroyForcibly();
      }
    }
    await().atMost(Duration.ofMinutes(1)).until(() -> steer("why", "vm-0").contains("--gone vm-2"));
    steer("resolve", "--gone", "vm-2");
    await().atMost(Duration.ofMinutes(2)).until(() -> steer("racks").contains("safe to power off"));
    assertThat(steer("status", "late")).contains("on b in new: moved", "3 vCPUs");
    assertThat(steer("status")).startsWith("Done: 11 of 11 VMs moved");
    assertThat(steer("status", "--list", "gone")).contains("vm-2 ", "vm-11 ");
    assertThat(succeed("lab", "down", out(), "--json")).containsPattern("\"stopped\" : [1-9]");
    assertThat(survivors()).isEmpty();

    assertThat(succeed("audit", out())).startsWith("Moved 11 of 11 VMs");
    assertThat(events(Event.Request.class)).extracting(Event.Request::value).contains(4e9 / 8);
    assertThat(events(Event.FaultBegan.class))
        .extracting(Event.FaultBegan::action)
        .containsExactlyInAnyOrder("power off", "kill");
  }

  @Test
  void aSurveyNamesAGuestThatCannotMove() throws Exception {
    Files.writeString(site().resolve("lab/defects.csv"), "defect,target\nunmigratable,vm-5\n");
    succeed("lab", "up", site(), "--out", out());
    Process survey =
        start("survey", site(), "--for", "2s", "--cluster", out().resolve("cluster.json"));
    String reason = "it cannot move live: " + Defects.Kind.UNMIGRATABLE.words;
    assertThat(new String(survey.getInputStream().readAllBytes(), UTF_8))
        .contains("vm-5: " + reason);
    assertThat(survey.waitFor()).isEqualTo(3);
    assertThat(steer("status")).contains("To move cold (1): vm-5");
    assertThat(steer("status", "--cold")).startsWith("vm-5 on a: " + reason);
  }

  private String steer(Object... arguments) throws IOException, InterruptedException {
    return succeed(
        Stream.concat(Stream.of(arguments), Stream.of("--cluster", out().resolve("cluster.json")))
            .toArray());
  }

  private String succeed(Object... arguments) throws IOException, InterruptedException {
    Process process = start(arguments);
    String said = new String(process.getInputStream().readAllBytes(), UTF_8);
    assertThat(process.waitFor()).as(said).isZero();
    return said;
  }

  private Process start(Object... arguments) throws IOException {
    List<String> command = Nodes.java("-Dwaves.test", List.of(), Nodes.MAIN);
    Stream.of(arguments).map(Object::toString).forEach(command::add);
    started.add(new ProcessBuilder(command).redirectErrorStream(true).start());
    return started.getLast();
  }

  private <E extends Event> List<E> events(Class<E> type) throws IOException {
    return EvidenceFiles.read(out()).stream()
        .flatMap(List::stream)
        .filter(type::isInstance)
        .map(type::cast)
        .toList();
  }

  private JsonNode summary() throws IOException {
    return Json.MAPPER.readTree(out().resolve("summary.json").toFile());
  }

  private List<ProcessHandle> survivors() throws IOException {
    return RunningProcesses.of(new RunFolder(out()));
  }

  private Path site() {
    return scratch.resolve("site");
  }

  private Path out() {
    return scratch.resolve("out");
  }
}
