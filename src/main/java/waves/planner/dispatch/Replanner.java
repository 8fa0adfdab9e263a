package waves.planner.dispatch;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;
import waves.planner.Amendment;
import waves.planner.Backlog;
import waves.planner.ClusterView;
import waves.planner.Compression;
import waves.planner.Destinations;
import waves.planner.HallTraffic;
import waves.planner.Indexing;
import waves.planner.LinkState;
import waves.planner.Plan;
import waves.planner.Planner;
import waves.planner.Progress;
import waves.planner.SampledTraffic;
import waves.planner.Writes;
import waves.planner.room.ChatterGuards;
import waves.planner.room.Rooms;
import waves.site.Hop;
import waves.site.Site;
import waves.site.Vm;

/** Keeps a plan: at once from what is known, again with measured rates, and after a change. */
final class Replanner {
  /** The second plan waits for this share of the guests to be measured, or for this long. */
  private static final double MEASURED_SHARE = 0.99;

  private static final double MEASURING_S = 90;

  /** In a very large hall, settings bring a plan at most once in this long for each VM. */
  private static final double REST_S_PER_VM = 0.001;

  private static final int VERY_LARGE_VMS = 15_000;

  /**
   * A plan, with its books as they stand now.
   *
   * @param revised the inventory, the goals or the settings had changed since the plan before
   */
  record Current(
      Plan plan, Destinations book, HallTraffic chatter, PlannedQueue draft, boolean revised) {}

  private final ClusterView cluster;
  private final Sampler sampler;
  private final Rooms rooms;
  private final ChatterGuards chatter;
  private final OrderReview order;
  private final MoveQueue queue;
  private final CommitGroups groups;
  private final UnaryOperator<Plan> rearrange;

  /** The VMs that have changed hosts since the plan that is being made was begun. */
  private final List<Vm> overtaken = new ArrayList<>();

  private @Nullable Current current;
  private @Nullable Current arrived;

  /** The inventory of the latest plan, but for its VMs. */
  private @Nullable Site plannedFrame;

  private long revision = -1;
  private long workRevision = -1;
  private boolean running;
  private boolean changed;
  private boolean measured;
  private boolean sorting;
  private boolean asked;
  private double startedS;
  private int plannedCompressible;

  Replanner(
      ClusterView cluster,
      Sampler sampler,
      Rooms rooms,
      ChatterGuards chatter,
      MoveQueue queue,
      CommitGroups groups,
      UnaryOperator<Plan> rearrange) {
    this.rearrange = rearrange;
    this.cluster = cluster;
    this.sampler = sampler;
    this.rooms = rooms;
    this.chatter = chatter;
    order = new OrderReview(cluster, chatter);
    this.queue = queue;
    this.groups = groups;
  }

  @Nullable Current current() {
    return current;
  }

  /** Whether the plan knows the present inventory, goals and settings. */
  boolean isCurrent() {
    return current != null && revision == cluster.revision() && !(running && changed);
  }

  double ageS(double nowS) {
    return nowS - startedS;
  }

  void replan() {
    asked = true;
  }

  /** Returns the new plan, if one has just come into force. */
  @Nullable Current review(double nowS) {
    Current fresh = arrived;
    if (fresh != null) {

      arrived = null;

      current = fresh;
      running = false;
      overtaken.forEach(this::landed);
      overtaken.clear();
    }
    if (sorting && sampler.isSorted()) {
      sorting = false;
      measured = sampler.knownShare() >= MEASURED_SHARE;
    }
    if (!running) {
      boolean whole = asked || hasLearned(nowS) || knowsMoreCompression(nowS);
      if (whole || isOutdated(nowS)) {
        start(whole, nowS);
      } else if (isOutOfOrder()) {
        start(true, nowS);
      }
    }
    return fresh;
  }

  /**
   * Settings take effect with no plan: a VM that cannot go to its host is given another at its
   * turn. But any command gives what is blocked another try at once.
   */
  private boolean isOutdated(double nowS) {
    if (revision == cluster.revision()) {
      return false;
    } else if (current == null
        || workRevision != cluster.workRevision()
        || !queue.blocked().isEmpty()) {
      return true;
    } else if (current.plan.backlog().controls().plansLike(cluster.controls())) {
      revision = cluster.revision();
      return false;
    }
    int vms = cluster.inventory().vms().size();
    return vms < VERY_LARGE_VMS || ageS(nowS) >= REST_S_PER_VM * vms;
  }

  private boolean isOutOfOrder() {
    return current != null && order.isOutdated(current.plan);
  }

  /** The chatter by the flow samples alone, or null if there are none. */
  @Nullable Double measuredChatterBytesPerS() {
    return order.measuredBytesPerS();
  }

  private boolean hasLearned(double nowS) {
    return !measured && (sampler.knownShare() >= MEASURED_SHARE || ageS(nowS) > MEASURING_S);
  }

  /** Compression is sampled far sooner than writes are, and decides who gets a narrow rack. */
  private boolean knowsMoreCompression(double nowS) {
    return sampler.compressible(nowS) > 2 * plannedCompressible;
  }

  /** {@code whole} is false where an {@link Amendment} to the present plan would do. */
  private void start(boolean whole, double nowS) {
    Site frame = cluster.inventory().withVms(List.of());
    Plan amendable = whole || current == null || !frame.equals(plannedFrame) ? null : current.plan;
    plannedFrame = frame;
    plannedCompressible = Math.max(plannedCompressible, sampler.compressible(nowS));
    boolean learned = measured || hasLearned(nowS);
    changed = revision != cluster.revision();
    revision = cluster.revision();
    workRevision = cluster.workRevision();
    running = true;
    asked = false;
    startedS = nowS;
    SampledTraffic sampled = cluster.sampledTraffic();
    Supplier<Backlog> backlog = chatter.corrected(cluster.backlog());
    if (changed) {
      sampler.watch();
      sorting = true;
    }
    measured = changed || learned;
    Supplier<Map<String, Writes>> writes = sampler.measured();
    Supplier<Map<String, Compression>> compressions = sampler.compressions();
    Map<Hop, LinkState> links = rooms.states(chatter.byPair());
    boolean revised = changed;
    Map<String, String> earlier =
        current == null || revised ? Map.of() : current.plan.destinations();
    Map<String, Double> splitsLeftS = new HashMap<>();
    cluster
        .splits()
        .forEach(split -> splitsLeftS.put(split.group(), SplitGuard.leftS(split, cluster)));
    var progress =
        new Progress(
            earlier,
            revised ? Map.of() : groups.leftShares(),
            splitsLeftS,
            current == null || revised ? Set.of() : current.plan.missedWindows());
    cluster.background(
        () -> {
          Backlog now = Indexing.withinStorage(backlog.get().withCompressions(compressions.get()));
          Map<String, Writes> known = writes.get();
          Plan plan =
              amendable == null ? null : Amendment.of(amendable, now, known, links, progress);
          return prepare(
              plan != null ? plan : rearrange.apply(Planner.replan(now, known, links, progress)),
              revised);
        },
        result -> {
          arrived = result;
          chatter.follow(sampled);
        });
  }

  private static Current prepare(Plan plan, boolean revised) {
    HallTraffic chatter = plan.newChatter();
    return new Current(
        plan, plan.newDestinations(), chatter, new PlannedQueue(plan, chatter), revised);
  }

  /** The VM has a new owner. */
  void landed(Vm vm) {
    if (running) {
      overtaken.add(vm);
    }
    if (current != null) {
      current.book.pin(vm.name(), vm.host());
      current.chatter.move(vm.name(), cluster.host(vm.host()).hall());
    }
    order.landed(vm);
  }
}
