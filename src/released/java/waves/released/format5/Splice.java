package waves.released.format5;

import com.google.common.collect.Lists;
import java.util.ArrayList;
import java.util.List;

/**
 * One list as an edit of another.
 *
 * @param fresh the items that are not taken from the other
 * @param runs threes of numbers: so many fresh items, and then from this place in the other, so
 *     many
 */
record Splice<T>(List<T> fresh, List<Integer> runs) {

  /** The edited list, which is {@code old} itself if nothing differs. */
  List<T> appliedTo(List<T> old) {
    if (runs.equals(List.of(0, 0, old.size()))) {
      return old;
    }
    List<T> next = new ArrayList<>(old.size() + fresh.size());
    int taken = 0;
    for (List<Integer> run : Lists.partition(runs, 3)) {
      next.addAll(fresh.subList(taken, taken + run.get(0)));
      next.addAll(old.subList(run.get(1), run.get(1) + run.get(2)));
      taken += run.get(0);
    }
    return List.copyOf(next);
  }
}
