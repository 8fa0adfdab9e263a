package waves.agent.hypervisor;

import java.nio.channels.ReadableByteChannel;
import java.nio.channels.WritableByteChannel;
import java.util.List;

/**
 * A migration stream that has more channels beside itself, which carry most of the guest's memory,
 * so that several cores can. Both ends have as many, by their {@link Handshake}. They end with the
 * stream, and closing one of them does nothing more.
 */
public interface SideChannels {
  /** Those of a sending. Each must be read as it comes, whatever the others do. */
  interface Sending {
    List<ReadableByteChannel> sides();
  }

  /** Those of a receiving. A write to one may block until the others have been written to. */
  interface Receiving {
    List<WritableByteChannel> sides();
  }

  static List<ReadableByteChannel> ofSending(ReadableByteChannel main) {
    return main instanceof Sending wide ? wide.sides() : List.of();
  }

  static List<WritableByteChannel> ofReceiving(WritableByteChannel main) {
    return main instanceof Receiving wide ? wide.sides() : List.of();
  }
}
