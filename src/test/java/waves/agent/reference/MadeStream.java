package waves.agent.reference;

import static java.nio.charset.StandardCharsets.UTF_8;
import static waves.agent.hypervisor.References.PAGE_BYTES;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;

/** A stream as QEMU writes it: these pages among empty ones, then some again, and then devices. */
final class MadeStream {
  final byte[] bytes;

  /** Where each page of round one begins. */
  final List<Integer> pageStarts = new ArrayList<>();

  private final ByteBuffer out;

  MadeStream(List<byte[]> pages, Random random) {
    out = ByteBuffer.allocate((pages.size() + 4) * (PAGE_BYTES + 64));
    long size = 2L * PAGE_BYTES * (pages.size() + 1);
    out.put("QEVM".getBytes(UTF_8)).putInt(3).put((byte) 7).putInt(2).put("pc".getBytes(UTF_8));
    out.put((byte) 5);
    name("configuration/uuid").putInt(1).put(new byte[16]);
    out.put((byte) 8).putShort((short) 2).putShort((short) 4).putInt(1).put((byte) 1).putInt(2);
    name("ram").putInt(0).putInt(4).putLong(size | 4);
    name("pc.ram").putLong(size);
    for (int i = 0; i < pages.size(); i++) {
      if (i == 0 || random.nextInt(50) == 0) {
        out.putLong(0x10).put((byte) 0x7e).putInt(2).put((byte) 2).putInt(2);
      }
      out.putLong(2L * i * PAGE_BYTES | (i == 0 ? 0x08 : 0x28));
      pageStarts.add((i == 0 ? name("pc.ram") : out).position());
      out.put(pages.get(i));
      if (random.nextBoolean()) {
        out.putLong((2L * i + 1) * PAGE_BYTES | 0x22).put((byte) 0);
      }
    }
    out.putLong(0x28).put(pages.getFirst()).putLong(0x10).put((byte) 4).put(noise(random, 999));
    bytes = Arrays.copyOf(out.array(), out.position());
  }

  static byte[] noise(Random random, int length) {
    var bytes = new byte[length];
    random.nextBytes(bytes);
    return bytes;
  }

  private ByteBuffer name(String name) {
    return out.put((byte) name.length()).put(name.getBytes(UTF_8));
  }
}
