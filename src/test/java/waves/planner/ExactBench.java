package waves.planner;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.toSet;
import static waves.site.Units.GIB;
import static waves.site.Units.MB;

import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import com.google.common.math.Quantiles;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.stream.LongStream;
import waves.audit.Summary;
import waves.planner.work.Blocked;
import waves.site.Host;
import waves.site.Site;
import waves.site.Vm;
import waves.world.GuestLoad;
import waves.world.Steps;
import waves.world.World;
import waves.world.WorldWriter;
import waves.world.generate.Generator;
import waves.world.generate.Recipe;
import waves.world.generate.Trait;

/**
 * Plans generated halls from exact inputs, simulates them on steady links, and prints where the two
 * differ. Every third hall is made hostile, so that some VMs cannot move.
 *
 * <p>The arguments are FIRST-LAST, and optionally a folder to write the halls to.
 */
final class ExactBench {
  private static final int[] SIZES = {40, 150, 300, 600, 1000};
  private static final double[] PAUSES_S = {0.01, 0.03, 0.1, 0.3, 0.3, 1};
  private static final double[] THROTTLES = {0, 0, 0.3, 0.5, 0.99};

  private record Row(long seed, Set<String> planned, double forecastS, Summary night) {
    double error() {
      return night.moved() == 0 ? 0 : 100 * (forecastS / night.timeS() - 1);
    }

    int differing() {
      Set<String> left = night.blocked().stream().map(Summary.Blocked::vm).collect(toSet());
      return Sets.symmetricDifference(planned, left).size();
    }
  }

  private ExactBench() {}

  public static void main(String[] arguments) throws IOException {
    String[] range = arguments[0].split("-", 2);
    long[] seeds =
        LongStream.rangeClosed(Long.parseLong(range[0]), Long.parseLong(range[1])).toArray();
    for (int i = 0; arguments.length > 1 && i < seeds.length; i++) {
      WorldWriter.write(hall(seeds[i]), Path.of(arguments[1], Long.toString(seeds[i])));
    }
    List<Row> rows = LongStream.of(seeds).parallel().mapToObj(ExactBench::row).toList();
    System.out.println(
        "| seed | moved | blocked in the plan | differing | forecast s | night s | error "
            + "| throttle s | chatter TB |\n|"
            + " ---: |".repeat(9));
    for (Row row : rows) {
      System.out.printf(
          "| %d | %d | %d | %d | %.1f | %.1f | %+.1f%% | %.0f | %.3f |%n",
          row.seed,
          row.night.moved(),
          row.planned.size(),
          row.differing(),
          row.forecastS,
          row.night.timeS(),
          row.error(),
          row.night.throttleS(),
          row.night.chatterTb());
    }
    double[] errors = rows.stream().mapToDouble(row -> Math.abs(row.error())).toArray();
    Map<Integer, Double> at = Quantiles.percentiles().indexes(50, 95, 100).compute(errors);
    System.out.printf(
        "%n%d halls, %d with blocked VMs, %d where plan and night block different VMs.%n"
            + "The forecast's error: median %.1f%%, p95 %.1f%%, worst %.1f%%.%n",
        rows.size(),
        rows.stream().filter(row -> !row.planned.isEmpty()).count(),
        rows.stream().filter(row -> row.differing() > 0).count(),
        at.get(50),
        at.get(95),
        at.get(100));
  }

  private static Row row(long seed) {
    World world = hall(seed);
    Plan plan = ForecastBench.plan(world);
    return new Row(
        seed,
        plan.blocked().stream().map(Blocked::vm).collect(toSet()),
        plan.forecast().timeS(),
        ForecastBench.simulate(world));
  }

  /**
   * A generated hall in which nothing changes after time 0, and whose traffic and writes the files
   * give.
   */
  static World hall(long seed) {
    return hall(seed, SIZES[(int) (seed % SIZES.length)], Set.of());
  }

  static World hall(long seed, int size, Set<Trait> also) {
    Set<Trait> traits = EnumSet.noneOf(Trait.class);
    traits.addAll(also);
    traits.addAll(Recipe.drawn(size, seed).traits());
    if (seed % 7 < 2) {
      traits.add(Trait.WRITE_TAILS);
    }
    World drawn = Generator.generate(new Recipe(size, seed, traits));
    Site site = seed % 2 == 0 ? drawn.site().withStaging() : drawn.site();
    Map<String, Steps<GuestLoad>> guests =
        new HashMap<>(Maps.transformValues(drawn.guests(), load -> Steps.constant(load.at(0))));
    List<Host> hosts = new ArrayList<>(site.hosts());
    List<Vm> vms = new ArrayList<>(site.vms());
    if (seed % 3 == 0) {
      var dice = new Random(seed);
      vms.replaceAll(vm -> dice.nextInt(30) == 0 ? hostile(vm, guests, dice) : vm);
      Set<String> inUse = vms.stream().map(Vm::host).collect(toSet());
      hosts.removeIf(host -> !inUse.contains(host.name()) && dice.nextInt(12) == 0);
    }
    for (int i = 0; i < vms.size(); i++) {
      GuestLoad load = requireNonNull(guests.get(vms.get(i).name())).at(0);
      vms.set(i, vms.get(i).withGuesses(load.totalBytesPerS(), load.hotBytes()));
    }
    return new World(
        new Site(site.links(), site.limits(), site.evacuation(), hosts, vms, drawn.traffic()),
        guests,
        Maps.transformValues(drawn.links(), load -> Steps.constant(load.at(0))),
        drawn.traffic(),
        List.of());
  }

  private static Vm hostile(Vm vm, Map<String, Steps<GuestLoad>> guests, Random dice) {
    double bytesPerS = 100 * MB * Math.pow(40, dice.nextDouble());
    long hotBytes =
        Math.min(vm.memoryBytes(), (long) (GIB / 20 * Math.pow(200, dice.nextDouble())));
    guests.put(vm.name(), Steps.constant(new GuestLoad(bytesPerS, hotBytes)));
    return vm.withLimits(
        PAUSES_S[dice.nextInt(PAUSES_S.length)], THROTTLES[dice.nextInt(THROTTLES.length)]);
  }
}
