package waves.planner.dispatch;

import com.google.common.collect.Sets;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;
import waves.planner.Amendment;
import waves.planner.Indexing;
import waves.planner.Plan;
import waves.planner.PlanInput;
import waves.planner.Planner;
import waves.planner.SeedReview;
import waves.planner.api.ClusterView;
import waves.planner.api.Dispatcher;
import waves.planner.cost.Backlog;
import waves.planner.links.LinkState;
import waves.planner.links.SampledTraffic;
import waves.planner.model.Compression;
import waves.planner.model.Writes;
import waves.planner.order.HallTraffic;
import waves.planner.room.ChatterGuards;
import waves.planner.room.Rooms;
import waves.planner.work.Goal;
import waves.planner.work.ProgressSoFar;
import waves.site.Hop;
import waves.site.Site;
import waves.site.Vm;

/** Keeps a plan: at once from what is known, again with measured rates, and after a change. */
final class Replanner {
  /** The second plan waits for this share of the guests to be measured, or for this long. */
  private static final double MEASURED_SHARE = 0.99;

  private static final double MEASURING_S = 90;

  /**
   * In a very large cluster, changes bring a main plan at most once in this long for each of its
   * VMs.
   */
  private static final double REST_S_PER_VM = 0.001;

  /** The share of that rest which a plan gets while some VM is blocked, and its least. */
  private static final double BLOCKED_REST_SHARE = 0.2;

  private static final double LEAST_REST_S = 5;
  private static final int VERY_LARGE_VMS = 15_000;

  /** A smaller cluster's plan is made too quickly for a drain to notice. */
  private static final int LARGE_VMS = 1_000;

  /** A plan that commands call for waits this many times as long as the last took, or 5 s. */
  private static final double REST_FOR_WORK = 4;

  /**
   * Commands that the queue has followed bring a plan once they have named this share of its VMs
   * and this many, or after this long. It gives away the room of what was cancelled, and mends the
   * forecast.
   */
  private static final double MOST_REDIRECTED_SHARE = 0.02;

  private static final int MOST_REDIRECTED_VMS = 32;
  private static final double LONGEST_REDIRECTED_S = 60;

  /**
   * A plan, with its books as they stand now.
   *
   * @param revised the inventory, the goals or the settings had changed since the plan before
   */
  record Current(
      Plan plan,
      Books book,
      HallTraffic chatter,
      PlannedQueue draft,
      boolean revised,
      boolean doubtsSeeds) {}

  private final ClusterView cluster;
  private final Sampler sampler;
  private final Rooms rooms;
  private final ChatterGuards chatter;
  private final OrderReview order;
  private final MoveQueue queue;
  private final SidePlans sidePlans;
  private final Redirections redirections;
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

  /** Some work is in no plan, and in none that is being made. */
  private boolean lacking;

  /** The plan that is being made is the first to have some work. */
  private boolean completing;

  private long sideRevision = -1;

  /** That of the work which the plan in force knows. */
  private long adoptedRevision = -1;

  /** A command has changed what only a plan can follow, though the revision does not show it. */
  private boolean outrun;

  /** When a plan is due for the commands that the queue has followed. */
  private double catchUpAtS = Double.POSITIVE_INFINITY;

