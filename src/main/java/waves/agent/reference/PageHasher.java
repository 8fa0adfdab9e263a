package waves.agent.reference;

import static waves.agent.hypervisor.References.PAGE_BYTES;

import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import waves.agent.reference.ReferenceFormat.Digest;

/**
 * Hashes pages, each after a stream's salt, on one thread. Guava's hasher would leave a page of
 * garbage for each.
 */
final class PageHasher {
  private final ByteBuffer input = ByteBuffer.allocate(Digest.BYTES + PAGE_BYTES);
  private final MessageDigest sha256;

  PageHasher(Digest salt) {
    input.putLong(salt.high()).putLong(salt.low());
    try {
      sha256 = MessageDigest.getInstance("SHA-256");
    } catch (NoSuchAlgorithmException e) {
      throw new AssertionError("every JDK has SHA-256", e);
    }
  }

  Digest digest(ByteBuffer bytes, int at) {
    bytes.get(at, input.array(), Digest.BYTES, PAGE_BYTES);
    return Digest.read(ByteBuffer.wrap(sha256.digest(input.array())));
  }
}
