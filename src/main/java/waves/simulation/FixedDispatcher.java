package waves.simulation;

import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import waves.planner.Plan;
import waves.planner.Planner;
import waves.planner.api.AttemptView;
import waves.planner.api.ClusterView;
import waves.planner.api.Directives;
import waves.planner.api.Dispatcher;
import waves.planner.api.Outlook;
import waves.planner.api.Pace;
import waves.planner.api.Waits;
import waves.planner.cost.Backlog;
import waves.planner.links.LinkRates;
import waves.planner.links.LinkReading;
import waves.planner.model.Compression;
import waves.planner.model.PauseBudget;
import waves.planner.model.Writes;
import waves.planner.placement.Destinations;
import waves.planner.room.Rooms;
import waves.planner.work.Obstacle;
import waves.site.HallPair;
import waves.site.Hop;
import waves.site.Host;
import waves.site.Units;
import waves.site.Vm;
import waves.world.GuestMemory;

/**
 * The baseline: a fixed number of moves at once, two from a host at most, which share the room
 * evenly and throttle as QEMU's auto-converge does. It compresses all that may be. It knows no
 * groups, so each VM commits alone. It has the same placement, counters, leases and protocol as the
 * real policy.
 */
final class FixedDispatcher implements Dispatcher {
  private static final int MOST_FROM_A_HOST = 2;

  /** KubeVirt's limit on a move's time. */
  private static final double GIVE_UP_S_PER_GIB = 150;

  private static final int MOST_GIVING_UP = 2;
  private static final String GAVE_UP = "its copy did not converge in time";

  private final ClusterView cluster;
  private final int concurrency;
  private final Order order;
  private final Set<String> queue = new LinkedHashSet<>();
  private final Map<String, Obstacle> blocked = new LinkedHashMap<>();
  private final Rooms rooms;
  private final Map<String, AutoConverge> copies = new HashMap<>();
  private final Map<String, Integer> givenUp = new HashMap<>();
  private @Nullable Destinations destinations;
  private long plannedRevision = -1;

  FixedDispatcher(ClusterView cluster, int concurrency, Order order) {
    this.cluster = cluster;
    this.concurrency = concurrency;
    this.order = order;
    rooms = new Rooms(cluster);
  }

  @Override
  public void sampled(String vm, double windowS, double dirtyBytes, double nowS) {}

  @Override
  public void counted(LinkReading reading, double nowS) {
    rooms.counted(reading, nowS);
  }

  @Override
  public double roomBytesPerS(Hop hop, double nowS) {
    return rooms.roomBytesPerS(hop, nowS);
  }

  @Override
  public Directives steer(
      Collection<? extends AttemptView> moves, LinkRates usable, boolean mayAdmit, double nowS) {
    if (plannedRevision != cluster.revision()) {
      plannedRevision = cluster.revision();
      Backlog backlog = cluster.backlog().get();
      cluster.background(() -> Planner.plan(backlog, Map.of(), Map.of()), this::adopt);
    }
    Map<String, Integer> perHost = new HashMap<>();
    for (AttemptView move : moves) {
      perHost.merge(move.source().name(), 1, Integer::sum);
      perHost.merge(move.destination().name(), 1, Integer::sum);
    }
    var directives = new Directives();
    List<HallPair> pairs = moves.stream().map(AttemptView::halls).distinct().toList();
    double usableBytesPerS =
        pairs.stream().anyMatch(HallPair::isLocal) ? LinkRates.UNLIMITED : usable.together(pairs);
    share(moves, perHost, usableBytesPerS, nowS, directives);
    if (mayAdmit && destinations != null && !cluster.controls().holds(cluster.epochMs())) {
      admit(concurrency - moves.size(), destinations, perHost, directives);
    }
    return directives;
  }

  private void adopt(Plan plan) {
    destinations = plan.newDestinations();
    queue.clear();
    plan.units().stream()
        .flatMap(unit -> unit.vms().stream())
        .sorted(order.comparator())
        .forEach(vm -> queue.add(vm.name()));
    blocked.clear();
    plan.blocked().stream()
        .filter(left -> !queue.contains(left.vm()))
        .forEach(left -> blocked.put(left.vm(), left.obstacle()));
  }

  private void admit(
      int slots, Destinations book, Map<String, Integer> perHost, Directives directives) {
    for (String name : queue) {
      if (directives.admissions.size() >= slots) {
        return;
      }
      Vm vm = cluster.vm(name);
      if (vm == null
          || perHost.getOrDefault(vm.host(), 0) >= MOST_FROM_A_HOST
          || !cluster.mayStart(name)) {
        continue;
      }
      Host to = book.hostOf(name);
      if (to == null || !cluster.fits(name, to.name())) {
        book.unpin(name);
        to = book.placeAgain(name, host -> cluster.fits(name, host.name()));
      }
      if (to != null) {
        book.pin(name, to.name());
        perHost.merge(vm.host(), 1, Integer::sum);
        directives.admissions.add(new Directives.Admission(name, to.name(), true));
      }
    }
  }

