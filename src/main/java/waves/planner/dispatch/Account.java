package waves.planner.dispatch;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import waves.planner.Estate;
import waves.planner.Obstacle;
import waves.planner.Outlook;
import waves.site.Units;

/** What the dispatcher tells the operator: the rest of the night, and what each VM waits for. */
final class Account {
  private final Estate estate;
  private final Planning planning;
  private final Lineup lineup;
  private final Convoys convoys;
  private final Rooms rooms;

  Account(Estate estate, Planning planning, Lineup lineup, Convoys convoys, Rooms rooms) {
    this.estate = estate;
    this.planning = planning;
    this.lineup = lineup;
    this.convoys = convoys;
    this.rooms = rooms;
  }

  Outlook outlook(int wave, double leftS, double nowS) {
    Planning.Current current = planning.current();
    double chatter = planning.chatterBytesPerS();
    Map<String, Obstacle> blocked = planning.isCurrent() ? lineup.blocked() : Map.of();
    List<String> warnings = new ArrayList<>(rooms.warnings(chatter, nowS));
    int waves = current == null || planning.isPartial() ? 0 : current.plan().waves().size();
    // Rates are handed out as bytes on the wire, of which packet headers take their part.
    double payloadShare = current == null ? 1 : current.plan().backlog().site().payloadShare();
    return new Outlook(
        planning.isPartial() ? Double.POSITIVE_INFINITY : leftS / payloadShare,
        Math.min(waves, Math.max(1, wave)),
        waves,
        rooms.outlooks(chatter, nowS),
        blocked,
        lineup.unheard(),
        warnings);
  }

  String why(String vm, Supply supply) {
    Mover mover = convoys.of(vm);
    Ticket ticket = lineup.of(vm);
    Obstacle homeless = lineup.homeless(vm);
    boolean holding = estate.controls().holds(estate.epochMs());
    if (mover != null ? mover.convoy.held : holding) {
      return estate.controls().paused()
          ? "the evacuation is paused: waves resume"
          : "the evacuation's start time has not come";
    } else if (homeless != null && mover == null) {
      return homeless.words();
    } else if (ticket != null && mover == null && lineup.isAside(ticket)) {
      return ticket.blocked != null ? ticket.blocked.words() : ticket.waitingFor;
    } else if (supply.usableBytesPerS() <= 0) {
      return "the links have no room";
    } else if (mover != null) {
      return underWay(mover);
    } else if (ticket == null) {
      return "it is being planned";
    }
    return "it waits for its turn, in wave %d".formatted(Math.max(1, ticket.wave));
  }

  private static String underWay(Mover mover) {
    Convoy convoy = mover.convoy;
    if (convoy.abandoned != null) {
      return "its attempt is being given up, as " + convoy.abandoned;
    } else if (mover.isStopping()) {
      return "it is switching over";
    } else if (mover.stalled) {
      return "one of its hosts, or the path between them, has gone quiet";
    } else if (convoy.isHopeless()) {
      return "it is parked, since it writes faster than it can be copied now";
    } else if (mover.bytesPerS > 0) {
      return "it is copying at %.0f MB/s".formatted(mover.bytesPerS / Units.MB);
    } else if (convoy.movers.size() > 1) {
      return "it waits so as to finish with the rest of group " + convoy.unit;
    }
    return mover.isAble() ? "it waits for room on the links" : "its hosts are preparing it";
  }
}
