package waves.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import waves.audit.Summary;
import waves.audit.evidence.Event;
import waves.control.SchedulerEffects;
import waves.control.host.HostEffects;
import waves.planner.api.AttemptView;
import waves.planner.api.ClusterView;
import waves.planner.api.Dispatcher;
import waves.world.Fault.Step;

/** Stopped guests are decided whatever planning does, and the night goes on once it works again. */
class PlanningFaultsTest implements Parts {
  private final List<Object> failures = new ArrayList<>();
  private final List<Double> steeredInPauseAtS = new ArrayList<>();
  private final Drill drill = new Drill(Drill.hall(6), this);
  private String throwsIn = "";
  private long steerTakesMs;
  private long steeredMs;

  @ParameterizedTest
  @ValueSource(strings = {"steer", "roomBytesPerS", "ended", "counted", "all but reads"})
  void aStoppedGuestLandsThoughTheDispatcherThrows(String method) {
    drill.at(Step.STOPPED, _ -> throwsIn = method).evacuate().untilSeen(Event.Stopped.class);
    String vm = drill.events(Event.Stopped.class).getFirst().vm();

    drill.pass(0.1);
    assertThat(drill.runs(vm)).hasSize(2);

    drill.pass(20);
    assertThat(failures).isNotEmpty();
    throwsIn = "";
    Summary summary = drill.finish();
    assertThat(summary.moved()).isEqualTo(6);
    assertThat(summary.longestPauseMs()).isLessThan(100);
  }

  @Test
  void aPlanThatThrowsInTheBackgroundIsTriedAgainLessAndLessOften() {
    throwsIn = "background";
    drill.evacuate().pass(60);
    assertThat(failures).hasSizeBetween(8, 14);

    throwsIn = "";
    assertThat(drill.finish().moved()).isEqualTo(6);
  }

  @Test
  void aSlowDispatcherIsNotCalledWhileAGuestWaitsForItsDecision() {
    steerTakesMs = 50;
    assertThat(drill.evacuate().finish().moved()).isEqualTo(6);
    assertThat(steeredInPauseAtS).isEmpty();
  }

  @Test
  void aQuickOneIs() {
    drill.evacuate().finish();
    assertThat(steeredInPauseAtS).isNotEmpty();
  }

  @Override
  public Dispatcher dispatcher(ClusterView cluster) {
    Supplier<Object> broken =
        () -> {
          throw new StackOverflowError();
        };
    Tap plans =
        (method, args, passOn) -> {
          if (method.equals("background") && throwsIn.equals(method)) {
            args.set(0, broken);
          }
          return passOn.get();
        };
    return Tap.on(
        Dispatcher.class,
        Policies.waves(Order.GRAPH).dispatcher(Tap.on(ClusterView.class, cluster, plans)),
        (method, args, passOn) -> {
          if (method.equals("steer")) {
            steered((Iterable<?>) args.getFirst());
          }
          boolean breaks =
              throwsIn.equals(method)
                  || (throwsIn.equals("all but reads") && !method.equals("outlook"));
          return breaks ? broken.get() : passOn.get();
        });
  }

  private void steered(Iterable<?> moves) {
    steeredMs += steerTakesMs;
    for (Object move : moves) {
      AttemptView.Stage stage = ((AttemptView) move).stage();
      if (stage == AttemptView.Stage.SWITCHING || stage == AttemptView.Stage.READY) {
        steeredInPauseAtS.add(drill.simulation.scene.nowS());
      }
    }
  }

  @Override
  public SchedulerEffects scheduler(String name, SchedulerEffects effects) {
    return Tap.on(
        SchedulerEffects.class,
        effects,
        (method, args, passOn) ->
            switch (method) {
              case "faulted" -> failures.add(args.getFirst());
              case "epochMs" -> effects.epochMs() + steeredMs;
              default -> passOn.get();
            });
  }

  @Override
  public HostEffects agent(String host, HostEffects effects) {
    return effects;
  }
}
