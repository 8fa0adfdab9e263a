package waves.planner.dispatch;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import waves.planner.Estate;
import waves.planner.LinkReading;
import waves.planner.LinkState;
import waves.planner.Outlook.LinkOutlook;
import waves.site.Link;
import waves.site.Shell;
import waves.site.Site;

/** Each link's room, from its counters. The less that is known, the less room there is. */
final class Rooms {
  /** Counters are stale this long after the next reading was due. */
  private static final double STALE_S = 2;

  /** What is left of the last known room, or of the budget, without counters. */
  private static final double BLIND_SHARE = 0.5;

  private static final class Line {
    final Remainder remainder = new Remainder();
    double budgetBytesPerS;
    double capacityBytesPerS;
    double otherBytesPerS;
    double countedAtS = Double.NEGATIVE_INFINITY;
    double spanS;
    double grownAtS = Double.POSITIVE_INFINITY;
  }

  private final Estate estate;
  private Map<String, Line> lines = new LinkedHashMap<>();
  private double share;
  private long revision = -1;
  private double firstAskedS = Double.POSITIVE_INFINITY;

  Rooms(Estate estate) {
    this.estate = estate;
  }

  private Map<String, Line> lines() {
    if (revision != estate.revision()) {
      revision = estate.revision();
      Site site = estate.inventory();
      share = site.limits().migrationShare();
      Map<String, Line> next = new LinkedHashMap<>();
      for (Link link : site.crossings()) {
        Line line = lines.getOrDefault(link.name(), new Line());
        line.budgetBytesPerS = estate.controls().budgetBytesPerS(site, link);
        if (!isCounted(line)) {
          line.capacityBytesPerS = link.bytesPerS();
        }
        next.put(link.name(), line);
      }
      lines = next;
    }
    return lines;
  }

  void counted(LinkReading reading, double nowS) {
    Line line = lines().get(reading.link());
    if (line == null
        || nowS - reading.ageS() < line.countedAtS
        || !Double.isFinite(reading.capacityBytesPerS() + reading.totalBytesPerS())) {
      return;
    }
    Double own = reading.migrationBytesPerS();
    line.otherBytesPerS =
        own != null
            ? Math.max(0, reading.totalBytesPerS() - own)
            : line.remainder.counted(
                reading,
                estate.carriedBytes(reading.link()),
                room(line, line.otherBytesPerS),
                nowS);
    double endS = nowS - reading.ageS();
    // A span in which the link came back misses some of the tenants that came back with it.
    boolean grown = isCounted(line) && reading.capacityBytesPerS() > line.capacityBytesPerS;
    line.grownAtS = grown ? Math.min(line.grownAtS, endS) : Double.POSITIVE_INFINITY;
    if (!grown || endS - reading.spanS() >= line.grownAtS) {
      line.capacityBytesPerS = reading.capacityBytesPerS();
    }
    line.countedAtS = endS;
    line.spanS = reading.spanS();
  }

  double roomBytesPerS(String link, double nowS) {
    firstAskedS = Math.min(firstAskedS, nowS);
    Line line = lines().get(link);
    if (line == null || (!isCounted(line) && nowS < firstAskedS + STALE_S)) {
      return 0;
    }
    return (isStale(line, nowS) ? BLIND_SHARE : 1) * room(line, line.otherBytesPerS);
  }

  private double room(Line line, double otherBytesPerS) {
    double most = Math.min(line.budgetBytesPerS, share * line.capacityBytesPerS);
    return Math.max(0, Math.min(most, line.capacityBytesPerS - otherBytesPerS));
  }

  private static boolean isCounted(Line line) {
    return line.countedAtS > Double.NEGATIVE_INFINITY;
  }

  private static boolean isStale(Line line, double nowS) {
    return nowS - line.countedAtS > line.spanS + STALE_S;
  }

  /** How much more chatter the links can take before it costs migration any room. */
  double slackBytesPerS() {
    double slack = 0;
    for (Line line : lines().values()) {
      slack += Math.max(0, line.capacityBytesPerS - line.otherBytesPerS - room(line, 0));
    }
    return slack;
  }

  /** The links that have been counted, with the given chatter taken out of their other load. */
  Map<String, LinkState> states(double chatterBytesPerS) {
    Map<String, LinkState> states = new LinkedHashMap<>();
    lines()
        .forEach((name, line) -> {
          if (isCounted(line)) {
            double tenants = line.otherBytesPerS - chatter(line, chatterBytesPerS);
            states.put(name, new LinkState(line.capacityBytesPerS, tenants));
          }
        });
    return states;
  }

  List<LinkOutlook> outlooks(double chatterBytesPerS, double nowS) {
    List<LinkOutlook> outlooks = new ArrayList<>();
    lines()
        .forEach((name, line) -> {
          double chatter = chatter(line, chatterBytesPerS);
          outlooks.add(
              new LinkOutlook(
                  name,
                  roomBytesPerS(name, nowS),
                  line.otherBytesPerS - chatter,
                  chatter,
                  nowS - line.countedAtS));
        });
    return outlooks;
  }

  private double chatter(Line line, double totalBytesPerS) {
    double capacity = lines.values().stream().mapToDouble(each -> each.capacityBytesPerS).sum();
    double part = capacity > 0 ? totalBytesPerS * line.capacityBytesPerS / capacity : 0;
    return Math.min(line.otherBytesPerS, part);
  }

  /** What is wrong with the links, each with the way out. */
  List<String> warnings(double chatterBytesPerS, double nowS) {
    List<String> warnings = new ArrayList<>();
    lines()
        .forEach((name, line) -> {
          String trouble = trouble(name, line, chatter(line, chatterBytesPerS), nowS);
          if (trouble != null) {
            warnings.add(trouble);
          }
        });
    return warnings;
  }

  private @Nullable String trouble(String name, Line line, double chatter, double nowS) {
    if (isStale(line, nowS)) {
      return nowS < firstAskedS + STALE_S
          ? null
          : ("%s has no fresh counters, so it gets half its %s: check the schedulers' --counters"
                  + " or --prometheus")
              .formatted(name, isCounted(line) ? "last known room" : "budget");
    } else if (line.capacityBytesPerS <= 0) {
      return name + " is down; it is used again as soon as it is up";
    } else if (line.budgetBytesPerS <= 0) {
      return "%s has no budget: waves budget %s GBPS".formatted(name, Shell.word(name));
    } else if (room(line, line.otherBytesPerS) > 0.1 * room(line, 0)) {
      return null;
    } else if (room(line, line.otherBytesPerS - chatter) > 0.2 * room(line, 0)) {
      return ("chatter between VMs that have crossed and VMs that have not leaves next to no room"
              + " on %s: quieten those VMs, or add a link")
          .formatted(name);
    }
    return ("tenants, or chatter that the inventory does not list, leave next to no room on %s:"
            + " take some of that traffic off it, or add a link")
        .formatted(name);
  }
}
