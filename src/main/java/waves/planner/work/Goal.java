package waves.planner.work;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Where a VM is due.
 *
 * @param halls where it may go. In its own hall, that is any other host
 * @param home the host that it gets if that is in such a hall and can take it: the one that it
 *     left, or the one that a published plan gave it
 * @param priority higher goes sooner within its drain; 0 unless the operator moved it first
 * @param publishedS when it switches over in that plan
 * @param drain the name of the drain that the move serves. Each drain has its own forecast
 */
public record Goal(
    List<String> halls, String home, int priority, @Nullable Double publishedS, String drain) {
  /** The request of the VMs that {@code evacuate} or {@code return} asked for. */
  public static final String EVACUATION = "evacuation";

  /** That of the VMs which a {@code move} asked for besides. */
  public static final String MOVES = "moves";

  /** That of the VMs which are to go back to where a drain of hosts took them from. */
  public static final String MOVES_BACK = "moves-back";

  /** That of the VMs which a {@code rebalance} moves. */
  public static final String REBALANCE = "rebalance";

  public Goal(String hall, String home, int priority) {
    this(List.of(hall), home, priority, null, EVACUATION);
  }

  /** The first of its halls. */
  public String hall() {
    return halls.getFirst();
  }

  /** As a published plan has it. */
  public Goal like(String host, double switchS) {
    return new Goal(halls, host, priority, switchS, drain);
  }

  public Goal withPriority(int other) {
    return new Goal(halls, home, other, publishedS, drain);
  }

  public Goal forRequest(String name) {
    return new Goal(halls, home, priority, publishedS, name);
  }
}
