package waves.simulation;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.assertj.core.data.Percentage;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import waves.control.ledger.Supposition;
import waves.control.ledger.inventory.Inventories;
import waves.control.proto.AskDrain;
import waves.control.proto.Command;
import waves.control.proto.Cordon;
import waves.control.proto.Exclude;
import waves.control.proto.MoveVms;
import waves.control.proto.Rebalance;
import waves.control.proto.SteerDrain;
import waves.planner.preview.Preview;
import waves.scheduler.api.DrainStatus;
import waves.scheduler.view.Previews;
import waves.world.World;

/** Moves to targets and drains that put their VMs back, through the whole cluster. */
class TargetedMovesNightsTest {
  private static Drill surveyed(int vms) {
    return surveyed(Drill.hall(vms));
  }

  /** Twelve guests of 4 to 20 GiB on the first four hosts of hall a. */
  private static World crowded() {
    return Drill.hall(
        12,
        vm -> {
          int number = Integer.parseInt(vm.name().substring(2));
          return vm.on("a" + number % 4).withMemory((4L + 4 * (number % 5)) << 30);
        });
  }

  private static Preview preview(Drill drill, Command.Builder command) {
    return drill
        .view(
            view ->
                Previews.of(
                    view,
                    command.build(),
                    Scene.EPOCH_MS + Math.round(1e3 * drill.simulation.scene.nowS())),
            core -> core::read)
        .get();
  }

  private static DrainStatus drain(Drill drill) {
    return drill.lookAtRacks().drains().getLast();
  }

  private static Drill surveyed(World world) {
    var drill = new Drill(world);
    drill.simulation.begin(Command.newBuilder().setSurvey(Inventories.encode(world.site())));
    return drill.pass(30);
  }

  private static Command.Builder move(String vm, String to) {
    return Command.newBuilder().setMove(MoveVms.newBuilder().addVms(vm).setTo(to));
  }

  @Test
  void eachVmLandsInItsTarget() {
    Drill drill = surveyed(4);
    drill.ask(move("vm0", "a2"));
    drill.ask(move("vm1", "b/r3"));
    drill.ask(move("vm2", "b"));
    drill.pass(30);
    assertThat(drill.runs("vm0")).containsExactly("a0", "a2");
    assertThat(drill.runs("vm1")).containsExactly("a1", "b3");
    assertThat(drill.runs("vm2").getLast()).startsWith("b");
    assertThat(drill.lookAtRacks().drains())
        .hasSize(3)
        .allMatch(one -> one.state() == DrainStatus.State.ENDED && one.moved() == 1);
  }

  @Test
  void aVmThatIsSentToItsOwnHallStaysThereThoughADrainWouldTakeItAcross() {
    Drill drill = surveyed(2);
    drill.ask(Command.newBuilder().setSetPaused(true));
    drill.ask(Command.newBuilder().setDrain(AskDrain.newBuilder().addHosts("a0").addToHalls("b")));
    drill.ask(move("vm0", "a"));
    drill.ask(Command.newBuilder().setSetPaused(false));
    drill.pass(60);

    assertThat(drill.runs("vm0")).hasSize(2).allMatch(host -> host.startsWith("a"));
  }

