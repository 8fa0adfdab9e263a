package waves.planner;

/**
 * Something that moves share, and that has a capacity: the links, a rack's uplink, a host's port or
 * cores.
 *
 * @param index its place among its {@link Resources}, by which a {@link Load} counts it
 * @param perS its capacity, in its own unit
 */
public record Resource(int index, Kind kind, String name, double perS) {
  /** All the links between the halls, as one. Their room changes: see {@link Allocator#limit}. */
  public static final Resource LINKS = new Resource(0, Kind.LINKS, "", Double.POSITIVE_INFINITY);

  /** The part of their room that moves against the evacuation's direction may have. */
  public static final Resource WAY_BACK = new Resource(1, Kind.LINKS, "", Double.POSITIVE_INFINITY);

  /** What sort of thing it is. */
  public enum Kind {
    LINKS,
    RACK,
    HOST,
    /** A host's cores for migration, in nanoseconds of their time. */
    CORES
  }

  String words() {
    return switch (kind) {
      case LINKS -> "the links";
      case RACK -> "rack " + name;
      case HOST -> "host " + name;
      case CORES -> "the cores of " + name;
    };
  }

  /** Whether it is a host's port or cores. */
  public boolean isOfHost() {
    return kind == Kind.HOST || kind == Kind.CORES;
  }
}
