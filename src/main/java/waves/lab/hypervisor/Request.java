package waves.lab.hypervisor;

import com.google.protobuf.ByteString;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;

/**
 * What the driver asks of the process. A connection's first request says what it is for: {@code
 * ATTACH} makes it carry commands, {@code SEND} and {@code RECEIVE} make it a stream.
 *
 * @param id pairs a command with its reply; for a stream, the attachment that opens it
 * @param attempt for which it is asked, or 0, or the hash of a set of guests' names
 * @param value a window, a throttle or a memory size
 * @param body for a verb about disks, the message that it concerns
 */
record Request(
    long id, Verb verb, String host, String vm, long attempt, double value, ByteString body) {
  Request(long id, Verb verb, String host, String vm, long attempt, double value) {
    this(id, verb, host, vm, attempt, value, ByteString.EMPTY);
  }

  enum Verb {
    ATTACH,
    SEND,
    RECEIVE,
    SEND_SHUT_OFF,
    RECEIVE_SHUT_OFF,
    LIST,
    LIST_SHUT_OFF,
    STARTS,
    AWAIT_OTHER_GUESTS,
    SAMPLE,
    MEMORY,
    PROGRESS,
    THROTTLE,
    STOP,
    CANCEL,
    AWAIT_FULL_STATE,
    OWNS,
    RESUME,
    PAUSE,
    DESTROY,
    DISKS,
    DISK_WRITES,
    FOLDERS,
    READ_DISK,
    FLUSH_COPY,
    SET_ASIDE,
    END_TRANSFER,
    CACHE,
    BLOCKS_READ,
    DELETE_DISKS;

    boolean sends() {
      return this == SEND || this == SEND_SHUT_OFF;
    }
  }

  static Request read(DataInput in) throws IOException {
    return new Request(
        in.readLong(),
        Verb.valueOf(in.readUTF()),
        in.readUTF(),
        in.readUTF(),
        in.readLong(),
        in.readDouble(),
        DriverConnection.readBytes(in));
  }

  void write(DataOutput out) throws IOException {
    out.writeLong(id);
    out.writeUTF(verb.name());
    out.writeUTF(host);
    out.writeUTF(vm);
    out.writeLong(attempt);
    out.writeDouble(value);
    DriverConnection.writeBytes(body, out);
  }
}