  private double restedAtS = Double.NEGATIVE_INFINITY;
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
    sidePlans = new SidePlans(cluster, sampler, chatter);
    redirections = new Redirections(cluster, queue, groups, chatter);
    this.groups = groups;
  }

  @Nullable Current current() {
    return current;
  }

  /** Whether the plan knows the present inventory, goals and settings. */
  boolean isCurrent() {
    return current != null
        && (isVeryLarge()
            ? isWhole()
            : revision == cluster.revision() && !isOutrun() && !(running && changed));
  }

  private boolean isOutrun() {
    return outrun || redirections.needsPlan();
  }

  /** Whether the queue has all the work, or all but what was asked for in the last moments. */
  boolean isWhole() {
    return current != null && !lacking && !completing;
  }

  private boolean isVeryLarge() {
    return cluster.inventory().vms().size() >= VERY_LARGE_VMS;
  }

  double ageS(double nowS) {
    return nowS - startedS;
  }

  void replan() {
    asked = true;
  }

  /** The VM is back where it was, and has the goal that it had, so it is no new work. */
  void reverted(String vm) {
    if (isVeryLarge()) {
      askAside(vm);
    }
    replan();
  }

  private void askAside(String vm) {
    if (cluster.goal(vm) instanceof Goal goal) {
      sidePlans.ask(vm, goal);
    }
  }

  /** Returns whether the queue has taken the change in. If not, the next review plans for it. */
  boolean redirected(Dispatcher.Redirection change, double nowS) {
    if (current == null || cluster.inventory().vms().size() < LARGE_VMS) {
      return false;
    }
    redirections.follow(change.vms(), current.plan);
    queue.reprieve(nowS);
    if (!isVeryLarge()) {
      revision += change.revisions();
      workRevision += change.workRevisions();
      Backlog planned = current.plan.backlog();
      outrun |= !planned.controls().plansLike(cluster.controls());
      boolean many =
          redirections.count()
              > Math.max(MOST_REDIRECTED_VMS, MOST_REDIRECTED_SHARE * planned.goals().size());
      double dueS = queue.hasHomeless() ? startedS + LEAST_REST_S : nowS + LONGEST_REDIRECTED_S;
      catchUpAtS = Math.min(catchUpAtS, many ? nowS : dueS);
    }
    return true;
  }

  /** Returns the new plan, if one has just come into force. */
  @Nullable Current review(double nowS) {
    Current fresh = arrived;
    if (fresh != null) {

      arrived = null;

      current = fresh;
      adoptedRevision = workRevision;
      running = false;
      completing = false;
      List<SidePlans.Planned> beside = sidePlans.lackedBy(fresh.plan, fresh.draft);
      beside.forEach(side -> fresh.book.add(side.unit(), side.part().book()));
      queue.adopt(fresh.draft, beside, fresh.revised);
      overtaken.forEach(this::landed);
      overtaken.clear();
      restedAtS = nowS + Math.min(REST_FOR_WORK * ageS(nowS), LEAST_REST_S);
      List<String> dropped = redirections.followAgain(fresh.plan);
      if (isVeryLarge()) {
        dropped.forEach(this::askAside);
      }
    }
    if (sorting && sampler.isSorted()) {
      sorting = false;
      measured = sampler.knownShare() >= MEASURED_SHARE;
    }
    if (!running) {
      boolean whole = asked || hasLearned(nowS) || knowsMoreCompression(nowS);
      if (whole || lacking || isOutdated(nowS) || mustCatchUp(nowS)) {
        start(whole, nowS);
      } else if (isOutOfOrder()) {
        start(true, nowS);
      }
    }
    return fresh;
  }

  /** Queues the units of a side plan that has just been made, and returns them. */
  List<QueueEntry> reviewSidePlans(double nowS) {
    if (current == null || cluster.inventory().vms().size() < LARGE_VMS) {
      return List.of();
    } else if (!isVeryLarge()) {
      return reviewUrgentDrains(current);
    }
    List<QueueEntry> entries = new ArrayList<>();
    for (SidePlans.Planned side : sidePlans.takeArrived()) {
      entries.add(enqueue(side, current));
      // The links' forecast and their chatter need a main plan that has some work.
      lacking |=
          !side.unit().halls().isLocal() && !completing && current.plan.backlog().goals().isEmpty();
    }
    if (sideRevision != cluster.workRevision()) {
      sideRevision = cluster.workRevision();
      Plan main = current.plan;
      sidePlans.follow((vm, _) -> !redirections.hasFollowed(vm, main));
      sampler.watch();
    }
    sidePlans.begin(() -> rooms.states(chatter.byPair()));
    sidePlans.giveUpBlocked(queue, nowS);
    lacking |= sidePlans.takeOverflow();
    return entries;
  }

  /** Plans at once for a drain that outranks the night, if a plan without it is being made. */
  private List<QueueEntry> reviewUrgentDrains(Current main) {
    List<QueueEntry> entries = new ArrayList<>();
    for (SidePlans.Planned side : sidePlans.takeArrived()) {
      if (adoptedRevision < sideRevision) {
        entries.add(enqueue(side, main));
      }
    }
    if (sideRevision != cluster.workRevision()) {
      sideRevision = cluster.workRevision();
      boolean waits = running && workRevision != sideRevision;
      sidePlans.follow((vm, goal) -> {
        // One VM's command can give others a goal, as when it ends a drain's turn.
        outrun |= redirections.count() > 0 && !redirections.hasFollowed(vm, main.plan);
        return waits && cluster.controls().termsOf(goal).priority() > 0;
      });
    }
    sidePlans.begin(() -> rooms.states(chatter.byPair()));
    return entries;
  }

  private QueueEntry enqueue(SidePlans.Planned side, Current main) {
    main.book.add(side.unit(), side.part().book());
    return queue.add(side);
  }

  /**
   * Settings take effect with no plan: a VM that cannot go to its host is given another at its
   * turn. But any command gives what is blocked another try at once.
   */
  private boolean isOutdated(double nowS) {
    if (revision == cluster.revision()) {
      return false;
    } else if (current != null && isVeryLarge()) {
      double restS = REST_S_PER_VM * current.plan.backlog().goals().size();
      return ageS(nowS) >= Math.max(LEAST_REST_S, BLOCKED_REST_SHARE * restS)
          && (ageS(nowS) >= restS || !queue.blocked().isEmpty());
    } else if (current == null
        || workRevision != cluster.workRevision()
        || !queue.blocked().isEmpty()) {
      return true;
    } else if (current.plan.backlog().controls().plansLike(cluster.controls())) {
      revision = cluster.revision();
      return false;
    }
    return true;
  }

  private boolean mustCatchUp(double nowS) {
    return !isVeryLarge() && nowS >= restedAtS && (isOutrun() || nowS >= catchUpAtS);
  }

  private boolean isOutOfOrder() {
    return current != null
        && !(isVeryLarge() && current.plan.units().isEmpty())
        && order.isOutdated(current.plan, this::backlog);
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
    changed = revision != cluster.revision() || redirections.count() > 0;
    redirections.forget();
    outrun = false;
    catchUpAtS = Double.POSITIVE_INFINITY;
    revision = cluster.revision();
    workRevision = cluster.workRevision();
    running = true;
    asked = false;
    startedS = nowS;
    SampledTraffic sampled = cluster.sampledTraffic();
    Supplier<Backlog> backlog = backlog();
    completing = lacking;
    lacking = false;
    if (changed) {
      sampler.watch();
      sorting = true;
    }
    measured = changed || learned;
    Supplier<PlanInput> facts = input(backlog);
    boolean revised = changed;
    Map<String, String> earlier =
        current == null || revised ? Map.of() : current.plan.destinations();
    Map<String, Double> splitsLeftS = new HashMap<>();
    cluster
        .splits()
        .forEach(split -> splitsLeftS.put(split.group(), SplitGuard.leftS(split, cluster)));
    var progress =
        new ProgressSoFar(
            earlier,
            revised ? Map.of() : groups.leftShares(),
            splitsLeftS,
            current == null || revised ? Set.of() : current.plan.missedWindows());
    cluster.background(
        () -> {
          if (sampled != null) {
            sampled.workOut();
          }
          PlanInput now = facts.get();
          Plan plan =
              amendable == null
                  ? null
                  : Amendment.of(amendable, now.backlog(), now.writes(), now.links(), progress);
          return prepare(
              plan != null
                  ? plan
                  : rearrange.apply(
                      Planner.replan(now.backlog(), now.writes(), now.links(), progress)),
              revised);
        },
        result -> {
          arrived = result;
          chatter.follow(sampled);
        });
  }

  /** Copies what has been measured now, and leaves the rest to any thread. */
  Supplier<PlanInput> input(Supplier<Backlog> work) {
    Supplier<Map<String, Writes>> writes = sampler.measured();
    Supplier<Map<String, Compression>> compressions = sampler.compressions();
    Map<String, Double> diskWrites = sampler.diskWrites();
    Map<Hop, LinkState> links = rooms.states(chatter.byPair());
    return () ->
        new PlanInput(
            Indexing.withinStorage(
                work.get().withCompressions(compressions.get()).withDiskWrites(diskWrites)),
            writes.get(),
            links);
  }

  /**
   * In a very large cluster, the work that side plans do not see to, in the halls that it concerns.
   */
  private Supplier<Backlog> backlog() {
    if (!isVeryLarge()) {
      return chatter.corrected(cluster.backlog());
    }
    Set<String> local = sidePlans.local(queue);
    if (!lacking
        && local.size() == sidePlans.vms()
        && (current == null || current.plan.backlog().goals().isEmpty())) {
      return cluster.backlogOf(List.of());
    }
    Supplier<Backlog> whole = chatter.corrected(cluster.backlog());
    Set<String> others = Sets.union(local, sidePlans.awaited());
    return () -> whole.get().without(others).narrowed();
  }

  private static Current prepare(Plan plan, boolean revised) {
    HallTraffic chatter = plan.newChatter();
    return new Current(
        plan,
        new Books(plan.newDestinations()),
        chatter,
        new PlannedQueue(plan, chatter),
        revised,
        SeedReview.isCalledFor(plan));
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
