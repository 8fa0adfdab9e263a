package waves.agent.qemu;

import com.google.common.hash.HashFunction;
import com.google.common.hash.Hashing;
import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
import java.io.ByteArrayOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.HashMap;
import java.util.Map;

/**
 * Rewrites a saved QEMU stream so that a page that is sent again carries only its changed blocks,
 * as an XBZRLE record, which any destination applies. It keeps a keyed hash of every block.
 */
public final class ChangedBlocksTrial {
  private static final int PAGE_BYTES = 4096;
  private static final int BLOCK_BYTES = 256;
  private static final int BLOCKS = PAGE_BYTES / BLOCK_BYTES;

  // Kinds of section.
  private static final int START = 1;
  private static final int PART = 2;
  private static final int END = 3;
  private static final int CONFIGURATION = 7;
  private static final int COMMAND = 8;
  private static final int FOOTER = 0x7e;

  // Flags of a record of memory.
  private static final long SIZES = 0x04;
  private static final long PAGE = 0x08;
  private static final long LAST = 0x10;
  private static final long SAME_REGION = 0x20;
  private static final long XBZRLE = 0x40;

  private final SecureRandom keys = new SecureRandom();
  private final HashFunction hash = Hashing.sipHash24(keys.nextLong(), keys.nextLong());
  private final Map<String, Map<Long, long[]>> regions = new HashMap<>();
  private final DataInputStream in;
  private final DataOutputStream out;
  private Map<Long, long[]> region = new HashMap<>();
  private long pages;
  private long resentPages;

  private ChangedBlocksTrial(DataInputStream in, DataOutputStream out) {
    this.in = in;
    this.out = out;
  }

  /** Takes the stream, and the file to write. */
  public static void main(String[] args) throws IOException {
    try (var in = new BufferedInputStream(Files.newInputStream(Path.of(args[0])), 1 << 18);
        var out = new BufferedOutputStream(Files.newOutputStream(Path.of(args[1])), 1 << 18)) {
      var trial = new ChangedBlocksTrial(new DataInputStream(in), new DataOutputStream(out));
      long beganNanos = System.nanoTime();
      trial.sections();
      System.out.printf(
          "%d pages, %d of them sent again, at %.0f MB/s%n",
          trial.pages,
          trial.resentPages,
          1e3 * trial.pages * PAGE_BYTES / (System.nanoTime() - beganNanos));
    }
  }

  private void sections() throws IOException {
    number(Long.BYTES);
    while (true) {
      switch ((int) number(1)) {
        case CONFIGURATION -> bytes(number(Integer.BYTES));
        case COMMAND -> bytes(number(Integer.BYTES) & 0xffff);
        case FOOTER -> number(Integer.BYTES);
        case START -> {
          number(Integer.BYTES);
          bytes(number(1) + Long.BYTES);
          records();
        }
        case PART, END -> {
          number(Integer.BYTES);
          records();
        }
        default -> {
          in.transferTo(out);
          return;
        }
      }
    }
  }

  private void records() throws IOException {
    long head = in.readLong();
    for (; (head & LAST) == 0; head = in.readLong()) {
      if ((head & SIZES) == 0) {
        page(head);
        continue;
      }
      out.writeLong(head);
      for (long left = head & -PAGE_BYTES; left > 0; left -= number(Long.BYTES)) {
        bytes(number(1));
      }
    }
    out.writeLong(head);
  }

  private void page(long head) throws IOException {
    byte[] name = (head & SAME_REGION) == 0 ? in.readNBytes(in.readUnsignedByte()) : new byte[0];
    if (name.length > 0) {
      region =
          regions.computeIfAbsent(new String(name, StandardCharsets.UTF_8), _ -> new HashMap<>());
    }
    byte[] body = in.readNBytes((head & PAGE) == 0 ? 1 : PAGE_BYTES);
    long[] before = region.remove(head / PAGE_BYTES);
    byte[] changes = body;
    if (body.length == PAGE_BYTES) {
      long[] now = new long[BLOCKS];
      for (int i = 0; i < BLOCKS; i++) {
        now[i] = hash.hashBytes(body, i * BLOCK_BYTES, BLOCK_BYTES).asLong();
      }
      region.put(head / PAGE_BYTES, now);
      pages++;
      if (before != null) {
        resentPages++;
        changes = changes(body, before, now);
      }
    }
    boolean shorter = changes.length < body.length;
    out.writeLong(shorter ? (head & ~PAGE) | XBZRLE : head);
    if (name.length > 0) {
      out.write(name.length);
      out.write(name);
    }
    if (shorter) {
      out.write(1);
      out.writeShort(changes.length);
    }
    out.write(shorter ? changes : body);
  }

  /** Runs of bytes to skip and of bytes to take, in turn. */
  private static byte[] changes(byte[] page, long[] before, long[] now) {
    var runs = new ByteArrayOutputStream();
    int done = 0;
    for (int from = 0; from < BLOCKS; from = Math.max(from + 1, done)) {
      int to = from;
      while (to < BLOCKS && before[to] != now[to]) {
        to++;
      }
      if (to > from) {
        writeLength(runs, (from - done) * BLOCK_BYTES);
        writeLength(runs, (to - from) * BLOCK_BYTES);
        runs.write(page, from * BLOCK_BYTES, (to - from) * BLOCK_BYTES);
        done = to;
      }
    }
    return runs.toByteArray();
  }

  private static void writeLength(ByteArrayOutputStream runs, int length) {
    if (length >= 0x80) {
      runs.write(length | 0x80);
    }
    runs.write(length >= 0x80 ? length >> 7 : length);
  }

  /** Passes on a number of so many bytes. */
  private long number(int length) throws IOException {
    long number = 0;
    for (int i = 0; i < length; i++) {
      int next = in.readUnsignedByte();
      out.write(next);
      number = number << Byte.SIZE | next;
    }
    return number;
  }

  private void bytes(long length) throws IOException {
    out.write(in.readNBytes((int) length));
  }
}
