package waves.simulation;

import static java.util.Collections.nCopies;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import waves.control.ledger.inventory.Inventories;
import waves.control.proto.Cancel;
import waves.control.proto.Command;
import waves.control.proto.Cordon;
import waves.control.proto.Entry;
import waves.planner.Planner;
import waves.planner.api.Dispatcher;
import waves.planner.cost.Backlog;
import waves.planner.dispatch.WaveDispatcher;
import waves.world.Fault.Step;
import waves.world.World;
import waves.world.generate.Generator;
import waves.world.generate.Recipe;

/** An operator's commands must not get in the way of the moves. */
class CommandCostTest {
  static Stream<Command.Builder> heavyCommands() {
    return Stream.of(
        Command.newBuilder().setSurvey(Inventories.encode(Drill.hall(1).site())),
        Command.newBuilder().setCancel(Cancel.newBuilder().addAllVms(nCopies(5_000, "vm0"))));
  }

  @ParameterizedTest(name = "{index}")
  @MethodSource("heavyCommands")
  void aHeavyCommandIsLoggedOnlyAfterTheSwitchoverThatItFound(Command.Builder command) {
    List<Entry.BodyCase> logged = new ArrayList<>();
    World world = Drill.hall(1);
    var drill =
        new Drill(
            world,
            Spoilt.schedulers(_ ->
                (method, args, passOn) -> {
                  if (method.equals("submit")
                      && args.get(1) instanceof Entry entry
                      && !entry.getDecision().getOfHeld()) {
                    logged.add(entry.getBodyCase());
                  }
                  return passOn.get();
                }));
    drill.at(Step.STOPPED, _ -> drill.simulation.operator.ask(command, _ -> {}));
    drill.evacuate().finish();
    assertThat(logged)
        .filteredOn(Set.of(Entry.BodyCase.COMMAND, Entry.BodyCase.COMMIT)::contains)
        .containsExactly(Entry.BodyCase.COMMAND, Entry.BodyCase.COMMIT, Entry.BodyCase.COMMAND);
  }

  @Test
  void onlyACommandThatCouldAlterThePlanBringsANewOne() {
    var plans = new AtomicInteger();
    var drill =
        new Drill(
            Drill.hall(2),
            Spoilt.schedulers(_ ->
                (method, _, passOn) -> {
                  plans.addAndGet(method.equals("background") ? 1 : 0);
                  return passOn.get();
                }));
    drill.evacuate().ask(Command.newBuilder().setSetPaused(true));
    drill.pass(100);
    plans.set(0);
    var cordon = Cordon.newBuilder().setHost("b0").setCordoned(true);
    drill.ask(Command.newBuilder().setCordon(cordon));
    drill.pass(1).ask(Command.newBuilder().setCordon(cordon));
    drill.pass(1).ask(Command.newBuilder().setSetPaused(false));
    assertThat(drill.finish().moved()).isEqualTo(2);
    assertThat(plans).hasValue(1);
  }

  /** Its queue is counted in parts. */
  @Test
  void aVeryLargeHallIsForecastWhole() {
    World world = Generator.generate(new Recipe(16_000, 1, Set.of()));
    List<Dispatcher> made = new ArrayList<>();
    var drill =
        new Drill(
            world,
            cluster -> {
              made.add(new WaveDispatcher(cluster));
              return made.getLast();
            });
    drill.evacuate().until(() -> !made.isEmpty() && made.getLast().outlook(0).waves() > 0).pass(2);
    double plannedS =
        Planner.plan(Backlog.of(world.site(), 0), Map.of(), Map.of()).forecast().timeS();
    assertThat(made.getLast().outlook(0).remainingS()).isCloseTo(plannedS, withinPercentage(10));
  }
}
