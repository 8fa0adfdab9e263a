package waves.planner.links;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.Test;
import waves.planner.Hall;
import waves.site.Evacuation;
import waves.site.GivenPath;
import waves.site.HallPair;
import waves.site.Link;
import waves.site.Site;

class LinkRatesTest {
  /** Four halls, each joined to two junctions and perhaps to the next hall. */
  private static Site mesh(Random dice) {
    List<Link> links = new ArrayList<>();
    List<GivenPath> paths = new ArrayList<>();
    for (int hall = 0; hall < 4; hall++) {
      if (dice.nextBoolean()) {
        links.add(new Link("next" + hall, "h" + hall, "h" + (hall + 1) % 4, 1, 0));
      }
      for (String junction : List.of("x", "y")) {
        links.add(new Link(junction + hall, "h" + hall, junction, 1, 0));
        for (int other = 0; other < hall; other++) {
          paths.add(
              new GivenPath(junction + other + hall, List.of(junction + other, junction + hall)));
        }
      }
    }
    return new Site(links, Hall.LIMITS, Evacuation.NONE, List.of(), List.of(), List.of())
        .withPaths(paths);
  }

  @Test
  void ratesHandedOutInTurnFitTheLinksTogetherAndNoneIsKeptBack() {
    var dice = new Random(1);
    for (int round = 0; round < 300; round++) {
      LinkRates rates =
          new Topology(mesh(dice))
              .rates(
                  _ -> dice.nextInt(5) * 1e9 * (dice.nextBoolean() ? 1 : dice.nextDouble(0.1, 9)));
      var shares = new LinkShares(rates);
      for (int move = 0; move < 12; move++) {
        int from = dice.nextInt(4);
        var halls = new HallPair("h" + from, "h" + (from + dice.nextInt(1, 4)) % 4);
        Map<HallPair, Double> tooMuch = shares.used();
        tooMuch.merge(halls, shares.free(halls) + 1e6, Double::sum);
        assertThat(rates.timeS(tooMuch)).isGreaterThan(1);

        boolean all = dice.nextBoolean();
        shares.add(halls, (all ? 1 : dice.nextDouble()) * shares.free(halls));
        assertThat(rates.timeS(shares.used())).isLessThan(1 + 1e-6);

        assertThat(all ? shares.balance(halls) : 0).isCloseTo(0, within(1.0));
      }
    }
  }

  @Test
  void pathsThatMeetInOneCoreNeedNoLinearProgram() {
    List<Link> links = new ArrayList<>();
    List<GivenPath> paths = new ArrayList<>();
    for (String hall : List.of("a", "b", "c", "d")) {
      for (int link = 0; link < 3; link++) {
        links.add(new Link(hall + link, hall, "core", 1, 0));
        for (int out = 0; out < 3 && !hall.equals("a"); out++) {
          paths.add(new GivenPath(out + hall + link, List.of("a" + out, hall + link)));
        }
      }
    }
    Site site = new Site(links, Hall.LIMITS, Evacuation.NONE, List.of(), List.of(), List.of());
    var dice = new Random(1);
    for (int round = 0; round < 50; round++) {
      LinkRates rates = new Topology(site.withPaths(paths)).rates(_ -> dice.nextDouble(1e9));
      Map<HallPair, Double> used = new LinkedHashMap<>();
      for (String hall : List.of("b", "c", "d")) {
        var halls = new HallPair("a", hall);
        double best = rates.solveBeside(halls, used);
        assertThat(new PathPacking(rates).beside(halls, used)).isCloseTo(best, within(1.0));
        used.put(halls, dice.nextDouble() * best);
      }
    }
    var tooMuch = Map.of(new HallPair("a", "c"), 2e9, new HallPair("a", "d"), 2e9);
    LinkRates even = new Topology(site.withPaths(paths)).rates(_ -> 1e9);
    assertThat(new PathPacking(even).beside(new HallPair("a", "b"), tooMuch)).isZero();
  }
}
