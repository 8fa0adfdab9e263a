package waves.audit;

import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.TreeMap;
import java.util.TreeSet;
import waves.audit.evidence.Event;
import waves.site.Link;

/**
 * All that one link recorded. Each total's flow is the figure that it is named for.
 *
 * @param free what tenants and chatter leave of its capacity
 * @param freeUnderPeaks the same, if they stayed at each peak for two seconds
 * @param share the part of its capacity that migration may have, if it is free
 * @param spare what the tenants leave of its capacity
 */
record LinkHistory(
    Link link,
    LinkBytes forth,
    LinkBytes back,
    Total room,
    Total free,
    Total freeUnderPeaks,
    Total share,
    Total chatter,
    Total tenants,
    Total spare) {
  private static final double PEAK_HOLD_S = 2;

  /** Takes the link's events in time order. A budget above the site's share raises the room. */
  static LinkHistory of(Link link, double migrationShare, Setting budget, List<Event> events) {
    List<Event> forth = new ArrayList<>();
    List<Event> back = new ArrayList<>();
    NavigableMap<Double, Event.LinkLoad> loads = new TreeMap<>();
    var chatter = new Total();
    var tenants = new Total();
    var spare = new Total();
    for (Event event : events) {
      switch (event) {
        case Event.Arrived arrived -> (arrived.back() ? back : forth).add(event);
        case Event.Flowing flowing -> (flowing.back() ? back : forth).add(event);
        case Event.LinkLoad load -> {
          double taken = Math.min(load.capacityBytesPerS(), load.tenantBytesPerS());
          loads.put(load.atS(), load);
          chatter.add(load.atS(), 0, load.chatterBytesPerS());
          tenants.add(load.atS(), 0, taken);
          spare.add(load.atS(), 0, load.capacityBytesPerS() - taken);
        }
        default -> throw new IllegalArgumentException("not about a link: " + event);
      }
    }
    Total room = room(link, migrationShare, budget, loads, 0);
    Total free = room(link, 1, budget, loads, 0);
    Total underPeaks = room(link, 1, budget, loads, PEAK_HOLD_S);
    NavigableMap<Double, Event.LinkLoad> idle = new TreeMap<>(loads);
    idle.replaceAll(
        (atS, load) -> new Event.LinkLoad(atS, load.link(), load.capacityBytesPerS(), 0, 0));
    Total share = room(link, migrationShare, budget, idle, 0);
    return new LinkHistory(
        link,
        LinkBytes.of(forth),
        LinkBytes.of(back),
        room,
        free,
        underPeaks,
        share,
        chatter,
        tenants,
        spare);
  }

  private static Total room(
      Link link,
      double siteShare,
      Setting budget,
      NavigableMap<Double, Event.LinkLoad> loads,
      double holdS) {
    NavigableSet<Double> changesS = new TreeSet<>(loads.keySet());
    loads.keySet().forEach(atS -> changesS.add(atS + holdS));
    for (Setting.Change change : budget.changes()) {
      changesS.addAll(List.of(change.sentS(), Math.nextUp(change.answeredS())));
    }
    var room = new Total();
    for (double atS : changesS) {
      var inForce = loads.floorEntry(atS);
      if (inForce != null && Double.isFinite(atS)) {
        double peak = 0;
        for (Event.LinkLoad load : loads.headMap(atS, true).descendingMap().values()) {
          peak = Math.max(peak, load.tenantBytesPerS() + load.chatterBytesPerS());
          if (load.atS() + holdS <= atS) {
            break;
          }
        }
        double share = Math.max(siteShare, Math.min(1, budget.most(atS, atS) / link.bytesPerS()));
        double capacity = inForce.getValue().capacityBytesPerS();
        room.add(atS, 0, Math.clamp(capacity - peak, 0, share * capacity));
      }
    }
    return room;
  }

  boolean recorded() {
    return !room.changesS().isEmpty();
  }

  /**
   * Migration beyond the room. It is counted in spans of steady room, a second at most, so that a
   * burst within the room's rate is not crowding, and a lull does not pay for a peak.
   */
  double crowdedBytes(double fromS, double toS) {
    double bytes = 0;
    for (double atS = fromS; atS < toS; ) {
      double untilS = Math.min(atS + 1, room.nextChangeS(atS));
      double roomBytes = room.upTo(untilS) - room.upTo(atS);
      bytes +=
          Math.max(0, forth.bytes(atS, untilS) - roomBytes)
              + Math.max(0, back.bytes(atS, untilS) - roomBytes);
      atS = untilS;
    }
    return bytes;
  }
}
