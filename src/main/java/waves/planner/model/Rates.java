package waves.planner.model;

import java.util.Map;
import waves.site.Units;
import waves.site.Vm;

/**
 * Each guest's writes: measured, else the operator's guess, else assumed.
 *
 * @param doubt what guesses and assumptions are multiplied by, to find the ends of a range
 */
public record Rates(Map<String, Writes> measured, double doubt, PastMoves pastMoves) {
  static final double ASSUMED_BYTES_PER_S = 40 * Units.MB;
  private static final double ASSUMED_HOT_SHARE = 1.0 / 3;

  /** Streams are sized for their guests, so a slow stream suggests a quiet guest. */
  private static final double MOST_ASSUMED_LOAD = 0.1;

  /** What may block a VM: a guest of which nothing is known counts as idle. */
  public Writes known(Vm vm) {
    Writes writes = vm.isShutOff() ? Writes.IDLE : measured.get(vm.name());
    return writes != null ? writes : Writes.guess(vm).orElse(Writes.IDLE);
  }

  /** What round one sends. */
  public double filledBytes(Vm vm) {
    return (vm.isShutOff() ? 1 : 1 - pastMoves.emptyShare()) * (double) vm.memoryBytes();
  }

  public boolean isGuess(Vm vm) {
    return !vm.isShutOff() && vm.dirtyBytesPerS() != null && !measured.containsKey(vm.name());
  }

  public Writes expected(Vm vm, double topBytesPerS) {
    Writes writes = vm.isShutOff() ? Writes.IDLE : measured.get(vm.name());
    if (writes != null) {
      return writes;
    }
    double assumed = Math.min(ASSUMED_BYTES_PER_S, MOST_ASSUMED_LOAD * topBytesPerS);
    writes = Writes.guess(vm).orElse(new Writes(assumed, ASSUMED_HOT_SHARE * vm.memoryBytes()));
    return writes.scaled(doubt);
  }
}
