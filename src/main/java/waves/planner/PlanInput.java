package waves.planner;

import java.util.Map;
import waves.planner.cost.Backlog;
import waves.planner.links.LinkState;
import waves.planner.model.Writes;
import waves.site.Hop;

/** All that a plan starts from, as {@link Planner#plan} takes it. Any thread may read it. */
public record PlanInput(Backlog backlog, Map<String, Writes> writes, Map<Hop, LinkState> links) {
  Plan plan() {
    return Planner.plan(backlog, writes, links);
  }

  PlanInput with(Backlog other) {
    return new PlanInput(other, writes, links);
  }
}
