package waves.cli.rehearse;

import static java.util.Objects.requireNonNullElse;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Collections;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import waves.cli.common.Exit;
import waves.cli.common.NewFolder;
import waves.cli.common.Output;
import waves.site.BadInput;
import waves.world.FaultDraw;
import waves.world.World;
import waves.world.WorldWriter;
import waves.world.generate.Generator;
import waves.world.generate.Recipe;
import waves.world.generate.Region;
import waves.world.generate.Trait;

@Command(
    name = "generate",
    description = "Make a site, with its lab/, from a seed.",
    sortOptions = false)
final class GenerateCommand implements Callable<Integer> {
  private static final int MOST_FAULTS = 10_000;

  @Mixin Output output;

  @Option(names = "--out", required = true, paramLabel = "DIR", description = "A new folder.")
  Path out;

  @Option(names = "--vms", paramLabel = "N", description = "VMs to move (default: 9000).")
  int vms = 9000;

  @Option(names = "--region", paramLabel = "N", description = "Add other halls, for N VMs in all.")
  @Nullable Integer region;

  @Option(
      names = "--region-hosts",
      paramLabel = "N",
      description = "The hosts of that region (default: one for 10 VMs, up to 50000).")
  @Nullable Integer regionHosts;

  @Option(names = "--seed", paramLabel = "N", description = "Decides all else (default: 1).")
  long seed = 1;

  @Option(
      names = "--plain",
      description = "Start from no traits, not from those that the seed picks.")
  boolean plain;

  @Option(
      names = "--troubled",
      description = "Add troubles that the seed picks: the last five of the traits.")
  boolean troubled;

  @Option(
      names = "--with",
      split = ",",
      paramLabel = "TRAIT",
      description = "Add traits: ${COMPLETION-CANDIDATES}.")
  List<Trait> with = List.of();

  @Option(names = "--without", split = ",", paramLabel = "TRAIT", description = "Leave traits out.")
  List<Trait> without = List.of();

  @Option(
      names = "--faults",
      paramLabel = "N",
      description = "Draw about this many faults (default: 0).")
  int faults;

  /** The site that was made. {@code vms} counts those to move. */
  record Made(String site, int vms, int hosts, int links, double floorS, List<String> traits) {}

  @Override
  public Integer call() throws IOException {
    if (faults < 0 || faults > MOST_FAULTS) {
      throw new BadInput("--faults must be from 0 to " + MOST_FAULTS);
    }
    if (!Collections.disjoint(with, without)) {
      throw new BadInput("A trait cannot be in both --with and --without.");
    }
    if (region == null && regionHosts != null) {
      throw new BadInput("--region-hosts goes with --region.");
    }
    NewFolder.require(out);
    Set<Trait> traits = EnumSet.noneOf(Trait.class);
    if (!plain) {
      traits.addAll(Recipe.drawn(vms, seed).traits());
    }
    if (troubled) {
      Recipe.troubled(vms, seed).traits().stream().filter(Trait::isTrouble).forEach(traits::add);
    }
    traits.addAll(with);
    without.forEach(traits::remove);

    var recipe = new Recipe(vms, seed, traits);
    World world =
        region == null
            ? Generator.generate(recipe)
            : new Region(region, requireNonNullElse(regionHosts, Math.min(region / 10, 50_000)))
                .around(recipe);
    double floorS = world.floorS();
    if (faults > 0) {
      world = world.withFaults(FaultDraw.draw(world.site(), seed, floorS, floorS / faults));
    }
    WorldWriter.write(world, out);
    var made =
        new Made(
            out.toString(),
            vms,
            world.site().hosts().size(),
            world.site().links().size(),
            floorS,
            traits.stream().map(Trait::toString).toList());
    output.print(
        made,
        words ->
            words.printf(
                "%s: %,d VMs to move, %,d hosts, %d links, a floor of %,.0f s, traits %s%n",
                out, vms, made.hosts(), made.links(), floorS, traits));
    return Exit.OK;
  }
}
