package waves.planner.room;

import static java.util.stream.Collectors.toCollection;

import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import waves.planner.api.ClusterView;
import waves.planner.links.SampledTraffic;
import waves.planner.order.HallTraffic;
import waves.planner.work.Obstacle;
import waves.planner.work.Unit;
import waves.site.Flow;
import waves.site.HallPair;
import waves.site.Units;
import waves.site.Vm;

/**
 * Keeps the chatter that the order causes from filling the paths between two halls. It has the
 * order made from flow samples and app labels alone once the counters refute the traffic data. It
 * holds back units whose chatter would not fit, those of apps that are already split last of all.
 * If none fits, it says so.
 *
 * <p>The log has the amount of chatter. A failover forgets the rest, and the new leader judges the
 * traffic data afresh.
 */
public final class ChatterGuard {
  /** Data is not set aside for less unlisted chatter than this share of the links. */
  private static final double NOTABLE_SHARE = 0.1;

  /** The proof that is wanted then. It falls as that chatter grows, and waiting costs more. */
  private static final double STANDARD_ERRORS = 3;

  private static final double RESERVE = HallTraffic.RESERVE;

  /**
   * Kept free for each byte of unlisted chatter, whose peak is unknown. Apps that are split may use
   * half.
   */
  private static final double UNLISTED_RESERVE = 1.0 / 7;

  /** The night has stopped once every unit has been held back this long, with none under way. */
  private static final double STOPPED_S = 5;

  /** After this long, one more move shows whether it was chatter that had raised the load. */
  private static final double RETRY_S = 60;

  /** Tenants that were lower within this time are in a surge, and chatter is not to blame. */
  private static final double SURGE_S = 300;

  /** Nor is it where they leave less than this share of the links. */
  private static final double LEAST_SPARE_SHARE = 0.1;

  private final ClusterView cluster;
  private final Rooms rooms;
  private final Supplier<Map<String, String>> underWay;
  private final ChatterMeter meter;
  private final RecentPeak mostSpare = new RecentPeak();
  private HallPair halls;
  private @Nullable HallTraffic chatter;
  private List<Flow> planned = List.of();
  private boolean refuted;
  private @Nullable Set<String> begunApps;
  private double freeBytesPerS;
  private double unseenBytesPerSAVm;
  private boolean allSampled;

  // For the units under way. Their chatter is NaN until it is needed.
  private int commits;
  private double underWayBytesPerS;

  private double heldSinceS = Double.POSITIVE_INFINITY;
  private double heldAtS = Double.NEGATIVE_INFINITY;
  private long heldRevision;

  ChatterGuard(
      HallPair halls,
      double loggedBytesPerS,
      ClusterView cluster,
      Rooms rooms,
      Supplier<Map<String, String>> underWay) {
    this.halls = halls;
    this.underWay = underWay;
    this.cluster = cluster;
    this.rooms = rooms;
    meter = new ChatterMeter(loggedBytesPerS);
  }

  /** In the direction that it watches. */
  HallPair halls() {
    return halls;
  }

  void turnTo(HallPair direction) {
    halls = direction;
  }

  boolean hasRefuted() {
    return refuted;
  }

  /** The site has other traffic data. */
  void trustAgain() {
    refuted = false;
  }

  /** A plan has come into force, with the traffic that it was made from and its chatter now. */
  void adopt(List<Flow> flows, HallTraffic fresh) {
    if (chatter == null || !flows.equals(planned)) {
      meter.restart(fresh.on(halls));
    }
    planned = flows;
    chatter = fresh;
    begunApps = null;
  }

  /**
   * Takes samples that have been worked out. While they are few, so are the moves that are safe.
   */
  void follow(@Nullable SampledTraffic sampled) {
    unseenBytesPerSAVm = sampled == null ? 0 : sampled.unseenBytesPerSAVm();
    allSampled = sampled != null && sampled.coversTheHall();
  }

  /** The VM has changed halls, and the plan's chatter has followed it. */
  void crossed(Vm vm, double nowS) {
    if (chatter != null) {
      meter.crossed(chatter.on(halls), nowS);
    }
    if (begunApps != null) {
      begunApps.add(vm.app());
    }
  }

