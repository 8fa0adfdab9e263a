package waves.world;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.UnaryOperator;

/**
 * A value that changes at given times.
 *
 * @param initial what holds before the first change
 * @param changes put in time order; of two at one time, the later in the list holds
 */
public record Steps<T>(T initial, List<Change<T>> changes) {
  /** A value that holds from {@code atS} until the next change. */
  public record Change<T>(double atS, T value) {}

  public Steps {
    changes = changes.stream().sorted(Comparator.comparingDouble(Change::atS)).toList();
  }

  public static <T> Steps<T> constant(T value) {
    return new Steps<>(value, List.of());
  }

  public T at(double atS) {
    int passed = passed(atS);
    return passed == 0 ? initial : changes.get(passed - 1).value();
  }

  /** The time of the first change after this moment, or infinity. */
  public double nextChange(double atS) {
    int passed = passed(atS);
    return passed < changes.size() ? changes.get(passed).atS() : Double.POSITIVE_INFINITY;
  }

  /** The same, but what holds at time 0 has always held. */
  Steps<T> heldFromTheStart() {
    return new Steps<>(at(0), changes.subList(passed(0), changes.size()));
  }

  /** The same from that time on, which may be infinite, and another value until then. */
  Steps<T> precededBy(T first, double untilS) {
    List<Change<T>> later = new ArrayList<>(changes.subList(passed(untilS), changes.size()));
    if (Double.isFinite(untilS)) {
      later.add(new Change<>(untilS, at(untilS)));
    }
    return new Steps<>(first, later);
  }

  Steps<T> shrink(int factor, UnaryOperator<T> smaller) {
    return new Steps<>(
        smaller.apply(initial),
        changes.stream()
            .map(change -> new Change<>(change.atS() / factor, smaller.apply(change.value())))
            .toList());
  }

  private int passed(double atS) {
    int low = 0;
    int high = changes.size();
    while (low < high) {
      int middle = (low + high) >>> 1;
      if (changes.get(middle).atS() <= atS) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low;
  }
}
