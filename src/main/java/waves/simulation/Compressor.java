package waves.simulation;

import waves.control.proto.Progress;
import waves.world.GuestMemory;
import waves.world.Steps;

/** One stream's compression, as a fluid. Times are seconds of the night. */
final class Compressor {
  private final Steps<GuestMemory> memories;
  private GuestMemory memory;
  private boolean on;
  private double inBytes;
  private double outBytes;
  private double coreS;

  Compressor(Steps<GuestMemory> memories) {
    this.memories = memories;
    memory = memories.initial();
  }

  boolean isOn() {
    return on;
  }

  void turn(boolean compress) {
    on = compress;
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
    return on ? memory.packed() : 1;
  }

  /** The cores that it takes to fill this rate on the wire. */
  double cores(double wireBytesPerS) {
    return on ? wireBytesPerS / memory.packed() / memory.coreBytesPerS() : 0;
  }

  void sent(double memoryBytes) {
    if (on) {
      inBytes += memoryBytes;
      outBytes += memoryBytes * memory.packed();
      coreS += memoryBytes / memory.coreBytesPerS();
    }
  }

  void report(Progress.Builder progress) {
    progress.setCompressorInBytes(inBytes).setCompressorOutBytes(outBytes).setCoreS(coreS);
  }
}
