package waves.control.leader;

import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.DoubleFunction;
import waves.control.ledger.DiskRules;
import waves.control.ledger.Fleet;
import waves.control.ledger.Ledger;
import waves.control.proto.DiskCopy;
import waves.control.proto.Transfer;
import waves.site.HallPair;
import waves.site.Host;
import waves.site.Store;

/** What moves leave of the links, ports, uplinks, cores and disks, while it is handed to seeds. */
final class SeedRates {
  private enum Kind {
    PORT,
    UPLINK,
    DISKS,
    STORE
  }

  private record Limit(Kind kind, String name) {}

  private final Fleet fleet;
  private final DiskRules rules;
  private final Accounts accounts;
  private final Map<Object, Double> used = new HashMap<>();

  SeedRates(Ledger ledger, Accounts accounts, Collection<Flight> moves) {
    fleet = ledger.fleet();
    rules = ledger.diskRules();
    this.accounts = accounts;
    for (Flight move : moves) {
      double bytesPerS =
          move.isSwitching() ? move.leasedBytesPerS() : move.able() ? move.pace.bytesPerS() : 0;
      if (bytesPerS > 0) {
        onTheWire(
            move.source(),
            move.destination(),
            (limit, _) -> used.merge(limit, bytesPerS, Double::sum));
        takeLinks(move.halls(), bytesPerS);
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
    Map<Limit, Double> costs = new HashMap<>();
    double[] top = {Math.min(mostBytesPerS, packed * fleet.site().limits().streamBytesPerS())};
    DoubleFunction<BiConsumer<Limit, Double>> costing =
        cost ->
            (limit, bytesPerS) -> {
              costs.put(limit, cost);
              top[0] = Math.min(top[0], (bytesPerS - used.getOrDefault(limit, 0.0)) / cost);
            };
    onTheWire(from, to, costing.apply(1));
    for (DiskCopy disk : transfer.getDisksList()) {
      onDisk(from, disk.getFromStore(), costing.apply(1 / packed));
      onDisk(to, disk.getStore(), costing.apply(1 / packed));
    }
    double bytesPerS = takeLinks(HallPair.of(from, to), Math.max(0, Math.floor(top[0])));
    costs.forEach((limit, cost) -> used.merge(limit, cost * bytesPerS, Double::sum));
    return bytesPerS;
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

  private void onDisk(Host host, String store, BiConsumer<Limit, Double> limited) {
    if (store.isEmpty()) {
      limited.accept(new Limit(Kind.DISKS, host.name()), host.disks().mostBytesPerS());
    } else if (rules.stores().get(store) instanceof Store known && known.bytesPerS() > 0) {
      limited.accept(new Limit(Kind.STORE, store), known.bytesPerS());
    }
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
