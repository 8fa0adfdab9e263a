package waves.agent.libvirt;

import java.nio.ByteBuffer;

/**
 * The kinds of record in a stream between two libvirt drivers, in their order. Each is a byte for
 * its kind, a length and that many bytes.
 */
enum StreamRecord {
  /** A piece of QEMU's own stream. */
  MEMORY,
  /** The {@link Definition} as it is at the stop, in JSON. */
  DEFINITION,
  /**
   * Perform's cookie. libvirt may resume the source by itself until its job has ended, so the
   * destination confirms nothing without this.
   */
  PERFORMED;

  static final int HEADER_BYTES = 1 + Integer.BYTES;

  void putHeader(ByteBuffer into, int at, int length) {
    into.put(at, (byte) code()).putInt(at + 1, length);
  }

  ByteBuffer of(byte[] body) {
    var record = ByteBuffer.allocate(HEADER_BYTES + body.length);
    putHeader(record, 0, body.length);
    return record.put(HEADER_BYTES, body);
  }

  char code() {
    return name().charAt(0);
  }
}
