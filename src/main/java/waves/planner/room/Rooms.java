package waves.planner.room;

import com.google.common.collect.Collections2;
import com.google.common.collect.Maps;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import waves.planner.ClusterView;
import waves.planner.LinkReading;
import waves.planner.LinkState;
import waves.planner.Outlook.LinkOutlook;
import waves.planner.room.TwoWayLink.Way;
import waves.site.Link;
import waves.site.Shell;
import waves.site.Site;

/**
 * The room on each link between the halls: in the evacuation's direction, unless the way back is
 * named. A {@code return} swaps the two. A new leader starts from the last counters in the log.
 */
public final class Rooms {
  private final ClusterView cluster;
  private Map<String, TwoWayLink> links = new LinkedHashMap<>();
  private long revision = -1;
  private double askedAtS = Double.NEGATIVE_INFINITY;

  public Rooms(ClusterView cluster) {
    this.cluster = cluster;
  }

  /** By name, as the inventory has them now. */
  private Map<String, TwoWayLink> links() {
    if (revision != cluster.revision()) {
      revision = cluster.revision();
      Site site = cluster.inventory();
      Map<String, TwoWayLink> next = new LinkedHashMap<>();
      for (Link link : site.crossings()) {
        TwoWayLink both = links.get(link.name());
        both = both != null ? both : new TwoWayLink(open(link, false), open(link, true));
        double budget = cluster.controls().budgetBytesPerS(site, link);
        both.out().configure(link, site.limits().migrationShare(), budget);
        both.in().configure(link, site.limits().migrationShare(), budget);
        next.put(link.name(), both);
      }
      links = next;
    }
    return links;
  }

  private LinkRoom open(Link link, boolean inward) {
    var others = new OtherTraffic((fromS, toS) -> cluster.outageS(link.name(), fromS, toS));
    return new LinkRoom(link, inward, cluster.loggedState(link.name(), inward), others);
  }

  /** Each link in the evacuation's direction. */
  private Map<String, Way> ways() {
    return Maps.transformValues(links(), link -> link.way(cluster.isReturning()));
  }

  private Collection<LinkRoom> counters() {
    return Collections2.transform(ways().values(), Way::counters);
  }

  public void counted(LinkReading reading, double nowS) {
    TwoWayLink both = links().get(reading.link());
    if (both != null && Double.isFinite(reading.capacityBytesPerS() + reading.totalBytesPerS())) {
      LinkRoom link = reading.inward() ? both.in() : both.out();
      link.counted(reading, nowS);
      link.follow(cluster.carriedBytes(reading.link(), reading.inward()), nowS);
    }
  }

  public double roomBytesPerS(String name, double nowS) {
    askedAtS = nowS;
    TwoWayLink link = links().get(name);
    if (link == null) {
      return 0;
    }
    link.out().follow(cluster.carriedBytes(name, false), nowS);
    link.in().follow(cluster.carriedBytes(name, true), nowS);
    return link.way(cluster.isReturning()).roomBytesPerS(nowS);
  }

  /** What may be leased of the room until counters that stand still are seen to count. */
  public double trialBytesPerS(String name) {
    Way way = ways().get(name);
    return way == null ? 0 : way.trialBytesPerS();
  }

  /**
   * The share of a link's room that moves back may have, as the last round saw it. Both directions
   * draw on one budget, so it is at most 1.
   */
  public double backShare(String name) {
    TwoWayLink link = links().get(name);
    double room = link == null ? 0 : link.way(cluster.isReturning()).roomBytesPerS(askedAtS);
    if (link == null || room <= 0) {
      return 1;
    }
    Way back = link.way(!cluster.isReturning());
    return Math.min(1, Math.min(back.roomBytesPerS(askedAtS), back.trialBytesPerS()) / room);
  }

  /** The same for all the links together. */
  public double backShare() {
    double all = 0;
    double back = 0;
    for (var link : ways().entrySet()) {
      double room = link.getValue().roomBytesPerS(askedAtS);
      all += room;
      back += room * backShare(link.getKey());
    }
    return all > 0 ? back / all : 1;
  }

  /** What is wrong with the way back, each with the remedy. */
  public List<String> backWarnings(double chatterBytesPerS, double nowS) {
    List<String> warnings = new ArrayList<>();
    links()
        .forEach((name, link) -> {
          Way back = link.way(!cluster.isReturning());
          if (backShare(name) < 1
              && back.trouble(chatterOn(back.counters(), chatterBytesPerS), nowS)
                  instanceof String trouble) {
            warnings.add("for moves back, " + trouble);
          }
        });
    return warnings;
  }

  /** How much more chatter the links can take before it costs migration any room. */
  public double slackBytesPerS() {
    double slack = 0;
    for (LinkRoom link : counters()) {
      slack += link.slackBytesPerS();
    }
    return slack;
  }

  /** The links as the last round saw them, with the given chatter taken out of their other load. */
  public Map<String, LinkState> states(double chatterBytesPerS) {
    Map<String, LinkState> states = new LinkedHashMap<>();
    ways()
        .forEach((name, link) ->
            states.put(name, link.state(chatterOn(link.counters(), chatterBytesPerS), askedAtS)));
    return states;
  }

  public List<LinkOutlook> outlooks(double chatterBytesPerS, double nowS) {
    List<LinkOutlook> outlooks = new ArrayList<>();
    links()
        .forEach((name, both) -> {
          Way way = both.way(cluster.isReturning());
          Way back = both.way(!cluster.isReturning());
          LinkRoom link = way.counters();
          double chatter = chatterOn(link, chatterBytesPerS);
          outlooks.add(
              new LinkOutlook(
                  name,
                  way.roomBytesPerS(nowS),
                  link.seenBytesPerS() - chatter,
                  chatter,
                  link.countersAgeS(nowS),
                  way.state(chatter, nowS),
                  back.state(chatterOn(back.counters(), chatterBytesPerS), nowS),
                  both.out().lastCounted(),
                  both.in().lastCounted()));
        });
    return outlooks;
  }

  /** What is wrong with the links, each with the way out. */
  public List<String> warnings(double chatterBytesPerS, double nowS) {
    List<String> warnings = new ArrayList<>();
    for (Way link : ways().values()) {
      String trouble = link.trouble(chatterOn(link.counters(), chatterBytesPerS), nowS);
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
    for (LinkRoom link : counters()) {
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
    for (LinkRoom link : counters()) {
      double assumed = link.load() == null && capacity > 0 ? chatterBytesPerS / capacity : 0;
      double others = Math.max(link.otherBytesPerS(), assumed * link.capacityBytesPerS());
      free += Math.max(0, link.capacityBytesPerS() - others);
    }
    return free;
  }

  double capacityBytesPerS() {
    return counters().stream().mapToDouble(LinkRoom::capacityBytesPerS).sum();
  }

  /** Chatter spreads over the links by their capacity. */
  private double chatterOn(LinkRoom link, double totalBytesPerS) {
    double capacity = capacityBytesPerS();
    double part = capacity > 0 ? totalBytesPerS * link.capacityBytesPerS() / capacity : 0;
    return Math.min(link.seenBytesPerS(), part);
  }
}
