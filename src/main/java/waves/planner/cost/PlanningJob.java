package waves.planner.cost;

import com.google.common.collect.HashMultimap;
import com.google.common.collect.Iterables;
import com.google.common.collect.Multimaps;
import com.google.common.collect.SetMultimap;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalDouble;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import waves.planner.model.PauseBudget;
import waves.planner.model.Writes;
import waves.planner.work.Blocked;
import waves.planner.work.DrainTerms;
import waves.planner.work.Goal;
import waves.planner.work.Obstacle;
import waves.planner.work.Precedence;
import waves.planner.work.ProgressSoFar;
import waves.site.HallPair;
import waves.site.Host;
import waves.site.SwitchWindow;
import waves.site.Vm;

/**
 * A {@link waves.planner.work.Unit} while it is being planned. Each step of the planner fills in
 * its own fields.
 */
public final class PlanningJob {
  /** One VM's move. */
  public static final class PlannedMove {
    public final Vm vm;
    public final Host from;
    public final Goal goal;

    /** Its place in the inventory, and so in the {@link waves.planner.links.Traffic}. */
    public final int node;

    public @Nullable Host to;

    /** Its stream, hosts and racks, for round one. */
    public ResourceCosts ports = ResourceCosts.stream(0);

    /** The least rate at which it converges unthrottled, as far as its writes are known. */
    public double leastBytesPerS;

    /** The same under the deepest throttle that it allows. */
    public double neededBytesPerS;

    /** What it is expected to write, unthrottled. */
    public double writesBytesPerS;

    /** The same in bytes of memory, with its hot set. */
    public Writes writes = Writes.IDLE;

    public double topBytesPerS;
    public double bytes;
    double memoryBytes;
    public double finalCopyS;

    /** How much of those bytes it has yet to send. */
    public double leftShare = 1;

    PlannedMove(Vm vm, Host from, Goal goal, int node) {
      this.vm = vm;
      this.from = from;
      this.goal = goal;
      this.node = node;
    }

    public double timeS() {
      return bytes / topBytesPerS;
    }

    /** Its memory, as small as round one sends it. */
    public double packedBytes() {
      return ports.packed() * (double) vm.memoryBytes();
    }
  }

  /** The share by which a copy may outlast its prediction. */
  private static final double COPY_DOUBT = 0.5;

  /**
   * No copy waits, ready, for longer than its guests take to write this many times their memory.
   */
  private static final double MOST_RESENT = 3;

  private record Key(String group, List<String> halls) {}

  public final String name;
  public final boolean declared;
  public final List<PlannedMove> moves = new ArrayList<>();

  /** Part of its declared group is in the hall that the rest is due in. */
  public boolean split;

  public boolean inFlight;

  /** An attempt or a seed holds a place for some member, which fixes the hall. */
  public boolean reserved;

  /** The most urgent of its VMs' drains, and that one's priority. */
  public String drain = "";

  public int drainPriority = Integer.MIN_VALUE;

  /** Its {@link Goal#priority} within that drain. */
  public int priority;

  /** When that drain may begin, on the plan's clock, if that is still to come. */
  public double heldUntilS = Double.NEGATIVE_INFINITY;

  /** The halls that it may go to, and the one that it is planned for. */
  public List<String> halls;

  public String hall;
  private @Nullable HallPair pair;

  public SwitchWindow window = SwitchWindow.ALWAYS;

  /** Its window's first and last moments for a stop, on the plan's clock. */
  public double opensS = Double.NEGATIVE_INFINITY;

  public double closesS = Double.POSITIVE_INFINITY;

  /** How much sooner it begins, since others need the same links or ports for their windows. */
  public double aheadS;

  /** The same, since its neighbours' chatter will slow its copy. */
  public double slowedS;

  public double maxSplitS;

  /** If it is split, what that limit leaves it. A plan that does not know counts on nothing. */
  private double splitLeftS;

  /** Its {@link #obstacle} is its window. */
  public boolean late;

  /** That by which its {@link #obstacle} was judged. */
  double roundTripS;

  /** If so, it could keep that window, but for other jobs. */
  public boolean crowdedOut;

  // Predict. Bytes and rates are on the wire, but for the memory that those bytes carry.
  public double bytes;
  public double memoryBytes;
  public double timeS;

  /** How much longer than the rest it may need for switchovers that are given up. */
  public double unluckyS;

  public boolean staged;
  public boolean throttled;
  public @Nullable Obstacle obstacle;

  // Group and order.
  public int cluster;

  /** It could not cross under its neighbours' chatter, so it goes before them. */
  public boolean leads;

  /** Some job {@link #follows} it. */
  public boolean followed;

  /** The part of its bytes that stands for time in which it holds the links and sends nothing. */
  public double idleBytes;

  /** The neighbours that lead, and that it waits for. */
  public final List<PlanningJob> follows = new ArrayList<>(0);

  public double startS;
  public double endS;

