package waves.control.ledger.inventory;

import com.google.common.base.Suppliers;
import com.google.common.collect.Lists;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntConsumer;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/**
 * One list as an edit of another.
 *
 * @param fresh the items that are not taken from the other
 * @param runs threes of numbers: so many fresh items, and then from this place in the other, so
 *     many
 */
record Splice<T>(List<T> fresh, List<Integer> runs) {
  /** How far ahead an item is sought. */
  private static final int REACH = 128;

  /** After so many items were sought in vain, an index of the other list is worth its cost. */
  private static final int MOST_MISSES = 1_000;

  static <T> Splice<T> between(List<T> old, List<T> next) {
    var splice = new Splice<T>(new ArrayList<>(), new ArrayList<>());
    Supplier<Map<T, Integer>> places = Suppliers.memoize(() -> places(old));
    int at = 0;
    int from = 0;
    while (at < next.size()) {
      int freshAt = at;
      for (; at < next.size(); at++) {
        T item = next.get(at);
        int place =
            splice.fresh.size() < MOST_MISSES
                ? placeAhead(old, from, item)
                : places.get().getOrDefault(item, -1);
        if (place >= 0) {
          from = place;
          break;
        }
        splice.fresh.add(item);
      }
      int kept = 0;
      while (at + kept < next.size()
          && from + kept < old.size()
          && next.get(at + kept).equals(old.get(from + kept))) {
        kept++;
      }
      Collections.addAll(splice.runs, at - freshAt, from, kept);
      at += kept;
      from += kept;
    }
    return splice;
  }

  private static <T> int placeAhead(List<T> items, int from, T item) {
    int skipped = items.subList(from, Math.min(items.size(), from + REACH)).indexOf(item);
    return skipped < 0 ? -1 : from + skipped;
  }

  private static <T> Map<T, Integer> places(List<T> items) {
    Map<T, Integer> places = HashMap.newHashMap(items.size());
    IntStream.range(0, items.size()).forEach(place -> places.putIfAbsent(items.get(place), place));
    return places;
  }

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

  /** Gives the place in the edited list of each fresh item. */
  void forEachFresh(IntConsumer place) {
    int at = 0;
    for (List<Integer> run : Lists.partition(runs, 3)) {
      IntStream.range(at, at + run.get(0)).forEach(place);
      at += run.get(0) + run.get(2);
    }
  }
}
