package waves.planner.work;

import com.google.common.collect.ComparisonChain;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.function.ToDoubleFunction;

/**
 * Who goes next. The plan's rehearsal and the night's dispatcher both serve units in this order, so
 * the one foretells the other:
 *
 * <ol>
 *   <li>split groups that have no time in hand;
 *   <li>drains of a higher priority, and within one priority:
 *   <li>units whose windows press, the first to close first;
 *   <li>other groups that are split or being staged;
 *   <li>all the rest, whose order changes only what the night costs.
 * </ol>
 *
 * @param dueS on the plan's clock, when a window that presses closes; otherwise infinite
 * @param apart the unit's declared group is split, or about to be
 */
public record Precedence(boolean hurried, int priority, double dueS, boolean apart)
    implements Comparable<Precedence> {
  /** The close of a window that does not press, or of none. */
  public static final double NOT_DUE = Double.POSITIVE_INFINITY;

  /** A window that is forecast to be missed is still tried, but after all that can be kept. */
  public static final double DUE_LAST = Double.MAX_VALUE;

  /** That of a unit which takes only what no other wants. */
  public static final Precedence LAST = inTurn(Integer.MIN_VALUE);

  // A split group has time in hand while it has its crossing's time twice, and a share of its
  // limit.
  private static final double CALM_TIMES = 2;
  private static final double CALM_SHARE = 0.25;

  /** That of a unit which only waits for its turn, in a drain of that priority. */
  public static Precedence inTurn(int priority) {
    return new Precedence(false, priority, NOT_DUE, false);
  }

  /**
   * That of a unit whose turn has come. A split group's window counts only towards its time in
   * hand.
   *
   * @param hurried {@link #inHandS} has run out
   */
  public static Precedence of(
      int priority, boolean split, boolean staged, boolean hurried, double dueS) {
    return new Precedence(split && hurried, priority, split ? NOT_DUE : dueS, split || staged);
  }

  /**
   * How much longer a split group can make way for others' windows.
   *
   * @param neededS to become whole
   * @param splitLeftS what {@code max_split_s} leaves it, and {@code windowLeftS} its own window
   */
  public static double inHandS(
      double neededS, double splitLeftS, double windowLeftS, double maxSplitS) {
    return Math.min(splitLeftS, windowLeftS) - CALM_TIMES * neededS - CALM_SHARE * maxSplitS;
  }

  /**
   * Whether a whole group must wait to be staged, since its split would run out of time in hand
   * before a window that presses has been served.
   *
   * @param opensInS that window's opening, and {@code otherS} the time of its unit
   */
  public static boolean stagingWaits(
      double neededS, double maxSplitS, double opensInS, double otherS) {
    return inHandS(neededS, maxSplitS, maxSplitS, maxSplitS) < Math.max(0, opensInS) + otherS;
  }

  /**
   * The order in which a group's members begin: the largest first, so that they end together.
   *
   * @param firstBinds it is staged, and its first commit must come soon. The smallest then leads
   */
  public static <T> List<T> ofMembers(
      List<T> members, ToDoubleFunction<T> size, boolean firstBinds) {
    List<T> order = new ArrayList<>(members);
    order.sort(Comparator.comparingDouble(member -> -size.applyAsDouble(member)));
    Collections.rotate(order, firstBinds ? 1 : 0);
    return order;
  }

  public boolean isDue() {
    return dueS != NOT_DUE;
  }

  /** Whether the other unit must give its rate to this one. */
  public boolean outranks(Precedence other) {
    return compareTo(other) < 0;
  }

  @Override
  public int compareTo(Precedence other) {
    return ComparisonChain.start()
        .compareTrueFirst(hurried, other.hurried)
        .compare(other.priority, priority)
        .compare(dueS, other.dueS)
        .compareTrueFirst(apart, other.apart)
        .result();
  }
}
