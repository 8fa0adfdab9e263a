package waves.released.planner;

/**
 * When and how urgently the VMs of one drain move.
 *
 * @param priority a higher one goes first, and takes room from the moves of a lower. It ranks the
 *     operator's priority and then the deadline, and is 0 for the evacuation
 * @param startEpochMs when its moves may begin, or 0 for at once
 * @param deadlineEpochMs 0 where it has none
 */
public record DrainTerms(int priority, long startEpochMs, long deadlineEpochMs) {}
