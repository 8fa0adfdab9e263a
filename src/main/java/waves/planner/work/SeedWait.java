package waves.planner.work;

/**
 * What a VM's disks keep it waiting for.
 *
 * @param blocked it will not end until something is mended
 * @param leastS it is not worth asking again sooner
 * @param leftBytes what has yet to be copied
 * @param advancedAtS when that copy began or last carried anything, or long ago
 */
public record SeedWait(
    Obstacle obstacle, boolean blocked, double leastS, double leftBytes, double advancedAtS) {}
