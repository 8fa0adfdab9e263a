package waves.planner.links;

import com.google.common.collect.Sets;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import waves.site.HallPair;

/**
 * The rate in use between each pair of halls, and what that leaves to each. Rates are not tied to
 * paths here, since the leader shifts them to whichever paths make way for the next move.
 */
public final class LinkShares {
  /** One pair's figures. What it is offered is NaN until it is needed. */
  private static final class Share {
    final HallPair halls;

    /** Those that share a link with it, or with one of these: each can push the next aside. */
    final Set<Share> rivals = new LinkedHashSet<>();

    double usedBytesPerS;
    double offeredBytesPerS = Double.NaN;

    Share(HallPair halls) {
      this.halls = halls;
    }
  }

  private final Map<HallPair, Share> shares = new LinkedHashMap<>();
  private LinkRates usable;

  public LinkShares(LinkRates usable) {
    this.usable = usable;
  }

  /** Sets what the links have in all. */
  public void offer(LinkRates now) {
    if (now.isSameAs(usable)) {
      return;
    }
    Map<HallPair, Double> before = used();
    usable = now;
    shares.clear();
    before.forEach(this::add);
  }

  public LinkRates usable() {
    return usable;
  }

  public double free(HallPair halls) {
    return Math.max(0, balance(halls));
  }

  /** What the pair has left, or below zero, how much too much it has been promised. */
  public double balance(HallPair halls) {
    Share share = share(halls);
    if (Double.isNaN(share.offeredBytesPerS)) {
      Map<HallPair, Double> others = used(share.rivals);
      share.offeredBytesPerS =
          others.isEmpty() ? usable.between(halls) : usable.beside(halls, others);
    }
    return share.offeredBytesPerS - share.usedBytesPerS;
  }

  /** For the pairs that have any. */
  public Map<HallPair, Double> used() {
    return used(shares.values());
  }

  private static Map<HallPair, Double> used(Collection<Share> some) {
    Map<HallPair, Double> used = new LinkedHashMap<>();
    for (Share share : some) {
      if (share.usedBytesPerS >= 1) {
        used.put(share.halls, share.usedBytesPerS);
      }
    }
    return used;
  }

  /** Counts a rate, which is negative for one that is given back. */
  public void add(HallPair halls, double bytesPerS) {
    if (bytesPerS != 0 && !halls.isLocal()) {
      Share share = share(halls);
      share.usedBytesPerS += bytesPerS;
      share.rivals.forEach(rival -> rival.offeredBytesPerS = Double.NaN);
    }
  }

  public void clear() {
    shares.values().forEach(share -> add(share.halls, -share.usedBytesPerS));
  }

  /** One that begins with the same rates in use. */
  public LinkShares copy() {
    var copy = new LinkShares(usable);
    used().forEach(copy::add);
    return copy;
  }

  private Share share(HallPair halls) {
    Share share = shares.get(halls);
    if (share == null) {
      share = new Share(halls);
      Set<Share> joined = new LinkedHashSet<>(List.of(share));
      for (Share other : shares.values()) {
        if (usable.topology().compete(halls, other.halls)) {
          joined.add(other);
          joined.addAll(other.rivals);
        }
      }
      joined.forEach(each -> each.rivals.addAll(Sets.difference(joined, Set.of(each))));
      shares.put(halls, share);
    }
    return share;
  }
}
