package waves.planner.order;

import com.google.common.collect.Lists;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** Where self-contained parts of a plan are worked out. The planner itself has no threads. */
public interface SideWork {
  /** Does each part when its result is asked for. */
  SideWork IN_TURN =
      new SideWork() {
        @Override
        public <T> Supplier<T> start(Supplier<T> work) {
          return work;
        }
      };

  /** So many items are worth handing to another thread. */
  int PART_SIZE = 1000;

  /** May begin the work at once. What it returns gives the result, and is asked once. */
  <T> Supplier<T> start(Supplier<T> work);

  /** Works through a list in parts that do not depend on each other, and waits for them all. */
  default <T> void inParts(List<T> items, Consumer<List<T>> work) {
    Lists.partition(items, PART_SIZE).stream()
        .map(part ->
            start(() -> {
              work.accept(part);
              return part;
            }))
        .toList()
        .forEach(part -> {
          var _ = part.get();
        });
  }
}
