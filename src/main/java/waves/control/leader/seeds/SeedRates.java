package waves.control.leader.seeds;

import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.stream.Stream;
import waves.control.leader.grants.ReadLeases;
import waves.control.leader.leases.Accounts;
import waves.control.leader.leases.LeaderAttempt;
import waves.control.leader.leases.PathAccount;
import waves.control.ledger.DiskRules;
import waves.control.ledger.Fleet;
import waves.control.ledger.Ledger;
import waves.control.proto.Transfer;
import waves.planner.work.Storage;
import waves.site.HallPair;
import waves.site.Host;
import waves.site.Store;

/** What moves leave of the links, ports, uplinks, cores and disks, while it is handed to seeds. */
final class SeedRates {
  /** Less than this is only what rounding has left. */
  private static final double LEAST_BYTES_PER_S = 1000;

  /** A read that began at this rate keeps the next waiting for well under a second. */
  static final double LEAST_READ_BYTES_PER_S = 100_000;

  private enum Kind {
    PORT,
    UPLINK,
    DISKS,
    STORE
  }

  private record Limit(Kind kind, String name) {}

  /** What each byte on the wire takes of a limit. */
  private record Claim(Limit limit, double mostBytesPerS, double cost) {}

  private final Fleet fleet;
  private final DiskRules rules;
  private final Accounts accounts;
  private final ReadLeases reads;
  private final Map<Object, Double> used = new HashMap<>();

  SeedRates(Ledger ledger, Accounts accounts, ReadLeases reads, Collection<LeaderAttempt> moves) {
    this.reads = reads;
    fleet = ledger.fleet();
    rules = ledger.diskRules();
    this.accounts = accounts;
    for (LeaderAttempt move : moves) {
      double bytesPerS =
          move.isSwitching() ? move.leasedBytesPerS() : move.able() ? move.pace.bytesPerS() : 0;
      if (bytesPerS > 0) {
        onTheWire(
            move.source(),
            move.destination(),
            (limit, _) -> used.merge(limit, bytesPerS, Double::sum));
        takeLinks(move.halls(), bytesPerS);
        for (Storage storage :
            limitedStorage(move.attempt.getDisks(), move.source(), move.destination(), rules)) {
          used.merge(limitOf(storage), MoveReads.usedBytesPerS(move), Double::sum);
        }
      }
    }
  }

  /** Whether any path between the halls has room left. */
  boolean hasRoom(HallPair halls) {
    return accounts.between(halls).stream().anyMatch(path -> spareBytesPerS(path) > 0);
  }

  /**
   * Gives a transfer as much as is left for it, and returns that, in bytes a second on the wire.
   *
   * @param packed the bytes on the wire for each byte of its disks
   */
  double take(Transfer transfer, Host from, Host to, double packed, double mostBytesPerS) {
    Set<Claim> claims = claims(transfer, from, to, packed);
    double topBytesPerS = Math.min(mostBytesPerS, packed * fleet.site().limits().streamBytesPerS());
    for (Claim claim : claims) {
      topBytesPerS =
          Math.min(
              topBytesPerS,
              (claim.mostBytesPerS - othersBytesPerS(claim) - used.getOrDefault(claim.limit, 0.0))
                  / claim.cost);
    }
    double bytesPerS =
        takeLinks(
            HallPair.of(from, to), topBytesPerS < LEAST_BYTES_PER_S ? 0 : Math.floor(topBytesPerS));
    claims.forEach(claim -> used.merge(claim.limit, claim.cost * bytesPerS, Double::sum));
    return bytesPerS;
  }

  /**
   * How fast a transfer may read its disks, once all have taken their rates, or 0 if nothing limits
   * that. A check by hashes reads far more than it sends, so what is left is shared out too.
   */
  double readBytesPerS(Transfer transfer, double packed, double takenBytesPerS) {
    Host from = fleet.host(transfer.getSource());
    return claims(transfer, from, fleet.host(transfer.getDestination()), packed).stream()
        .filter(claim -> claim.limit.kind == Kind.DISKS || claim.limit.kind == Kind.STORE)
        .mapToDouble(claim ->
            (claim.mostBytesPerS - othersBytesPerS(claim))
                * claim.cost
                * takenBytesPerS
                / Math.max(1, used.getOrDefault(claim.limit, 0.0)))
        .map(share -> Math.max(LEAST_READ_BYTES_PER_S, Math.floor(share)))
        .min()
        .orElse(0);
  }

