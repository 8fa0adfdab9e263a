package waves.lab.hypervisor;

import com.google.protobuf.ByteString;
import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
import java.io.Closeable;
import java.io.DataInput;
import java.io.DataInputStream;
import java.io.DataOutput;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.Channels;
import java.nio.channels.SocketChannel;

/** Either end of one connection between a driver and the process. One reader, many writers. */
final class DriverConnection implements Closeable {
  /** The most real bytes that one read of an outgoing stream asks for. */
  static final int MAX_PULL_BYTES = 128 << 10;

  /** Stands for a pull's length after the final copy. */
  static final int END_OF_STREAM = -1;

  /** Writes itself whole. */
  interface Message {
    void write(DataOutput out) throws IOException;
  }

  final SocketChannel socket;
  final DataInputStream in;
  private final DataOutputStream out;

  DriverConnection(SocketChannel socket) {
    this.socket = socket;
    in = new DataInputStream(new BufferedInputStream(Channels.newInputStream(socket), 512));
    out = new DataOutputStream(new BufferedOutputStream(Channels.newOutputStream(socket)));
  }

  synchronized void send(Message message) throws IOException {
    message.write(out);
    out.flush();
  }

  /** Bypasses the buffer that {@link #send} uses. */
  void writeAll(ByteBuffer bytes) throws IOException {
    while (bytes.hasRemaining()) {
      socket.write(bytes);
    }
  }

  @Override
  public void close() {
    try {
      socket.close();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  static ByteString readBytes(DataInput in) throws IOException {
    byte[] bytes = new byte[in.readInt()];
    in.readFully(bytes);
    return ByteString.copyFrom(bytes);
  }

  static void writeBytes(ByteString bytes, DataOutput out) throws IOException {
    out.writeInt(bytes.size());
    out.write(bytes.toByteArray());
  }
}
