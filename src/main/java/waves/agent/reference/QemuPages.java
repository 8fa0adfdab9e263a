package waves.agent.reference;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static waves.agent.hypervisor.References.PAGE_BYTES;

import com.google.common.io.ByteArrayDataOutput;
import com.google.common.io.ByteStreams;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;
import waves.agent.hypervisor.References.PageFinder;

/**
 * Follows QEMU's migration stream through round one. It steps over each page unread, so a guest's
 * memory cannot mislead it. Each step names the next, and one that meets anything unknown names
 * none, which ends the search.
 */
public final class QemuPages implements PageFinder {
  private static final long MAGIC_AND_VERSION = 0x5145564d_00000003L;

  private static final int SECTION_START = 0x01;
  private static final int SECTION_PART = 0x02;
  private static final int SECTION_END = 0x03;
  private static final int SUBSECTION = 0x05;
  private static final int CONFIGURATION = 0x07;
  private static final int COMMAND = 0x08;
  private static final int FOOTER = 0x7e;

  private static final int ZERO = 0x02;
  private static final int MEMORY_SIZE = 0x04;
  private static final int PAGE = 0x08;
  private static final int END_OF_SECTION = 0x10;
  private static final int SAME_BLOCK = 0x20;

  /** The whole word of the mark of a sync. */
  public static final int MULTIFD_FLUSH = 0x200;

  /** A QEMU that has caught up writes sections without pages. */
  private static final int MOST_EMPTY_SECTIONS = 4;

  private final ByteBuffer field = ByteBuffer.allocate(PAGE_BYTES);

  /** The sizes of the blocks of memory that round one has yet to begin. */
  private final Map<String, Long> unbegun = new HashMap<>();

  /** It runs once the field is full. */
  private @Nullable Runnable step;

  /** So much is passed over before the field. */
  private long skippedBytes;

  private final boolean toTheEnd;
  private @Nullable Function<String, byte @Nullable []> keptBlocks;
  private byte @Nullable [] kept;
  private boolean keptLastPage;
  private boolean findsSyncs;
  private boolean inLastSection;
  private boolean found;
  private int ramSection = -1;
  private long unseenBytes;
  private long blockBytes;
  private long nextAddress;
  private int emptySections;

  public QemuPages() {
    this(false);
  }

  private QemuPages(boolean toTheEnd) {
    this.toTheEnd = toTheEnd;
    expect(
        Long.BYTES,
        () -> {
          if (field.getLong() == MAGIC_AND_VERSION) {
            sectionAfter(0);
          }
        });
  }

  /** Follows every round, and finds no page, but only the end of the final copy of memory. */
  public static QemuPages toTheEnd() {
    return new QemuPages(true);
  }

  /** As {@link #toTheEnd}, and it writes each block's pages to the array for its name, if any. */
  public static QemuPages keeping(Function<String, byte @Nullable []> blocks) {
    QemuPages pages = toTheEnd();
    pages.keptBlocks = blocks;
    return pages;
  }

  /** Follows every round, and finds only the end of each mark of a sync of multifd channels. */
  public static QemuPages findingSyncs() {
    QemuPages pages = toTheEnd();
    pages.findsSyncs = true;
    return pages;
  }

  /** Whether the first pass has been through a block that it keeps. */
  public boolean hasKeptLastPage() {
    return keptLastPage;
  }

  /** A section that sends a whole block. No page may follow it, since that may not name its own. */
  public byte[] sectionOf(String block, byte[] contents) {
    ByteArrayDataOutput out = ByteStreams.newDataOutput();
    out.writeByte(SECTION_PART);
    out.writeInt(ramSection);
    for (int address = 0; address < contents.length; address += PAGE_BYTES) {
      out.writeLong(address | PAGE);
      out.writeByte(block.length());
      out.write(block.getBytes(ISO_8859_1));
      out.write(contents, address, PAGE_BYTES);
    }
    out.writeLong(END_OF_SECTION);
    out.writeByte(FOOTER);
    out.writeInt(ramSection);
    return out.toByteArray();
  }

  @Override
  public void scan(ByteBuffer part, IntConsumer pageAt) {
    while (step instanceof Runnable due) {
      int passed = (int) Math.min(skippedBytes, part.remaining());
      skippedBytes -= passed;
      part.position(part.position() + passed);
      while (field.hasRemaining() && part.hasRemaining()) {
        field.put(part.get());
      }
      if (field.hasRemaining()) {
        return;
      }
      field.flip();
      step = null;
      due.run();
      if (found) {
        found = false;
        pageAt.accept(part.position());
      }
    }
    part.position(part.limit());
  }

  @Override
  public boolean isOver() {
    return step == null;
  }

