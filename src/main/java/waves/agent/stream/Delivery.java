package waves.agent.stream;

import java.io.IOException;
import java.net.ProtocolException;
import java.nio.ByteBuffer;
import java.nio.channels.WritableByteChannel;
import java.util.concurrent.locks.ReentrantLock;
import waves.agent.stream.Records.Kind;
import waves.net.EagerChannel;

/**
 * Gives a stream's {@link Records} to the destination's hypervisor, in order. Raw memory is written
 * as it arrives, so a long record delays nothing. The pump that has just decrypted it writes what
 * needs no wait, while its core still has those bytes. The stream's own thread does the rest.
 */
final class Delivery {
  private static final Kind[] KINDS = Kind.values();

  private final Reassembly reassembly;
  private final Decompressor decompressor;
  private final WritableByteChannel hypervisor;
  private final Runnable onNews;

  /** Its holder writes, and has the fields below. */
  private final ReentrantLock turn = new ReentrantLock();

  /** How much of the stream it is through with. */
  private long offset;

  /** Where the latest record of raw memory ends. */
  private long memoryEnd;

  private boolean ended;

  /** {@code onNews} is told when the source may be waiting to hear how much has been taken. */
  Delivery(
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
      // A failure keeps the turn, so that no pump writes after it.
      turn.lock();
      decompressor.beginArrived();
      int bytes = offset < memoryEnd ? writeMemory(offset) : beginRecord();
      boolean news = advance(bytes) || decompressor.hasBegun();
      turn.unlock();
      if (news) {
        onNews.run();
      }
    }
    return ended;
  }

  /** For a pump: writes the raw memory before this offset, as far as that needs no wait. */
  void deliverNow(long upTo) {
    if (hypervisor instanceof EagerChannel eager && turn.tryLock()) {
      try {
        boolean open = !ended;
        while (open && offset < upTo) {
          open = offset < memoryEnd ? writeNow(eager) : enterMemory();
        }
      } finally {
        turn.unlock();
      }
    }
  }

  /** Returns whether the hypervisor took all that it was offered. */
  private boolean writeNow(EagerChannel eager) {
    ByteBuffer memory = reassembly.arrived(offset, memoryEnd);
    var _ = advance(eager.writeNow(memory));
    return !memory.hasRemaining();
  }

  /** Passes the next header if it has arrived and begins raw memory, and returns whether it did. */
  private boolean enterMemory() {
    long bodyAt = offset + Records.HEADER_BYTES;
    if (!reassembly.isWholeUpTo(bodyAt)) {
      return false;
    }
    int header = reassembly.intAt(offset);
    if (!Records.is(Kind.MEMORY, header)) {
      return false;
    }
    memoryEnd = bodyAt + Records.length(header);
    var _ = advance(Records.HEADER_BYTES);
    return true;
  }

  /** Returns whether the source may be waiting to hear of it. */
  private boolean advance(int bytes) {
    offset += bytes;
    return reassembly.written(bytes);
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