  /** Even shares, with what a slow host cannot use given to the rest. */
  private void share(
      Collection<? extends AttemptView> moves,
      Map<String, Integer> perHost,
      double usableBytesPerS,
      double nowS,
      Directives directives) {
    record Claim(AttemptView move, double mostBytesPerS) {}
    List<Claim> active = new ArrayList<>();
    for (AttemptView move : moves) {
      if (move.stage() != AttemptView.Stage.PREPARING && move.stage() != AttemptView.Stage.READY) {
        active.add(new Claim(move, mostBytesPerS(move, perHost)));
      }
    }
    active.sort(Comparator.comparingDouble(Claim::mostBytesPerS));
    double leftBytesPerS = usableBytesPerS;
    for (int i = 0; i < active.size(); i++) {
      AttemptView move = active.get(i).move();
      Vm vm = move.vm();
      double rate =
          Math.clamp(leftBytesPerS / (active.size() - i), 0, active.get(i).mostBytesPerS());
      leftBytesPerS -= rate;
      AutoConverge copy = copies.computeIfAbsent(vm.name(), _ -> new AutoConverge(nowS));
      double stopBelowBytes = move.memoryBytesPerS() * PauseBudget.copyS(vm.maxDowntimeS());
      directives.paces.put(
          move.attempt(),
          new Pace(rate, copy.throttle(move, nowS), stopBelowBytes).compressed(true));
      if (nowS - copy.beganS > GIVE_UP_S_PER_GIB * Math.max(1, vm.memoryBytes() / Units.GIB)) {
        directives.aborts.put(move.attempt(), GAVE_UP);
      }
    }
  }

  private double mostBytesPerS(AttemptView move, Map<String, Integer> perHost) {
    double most = cluster.inventory().limits().streamBytesPerS();
    if (move.mayCompress() && move.compression() instanceof Compression measured) {
      double cores =
          Math.min(
              coresEach(move.source(), perHost),
              GuestMemory.DECOMPRESSION_SPEEDUP * coresEach(move.destination(), perHost));
      most = measured.packed() * Math.min(most, cores * measured.coreBytesPerS());
    }
    for (Host host : List.of(move.source(), move.destination())) {
      most = Math.min(most, host.migrationBytesPerS() / perHost.getOrDefault(host.name(), 1));
    }
    return most;
  }

  private static double coresEach(Host host, Map<String, Integer> perHost) {
    return host.migrationCores() / perHost.getOrDefault(host.name(), 1);
  }

  @Override
  public void ended(String vm, Ending ending, String reason, double nowS) {
    copies.remove(vm);
    queue.remove(vm);
    if (reason.equals(GAVE_UP) && givenUp.merge(vm, 1, Integer::sum) >= MOST_GIVING_UP) {
      blocked.put(vm, new Obstacle(GAVE_UP, null));
    } else if (cluster.goal(vm) != null) {
      queue.add(vm);
    }
  }

  @Override
  public Outlook outlook(double nowS) {
    return new Outlook(Double.POSITIVE_INFINITY, 0, 0, List.of(), blocked, Map.of(), List.of());
  }

  @Override
  public Waits waits(double nowS) {
    return new Waits(Map.of(), "it waits for one of " + concurrency + " slots", _ -> 0);
  }

  @Override
  public Supplier<Map<String, Writes>> measured() {
    return () -> Map.of();
  }

  /**
   * QEMU's rule: each second time that a round dirties over half of what it sends, slow it more.
   */
  private static final class AutoConverge {
    private static final double TRIGGER = 0.5;
    private static final double FIRST_THROTTLE = 0.2;
    private static final double THROTTLE_STEP = 0.1;
    private static final double LEAST_PERIOD_S = 1;

    final double beganS;
    private double judgedS;
    private int judgedRound = 1;
    private int strikes;
    private double throttle;

    AutoConverge(double nowS) {
      beganS = nowS;
      judgedS = nowS;
    }

    double throttle(AttemptView move, double nowS) {
      if (move.round() > judgedRound && nowS - judgedS >= LEAST_PERIOD_S) {
        judgedRound = move.round();
        judgedS = nowS;
        if (move.dirtyBytesPerS() > TRIGGER * move.memoryBytesPerS() && ++strikes % 2 == 0) {
          throttle = throttle == 0 ? FIRST_THROTTLE : throttle + THROTTLE_STEP;
        }
      }
      return Math.min(throttle, move.vm().maxThrottle());
    }
  }
}
