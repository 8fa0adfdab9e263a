package waves.simulation;

import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import waves.control.SchedulerEffects;
import waves.control.host.HostEffects;
import waves.control.proto.Listing;
import waves.control.proto.ToScheduler;
import waves.planner.api.ClusterView;
import waves.planner.api.Dispatcher;

/** The production parts, with a tap on each dispatcher, scheduler or agent that is made. */
record Spoilt(
    Supplier<Tap> dispatchers,
    Function<SimulatedScheduler, Tap> schedulers,
    Function<String, Tap> agents)
    implements Parts {
  private static final Tap NONE = (_, _, passOn) -> passOn.get();

  static Parts dispatchers(Supplier<Tap> taps) {
    return new Spoilt(taps, _ -> NONE, _ -> NONE);
  }

  static Parts schedulers(Function<SimulatedScheduler, Tap> taps) {
    return new Spoilt(() -> NONE, taps, _ -> NONE);
  }

  static Parts agents(Function<String, Tap> taps) {
    return new Spoilt(() -> NONE, _ -> NONE, taps);
  }

  /** Each host's listings are changed on their way. */
  static Parts listings(BiConsumer<String, Listing.Builder> change) {
    return agents(host ->
        (method, args, passOn) -> {
          changeListing(method, args, listing -> change.accept(host, listing));
          return passOn.get();
        });
  }

  /** Changes the arguments of an agent's call, if that sends a listing. */
  static void changeListing(String method, List<Object> args, Consumer<Listing.Builder> change) {
    if (method.equals("send") && args.get(1) instanceof ToScheduler sent && sent.hasListing()) {
      ToScheduler.Builder changed = sent.toBuilder();
      change.accept(changed.getListingBuilder());
      args.set(1, changed.build());
    }
  }

  @Override
  public Dispatcher dispatcher(ClusterView cluster) {
    return Tap.on(
        Dispatcher.class, Policies.waves(Order.GRAPH).dispatcher(cluster), dispatchers.get());
  }

  @Override
  public SchedulerEffects scheduler(String name, SchedulerEffects effects) {
    return Tap.on(SchedulerEffects.class, effects, schedulers.apply((SimulatedScheduler) effects));
  }

  @Override
  public HostEffects agent(String host, HostEffects effects) {
    return Tap.on(HostEffects.class, effects, agents.apply(host));
  }
}
