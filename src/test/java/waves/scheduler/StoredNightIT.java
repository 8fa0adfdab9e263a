package waves.scheduler;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.DeserializationFeature;
import com.google.common.collect.Maps;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import waves.control.ledger.inventory.Inventories;
import waves.control.proto.AskDrain;
import waves.control.proto.Command;
import waves.control.proto.Cordon;
import waves.control.proto.Evacuate;
import waves.control.proto.Exclude;
import waves.control.proto.MoveVms;
import waves.control.proto.SetBudget;
import waves.net.Identity;
import waves.planner.dispatch.WaveDispatcher;
import waves.scheduler.api.Action;
import waves.scheduler.api.ApiClient;
import waves.scheduler.api.Cursor;
import waves.scheduler.api.DrainStatus;
import waves.scheduler.api.Night;
import waves.scheduler.api.Status;
import waves.scheduler.api.VmStatus;
import waves.scheduler.raft.Marks;
import waves.scheduler.scale.Crowd;
import waves.site.Host;
import waves.site.Json;
import waves.site.Site;
import waves.site.SiteReader;
import waves.site.Vm;
import waves.world.World;

/**
 * Opens data folders that earlier builds left when they were killed in mid-night, each beside what
 * that build last showed. {@code tools/upgrade-check --fixture} adds one. Never remake one.
 */
class StoredNightIT {
  @TempDir Path folder;

  static List<Path> storedNights() throws IOException {
    try (Stream<Path> builds = Files.list(Path.of("src/test/stored"))) {
      return builds.sorted().toList();
    }
  }

  @ParameterizedTest
  @MethodSource("storedNights")
  void opensWhole(Path stored) throws Exception {
    Night then = unpack(stored);
    Marks.leave("scheduler-0", folder.resolve("scheduler-0"), folder.resolve("scheduler-0-run"));

    try (var cluster = new LocalCluster(folder, "scheduler-", 1);
        ApiClient client =
            cluster
                .startAll(_ -> new StillDispatcher(60, Map.of()))
                .client(LocalCluster.OPERATOR)) {
      Night now = client.night();

      // A build words the entries after the snapshot in its own way.
      assertThat(now.actions())
          .usingRecursiveFieldByFieldElementComparatorIgnoringFields("detail")
          .isEqualTo(then.actions());
      assertThat(now.usage()).containsSequence(then.usage());
      assertThat(now.vms())
          .usingRecursiveFieldByFieldElementComparatorOnFields(
              "vm", "host", "home", "group", "dueIn", "attempts", "maxDowntimeS", "maxThrottle")
          .isEqualTo(then.vms());
      assertThat(states(now)).isEqualTo(states(then));
      assertThat(
              moved(then).size()
                  + then.status().drains().stream().mapToInt(DrainStatus::moved).sum())
          .isPositive();
      assertThat(moved(now))
          .usingRecursiveFieldByFieldElementComparatorOnFields(
              "startedEpochMs", "switchedEpochMs", "sentBytes", "throttleS", "pauseS")
          .isEqualTo(moved(then));
      assertThat(now.status())
          .usingRecursiveComparison()
          .comparingOnlyFields("state", "deadlineEpochMs", "stagingGroups", "hosts.cordoned")
          .isEqualTo(then.status());
      assertThat(budgets(now)).isEqualTo(budgets(then));
      assertThat(drains(now)).isEqualTo(drains(then));
      assertThat(now.hosts())
          .usingRecursiveFieldByFieldElementComparatorOnFields("host", "vms")
          .isEqualTo(then.hosts());
      assertThat(drained(now))
          .usingRecursiveFieldByFieldElementComparatorOnFields("vm", "host", "switchedEpochMs")
          .containsAll(drained(then));

      assertRepeatsGetTheirFirstAnswers(then, client);
    }
  }

  private static void assertRepeatsGetTheirFirstAnswers(Night then, ApiClient client)
      throws Exception {
    var demo = Inventories.encode(SiteReader.read(Path.of("examples/demo")));
    Map<String, Command.Builder> repeats =
        Map.of(
            "evacuate",
            Command.newBuilder()
                .setEvacuate(Evacuate.newBuilder().setAnyway(true).setInventory(demo)),
            "survey",
            Command.newBuilder().setSurvey(demo),
            "drain",
            Command.newBuilder()
                .setDrain(
                    AskDrain.newBuilder()
                        .setName("rolling")
                        .setAtOnce(1)
                        .addHosts("a-3")
                        .addHosts("a-1")));
    List<Action> repeated =
        Stream.concat(
                Stream.of(then.actions().getFirst()),
                then.actions().stream()
                    .skip(1)
                    .filter(action ->
                        action
                            .detail()
                            .matches(
                                "evacuate|drain --name rolling --at-once 1 --host a-3 --host a-1")))
            .toList();
    for (Action first : repeated) {
      Command.Builder repeat = requireNonNull(repeats.get(first.kind())).clone().setId(first.id());
      assertThat(client.command(repeat).epochMs()).as(first.detail()).isEqualTo(first.epochMs());
      assertThat(client.command(repeat.setSetPaused(false)).accepted()).isFalse();
    }
  }