  // Rehearse.
  public int copying;
  public double unsentBytes;
  public boolean waitedForWindow;
  public boolean crossed;
  public Precedence precedence = Precedence.LAST;

  /** When the first member of a staged group crossed. */
  public double splitAtS;

  /**
   * When it makes the commit that {@link #closesS} bounds. For a staged group that is the first.
   */
  public double dueS;

  public double chatterBytesPerS;

  /** The chatter that it must converge under, besides that within its group. */
  public double underBytesPerS;

  private PlanningJob(String name, boolean declared, List<String> halls) {
    this.halls = halls;
    hall = halls.getFirst();
    this.name = name;
    this.declared = declared;
  }

  /**
   * One job for each declared group and each lone VM that has a goal, in the inventory's order. A
   * member that stays in its hall splits nothing, and so is a lone VM.
   */
  public static List<PlanningJob> of(Backlog backlog) {
    Map<String, Host> hosts = new HashMap<>();
    backlog.site().hosts().forEach(host -> hosts.put(host.name(), host));
    List<PlanningJob> jobs = new ArrayList<>();
    Map<Key, PlanningJob> groups = new HashMap<>();
    SetMultimap<String, String> hallsOfGroups = HashMultimap.create();
    Set<String> alone = new HashSet<>();
    List<Vm> vms = backlog.site().vms();
    for (int node = 0; node < vms.size(); node++) {
      Vm vm = vms.get(node);
      Host from = hosts.get(vm.host());
      Goal goal = backlog.goals().get(vm.name());
      boolean declared = !vm.affinityGroup().isEmpty();
      if (from != null && declared) {
        hallsOfGroups.put(vm.affinityGroup(), from.hall());
      }
      if (from == null || goal == null) {
        continue;
      }
      PlanningJob job =
          declared && !goal.halls().contains(from.hall())
              ? groups.computeIfAbsent(
                  new Key(vm.affinityGroup(), goal.halls()),
                  key -> new PlanningJob(key.group(), true, key.halls()))
              : new PlanningJob(vm.name(), false, declared ? List.of(from.hall()) : goal.halls());
      if (declared && !job.declared) {
        alone.add(vm.name());
      }
      if (job.moves.isEmpty()) {
        jobs.add(job);
      }
      job.moves.add(new PlannedMove(vm, from, goal, node));
      job.serve(goal, backlog);
      if (hosts.get(backlog.reservedHost(vm.name())) instanceof Host to) {
        job.reserved = true;
        job.inFlight |= backlog.inFlight().containsKey(vm.name());
        job.narrowTo(to.hall()::equals);
      }
    }
    groups.forEach(
        (key, job) -> job.split = job.narrowTo(hallsOfGroups.get(key.group())::contains));
    var timed =
        Multimaps.index(
            Iterables.filter(vms, vm -> vm.rules().hasWindow() && !alone.contains(vm.name())),
            Vm::affinityGroup);
    long acknowledgedMs = backlog.controls().acknowledgedEpochMs();
    for (PlanningJob job : timed.isEmpty() && alone.isEmpty() ? List.<PlanningJob>of() : jobs) {
      job.window = SwitchWindow.of(job.declared ? timed.get(job.name) : job.vms(), acknowledgedMs);
      if (!job.split) {
        job.window = job.window.forCommitting(job.vms(), backlog.site().limits(), acknowledgedMs);
      }
    }
    return jobs;
  }

  private void serve(Goal goal, Backlog backlog) {
    priority = Math.max(priority, goal.priority());
    DrainTerms terms = backlog.controls().termsOf(goal);
    if (drain.isEmpty() || terms.priority() > drainPriority) {
      drain = goal.drain();
      drainPriority = terms.priority();
      double waitS = (double) (terms.startEpochMs() - backlog.beginsEpochMs()) / 1e3;
      heldUntilS = waitS > 0 ? waitS : Double.NEGATIVE_INFINITY;
    }
  }

  /** Keeps it to such of its halls, if there are any, and returns whether there are. */
  public boolean narrowTo(Predicate<String> such) {
    List<String> left = halls.stream().filter(such).toList();
    if (!left.isEmpty()) {
      halls = left;
      hall = left.contains(hall) ? hall : left.getFirst();
    }
    return !left.isEmpty();
  }

  /** The hall that it leaves, and the one that it is planned for. */
  public HallPair pair() {
    if (pair == null || !pair.to().equals(hall)) {
      pair = pair(hall);
    }
    return pair;
  }

  public HallPair pair(String to) {
    return new HallPair(moves.getFirst().from.hall(), to);
  }

  /** Takes off what a job with a window has sent, or others that share it would seem late. */
  public void resume(ProgressSoFar progress) {
    splitLeftS = progress.splitsLeftS().getOrDefault(name, 0.0);
    if (!window.equals(SwitchWindow.ALWAYS)) {
      moves.forEach(
          move -> move.leftShare = progress.leftShares().getOrDefault(move.vm.name(), 1.0));
    }
  }

