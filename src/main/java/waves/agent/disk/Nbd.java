package waves.agent.disk;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import com.google.common.collect.Iterators;
import com.google.common.primitives.Bytes;
import com.google.common.primitives.Ints;
import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
import java.io.ByteArrayOutputStream;
import java.io.Closeable;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.EOFException;
import java.io.IOException;
import java.net.StandardSocketOptions;
import java.net.UnixDomainSocketAddress;
import java.nio.ByteBuffer;
import java.nio.channels.Channels;
import java.nio.channels.SocketChannel;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Deque;
import java.util.HashSet;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import waves.net.SecureSocket;

/**
 * A client of one NBD export on a unix socket, for one thread at a time.
 *
 * <p>A QEMU that cannot send a reply holds up every drain of that disk, and with it the guest. So
 * this never asks for more than the socket's buffer holds, and a frozen agent stalls nothing.
 */
final class Nbd implements Closeable {
  /** The most that one request reads, and that one record of a stream carries. */
  static final int PIECE_BYTES = 64 << 10;

  static final String ALLOCATION = "base:allocation";

  /** The context that marks what the top image of a chain has itself. */
  static final String OWN_BLOCKS = "qemu:allocation-depth";

  private static final int MOST_ASKED_BYTES = 2 * PIECE_BYTES;
  static final int PAGE_BYTES = 4096;
  private static final int MOST_READS = 12;
  private static final int MOST_WRITES = 64;

  /** A reply takes 8 bytes for each extent, and an extent is rarely under 4 KiB. */
  private static final long DESCRIBED_PER_ASKED_BYTE = 256;

  private static final long MOST_REQUEST_BYTES = 0xffff0000L;
  private static final long OPTION_MAGIC = 0x49484156454f5054L;
  private static final int REQUEST_MAGIC = 0x25609513;
  private static final int SIMPLE_REPLY_MAGIC = 0x67446698;
  private static final int FIXED_NEWSTYLE_NO_ZEROES = 3;
  private static final int OPTION_GO = 7;
  private static final int OPTION_STRUCTURED_REPLY = 8;
  private static final int OPTION_SET_META_CONTEXT = 10;
  private static final int OPTION_ACK = 1;
  private static final int OPTION_INFO = 3;
  private static final int INFO_EXPORT = 0;
  private static final int READ = 0;
  private static final int WRITE = 1;
  private static final int DISCONNECT = 2;
  private static final int FLUSH = 3;
  private static final int WRITE_ZEROES = 6;
  private static final int BLOCK_STATUS = 7;
  private static final int ONE_EXTENT = 8 << Short.SIZE;

  /** Without this flag QEMU hangs up on a read that fails, and gives no reason. */
  private static final int ONE_CHUNK = 4 << Short.SIZE;

  private static final int CHUNK_DATA = 1;
  private static final int CHUNK_STATUS = 5;
  private static final int CHUNK_ERROR = 1 << 15;
  private static final int STATE_MARKED = 1;
  private static final int STATE_ZERO = 2;
  private static final int EPERM = 1;
  private static final int ENOSPC = 28;

  /** A range of a disk. */
  public record Extent(long offset, long length) {
    long end() {
      return offset + length;
    }
  }

  /**
   * The extents of a stretch that are dirty, or that may hold data.
   *
   * @param end where the stretch ends
   */
  record Status(List<Extent> marked, long end) {}

  /** Is given each piece that was read. It must not keep the buffer. */
  interface Reader {
    void take(long offset, ByteBuffer piece) throws IOException;
  }

  private interface Chunks {
    /** Returns how much of the chunk's body it has read. */
    int take(long cookie, int type, int length) throws IOException;
  }

  private final SocketChannel socket;
  private int mostAskedBytes;
  private final String label;
  private final boolean ofAllocation;
  private final DataInputStream in;
  private final DataOutputStream out;
  private final Deque<byte[]> spare = new ArrayDeque<>();
  private long sizeBytes;
  private int unanswered;
  private volatile boolean failed;

