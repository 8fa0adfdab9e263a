package waves.planner.placement;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.jspecify.annotations.Nullable;
import waves.planner.cost.PlanningJob.PlannedMove;
import waves.site.Vm;

/**
 * Shares the moves out among a destination's racks, where their uplinks may set the end.
 *
 * <p>The racks should carry the same bytes, over the night and in each stretch of it. One that is
 * too small for its share has time to spare, and its memory is best spent on the guests that resend
 * most. So those choose first, each the rack that is expected to carry least, counting the moves
 * that have yet to choose as spread over the room that is left.
 */
final class RackBalancer {
  /** The lengths of the stretches, in moves for each rack that it takes to carry the night. */
  private static final int[] STRETCH_MOVES = {8, 48};

  /** Against 1 for each stretch and for a declared group. */
  private static final double NIGHT_WEIGHT = 1.5;

  /** A group converges only while no rack has too much of its writes. */
  private static final double WRITES_WEIGHT = 2;

  private static final int CANDIDATES = 16;
  private static final int LEVELLINGS = 64;

  /** One rack, and the room that has not been shared out. */
  private static final class Rack {
    final List<HostCapacity> capacities = new ArrayList<>();
    final Map<String, Integer> spreadGroups = new HashMap<>();
    double freeBytes;
    double freeVcpus;
    long roomiestBytes;

    /** Its share of the moves that have yet to choose. */
    double share;

    boolean holds(Vm vm) {
      return vm.roomBytes() <= Math.min(freeBytes, roomiestBytes)
          && vm.vcpus() <= freeVcpus
          && (vm.spreadGroup().isEmpty()
              || spreadGroups.getOrDefault(vm.spreadGroup(), 0)
                  < (vm.rules().spreadByRack() ? 1 : capacities.size()))
          && capacities.stream().anyMatch(capacity -> capacity.suits(vm));
    }
  }

  /** Moves that are under way at about the same time. */
  private static final class Stretch {
    final Map<Rack, Double> carried = new HashMap<>();
    double bytes;
    double openBytes;
    int moves;

    void add(double more, int count) {
      bytes += more;
      openBytes += more;
      moves += count;
    }

    double carriedBy(Rack rack) {
      return carried.getOrDefault(rack, 0.0);
    }

    double expectedShare(Rack rack) {
      return (carriedBy(rack) + rack.share * openBytes) / bytes;
    }
  }

  /**
   * A move that has yet to choose.
   *
   * @param heat its bytes over its memory
   * @param load the share of an uplink that its writes take
   * @param strain the share of an uplink that its group would write, if all wrote as it does
   * @param mates by rack, the share of its uplink that the group's writes take so far
   */
  private record Claim(
      PlannedMove move,
      double heat,
      List<Stretch> stretches,
      double load,
      double strain,
      Map<Rack, Double> mates) {}

  private final List<Rack> racks;
  private final double rackBytesPerS;
  private final Stretch night = new Stretch();
  private final Map<PlannedMove, Rack> chosen = new HashMap<>();

  private double openMemoryBytes;
  private int cursor;

  /** How long the busiest rack needs, or the links if that is longer. */
  final double nightS;

  /**
   * Gives each move a rack, or none of them if no rack risks being the last to end.
   *
   * @param byEnd the moves of each job that need a host
   * @param linksS how long the links need for them
   */
  RackBalancer(
      List<HostCapacity> hall, List<List<PlannedMove>> byEnd, double rackBytesPerS, double linksS) {
    this.rackBytesPerS = rackBytesPerS;
    Map<String, Rack> byName = new LinkedHashMap<>();
    for (HostCapacity capacity : hall) {
      Rack rack = byName.computeIfAbsent(capacity.host.rack(), _ -> new Rack());
      rack.capacities.add(capacity);
      rack.freeBytes += Math.max(0, capacity.freeBytes());
      rack.roomiestBytes = Math.max(rack.roomiestBytes, capacity.freeBytes());
      rack.freeVcpus += Math.max(0, capacity.freeVcpus());
    }
    racks = List.copyOf(byName.values());
    for (List<PlannedMove> moves : byEnd) {
      for (PlannedMove move : moves) {
        night.add(move.bytes, 1);
        openMemoryBytes += move.vm.roomBytes();
      }
    }
    double levelBytes = level();
    nightS = Math.max(linksS, levelBytes / rackBytesPerS);
    if (racks.size() > 1 && levelBytes / rackBytesPerS > ArrivalLoad.SAFE_SHARE * linksS) {
      List<Claim> claims = claims(byEnd);
      for (int i = 0; i < claims.size(); i++) {
        if (i % Math.ceilDiv(claims.size(), LEVELLINGS) == 0) {
          level();
        }
        choose(claims.get(i));
      }
    }
  }

