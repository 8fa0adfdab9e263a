package waves.planner.dispatch;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import waves.planner.cost.Load;
import waves.planner.cost.ResourceCosts;
import waves.planner.cost.SharedResource;

/**
 * Chooses the guests that cross uncompressed because their source's cores cannot compress all of
 * its guests before the links are done. Each host spends its cores on the guests that spare the
 * links the most bytes for each second of a core.
 *
 * <p>An uncompressed guest gives the links and ports more to carry, which in turn gives all cores
 * more time. So the choice is made for the shortest time in which all of them are enough.
 */
final class RawShares {
  /** Cores are counted on for this share of the time, since they idle between two moves. */
  private static final double BUSY_SHARE = 0.95;

  private static final int BISECTIONS = 12;

  /**
   * What is left of one move, in bytes on the wire.
   *
   * @param bytes if it has these needs met
   * @param rawBytes if it crosses uncompressed, which is quicker and so leaves less to send again
   */
  record Work(String vm, ResourceCosts needs, double bytes, double rawBytes) {
    /** How long it takes all the cores of its source. */
    private double coresS() {
      return bytes / needs.sourceCoresPerS();
    }

    /**
     * The share that it can compress and still end in this time, since its one stream does both.
     */
    private double mostPacked(double timeS) {
      double packedS = bytes / needs.topPerS();
      double rawS = rawBytes / needs.raw().topPerS();
      return packedS <= rawS ? 1 : (timeS - rawS) / (packedS - rawS);
    }

    private double savedBytes() {
      return rawBytes - bytes;
    }
  }

  private final Map<SharedResource, List<Work>> bySource = new LinkedHashMap<>();

  /** What the ports and the links would carry if cores were plentiful. */
  private final Load least = new Load();

  private double leastBytes;
  private double leastPortS;

  void add(Work work) {
    ResourceCosts needs = work.needs;
    leastBytes += work.bytes;
    least.add(needs.raw(), work.bytes);
    leastPortS = Math.max(leastPortS, least.longestS(needs.raw()));
    if (needs.isCompressed() && !needs.refers() && work.bytes > 0) {
      bySource.computeIfAbsent(needs.sourceCores(), _ -> new ArrayList<>()).add(work);
    }
  }

  /** By VM, the share of its memory that should cross uncompressed on links of this rate. */
  Map<String, Double> choose(double linksBytesPerS) {
    double leastS = Math.max(leastPortS, leastBytes / linksBytesPerS);
    bySource.values().removeIf(guests -> coresS(guests) <= BUSY_SHARE * leastS);
    double shortS = leastS;
    double enoughS = leastS;
    for (List<Work> guests : bySource.values()) {
      guests.sort(Comparator.comparingDouble(each -> -each.savedBytes() / each.coresS()));
      enoughS = Math.max(enoughS, coresS(guests) / BUSY_SHARE);
    }
    for (int i = 0; i < BISECTIONS; i++) {
      double middleS = (shortS + enoughS) / 2;
      if (carryingS(sharesWithin(middleS), linksBytesPerS) <= middleS) {
        enoughS = middleS;
      } else {
        shortS = middleS;
      }
    }
    Map<String, Double> byVm = new HashMap<>();
    sharesWithin(enoughS).forEach(share -> byVm.put(share.guest.vm, share.raw));
    return byVm;
  }

  private record Share(Work guest, double raw) {}

  private static double coresS(List<Work> guests) {
    return guests.stream().mapToDouble(Work::coresS).sum();
  }

  /** What the cores cannot compress in this time. */
  private List<Share> sharesWithin(double timeS) {
    List<Share> shares = new ArrayList<>();
    for (List<Work> guests : bySource.values()) {
      double leftS = BUSY_SHARE * timeS;
      for (Work guest : guests) {
        double packed =
            Math.clamp(
                Math.min(leftS / guest.coresS(), guest.mostPacked(BUSY_SHARE * timeS)), 0, 1);
        if (packed < 1) {
          shares.add(new Share(guest, 1 - packed));
        }
        leftS -= packed * guest.coresS();
      }
    }
    return shares;
  }

  /** How long the links, or the busiest port, need if these shares cross uncompressed. */
  private double carryingS(List<Share> shares, double linksBytesPerS) {
    var added = new Load();
    double bytes = leastBytes;
    double longestS = 0;
    for (Share share : shares) {
      ResourceCosts raw = share.guest.needs.raw();
      double more = share.raw * share.guest.savedBytes();
      bytes += more;
      added.add(raw, more);
      for (int i = 0; i < raw.size(); i++) {
        SharedResource port = raw.resource(i);
        longestS = Math.max(longestS, least.seconds(port) + added.seconds(port));
      }
    }
    return Math.max(longestS, bytes / linksBytesPerS);
  }
}