  @Test
  void aVmWaitsForItsTargetAndSaysWhy() {
    Drill drill = surveyed(2);
    drill.ask(Command.newBuilder().setSetPaused(true));
    drill.ask(move("vm0", "a2"));
    drill.ask(Command.newBuilder().setCordon(Cordon.newBuilder().setHost("a2").setCordoned(true)));
    drill.ask(Command.newBuilder().setSetPaused(false));
    assertThat(drill.pass(20).status().getFirst().reason())
        .contains("host \"a2\"", "waves cordon --undo a2");
    drill.ask(Command.newBuilder().setCordon(Cordon.newBuilder().setHost("a2")));
    assertThat(drill.pass(20).runs("vm0")).containsExactly("a0", "a2");
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 3})
  void aWholeHallIsPatchedWithTwoMovesForEachVm(int atOnce) {
    Drill drill = surveyed(8);
    drill.ask(
        Command.newBuilder()
            .setDrain(AskDrain.newBuilder().setHall("a").setAtOnce(atOnce).setPutBack(true)));
    for (int second = 0; second < 300; second += 2) {
      for (String host :
          drill.pass(2).lookAtRacks().drains().getFirst().hostsAt(DrainStatus.Stage.EMPTY).stream()
              .limit(1)
              .toList()) {
        drill.ask(Command.newBuilder().setSteerDrain(SteerDrain.newBuilder().setDone(host)));
      }
    }
    assertThat(drill.lookAtRacks().drains())
        .singleElement()
        .matches(one -> one.state() == DrainStatus.State.ENDED && one.reason() == null);
    for (int i = 0; i < 8; i++) {
      assertThat(drill.runs("vm" + i)).hasSize(3).endsWith("a" + i);
    }
  }

  @ParameterizedTest
  @CsvSource({"0, false, a", "0, false, b", "1, false, a", "1, true, a", "2, true, b"})
  void aDryRunChangesNothingAndForetellsTheMovesAndTheirTime(
      int atOnce, boolean putBack, String hall) {
    Drill drill = surveyed(crowded());
    Command.Builder command =
        Command.newBuilder()
            .setDrain(
                AskDrain.newBuilder()
                    .addAllHosts(List.of("a0", "a1", "a2"))
                    .addToHalls(hall)
                    .setAtOnce(atOnce)
                    .setPutBack(putBack));
    Preview preview = preview(drill, command);
    assertThat(drill.lookAtRacks().drains()).isEmpty();
    assertThat(preview.blocked()).isEmpty();

    drill.ask(command);
    while (drain(drill).state() != DrainStatus.State.ENDED) {
      for (String host : drain(drill.pass(0.1)).hostsAt(DrainStatus.Stage.EMPTY)) {
        drill.ask(Command.newBuilder().setSteerDrain(SteerDrain.newBuilder().setDone(host)));
      }
    }
    DrainStatus done = drain(drill);
    assertThat(preview.moves()).hasSize(done.moved());
    assertThat(preview.timeS())
        .isCloseTo(
            (requireNonNull(done.lastSwitchoverEpochMs()) - done.askedEpochMs()) / 1e3,
            Percentage.withPercentage(20));
  }

  @Test
  void aDryRunNamesWhatCannotMoveAndWhatWouldBeRefused() {
    Drill drill =
        surveyed(
            Drill.hall(
                2, vm -> vm.name().equals("vm0") ? vm.withColdMoveReason("it has a GPU") : vm));
    drill.ask(
        Command.newBuilder().setExclude(Exclude.newBuilder().addVms("vm1").setExcluded(true)));
    Preview preview =
        preview(
            drill,
            Command.newBuilder().setDrain(AskDrain.newBuilder().addHosts("a0").addHosts("a1")));
    assertThat(preview.moves()).isEmpty();
    assertThat(preview.blocked())
        .map(Preview.Unmoved::reason)
        .anyMatch(reason -> reason.contains("GPU"))
        .anyMatch(reason -> reason.contains("waves exclude --undo vm1"));
    assertThatThrownBy(() ->
            Supposition.of(
                drill.ledger(),
                Command.newBuilder().setDrain(AskDrain.newBuilder().setHall("a")).build(),
                0))
        .hasMessageContaining("--at-once");
  }

  @ParameterizedTest
  @CsvSource({"1, false", "2, false", "1, true", "3, true"})
  void aRollingDrainsForecastHoldsFromItsFirstTurnOn(int atOnce, boolean putBack) {
    // The later hosts hold more memory, and the operator keeps each for 40 s.
    Drill drill =
        surveyed(
            Drill.hall(
                21,
                vm ->
                    vm.on(
                            "a"
                                + (int)
                                    (Math.sqrt(2 * Integer.parseInt(vm.name().substring(2)) + 0.25)
                                        - 0.5))
                        .withMemory(8L << 30)));
    drill.ask(
        Command.newBuilder()
            .setDrain(
                AskDrain.newBuilder()
                    .addAllHosts(IntStream.range(0, 6).mapToObj(i -> "a" + i).toList())
                    .setAtOnce(atOnce)
                    .setPutBack(putBack)));
    Map<String, Double> dueS = new HashMap<>();
    List<Long> forecasts = new ArrayList<>();
    for (DrainStatus now = drain(drill);
        now.state() != DrainStatus.State.ENDED;
        now = drain(drill.pass(1))) {
      double nowS = drill.simulation.scene.nowS();
      if (now.forecastEpochMs() instanceof Long forecast
          && !now.hostsAt(DrainStatus.Stage.WAITING).isEmpty()) {
        forecasts.add(forecast - now.askedEpochMs());
      }
      for (String host : now.hostsAt(DrainStatus.Stage.EMPTY)) {
        if (nowS >= dueS.computeIfAbsent(host, _ -> nowS + 40)) {
          drill.ask(Command.newBuilder().setSteerDrain(SteerDrain.newBuilder().setDone(host)));
        }
      }
    }
    long tookMs =
        requireNonNull(drain(drill).lastSwitchoverEpochMs()) - drain(drill).askedEpochMs();
    assertThat(forecasts)
        .isNotEmpty()
        .allSatisfy(
            forecast -> assertThat(forecast).isCloseTo(tookMs, Percentage.withPercentage(15)));
  }

  @Test
  void aRebalanceEvensOutAHallAndASecondMovesNothing() {
    Drill drill =
        surveyed(Drill.hall(12, vm -> vm.on("a" + Integer.parseInt(vm.name().substring(2)) % 2)));
    drill.ask(Command.newBuilder().setCordon(Cordon.newBuilder().setHost("a5").setCordoned(true)));
    Command.Builder command = Command.newBuilder().setRebalance(Rebalance.getDefaultInstance());
    Preview first = preview(drill, command);
    assertThat(
            drill
                .ask(
                    Command.newBuilder()
                        .setRebalance(Previews.withMoves(command.getRebalance(), first)))
                .getVms())
        .isEqualTo(8);

    assertThat(drain(drill.pass(60)).state()).isEqualTo(DrainStatus.State.ENDED);
    assertThat(first.moves())
        .allMatch(move ->
            drill.runs(move.vm()).equals(List.of(move.fromHost(), move.toHost()))
                && !move.toHost().equals("a5"));
    assertThat(preview(drill, command).moves()).isEmpty();
  }
}
