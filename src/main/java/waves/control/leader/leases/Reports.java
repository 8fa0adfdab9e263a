package waves.control.leader.leases;

import org.jspecify.annotations.Nullable;
import waves.control.guests.PausedGuests;
import waves.control.proto.AttemptReport;
import waves.control.proto.Compressibility;
import waves.control.proto.DiskMatch;
import waves.control.proto.Progress;
import waves.control.proto.Step;
import waves.planner.model.Compression;
import waves.site.OnDisk;

/** The latest that an attempt's two hosts have said of it to this leader. */
public final class Reports {
  private AttemptReport source = AttemptReport.getDefaultInstance();
  private AttemptReport destination = AttemptReport.getDefaultInstance();
  private double measuredAtS;

  // Read in every round, so copied out of the reports.
  private Step sourceStep = Step.ASSIGNED;
  private Step destinationStep = Step.ASSIGNED;
  private int round;
  private double remainingBytes;
  private @Nullable Compression compression;
  private boolean idle;

  Reports(double nowS) {
    measuredAtS = nowS;
  }

  static boolean isStopped(Step step) {
    return step == Step.STOPPED || step == Step.READY;
  }

  /** An agent's figures, or null if they are missing or cannot be true. */
  public static @Nullable Compression compression(Compressibility figures) {
    double packed = figures.getPacked();
    double coreBytesPerS = figures.getCoreBytesPerS();
    return packed > 0 && coreBytesPerS > 0 && Double.isFinite(packed + coreBytesPerS)
        ? new Compression(packed, coreBytesPerS, onDisk(figures.getDiskMatch()))
        : null;
  }

  private static @Nullable OnDisk onDisk(DiskMatch match) {
    var found = new OnDisk(match.getOnDisk(), match.getPackedRest(), match.getHashBytesPerS());
    return found.share() >= 0
            && found.share() <= 1
            && found.sentShare() > 0
            && found.hashBytesPerS() > 0
            && Double.isFinite(found.packedRest() + found.hashBytesPerS())
        ? found
        : null;
  }

  public void hearSource(AttemptReport report, double nowS) {
    source = report;
    sourceStep = report.getStep();
    idle |= report.getProgress().getIdle();
    round = report.getProgress().getRound();
    remainingBytes = report.getProgress().getRemainingBytes();
    compression = compression(report.getCompressibility());
    double diskBytes = report.getProgress().getDiskRemainingBytes();
    if (compression != null && round > 1 && diskBytes > 0) {
      // The figure is of memory alone, and what is left of disks may not compress at all.
      double ofDisks = diskBytes / Math.max(diskBytes, remainingBytes);
      compression =
          new Compression(
              compression.packed() + ofDisks * (1 - compression.packed()),
              compression.coreBytesPerS());
    }
    measuredAtS = nowS - report.getProgressAgeS();
  }

  public void hearDestination(AttemptReport report) {
    destination = PausedGuests.explained(report);
    destinationStep = report.getStep();
  }

  public AttemptReport source() {
    return source;
  }

  public AttemptReport destination() {
    return destination;
  }

  public Progress progress() {
    return source.getProgress();
  }

  public Step sourceStep() {
    return sourceStep;
  }

  public Step destinationStep() {
    return destinationStep;
  }

  public boolean sourceHeard() {
    return source.getAttempt() != 0;
  }

  public boolean destinationHeard() {
    return destination.getAttempt() != 0;
  }

  /** Whether the guest was paused or asleep before its copy, so that its stop is no downtime. */
  public boolean idle() {
    return idle;
  }

  public boolean stopped() {
    return isStopped(sourceStep);
  }

  /** Whether only its destination has said that the guest was stopped. */
  public boolean stoppedUnheard() {
    return destination.getArrived() && !sourceHeard();
  }

  public boolean failed() {
    return sourceStep == Step.FAILED || destinationStep == Step.FAILED;
  }

  /** When the source measured its {@link #progress}, on this leader's clock. */
  double measuredAtS() {
    return measuredAtS;
  }

  int round() {
    return round;
  }

  double remainingBytes() {
    return remainingBytes;
  }

  @Nullable Compression compression() {
    return compression;
  }

  boolean bothCanCompress() {
    return source.getCanCompress() && destination.getCanCompress();
  }
}
