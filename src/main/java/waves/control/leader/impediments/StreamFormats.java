package waves.control.leader.impediments;

import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import waves.control.leader.leases.Session;
import waves.control.proto.Listing;

/** Keeps a move from two agents that could not read each other's stream, as in mid-upgrade. */
public final class StreamFormats {
  private StreamFormats() {}

  /** Why they cannot share a stream. Null if they can, or if either has yet to list its guests. */
  public static @Nullable String mismatch(@Nullable Session one, @Nullable Session other) {
    if (one == null
        || other == null
        || !(one.listing instanceof Listing first)
        || !(other.listing instanceof Listing second)
        || first.getStreamFormat() == second.getStreamFormat()) {
      return null;
    }
    boolean older = first.getStreamFormat() < second.getStreamFormat();
    return "the agent of %s is too old to share a stream with that of %s: upgrade it"
        .formatted(older ? one.host : other.host, older ? other.host : one.host);
  }

  public static boolean areMixed(Stream<@Nullable Session> agents) {
    return agents
            .flatMap(agent -> Stream.ofNullable(agent == null ? null : agent.listing))
            .map(Listing::getStreamFormat)
            .distinct()
            .count()
        > 1;
  }
}