  /** When the socket last began to wait for the server, unless it has answered since. */
  private volatile @Nullable Long askedAtNanos;

  /**
   * Connects.
   *
   * @param context {@link #ALLOCATION}, {@link #OWN_BLOCKS}, or that of a dirty bitmap
   * @param label names the disk in errors
   */
  Nbd(Path path, String export, String context, String label) throws IOException {
    this(SocketChannel.open(UnixDomainSocketAddress.of(path)), export, context, label);
  }

  Nbd(SocketChannel socket, String export, String context, String label) throws IOException {
    this.socket = socket;
    this.label = label;
    ofAllocation = context.equals(ALLOCATION);
    // QEMU's end has the same default. Java gives half of it, and five eighths of it are safe.
    long safeBytes = socket.getOption(StandardSocketOptions.SO_SNDBUF) * 5L / 4;
    mostAskedBytes = Math.clamp(safeBytes / PAGE_BYTES * PAGE_BYTES, PAGE_BYTES, MOST_ASKED_BYTES);
    in = new DataInputStream(new BufferedInputStream(Channels.newInputStream(socket)));
    out = new DataOutputStream(new BufferedOutputStream(Channels.newOutputStream(socket)));
    try {
      negotiate(export, context);
    } catch (IOException e) {
      socket.close();
      throw e instanceof EOFException ? hungUp() : e;
    }
  }

  private void negotiate(String export, String context) throws IOException {
    in.skipNBytes(2 * Long.BYTES + Short.BYTES);
    out.writeInt(FIXED_NEWSTYLE_NO_ZEROES);
    option(OPTION_STRUCTURED_REPLY);
    option(OPTION_SET_META_CONTEXT, counted(export), Ints.toByteArray(1), counted(context));
    option(OPTION_GO, counted(export), new byte[Short.BYTES]);
    out.flush();
    for (int awaited = 3; awaited > 0; ) {
      in.skipNBytes(Long.BYTES + Integer.BYTES);
      int type = in.readInt();
      byte[] body = in.readNBytes(in.readInt());
      if (type < 0) {
        throw new IOException(label + " is not served: " + new String(body, UTF_8));
      } else if (type == OPTION_INFO && ByteBuffer.wrap(body).getShort() == INFO_EXPORT) {
        sizeBytes = ByteBuffer.wrap(body).getLong(Short.BYTES);
      }
      awaited -= type == OPTION_ACK ? 1 : 0;
    }
  }

  long sizeBytes() {
    return sizeBytes;
  }

  private void option(int option, byte[]... parts) throws IOException {
    byte[] body = Bytes.concat(parts);
    out.writeLong(OPTION_MAGIC);
    out.writeInt(option);
    out.writeInt(body.length);
    out.write(body);
  }

  private static byte[] counted(String text) {
    byte[] bytes = text.getBytes(UTF_8);
    return Bytes.concat(Ints.toByteArray(bytes.length), bytes);
  }

  /** Describes some of a range, from its start on. A long unmarked stretch takes one request. */
  Status status(long from, long to) throws IOException {
    Status first = status(BLOCK_STATUS | ONE_EXTENT, from, Math.min(to, from + MOST_REQUEST_BYTES));
    long start = first.marked.isEmpty() ? first.end : from;
    return start == Math.min(to, from + MOST_REQUEST_BYTES)
        ? first
        : status(
            BLOCK_STATUS, start, Math.min(to, start + mostAskedBytes * DESCRIBED_PER_ASKED_BYTE));
  }

