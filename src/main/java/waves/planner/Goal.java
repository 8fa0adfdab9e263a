package waves.planner;

import org.jspecify.annotations.Nullable;

/**
 * Where a VM is due.
 *
 * @param home the host that it gets if that is in this hall and can take it: the one that it left,
 *     or the one that a published plan gave it
 * @param priority higher goes sooner; 0 unless the operator moved it first
 * @param publishedS when it switches over in that plan
 * @param request the name of the request that the move serves. Each request has its own forecast
 */
public record Goal(
    String hall, String home, int priority, @Nullable Double publishedS, String request) {
  /** The request of the VMs that {@code evacuate} or {@code return} asked for. */
  public static final String EVACUATION = "evacuation";

  /** That of the VMs which a {@code move} asked for besides. */
  public static final String MOVES = "moves";

  public Goal(String hall, String home, int priority) {
    this(hall, home, priority, null, EVACUATION);
  }

  /** As a published plan has it. */
  public Goal like(String host, double switchS) {
    return new Goal(hall, host, priority, switchS, request);
  }

  public Goal forRequest(String name) {
    return new Goal(hall, home, priority, publishedS, name);
  }
}
