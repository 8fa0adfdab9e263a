package waves.simulation;

import java.util.function.Function;
import java.util.function.Supplier;
import waves.control.SchedulerEffects;
import waves.control.host.HostEffects;
import waves.planner.ClusterView;
import waves.planner.Dispatcher;

/** The production parts, with a tap on each dispatcher, scheduler or agent that is made. */
record Spoilt(
    Supplier<Tap> dispatchers, Function<Replica, Tap> schedulers, Function<String, Tap> agents)
    implements Parts {
  private static final Tap NONE = (_, _, passOn) -> passOn.get();

  static Parts dispatchers(Supplier<Tap> taps) {
    return new Spoilt(taps, _ -> NONE, _ -> NONE);
  }

  static Parts schedulers(Function<Replica, Tap> taps) {
    return new Spoilt(() -> NONE, taps, _ -> NONE);
  }

  static Parts agents(Function<String, Tap> taps) {
    return new Spoilt(() -> NONE, _ -> NONE, taps);
  }

  @Override
  public Dispatcher dispatcher(ClusterView cluster) {
    return Tap.on(
        Dispatcher.class, Policies.waves(Order.GRAPH).dispatcher(cluster), dispatchers.get());
  }

  @Override
  public SchedulerEffects scheduler(String name, SchedulerEffects effects) {
    return Tap.on(SchedulerEffects.class, effects, schedulers.apply((Replica) effects));
  }

  @Override
  public HostEffects agent(String host, HostEffects effects) {
    return Tap.on(HostEffects.class, effects, agents.apply(host));
  }
}
