package waves.planner.room;

import static java.util.stream.Collectors.toCollection;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import waves.planner.Backlog;
import waves.planner.ClusterView;
import waves.planner.Cut;
import waves.planner.Obstacle;
import waves.planner.SampledTraffic;
import waves.planner.Trunk;
import waves.planner.Unit;
import waves.site.Flow;
import waves.site.Units;
import waves.site.Vm;

/**
 * Keeps the chatter that the order causes from filling the links. It has the order made from flow
 * samples and app labels alone once the counters refute the traffic data. It holds back units whose
 * chatter would not fit, those of apps that are already split last of all. If none fits, it says
 * so.
 *
 * <p>The log has the amount of chatter. A failover forgets the rest, and the new leader judges the
 * traffic data afresh.
 */
public final class ChatterGuard {
  /** Data is not set aside for less unlisted chatter than this share of the links. */
  private static final double NOTABLE_SHARE = 0.1;

  /** The proof that is wanted then. It falls as that chatter grows, and waiting costs more. */
  private static final double STANDARD_ERRORS = 3;

  private static final double RESERVE = Trunk.CHATTER_RESERVE;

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
  private final Supplier<List<Vm>> underWay;
  private final ChatterMeter meter;
  private final RecentPeak mostSpare = new RecentPeak();
  private @Nullable Cut cut;
  private List<Flow> listed = List.of();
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

  /** {@code underWay} gives the VMs whose moves have been started and have not ended. */
  public ChatterGuard(ClusterView cluster, Rooms rooms, Supplier<List<Vm>> underWay) {
    this.underWay = underWay;
    this.cluster = cluster;
    this.rooms = rooms;
    meter = new ChatterMeter(cluster.loggedChatterBytesPerS());
  }

  /** The backlog to plan from, with the flow samples, and without data that is refuted. */
  public Supplier<Backlog> corrected(Supplier<Backlog> backlog) {
    List<Flow> flows = cluster.inventory().traffic();
    refuted &= flows.equals(listed);
    listed = flows;
    SampledTraffic sampled = cluster.sampledTraffic();
    if (sampled == null) {
      return refuted ? () -> backlog.get().withTraffic(List.of()) : backlog;
    }
    Supplier<List<Flow>> best = refuted ? sampled::measured : sampled::likely;
    return () -> backlog.get().withTraffic(best.get());
  }

  /**
   * A plan has come into force, with the traffic that it was made from and the cut as it is now.
   */
  public void adopt(List<Flow> flows, Cut fresh) {
    if (cut == null || !flows.equals(planned)) {
      meter.restart(fresh.bytesPerS());
    }
    planned = flows;
    cut = fresh;
    begunApps = null;
  }

  /**
   * Takes samples that have been worked out. While they are few, so are the moves that are safe.
   */
  public void follow(@Nullable SampledTraffic sampled) {
    unseenBytesPerSAVm = sampled == null ? 0 : sampled.unseenBytesPerSAVm();
    allSampled = sampled != null && sampled.coversTheHall();
  }

  /** The VM has changed halls, and the plan's cut has followed it. */
  public void crossed(Vm vm, double nowS) {
    if (cut != null) {
      meter.crossed(cut.bytesPerS(), nowS);
    }
    if (begunApps != null) {
      begunApps.add(vm.app());
    }
  }

