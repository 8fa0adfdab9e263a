package waves.control.host;

import java.util.List;
import waves.control.proto.Lane;

/** Reads the lanes of a grant, which on an overbooked link have a boost above their rates. */
public final class Boosted {
  private Boosted() {}

  /** The rate that a lane has for as long as the leader keeps renewing it. */
  public static double topBytesPerS(Lane lane) {
    return lane.hasBoostUntilS()
        ? Math.max(lane.getBytesPerS(), lane.getBoostBytesPerS())
        : lane.getBytesPerS();
  }

  /** Whether they differ in nothing but the ends of their boosts. */
  static boolean areAlike(List<Lane> lanes, List<Lane> others) {
    return lanes.equals(others) || withoutEnds(lanes).equals(withoutEnds(others));
  }

  private static List<Lane> withoutEnds(List<Lane> lanes) {
    return lanes.stream().map(lane -> lane.toBuilder().clearBoostUntilS().build()).toList();
  }
}
