package waves.agent.sflow;

import java.net.ProtocolException;
import java.nio.BufferUnderflowException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import waves.control.flows.FlowKey;
import waves.control.flows.FlowSamples;

/**
 * Reads the sampled packet headers out of an sFlow datagram of version 5. As its specification
 * asks, any structure may be longer than is known here, and those of other formats are skipped.
 */
public final class Datagram {
  public static final int VERSION = 5;

  // Formats of samples.
  public static final int FLOW_SAMPLE = 1;
  private static final int EXPANDED_FLOW_SAMPLE = 3;

  /** The format of the flow record that holds a packet's first bytes. */
  public static final int SAMPLED_HEADER = 1;

  /** The format of an output interface that stands for a packet which was dropped. */
  private static final int DISCARDED = 1;

  private Datagram() {}

  /** Throws if any of it is malformed, so that none of it is used. */
  public static List<FlowSamples> read(ByteBuffer datagram) throws ProtocolException {
    try {
      require(datagram.getInt() == VERSION, "it is not of version 5");
      skip(
          datagram,
          switch (datagram.getInt()) {
            case 0 -> 0;
            case 1 -> 1;
            case 2 -> 4;
            default -> throw new ProtocolException("its agent's address is of no known type");
          });
      skip(datagram, 3); // The sub-agent, the sequence number and the uptime.
      List<FlowSamples> samples = new ArrayList<>();
      for (long left = unsigned(datagram); left > 0; left--) {
        int format = datagram.getInt();
        ByteBuffer sample = opaque(datagram);
        if ((format == FLOW_SAMPLE || format == EXPANDED_FLOW_SAMPLE)
            && flowSample(sample, format == EXPANDED_FLOW_SAMPLE) instanceof FlowSamples one) {
          samples.add(one);
        }
      }
      return samples;
    } catch (BufferUnderflowException e) {
      throw new ProtocolException("a structure is cut short");
    }
  }

  private static @Nullable FlowSamples flowSample(ByteBuffer sample, boolean expanded)
      throws ProtocolException {
    skip(sample, expanded ? 3 : 2); // The sequence number and the source.
    long oneIn = unsigned(sample);
    require(oneIn > 0, "a sampling rate is 0");
    skip(sample, expanded ? 4 : 3); // The pool, the drops and the input.
    int outputFormat = expanded ? sample.getInt() : sample.getInt() >>> 30;
    skip(sample, expanded ? 1 : 0);
    FlowSamples found = null;
    for (long left = unsigned(sample); left > 0; left--) {
      int format = sample.getInt();
      ByteBuffer record = opaque(sample);
      if (format == SAMPLED_HEADER && found == null) {
        int protocol = record.getInt();
        long frameBytes = unsigned(record);
        skip(record, 1); // How many bytes were stripped.
        FlowKey key = PacketHeader.addresses(protocol, opaque(record));
        found = key == null ? null : new FlowSamples(key, 1, (double) oneIn * (double) frameBytes);
      }
    }
    return outputFormat == DISCARDED ? null : found;
  }

  /** Bytes after their count, padded to a whole word. */
  private static ByteBuffer opaque(ByteBuffer in) throws ProtocolException {
    long length = unsigned(in);
    require(length <= in.remaining(), "a length passes the end of what holds it");
    ByteBuffer bytes = in.slice(in.position(), (int) length);
    int padded = Math.ceilDiv((int) length, Integer.BYTES) * Integer.BYTES;
    in.position(Math.min(in.limit(), in.position() + padded));
    return bytes;
  }

  private static long unsigned(ByteBuffer in) {
    return Integer.toUnsignedLong(in.getInt());
  }

  private static void skip(ByteBuffer in, int words) {
    for (int word = 0; word < words; word++) {
      in.getInt();
    }
  }

  private static void require(boolean sound, String fault) throws ProtocolException {
    if (!sound) {
      throw new ProtocolException(fault);
    }
  }
}
