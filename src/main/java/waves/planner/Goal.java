package waves.planner;

import org.jspecify.annotations.Nullable;

/**
 * Where a VM is due.
 *
 * @param home the host that it gets if that is in this hall and can take it: the one that it left,
 *     or the one that a published plan gave it
 * @param priority higher goes sooner; 0 unless the operator moved it first
 * @param publishedS when it switches over in that plan
 */
public record Goal(String hall, String home, int priority, @Nullable Double publishedS) {
  public Goal(String hall, String home, int priority) {
    this(hall, home, priority, null);
  }

  /** As a published plan has it. */
  public Goal like(String host, double switchS) {
    return new Goal(hall, host, priority, switchS);
  }
}
