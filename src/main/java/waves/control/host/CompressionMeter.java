package waves.control.host;

import waves.control.proto.Compressibility;
import waves.control.proto.Progress;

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

  /** Compression begins, or begins again. */
  void start(double nowS) {
    heardAtS = nowS;
  }

  void hear(Progress progress, double nowS) {
    double newBytes = progress.getCompressorInBytes() - last.getCompressorInBytes();
    if (newBytes > 0) {
      double kept = Math.exp((lastAtS - nowS) / MEMORY_S);
      spanS = kept * spanS + nowS - heardAtS;
      inBytes = kept * inBytes + newBytes;
      outBytes = kept * outBytes + progress.getCompressorOutBytes() - last.getCompressorOutBytes();
      coreS = kept * coreS + progress.getCoreS() - last.getCoreS();
      last = progress;
      lastAtS = nowS;
    }
    heardAtS = nowS;
  }

  boolean hasMeasured() {
    return outBytes > 0 && coreS > 0;
  }

  /** The share of memory that is left, or 1 until something has been measured. */
  double packed() {
    return hasMeasured() ? outBytes / inBytes : 1;
  }

  /** The memory that went through the compressor, over the time in which any did. */
  double bytesPerS() {
    return spanS > 0 ? inBytes / spanS : 0;
  }

  Compressibility figures() {
    return Compressibility.newBuilder()
        .setPacked(packed())
        .setCoreBytesPerS(inBytes / coreS)
        .build();
  }
}
