package waves.world;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import waves.site.Host;
import waves.site.Site;
import waves.world.Fault.Action;
import waves.world.Fault.Kind;
import waves.world.Fault.Step;
import waves.world.Fault.Target;

/**
 * Faults drawn from a seed. They may overlap, but stay within what the promises assume: a disk is
 * lost on one replica at a time, and a hypervisor dies only at the destination of a switchover.
 */
public final class FaultDraw {
  private static final double SHORTEST_S = 0.2;
  private static final double LONGEST_S = 20;
  private static final double MOST_DRIFT = 0.001;

  /** Time for a replica to catch up before another loses its disk. */
  private static final double RECOVERY_S = 30;

  private static final List<Kind> ONE_REPLICA = List.of(Kind.LEADER, Kind.FOLLOWER);
  private static final List<Kind> ONE_PROCESS =
      List.of(
          Kind.LEADER,
          Kind.LEADER,
          Kind.FOLLOWER,
          Kind.BUSY_SOURCE,
          Kind.BUSY_DESTINATION,
          Kind.AGENT);
  private static final List<Kind> MANY_PROCESSES = List.of(Kind.ALL_SCHEDULERS, Kind.RACK);

  private static final List<Kind> HOSTS =
      List.of(Kind.BUSY_SOURCE, Kind.BUSY_DESTINATION, Kind.AGENT, Kind.RACK);

  /** Hosts turn slow once in this many gaps between other faults. */
  private static final int SLOW_GAPS = 6;

  private final Site site;
  private final SplittableRandom random;

  private FaultDraw(Site site, long seed) {
    this.site = site;
    this.random = new SplittableRandom(seed);
  }

  /** Faults of every kind that begin within the span, {@code meanGapS} apart on average. */
  public static List<Fault> draw(Site site, long seed, double spanS, double meanGapS) {
    return draw(site, seed, spanS, meanGapS, Set.of(Action.values()));
  }

  public static List<Fault> draw(
      Site site, long seed, double spanS, double meanGapS, Set<Action> actions) {
    var draw = new FaultDraw(site, seed);
    List<Action> failures =
        actions.stream()
            .filter(action -> action != Action.SLOW && action != Action.KILL_LIBVIRT)
            .sorted()
            .toList();
    List<Fault> faults = new ArrayList<>();
    if (!failures.isEmpty()) {
      faults.addAll(draw.all(spanS, meanGapS, failures));
    }
    if (actions.contains(Action.SLOW)) {
      // A slow host has not failed, so these come on top of the rest.
      faults.addAll(draw.all(spanS, SLOW_GAPS * meanGapS, List.of(Action.SLOW)));
    }
    faults.sort(Comparator.comparingDouble(Fault::atS));
    return faults;
  }

  private List<Fault> all(double spanS, double meanGapS, List<Action> actions) {
    List<Fault> faults = new ArrayList<>();
    double allEndS = 0;
    double diskSafeS = 0;
    for (double atS = gap(meanGapS); atS < spanS; atS += gap(meanGapS)) {
      Fault fault = one(rounded(atS), pick(actions));
      allEndS = Math.max(allEndS, atS + fault.forS());
      if (losesDisk(fault.action())) {
        if (atS < diskSafeS) {
          continue;
        }
        diskSafeS = allEndS + RECOVERY_S;
      } else if (atS < diskSafeS) {
        diskSafeS = Math.max(diskSafeS, allEndS + RECOVERY_S / 3);
      }
      faults.add(fault);
    }
    return faults;
  }

  private Fault one(double atS, Action action) {
    double forS = rounded(SHORTEST_S * Math.pow(LONGEST_S / SHORTEST_S, random.nextDouble()));
    return switch (action) {
      case WIPE, REWIND, FULL_DISK -> Fault.of(atS, action, target(ONE_REPLICA), forS);
      case CUT_HALLS ->
          new Fault(
              atS, action, Target.of(Kind.HALLS), forS, random.nextInt(3) == 0 ? step() : null, 0);
      case KILL_HYPERVISOR ->
          new Fault(atS, action, Target.of(Kind.BUSY_DESTINATION), forS, step(), 0);
      case CLOCK_JUMP ->
          new Fault(
              atS, action, target(ONE_PROCESS), forS, null, rounded(random.nextDouble(0.5, 60)));
      case CLOCK_DRIFT ->
          new Fault(
              atS,
              action,
              target(ONE_PROCESS),
              forS,
              null,
              random.nextBoolean() ? MOST_DRIFT : -MOST_DRIFT);
      case SLOW ->
          new Fault(atS, action, target(HOSTS), forS, null, rounded(random.nextDouble(0.05, 0.9)));
      case KILL, KILL_LIBVIRT, PAUSE, CUT, CUT_IN, CUT_OUT -> {
        Target target = target(random.nextInt(6) == 0 ? MANY_PROCESSES : ONE_PROCESS);
        boolean aimed = !target.kind().isNamed() && random.nextInt(3) == 0;
        yield new Fault(atS, action, target, forS, aimed ? step() : null, 0);
      }
    };
  }

  private Target target(List<Kind> kinds) {
    Kind kind = pick(kinds);
    Host host = pick(site.hosts());
    return new Target(
        kind, kind == Kind.AGENT ? host.name() : kind == Kind.RACK ? host.rack() : "");
  }

  private Step step() {
    return pick(List.of(Step.values()));
  }

  private double gap(double meanS) {
    return random.nextExponential() * meanS;
  }

  private <T> T pick(List<T> items) {
    return items.get(random.nextInt(items.size()));
  }

  private static boolean losesDisk(Action action) {
    return action == Action.WIPE || action == Action.REWIND;
  }

  private static double rounded(double seconds) {
    return Math.round(seconds * 100) / 100.0;
  }
}
