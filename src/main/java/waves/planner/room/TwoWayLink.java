package waves.planner.room;

import org.jspecify.annotations.Nullable;
import waves.planner.links.LinkState;
import waves.site.Hop;

/** Both directions of one link, each with its own counters and its own room. */
record TwoWayLink(Hop outward, LinkRoom out, LinkRoom in) {
  /**
   * What is known of one direction.
   *
   * @param counters those that it goes by
   * @param borrowed they are the other direction's, so its room is halved like any that nothing
   *     measures
   */
  record Way(LinkRoom counters, boolean borrowed) {
    double roomBytesPerS(double nowS) {
      return counters.roomBytesPerS(borrowed, nowS);
    }

    double trialBytesPerS() {
      return borrowed ? Double.POSITIVE_INFINITY : counters.trialBytesPerS();
    }

    LinkState state(double chatterBytesPerS, double nowS) {
      return counters.state(chatterBytesPerS, borrowed, nowS);
    }

    @Nullable String trouble(double chatterBytesPerS, double nowS) {
      String trouble = counters.trouble(chatterBytesPerS, nowS);
      return trouble != null || !borrowed || counters.load() == null
          ? trouble
          : ("%s has no counters for the way into the hall, so moves that way get half its room:"
                  + " export waves_link_in_octets_total, or give --prometheus-in-octets")
              .formatted(counters.name());
    }
  }

  Way way(Hop hop) {
    boolean inward = !hop.equals(outward);
    return inward && in.wasCounted() ? new Way(in, false) : new Way(out, inward);
  }
}
