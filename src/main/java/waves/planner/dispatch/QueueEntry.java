package waves.planner.dispatch;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedSet;
import org.jspecify.annotations.Nullable;
import waves.planner.cost.ResourceCosts;
import waves.planner.model.WireRate;
import waves.planner.work.Obstacle;
import waves.planner.work.Precedence;
import waves.planner.work.Unit;
import waves.site.Host;

/** A unit's place in the {@link MoveQueue}, and its record, which outlives plans. */
final class QueueEntry {
  final Unit unit;
  final MoveQueue.Line line;
  final double memoryBytes;

  /** The requests that its moves serve. */
  final List<String> requests;

  /** Whether some guest of it may be slowed by little, or not at all. */
  final boolean strict;

  /** Each VM's memory, at hand for counting the queue. */
  final double[] memories;

  /** The revision of the cluster view at which all its VMs were found to be waiting, or -1. */
  long waitingAt = -1;

  /** Its predicted bytes over those of round one. */
  double resendFactor;

  /** The hosts and racks on its VMs' ways to their planned destinations. */
  final List<ResourceCosts> plannedPorts = new ArrayList<>();

  /** By VM that was planned before its compression had been sampled, its planned destination. */
  Map<String, Host> unsampled = Map.of();

  /** The ports by the last count, which knows later samples and the choice of {@link RawShares}. */
  final List<ResourceCosts> ports = new ArrayList<>();

  /** It waits for no quiet spell: the operator has put it first, or the links would idle. */
  boolean urgent;

  /** It rises once its window leaves it no time to wait for its turn. */
  Precedence precedence;

  /** Its {@link Precedence#dueS} from then on. */
  double closesS = Precedence.DUE_LAST;

  /** Its VMs are crossing one by one, and it stays in the queue for those that have to wait. */
  boolean staging;

  /** It is set aside only because a quiet spell would be cheaper. */
  boolean awaitsQuiet;

  /** The time of its longest move, as last counted. */
  double longestS;

  /** The priority of its VMs' goals, by which it has its place. */
  int goalPriority;

  long place;
  int wave;

  /** It is not looked at before this. */
  double lookAtS;

  Retries retries = Retries.NONE;

  /** Why it is set aside. */
  String waitingFor = "";

  /** Why it cannot move as things stand, and what would free it. */
  @Nullable Obstacle blocked;

  /** The silent destination that it is set aside for. */
  @Nullable String unheard;

  /** Why its hosts' agents cannot share a stream, if it is set aside for that. */
  @Nullable String mismatch;

  /** What its last attempt got over dips and calms together, if dips undid its work. */
  @Nullable WireRate meanRoom;

  /** Whether its last attempt was parked again and again, and got nowhere. */
  boolean struggled;

  /** The destinations on which it has failed, the latest last. */
  final SequencedSet<String> failedOn = new LinkedHashSet<>();

  double homelessSinceS = Double.NaN;

  /**
   * Since when a silent agent, an uncleared attempt or a lack of hosts has kept it from starting.
   */
  double hinderedSinceS = Double.POSITIVE_INFINITY;

  double noisySinceS = Double.NaN;

  // Looked up once, since a unit that waits is weighed again and again.
  @Nullable List<DirtyRateEstimator> estimators;
  @Nullable List<QuietSpells.Tie> ties;

  QueueEntry(Unit unit, List<String> requests, int priority) {
    precedence = Precedence.inTurn(priority);
    line = new MoveQueue.Line(unit.drain(), unit.halls());
    this.unit = unit;
    this.requests = requests;
    memories = unit.vms().stream().mapToDouble(vm -> (double) vm.memoryBytes()).toArray();
    memoryBytes = Arrays.stream(memories).sum();
    strict = unit.vms().stream().anyMatch(vm -> vm.maxThrottle() < 0.9);
  }

  boolean isPressed() {
    return precedence.isDue();
  }
}
