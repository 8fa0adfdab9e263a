package waves.agent.stream;

import java.net.ProtocolException;
import java.nio.ByteBuffer;

/** Gives a {@link Reassembly} plain bytes, as a connection gives it those that it decrypts. */
final class Pieces {
  private Pieces() {}

  static void accept(Reassembly reassembly, long offset, ByteBuffer bytes)
      throws ProtocolException {
    long end = offset + bytes.remaining();
    for (long at = offset;
        reassembly.claim(at, end) instanceof Reassembly.Gap gap;
        at = gap.end()) {
      ByteBuffer space = gap.space();
      space.put(bytes.slice(bytes.limit() - (int) (end - gap.at()), space.remaining()));
      reassembly.filled(gap);
    }
  }
}
