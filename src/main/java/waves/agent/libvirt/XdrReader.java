package waves.agent.libvirt;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import java.io.ByteArrayInputStream;
import java.io.DataInputStream;
import java.io.EOFException;
import java.io.IOException;
import java.util.UUID;

/** Reads a message's body in XDR (RFC 4506). */
public final class XdrReader {
  private final DataInputStream in;

  XdrReader(byte[] body) {
    in = new DataInputStream(new ByteArrayInputStream(body));
  }

  @CanIgnoreReturnValue
  public int integer() throws IOException {
    return in.readInt();
  }

  @CanIgnoreReturnValue
  long hyper() throws IOException {
    return in.readLong();
  }

  byte[] opaque() throws IOException {
    int length = in.readInt();
    if (length < 0 || length > in.available()) {
      throw new EOFException("a message from libvirt ends too soon");
    }
    byte[] bytes = in.readNBytes(length);
    in.skipNBytes(-length & 3);
    return bytes;
  }

  @CanIgnoreReturnValue
  public String string() throws IOException {
    return new String(opaque(), UTF_8);
  }

  /** Empty if it is absent. */
  String optional() throws IOException {
    return integer() == 0 ? "" : string();
  }

  /** All that is left, to be passed on as it is. */
  byte[] remaining() throws IOException {
    return in.readAllBytes();
  }

  Domain domain() throws IOException {
    return new Domain(string(), new UUID(hyper(), hyper()), integer());
  }
}
