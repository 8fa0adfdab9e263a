package waves.agent.stream;

import java.io.IOException;
import java.net.ProtocolException;
import java.nio.ByteBuffer;
import java.nio.channels.WritableByteChannel;
import waves.agent.stream.Records.Kind;

/**
 * Gives a stream's {@link Records} to the destination's hypervisor, in order, on one thread at a
 * time. Raw memory is written as it arrives, so a long record delays nothing.
 */
final class RecordDelivery {
  private static final Kind[] KINDS = Kind.values();

  private final Reassembly reassembly;
  private final Decompressor decompressor;
  private final WritableByteChannel hypervisor;
  private final Runnable onNews;

  /** How much of the stream it is through with. */
  private long offset;

  /** Where the latest record of raw memory ends. */
  private long memoryEnd;

  private boolean ended;

  /** {@code onNews} is told when the source may be waiting to hear how much has been taken. */
  RecordDelivery(
      Reassembly reassembly,
      Decompressor decompressor,
      WritableByteChannel hypervisor,
      Runnable onNews) {
    this.reassembly = reassembly;
    this.decompressor = decompressor;
    this.hypervisor = hypervisor;
    this.onNews = onNews;
  }

  /** Returns true at the stream's end, and false if it is closed before that. */
  boolean deliverAll() throws IOException, InterruptedException {
    while (!ended && reassembly.awaitWork()) {
      decompressor.beginArrived();
      step(true);
    }
    return ended;
  }

  /** Writes some raw memory, and returns false if none is next or another thread is writing. */
  boolean deliverRaw() throws IOException {
    boolean claimed = reassembly.claimRawWork();
    if (claimed) {
      step(false);
    }
    return claimed;
  }

  /** If it fails, the turn to write is never given back, so nothing follows a gap. */
  private void step(boolean mayDecompress) throws IOException {
    int bytes = offset < memoryEnd ? writeMemory(offset) : beginRecord();
    offset += bytes;
    if (reassembly.written(bytes) || (mayDecompress && decompressor.hasBegun())) {
      onNews.run();
    }
  }

  /** Returns how much of the stream it got through, which is none if too little has arrived. */
  private int beginRecord() throws IOException {
    long bodyAt = offset + Records.HEADER_BYTES;
    if (!reassembly.isWholeUpTo(bodyAt)) {
      reassembly.need(bodyAt);
      return 0;
    }
    int header = reassembly.intAt(offset);
    return switch (Records.kind(header, KINDS)) {
      case MEMORY -> {
        memoryEnd = bodyAt + Records.length(header);
        yield Records.HEADER_BYTES + writeMemory(bodyAt);
      }
      case COMPRESSED_MEMORY -> decompressor.writeNext(hypervisor);
      case END -> end(header);
    };
  }

  private int writeMemory(long from) throws IOException {
    ByteBuffer memory = reassembly.arrived(from, memoryEnd);
    return memory.hasRemaining() ? hypervisor.write(memory) : 0;
  }

  private int end(int header) throws ProtocolException {
    Records.requireLength(Kind.END, header, 0);
    ended = true;
    return Records.HEADER_BYTES;
  }
}
