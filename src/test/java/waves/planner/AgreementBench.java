package waves.planner;

import static java.util.stream.Collectors.toMap;
import static waves.site.Units.GIB;

import com.google.common.collect.Maps;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import waves.audit.Summary;
import waves.planner.assessment.Advice;
import waves.planner.assessment.Slack;
import waves.planner.cost.PlannedLinks;
import waves.planner.work.Blocked;
import waves.site.Flow;
import waves.site.Moment;
import waves.site.Site;
import waves.site.Vm;
import waves.world.GuestLoad;
import waves.world.Steps;
import waves.world.World;
import waves.world.WorldWriter;
import waves.world.generate.Trait;

/**
 * Holds the plan to its word on small generated halls with exact inputs, which have groups to
 * stage, brief windows and heavy chatter. A hall that fits must be emptied by any deadline that it
 * fits, and plan and night must block the same VMs.
 *
 * <p>The arguments are FIRST-LAST, and optionally a folder to write the halls to. It exits with 1
 * if any seed disagrees. Its last line judges the plain answer "Fits" alone.
 */
final class AgreementBench {
  /** One hall's plan and night. */
  record Trial(long seed, Plan plan, Summary night) {
    static Trial of(long seed) {
      return of(seed, hall(seed));
    }

    static Trial of(long seed, World world) {
      return new Trial(seed, ForecastBench.plan(world), ForecastBench.simulate(world));
    }

    /** Whether some deadline would make it fit. */
    boolean canFit() {
      return advice().isSound();
    }

    /** Whether a plan would say a plain "Fits" for this deadline. */
    boolean fitsPlainly(double deadlineS) {
      return canFit()
          && plan.forecast().neededS() <= deadlineS
          && new Slack(plan).unknowns(deadlineS).isEmpty();
    }

    /** Whether some deadline gets a plain "Fits", and the evacuation misses it or leaves a VM. */
    boolean breaksPlainFits() {
      double deadlineS = new Slack(plan).safeDeadlineS();
      return fitsPlainly(deadlineS) && (!night.blocked().isEmpty() || night.timeS() > deadlineS);
    }

    Advice advice() {
      return new Advice(plan, new PlannedLinks(plan.backlog(), Map.of()), 0);
    }

    List<String> disagreements() {
      List<String> found = new ArrayList<>();
      Forecast forecast = plan.forecast();
      var blocked =
          Maps.difference(
              plan.blocked().stream().collect(toMap(Blocked::vm, Blocked::reason)),
              night.blocked().stream()
                  .collect(toMap(Summary.Blocked::vm, Summary.Blocked::reason)));
      if (forecast.chokedS() == 0) {
        note(
            found,
            canFit() ? "fits, but leaves" : "only the night blocks",
            blocked.entriesOnlyOnRight());
        note(found, "only the plan blocks", blocked.entriesOnlyOnLeft());
      }
      if (canFit() && night.blocked().isEmpty() && night.timeS() > forecast.neededS()) {
        found.add(
            "is late: %.1f s, forecast at %.1f, and fits in %.1f"
                .formatted(night.timeS(), forecast.timeS(), forecast.neededS()));
      }
      night
          .findings()
          .forEach(
              (promise, grounds) -> found.add("breaks " + promise + ": " + grounds.getFirst()));
      return found;
    }

    private static void note(List<String> found, String what, Map<String, String> reasons) {
      if (!reasons.isEmpty()) {
        found.add(
            "%s %d: %s".formatted(what, reasons.size(), reasons.entrySet().iterator().next()));
      }
    }
  }

  private AgreementBench() {}

