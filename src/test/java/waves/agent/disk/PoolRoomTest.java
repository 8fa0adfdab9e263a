package waves.agent.disk;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import com.google.common.base.Ticker;
import java.io.IOException;
import org.junit.jupiter.api.Test;
import waves.agent.disk.Nbd.Extent;
import waves.agent.disk.PoolRoom.Figures;

class PoolRoomTest {
  private static final long OBJECT_BYTES = 4 << 20;

  private long nowNs;
  private Figures figures = new Figures(3 * OBJECT_BYTES, 0);
  private final PoolRoom room =
      new PoolRoom(
          () -> figures,
          new Ticker() {
            @Override
            public long read() {
              return nowNs;
            }
          });

  private boolean admits(String copy, long object) throws IOException {
    return room.admits(copy, OBJECT_BYTES, new Extent(object * OBJECT_BYTES + 512, 4096));
  }

  private void cephSays(long usableObjects, long afterNs) {
    nowNs += afterNs;
    figures = new Figures(usableObjects * OBJECT_BYTES, nowNs);
  }

  @Test
  void eachObjectThatAnyCopyBeginsCountsInFullAndOnce() throws IOException {
    assertThat(admits("web", 0) && admits("web", 7) && admits("db", 0)).isTrue();
    assertThat(admits("web", 1)).isFalse();
    assertThat(admits("web", 7)).isTrue();
  }

  @Test
  void figuresThatMayLackTheLastWritesGiveNoMoreRoom() throws IOException {
    assertThat(room.admits("web", OBJECT_BYTES, new Extent(0, 3 * OBJECT_BYTES))).isTrue();
    cephSays(3, PoolRoom.FIGURES_LAG.toNanos());
    assertThat(admits("web", 3)).isFalse();
    cephSays(1, 1);
    assertThat(admits("web", 3)).isTrue();
    assertThat(admits("web", 4)).isFalse();
  }

  @Test
  void aCopyIsRefusedOnceCephItselfShowsNoRoom() throws IOException {
    assertThat(admits("web", 0)).isTrue();
    cephSays(0, 1);
    assertThat(admits("web", 0)).isTrue();
    room.forget("web");
    assertThatIOException()
        .isThrownBy(() -> admits("web", 0))
        .withMessageContaining("no space left");
  }
}
