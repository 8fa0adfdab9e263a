package waves.simulation;

import org.jspecify.annotations.Nullable;
import waves.control.proto.Progress;
import waves.control.proto.Transfer;
import waves.world.DiskLoad;
import waves.world.Steps;
import waves.world.World;

/**
 * One transfer's copy, as a fluid. It outlives streams and agents, as a bitmap and an image do. Its
 * rates and bytes are of the disk, before compression.
 */
public final class DiskCopyFlow {
  private final DiskLoad load;
  private final double bytes;

  /** Null until the first byte is sent, since earlier writes need not be sent again. */
  private @Nullable MemoryCopy copy;

  private double atS;
  private boolean shutOff;

  public DiskCopyFlow(World world, Transfer transfer) {
    load = world.disk(transfer.getVm());
    bytes = (double) transfer.getDataBytes();
  }

  /** The share of its data that compression leaves. */
  public double packed() {
    return load.packed();
  }

  /** Plays a span in which it had this rate, and returns what it sent. Before, it had none. */
  public double advance(double fromS, double untilS, double bytesPerS) {
    if (copy == null && bytesPerS > 0) {
      copy = new MemoryCopy(Steps.constant(load.writes()), bytes, fromS);
      setShutOff(shutOff);
    }
    if (copy == null || untilS <= atS) {
      return 0;
    }
    double beforeBytes = copy.sentBytes;
    copy.advance(Math.max(fromS, atS), 0);
    copy.advance(untilS, bytesPerS);
    atS = untilS;
    return copy.sentBytes - beforeBytes;
  }

  /** A guest that is shut off writes nothing. */
  public void setShutOff(boolean off) {
    shutOff = off;
    if (copy != null) {
      copy.throttle(off ? 1 : 0);
    }
  }

  public double remainingBytes() {
    return copy == null ? bytes : copy.remainingBytes();
  }

  public double dirtyBytesPerS() {
    return copy == null ? 0 : copy.dirtyBytesPerS;
  }

  public boolean isSeeded() {
    return copy != null && copy.round > 1;
  }

  /** How much of a rate it has anything to send with. */
  double use(double bytesPerS) {
    return copy == null ? 1 : copy.stopped() && copy.remainingBytes() < 1 ? 0 : copy.use(bytesPerS);
  }

  /** Its guest has stopped, or runs again. */
  public void setStopped(boolean stopped) {
    if (copy != null && stopped) {
      copy.stop();
    } else if (copy != null) {
      copy.resume();
    }
  }

  /** Adds its own figures to those of the stream that carries it. */
  public Progress.Builder addTo(Progress.Builder progress, double sentBytes) {
    double dirtyBytesPerS = dirtyBytesPerS();
    return progress
        .setSentBytes(progress.getSentBytes() + sentBytes)
        .setDiskSentBytes(sentBytes)
        .setRemainingBytes(progress.getRemainingBytes() + remainingBytes())
        .setDiskRemainingBytes(remainingBytes())
        .setDirtyBytesPerS(progress.getDirtyBytesPerS() + dirtyBytesPerS)
        .setDiskDirtyBytesPerS(dirtyBytesPerS);
  }
}
