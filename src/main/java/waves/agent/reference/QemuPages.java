package waves.agent.reference;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static waves.agent.hypervisor.References.PAGE_BYTES;

import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Consumer;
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
  private static final int SUBSECTION = 0x05;
  private static final int CONFIGURATION = 0x07;
  private static final int COMMAND = 0x08;
  private static final int FOOTER = 0x7e;

  private static final int ZERO = 0x02;
  private static final int MEMORY_SIZE = 0x04;
  private static final int PAGE = 0x08;
  private static final int END_OF_SECTION = 0x10;
  private static final int SAME_BLOCK = 0x20;
  private static final int MULTIFD_FLUSH = 0x200;

  /** A QEMU that has caught up writes sections without pages. */
  private static final int MOST_EMPTY_SECTIONS = 4;

  private final ByteBuffer field = ByteBuffer.allocate(256);

  /** The sizes of the blocks of memory that round one has yet to begin. */
  private final Map<String, Long> unbegun = new HashMap<>();

  /** It runs once the field is full. */
  private @Nullable Runnable step;

  /** So much is passed over before the field. */
  private long skippedBytes;

  private boolean pageBegins;
  private int ramSection = -1;
  private long unseenBytes;
  private long blockBytes;
  private long nextAddress;
  private int emptySections;

  public QemuPages() {
    expect(
        Long.BYTES,
        () -> {
          if (field.getLong() == MAGIC_AND_VERSION) {
            sectionAfter(0);
          }
        });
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
      if (pageBegins) {
        pageBegins = false;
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
    if (field.getInt() == ramSection && emptySections++ < MOST_EMPTY_SECTIONS) {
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
            if (unbegun.remove(name) instanceof Long size) {
              blockBytes = size;
              nextAddress = 0;
              page(address, flags);
            }
          });
      case MULTIFD_FLUSH -> recordAfter(0);
      case END_OF_SECTION -> sectionAfter(0);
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
    if (address >= nextAddress && address < blockBytes) {
      nextAddress = address + PAGE_BYTES;
      emptySections = 0;
      unseenBytes -= PAGE_BYTES;
      pageBegins = (flags & PAGE) != 0;
      if (unseenBytes > 0) {
        recordAfter(pageBegins ? PAGE_BYTES : 1);
      }
    }
  }
}
