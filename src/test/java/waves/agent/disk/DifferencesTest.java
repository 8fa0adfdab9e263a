package waves.agent.disk;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import waves.agent.disk.Nbd.Extent;

final class DifferencesTest {
  private static final int PAGE = Nbd.PAGE_BYTES;
  private static final int BATCH_PAGES = 8192;
  private static final int BATCHES = 8;

  /** A record's header, a position, a length and a SHA-256. */
  private static final int HASH_BYTES = 52;

  private final BitSet written = new BitSet();
  private long hashedBytes;
  private long wireBytes;

  @ParameterizedTest
  @ValueSource(doubles = {0.02, 0.1, 0.5, 0.8, 0.9, 0.97, 1})
  void sendsEveryWrittenPageAndAtMostAFifthMore(double share) throws IOException {
    var draws = new Random(1);
    for (int page = 0; page < BATCHES * BATCH_PAGES; page++) {
      written.set(page, draws.nextDouble() < share);
    }
    var unsent = (BitSet) written.clone();

    var differences = new Differences();
    for (long i = 0; i < BATCHES; i++) {
      var batch = new Extent(i * BATCH_PAGES * PAGE, BATCH_PAGES * PAGE);
      for (Extent sent : differences.within(List.of(batch), this::differing)) {
        unsent.clear((int) (sent.offset() / PAGE), (int) (sent.end() / PAGE));
        wireBytes += sent.length();
      }
    }

    assertThat(unsent.cardinality()).isZero();
    assertThat((double) wireBytes).isLessThan(1.2 * written.cardinality() * PAGE);
    if (share == 1) {
      assertThat(hashedBytes).isLessThan(2L * BATCH_PAGES * PAGE);
    }
  }

  private List<Extent> differing(List<Extent> extents) {
    List<Extent> found = new ArrayList<>();
    for (Extent extent : extents) {
      for (long at = extent.offset(); at < extent.end(); at += Nbd.PIECE_BYTES) {
        var piece = new Extent(at, Math.min(Nbd.PIECE_BYTES, extent.end() - at));
        hashedBytes += piece.length();
        wireBytes += HASH_BYTES;
        if (!written.get((int) (at / PAGE), (int) (piece.end() / PAGE)).isEmpty()) {
          found.add(piece);
        }
      }
    }
    return found;
  }
}
