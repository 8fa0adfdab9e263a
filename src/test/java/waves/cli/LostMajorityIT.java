package waves.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static waves.cli.ReplicasIT.until;
import static waves.cli.ReplicasIT.waves;
import static waves.scheduler.LocalCluster.OPERATOR;
import static waves.scheduler.LocalCluster.VIEWER;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import waves.control.proto.GuestDefinition;
import waves.net.ClusterFile.Place;
import waves.scheduler.IdleAgent;
import waves.scheduler.LocalCluster;
import waves.scheduler.StillDispatcher;
import waves.scheduler.api.Action;
import waves.scheduler.api.ApiClient;
import waves.scheduler.api.VmStatus;
import waves.scheduler.raft.Backups;
import waves.site.Host;
import waves.site.Site;
import waves.site.SiteReader;

/**
 * The runbook's "When most schedulers are lost", step by step, and the warnings that precede it.
 */
class LostMajorityIT {
  private static final StillDispatcher STILL = new StillDispatcher(60, Map.of());

  @TempDir Path folder;
  private Site site;

  @BeforeEach
  void readSite() throws IOException {
    site = SiteReader.read(Path.of("examples/demo"));
  }

  private void lose(LocalCluster cluster, String id) throws IOException {
    cluster.stop(id);
    cluster.wipe(id);
    MoreFiles.deleteRecursively(folder.resolve(id + "-run"), RecursiveDeleteOption.ALLOW_INSECURE);
  }

  @Test
  void oneSurvivorBringsBackEveryCommandOnNewMachinesAndAgentsFollow() throws IOException {
    try (var old = new LocalCluster(folder, 3).startAll(_ -> STILL);
        ApiClient before = old.client(OPERATOR);
        var agent = new IdleAgent(old, "b-1", List.of())) {
      before.evacuate(site);
      assertThat(waves(old, "cordon b-3")).startsWith("exit 0");
      long index = before.replica(before.status().leader()).appliedIndex();
      until(() -> before.replica("s0").appliedIndex() >= index);
      lose(old, "s1");
      lose(old, "s2");
      until(() -> waves(old, "replicas").contains("When most schedulers are lost"));

      try (LocalCluster next = old.replacing("s1", "s1").replacing("s2", "s2");
          ApiClient after = next.client(OPERATOR)) {
        next.start("s1", _ -> STILL);
        next.start("s2", _ -> STILL);
        old.stop("s0");
        next.start("s0", _ -> STILL);

        assertThat(after.status().vms().due()).isEqualTo(14);
        assertThat(after.actions()).extracting(Action::detail).contains("cordon b-3");
        until(() -> next.file.scheduler("s2").agent().toString().equals(agent.members().get("s2")));
      }
    }
  }

  @Test
  void aBackupOfTheRunningClusterBringsItBackAfterEveryDiskIsLost() throws IOException {
    Path backup = folder.resolve("backup.zip");
    try (var cluster = new LocalCluster(folder, 3).startAll(_ -> STILL);
        ApiClient client = cluster.client(OPERATOR);
        ApiClient viewer = cluster.client(VIEWER)) {
      client.evacuate(site);
      assertThat(waves(cluster, "backup " + folder.resolve("earlier.zip"))).startsWith("exit 0");
      assertThat(waves(cluster, "cordon b-3")).startsWith("exit 0");
      defineOnAHostThatThenDies(cluster, client);
      String leader = client.status().leader();
      assertThat(waves(cluster, "backup " + backup)).startsWith("exit 0").contains(leader);
      assertThat(waves(cluster, "backup " + backup)).startsWith("exit 2").contains("exists");
      assertThatThrownBy(viewer::backup).isInstanceOf(ApiClient.Refused.class);
      assertThat(restore(backup, leader)).startsWith("exit 2").contains("move that folder away");
      for (String id : List.of("s0", "s1", "s2")) {
        lose(cluster, id);
      }

      byte[] bytes = Files.readAllBytes(backup);
      Path cut = Files.write(folder.resolve("cut.zip"), Arrays.copyOf(bytes, bytes.length - 40));
      bytes[200] ^= 1;
      Path flipped = Files.write(folder.resolve("flipped.zip"), bytes);
      assertThat(restore(cut, leader)).startsWith("exit 2").contains("damaged");
      assertThat(restore(flipped, leader)).startsWith("exit 2").contains("damaged");
      String text = Files.readString(backup, StandardCharsets.ISO_8859_1);
      Path misnamed = folder.resolve("misnamed.zip");
      int inIndex = text.lastIndexOf("/sm/");
      Files.writeString(
          misnamed,
          new StringBuilder(text).replace(inIndex, inIndex + 4, "/sn/"),
          StandardCharsets.ISO_8859_1);
      assertThat(restore(misnamed, leader)).startsWith("exit 2").contains("damaged");
      assertThat(restore(backup, leader)).startsWith("exit 0").contains("s0, s1, s2");
      cluster.startAll(_ -> STILL);

      until(() -> client.definitions("mail", _ -> {}).size() == 3);
      assertThat(client.status().vms().due()).isEqualTo(14);
      assertThat(client.status().hosts().cordoned()).containsExactly("b-3");
      until(() -> waves(cluster, "replicas").split("follower").length == 3);
      cluster.stop(leader);
      assertThat(client.status().hosts().cordoned()).containsExactly("b-3");
    }
  }

