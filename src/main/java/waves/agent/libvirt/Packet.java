package waves.agent.libvirt;

import java.io.DataInputStream;
import java.io.IOException;
import java.net.ProtocolException;
import java.nio.ByteBuffer;
import java.nio.channels.WritableByteChannel;

/** One message of libvirt's RPC protocol. */
@SuppressWarnings("ArrayRecordComponent")
public record Packet(int program, int procedure, int type, int serial, int status, byte[] body) {
  static final int CALL = 0;
  static final int REPLY = 1;
  static final int EVENT = 2;
  static final int STREAM = 3;
  static final int OK = 0;
  static final int ERROR = 1;
  static final int MORE = 2;

  private static final int VERSION = 1;
  private static final int HEADER_BYTES = 7 * Integer.BYTES;
  private static final int MOST_BYTES = 32 << 20;

  public static Packet read(DataInputStream in) throws IOException {
    int length = in.readInt();
    int program = in.readInt();
    if (length < HEADER_BYTES || length > MOST_BYTES || in.readInt() != VERSION) {
      throw new ProtocolException("what answers there is not libvirt");
    }
    var packet =
        new Packet(
            program,
            in.readInt(),
            in.readInt(),
            in.readInt(),
            in.readInt(),
            new byte[length - HEADER_BYTES]);
    in.readFully(packet.body);
    return packet;
  }

  public void write(WritableByteChannel out) throws IOException {
    var bytes = ByteBuffer.allocate(HEADER_BYTES + body.length);
    bytes.putInt(bytes.capacity()).putInt(program).putInt(VERSION).putInt(procedure);
    bytes.putInt(type).putInt(serial).putInt(status).put(body).flip();
    while (bytes.hasRemaining()) {
      out.write(bytes);
    }
  }

  /** Whether it is that call, or the reply to one. */
  public boolean is(Procedure which) {
    return program == which.program() && procedure == which.number;
  }

  public boolean isOk() {
    return status == OK;
  }

  public XdrReader reader() {
    return new XdrReader(body);
  }
}
