package waves.world.generate;

import static waves.site.Units.GBPS;
import static waves.site.Units.MB;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import waves.site.Flow;
import waves.site.Link;
import waves.site.Site;
import waves.site.Vm;
import waves.world.GuestLoad;
import waves.world.LinkLoad;
import waves.world.Steps;
import waves.world.Steps.Change;
import waves.world.World;

/** Adds a recipe's {@linkplain Trait#isTrouble troubles} to a hall that was made without them. */
final class GeneratedTroubles {
  /** Waiting a trouble out is no answer: it recurs for this many times the deadline. */
  private static final double DEADLINES = 4;

  private static final int MOST_BUSY_GUESTS = 40;

  /** Something that lasts {@code forS} in every {@code everyS}, from {@code firstS}. */
  private record Cycle(double firstS, double forS, double everyS) {}

  private final Recipe recipe;
  private final World hall;
  private final double untilS;

  private GeneratedTroubles(Recipe recipe, World hall) {
    this.recipe = recipe;
    this.hall = hall;
    untilS = DEADLINES * hall.site().evacuation().deadlineEpochMs(0) / 1000.0;
  }

  static World added(Recipe recipe, World hall, Dice dice) {
    var troubles = new GeneratedTroubles(recipe, hall);
    return new World(
        troubles.site(dice.fork()),
        troubles.guests(dice.fork()),
        troubles.links(dice.fork(), dice.fork()),
        hall.traffic(),
        hall.faults(),
        troubles.counters(dice.fork()));
  }

  /** Wrong traffic data has the true graph's shape, between other VMs. */
  private Site site(Dice dice) {
    Site site = hall.site();
    if (!recipe.has(Trait.WRONG_TRAFFIC)) {
      return site;
    }
    List<String> names = site.vms().stream().map(Vm::name).toList();
    List<String> shuffled = dice.shuffled(names);
    Map<String, String> alias = new HashMap<>();
    IntStream.range(0, names.size()).forEach(i -> alias.put(names.get(i), shuffled.get(i)));
    UnaryOperator<String> other = name -> alias.getOrDefault(name, name);
    return site.withTraffic(
        site.traffic().stream()
            .map(flow ->
                new Flow(other.apply(flow.from()), other.apply(flow.to()), flow.bytesPerS()))
            .toList());
  }

  private Map<String, Steps<GuestLoad>> guests(Dice dice) {
    Map<String, Steps<GuestLoad>> guests = new HashMap<>(hall.guests());
    if (recipe.has(Trait.BUSY_SPELLS)) {
      List<Vm> moving = dice.shuffled(hall.site().moving());
      int count = 1 + dice.below(Math.clamp(moving.size() / 8, 1, MOST_BUSY_GUESTS));
      for (Vm vm : moving.subList(0, count)) {
        double busy = Dice.tidy(dice.between(0.7, 2) * hall.site().limits().streamBytesPerS(), MB);
        guests.put(
            vm.name(),
            overlaid(
                hall.guest(vm.name()),
                cycle(dice, 20, 70, 80, 200),
                load -> new GuestLoad(busy, load.hotBytes(), load.tailBytesPerS())));
      }
    }
    return guests;
  }

  private Map<String, Steps<LinkLoad>> links(Dice dipDice, Dice flapDice) {
    Map<String, Steps<LinkLoad>> links = new HashMap<>(hall.links());
    if (recipe.has(Trait.RECURRING_DIPS)) {
      Cycle cycle = cycle(dipDice, 5, 45, 40, 240);
      double share = dipDice.pick(List.of(0.75, 0.9, 0.97, 1.0, 1.0));
      links.replaceAll((_, loads) ->
          overlaid(
              loads,
              cycle,
              load -> new LinkLoad(load.bytesPerS(), Dice.tidy(share * load.bytesPerS(), GBPS))));
    }
    if (recipe.has(Trait.FLAPPING_LINKS)) {
      String name = flapDice.pick(hall.site().links()).name();
      Cycle cycle = cycle(flapDice, 1, 20, 15, 120);
      links.computeIfPresent(name, (_, loads) -> overlaid(loads, cycle, _ -> new LinkLoad(0, 0)));
    }
    return links;
  }

  private Map<String, Double> counters(Dice dice) {
    Map<String, Double> refreshS = new HashMap<>();
    if (recipe.has(Trait.CACHED_COUNTERS)) {
      double periodS = dice.pick(List.of(1.0, 2.5, 3.0, 5.0, 10.0));
      for (Link link : hall.site().links()) {
        refreshS.put(link.name(), periodS);
      }
    }
    return refreshS;
  }

  private static Cycle cycle(
      Dice dice, double shortestS, double longestS, double leastCalmS, double mostCalmS) {
    double forS = Math.ceil(dice.between(shortestS, longestS));
    double calmS = Math.ceil(dice.between(leastCalmS, mostCalmS));
    return new Cycle(Math.ceil(dice.between(0, calmS)), forS, forS + calmS);
  }

  /** The same steps, but changed for as long as each turn of the cycle lasts. */
  private <T> Steps<T> overlaid(Steps<T> steps, Cycle cycle, UnaryOperator<T> change) {
    List<Change<T>> changes = new ArrayList<>();
    double edgeS = cycle.firstS;
    boolean during = false;
    for (double atS = 0; Double.isFinite(atS); atS = Math.min(edgeS, steps.nextChange(atS))) {
      if (atS == edgeS) {
        during = !during;
        edgeS += during ? cycle.forS : cycle.everyS - cycle.forS;
        edgeS = during || edgeS < untilS ? edgeS : Double.POSITIVE_INFINITY;
      }
      changes.add(new Change<>(atS, during ? change.apply(steps.at(atS)) : steps.at(atS)));
    }
    return new Steps<>(steps.initial(), changes);
  }
}