  /** What references and indexing take of a limit. */
  private double othersBytesPerS(Claim claim) {
    Kind kind = claim.limit.kind;
    return kind == Kind.STORE || kind == Kind.DISKS
        ? reads.heldBytesPerS(
            new Storage(kind == Kind.STORE, claim.limit.name, claim.mostBytesPerS))
        : 0;
  }

  /** What the transfers and the moves have been given of the storage. */
  double usedBytesPerS(Storage storage) {
    return used.getOrDefault(limitOf(storage), 0.0);
  }

  private static Limit limitOf(Storage storage) {
    return new Limit(storage.shared() ? Kind.STORE : Kind.DISKS, storage.name());
  }

  /** Counts bytes in place of rates, and returns how long the transfer's busiest limit needs. */
  double addWork(Transfer transfer, double bytes, double packed) {
    Host from = fleet.host(transfer.getSource());
    Host to = fleet.host(transfer.getDestination());
    HallPair halls = HallPair.of(from, to);
    double longestS =
        Math.max(
            bytes / fleet.site().limits().streamBytesPerS(),
            used.merge(halls, packed * bytes, Double::sum) / accounts.usable().between(halls));
    for (Claim claim : claims(transfer, from, to, packed)) {
      longestS =
          Math.max(
              longestS,
              used.merge(claim.limit, claim.cost * packed * bytes, Double::sum)
                  / claim.mostBytesPerS);
    }
    return longestS;
  }

  private Set<Claim> claims(Transfer transfer, Host from, Host to, double packed) {
    Set<Claim> claims = new HashSet<>();
    onTheWire(from, to, (limit, most) -> claims.add(new Claim(limit, most, 1)));
    for (Storage storage : limitedStorage(transfer, from, to, rules)) {
      claims.add(new Claim(limitOf(storage), storage.bytesPerS(), 1 / packed));
    }
    return claims;
  }

  private void onTheWire(Host from, Host to, BiConsumer<Limit, Double> limited) {
    for (Host host : List.of(from, to)) {
      limited.accept(new Limit(Kind.PORT, host.name()), host.migrationBytesPerS());
      if (!from.rackKey().equals(to.rackKey())) {
        limited.accept(
            new Limit(Kind.UPLINK, host.rackKey()), fleet.site().limits().rackBudgetBytesPerS());
      }
    }
  }

  /** The storage that a transfer reads or writes, and that has a limit. */
  static List<Storage> limitedStorage(Transfer transfer, Host from, Host to, DiskRules rules) {
    return transfer.getDisksList().stream()
        .flatMap(disk ->
            Stream.of(
                storage(from, disk.getFromStore(), rules), storage(to, disk.getStore(), rules)))
        .filter(storage -> Double.isFinite(storage.bytesPerS()))
        .distinct()
        .toList();
  }

  private static Storage storage(Host host, String store, DiskRules rules) {
    if (store.isEmpty()) {
      return new Storage(false, host.name(), host.disks().mostBytesPerS());
    }
    return rules.stores().get(store) instanceof Store known && known.bytesPerS() > 0
        ? new Storage(true, store, known.bytesPerS())
        : new Storage(true, store, Double.POSITIVE_INFINITY);
  }

  private double takeLinks(HallPair halls, double wantedBytesPerS) {
    double takenBytesPerS = 0;
    for (PathAccount path : accounts.between(halls)) {
      double more =
          Math.clamp(spareBytesPerS(path), 0, Math.max(0, wantedBytesPerS - takenBytesPerS));
      path.links.forEach(link -> used.merge(link, more, Double::sum));
      takenBytesPerS += more;
    }
    return takenBytesPerS;
  }

  private double spareBytesPerS(PathAccount path) {
    return (double)
        path.least(link -> link.usableBytesPerS - (long) Math.ceil(used.getOrDefault(link, 0.0)));
  }
}
