package waves.control.leader.seeds;

import static java.util.Objects.requireNonNull;

import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import waves.control.Timing;
import waves.control.leader.grants.ReadLeases;
import waves.control.leader.leases.LeaderAttempt;
import waves.control.ledger.Fleet;
import waves.control.ledger.Ledger;
import waves.control.ledger.rows.VmState;
import waves.control.proto.Progress;
import waves.control.proto.Transfer;
import waves.planner.work.Storage;
import waves.site.Host;

/**
 * Shares each storage's limit between the moves that carry their guests' late writes. A move always
 * gets what it needs to end with its memory, even past the limit. It would otherwise hold its lease
 * idle, and send its memory again and again until it was given up. See
 * journal/bugs/late-writes-pass-a-stores-limit.md.
 */
final class MoveReads {
  /** A move that reads this many times what its guest writes catches up in a few rounds. */
  static final double CATCH_UP = 1.25;

  /** Once its memory has been sent, a move's disks may take about this much longer. */
  private static final double LEAST_LEFT_S = 1;

  private record Demand(int moves, double neededBytesPerS) {
    Demand plus(Demand other) {
      return new Demand(moves + other.moves, neededBytesPerS + other.neededBytesPerS);
    }
  }

  private MoveReads() {}

  /** Sets how fast each move may read its disks until its guest is stopped. */
  static void share(Collection<LeaderAttempt> moves, Ledger ledger, ReadLeases reads) {
    Map<LeaderAttempt, List<Storage>> paced = new HashMap<>();
    Map<Storage, Demand> demands = new HashMap<>();
    for (LeaderAttempt move : moves) {
      if (move.attempt.hasDisks() && !move.attempt.getShutOff()) {
        List<Storage> limited =
            SeedRates.limitedStorage(
                move.attempt.getDisks(), move.source(), move.destination(), ledger.diskRules());
        paced.put(move, limited);
        var demand = new Demand(1, neededBytesPerS(move));
        limited.forEach(storage -> demands.merge(storage, demand, Demand::plus));
      }
    }
    paced.forEach((move, limited) ->
        move.diskBytesPerS =
            limited.stream()
                .mapToDouble(each -> spareBytesPerS(each, requireNonNull(demands.get(each)), reads))
                .map(spare -> Math.ceil(neededBytesPerS(move) + spare))
                .min()
                .orElse(0));
  }

  /**
   * How much of its disks a seed's move could read within the storage's limits, during the first
   * pass over its memory.
   *
   * <p>It is infinite where the move should not wait for the seed to come so close: the limits
   * leave the move its whole rate, or are below what the guest writes. So it is for a VM that is
   * not due, for one with a window, and for a group's members, which fall behind while they wait
   * for each other.
   */
  static double readWithinLimitsBytes(LeaderSeed seed, Ledger ledger) {
    Fleet fleet = ledger.fleet();
    Transfer transfer = seed.transfer;
    if (!(fleet.find(transfer.getVm()) instanceof VmState vm
        && vm.goal() != null
        && vm.group().isEmpty()
        && vm.vm().rules().notAfter() == null
        && fleet.findHost(transfer.getDestination()) instanceof Host to)) {
      return Double.POSITIVE_INFINITY;
    }
    double limitBytesPerS =
        SeedRates.limitedStorage(transfer, vm.host(), to, ledger.diskRules()).stream()
            .mapToDouble(Storage::bytesPerS)
            .reduce(Double.POSITIVE_INFINITY, Math::min);
    double share =
        (limitBytesPerS - CATCH_UP * seed.progress().getDirtyBytesPerS())
            / fleet.site().limits().streamBytesPerS();
    return share > 0 && share < 1
        ? share * (double) vm.vm().memoryBytes()
        : Double.POSITIVE_INFINITY;
  }

  /** What a move is likely to read of its share. Seeds get the rest. */
  static double usedBytesPerS(LeaderAttempt move) {
    return Math.min(move.diskBytesPerS, toEndWithin(Timing.REPORT_S, move.reports.progress()));
  }

  private static double neededBytesPerS(LeaderAttempt move) {
    Progress progress = move.reports.progress();
    double memoryBytes = move.remainingBytes() - progress.getDiskRemainingBytes();
    double leftS = memoryBytes / Math.max(1, move.memoryBytesPerS());
    return Math.max(
        SeedRates.LEAST_READ_BYTES_PER_S, toEndWithin(Math.max(LEAST_LEFT_S, leftS), progress));
  }

  private static double toEndWithin(double spanS, Progress progress) {
    return CATCH_UP * progress.getDiskDirtyBytesPerS() + progress.getDiskRemainingBytes() / spanS;
  }

  private static double spareBytesPerS(Storage storage, Demand demand, ReadLeases reads) {
    double spareBytesPerS =
        storage.bytesPerS() - reads.heldBytesPerS(storage) - demand.neededBytesPerS;
    return Math.max(0, spareBytesPerS) / demand.moves;
  }
}
