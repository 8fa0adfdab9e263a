package waves.agent.qemu;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.ByteBuffer;
import java.util.Random;
import org.junit.jupiter.api.Test;

class ScrapsTest {
  private final ByteBuffer read = ByteBuffer.allocate(4 * Scraps.MOST_BYTES);

  @Test
  void aLongReadOfEmptySectionsIsScrapsWhereverItIsCut() {
    for (int section = 0; section < 2000; section++) {
      read.put((byte) 2).putInt(2).putLong(0x10).put((byte) 0x7e).putInt(2);
    }
    for (int cut = 0; cut < 40; cut++) {
      assertThat(Scraps.end(read.slice(0, read.position() - cut))).isTrue();
    }
  }

  @Test
  void pagesAreScrapsOnlyInAShortRead() {
    assertThat(Scraps.end(read)).isFalse();
    new Random(1).nextBytes(read.array());
    assertThat(Scraps.end(read.putLong(read.limit() - Long.BYTES, 0x10))).isFalse();
    assertThat(Scraps.end(read.limit(Scraps.MOST_BYTES - 1))).isTrue();
  }
}
