package waves.agent.reference;

import static org.assertj.core.api.Assertions.assertThat;
import static waves.agent.hypervisor.References.PAGE_BYTES;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

final class QemuPagesTest {
  @Test
  void roundOneIsFoundWhereverTheStreamIsCutAndWhateverItsPagesHold() {
    for (int seed = 0; seed < 200; seed++) {
      var random = new Random(seed);
      MadeStream stream = withPagesThatLookLikeStreams(random);
      assertThat(scan(stream.bytes, random)).as("seed %d", seed).isEqualTo(stream.pageStarts);
    }
  }

  @Test
  void aDamagedStreamNeverThrowsOrGivesPagesThatOverlap() {
    for (int seed = 0; seed < 3000; seed++) {
      var random = new Random(seed);
      MadeStream stream = withPagesThatLookLikeStreams(random);
      int page = random.nextBoolean() ? 0 : random.nextInt(stream.pageStarts.size());
      int end = stream.pageStarts.get(page);
      stream.bytes[end - 1 - random.nextInt(page == 0 ? end : 30)] = (byte) random.nextInt();
      List<Integer> found = scan(stream.bytes, random);
      for (int i = 1; i < found.size(); i++) {
        assertThat(found.get(i) - found.get(i - 1)).as("seed %d", seed).isGreaterThan(PAGE_BYTES);
      }
    }
  }

  @Test
  void aQemuThatHasCaughtUpEndsRoundOne() {
    var stream = new MadeStream(List.of(new byte[PAGE_BYTES]), new Random(1));
    var pages = new QemuPages();
    pages.scan(
        ByteBuffer.wrap(stream.bytes, 0, stream.pageStarts.getFirst() + PAGE_BYTES), _ -> {});
    assertThat(pages.isOver()).isFalse();
    var empty =
        ByteBuffer.allocate(18).putLong(0x10).put((byte) 0x7e).putInt(2).put((byte) 2).putInt(2);
    for (int i = 0; i < 5; i++) {
      pages.scan(empty.clear(), _ -> {});
    }
    assertThat(pages.isOver()).isTrue();
  }

  private static MadeStream withPagesThatLookLikeStreams(Random random) {
    byte[] inner = new MadeStream(List.of(MadeStream.noise(random, PAGE_BYTES)), random).bytes;
    return new MadeStream(
        Stream.generate(() -> random.nextInt(PAGE_BYTES))
            .map(from -> Arrays.copyOfRange(inner, from, from + PAGE_BYTES))
            .limit(12)
            .toList(),
        random);
  }

  private static List<Integer> scan(byte[] bytes, Random random) {
    var pages = new QemuPages();
    List<Integer> found = new ArrayList<>();
    for (int at = 0; at < bytes.length; ) {
      int length = Math.min(bytes.length - at, random.nextInt(1 << random.nextInt(14)));
      pages.scan(ByteBuffer.wrap(bytes, at, length), found::add);
      at += length;
    }
    return found;
  }
}