  /**
   * Follows the counters and the moves.
   *
   * @param commits how many the moves under way will end in
   */
  void review(int commits, double nowS) {
    meter.sample(rooms.loads(halls), nowS);
    if (allSampled) {
      // Neither is proof alone: samples can miss traffic, and commits are quiet at chatter's peak.
      meter.forgetIfBelied();
    }
    freeBytesPerS = rooms.freeBytesPerS(halls, fearedBytesPerS());
    mostSpare.add(nowS, freeBytesPerS + fearedBytesPerS(), SURGE_S);
    this.commits = commits;
    underWayBytesPerS = Double.NaN;
    if (freeBytesPerS == 0 && mostSpare.value() - fearedBytesPerS() < RESERVE * fearedBytesPerS()) {
      held(nowS);
    } else if (commits > 0) {
      heldSinceS = Double.POSITIVE_INFINITY;
    }
  }

  /** Judges the traffic data by the counters. */
  boolean refutesData(double nowS) {
    double unlisted = meter.unlistedBytesPerS();
    double notable = NOTABLE_SHARE * rooms.capacityBytesPerS(halls);
    boolean lastResort = heldAtS > nowS - STOPPED_S && unlisted > meter.predictedBytesPerS();
    refuted =
        meter.overstatedBytesPerS() > notable
            || (unlisted > notable
                && (lastResort || meter.refutesData(STANDARD_ERRORS * notable / unlisted)));
    return refuted;
  }

  /**
   * Whether the links have room for the chatter that the unit may add to that of those under way.
   */
  boolean admits(Unit unit, double nowS) {
    if (chatter == null) {
      return true;
    } else if (Double.isNaN(underWayBytesPerS)) {
      underWayBytesPerS = riseBytesPerS(underWay.get());
    }
    double change = changeBytesPerS(unit, chatter);
    double rise = change + underWayBytesPerS + meter.doubtBytesPerS(commits + 1);
    if (change + meter.doubtBytesPerS(1) < 0 || fits(unit, rise, freeBytesPerS)) {
      heldSinceS = Double.POSITIVE_INFINITY;
      return true;
    }
    if (commits > 0 || !meter.hasSeenAll()) {
      return false;
    } else if (!meter.isBorneOut()) {
      return change < freeBytesPerS;
    }
    if (!fits(unit, rise, mostSpare.value() - fearedBytesPerS())) {
      held(nowS);
      return nowS > heldSinceS + RETRY_S
          && meter.unlistedBytesPerS() > meter.predictedBytesPerS()
          && retry(change);
    }
    return false;
  }

  /**
   * Whether the links would have room for the unit's chatter if only these moves were under way.
   */
  public boolean wouldAdmitBeside(Unit unit, List<Map<String, String>> others) {
    if (chatter == null) {
      return true;
    }
    Map<String, String> moves = new LinkedHashMap<>();
    others.forEach(moves::putAll);
    double rise = changeBytesPerS(unit, chatter) + riseBytesPerS(moves);
    return fits(unit, rise + meter.doubtBytesPerS(others.size() + 1), freeBytesPerS);
  }

  /** Data that misses most of the chatter promises no relief. */
  private double changeBytesPerS(Unit unit, HallTraffic present) {
    double change = present.changeIfMoved(unit.vms(), unit.halls());
    return meter.unlistedBytesPerS() > meter.predictedBytesPerS() ? Math.max(0, change) : change;
  }

  /** How much the switchover of these VMs to these halls may add to the chatter. */
  public double riseBytesPerS(Map<String, String> moves) {
    return chatter == null
        ? 0
        : Math.max(0, chatter.changeIfMoved(moves, halls)) + unseenBytesPerSAVm * moves.size();
  }

  /** Whether a move that is predicted to add so much goes ahead, to test the unlisted chatter. */
  private boolean retry(double changeBytesPerS) {
    return (changeBytesPerS + meter.doubtBytesPerS(1) < freeBytesPerS && meter.retry())
        || (allSampled
            && changeBytesPerS < freeBytesPerS
            && meter.retryAgainstSamples(() -> crossed().size()));
  }