  /**
   * Follows the counters and the moves. Returns whether a new plan is needed.
   *
   * @param commits how many the moves under way will end in
   */
  public boolean review(int commits, double nowS) {
    meter.sample(rooms.loads(), nowS);
    if (allSampled) {
      // Neither is proof alone: samples can miss traffic, and commits are quiet at chatter's peak.
      meter.forgetIfBelied();
    }
    freeBytesPerS = rooms.freeBytesPerS(fearedBytesPerS());
    mostSpare.add(nowS, freeBytesPerS + fearedBytesPerS(), SURGE_S);
    this.commits = commits;
    underWayBytesPerS = Double.NaN;
    if (freeBytesPerS == 0 && mostSpare.value() - fearedBytesPerS() < RESERVE * fearedBytesPerS()) {
      held(nowS);
    } else if (commits > 0) {
      heldSinceS = Double.POSITIVE_INFINITY;
    }
    if (refuted || listed.isEmpty()) {
      return false;
    }
    double unlisted = meter.unlistedBytesPerS();
    double notable = NOTABLE_SHARE * rooms.capacityBytesPerS();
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
  public boolean admits(Unit unit, double nowS) {
    if (cut == null) {
      return true;
    } else if (Double.isNaN(underWayBytesPerS)) {
      underWayBytesPerS = riseBytesPerS(underWay.get());
    }
    double change = changeBytesPerS(unit, cut);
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
  public boolean wouldAdmitBeside(Unit unit, List<List<Vm>> others) {
    if (cut == null) {
      return true;
    }
    double rise =
        changeBytesPerS(unit, cut) + riseBytesPerS(others.stream().flatMap(List::stream).toList());
    return fits(unit, rise + meter.doubtBytesPerS(others.size() + 1), freeBytesPerS);
  }

  /** Data that misses most of the chatter promises no relief. */
  private double changeBytesPerS(Unit unit, Cut present) {
    double change = present.changeIfCrossed(unit.vms());
    return meter.unlistedBytesPerS() > meter.predictedBytesPerS() ? Math.max(0, change) : change;
  }

  /** How much the switchover of these VMs may add to the chatter. */
  public double riseBytesPerS(List<Vm> vms) {
    return cut == null
        ? 0
        : Math.max(0, cut.changeIfCrossed(vms)) + unseenBytesPerSAVm * vms.size();
  }

  /** Whether a move that is predicted to add so much goes ahead, to test the unlisted chatter. */
  private boolean retry(double changeBytesPerS) {
    return (changeBytesPerS + meter.doubtBytesPerS(1) < freeBytesPerS && meter.retry())
        || (allSampled
            && changeBytesPerS < freeBytesPerS
            && meter.retryAgainstSamples(() -> crossed().size()));
  }

  private void held(double nowS) {
    if (mostSpare.value() > LEAST_SPARE_SHARE * rooms.capacityBytesPerS()) {
      heldSinceS = isHeld(nowS) ? Math.min(heldSinceS, nowS) : nowS;
      heldAtS = nowS;
      heldRevision = cluster.revision();
    }
  }

  /** No unit is judged while a surge leaves no room, so the last verdict stands through one. */
  private boolean isHeld(double nowS) {
    return heldAtS > nowS - SURGE_S && heldRevision == cluster.revision();
  }

  /**
   * Whether chatter is so heavy, or so little known, that nothing is worth leaving the order for.
   */
  public boolean needsOrder() {
    double notable = NOTABLE_SHARE * rooms.capacityBytesPerS();
    return refuted || (bytesPerS() > notable && rooms.slackBytesPerS() == 0);
  }

  /** One more unit is under way. */
  public void started() {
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

  /** The VMs that are outside the hall. */
  private List<Vm> crossed() {
    List<Vm> vms = new ArrayList<>();
    String from = cluster.inventory().evacuation().from();
    cluster
        .names()
        .forEachRemaining(name -> {
          Vm vm = cluster.vm(name);
          if (vm != null && !cluster.host(vm.host()).hall().equals(from)) {
            vms.add(vm);
          }
        });
    return vms;
  }

  /**
   * The chatter on the links now, for the operator and for plans. Counters cannot tell it from
   * tenants that rise while VMs cross. So where every host gives samples, a rise that they lack is
   * the tenants', until commits that came alone have shown it too.
   */
  public double bytesPerS() {
    return allSampled && !meter.isShownByLoneCommits()
        ? meter.predictedBytesPerS()
        : fearedBytesPerS();
  }

  /** All that may be chatter, listed or not. Moves leave room for this much. */
  private double fearedBytesPerS() {
    return meter.predictedBytesPerS() + meter.unlistedBytesPerS();
  }

  /** Why no unit can start and what that needs, once chatter has stopped the night. */
  public @Nullable Obstacle obstacle(double nowS) {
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
  public List<String> warnings(double nowS) {
    Obstacle obstacle = obstacle(nowS);
    if (obstacle != null) {
      return List.of("no more moves start, as " + obstacle.words());
    } else if (refuted) {
      return List.of(
          "the links' counters contradict traffic.csv, so it is set aside: turn on the hosts' flow"
              + " samples, or give the site a true traffic.csv and run `waves survey` on it");
    } else if (!allSampled
        && meter.unlistedBytesPerS() > NOTABLE_SHARE * rooms.capacityBytesPerS()) {
      return List.of(
          ("the links' load has risen by %.1f Gbps as VMs crossed. That is counted as chatter, but"
                  + " may be the tenants': turn on every host's flow samples to tell")
              .formatted(meter.unlistedBytesPerS() / Units.GBPS));
    }
    return List.of();
  }
}
