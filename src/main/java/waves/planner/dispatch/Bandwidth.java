package waves.planner.dispatch;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.ToDoubleFunction;
import org.jspecify.annotations.Nullable;
import waves.planner.api.ClusterView;
import waves.planner.cost.Allocator;
import waves.planner.cost.Feasibility;
import waves.planner.cost.JointConvergence.Member;
import waves.planner.cost.ResourceCosts;
import waves.planner.cost.Resources;
import waves.planner.cost.SharedResource;
import waves.planner.cost.StartRule;
import waves.planner.links.LinkRates;
import waves.planner.links.Topology;
import waves.planner.model.Compression;
import waves.planner.model.WireRate;
import waves.planner.order.HallTraffic;
import waves.planner.work.Controls;
import waves.site.HallPair;
import waves.site.Host;
import waves.site.Limits;

/**
 * The rate that the links, the hosts and the racks have left while it is being handed out, and
 * whether that is enough to begin a move on. Rates are on the wire.
 */
final class Bandwidth implements StartRule {

  private final ClusterView cluster;
  private final Allocator allocator;
  private final Map<HallPair, PairRoom> rooms = new LinkedHashMap<>();
  private Resources resources = new Resources();
  private Map<String, Double> slowHosts = Map.of();
  private double ceilingBytesPerS = Double.POSITIVE_INFINITY;
  private @Nullable HallTraffic chatter;
  private ToDoubleFunction<HallPair> slackBytesPerS = _ -> 0;
  private LinkRates budgets;

  Bandwidth(ClusterView cluster) {
    this.cluster = cluster;
    budgets = new Topology(cluster.inventory()).rates(_ -> 0);
    allocator = new Allocator(budgets);
    cluster.inventory().evacuation().pairs().forEach(this::of);
  }

  /** The other direction is watched from then on too, so that a way back knows a dip. */
  PairRoom of(HallPair halls) {
    PairRoom room = rooms.get(halls);
    if (room == null) {
      room = new PairRoom(usable().between(halls), cluster.costs(halls));
      rooms.put(halls, room);
      of(halls.reversed());
    }
    return room;
  }

  Map<HallPair, PairRoom> rooms() {
    return rooms;
  }

  /** Changes to a new plan's resources. Every migration must then be routed again. */
  void use(Resources planned) {
    resources = planned;

    allocator.clear();
    limitPorts();
  }

  /** Takes the chatter as it stands, and how much more the links can take at no cost in room. */
  void follow(HallTraffic present, ToDoubleFunction<HallPair> slack) {
    chatter = present;
    slackBytesPerS = slack;
  }

  /** How a declared group or a lone VM could cross on that room, under its own chatter. */
  Feasibility feasibility(List<Member> members, HallPair halls, boolean split, WireRate room) {
    return Feasibility.of(
        members,
        split,
        cluster.inventory(),
        cluster.controls(),
        of(halls).costs(),
        room,
        () -> squeeze(members, halls));
  }

  /** How much of the room a whole group's own chatter would take while it was split. */
  double squeeze(List<Member> members, HallPair halls) {
    double rise =
        chatter == null
            ? 0
            : chatter.riseWhileSplit(members.stream().map(Member::vm).toList(), halls);
    return Math.max(0, rise - slackBytesPerS.applyAsDouble(halls));
  }

  /** Takes the slow hosts' rates. If it returns true, every migration must be routed again. */
  boolean slow(Map<String, Double> bytesPerSByHost) {
    if (bytesPerSByHost.equals(slowHosts) && ceilingBytesPerS == cluster.streamCeilingBytesPerS()) {
      return false;
    }
    slowHosts = bytesPerSByHost;
    ceilingBytesPerS = cluster.streamCeilingBytesPerS();
    limitPorts();
    return true;
  }

  /** The host at the rate that it carries now. */
  Host measured(Host host) {
    return host.slowedTo(slowHosts);
  }

  /** The queue's entries know only the rates with which they were planned. */
  private void limitPorts() {
    allocator.liftLimits();
    slowHosts.forEach((host, bytesPerS) -> {
      if (resources.port(host) instanceof SharedResource port) {
        allocator.limit(port, bytesPerS);
      }
    });
  }

  /** Sets the links' room. */
  void offer(LinkRates usable, double nowS) {
    Controls controls = cluster.controls();
    LinkRates set =
        usable.topology().rates(hop -> controls.budgetBytesPerS(cluster.inventory(), hop.link()));
    budgets = set.isSameAs(budgets) ? budgets : set;
    rooms.forEach((halls, room) ->
        room.wasIdle = freeBytesPerS(halls) > UNUSED_SHARE * room.now().bytesPerS());
    allocator.links().offer(usable);
    rooms.forEach((halls, room) ->
        room.offer(usable().between(halls), budgets.between(halls), cluster.costs(halls), nowS));
  }

  @Override
  public Allocator allocator() {
    return allocator;
  }

  Resources resources() {
    return resources;
  }

  /** A move's hosts and racks. */
  ResourceCosts ports(Host from, Host to, Compression compression) {
    return resources.between(measured(from), measured(to), limits(), compression);
  }

  /** The same with references, where the destination can read the VM's disks. */
  ResourceCosts referring(String vm, Host from, Host to, Compression compression) {
    return resources.between(
        measured(from), measured(to), limits(), compression, cluster.storageAt(to, vm), true);
  }

  private Limits limits() {
    return cluster.inventory().limits().withStreamAtMost(ceilingBytesPerS);
  }

  List<ClusterView.PressingSeed> pressingSeeds() {
    return cluster.pressingSeeds();
  }

  /** Keeps from the moves that have yet to ask what this copy of disks can use. */
  void serve(ClusterView.PressingSeed seed) {
    var _ =
        allocator.grant(
            ports(seed.from(), seed.to(), Compression.RAW).withLinks(), 0, seed.bytesPerS());
  }

  /** All that the links have. */
  LinkRates usable() {
    return allocator.links().usable();
  }

  /** What the paths between the halls have left. */
  double freeBytesPerS(HallPair halls) {
    return allocator.links().free(halls);
  }

  @Override
  public boolean wereUnused(HallPair halls) {
    return of(halls).wasIdle;
  }

  @Override
  public boolean isCritical(ResourceCosts ports) {
    return of(ports.halls()).backlogs.isCritical(ports);
  }

  /**
   * Whether a host with no time to lose stands idle, and only racks keep the move from it. Others
   * make way for such a move once it is admitted.
   */
  @Override
  public boolean feedsIdleHost(ResourceCosts ports) {
    for (int i = 0; i < ports.size(); i++) {
      SharedResource port = ports.resource(i);
      if (port.isOfHost() && allocator.free(port) <= PORT_SHARE * ports.topPerS() * ports.cost(i)) {
        return false;
      }
    }
    return of(ports.halls()).backlogs.hasCriticalHost(ports);
  }
}