  boolean isEmpty() {
    return chosen.isEmpty();
  }

  /** The hosts of the move's rack; none if any rack will do. */
  List<HostCapacity> hostsFor(PlannedMove move) {
    Rack own = chosen.get(move);
    return own == null ? List.of() : own.capacities;
  }

  /** The moves, those that resend most for their size first. */
  private List<Claim> claims(List<List<PlannedMove>> byEnd) {
    List<Claim> claims = new ArrayList<>();
    Stretch[] current = new Stretch[STRETCH_MOVES.length];
    double busyRacks = Math.max(2, night.bytes / nightS / rackBytesPerS);
    for (List<PlannedMove> moves : byEnd) {
      List<Stretch> stretches = new ArrayList<>();
      for (int i = 0; i < current.length; i++) {
        if (current[i] == null || current[i].moves >= STRETCH_MOVES[i] * busyRacks) {
          current[i] = new Stretch();
        }
        stretches.add(current[i]);
      }
      double bytes = moves.stream().mapToDouble(move -> move.bytes).sum();
      if (moves.size() > 1) {
        stretches.add(new Stretch());
      }
      stretches.forEach(stretch -> stretch.add(bytes, moves.size()));
      Map<Rack, Double> mates = new HashMap<>();
      // What the racks cannot carry of a group's writes is throttled away, wherever it goes.
      double writes = moves.stream().mapToDouble(move -> move.leastBytesPerS).sum();
      double uplinkBytesPerS = Math.max(rackBytesPerS, writes / busyRacks);
      for (PlannedMove move : moves) {
        double heat = move.bytes / (double) move.vm.memoryBytes();
        double load = move.leastBytesPerS / uplinkBytesPerS;
        claims.add(new Claim(move, heat, stretches, load, load * bytes / move.bytes, mates));
      }
    }
    // Guests that are alike would choose in order, and fill a small rack at the start of the night.
    Collections.shuffle(claims, new Random(0));
    claims.sort(Comparator.comparingDouble(claim -> -claim.heat));
    return claims;
  }

  /**
   * Pours the moves that have yet to choose into the racks, so that each ends full or at the same
   * level, and returns that level in bytes carried.
   */
  private double level() {
    double resendFactor = night.openBytes / Math.max(1, openMemoryBytes);
    double low = 0;
    double high = night.bytes;
    while (high - low > 1e-9 * night.bytes) {
      double level = (low + high) / 2;
      double poured = 0;
      for (Rack rack : racks) {
        double more = Math.min(level - night.carriedBy(rack), resendFactor * rack.freeBytes);
        rack.share = Math.max(0, more) / Math.max(1, night.openBytes);
        poured += rack.share;
      }
      if (poured < 1 - 1e-6) {
        low = level;
      } else {
        high = level;
      }
    }
    return high;
  }

  private void choose(Claim claim) {
    PlannedMove move = claim.move;
    openMemoryBytes -= move.vm.roomBytes();
    night.openBytes -= move.bytes;
    claim.stretches.forEach(stretch -> stretch.openBytes -= move.bytes);
    Rack best = leastLoaded(claim);
    if (best != null) {
      chosen.put(move, best);
      best.freeBytes -= move.vm.roomBytes();
      best.freeVcpus -= move.vm.vcpus();
      best.spreadGroups.merge(move.vm.spreadGroup(), 1, Integer::sum);
      night.carried.merge(best, move.bytes, Double::sum);
      claim.stretches.forEach(stretch -> stretch.carried.merge(best, move.bytes, Double::sum));
      claim.mates.merge(best, claim.load, Double::sum);
    }
  }

  private @Nullable Rack leastLoaded(Claim claim) {
    Rack best = null;
    double least = Double.POSITIVE_INFINITY;
    int found = 0;
    for (int tried = 0; tried < racks.size() && found < CANDIDATES; tried++) {
      cursor = (cursor + 1) % racks.size();
      Rack rack = racks.get(cursor);
      if (rack.holds(claim.move.vm)) {
        found++;
        double writes = claim.mates.getOrDefault(rack, 0.0);
        double load =
            NIGHT_WEIGHT * night.expectedShare(rack)
                + WRITES_WEIGHT * claim.strain * writes * writes;
        for (Stretch stretch : claim.stretches) {
          load += stretch.expectedShare(rack);
        }
        if (load < least) {
          best = rack;
          least = load;
        }
      }
    }
    return best;
  }
}