  /** Puts its window on the plan's clock, once it is known whether it will be staged. */
  public void fitWindow(Backlog backlog) {
    SwitchWindow usable = usableWindow(backlog);
    opensS = usable.opensInS(backlog.beginsEpochMs());
    closesS = usable.closesInS(backlog.beginsEpochMs());
    maxSplitS = backlog.site().limits().maxSplitS();
  }

  public SwitchWindow usableWindow(Backlog backlog) {
    return staged && !split ? window.forSplitting(backlog.site().limits()) : window;
  }

  /** Lists what its moves need of the resources, on the hosts that they have now. */
  public void route(Resources resources, Backlog backlog) {
    for (PlannedMove move : moves) {
      move.ports = resources.planned(move.vm, move.from, move.to, backlog);
    }
  }

  /** The same work on the same hosts, to be predicted and rehearsed apart from this. */
  public PlanningJob unpredictedCopy() {
    var copy = new PlanningJob(name, declared, List.of(hall));
    copy.drain = drain;
    copy.drainPriority = drainPriority;
    copy.heldUntilS = heldUntilS;
    copy.split = split;
    copy.inFlight = inFlight;
    copy.reserved = reserved;
    copy.priority = priority;
    copy.opensS = opensS;
    copy.closesS = closesS;
    copy.aheadS = aheadS;
    copy.slowedS = slowedS;
    copy.leads = leads;
    copy.followed = followed;
    copy.maxSplitS = maxSplitS;
    copy.splitLeftS = splitLeftS;
    for (PlannedMove move : moves) {
      var same = new PlannedMove(move.vm, move.from, move.goal, move.node);
      same.to = move.to;
      same.ports = move.ports;
      copy.moves.add(same);
    }
    return copy;
  }

  /** When a published plan has its last VM switch over. */
  public OptionalDouble publishedS() {
    return moves.stream()
        .map(move -> move.goal.publishedS())
        .filter(Objects::nonNull)
        .mapToDouble(Double::doubleValue)
        .max();
  }

  /** Whether it goes ahead of the order that traffic would give it. */
  public boolean urgent() {
    return split || inFlight || priority > 0 || leads;
  }

  /**
   * When it may begin to copy, so as to be ready once its window opens. Where that is brief beside
   * the copy, it had better be early and wait. A staged group's first commit comes soon.
   */
  public double windowReleaseS() {
    double spareS = Math.max(0, COPY_DOUBT * timeS - Math.max(0, closesS - opensS) / 2);
    return Double.isInfinite(opensS) || staged
        ? opensS
        : opensS - timeS - spareS - slowedS - aheadS;
  }

  /** The same, and no sooner than its drain may begin. */
  public double releaseS() {
    return split ? windowReleaseS() : Math.max(windowReleaseS(), heldUntilS);
  }

  /** Whether its group is in both halls at this point of a rehearsal. */
  public boolean isSplitNow() {
    return split || (staged && copying < moves.size());
  }

  /** When, as a rehearsal stands, its split leaves no time to make way for others. */
  public double hurriedAtS() {
    double limitS = split ? splitLeftS : splitAtS + maxSplitS;
    return isSplitNow()
        ? Precedence.inHandS(
            timeS * unsentBytes / Math.max(1, bytes), limitS, split ? closesS : limitS, maxSplitS)
        : Double.POSITIVE_INFINITY;
  }

  /** Blocks it by its window, if there is such a reason and nothing else blocks it. */
  public void miss(@Nullable Obstacle reason) {
    if (reason != null && obstacle == null) {
      obstacle = reason;
      late = true;
      crowdedOut = false;
    }
  }

  /** What its {@link #obstacle} is, if it has one. */
  public Blocked.Cause cause() {
    if (late) {
      return Blocked.Cause.WINDOW;
    }
    return moves.stream().allMatch(move -> PauseBudget.canKeep(move.vm.maxDowntimeS(), roundTripS))
        ? Blocked.Cause.WRITES_TOO_FAST
        : Blocked.Cause.PAUSE_TOO_SHORT;
  }

  public double writesBytesPerS() {
    return moves.stream().mapToDouble(move -> move.writesBytesPerS).sum();
  }

  /** How long it may be held ready for its window. */
  public double longestWaitS() {
    return MOST_RESENT * sizeBytes() / (1 + writesBytesPerS());
  }

  /** Its VMs' memory, which no measurement changes. */
  public double sizeBytes() {
    return moves.stream().mapToDouble(move -> (double) move.vm.memoryBytes()).sum();
  }

  public List<Vm> vms() {
    return moves.stream().map(move -> move.vm).toList();
  }

  /**
   * Whether it is one guest that writes half its top rate or more, and gains little on any less.
   */
  public boolean isBusy() {
    return !throttled
        && moves.size() == 1
        && 2 * moves.getFirst().writesBytesPerS > moves.getFirst().topBytesPerS;
  }
}
