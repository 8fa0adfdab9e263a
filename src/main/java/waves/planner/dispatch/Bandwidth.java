package waves.planner.dispatch;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.function.DoubleSupplier;
import org.jspecify.annotations.Nullable;
import waves.planner.Allocator;
import waves.planner.ClusterView;
import waves.planner.Compression;
import waves.planner.CostModel;
import waves.planner.Cut;
import waves.planner.Feasibility;
import waves.planner.JointConvergence.Member;
import waves.planner.Needs;
import waves.planner.Resource;
import waves.planner.Resources;
import waves.planner.WireRate;
import waves.site.Host;

/**
 * The rate that the links, the hosts and the racks have left while it is being handed out, and
 * whether that is enough to begin a move on. Rates are on the wire.
 */
final class Bandwidth {
  /** No move begins on less than this share of its top rate. */
  private static final double SLIVER_SHARE = 0.02;

  /** While the links are full, none begins on a host or rack that has less than this share. */
  private static final double PORT_SHARE = 0.3;

  /** Room that has been lower for this long is no longer taken for a dip. */
  private static final double LONGEST_DIP_S = 300;

  /** A way back with this share of the room is held up only by the links as a whole. */
  private static final double AMPLE_SHARE = 0.99;

  /** The links had this room, and have had less ever since. */
  private record Peak(double bytesPerS, double untilS) {}

  private final Allocator allocator = new Allocator();
  private final Backlogs backlogs = new Backlogs();
  private final Deque<Peak> peaks = new ArrayDeque<>();
  private Resources resources = new Resources();
  private Map<String, Double> slowHosts = Map.of();
  private CostModel costs;
  private @Nullable Cut cut;
  private DoubleSupplier slackBytesPerS = () -> 0;
  private double budgetBytesPerS = Double.POSITIVE_INFINITY;
  private String fromHall = "";
  private double backShare = 1;
  private double backShutSinceS = Double.POSITIVE_INFINITY;
  private boolean linksWereIdle;
  private double shutSinceS = Double.POSITIVE_INFINITY;

  Bandwidth(CostModel costs) {
    this.costs = costs;
    allocator.limit(Resource.LINKS, 0);
  }

  /** Changes to a new plan's resources. Every migration must then be routed again. */
  void use(Resources planned) {
    resources = planned;
    backlogs.use(planned);
    allocator.clear();
    limitPorts();
  }

  /** Takes the chatter as it stands, and how much more the links can take at no cost in room. */
  void follow(Cut present, DoubleSupplier slack) {
    cut = present;
    slackBytesPerS = slack;
  }

  /** How a declared group or a lone VM could cross on that room, under its own chatter. */
  Feasibility feasibility(List<Member> members, boolean split, WireRate room, ClusterView cluster) {
    return Feasibility.of(
        members,
        split,
        cluster.inventory(),
        cluster.controls(),
        costs,
        room,
        () -> squeeze(members));
  }

  /** How much of the room a whole group's own chatter would take while it was split. */
  double squeeze(List<Member> members) {
    double rise = cut == null ? 0 : cut.riseWhileSplit(members.stream().map(Member::vm).toList());
    return Math.max(0, rise - slackBytesPerS.getAsDouble());
  }

  /** Takes the slow hosts' rates. If it returns true, every migration must be routed again. */
  boolean slow(Map<String, Double> bytesPerSByHost) {
    if (bytesPerSByHost.equals(slowHosts)) {
      return false;
    }
    slowHosts = bytesPerSByHost;
    limitPorts();
    return true;
  }

  /** The host at the rate that it carries now. */
  Host measured(Host host) {
    return host.slowedTo(slowHosts);
  }

  /** The queue's entries know only the rates with which they were planned. */
  private void limitPorts() {
    double room = usableBytesPerS();
    allocator.liftLimits();
    allocator.limit(Resource.LINKS, room);
    limitWayBack();
    slowHosts.forEach((host, bytesPerS) -> {
      if (resources.port(host) instanceof Resource port) {
        allocator.limit(port, bytesPerS);
      }
    });
  }

  /** Sets the links' room, and what moves cost. */
  void offer(WireRate room, CostModel now, double nowS) {
    costs = now;
    linksWereIdle = linksBytesPerS() > 0.1 * usableBytesPerS();
    double before = usableBytesPerS();
    while (!peaks.isEmpty() && peaks.getLast().bytesPerS <= before) {
      peaks.removeLast();
    }
    peaks.addLast(new Peak(before, nowS));
    while (peaks.getFirst().untilS < nowS - LONGEST_DIP_S) {
      peaks.removeFirst();
    }
    allocator.limit(Resource.LINKS, room.bytesPerS());
    shutSinceS = room.bytesPerS() > 0 ? Double.POSITIVE_INFINITY : Math.min(shutSinceS, nowS);
  }

