package waves.control.leader.seeds;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import waves.planner.cost.Backlog;
import waves.planner.work.DiskMove;
import waves.planner.work.Obstacle;

/**
 * What only the leader knows of one VM's seed, and every plan needs.
 *
 * @param failure why it keeps failing, if it does
 * @param byItsHost another destination might do better
 */
public record SeedFinding(
    String vm,
    boolean seeded,
    double leftBytes,
    double packed,
    @Nullable Obstacle failure,
    boolean byItsHost) {

  /** The work with the seeds as far as they have come. */
  public static Backlog appliedTo(Backlog backlog, List<SeedFinding> findings) {
    Map<String, DiskMove> disks = new LinkedHashMap<>(backlog.disks());
    for (SeedFinding seed : findings) {
      disks.computeIfPresent(
          seed.vm,
          (_, move) ->
              move.host().isEmpty()
                  ? move
                  : move.seedingOn(move.host(), seed.seeded, seed.leftBytes, seed.packed));
    }
    return backlog.withDisks(disks);
  }
}
