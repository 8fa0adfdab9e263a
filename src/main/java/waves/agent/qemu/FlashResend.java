package waves.agent.qemu;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import waves.agent.reference.QemuPages;
import waves.agent.storage.RealPath;

/**
 * Adds a flash to a stream once more, right after the final copy of memory, if its image has
 * changed since the copy began. It goes by the image, since QEMU answers nothing in a final copy.
 */
final class FlashResend {
  /** It is sent in the pause. */
  private static final long MOST_BYTES = 4 << 20;

  private final QemuPages stream = QemuPages.toTheEnd();
  private final String block;
  private final Path image;
  private final byte[] before;

  /** The flash, and what was read after the end of memory. */
  private ByteBuffer held = ByteBuffer.allocate(0);

  private volatile boolean possible = true;
  private volatile boolean done;

  private FlashResend(String block, Path image) throws IOException {
    this.block = block;
    this.image = image;
    before = Files.readAllBytes(image);
  }

  /** Empty unless the image is a small raw file that the agent can read. */
  static Optional<FlashResend> of(Flash flash, List<RamBlock> blocks) {
    try {
      for (RamBlock block : blocks) {
        if (flash.device().endsWith("/" + block.name())
            && flash.isRawFile()
            && block.bytes() <= MOST_BYTES
            && Files.size(RealPath.parse(flash.file())) == block.bytes()) {
          return Optional.of(new FlashResend(block.name(), RealPath.parse(flash.file())));
        }
      }
    } catch (IOException hidden) {
      // A write then costs the attempt.
    }
    return Optional.empty();
  }

  /** Whether it has been sent again, or may yet be. */
  boolean isPossible() {
    return possible;
  }

  boolean isDone() {
    return done;
  }

  /** As {@link SourceSocket#read}. */
  synchronized int read(SourceSocket socket, ByteBuffer into) throws IOException {
    int from = into.position();
    if (held.hasRemaining()) {
      int length = Math.min(held.remaining(), into.remaining());
      into.put(held.slice(held.position(), length));
      held.position(held.position() + length);
    } else if (socket.read(into) < 0) {
      return -1;
    } else {
      stream.scan(into.duplicate().flip().position(from), end -> insertAt(end, into));
      possible = done || !stream.isOver();
    }
    return into.position() - from;
  }

  /** An image that has not changed may not be the file that QEMU writes. */
  private void insertAt(int end, ByteBuffer read) {
    byte[] now;
    try {
      now = Files.readAllBytes(image);
    } catch (IOException away) {
      return;
    }
    if (now.length == before.length && !Arrays.equals(now, before)) {
      byte[] section = stream.sectionOf(block, now);
      ByteBuffer rest = read.slice(end, read.position() - end);
      held = ByteBuffer.allocate(section.length + rest.remaining()).put(section).put(rest).flip();
      read.position(end);
      done = true;
    }
  }
}
