package waves.agent.qemu;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicBoolean;

/**
 * Sees to it that no copy ends with a stale flash. QEMU's flash marks no page as dirty, so it is
 * sent only once, late in the first pass. A later write needs a {@link FlashResend}, or else fails
 * the copy.
 *
 * <p>Each write also goes to the flash's image, where it clears a write threshold of one byte.
 */
public final class FlashWatch {
  /** QEMU's event for a threshold that it has cleared. */
  public static final String EVENT = "BLOCK_WRITE_THRESHOLD";

  private final QemuCommands qmp;
  private final List<Flash> flashes;
  private final Optional<FlashResend> resend;

  /** The first flash, and all that is sent after it. */
  private final long lastBytes;

  private final AtomicBoolean suspect = new AtomicBoolean();
  private volatile boolean stale;

  /** It must be made before the migration begins. */
  FlashWatch(QemuCommands qmp) throws IOException {
    this.qmp = qmp;
    List<RamBlock> blocks = RamBlock.all(qmp);
    lastBytes =
        blocks.stream().dropWhile(block -> !block.isFlash()).mapToLong(RamBlock::bytes).sum();
    flashes = lastBytes > 0 ? Flash.read(qmp) : List.of();
    resend = flashes.size() == 1 ? FlashResend.of(flashes.getFirst(), blocks) : Optional.empty();
    setThresholds();
  }

  /** Takes in an {@link #EVENT}, which may be of any disk. */
  public void heard() {
    suspect.set(true);
  }

  /** All of the stream must be read through this. */
  int read(SourceSocket socket, ByteBuffer into) throws IOException {
    return resend.isPresent() ? resend.get().read(socket, into) : socket.read(into);
  }

  /** While the guest runs. A write does no harm if the flash has yet to be sent. */
  void review() throws IOException {
    if (suspect.getAndSet(false) && !stale && isWritten()) {
      stale = true;
      setThresholds();
      JsonNode migration = qmp.call("query-migrate");
      stale = !Looks.isFirstPass(migration) || migration.at("/ram/remaining").asLong() <= lastBytes;
    }
    if (stale && resend.filter(FlashResend::isPossible).isEmpty()) {
      throw failure();
    }
  }

  /** After the final copy. It asks QEMU, since an event may still be on its way. */
  public void requireAsSent() throws IOException {
    if (resend.filter(FlashResend::isDone).isEmpty() && (stale || isWritten())) {
      throw failure();
    }
  }

  private static IOException failure() {
    return new IOException(
        "the guest stored a UEFI variable after its flash was sent, so its copy must begin again");
  }

  private boolean isWritten() throws IOException {
    return !flashes.isEmpty() && !Flash.read(qmp).stream().allMatch(Flash::hasThreshold);
  }

  private void setThresholds() throws IOException {
    for (Flash flash : flashes) {
      qmp.call(
          "block-set-write-threshold", Map.of("node-name", flash.node(), "write-threshold", 1));
    }
  }
}
