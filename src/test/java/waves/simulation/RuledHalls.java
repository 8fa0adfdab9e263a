package waves.simulation;

import java.io.Writer;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.LongStream;
import waves.audit.Audit;
import waves.audit.PromiseVerdict;
import waves.audit.RunEvidence;
import waves.audit.Summary;
import waves.planner.assessment.Assessment;
import waves.planner.cost.Backlog;
import waves.site.Site;
import waves.site.Vm;
import waves.site.VmRules;
import waves.world.FaultDraw;
import waves.world.World;
import waves.world.generate.Generator;
import waves.world.generate.Recipe;
import waves.world.generate.Trait;

/** Audits generated halls that have placement rules and windows. {@code bench/rules} starts it. */
final class RuledHalls {
  /** What the cluster is told of each VM's rules. The audit always knows them all. */
  enum Variant {
    SOUND,
    NO_NEEDS,
    NO_RACKS,
    NO_OPENING,
    NO_CLOSING;

    VmRules told(VmRules rules) {
      return switch (this) {
        case SOUND -> rules;
        case NO_NEEDS -> rules.withPlacement(List.of(), rules.spreadByRack(), "");
        case NO_RACKS -> rules.withPlacement(rules.needs(), false, "");
        case NO_OPENING -> rules.withWindow(null, rules.notAfter());
        case NO_CLOSING -> rules.withWindow(rules.notBefore(), null);
      };
    }
  }

  private final Map<String, Long> counts = new TreeMap<>();

  private RuledHalls() {}

  /** Takes a first and a last seed, and perhaps a variant. */
  static void main(String[] args) {
    var halls = new RuledHalls();
    Variant variant = args.length > 2 ? Variant.valueOf(args[2]) : Variant.SOUND;
    LongStream.rangeClosed(Long.parseLong(args[0]), Long.parseLong(args[1]))
        .parallel()
        .forEach(seed -> halls.tally(seed, variant));
    halls.counts.forEach((what, count) -> System.out.printf("%,10d %s%n", count, what));
    System.exit(halls.counts.getOrDefault("halls with a finding", 0L) == 0 ? 0 : 1);
  }

  /** From 20 to 400 VMs. Even seeds have about ten faults. */
  static World hall(long seed) {
    return hall(seed, new SplittableRandom(seed).nextInt(20, 401));
  }

  static World hall(long seed, int vms) {
    Set<Trait> traits = new TreeSet<>(Recipe.drawn(vms, seed).traits());
    traits.addAll(List.of(Trait.PLACEMENT_RULES, Trait.WINDOWS));
    World world = Generator.generate(new Recipe(vms, seed, traits));
    double floorS = world.floorS();
    return seed % 2 == 0
        ? world.withFaults(FaultDraw.draw(world.site(), seed, floorS, floorS / 10))
        : world;
  }

  static Summary judge(World world, long seed, Variant variant) {
    Site site = world.site();
    List<Vm> told = site.vms().stream().map(vm -> vm.withRules(variant.told(vm.rules()))).toList();
    var setup = new Setup(seed, 3, 1, 1, Policies.waves(Order.GRAPH));
    var simulation = new Simulation(world.withSite(site.withVms(told)), setup, Writer.nullWriter());
    return Audit.judge(new RunEvidence(world, List.of(simulation.run((_, _) -> {}))));
  }

  private void tally(long seed, Variant variant) {
    World world = hall(seed);
    Summary summary = judge(world, seed, variant);
    Assessment plan = Assessment.of(Backlog.of(world.site(), Scene.EPOCH_MS), Map.of(), Map.of());
    String kind = world.faults().isEmpty() ? ", without faults" : ", with faults";
    count("halls", 1);
    count("halls with a finding", summary.findings().isEmpty() ? 0 : 1);
    summary
        .promises()
        .forEach((promise, verdict) ->
            count(
                "halls where " + promise + " did not hold",
                verdict == PromiseVerdict.HELD ? 0 : 1));
    count("VMs moved", summary.moved());
    for (Vm vm : world.site().moving()) {
      count("VMs with needs", vm.rules().needs().isEmpty() ? 0 : 1);
      count("VMs spread by rack", vm.rules().spreadByRack() ? 1 : 0);
      count("VMs with a window", vm.rules().hasWindow() ? 1 : 0);
    }
    for (var left : summary.blocked()) {
      boolean said = plan.blocked().stream().anyMatch(blocked -> blocked.vm().equals(left.vm()));
      String why = left.reason().contains("window") ? "their window" : "another cause";
      count("VMs left for " + why + kind + (said ? ", as planned" : ", unforeseen"), 1);
    }
    plan.blocked().forEach(blocked -> count("VMs that the plan blocks: " + blocked.cause(), 1));
    if (variant == Variant.SOUND) {
      summary
          .findings()
          .forEach((promise, grounds) ->
              System.out.printf("seed %d: %s: %s%n", seed, promise, grounds.getFirst()));
      summary.blocked().stream()
          .limit(1)
          .forEach(first ->
              System.out.printf(
                  "seed %d leaves %d, and its plan %d: %s%n",
                  seed, summary.blocked().size(), plan.blocked().size(), first));
    }
  }

  private synchronized void count(String what, long more) {
    counts.merge(what, more, Long::sum);
  }
}
