package waves.planner.room;

import org.jspecify.annotations.Nullable;
import waves.planner.links.LinkReading;
import waves.planner.links.LinkState;
import waves.site.Link;
import waves.site.Shell;

/**
 * A link's room in one direction, from its counters. The less that is known, the less room there
 * is.
 */
final class LinkRoom {
  /** Counters that do not answer are waited for this long. */
  private static final double AWAITED_S = 2;

  /** Migration may always have this share of a link, to find out whether its counters count. */
  private static final double TRIAL_SHARE = 0.02;

  private final OtherTraffic others;
  private final KnownShares shares = new KnownShares();
  private final @Nullable LinkState inherited;
  private final boolean inward;
  private Link link;
  private double share;
  private double budgetBytesPerS;
  private double capacityBytesPerS;
  private double spanS;
  private boolean lacksAPort;
  private double grownAtS = Double.POSITIVE_INFINITY;

  /** When a reading last gave the link's speed, which one that lacks a port's count does too. */
  private double speedAtS = Double.NEGATIVE_INFINITY;

  /** Until then a first rate is waited for, and there is no room. */
  private double awaitedUntilS = Double.NaN;

  /** Until its own counters give a rate, it goes by what an earlier leader's last gave, if any. */
  LinkRoom(Link link, boolean inward, @Nullable LinkState inherited, OtherTraffic others) {
    this.others = others;
    this.link = link;
    this.inward = inward;
    this.inherited = inherited;
    if (inherited != null) {
      shares.counted(inherited.capacityBytesPerS(), inherited.tenantBytesPerS());
    }
  }

  /** Takes the inventory's and the operator's settings. */
  void configure(Link link, double share, double budgetBytesPerS) {
    this.link = link;
    this.share = share;
    this.budgetBytesPerS = budgetBytesPerS;
    if (load() == null && Double.isInfinite(speedAtS)) {
      capacityBytesPerS = inherited == null ? link.bytesPerS() : inherited.capacityBytesPerS();
    }
  }

  void counted(LinkReading reading, double nowS) {
    if (reading.isPending()) {
      awaitedUntilS = nowS + AWAITED_S;
      return;
    }
    awaitedUntilS = Double.NEGATIVE_INFINITY;
    speedAtS = nowS;
    lacksAPort = reading.partial();
    if (lacksAPort) {
      others.countedInPart(reading, nowS);
      // What comes back is used only once the room is halved, since its tenants are not known.
      if (isStale(nowS) || reading.capacityBytesPerS() < capacityBytesPerS) {
        capacityBytesPerS = reading.capacityBytesPerS();
      }
      return;
    }
    double endS = nowS - reading.ageS();
    // A span in which the link came back misses some of the tenants that came back with it.
    boolean grown = load() != null && reading.capacityBytesPerS() > capacityBytesPerS;
    grownAtS = grown ? Math.min(grownAtS, endS) : Double.POSITIVE_INFINITY;
    others.counted(reading, nowS);
    OtherTraffic.Load load = load();
    if (!grown || (load != null && 0.25 * load.toS() + 0.75 * load.fromS() >= grownAtS)) {
      capacityBytesPerS = reading.capacityBytesPerS();
    }
    spanS = reading.spanS();
  }

  /** Takes all that the agents have reported on the link so far. */
  void follow(double carriedBytes, double nowS) {
    if (Double.isNaN(awaitedUntilS)) {
      awaitedUntilS = nowS + AWAITED_S;
    }
    others.follow(carriedBytes, load() == null ? 0 : roomBytesPerS(false, nowS), nowS);
    if (load() != null && !isUncounted() && !others.standsStill()) {
      shares.counted(capacityBytesPerS, others.reservedBytesPerS());
    }
  }

  /** Whether the counters answer, and miss some of what the link carries. */
  private boolean isUncounted() {
    return lacksAPort || others.missesMigration();
  }

  private double orAsBefore(double othersBytesPerS) {
    return Math.max(othersBytesPerS, shares.othersBytesPerS(capacityBytesPerS));
  }

  String name() {
    return link.name();
  }

  /** {@code blind} takes the counters as stale, whatever their age. */
  double roomBytesPerS(boolean blind, double nowS) {
    return isAwaited(nowS) ? 0 : room(state(0, blind, nowS));
  }

