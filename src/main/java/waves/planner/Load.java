package waves.planner;

import it.unimi.dsi.fastutil.ints.Int2DoubleOpenHashMap;

/** A sum for each of one list of {@link Resources}: of rates in use, or of work yet to be done. */
public final class Load {
  /** By index. One group's load is as small as the group, however large the hall. */
  private final Int2DoubleOpenHashMap sums = new Int2DoubleOpenHashMap();

  /** Adds a move's amount, which may be negative, to each resource at that resource's cost. */
  public void add(Needs needs, double amount) {
    for (int i = 0; i < needs.size(); i++) {
      sums.addTo(needs.resource(i).index(), amount * needs.cost(i));
    }
  }

  /** Adds the amount as it is to each of a move's resources. */
  public void addEach(Needs needs, double amount) {
    for (int i = 0; i < needs.size() && amount != 0; i++) {
      sums.addTo(needs.resource(i).index(), amount);
    }
  }

  public double of(Resource resource) {
    return sums.get(resource.index());
  }

  /** How long the resource needs for its work, at its full capacity. */
  public double seconds(Resource resource) {
    return of(resource) / resource.perS();
  }

  /** How long the busiest of a move's resources of that kind needs. */
  public double longestS(Needs needs, Resource.Kind kind) {
    double longestS = 0;
    for (int i = 0; i < needs.size(); i++) {
      if (needs.resource(i).kind() == kind) {
        longestS = Math.max(longestS, seconds(needs.resource(i)));
      }
    }
    return longestS;
  }

  /** How long the busiest of all a move's resources needs. */
  public double longestS(Needs needs) {
    double longestS = 0;
    for (int i = 0; i < needs.size(); i++) {
      longestS = Math.max(longestS, seconds(needs.resource(i)));
    }
    return longestS;
  }

  public void clear() {
    sums.clear();
  }
}
