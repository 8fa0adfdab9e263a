package waves.planner.dispatch;

import java.util.List;
import org.jspecify.annotations.Nullable;
import waves.planner.work.Obstacle;
import waves.site.Shell;
import waves.site.Vm;

/**
 * A unit's failed attempts, and when it may try again. One that keeps failing is blocked, and the
 * wait then doubles without end, so nothing is retried at a steady pace for ever. Immutable.
 *
 * @param futile the failures that would repeat themselves: no convergence, or a late switchover
 * @param blocked why it is left alone, once it has failed too often
 */
record Retries(int failures, int futile, double untilS, @Nullable Obstacle blocked) {
  static final Retries NONE = new Retries(0, 0, Double.NEGATIVE_INFINITY, null);

  private static final double FIRST_WAIT_S = 0.5;
  private static final double MOST_WAIT_S = 30;
  private static final double FUTILE_WAIT_S = 5;
  private static final int MOST_FAILURES = 12;
  private static final int MOST_FUTILE = 5;
  private static final double FUTILE_BLOCKED_S = 1800;
  private static final double LATE_BLOCKED_S = 60;

  /** What a failure says about the next attempt. */
  enum Cause {
    /** Nothing: a host, a link or an owner got in the way. */
    PASSING,
    /** It may be too slow again, but often its hosts or their storage were only busy. */
    LATE_SWITCHOVER,
    /** It will slow its guest and use the links for nothing, unless the guest has calmed down. */
    NO_CONVERGENCE
  }

  /** After one more failure. */
  Retries failed(List<Vm> vms, String reason, Cause cause, double nowS) {
    boolean inVain = cause != Cause.PASSING;
    int all = failures + 1;
    int vain = futile + (inVain ? 1 : 0);
    String why = "it has failed %d times; the last time, %s".formatted(all, reason);
    if (inVain && vain >= MOST_FUTILE) {
      double firstS = cause == Cause.LATE_SWITCHOVER ? LATE_BLOCKED_S : FUTILE_BLOCKED_S;
      double waitS = Math.scalb(firstS, vain - MOST_FUTILE);
      return new Retries(all, vain, nowS + waitS, loosen(why, vms));
    } else if (all >= MOST_FAILURES) {
      double waitS = Math.scalb(MOST_WAIT_S, 1 + all - MOST_FAILURES);
      String remedy = "; mend that, and it is tried again later, or at once on any command";
      return new Retries(all, vain, nowS + waitS, new Obstacle(why + remedy, null));
    }
    double waitS = Math.min(MOST_WAIT_S, Math.scalb(FIRST_WAIT_S, failures));
    return new Retries(
        all, vain, nowS + Math.max(waitS, inVain ? FUTILE_WAIT_S * futile : 0), null);
  }

  /** The operator has changed something, so a blocked unit gets two more tries. */
  Retries reprieved() {
    return blocked == null
        ? this
        : new Retries(
            Math.min(failures, MOST_FAILURES - 2),
            Math.min(futile, MOST_FUTILE - 2),
            Double.NEGATIVE_INFINITY,
            null);
  }

  /**
   * With the command that allows the deepest throttle, or where that is allowed, twice the pause.
   */
  static Obstacle loosen(String why, List<Vm> vms) {
    double pauseS = vms.stream().mapToDouble(Vm::maxDowntimeS).max().orElseThrow();
    String change =
        vms.stream().anyMatch(vm -> vm.maxThrottle() < 0.99)
            ? " --max-throttle-pct 99"
            : " --max-downtime-ms %.0f".formatted(2000 * pauseS);
    String command = "waves limits" + (vms.size() > 1 ? " --with-group" : "") + change;
    return new Obstacle(why + "; loosen its limits", Shell.command(command, vms.getFirst().name()));
  }
}
