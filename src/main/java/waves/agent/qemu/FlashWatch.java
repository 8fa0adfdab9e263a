package waves.agent.qemu;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.util.Map;
import java.util.concurrent.atomic.AtomicBoolean;

/**
 * Fails a copy whose guest has written its flash since that was sent. QEMU's flash marks no page as
 * dirty, so it is sent only once, late in the first pass.
 *
 * <p>Each write also goes to the flash's image, where it clears a write threshold of one byte.
 */
public final class FlashWatch {
  /** QEMU's event for a threshold that it has cleared. */
  public static final String EVENT = "BLOCK_WRITE_THRESHOLD";

  private final QemuCommands qmp;

  /** The first flash, and all that is sent after it. */
  private final long lastBytes;

  private final AtomicBoolean suspect = new AtomicBoolean();
  private volatile boolean stale;

  /** It must be made before the migration begins. */
  FlashWatch(QemuCommands qmp) throws IOException {
    this.qmp = qmp;
    lastBytes =
        RamBlock.all(qmp).stream()
            .dropWhile(block -> !block.isFlash())
            .mapToLong(RamBlock::bytes)
            .sum();
    if (lastBytes > 0) {
      setThresholds();
    }
  }

  /** Takes in an {@link #EVENT}, which may be of any disk. */
  public void heard() {
    suspect.set(true);
  }

  /** While the guest runs. A write does no harm if the flash has yet to be sent. */
  void review() throws IOException {
    if (suspect.getAndSet(false) && !stale && isWritten()) {
      stale = true;
      setThresholds();
      JsonNode migration = qmp.call("query-migrate");
      stale = !Looks.isFirstPass(migration) || migration.at("/ram/remaining").asLong() <= lastBytes;
    }
    requireFresh();
  }

  /** After the final copy. It asks QEMU, since an event may still be on its way. */
  public void requireAsSent() throws IOException {
    if (isWritten()) {
      stale = true;
    }
    requireFresh();
  }

  private void requireFresh() throws IOException {
    if (stale) {
      throw new IOException(
          "the guest stored a UEFI variable after its flash was sent, so its copy must begin"
              + " again");
    }
  }

  private boolean isWritten() throws IOException {
    return lastBytes > 0 && !Flash.read(qmp).stream().allMatch(Flash::hasThreshold);
  }

  private void setThresholds() throws IOException {
    for (Flash flash : Flash.read(qmp)) {
      qmp.call(
          "block-set-write-threshold", Map.of("node-name", flash.node(), "write-threshold", 1));
    }
  }
}
