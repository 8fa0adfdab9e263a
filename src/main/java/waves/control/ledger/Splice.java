package waves.control.ledger;

import com.google.common.collect.Lists;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;

/**
 * One list as an edit of another that has much the same order.
 *
 * @param fresh the items that are not taken from the other
 * @param runs threes of numbers: so many fresh items, and then from this place in the other, so
 *     many
 */
record Splice<T>(List<T> fresh, List<Integer> runs) {
  /** How far ahead an item is sought. */
  private static final int REACH = 4_096;

  /** After so many items were sought in vain, the rest count as fresh. */
  private static final int MOST_MISSES = 20_000;

  static <T> Splice<T> between(List<T> old, List<T> next) {
    var splice = new Splice<T>(new ArrayList<>(), new ArrayList<>());
    int at = 0;
    int from = 0;
    while (at < next.size()) {
      int freshAt = at;
      int skipped = -1;
      for (; at < next.size(); at++) {
        if (splice.fresh.size() < MOST_MISSES) {
          skipped = old.subList(from, Math.min(old.size(), from + REACH)).indexOf(next.get(at));
        }
        if (skipped >= 0) {
          from += skipped;
          break;
        }
        splice.fresh.add(next.get(at));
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
