package waves.simulation;

import java.util.ArrayList;
import java.util.List;
import waves.audit.GuestHistory;
import waves.audit.Night;
import waves.control.ledger.Ledger;
import waves.control.ledger.VmState;
import waves.control.proto.Journey;

/** Holds the pauses and throttles in the log against what the hypervisors saw. */
final class LoggedCosts {
  private static final double PAUSE_SLACK_S = 0.05;
  private static final double THROTTLE_SLACK_S = 0.25;

  /** A clock may drift by this much. */
  private static final double SHARE = 0.11;

  /**
   * One VM's figure.
   *
   * @param bound whether the report gives it only as a lower bound
   */
  record Figure(
      String vm, String what, double loggedS, boolean bound, double trueS, double slackS) {
    boolean off() {
      double errorS = bound ? loggedS - trueS : Math.abs(loggedS - trueS);
      return errorS > Math.max(slackS, SHARE * trueS);
    }
  }

  private LoggedCosts() {}

  static List<Figure> of(Ledger ledger, Night night) {
    List<Figure> figures = new ArrayList<>();
    for (GuestHistory guest : night.guests()) {
      String vm = guest.vm().name();
      Journey logged =
          ledger.fleet().find(vm) instanceof VmState known
              ? known.journey()
              : Journey.getDefaultInstance();
      double pauseS =
          guest.pauses().stream().mapToDouble(GuestHistory.Pause::lengthS).max().orElse(0);
      figures.add(
          new Figure(
              vm, "pauses", logged.getPauseS(), logged.getPauseUnknown(), pauseS, PAUSE_SLACK_S));
      figures.add(
          new Figure(
              vm,
              "throttles",
              logged.getThrottleS(),
              logged.getCopyUndercounted(),
              guest.throttleS(),
              THROTTLE_SLACK_S));
    }
    figures.removeIf(figure -> figure.loggedS() == 0 && figure.trueS() == 0);
    return figures;
  }
}
