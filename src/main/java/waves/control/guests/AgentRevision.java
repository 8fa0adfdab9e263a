package waves.control.guests;

import waves.control.proto.Listing;

/**
 * Tells which safeguards a host's agent has. In mid-upgrade an older agent runs under a newer
 * leader, which must not ask of it what it would do unsafely, nor take its silence for a "no".
 */
public final class AgentRevision {
  /**
   * From this revision on, an agent copies only the kinds of disk and memory that are proved to
   * arrive whole, and says so when it cannot tell who uses an image.
   */
  private static final int PROVES_SAFETY = 1;

  /** What this release's agents list. */
  public static final int CURRENT = PROVES_SAFETY;

  private AgentRevision() {}

  public static boolean provesSafety(Listing listing) {
    return listing.getAgentRevision() >= PROVES_SAFETY;
  }
}
