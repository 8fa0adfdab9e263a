package waves.planner.room;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import waves.planner.ClusterView;
import waves.planner.LinkReading;
import waves.planner.LinkState;
import waves.planner.Outlook.LinkOutlook;
import waves.site.Link;
import waves.site.Shell;
import waves.site.Site;

/** The room on each link between the halls. Only the leader knows it, and failover forgets it. */
public final class Rooms {
  private final ClusterView cluster;
  private Map<String, LinkRoom> links = new LinkedHashMap<>();
  private long revision = -1;
  private double askedAtS = Double.NEGATIVE_INFINITY;

  public Rooms(ClusterView cluster) {
    this.cluster = cluster;
  }

  /** By name, as the inventory has them now. */
  Map<String, LinkRoom> links() {
    if (revision != cluster.revision()) {
      revision = cluster.revision();
      Site site = cluster.inventory();
      Map<String, LinkRoom> next = new LinkedHashMap<>();
      for (Link link : site.crossings()) {
        LinkRoom room = links.get(link.name());
        room = room != null ? room : open(link);
        room.configure(
            link, site.limits().migrationShare(), cluster.controls().budgetBytesPerS(site, link));
        next.put(link.name(), room);
      }
      links = next;
    }
    return links;
  }

  private LinkRoom open(Link link) {
    var others = new OtherTraffic((fromS, toS) -> cluster.outageS(link.name(), fromS, toS));
    return new LinkRoom(link, cluster.loggedState(link.name()), others);
  }

  public void counted(LinkReading reading, double nowS) {
    LinkRoom link = links().get(reading.link());
    if (link != null && Double.isFinite(reading.capacityBytesPerS() + reading.totalBytesPerS())) {
      link.counted(reading, nowS);
      link.follow(cluster.carriedBytes(reading.link()), nowS);
    }
  }

  public double roomBytesPerS(String name, double nowS) {
    askedAtS = nowS;
    LinkRoom link = links().get(name);
    if (link == null) {
      return 0;
    }
    link.follow(cluster.carriedBytes(name), nowS);
    return link.roomBytesPerS(nowS);
  }

  /** What may be leased of the room until counters that stand still are seen to count. */
  public double trialBytesPerS(String name) {
    LinkRoom link = links().get(name);
    return link == null ? 0 : link.trialBytesPerS();
  }

  /** How much more chatter the links can take before it costs migration any room. */
  public double slackBytesPerS() {
    double slack = 0;
    for (LinkRoom link : links().values()) {
      slack += link.slackBytesPerS();
    }
    return slack;
  }

  /** The links as the last round saw them, with the given chatter taken out of their other load. */
  public Map<String, LinkState> states(double chatterBytesPerS) {
    Map<String, LinkState> states = new LinkedHashMap<>();
    links()
        .forEach((name, link) ->
            states.put(name, link.state(chatterOn(link, chatterBytesPerS), askedAtS)));
    return states;
  }

  public List<LinkOutlook> outlooks(double chatterBytesPerS, double nowS) {
    List<LinkOutlook> outlooks = new ArrayList<>();
    links()
        .forEach((name, link) -> {
          double chatter = chatterOn(link, chatterBytesPerS);
          outlooks.add(
              new LinkOutlook(
                  name,
                  link.roomBytesPerS(nowS),
                  link.seenBytesPerS() - chatter,
                  chatter,
                  link.countersAgeS(nowS),
                  link.state(chatter, nowS)));
        });
    return outlooks;
  }

  /** What is wrong with the links, each with the way out. */
  public List<String> warnings(double chatterBytesPerS, double nowS) {
    List<String> warnings = new ArrayList<>();
    for (LinkRoom link : links().values()) {
      String trouble = link.trouble(chatterOn(link, chatterBytesPerS), nowS);
      if (trouble != null) {
        warnings.add(trouble);
      }
    }
    for (String link : links().keySet()) {
      for (String host : cluster.hostsThatClog(link)) {
        warnings.add(
            ("%s keeps much of its room free for what the silent host %s may still have on its way:"
                    + " start its agent again, or if the host is off, run %s")
                .formatted(link, host, Shell.command("waves resolve --host-off", host)));
      }
    }
    return warnings;
  }

  /** The latest load of each link that is up and has been counted. */
  List<ChatterMeter.LinkLoad> loads() {
    List<ChatterMeter.LinkLoad> loads = new ArrayList<>();
    for (LinkRoom link : links().values()) {
      OtherTraffic.Load load = link.load();
      if (load != null && link.capacityBytesPerS() > 0) {
        loads.add(
            new ChatterMeter.LinkLoad(
                link.capacityBytesPerS(), load.fromS(), load.toS(), load.bytesPerS()));
      }
    }
    return loads;
  }

  /**
   * What tenants and chatter leave of the links, whatever the budgets. A link with no counters has
   * at least its part of the given chatter.
   */
  double freeBytesPerS(double chatterBytesPerS) {
    double capacity = capacityBytesPerS();
    double free = 0;
    for (LinkRoom link : links().values()) {
      double assumed = link.load() == null && capacity > 0 ? chatterBytesPerS / capacity : 0;
      double others = Math.max(link.otherBytesPerS(), assumed * link.capacityBytesPerS());
      free += Math.max(0, link.capacityBytesPerS() - others);
    }
    return free;
  }

  double capacityBytesPerS() {
    return links().values().stream().mapToDouble(LinkRoom::capacityBytesPerS).sum();
  }

  /** Chatter spreads over the links by their capacity. */
  private double chatterOn(LinkRoom link, double totalBytesPerS) {
    double capacity = capacityBytesPerS();
    double part = capacity > 0 ? totalBytesPerS * link.capacityBytesPerS() / capacity : 0;
    return Math.min(link.seenBytesPerS(), part);
  }
}
