package waves.planner;

/**
 * What a VM's disks keep it waiting for.
 *
 * @param blocked it will not end until something is mended
 * @param leastS it is not worth asking again sooner
 */
public record SeedWait(Obstacle obstacle, boolean blocked, double leastS) {}
