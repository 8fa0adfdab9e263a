package waves.lab.link;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Optional;
import waves.audit.evidence.Event;

/** One direction of a link: shapes it to its capacity, and notes when bytes arrived. */
final class LinkDirection {
  /** The burst that an idle link lets through, as a time at its capacity. */
  private static final double BURST_S = 0.01;

  /** ArrivalLoad are noted together while they span no more than this. */
  private static final int GRAIN_US = 400;

  private final String link;
  private final boolean back;
  private final double bytesPerRealByte;
  private final IntArrayList earliestUs = new IntArrayList();
  private final IntArrayList latestUs = new IntArrayList();
  private final LongArrayList bytes = new LongArrayList();
  private double batchS;
  private double capacityBytesPerS;
  private double tokenBytes;
  private double filledS;
  private double carriedBytes;

  /** One real byte stands for so many on the link, packet headers included. */
  LinkDirection(String link, boolean back, double bytesPerRealByte) {
    this.link = link;
    this.back = back;
    this.bytesPerRealByte = bytesPerRealByte;
  }

  void capacity(double bytesPerS) {
    capacityBytesPerS = bytesPerS;
  }

  double carriedBytes() {
    return carriedBytes;
  }

  /** Takes what the capacity allows of real bytes that came between the two times. */
  int pass(int realBytes, double sinceS, double nowS) {
    // While the relay was kept from running, the link was not: it had that time to carry these.
    double mostBytes = capacityBytesPerS * (BURST_S + nowS - sinceS);
    tokenBytes += capacityBytesPerS * (nowS - filledS);
    tokenBytes = Math.min(tokenBytes, Math.max(mostBytes, bytesPerRealByte));
    filledS = nowS;
    int taken = (int) Math.min(realBytes, tokenBytes / bytesPerRealByte);
    if (taken > 0) {
      double arrived = taken * bytesPerRealByte;
      tokenBytes -= arrived;
      carriedBytes += arrived;
      note(Math.round(arrived), sinceS, nowS);
    }
    return taken;
  }

  /** The arrivals since the last call. */
  Optional<Event.Arrived> drain() {
    if (bytes.isEmpty()) {
      return Optional.empty();
    }
    var batch =
        new Event.Arrived(
            batchS,
            link,
            back,
            earliestUs.toIntArray(),
            latestUs.toIntArray(),
            bytes.toLongArray());
    earliestUs.clear();
    latestUs.clear();
    bytes.clear();
    return Optional.of(batch);
  }

  private void note(long arrived, double sinceS, double nowS) {
    if (bytes.isEmpty()) {
      batchS = sinceS;
    }
    int fromUs = (int) Math.floor((sinceS - batchS) * 1e6);
    int toUs = (int) Math.ceil((nowS - batchS) * 1e6);
    int last = bytes.size() - 1;
    boolean together =
        last >= 0
            && (toUs - earliestUs.getInt(last) <= GRAIN_US
                || (fromUs == earliestUs.getInt(last) && toUs - latestUs.getInt(last) <= GRAIN_US));
    if (together) {
      latestUs.set(last, toUs);
      bytes.set(last, bytes.getLong(last) + arrived);
    } else {
      earliestUs.add(fromUs);
      latestUs.add(toUs);
      bytes.add(arrived);
    }
  }
}
