package waves.planner.cost;

import it.unimi.dsi.fastutil.doubles.DoubleArrays;
import it.unimi.dsi.fastutil.ints.Int2DoubleOpenHashMap;
import org.jspecify.annotations.Nullable;

/** A sum for each of one list of {@link Resources}: of rates in use, or of work yet to be done. */
public final class Load {
  private static final int MOST_HASHED = 1024;

  /** By index. One group's load is as small as the group, however large the hall. */
  private final Int2DoubleOpenHashMap sums = new Int2DoubleOpenHashMap();

  /** The same for a load of many resources, in which a look-up would miss the cache twice. */
  private double @Nullable [] table;

  /** Adds a move's amount, which may be negative, to each resource at that resource's cost. */
  public void add(ResourceCosts needs, double amount) {
    for (int i = 0; i < needs.size(); i++) {
      add(needs.resource(i).index(), amount * needs.cost(i));
    }
  }

  private void add(int index, double amount) {
    if (table != null) {
      table = DoubleArrays.grow(table, index + 1);
      table[index] += amount;
      return;
    }
    sums.addTo(index, amount);
    if (sums.size() > MOST_HASHED) {
      table = new double[0];
      sums.int2DoubleEntrySet().forEach(sum -> add(sum.getIntKey(), sum.getDoubleValue()));
    }
  }

  public double of(SharedResource resource) {
    int index = resource.index();
    return table == null ? sums.get(index) : index < table.length ? table[index] : 0;
  }

  /** How long the resource needs for its work, at its full capacity. */
  public double seconds(SharedResource resource) {
    return of(resource) / resource.perS();
  }

  /** How long the busiest of a move's resources of that kind needs. */
  public double longestS(ResourceCosts needs, SharedResource.Kind kind) {
    double longestS = 0;
    for (int i = 0; i < needs.size(); i++) {
      if (needs.resource(i).kind() == kind) {
        longestS = Math.max(longestS, seconds(needs.resource(i)));
      }
    }
    return longestS;
  }

  /** How long the busiest of all a move's resources needs. */
  public double longestS(ResourceCosts needs) {
    double longestS = 0;
    for (int i = 0; i < needs.size(); i++) {
      longestS = Math.max(longestS, seconds(needs.resource(i)));
    }
    return longestS;
  }

  public void clear() {
    sums.clear();
    table = null;
  }
}