  public static void main(String[] arguments) throws IOException {
    String[] range = arguments[0].split("-", 2);
    long[] seeds =
        LongStream.rangeClosed(Long.parseLong(range[0]), Long.parseLong(range[1])).toArray();
    for (int i = 0; arguments.length > 1 && i < seeds.length; i++) {
      WorldWriter.write(hall(seeds[i]), Path.of(arguments[1], Long.toString(seeds[i])));
    }
    List<Trial> trials = LongStream.of(seeds).parallel().mapToObj(Trial::of).toList();
    for (Trial trial : trials) {
      trial.disagreements().forEach(what -> System.out.printf("%d %s%n", trial.seed, what));
    }
    List<Trial> wrong = trials.stream().filter(trial -> !trial.disagreements().isEmpty()).toList();
    System.out.printf(
        "%d halls, of which %d fit. %d disagree, of which %d fit.%n",
        trials.size(),
        trials.stream().filter(Trial::canFit).count(),
        wrong.size(),
        wrong.stream().filter(Trial::canFit).count());
    List<Trial> fitting = trials.stream().filter(Trial::canFit).toList();
    System.out.printf(
        "Of those that fit, %d are not known at any deadline, and %d more at their own."
            + " A plain \"Fits\" is wrong in %s.%n",
        fitting.stream().filter(trial -> !trial.fitsPlainly(Double.POSITIVE_INFINITY)).count(),
        fitting.stream()
            .filter(trial -> trial.fitsPlainly(Double.POSITIVE_INFINITY))
            .filter(trial -> trial.plan.forecast().neededS() <= trial.night.deadlineS())
            .filter(trial -> !trial.fitsPlainly(trial.night.deadlineS()))
            .count(),
        trials.stream().filter(Trial::breaksPlainFits).map(Trial::seed).toList());
    System.exit(wrong.isEmpty() ? 0 : 1);
  }

  /** From 6 to 60 VMs. Each hardship comes in about a third of the halls. */
  static World hall(long seed) {
    var dice = new SplittableRandom(seed);
    Set<Trait> traits = EnumSet.of(Trait.WINDOWS, Trait.PLACEMENT_RULES, Trait.CHATTY);
    traits.removeIf(_ -> dice.nextInt(3) > 0);
    World world = ExactBench.hall(seed, dice.nextInt(6, 61), traits);
    world = dice.nextInt(3) == 0 ? withBusyGroups(world, dice) : world;
    world = dice.nextInt(3) == 0 ? withSharedWindow(world, dice) : world;
    return dice.nextInt(3) == 0 ? talkative(world, dice.nextDouble(1, 8)) : world;
  }

  /** Its declared groups write much of a stream each, and may not be throttled, but be staged. */
  private static World withBusyGroups(World world, SplittableRandom dice) {
    Site site = world.site();
    Map<String, Steps<GuestLoad>> guests = new HashMap<>(world.guests());
    List<Vm> vms = new ArrayList<>(site.vms());
    vms.replaceAll(vm -> {
      if (vm.affinityGroup().isEmpty()) {
        return vm;
      }
      double bytesPerS = dice.nextDouble(0.1, 0.7) * site.limits().streamBytesPerS();
      var load = new GuestLoad(bytesPerS, Math.min(vm.memoryBytes(), (long) GIB));
      guests.put(vm.name(), Steps.constant(load));
      return vm.withGuesses(bytesPerS, load.hotBytes()).withLimits(vm.maxDowntimeS(), 0);
    });
    return new World(
        site.withVms(vms).withStaging(), guests, world.links(), world.traffic(), List.of());
  }

  /** A quarter of the lone VMs must switch over in the same 20 to 90 s. */
  private static World withSharedWindow(World world, SplittableRandom dice) {
    double opensS = Math.ceil(dice.nextDouble(30, 60 + world.floorS()));
    Moment closes = Moment.after(opensS + dice.nextInt(20, 91));
    List<Vm> vms = new ArrayList<>(world.site().vms());
    vms.replaceAll(vm ->
        vm.affinityGroup().isEmpty() && dice.nextInt(4) == 0
            ? vm.withRules(vm.rules().withWindow(Moment.after(opensS), closes))
            : vm);
    return world.withSite(world.site().withVms(vms));
  }

  private static World talkative(World world, double times) {
    List<Flow> flows =
        world.traffic().stream()
            .map(flow -> new Flow(flow.from(), flow.to(), times * flow.bytesPerS()))
            .toList();
    return new World(
        world.site().withTraffic(flows), world.guests(), world.links(), flows, List.of());
  }
}
