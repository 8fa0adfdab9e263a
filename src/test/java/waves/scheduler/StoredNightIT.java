package waves.scheduler;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.DeserializationFeature;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import waves.control.proto.Command;
import waves.control.proto.Evacuate;
import waves.scheduler.api.Action;
import waves.scheduler.api.ApiClient;
import waves.scheduler.api.Night;
import waves.scheduler.api.Status;
import waves.scheduler.api.VmStatus;
import waves.site.Json;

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
    Night then =
        Json.MAPPER
            .readerFor(Night.class)
            .without(DeserializationFeature.FAIL_ON_UNKNOWN_PROPERTIES)
            .readValue(stored.resolve("night.json").toFile());
    var untar = new ProcessBuilder("tar", "xzf", stored + "/data.tar.gz", "-C", folder.toString());
    assertThat(untar.start().waitFor()).isZero();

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
      assertThat(moved(now))
          .isNotEmpty()
          .usingRecursiveFieldByFieldElementComparatorOnFields(
              "startedEpochMs", "switchedEpochMs", "sentBytes", "throttleS", "pauseS")
          .isEqualTo(moved(then));
      assertThat(now.status())
          .usingRecursiveComparison()
          .comparingOnlyFields("state", "deadlineEpochMs", "stagingGroups", "hosts.cordoned")
          .isEqualTo(then.status());
      assertThat(budgets(now)).isEqualTo(budgets(then));

      Action evacuate = then.actions().getFirst();
      var repeat = Command.newBuilder().setId(evacuate.id());
      assertThat(client.command(repeat.setEvacuate(Evacuate.getDefaultInstance())).epochMs())
          .isEqualTo(evacuate.epochMs());
      assertThat(client.command(repeat.setSetPaused(false)).accepted()).isFalse();
    }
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

  private static List<Double> budgets(Night night) {
    return night.status().links().stream().map(Status.LinkStatus::budgetBytesPerS).toList();
  }
}
