package waves.world.generate;

import com.google.common.collect.ImmutableList;
import com.google.common.collect.Iterables;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import waves.site.Evacuation;
import waves.site.GivenPath;
import waves.site.Host;
import waves.site.Link;
import waves.site.Site;
import waves.world.LinkLoad;
import waves.world.Steps;
import waves.world.World;

/**
 * Adds an empty hall, half the size of the destination. It has dice of its own, so a seed keeps the
 * rest of its site.
 */
final class ThirdHall {
  private static final String HALL = "hall-c";
  private static final String JUNCTION = "core";

  private ThirdHall() {}

  static World added(Recipe recipe, World world) {
    if (!recipe.has(Trait.MANY_HALLS)) {
      return world;
    }
    Dice dice = new Dice(recipe.seed() + HALL.hashCode()).fork();
    Site site = world.site();
    String a = site.evacuation().from();
    String b = site.evacuation().targets().getFirst();
    List<Host> hosts = new ArrayList<>(site.hosts());
    List<Host> models = site.hosts().stream().filter(host -> host.hall().equals(b)).toList();
    for (int i = 0; i < Math.max(2, models.size() / 2); i++) {
      hosts.add(
          Hall.like(
              models.get(i % models.size()),
              "c-%04d".formatted(i),
              HALL,
              "rc-%03d".formatted(i / 2)));
    }
    double direct = site.links().stream().mapToDouble(Link::bytesPerS).sum();
    List<Link> more =
        new ArrayList<>(
            List.of(
                new Link("a-core", a, JUNCTION, direct * dice.pick(List.of(0.5, 0.75)), 0),
                new Link("core-b", b, JUNCTION, direct / 2, 0),
                new Link("core-c", JUNCTION, HALL, direct / 2, 0)));
    List<GivenPath> paths =
        new ArrayList<>(
            List.of(
                new GivenPath("a-core-b", List.of("a-core", "core-b")),
                new GivenPath("a-core-c", List.of("a-core", "core-c"))));
    if (dice.chance(0.5)) {
      more.add(new Link("a-c", a, HALL, direct / 4, 0));
    }
    if (dice.chance(0.5)) {
      more.add(new Link("b-c", b, HALL, direct, 0));
    } else {
      paths.add(new GivenPath("b-core-c", List.of("core-b", "core-c")));
    }
    Map<String, Steps<LinkLoad>> loads = new HashMap<>(world.links());
    loads.putAll(GeneratedLinks.loads(recipe, more, world.floorS(), dice));
    Site wider =
        site.withHosts(hosts)
            .withLinks(ImmutableList.copyOf(Iterables.concat(site.links(), more)))
            .withPaths(paths)
            .withEvacuation(new Evacuation(a, List.of(b, HALL), site.evacuation().withinS(), null));
    return new World(wider, world.guests(), loads, world.traffic(), world.faults());
  }
}
