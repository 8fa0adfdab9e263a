package waves.planner.model;

import waves.site.Vm;

/**
 * What is left of one VM's pre-copy, for the {@link waves.planner.cost.CostModel} to price.
 *
 * @param writes unthrottled
 * @param unsent what the round under way has yet to send
 * @param dirty written since that round began
 * @param firstRound that round is the first, through which a guest runs unthrottled
 */
public record RemainingPreCopy(
    Vm vm, Writes writes, MemoryBytes unsent, MemoryBytes dirty, boolean firstRound, Terms terms) {

  /**
   * What committing together with others asks of a move.
   *
   * @param members how many VMs commit together, itself included
   * @param windowS {@link PauseBudget#copyS} of the tightest limit among them
   * @param throttle what their joint writes require of it, from 0 to 1
   * @param throttledEarly the throttle begins with round one
   */
  public record Terms(int members, double windowS, double throttle, boolean throttledEarly) {

    public static Terms alone(Vm vm) {
      return new Terms(1, PauseBudget.copyS(vm.maxDowntimeS()), 0, false);
    }
  }

  /** A move that has not begun, and commits alone. */
  public static RemainingPreCopy of(Vm vm, Writes writes) {
    var memory = new MemoryBytes((double) vm.memoryBytes());
    return new RemainingPreCopy(vm, writes, memory, MemoryBytes.NONE, true, Terms.alone(vm));
  }

  /** The same move in round one. */
  public RemainingPreCopy inFirstRound(MemoryBytes unsentNow, MemoryBytes dirtyNow) {
    return new RemainingPreCopy(vm, writes, unsentNow, dirtyNow, true, terms);
  }

  /** The same move past round one, with so much left. */
  public RemainingPreCopy catchingUp(MemoryBytes left) {
    return new RemainingPreCopy(vm, writes, left, MemoryBytes.NONE, false, terms);
  }

  public RemainingPreCopy on(Terms others) {
    return new RemainingPreCopy(vm, writes, unsent, dirty, firstRound, others);
  }
}
