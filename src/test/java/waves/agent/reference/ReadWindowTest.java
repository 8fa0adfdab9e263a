package waves.agent.reference;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayDeque;
import java.util.Deque;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class ReadWindowTest {
  private record Served(ReadWindow.Read read, double atS) {}

  private double nowS;
  private final ReadWindow window = new ReadWindow(() -> nowS);
  private double longestQueueS;
  private int mostAtOnce;
  private long readBytes;

  /** For a second, begins every read that the window admits. */
  private void read(double eachS, long eachBytes, boolean oneAtATime) {
    Deque<Served> queue = new ArrayDeque<>();
    for (; nowS < 1; nowS += 0.001) {
      while (!queue.isEmpty() && queue.getFirst().atS <= nowS) {
        window.end(queue.removeFirst().read, eachBytes);
      }
      while (window.isOpen() && window.begin(() -> true) instanceof ReadWindow.Read read) {
        queue.add(
            new Served(
                read, eachS + (oneAtATime && !queue.isEmpty() ? queue.getLast().atS : nowS)));
        longestQueueS = Math.max(longestQueueS, queue.getLast().atS - nowS);
        mostAtOnce = Math.max(mostAtOnce, queue.size());
        readBytes += eachBytes;
      }
    }
  }

  @ParameterizedTest
  @ValueSource(doubles = {0.002, 0.01, 0.02, 0.04})
  void storageThatServesOneReadAtATimeIsLeftAShortQueue(double eachS) {
    read(eachS, 4096, true);
    assertThat(longestQueueS).isLessThan(0.05);
  }

  @Test
  void storageThatIsOnlyFarAwayGetsAllReaders() {
    read(0.02, 4096, false);
    assertThat(mostAtOnce).isEqualTo(ReadWindow.MOST_READS);
  }

  @Test
  void readsOfWholeClustersKeepToTheRate() {
    window.allow(40e6);
    read(0.005, 1 << 20, false);
    assertThat((double) readBytes).isBetween(38e6, 44e6);
  }
}
