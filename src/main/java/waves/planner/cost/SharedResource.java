package waves.planner.cost;

/**
 * Something that moves share, and that has a capacity: a rack's uplink, a host's port or cores.
 *
 * @param index its place among its {@link Resources}, by which a {@link Load} counts it
 * @param perS its capacity, in its own unit
 */
public record SharedResource(int index, Kind kind, String name, double perS) {
  /** What sort of thing it is. */
  public enum Kind {
    RACK,
    HOST,
    /** A host's cores for migration, in nanoseconds of their time. */
    CORES,
    /** The reads of a host's local disks. */
    DISKS,
    /** The reads of a shared store. */
    STORE
  }

  String words() {
    return switch (kind) {
      case RACK -> "rack " + name;
      case HOST -> "host " + name;
      case CORES -> "the cores of " + name;
      case DISKS -> "the disks of " + name;
      case STORE -> "store " + name;
    };
  }

  /** Whether it is a host's port or cores. */
  public boolean isOfHost() {
    return kind == Kind.HOST || kind == Kind.CORES || kind == Kind.DISKS;
  }
}