  private void expect(int bytes, Runnable then) {
    field.clear().limit(bytes);
    step = then;
  }

  private void expectName(Consumer<String> then) {
    expect(
        1,
        () ->
            expect(
                Byte.toUnsignedInt(field.get()),
                () -> then.accept(ISO_8859_1.decode(field).toString())));
  }

  private void sectionAfter(long bytes) {
    skippedBytes = bytes;
    expect(1, this::section);
  }

  private void recordAfter(long bytes) {
    skippedBytes = bytes;
    expect(Long.BYTES, this::record);
  }

  private void section() {
    switch (field.get()) {
      case CONFIGURATION ->
          expect(Integer.BYTES, () -> sectionAfter(Integer.toUnsignedLong(field.getInt())));
      case SUBSECTION -> expectName(this::subsection);
      case COMMAND -> expect(2 * Short.BYTES, () -> sectionAfter(field.getChar(Short.BYTES)));
      case FOOTER -> sectionAfter(Integer.BYTES);
      case SECTION_START -> expect(Integer.BYTES, this::firstSection);
      case SECTION_PART -> expect(Integer.BYTES, this::laterSection);
      case SECTION_END -> {
        if (toTheEnd) {
          inLastSection = true;
          expect(Integer.BYTES, this::laterSection);
        }
      }
      default -> {}
    }
  }

  private void subsection(String name) {
    switch (name) {
      case "configuration/uuid" -> sectionAfter(Integer.BYTES + 2 * Long.BYTES);
      case "configuration/target-page-bits" ->
          expect(
              2 * Integer.BYTES,
              () -> {
                if (field.getInt(Integer.BYTES) == Integer.numberOfTrailingZeros(PAGE_BYTES)) {
                  sectionAfter(0);
                }
              });
      default -> {}
    }
  }

  private void firstSection() {
    ramSection = field.getInt();
    expectName(name -> {
      if (name.equals("ram")) {
        recordAfter(2 * Integer.BYTES);
      }
    });
  }

  private void laterSection() {
    if (field.getInt() == ramSection && (toTheEnd || emptySections++ < MOST_EMPTY_SECTIONS)) {
      recordAfter(0);
    }
  }

  private void record() {
    long word = field.getLong();
    long address = word & -PAGE_BYTES;
    int flags = (int) (word - address);
    switch (flags) {
      case MEMORY_SIZE -> {
        unseenBytes = address;
        listBlocks(address);
      }
      case PAGE | SAME_BLOCK, ZERO | SAME_BLOCK -> page(address, flags);
      case PAGE, ZERO ->
          expectName(name -> {
            if (toTheEnd) {
              kept = keptBlocks == null ? null : keptBlocks.apply(name);
              page(address, flags);
            } else if (unbegun.remove(name) instanceof Long size) {
              blockBytes = size;
              nextAddress = 0;
              page(address, flags);
            }
          });
      case MULTIFD_FLUSH -> {
        found = findsSyncs;
        recordAfter(0);
      }
      case END_OF_SECTION -> {
        if (inLastSection) {
          expect(
              1 + Integer.BYTES,
              () -> {
                found = field.get() == FOOTER && !findsSyncs;
                if (keptBlocks != null) {
                  sectionAfter(0); // A source's agent may have added one.
                }
              });
        } else {
          sectionAfter(0);
        }
      }
      default -> {}
    }
  }

  private void listBlocks(long unlistedBytes) {
    if (unlistedBytes == 0) {
      recordAfter(0);
      return;
    }
    expectName(name ->
        expect(
            Long.BYTES,
            () -> {
              long size = field.getLong();
              if (size > 0 && size <= unlistedBytes) {
                unbegun.put(name, size);
                listBlocks(unlistedBytes - size);
              }
            }));
  }

  /** Round one goes once through each block, from its start to its end. */
  private void page(long address, int flags) {
    int bytes = (flags & PAGE) != 0 ? PAGE_BYTES : 1;
    if (kept instanceof byte[] block) {
      if (address >= 0 && address <= block.length - PAGE_BYTES) {
        expect(
            bytes,
            () -> {
              Arrays.fill(block, (int) address, (int) address + PAGE_BYTES, (byte) 0);
              field.get(block, (int) address, bytes);
              keptLastPage |= address + PAGE_BYTES == block.length;
              recordAfter(0);
            });
      }
    } else if (toTheEnd) {
      recordAfter(bytes);
    } else if (address >= nextAddress && address < blockBytes) {
      nextAddress = address + PAGE_BYTES;
      emptySections = 0;
      unseenBytes -= PAGE_BYTES;
      found = bytes == PAGE_BYTES;
      if (unseenBytes > 0) {
        recordAfter(bytes);
      }
    }
  }
}
