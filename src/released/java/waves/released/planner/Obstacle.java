package waves.released.planner;

import org.jspecify.annotations.Nullable;

/**
 * Why a VM cannot move as things stand.
 *
 * @param reason a clause, which ends with the way out
 * @param fix the command that takes that way, if one does
 */
public record Obstacle(String reason, @Nullable String fix) {}
