package waves.planner.assessment;

import com.google.common.base.Suppliers;
import java.util.List;
import java.util.function.Supplier;
import waves.planner.Forecast;
import waves.planner.cost.PlannedLinks;
import waves.planner.links.LinkRates;
import waves.site.Hop;
import waves.site.Link;
import waves.site.Site;

/** Each link's load through a planned night, in the direction in which migration uses it most. */
public final class LinkForecast {
  /** Takes one link's bytes a second, from the time last given until this one. */
  @FunctionalInterface
  public interface Listener {
    void until(double untilS, double migration, double chatter, double tenants, double budget);
  }

  private final Site site;
  private final PlannedLinks links;
  private final List<Forecast.Spell> spells;
  private final Supplier<List<LinkRates>> migration;

  LinkForecast(Site site, PlannedLinks links, List<Forecast.Spell> spells) {
    this.site = site;
    this.links = links;
    this.spells = spells;
    migration =
        Suppliers.memoize(() ->
            spells.stream()
                .map(spell -> links.room(spell.chatter()).carrying(spell.migration()))
                .toList());
  }

  public List<Link> links() {
    return site.links();
  }

  public double endS() {
    return spells.isEmpty() ? 0 : spells.getLast().untilS();
  }

  /** Plays the night of the link at this place in {@link #links}. */
  public void play(int link, Listener listener) {
    Hop out = site.outward(links().get(link));
    List<LinkRates> loads = migration.get();
    Hop hop =
        loads.stream().mapToDouble(load -> load.of(out) - load.of(out.reversed())).sum() < 0
            ? out.reversed()
            : out;
    PlannedLinks.Member member = links.member(hop);
    for (int i = 0; i < spells.size(); i++) {
      listener.until(
          spells.get(i).untilS(),
          loads.get(i).of(hop),
          links.spread(spells.get(i).chatter()).of(hop),
          member.capacity() - member.spare(),
          member.budget());
    }
  }
}
