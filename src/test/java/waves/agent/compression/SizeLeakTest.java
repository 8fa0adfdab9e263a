package waves.agent.compression;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import waves.KnownBug;
import waves.site.SiteReader;

class SizeLeakTest {
  private static final String SECRET = "token=7f3a9c51e2b84d06a1c5f09e3d7b2648";
  private static final int PAGE_BYTES = 4096;

  @Test
  @KnownBug(value = "compression-leaks-through-sizes", failsWith = "bytes for a right guess")
  void byDefaultAStreamsSizeDoesNotTellARightGuessFromAWrongOne() throws IOException {
    boolean compressed = SiteReader.read(Path.of("examples/demo")).limits().compression();
    assertThat(sentBytes(SECRET, compressed))
        .as("bytes for a right guess")
        .isEqualTo(sentBytes("token=c4d81b07f6a2935e8b0d47a61fe3925c", compressed));
  }

  /** For two pages: one with the secret, and one with text that a stranger chose. */
  private static int sentBytes(String guess, boolean compressed) throws IOException {
    ByteBuffer memory = ByteBuffer.allocateDirect(2 * PAGE_BYTES);
    memory.put(0, SECRET.getBytes(US_ASCII)).put(PAGE_BYTES, guess.getBytes(US_ASCII));
    if (!compressed) {
      return memory.remaining();
    }
    ByteBuffer wire = ByteBuffer.allocateDirect(4 * PAGE_BYTES);
    try (var codec = new ZstdCodec()) {
      codec.compress(memory, wire, Effort.USUAL);
    }
    return wire.position();
  }
}
