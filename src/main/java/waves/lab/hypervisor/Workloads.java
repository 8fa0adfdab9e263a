package waves.lab.hypervisor;

import java.io.IOException;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import waves.audit.evidence.EvidenceWriter;
import waves.world.Defects;
import waves.world.GuestLoad;
import waves.world.GuestMemory;
import waves.world.Steps;

/**
 * How each guest writes and compresses through the night, what is wrong with it, and when the night
 * began.
 */
final class Workloads {
  /** Takes the stretches of time over which a guest's load is constant. */
  interface Stretches {
    void accept(GuestLoad load, double forS);
  }

  private static final double FAR_FUTURE_S = 1e8;

  private final Map<String, Steps<GuestLoad>> loads = new ConcurrentHashMap<>();
  private final Map<String, Double> vcpus = new ConcurrentHashMap<>();
  private final long originNanos = System.nanoTime();
  private final AtomicLong seeds = new AtomicLong();
  private volatile Defects defects = Defects.NONE;
  private volatile Map<String, Steps<GuestMemory>> memories = Map.of();
  private volatile double zeroS = FAR_FUTURE_S;

  /** A monotonic clock. */
  double nowS() {
    return (System.nanoTime() - originNanos) / 1e9;
  }

  /** Until this moment, in seconds since 1970, every guest keeps its first load. */
  void beginNight(double epochS) {
    zeroS = nowS() + (epochS - EvidenceWriter.nowS());
  }

  void setDefects(Defects given) {
    defects = given;
  }

  void setMemories(Map<String, Steps<GuestMemory>> given) {
    memories = given;
  }

  GuestMemory memory(String vm) {
    Steps<GuestMemory> memory = memories.get(vm);
    return memory == null ? GuestMemory.INCOMPRESSIBLE : memory.at(Math.max(0, nowS() - zeroS));
  }

  boolean has(Defects.Kind defect, String target) {
    return defects.has(defect, target, Math.max(0, nowS() - zeroS));
  }

  /** Fails as the hypervisor would, if the VM or the host has this defect now. */
  void requireFreeOf(Defects.Kind defect, String target) throws IOException {
    if (has(defect, target)) {
      throw new IOException(defect.words);
    }
  }

  long nextSeed() {
    return seeds.incrementAndGet();
  }

  void set(String vm, double cores, Steps<GuestLoad> load) {
    vcpus.put(vm, cores);
    loads.put(vm, load);
  }

  double vcpus(String vm) {
    return vcpus.getOrDefault(vm, 0.0);
  }

  /** Goes through a span of {@link #nowS}. A guest that was given no load is idle. */
  void over(String vm, double fromS, double toS, Stretches stretches) {
    Steps<GuestLoad> load = loads.get(vm);
    double zero = zeroS;
    for (double atS = fromS - zero; load != null && atS < toS - zero; ) {
      double endS = Math.min(toS - zero, load.nextChange(Math.max(0, atS)));
      stretches.accept(load.at(Math.max(0, atS)), endS - atS);
      atS = endS;
    }
  }
}
