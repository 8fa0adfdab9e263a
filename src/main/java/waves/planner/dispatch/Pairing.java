package waves.planner.dispatch;

/**
 * Keeps busy writers apart in thin racks. Such a rack carries a stream or two and part of another,
 * and its calmest guest gets the part. So a busy writer that would find no calm one there lets a
 * calm one from near the head of the lineup go first.
 */
final class Pairing {
  private static final int WINDOW = 24;

  /** Another VM goes first only if it loses less than this share as much. */
  private static final double BETTER_SHARE = 0.5;

  /** And only if this share of a stream is at stake. */
  private static final double LEAST_LOSS_SHARE = 0.01;

  private final Lineup lineup;
  private final Convoys convoys;
  private final Sampler sampler;
  private final Supply supply;

  Pairing(Lineup lineup, Convoys convoys, Sampler sampler, Supply supply) {
    this.lineup = lineup;
    this.convoys = convoys;
    this.sampler = sampler;
    this.supply = supply;
  }

  /** The unit that should start in this one's turn: itself, or a ready one behind it. */
  Ticket choose(Ticket ticket) {
    if (ticket.urgent || ticket.paths.size() > 1) {
      return ticket;
    }
    double loss = lossBytesPerS(ticket);
    if (loss <= LEAST_LOSS_SHARE * ticket.paths.getFirst().topBytesPerS) {
      return ticket;
    }
    return lineup.ready().stream()
        .limit(WINDOW)
        .filter(other -> other.place > ticket.place && other.paths.size() == 1)
        .filter(other -> supply.hasPorts(other.paths.getFirst()))
        .filter(other -> lossBytesPerS(other) < BETTER_SHARE * loss)
        .findFirst()
        .orElse(ticket);
  }

  /** What would have to be sent again, each second, for want of a whole stream if this VM began. */
  private double lossBytesPerS(Ticket ticket) {
    Supply.Path path = ticket.paths.getFirst();
    double writes = sampler.of(ticket.unit.vms().getFirst()).writes.bytesPerS();
    return Math.max(
        lossBytesPerS(path, Supply.End.SOURCE, writes),
        lossBytesPerS(path, Supply.End.DESTINATION, writes));
  }

  private double lossBytesPerS(Supply.Path path, Supply.End end, double writesBytesPerS) {
    double wanted = path.topBytesPerS;
    double calmest = writesBytesPerS;
    for (Convoy convoy : convoys.all()) {
      for (Mover mover : convoy.movers) {
        Supply.Path other = mover.path;
        if (other == null || !other.sharesRack(path, end) || Packer.isEnding(mover)) {
          continue;
        }
        if (convoy.movers.size() > 1) {
          wanted += mover.wantedBytesPerS;
        } else {
          wanted += other.topBytesPerS;
          calmest = Math.min(calmest, mover.writer.writes.bytesPerS());
        }
      }
    }
    return calmest * Math.clamp((wanted - path.rackBytesPerS(end)) / path.topBytesPerS, 0, 1);
  }
}
