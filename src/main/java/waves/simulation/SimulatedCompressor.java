package waves.simulation;

import waves.control.proto.Progress;
import waves.world.GuestMemory;
import waves.world.Steps;

/** One stream's compression, as a fluid. Times are seconds of the night. */
final class SimulatedCompressor {
  private final Steps<GuestMemory> memories;
  private GuestMemory memory;
  private boolean on;
  private double inBytes;
  private double outBytes;
  private double coreS;
  private double hashedBytes;
  private double referredBytes;

  /** It sends references now. */
  private boolean refers;

  /** The most memory a second that it may send as references. */
  private double referBytesPerS;

  SimulatedCompressor(Steps<GuestMemory> memories) {
    this.memories = memories;
    memory = memories.initial();
  }

  boolean isOn() {
    return on;
  }

  void turn(boolean compress) {
    on = compress;
  }

  void allowReferences(double bytesPerS) {
    referBytesPerS = bytesPerS;
  }

  boolean refers() {
    return refers;
  }

  /**
   * A real stream sends as pages what its allowed rate leaves over. A schedule cannot say that, so
   * this one is held to that rate or sends no references, whichever is quicker on such a lease.
   */
  void choose(boolean possible, double wireBytesPerS, double streamBytesPerS) {
    double pagesBytesPerS = Math.min(wireBytesPerS / memory.packed(), streamBytesPerS);
    refers = on && possible && referBytesPerS > 0 && mostMemoryBytesPerS() >= pagesBytesPerS;
  }

  private double mostMemoryBytesPerS() {
    return referBytesPerS / memory.onDisk().share();
  }

  /** The rate on the wire at which it sends as much memory as it can. */
  double topBytesPerS(double streamBytesPerS) {
    return packed() * (refers ? Math.min(streamBytesPerS, mostMemoryBytesPerS()) : streamBytesPerS);
  }

  double referredBytes() {
    return referredBytes;
  }

  /** Takes the guest's memory as it is at this time. */
  void follow(double atS) {
    memory = memories.at(atS);
  }

  double nextChangeS(double atS) {
    return on ? memories.nextChange(atS) : Double.POSITIVE_INFINITY;
  }

  /** The bytes on the wire for each byte of memory. */
  double packed() {
    return refers ? memory.onDisk().sentShare() : on ? memory.packed() : 1;
  }

  /**
   * The cores that this rate on the wire takes, at an end that is so many times as quick at zstd.
   */
  double cores(double wireBytesPerS, double speedup) {
    if (refers) {
      return wireBytesPerS
          / packed()
          / memory.onDisk().coreBytesPerS(speedup * memory.coreBytesPerS());
    }
    return on ? wireBytesPerS / memory.packed() / memory.coreBytesPerS() / speedup : 0;
  }

  void sent(double memoryBytes) {
    if (on) {
      double pageBytes = refers ? memoryBytes * (1 - memory.onDisk().share()) : memoryBytes;
      hashedBytes += refers ? memoryBytes : 0;
      referredBytes += memoryBytes - pageBytes;
      inBytes += pageBytes;
      outBytes += pageBytes * (refers ? memory.onDisk().packedRest() : memory.packed());
      coreS += pageBytes / memory.coreBytesPerS();
    }
  }

  void report(Progress.Builder progress) {
    progress.setCompressorInBytes(inBytes).setCompressorOutBytes(outBytes).setCoreS(coreS);
    progress
        .setHashedBytes(hashedBytes)
        .setHashCoreS(hashedBytes / memory.onDisk().hashBytesPerS())
        .setReferredBytes(referredBytes);
  }
}