  private Status status(int command, long from, long to) throws IOException {
    awaitWrites(0);
    ask(command, from, to - from);
    var body = new ByteArrayOutputStream();
    var _ =
        awaitReply((_, type, length) -> {
          body.write(in.readNBytes(type == CHUNK_STATUS ? length : 0));
          return type == CHUNK_STATUS ? length : 0;
        });
    ByteBuffer extents = ByteBuffer.wrap(body.toByteArray()).position(Integer.BYTES);
    List<Extent> marked = new ArrayList<>();
    long at = from;
    while (extents.hasRemaining() && at < to) {
      long length = Math.min(Integer.toUnsignedLong(extents.getInt()), to - at);
      int state = extents.getInt();
      if (ofAllocation ? (state & STATE_ZERO) == 0 : state == STATE_MARKED) {
        marked.add(new Extent(at, length));
      }
      at += length;
    }
    return new Status(marked, at);
  }

  /**
   * Lets more reads be under way than the socket's buffer holds. That is for a server that runs no
   * guest, and so stalls nothing if it cannot send a reply.
   */
  void readFarAhead() {
    mostAskedBytes = MOST_READS * PIECE_BYTES;
  }

  /** Reads extents in pieces, and gives them to the reader in order. */
  void read(List<Extent> extents, Reader reader) throws IOException {
    read(List.of(this), extents, reader);
  }

  /** The same through several connections to one export, which keeps more reads under way. */
  static void read(List<Nbd> connections, List<Extent> extents, Reader reader) throws IOException {
    List<Reads> all = new ArrayList<>();
    for (Nbd connection : connections) {
      connection.awaitWrites(0);
      all.add(connection.new Reads());
    }
    Deque<Reads> turns = new ArrayDeque<>();
    Iterator<Reads> inTurn = Iterators.cycle(all);
    int pieceBytes = Math.min(PIECE_BYTES, connections.getFirst().mostAskedBytes);
    for (Extent extent : extents) {
      for (long offset = extent.offset; offset < extent.end(); offset += pieceBytes) {
        int length = (int) Math.min(pieceBytes, extent.end() - offset);
        Reads next = inTurn.next();
        while (!next.hasRoomFor(length)) {
          turns.remove().passOldestTo(reader);
        }
        next.begin(offset, length);
        turns.add(next);
      }
    }
    while (!turns.isEmpty()) {
      turns.remove().passOldestTo(reader);
    }
  }

  /** One call's reads that are under way on this connection. The server answers in any order. */
  private final class Reads {
    private final SequencedMap<Long, ByteBuffer> asked = new LinkedHashMap<>();
    private final Set<Long> answered = new HashSet<>();
    private int askedBytes;

    boolean hasRoomFor(int length) {
      return askedBytes + length <= mostAskedBytes && asked.size() < MOST_READS;
    }

    void begin(long offset, int length) throws IOException {
      byte[] bytes = spare.isEmpty() ? new byte[PIECE_BYTES] : spare.pop();
      // A hole's chunk brings no bytes.
      Arrays.fill(bytes, 0, length, (byte) 0);
      asked.put(offset, ByteBuffer.wrap(bytes, 0, length));
      askedBytes += length;
      ask(READ | ONE_CHUNK, offset, length);
      out.flush();
      askedAtNanos = null;
    }

    void passOldestTo(Reader reader) throws IOException {
      long offset = asked.firstEntry().getKey();
      while (!answered.remove(offset)) {
        answered.add(awaitReply(this::fill));
      }
      ByteBuffer piece = requireNonNull(asked.remove(offset));
      askedBytes -= piece.remaining();
      reader.take(offset, piece);
      spare.push(piece.array());
    }

    private int fill(long cookie, int type, int length) throws IOException {
      if (type != CHUNK_DATA) {
        return 0;
      }
      byte[] piece = requireNonNull(asked.get(cookie)).array();
      in.readFully(piece, (int) (in.readLong() - cookie), length - Long.BYTES);
      return length;
    }
  }

  /** Fills a buffer. */
  void read(long offset, ByteBuffer into) throws IOException {
    ByteBuffer range = into.slice();
    read(
        List.of(new Extent(offset, range.limit())),
        (at, piece) -> range.position((int) (at - offset)).put(piece));
  }

