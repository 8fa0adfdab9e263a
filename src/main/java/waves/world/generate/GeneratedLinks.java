package waves.world.generate;

import static waves.site.Units.GBPS;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import waves.site.Link;
import waves.world.LinkLoad;
import waves.world.Steps;
import waves.world.Steps.Change;

/** Links sized for a night's work, and what their tenants do. */
final class GeneratedLinks {
  private static final double GBPS_PER_VM = 160.0 / 9000;
  private static final int STEPS_A_NIGHT = 20;

  private GeneratedLinks() {}

  static List<Link> draw(Recipe recipe, String from, String to, Dice dice) {
    double speed = recipe.has(Trait.FAST_LINKS) ? 10 : 1;
    double totalGbps = Math.max(40, speed * recipe.vms() * GBPS_PER_VM);
    double eachGbps =
        speed > 1 && totalGbps > 1200 ? 400 : totalGbps > 320 ? 100 : totalGbps >= 80 ? 40 : 20;
    List<Link> links = new ArrayList<>();
    for (double made = 0;
        made < totalGbps - eachGbps / 4;
        made += links.getLast().bytesPerS() / GBPS) {
      double gbps =
          eachGbps
              * (recipe.has(Trait.UNLIKE_LINKS) ? dice.pick(List.of(0.25, 0.5, 1.0, 1.25)) : 1);
      links.add(new Link("link-" + (links.size() + 1), from, to, gbps * GBPS, 0));
    }
    return links;
  }

  /** Loads that wander for two nights of the given length, with any trouble in the first. */
  static Map<String, Steps<LinkLoad>> loads(
      Recipe recipe, List<Link> links, double nightS, Dice dice) {
    boolean trouble = recipe.has(Trait.LINK_TROUBLE);
    Link failing = dice.pick(links);
    double failedShare = dice.pick(List.of(0.0, 0.0, 0.5));
    int failure = 2 + dice.below(STEPS_A_NIGHT - 6);
    int surge = 2 + dice.below(STEPS_A_NIGHT - 6);
    double stepS = Math.ceil(nightS / STEPS_A_NIGHT);
    Map<String, Steps<LinkLoad>> loads = new LinkedHashMap<>();
    for (Link link : links) {
      List<Change<LinkLoad>> changes = new ArrayList<>();
      for (int step = 0; step < 2 * STEPS_A_NIGHT; step++) {
        boolean failed = trouble && link.equals(failing) && step >= failure && step < failure + 2;
        boolean surging = trouble && step >= surge && step < surge + 4;
        double capacity = link.bytesPerS() * (failed ? failedShare : 1);
        double tenants = capacity * (surging ? dice.between(0.38, 0.46) : dice.between(0.15, 0.25));
        changes.add(new Change<>(step * stepS, new LinkLoad(capacity, Dice.tidy(tenants, GBPS))));
      }
      loads.put(link.name(), new Steps<>(new LinkLoad(link.bytesPerS(), 0), changes));
    }
    return loads;
  }
}