  private void held(double nowS) {
    if (mostSpare.value() > LEAST_SPARE_SHARE * rooms.capacityBytesPerS(halls)) {
      heldSinceS = isHeld(nowS) ? Math.min(heldSinceS, nowS) : nowS;
      heldAtS = nowS;
      heldRevision = cluster.revision();
    }
  }

  /** No unit is judged while a surge leaves no room, so the last verdict stands through one. */
  private boolean isHeld(double nowS) {
    return heldAtS > nowS - SURGE_S && heldRevision == cluster.revision();
  }

  /** Whether chatter is heavy, and costs room. */
  boolean isHeavy() {
    double notable = NOTABLE_SHARE * rooms.capacityBytesPerS(halls);
    return meter.predictedBytesPerS() + unlistedBytesPerS() > notable
        && rooms.slackBytesPerS(halls) == 0;
  }

  /** One more unit is under way. */
  void started() {
    commits++;
    underWayBytesPerS = Double.NaN;
    heldSinceS = Double.POSITIVE_INFINITY;
  }

  private boolean fits(Unit unit, double riseBytesPerS, double free) {
    double left = free - riseBytesPerS - RESERVE * meter.predictedBytesPerS();
    double reserve = UNLISTED_RESERVE * meter.unlistedBytesPerS();
    return left >= reserve || (left >= reserve / 2 && isOfBegunApp(unit));
  }

  private boolean isOfBegunApp(Unit unit) {
    if (begunApps == null) {
      begunApps = crossed().stream().map(Vm::app).collect(toCollection(HashSet::new));
    }
    Set<String> apps = begunApps;
    return unit.vms().stream().anyMatch(vm -> !vm.app().isEmpty() && apps.contains(vm.app()));
  }

  /** The VMs that are in the hall which moves go to. */
  private List<Vm> crossed() {
    return cluster.vmsIn(halls.to());
  }

  /**
   * The chatter that the data lacks, for the operator and for plans. Counters cannot tell it from
   * tenants that rise while VMs cross. So where every host gives samples, a rise that they lack is
   * the tenants', until commits that came alone have shown it too.
   */
  double unlistedBytesPerS() {
    return allSampled && !meter.isShownByLoneCommits() ? 0 : meter.unlistedBytesPerS();
  }

  /** All that may be chatter, listed or not. Moves leave room for this much. */
  private double fearedBytesPerS() {
    return meter.predictedBytesPerS() + meter.unlistedBytesPerS();
  }

  /** Why no unit can start and what that needs, once chatter has stopped the night. */
  @Nullable Obstacle obstacle(double nowS) {
    if (!isHeld(nowS) || heldSinceS > nowS - STOPPED_S) {
      return null;
    }
    String load =
        ("chatter between the halls is at %.1f Gbps and leaves %.1f Gbps of the links free, so one"
                + " more move could crowd the tenants")
            .formatted(fearedBytesPerS() / Units.GBPS, freeBytesPerS / Units.GBPS);
    return new Obstacle(
        meter.unlistedBytesPerS() > meter.predictedBytesPerS()
            ? load
                + "; the order needs to know which VMs talk to which: turn on the hosts' flow"
                + " samples, or give the site a true traffic.csv or app labels and run `waves"
                + " survey` on it"
            : load
                + "; quieten the VMs that talk most, give them one affinity_group, or add a link",
        null);
  }

  /** What the operator should know of the chatter, with the way out. */
  List<String> warnings(double nowS) {
    Obstacle obstacle = obstacle(nowS);
    if (obstacle != null) {
      return List.of("no more moves start, as " + obstacle.words());
    } else if (refuted) {
      return List.of(
          "the links' counters contradict traffic.csv, so it is set aside: turn on the hosts' flow"
              + " samples, or give the site a true traffic.csv and run `waves survey` on it");
    } else if (!allSampled
        && meter.unlistedBytesPerS() > NOTABLE_SHARE * rooms.capacityBytesPerS(halls)) {
      return List.of(
          ("the links' load has risen by %.1f Gbps as VMs crossed. That is counted as chatter, but"
                  + " may be the tenants': turn on every host's flow samples to tell")
              .formatted(meter.unlistedBytesPerS() / Units.GBPS));
    }
    return List.of();
  }
}
