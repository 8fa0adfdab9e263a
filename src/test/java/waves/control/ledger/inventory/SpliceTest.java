package waves.control.ledger.inventory;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

class SpliceTest {
  private static final int ROWS = 20_000;

  private record Row(int number, LongAdder comparisons) {
    @Override
    public boolean equals(@Nullable Object other) {
      comparisons.increment();
      return other instanceof Row row && row.number == number;
    }

    @Override
    public int hashCode() {
      return number;
    }
  }

  private final LongAdder comparisons = new LongAdder();
  private final List<Row> old =
      IntStream.range(0, ROWS).mapToObj(i -> new Row(i, comparisons)).toList();

  private void assertCheapEditTo(List<Row> next) {
    Splice<Row> splice = Splice.between(old, next);
    assertThat(comparisons.sumThenReset()).isLessThan(20L * ROWS);
    assertThat(splice.fresh().size()).isLessThan(ROWS / 10);
    assertThat(splice.appliedTo(old)).isEqualTo(next);

    List<Row> fresh = new ArrayList<>();
    splice.forEachFresh(place -> fresh.add(next.get(place)));
    assertThat(fresh).isEqualTo(splice.fresh());
  }

  @Test
  void rowsMayComeInAnyOrder() {
    List<Row> next = new ArrayList<>(old);
    Collections.addAll(next, new Row(-1, comparisons), old.getFirst());
    Collections.shuffle(next, new Random(1));
    assertCheapEditTo(next);
  }

  @Test
  void aLongRunOfRowsMayBeDropped() {
    assertCheapEditTo(old.subList(ROWS / 4, ROWS));
  }
}
