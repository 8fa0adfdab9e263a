package waves.control.host;

import waves.control.proto.Compressibility;
import waves.control.proto.Progress;
import waves.site.OnDisk;

/**
 * How one stream's memory has compressed lately. Older bytes count for less, because a guest's
 * later rounds differ from its first, and its memory may stop compressing at any time.
 */
final class CompressionMeter {
  /** A byte's weight falls by a factor of e in this time. */
  private static final double MEMORY_S = 0.5;

  private Progress last = Progress.getDefaultInstance();
  private double lastAtS = Double.NEGATIVE_INFINITY;
  private double heardAtS;
  private double inBytes;
  private double outBytes;
  private double coreS;
  private double spanS;
  private double referredBytes;
  private double hashedBytes;
  private double hashCoreS;

  /** The figures are of memory that could be sent as references. */
  private boolean ofReferences;

  /** Compression begins, or begins again. */
  void start(double nowS) {
    heardAtS = nowS;
  }

  void hear(Progress progress, double nowS) {
    hear(progress, false, nowS);
  }

  /**
   * The pages that references leave are unlike the others, so the two are never mixed.
   *
   * @param referring references have been allowed since the last progress
   */
  void hear(Progress progress, boolean referring, double nowS) {
    double newReferred = Math.max(0, found(progress) - found(last));
    double newHashed = progress.getHashedBytes() - last.getHashedBytes();
    double newBytes = progress.getCompressorInBytes() - last.getCompressorInBytes();
    if (newBytes + newReferred > 0) {
      boolean whole = referring && progress.getRound() == 1;
      if (whole || newHashed == 0) {
        double kept = whole == ofReferences ? Math.exp((lastAtS - nowS) / MEMORY_S) : 0;
        ofReferences = whole;
        referredBytes = kept * referredBytes + newReferred;
        hashedBytes = kept * hashedBytes + newHashed;
        hashCoreS = kept * hashCoreS + progress.getHashCoreS() - last.getHashCoreS();
        spanS = kept * spanS + nowS - heardAtS;
        inBytes = kept * inBytes + newBytes;
        outBytes =
            kept * outBytes + progress.getCompressorOutBytes() - last.getCompressorOutBytes();
        coreS = kept * coreS + progress.getCoreS() - last.getCoreS();
        lastAtS = nowS;
      }
      last = progress;
    }
    heardAtS = nowS;
  }

  private static double found(Progress progress) {
    return progress.getReferredBytes() - progress.getMissedBytes();
  }

  boolean hasMeasured() {
    return hasCompressed() || referredBytes > 0;
  }

  private boolean hasCompressed() {
    return outBytes > 0 && coreS > 0;
  }

  /** The share of memory that is left, or 1 until something has been measured. */
  double packed() {
    return hasCompressed() ? outBytes / inBytes : 1;
  }

  /** The same with its references, if it has lately sent any. */
  double sentShare() {
    return ofReferences ? new OnDisk(onDisk(), packed()).sentShare() : packed();
  }

  private double onDisk() {
    return referredBytes / (referredBytes + inBytes);
  }

  /** The memory that went through the compressor, over the time in which any did. */
  double bytesPerS() {
    return spanS > 0 ? inBytes / spanS : 0;
  }

  Compressibility figures() {
    double hashBytesPerS = hashCoreS > 0 ? hashedBytes / hashCoreS : OnDisk.USUAL_HASH_BYTES_PER_S;
    Compressibility.Builder figures =
        Compressibility.newBuilder()
            .setPacked(packed())
            .setCoreBytesPerS(hasCompressed() ? inBytes / coreS : hashBytesPerS);
    if (ofReferences) {
      figures
          .getDiskMatchBuilder()
          .setOnDisk(onDisk())
          .setPackedRest(packed())
          .setHashBytesPerS(hashBytesPerS);
    }
    return figures.build();
  }
}
