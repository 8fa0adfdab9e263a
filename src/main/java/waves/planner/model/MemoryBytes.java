package waves.planner.model;

/** An amount of a guest's memory. Convergence and pauses are reckoned in these. */
public record MemoryBytes(double bytes) {
  public static final MemoryBytes NONE = new MemoryBytes(0);
}