  /** That release made it in a paused evacuation of the demo hall. Never make it again. */
  @Test
  void soDoesABackupOfTheReleaseThatWroteFormat6() throws IOException {
    try (var cluster = new LocalCluster(folder, "scheduler-", 3);
        ApiClient client = cluster.client(OPERATOR)) {
      assertThat(restore(Path.of("src/test/backups/b41f9d86.zip"), "scheduler-0"))
          .startsWith("exit 0");
      cluster.startAll(_ -> STILL);

      assertThat(client.actions())
          .extracting(Action::kind)
          .containsExactly("evacuate", "cordon", "exclude", "set_paused");
      assertThat(client.status().hosts().cordoned()).containsExactly("b-3");
      assertThat(client.night().vms())
          .hasSize(14)
          .filteredOn(vm -> vm.state() == VmStatus.State.MOVED)
          .extracting(vm -> vm.vm() + " on " + vm.host())
          .containsExactlyInAnyOrder(
              "search-1 on b-2",
              "search-2 on b-1",
              "shop-cache on b-2",
              "shop-db on b-1",
              "shop-web-1 on b-2",
              "shop-web-2 on b-1");
    }
  }

  private static void defineOnAHostThatThenDies(LocalCluster cluster, ApiClient client)
      throws IOException {
    try (var agent = new IdleAgent(cluster, "a-1", List.of())) {
      until(() -> {
        agent.define(GuestDefinition.newBuilder().setVm("mail").setXml("<mail/>").build());
        return client.definitions("mail", _ -> {}).size() == 3;
      });
    }
  }

  @Test
  void aDeadHostsDefinitionsOutlastTheReplacementOfEverySchedulerInTurn() throws IOException {
    try (var cluster = new LocalCluster(folder, 3).startAll(_ -> STILL);
        ApiClient client = cluster.client(OPERATOR)) {
      client.evacuate(site);
      defineOnAHostThatThenDies(cluster, client);
      for (String id : List.of("s0", "s1", "s2")) {
        lose(cluster, id);
        cluster.start(id, _ -> STILL);
        until(() -> client.definitions("mail", _ -> {}).size() == 3);
      }
      assertThat(waves(cluster, "definition mail")).startsWith("exit 0").contains("<mail/>");

      cluster.stop("s0");
      try (var agent = new IdleAgent(cluster, "a-2", List.of())) {
        until(() -> {
          agent.define(GuestDefinition.newBuilder().setVm("missed").setXml("<x/>").build());
          return client.definitions("missed", _ -> {}).size() == 2;
        });
      }
      cluster.start("s0", _ -> STILL);
      until(() -> client.definitions("missed", _ -> {}).size() == 3);
    }
  }

  @Test
  void aBackupOnTheWrongMachineFormsNoEmptyClusterAndRestoresUnderItsOwnIds() throws IOException {
    Path backup = folder.resolve("backup.zip");
    try (var cluster = new LocalCluster(folder, 3).startAll(_ -> STILL);
        ApiClient client = cluster.client(OPERATOR)) {
      client.evacuate(site);
      assertThat(waves(cluster, "backup " + backup)).startsWith("exit 0");
      String maker = Backups.check(backup).scheduler();
      String wrong = maker.equals("s0") ? "s1" : "s0";
      for (String id : List.of("s0", "s1", "s2")) {
        lose(cluster, id);
      }

      assertThat(restore(backup, wrong)).startsWith("exit 0");
      cluster.startAll(_ -> STILL);
      assertThat(cluster.awaitFailure(wrong))
          .hasMessageContainingAll("new, empty cluster", "the log of the scheduler " + maker);
      assertThat(waves(cluster, "replicas"))
          .contains("waiting for " + wrong)
          .doesNotContain("leading");

      // A log that some member has is enough, so the stray one no longer stands in the way.
      List.of("s0", "s1", "s2").forEach(cluster::stop);
      cluster.wipe(maker);
      assertThat(restore(backup, maker)).startsWith("exit 0");
      cluster.startAll(_ -> STILL);
      assertThat(client.status().vms().due()).isEqualTo(14);
    }
  }

  @Test
  void statusSurveyAndRacksSayThatSchedulersStandInWhatIsBeingEmptied() throws IOException {
    Host host = site.hosts().getFirst();
    try (LocalCluster cluster =
        new LocalCluster(folder, 3)
            .placing(new Place(host.name(), "", ""), new Place("", host.hall(), "own"))
            .startAll(_ -> STILL)) {
      String warning = "2 schedulers of 3 in what is being emptied: \"s0\" on host \"a-1\"";
      assertThat(waves(cluster, "survey examples/demo --for 1s")).contains("WARNING  " + warning);
      assertThat(waves(cluster, "status"))
          .contains(warning, "\"s1\" in rack \"own\"", "waves backup");
      assertThat(waves(cluster, "racks").lines())
          .filteredOn(line -> line.contains("holds SCHEDULER \"s0\""))
          .singleElement()
          .asString()
          .startsWith(host.rack());

      assertThat(waves(cluster, "evacuate examples/demo --anyway --rack " + host.rack()))
          .startsWith("exit 0");
      assertThat(waves(cluster, "status")).doesNotContain("of 3 in what is being emptied");
    }
  }

  private String restore(Path backup, String id) {
    String[] line = {"restore", backup.toString(), "--data", folder.resolve(id).toString()};
    var text = new StringWriter();
    var out = new PrintWriter(text, true);
    return "exit " + Main.commandLine(line).setOut(out).setErr(out).execute(line) + "\n" + text;
  }
}