  /** It does not wait for the answer, so a later call may throw its error. */
  void write(long offset, ByteBuffer piece) throws IOException {
    ask(WRITE, offset, piece.remaining());
    // Java copies each write to native memory of that size, which it then keeps.
    for (int at = piece.position(); at < piece.limit(); at += PIECE_BYTES) {
      out.write(piece.array(), piece.arrayOffset() + at, Math.min(PIECE_BYTES, piece.limit() - at));
    }
    wrote();
  }

  void writeZeroes(Extent extent) throws IOException {
    ask(WRITE_ZEROES, extent.offset, extent.length);
    wrote();
  }

  private void wrote() throws IOException {
    unanswered++;
    out.flush();
    askedAtNanos = null;
    awaitWrites(MOST_WRITES);
  }

  /** The server may carry out unanswered writes in any order, and a flush does not cover them. */
  void awaitWrites() throws IOException {
    awaitWrites(0);
  }

  private void awaitWrites(int left) throws IOException {
    for (; unanswered > left; unanswered--) {
      var _ = awaitReply((_, _, _) -> 0);
    }
  }

  void flush() throws IOException {
    awaitWrites(0);
    ask(FLUSH, 0, 0);
    unanswered++;
    awaitWrites(0);
  }

  /** A request's cookie is its offset. */
  private void ask(int command, long offset, long length) throws IOException {
    askedAtNanos = System.nanoTime();
    out.writeInt(REQUEST_MAGIC);
    out.writeInt(command);
    out.writeLong(offset);
    out.writeLong(offset);
    out.writeInt((int) length);
  }

  /** Reads until some request has been answered in full, and returns its cookie. */
  private long awaitReply(Chunks chunks) throws IOException {
    askedAtNanos = System.nanoTime();
    try {
      out.flush();
      while (true) {
        boolean simple = in.readInt() == SIMPLE_REPLY_MAGIC;
        int fields = in.readInt();
        long cookie = in.readLong();
        if (simple && fields != 0) {
          throw failure(fields);
        } else if (simple) {
          return cookie;
        }
        int type = fields & 0xffff;
        int length = in.readInt();
        if ((type & CHUNK_ERROR) != 0) {
          int errno = in.readInt();
          String said = new String(in.readNBytes(in.readUnsignedShort()), UTF_8);
          throw errno == EPERM && said.contains("inactive") ? inactive() : failure(errno);
        }
        in.skipNBytes(length - chunks.take(cookie, type, length));
        if ((fields >>> Short.SIZE & 1) != 0) {
          return cookie;
        }
      }
    } catch (EOFException e) {
      throw hungUp();
    } finally {
      askedAtNanos = null;
    }
  }

  /** Whether a call has been waiting for the server for so long. Any thread may ask. */
  boolean hasWaited(Duration time) {
    return socket.isOpen()
        && askedAtNanos instanceof Long since
        && System.nanoTime() - since >= time.toNanos();
  }

  private IOException hungUp() {
    return new IOException(label + " is no longer served");
  }

  private IOException inactive() {
    return new IOException(
        "a dump, save or snapshot of its guest's memory interrupted the copy of " + label);
  }

  /** Whether the server has answered a request with an error of the disk. Any thread may ask. */
  boolean hasFailed() {
    return failed;
  }

  private IOException failure(int errno) {
    failed = true;
    return new IOException(
        errno == ENOSPC
            ? "there is no space left for " + label
            : "%s gave an I/O error (errno %d)".formatted(label, errno));
  }

  /** Says goodbye, so that the server logs no error. */
  void disconnect() {
    try (socket) {
      ask(DISCONNECT, 0, 0);
      out.flush();
    } catch (IOException closedAlready) {
      // Nobody is left to hear it.
    }
  }

  /** Any thread may call it. */
  @Override
  public void close() {
    SecureSocket.closeQuietly(socket);
  }
}