  /**
   * The hosts are stand-ins whose agents have restarted, with each guest where the night had it.
   * The folder has no mark, so it is taken for a restored one.
   */
  @ParameterizedTest
  @CsvSource({"2427b3e, 3", "d6cb82d, 1", "f16facc3, 1"})
  void aNightOfAnEarlierReleaseIsFinished(String release, int shrink) throws Exception {
    Night then = unpack(Path.of("src/test/stored", release));
    Map<String, VmStatus> rows = Maps.uniqueIndex(then.vms(), VmStatus::vm);
    Site demo = World.asGuessed(SiteReader.read(Path.of("examples/demo"))).shrink(shrink).site();
    List<Vm> guests =
        demo.vms().stream().map(vm -> vm.on(requireNonNull(rows.get(vm.name())).host())).toList();

    try (var cluster = new LocalCluster(folder, "scheduler-", 1);
        ApiClient client = cluster.startAll(WaveDispatcher::new).client(LocalCluster.OPERATOR)) {
      for (Host host : demo.hosts()) {
        cluster.credentials(Identity.agent(host.name()));
      }
      try (var _ = Crowd.join(World.asGuessed(demo.withVms(guests)), cluster.file)) {
        List<Command.Builder> lifting =
            List.of(
                Command.newBuilder().setCordon(Cordon.newBuilder().setHost("b-1")),
                Command.newBuilder().setSetBudget(SetBudget.newBuilder().setLink("south")),
                Command.newBuilder().setExclude(Exclude.newBuilder().addVms("wiki")),
                Command.newBuilder().setMove(MoveVms.newBuilder().addVms("monitor")),
                Command.newBuilder().setSetPaused(false));
        for (Command.Builder command : lifting) {
          assertThat(client.command(command.setId(command.getBodyCase().name())).accepted())
              .isTrue();
        }
        await()
            .atMost(Duration.ofMinutes(5))
            .until(() -> client.status().racks().safe().size() == 2);
      }

      Night now = client.night();
      assertThat(now.status().state()).isEqualTo(Status.State.DONE);
      assertThat(now.status().deadlineEpochMs()).isEqualTo(then.status().deadlineEpochMs());
      assertThat(now.status().deadlineGiven()).isTrue();
      assertThat(moved(now))
          .hasSameSizeAs(guests)
          .usingRecursiveFieldByFieldElementComparatorOnFields("vm", "host", "switchedEpochMs")
          .containsAll(moved(then));

      Map<String, @Nullable String> believed = new HashMap<>();
      client
          .events(Cursor.parse("0"))
          .read(line -> {
            believed.put(String.valueOf(line.vm()), line.host());
            return true;
          });
      assertThat(now.vms()).allMatch(vm -> vm.host().equals(believed.get(vm.vm())));
    }
  }

  /** Returns what the build last showed. */
  private Night unpack(Path stored) throws IOException, InterruptedException {
    var untar = new ProcessBuilder("tar", "xzf", stored + "/data.tar.gz", "-C", folder.toString());
    assertThat(untar.start().waitFor()).isZero();
    return Json.MAPPER
        .readerFor(Night.class)
        .without(DeserializationFeature.FAIL_ON_UNKNOWN_PROPERTIES)
        .readValue(stored.resolve("night.json").toFile());
  }

  private static List<VmStatus> moved(Night night) {
    return night.vms().stream().filter(vm -> vm.state() == VmStatus.State.MOVED).toList();
  }

  /** Each leader decides afresh which of the waiting are blocked. */
  private static List<VmStatus.State> states(Night night) {
    return night.vms().stream()
        .map(vm -> vm.state() == VmStatus.State.BLOCKED ? VmStatus.State.WAITING : vm.state())
        .toList();
  }

  /** The VMs that drains have moved. */
  private static List<VmStatus> drained(Night night) {
    return night.drained().stream().filter(vm -> vm.state() == VmStatus.State.MOVED).toList();
  }

  /** Whether a host that is out is empty takes its agent's word, and no agent runs here. */
  private static List<String> drains(Night night) {
    return night.status().drains().stream()
        .flatMap(drain ->
            drain.hosts().stream()
                .map(host ->
                    "%s to %s by %s, own pause %s: %s is %s"
                        .formatted(
                            drain.name(),
                            drain.toHalls(),
                            drain.deadlineEpochMs(),
                            drain.hasOwnPause(),
                            host.host(),
                            host.stage().name().replace("EMPTYING", "EMPTY"))))
        .toList();
  }

  private static List<Double> budgets(Night night) {
    return night.status().links().stream().map(Status.LinkStatus::budgetBytesPerS).toList();
  }
}