  /** Sets the hall that the evacuation leaves. A move from any other goes back. */
  void leave(String hall) {
    fromHall = hall;
  }

  /** Sets the share of the links' room that moves back may have. */
  void offerBack(double share, double nowS) {
    backShare = share < AMPLE_SHARE ? share : 1;
    backShutSinceS =
        share > SLIVER_SHARE ? Double.POSITIVE_INFINITY : Math.min(backShutSinceS, nowS);
    limitWayBack();
  }

  private void limitWayBack() {
    allocator.limit(
        Resource.WAY_BACK,
        backShare < 1 ? backShare * usableBytesPerS() : Double.POSITIVE_INFINITY);
  }

  boolean goesBack(Host from) {
    return !from.hall().equals(fromHall);
  }

  /** So much of that room as there is for moves that go back, or for those that do not. */
  WireRate oneWay(WireRate room, boolean back) {
    return back && room.bytesPerS() > 0
        ? new WireRate(Math.max(1, backShare * room.bytesPerS()))
        : room;
  }

  /** Whether the way back has had next to no room for longer than a dip. */
  boolean isShutBack(double nowS) {
    return nowS - backShutSinceS > LONGEST_DIP_S;
  }

  /** Whether the links have had no room at all for longer than a dip. */
  boolean isShut(double nowS) {
    return nowS - shutSinceS > LONGEST_DIP_S;
  }

  /**
   * Whether a dip has halved the headway that each byte makes against these writes.
   *
   * @param streamsBytesPerS the most that their moves could use
   */
  boolean dipMakesDear(double writesBytesPerS, double streamsBytesPerS) {
    double now = Math.min(streamsBytesPerS, usableBytesPerS());
    double usual = Math.min(streamsBytesPerS, usual().bytesPerS());
    return now < usual && 1 - writesBytesPerS / now < (1 - writesBytesPerS / usual) / 2;
  }

  /** Sets the sum of the links' budgets. Room that the operator has taken away is no dip. */
  void budget(WireRate sum) {
    budgetBytesPerS = sum.bytesPerS();
  }

  Allocator allocator() {
    return allocator;
  }

  Backlogs backlogs() {
    return backlogs;
  }

  CostModel costs() {
    return costs;
  }

  /** A move's hosts and racks, and the way back if it takes that. */
  Needs ports(Host from, Host to, Compression compression) {
    Needs ports = resources.between(measured(from), measured(to), costs.limits(), compression);
    return goesBack(from) ? ports.and(Resource.WAY_BACK, 1) : ports;
  }

  /** All that the links have. */
  double usableBytesPerS() {
    return allocator.offered(Resource.LINKS);
  }

  WireRate room() {
    return new WireRate(usableBytesPerS());
  }

  /** The most that they have lately had. Anything less is a dip, which can be waited out. */
  WireRate usual() {
    double peak = peaks.isEmpty() ? 0 : peaks.getFirst().bytesPerS;
    return new WireRate(Math.max(Math.min(peak, budgetBytesPerS), usableBytesPerS()));
  }

  /** What the links have left. */
  double linksBytesPerS() {
    return allocator.free(Resource.LINKS);
  }

  /**
   * Whether a host with no time to lose stands idle, and only racks keep the move from it. Others
   * make way for such a move once it is admitted.
   */
  boolean feedsIdleHost(Needs ports) {
    for (int i = 0; i < ports.size(); i++) {
      Resource port = ports.resource(i);
      if (port.isOfHost() && allocator.free(port) <= PORT_SHARE * ports.topPerS() * ports.cost(i)) {
        return false;
      }
    }
    return backlogs.hasCriticalHost(ports);
  }

  boolean mayBegin(Needs ports) {
    return linksBytesPerS() > SLIVER_SHARE * Math.min(ports.topPerS(), usableBytesPerS())
        && hasPorts(ports);
  }

  /**
   * Whether a move's hosts and racks have enough left to begin on. The least rate is a share of the
   * stream limit, not of its own top rate, or it would go to a slow host far down the order.
   */
  boolean hasPorts(Needs ports) {
    double free = allocator.free(ports);
    return free > PORT_SHARE * Math.min(ports.topPerS(), usableBytesPerS())
        || (free > SLIVER_SHARE * Math.min(ports.streamPerS(), usableBytesPerS())
            && (linksWereIdle || backlogs.isCritical(ports)));
  }
}
