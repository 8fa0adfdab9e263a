package waves.world.generate;

import static java.util.Objects.requireNonNull;
import static waves.site.Units.GBPS;

import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import waves.site.Evacuation;
import waves.site.Flow;
import waves.site.Host;
import waves.site.Limits;
import waves.site.Link;
import waves.site.Site;
import waves.site.Vm;
import waves.world.GuestLoad;
import waves.world.Steps;
import waves.world.World;

/**
 * Makes a hall that can be emptied: the destination takes every VM, every declared group converges
 * within its limits, and the deadline leaves time for the narrowest path.
 */
public final class Generator {
  private static final double DEADLINE_SLACK_S = 600;

  private final Recipe recipe;
  private final Dice dice;
  private final Limits limits;
  private final List<App> apps;
  private final Hall source;
  private final Hall destination;
  private final List<Link> links;

  private Generator(Recipe recipe) {
    this.recipe = recipe;
    this.dice = new Dice(recipe.seed());
    double rackGbps = recipe.has(Trait.TIGHT_RACKS) ? 20 : 100;
    // Made-up guests have no secrets that compression could leak.
    Limits usual = Limits.usual(rackGbps * GBPS).withCompression(true);
    this.limits = recipe.has(Trait.FAST_LINKS) ? usual.withStream(25 * GBPS) : usual;
    this.apps =
        App.draw(recipe, limits, dice.fork()).stream()
            .map(app -> GeneratedRules.placed(app, recipe))
            .toList();
    // A small hall has small hosts, so that it still has several.
    int scale = recipe.vms() < 200 ? 1 : 4;
    double fill = recipe.has(Trait.FULL_DESTINATION) ? 0.98 : 0.85;
    this.source = new Hall("a", 128 * scale, 0.75, recipe, limits, dice.fork());
    this.destination = new Hall("b", 200 * scale, fill, recipe, limits, dice.fork());
    this.links = GeneratedLinks.draw(recipe, source.name(), destination.name(), dice.fork());
  }

  public static World generate(Recipe recipe) {
    var generator = new Generator(recipe);
    World halls = ThirdHall.added(recipe, generator.world());
    World troubled = GeneratedTroubles.added(recipe, halls, generator.dice.fork());
    World whole = Memories.added(recipe, troubled, generator.dice.fork());
    World scripted = Scripts.added(recipe, whole, generator.dice.fork());
    World withDisks = GuestDisks.added(recipe, scripted, generator.dice.fork());
    World cached = PageCaches.added(recipe, withDisks, generator.dice.fork());
    World paused = PausedVms.added(recipe, cached, generator.dice.fork());
    return GeneratedShutOffVms.added(recipe, paused, generator.dice.fork());
  }

  /** A hall with this many VMs to move, and the traits that the seed picks. */
  public static World hall(int vms, long seed) {
    return generate(Recipe.drawn(vms, seed));
  }

  /** From 6 to 30 VMs of 1 to 16 GiB, which cross in about a minute: a hall to throw faults at. */
  public static World small(long seed) {
    return small(seed, Set.of());
  }

  /** The same, with these traits too. */
  public static World small(long seed, Set<Trait> more) {
    Recipe drawn = Recipe.drawn(6 + new Dice(seed).below(25), seed);
    return generate(new Recipe(drawn.vms(), seed, Sets.union(drawn.traits(), more))).shrink(4);
  }

  private World world() {
    List<Vm> moving = house();
    List<Host> hosts =
        Stream.concat(source.hosts().stream(), destination.hosts().stream()).toList();
    double capacity = links.stream().mapToDouble(Link::bytesPerS).sum();
    double nightS =
        moving.stream().mapToDouble(Vm::memoryBytes).sum() / (capacity * limits.migrationShare());

    var guests = new GeneratedGuests(recipe, nightS, dice.fork());
    Map<String, Steps<GuestLoad>> loads = new HashMap<>();
    Map<String, Host> hostsByName = Maps.uniqueIndex(hosts, Host::name);
    List<Vm> vms = new ArrayList<>();
    double longestS = longestS(nightS, moving);
    for (App drawn : apps) {
      List<Vm> housed =
          drawn.vms().stream().map((drawn.resident() ? destination : source)::housed).toList();
      double bytesPerS =
          Math.min(slowestPath(housed, hostsByName), capacity * limits.migrationShare());
      var app =
          new App(GeneratedRules.timed(housed, recipe, longestS, bytesPerS), drawn.resident());
      for (List<Vm> unit : app.units()) {
        loads.putAll(guests.draw(unit, slowestPath(unit, hostsByName)));
        unit.forEach(vm -> vms.add(guests.guessed(vm, requireNonNull(loads.get(vm.name())).at(0))));
      }
    }

    var traffic = new GeneratedTraffic(recipe, dice.fork());
    List<Flow> flows = traffic.draw(apps, capacity);
    var evacuation =
        new Evacuation(
            source.name(),
            destination.name(),
            Math.ceil((1.6 * longestS + DEADLINE_SLACK_S) / 60) * 60,
            null);
    var site = new Site(links, limits, evacuation, hosts, List.copyOf(vms), traffic.asKnown(flows));
    return new World(
        site, loads, GeneratedLinks.loads(recipe, links, nightS, dice.fork()), flows, List.of());
  }

  /** Builds both halls, and returns the VMs to move, on their hosts. */
  private List<Vm> house() {
    List<Vm> moving = vmsOf(false);
    source.pack(dice.fork().shuffled(moving));
    destination.pack(vmsOf(true));
    Comparator<Vm> spreadThenLargest =
        Comparator.comparing((Vm vm) -> vm.spreadGroup().isEmpty())
            .thenComparingInt(vm -> -vm.rules().needs().size())
            .thenComparingLong(vm -> -vm.memoryBytes());
    destination.pack(moving.stream().sorted(spreadThenLargest).toList());
    return moving.stream().map(source::housed).toList();
  }

  private List<Vm> vmsOf(boolean resident) {
    return apps.stream()
        .filter(app -> app.resident() == resident)
        .flatMap(app -> app.vms().stream())
        .toList();
  }

  private double slowestPath(List<Vm> unit, Map<String, Host> hosts) {
    double rate = Math.min(limits.streamBytesPerS(), limits.rackBudgetBytesPerS());
    for (Vm vm : unit) {
      rate = Math.min(rate, requireNonNull(hosts.get(vm.host())).migrationBytesPerS());
    }
    return rate;
  }

  /** How long the narrowest path needs. */
  private double longestS(double nightS, List<Vm> moving) {
    double bytes = moving.stream().mapToDouble(Vm::memoryBytes).sum();
    double longestS = nightS;
    for (Hall hall : List.of(source, destination)) {
      long racks = hall.hosts().stream().map(Host::rack).distinct().count();
      longestS = Math.max(longestS, bytes / (racks * limits.rackBudgetBytesPerS()));
      for (Host host : hall.hosts()) {
        longestS =
            Math.max(longestS, Math.min(bytes, host.memoryBytes()) / host.migrationBytesPerS());
      }
    }
    return longestS;
  }
}
