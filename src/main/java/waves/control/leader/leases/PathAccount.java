package waves.control.leader.leases;

import java.util.List;
import java.util.function.ToLongFunction;
import waves.control.RoundTrip;
import waves.planner.links.LinkRates;
import waves.site.HallPair;
import waves.site.LinkPath;

/** One path in one direction. What a lane holds on it is charged to each of its links. */
public final class PathAccount {
  public final String name;
  public final HallPair halls;
  public final int mtu;

  /** None within a hall. */
  public final List<LinkAccount> links;

  /** Both directions share it. */
  final RoundTrip roundTrip;

  /** Its part of its links' usable rates, which {@link PathShares} sets. */
  long shareBytesPerS;

  /** The sum of its lanes' targets, while they are being routed. */
  long routedBytesPerS;

  /** The part of that sum which final copies have. */
  long fixedBytesPerS;

  PathAccount(LinkPath path, List<LinkAccount> links, RoundTrip roundTrip) {
    name = path.name();
    halls = path.halls();
    mtu = path.mtu();
    this.links = links;
    this.roundTrip = roundTrip;
  }

  /** The least that any of its links has of something. */
  public long least(ToLongFunction<LinkAccount> amount) {
    long least = (long) LinkRates.UNLIMITED;
    for (LinkAccount link : links) {
      least = Math.min(least, amount.applyAsLong(link));
    }
    return least;
  }

  /** For the agent to check; 0 within a hall, where there is none. */
  long budgetBytesPerS() {
    return links.isEmpty() ? 0 : least(link -> link.budgetBytesPerS);
  }

  public long usableBytesPerS() {
    return least(link -> link.usableBytesPerS);
  }

  /** By how many times its lanes' targets pass their granted rates. */
  int stretch() {
    return links.isEmpty() ? 1 : links.getFirst().stretch;
  }

  long unroutedBytesPerS() {
    return shareBytesPerS - routedBytesPerS;
  }

  /** Adds to the lanes' targets. */
  void route(long bytesPerS) {
    routedBytesPerS += bytesPerS;
    for (LinkAccount link : links) {
      link.routedBytesPerS += bytesPerS;
    }
  }
}