  /**
   * What migration may use until counters that stand still have counted some of it: as much as if
   * they were stuck. Infinite while they move.
   */
  double trialBytesPerS() {
    return others.reservedBeforeStandstill() instanceof Double reserved
        ? Math.max(
            TRIAL_SHARE * capacityBytesPerS,
            room(new LinkState(capacityBytesPerS, orAsBefore(reserved), true)))
        : Double.POSITIVE_INFINITY;
  }

  /** The link, with so much of its other load taken for chatter. */
  LinkState state(double chatterBytesPerS, boolean blind, double nowS) {
    return new LinkState(
        capacityBytesPerS,
        otherBytesPerS() - chatterBytesPerS,
        blind || (isStale(nowS) && !isAwaited(nowS)));
  }

  /** The link by the last rate that its counters gave this leader, if they gave any. */
  @Nullable LinkState lastCounted() {
    return load() == null ? null : new LinkState(capacityBytesPerS, otherBytesPerS());
  }

  /** Whether its counters have given a rate to this leader or an earlier one. */
  boolean wasCounted() {
    return load() != null || inherited != null;
  }

  OtherTraffic.@Nullable Load load() {
    return others.load();
  }

  double capacityBytesPerS() {
    return capacityBytesPerS;
  }

  /** What is left to tenants and chatter. */
  double otherBytesPerS() {
    double counted = othersLoad(others.reservedBytesPerS());
    return Math.clamp(
        others.leastBytesPerS(), isUncounted() ? orAsBefore(counted) : counted, capacityBytesPerS);
  }

  /** What they were seen to take at their recent peak, without any margin. */
  double seenBytesPerS() {
    return othersLoad(others.peakBytesPerS());
  }

  private double othersLoad(double countedBytesPerS) {
    return Math.min(
        capacityBytesPerS,
        load() == null && inherited != null ? inherited.tenantBytesPerS() : countedBytesPerS);
  }

  /** How much more the others can take before it costs migration any room. */
  double slackBytesPerS() {
    return Math.max(0, capacityBytesPerS - otherBytesPerS() - roomBeside(0));
  }

  double countersAgeS(double nowS) {
    OtherTraffic.Load load = load();
    return load == null ? Double.POSITIVE_INFINITY : nowS - load.toS();
  }

  /** What is wrong with the link, and the way out. */
  @Nullable String trouble(double chatterBytesPerS, double nowS) {
    String name = link.name();
    boolean seenDown = capacityBytesPerS <= 0 && !LinkState.isStale(spanS, nowS - speedAtS);
    if (isAwaited(nowS)) {
      return null;
    } else if (isStale(nowS) && !seenDown) {
      return "%s has %s, so it gets half its %s: check the schedulers' --counters or --prometheus%s"
          .formatted(
              name,
              staleness(),
              wasCounted() ? "last known room" : "budget",
              inward ? ", and waves_link_in_octets_total or --prometheus-in-octets" : "");
    } else if (capacityBytesPerS <= 0) {
      return name + " is down; it is used again as soon as it is up";
    } else if (budgetBytesPerS <= 0) {
      return name + " has no budget: " + Shell.command("waves budget --reset", name);
    } else if (roomBeside(otherBytesPerS()) > 0.1 * roomBeside(0)) {
      return null;
    } else if (roomBeside(otherBytesPerS() - chatterBytesPerS) > 0.2 * roomBeside(0)) {
      return ("chatter between VMs that have crossed and VMs that have not leaves next to no room"
              + " on %s: quieten those VMs, or add a link")
          .formatted(name);
    }
    return ("tenants, at their peaks, leave next to no room on %s: take some of their traffic off"
            + " it, or add a link")
        .formatted(name);
  }

  private String staleness() {
    if (others.missesMigration()) {
      return "counters that miss migration's own bytes";
    }
    return lacksAPort
        ? "no fresh counters for a port, whose count is missing or stands still"
        : "no fresh counters";
  }

  private boolean isAwaited(double nowS) {
    return Double.isNaN(awaitedUntilS) || nowS < awaitedUntilS;
  }

  private boolean isStale(double nowS) {
    return LinkState.isStale(spanS, countersAgeS(nowS));
  }

  private double roomBeside(double otherBytesPerS) {
    return room(new LinkState(capacityBytesPerS, otherBytesPerS));
  }

  private double room(LinkState state) {
    return state.roomBytesPerS(link, share, budgetBytesPerS, 0);
  }
}
