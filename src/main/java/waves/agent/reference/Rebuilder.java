package waves.agent.reference;

import static waves.agent.hypervisor.References.PAGE_BYTES;
import static waves.agent.reference.ReferenceFormat.CHUNK_PREFIX_BYTES;
import static waves.agent.reference.ReferenceFormat.next;
import static waves.agent.reference.ReferenceFormat.require;

import java.io.IOException;
import java.net.ProtocolException;
import java.nio.BufferUnderflowException;
import java.nio.ByteBuffer;
import java.nio.channels.WritableByteChannel;
import java.util.ArrayDeque;
import java.util.BitSet;
import java.util.Queue;
import waves.agent.reference.ReferenceFormat.Kind;
import waves.agent.reference.ReferenceFormat.Offer;
import waves.agent.reference.ReferenceFormat.Opening;

/**
 * The destination's end of references: it turns the {@link ReferenceFormat} back into the
 * hypervisor's stream, and passes any other stream on as it is. It never waits for storage.
 */
public final class Rebuilder implements WritableByteChannel {
  private static final int MOST_FIELD_BYTES = 16 << 10;

  private interface Step {
    void run() throws IOException;
  }

  private interface Reader {
    void read(ByteBuffer field) throws IOException;
  }

  private final WritableByteChannel memory;
  private final BlockFetcher fetcher;
  private final ByteBuffer magic =
      ByteBuffer.allocate(Long.BYTES).putLong(0, ReferenceFormat.MAGIC);

  /** So many of the next bytes go straight to the hypervisor. */
  private long passingBytes;

  /** The bytes after those fill these, and then the step runs. */
  private final Queue<ByteBuffer> gaps = new ArrayDeque<>();

  private Step step = this::expectRecord;

  /** It owns the channel and the fetcher. */
  public Rebuilder(WritableByteChannel memory, BlockFetcher fetcher) {
    this.memory = memory;
    this.fetcher = fetcher;
  }

  @Override
  public int write(ByteBuffer from) throws IOException {
    int total = from.remaining();
    matchMagic(from);
    try {
      while (!magic.hasRemaining() && fill(from)) {
        step.run();
      }
    } catch (BufferUnderflowException e) {
      throw new ProtocolException("among its references, the source sent too short a record");
    }
    return total;
  }

  private void matchMagic(ByteBuffer from) throws IOException {
    while (magic.hasRemaining() && from.hasRemaining()) {
      if (from.get(from.position()) == magic.get(magic.position())) {
        magic.put(from.get());
      } else {
        pass(magic.flip());
        passingBytes = Long.MAX_VALUE;
      }
    }
  }

  /** Returns whether the step is due. */
  private boolean fill(ByteBuffer from) throws IOException {
    int passed = (int) Math.min(passingBytes, from.remaining());
    pass(next(from, passed));
    passingBytes -= passed;
    while (gaps.peek() instanceof ByteBuffer gap
        && !gap.put(next(from, gap.remaining())).hasRemaining()) {
      gaps.remove();
    }
    return passingBytes == 0 && gaps.isEmpty();
  }

  private void pass(ByteBuffer bytes) throws IOException {
    while (bytes.hasRemaining()) {
      memory.write(bytes);
    }
  }

  private void expect(int bytes, Reader reader) throws ProtocolException {
    require(bytes <= MOST_FIELD_BYTES, "too long a record");
    var field = ByteBuffer.allocate(bytes);
    gaps.add(field);
    step =
        () -> {
          step = this::expectRecord;
          reader.read(field.flip());
        };
  }

  private void expectRecord() throws ProtocolException {
    expect(ReferenceFormat.HEADER_BYTES, header -> begin(header.getInt()));
  }

  private void begin(int header) throws ProtocolException {
    int length = Kind.length(header);
    switch (Kind.of(header)) {
      case OPENING -> expect(length, body -> fetcher.open(Opening.read(body)));
      case OFFER -> expect(length, body -> fetcher.fetch(Offer.read(body)));
      case CHUNK ->
          expect(CHUNK_PREFIX_BYTES, prefix -> beginChunk(prefix, length - CHUNK_PREFIX_BYTES));
      case BYTES -> passingBytes = length;
      case REST -> {
        fetcher.close();
        passingBytes = Long.MAX_VALUE;
      }
    }
  }

  private void beginChunk(ByteBuffer prefix, int comingBytes) throws ProtocolException {
    int number = prefix.getInt();
    BitSet leftOut = ReferenceFormat.getPageSet(prefix);
    require(comingBytes >= 0, "too short a record");
    if (leftOut.isEmpty()) {
      fetcher.drop(number);
      passingBytes = comingBytes;
      return;
    }
    BlockFetcher.Fetched fetched = fetcher.take(number, leftOut);
    ByteBuffer chunk = fetched.chunk();
    require(
        comingBytes + leftOut.cardinality() * PAGE_BYTES == chunk.limit(),
        "a chunk of another size than it offered");
    gaps.addAll(fetched.offer().without(leftOut, chunk));
    step =
        () -> {
          pass(chunk);
          fetcher.giveBack(chunk);
          expectRecord();
        };
  }

  @Override
  public boolean isOpen() {
    return memory.isOpen();
  }

  @Override
  public void close() throws IOException {
    fetcher.close();
    memory.close();
  }
}
