package waves.net;

import java.nio.ByteBuffer;
import java.nio.channels.WritableByteChannel;

/** A blocking channel that a thread which must never wait can also write to, in its turn. */
public interface EagerChannel extends WritableByteChannel {
  /**
   * Takes as many bytes as need no wait, and returns their number. It leaves any failure for {@link
   * #write} to report.
   */
  int writeNow(ByteBuffer from);
}
