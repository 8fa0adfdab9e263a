package waves.agent.disk;

import waves.agent.hypervisor.DiskMoves.Backlog;
import waves.control.proto.DiskCopy;
import waves.control.proto.Transfer;
import waves.control.proto.TransferReport.Stage;

/** Reckons what a stream has left to send, so that a report never has to wait for QEMU. */
final class BacklogMeter {
  /** A write's weight in the rate falls by a factor of e in this time. */
  private static final double MEMORY_S = 2;

  private Stage stage = Stage.UNSTARTED;
  private long passBytes;
  private long readOnlyBytes;
  private long dirtyBytes;
  private double dirtyBytesPerS;
  private double lookedAtS;
  private long sentBytes;
  private long announcedBytes;
  private long flushedBytes;
  private boolean finished;

  BacklogMeter(Transfer transfer) {
    passBytes = transfer.getDisksList().stream().mapToLong(DiskCopy::getSizeBytes).sum();
  }

  synchronized void resumed(long leftBytes, long writtenBytes, Stage reached) {
    passBytes = leftBytes;
    dirtyBytes = writtenBytes;
    lookedAtS = nowS();
    stage = reached;
  }

  /** The destination lacks this much of the read-only files. */
  synchronized void lacks(long bytes) {
    readOnlyBytes = bytes;
  }

  synchronized void reached(Stage reached) {
    stage = reached;
  }

  /** The next round has this much so far. */
  synchronized void looked(long bytes) {
    double spanS = nowS() - lookedAtS;
    double weight = -Math.expm1(-spanS / MEMORY_S);
    dirtyBytesPerS += weight * (Math.max(0, bytes - dirtyBytes) / spanS - dirtyBytesPerS);
    dirtyBytes = bytes;
    lookedAtS += spanS;
  }

  synchronized void beganRound() {
    passBytes = dirtyBytes;
    dirtyBytes = 0;
  }

  /** The size of a first pass is only an estimate, so something is left until the pass ends. */
  synchronized void passed(long bytes) {
    passBytes = Math.max(passBytes - bytes, stage == Stage.SEEDED ? 0 : bytes);
  }

  synchronized void endedPass() {
    passBytes = 0;
  }

  synchronized long passBytes() {
    return passBytes;
  }

  synchronized void sent(long bytes) {
    sentBytes += bytes;
  }

  synchronized void announced() {
    announcedBytes = sentBytes;
  }

  synchronized void flushed(Stage reached) {
    flushedBytes = announcedBytes;
    stage = reached;
  }

  synchronized long unflushedBytes() {
    return sentBytes - flushedBytes;
  }

  synchronized void finished() {
    finished = true;
    dirtyBytesPerS = 0;
  }

  synchronized boolean isFinished() {
    return finished;
  }

  /**
   * Unflushed bytes would lengthen the pause, so they count as left, but for the guest's latest
   * writes, of which there are always some.
   */
  synchronized Backlog backlog(long waitingBytes) {
    double leftBytes =
        waitingBytes
            + passBytes
            + readOnlyBytes
            + dirtyBytes
            + dirtyBytesPerS * (nowS() - lookedAtS)
            + Math.max(0, unflushedBytes() - dirtyBytesPerS * MEMORY_S);
    return new Backlog(stage, (long) leftBytes, dirtyBytesPerS, sentBytes);
  }

  private static double nowS() {
    return System.nanoTime() / 1e9;
  }
}
