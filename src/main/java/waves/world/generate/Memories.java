package waves.world.generate;

import static waves.site.Units.GBPS;
import static waves.site.Units.MB;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import waves.site.CompressionPolicy;
import waves.site.Host;
import waves.site.Site;
import waves.site.Vm;
import waves.world.GuestMemory;
import waves.world.Steps;
import waves.world.Steps.Change;
import waves.world.World;

/** Gives a hall memory that compresses, and its hosts the cores for that. */
final class Memories {
  /** Databases, caches, JVMs, builds and idle guests, each as often as it is listed. */
  private static final List<GuestMemory> KINDS =
      List.of(
          kind(0.33, 270),
          kind(0.33, 270),
          kind(0.36, 250),
          kind(0.40, 240),
          kind(0.30, 290),
          kind(0.30, 290),
          kind(0.19, 320),
          kind(0.33, 280));

  /** A guest that holds media, or data that it has encrypted. */
  private static final GuestMemory DENSE = kind(0.95, 1450);

  private static final double FORBIDDING_CHANCE = 0.02;
  private static final int MOST_CHANGING_GUESTS = 200;
  private static final int MOST_SPELLS = 200;

  private Memories() {}

  private static GuestMemory kind(double packed, double coreMbS) {
    return new GuestMemory(packed, coreMbS * MB);
  }

  static World added(Recipe recipe, World hall, Dice dice) {
    Dice coreDice = dice.fork();
    Site site = hall.site();
    if (recipe.has(Trait.UNLIKE_CORES)) {
      site = site.withHosts(site.hosts().stream().map(host -> withCores(host, coreDice)).toList());
    } else if (recipe.has(Trait.FAST_LINKS)) {
      site = site.withHosts(site.hosts().stream().map(h -> withFewCores(h, coreDice)).toList());
    }
    if (!recipe.has(Trait.COMPRESSIBLE)
        && !recipe.has(Trait.FAST_LINKS)
        && !recipe.has(Trait.STOPS_COMPRESSING)
        && !recipe.has(Trait.CACHED)) {
      return hall.withSite(site);
    }
    double denseShare = dice.between(0.05, 0.4);
    Map<String, Steps<GuestMemory>> memories = new HashMap<>();
    List<Vm> vms = new ArrayList<>();
    for (Vm vm : site.vms()) {
      GuestMemory memory =
          dice.chance(denseShare) ? varied(DENSE, 0.04, dice) : varied(dice.pick(KINDS), 0.2, dice);
      memories.put(vm.name(), Steps.constant(memory));
      vms.add(vm.withCompression(policy(recipe, memory, dice)));
    }
    if (recipe.has(Trait.STOPS_COMPRESSING)) {
      List<Vm> moving = dice.shuffled(site.moving());
      for (Vm vm : moving.subList(0, Math.clamp(moving.size() / 3, 1, MOST_CHANGING_GUESTS))) {
        memories.computeIfPresent(
            vm.name(), (_, usual) -> spells(usual.initial(), vm, hall.site(), dice));
      }
    }
    return hall.withSite(site.withVms(vms)).withMemories(memories);
  }

  private static Host withCores(Host host, Dice dice) {
    return host.withMigrationCores(dice.chance(0.03) ? 0 : dice.pick(List.of(1, 2, 4, 4, 6, 8)));
  }

  private static Host withFewCores(Host host, Dice dice) {
    boolean modern = host.migrationBytesPerS() >= 100 * GBPS;
    return host.withMigrationCores(dice.pick(modern ? List.of(2, 3, 4) : List.of(1, 1, 1, 2)));
  }

  private static GuestMemory varied(GuestMemory kind, double sigma, Dice dice) {
    return new GuestMemory(
        Math.min(1, Dice.tidy(dice.logNormal(kind.packed(), sigma), 0.1)),
        Math.rint(kind.coreBytesPerS() / MB * dice.between(0.8, 1.2)) * MB);
  }

  private static CompressionPolicy policy(Recipe recipe, GuestMemory truth, Dice dice) {
    boolean allowed = !dice.chance(recipe.has(Trait.STRICT_GUESTS) ? 0.15 : FORBIDDING_CHANCE);
    boolean guessed = recipe.has(Trait.WRONG_GUESSES) && dice.chance(0.5);
    return new CompressionPolicy(
        allowed,
        guessed ? Math.clamp(Dice.tidy(dice.logNormal(truth.packed(), 0.5), 1), 0.05, 1) : null);
  }

  /** Each spell lasts about as long as a copy of the guest, so that many begin in one. */
  private static Steps<GuestMemory> spells(GuestMemory usual, Vm vm, Site site, Dice dice) {
    double untilS = site.evacuation().deadlineEpochMs(0) / 1000.0;
    double meanS =
        Math.max(2.0 * vm.memoryBytes() / site.limits().streamBytesPerS(), untilS / MOST_SPELLS);
    List<Change<GuestMemory>> changes = new ArrayList<>();
    for (double atS = 0; atS < untilS; ) {
      atS += Math.ceil(meanS * dice.between(0.2, 1.8));
      changes.add(new Change<>(atS, changes.size() % 2 == 0 ? GuestMemory.INCOMPRESSIBLE : usual));
    }
    return new Steps<>(usual, changes);
  }
}
