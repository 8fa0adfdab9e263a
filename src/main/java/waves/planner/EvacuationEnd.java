package waves.planner;

import com.google.common.collect.Maps;
import java.util.List;
import waves.planner.Forecast.Bound;
import waves.planner.Forecast.Kind;
import waves.planner.Forecast.Spell;
import waves.planner.cost.PlanningJob;

/**
 * The end of a rehearsed night. A rehearsal never takes rate from a move, so its last moves end
 * raggedly. The dispatcher parks a few so that they end together, which keeps the links full.
 */
public final class EvacuationEnd {
  /** A parked move still holds its lanes and reports, so only this many make way for new ones. */
  public static final int MOST_PARKED = 32;

  /**
   * Members of one group follow its timetable, and are not parked for each other. They save about
   * this share of what lone moves would.
   */
  private static final double GROUP_SHARE = 1.0 / 3;

  private final double fromS;
  private final double share;

  private EvacuationEnd(double fromS, double share) {
    this.fromS = fromS;
    this.share = share;
  }

  /**
   * Squeezes the idle time out of the last move's length of the night.
   *
   * @param streams how many moves fill the links
   * @param jobs with their rehearsed times
   * @param windowsS the soonest end that the moves which wait for windows allow
   */
  static EvacuationEnd of(
      List<Spell> spells,
      List<Bound> bounds,
      double streams,
      List<PlanningJob> jobs,
      double windowsS,
      double endS) {
    double fromS = endS;
    double leastS = windowsS;
    for (Bound bound : bounds) {
      fromS = bound.kind() == Kind.GUEST ? Math.max(0, endS - bound.timeS()) : fromS;
      leastS = Math.max(leastS, bound.timeS());
    }
    double idleS = 0;
    double sinceS = 0;
    for (Spell spell : spells) {
      idleS += Math.max(0, spell.untilS() - Math.max(sinceS, fromS)) * (1 - spell.usedShare());
      sinceS = spell.untilS();
    }
    // No long move can be begun sooner while a staged group or a busy guest has first call on the
    // links.
    double barredS = fromS - (endS - fromS);
    boolean barred =
        jobs.stream().anyMatch(job -> (job.staged || job.isBusy()) && job.endS > barredS);
    List<PlanningJob> last = jobs.stream().filter(job -> job.endS > barredS).toList();
    boolean oneGroup = last.size() == 1 && last.getFirst().moves.size() > 1;
    double savedS =
        streams > MOST_PARKED || barred
            ? 0
            : (oneGroup ? GROUP_SHARE : 1) * Math.min(idleS, endS - leastS);
    return new EvacuationEnd(fromS, savedS > 0 ? 1 - savedS / (endS - fromS) : 1);
  }

  /** When a moment of the rehearsal will come. */
  double at(double rehearsedS) {
    return Math.min(rehearsedS, fromS + share * Math.max(0, rehearsedS - fromS));
  }

  Spell of(Spell spell) {
    double usedShare = spell.untilS() > fromS ? spell.usedShare() / share : spell.usedShare();
    double times = usedShare > 0 ? Math.min(1, usedShare) / spell.usedShare() : 1;
    return new Spell(
        at(spell.untilS()),
        Math.min(1, usedShare),
        Maps.transformValues(spell.migration(), bytesPerS -> times * bytesPerS),
        spell.chatter());
  }
}
