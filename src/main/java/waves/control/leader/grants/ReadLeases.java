package waves.control.leader.grants;

import com.google.common.collect.HashBasedTable;
import com.google.common.collect.Table;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.ToDoubleFunction;
import waves.control.leader.leases.LeaderAttempt;
import waves.control.leader.leases.Session;
import waves.control.ledger.Ledger;
import waves.control.ledger.rows.VmState;
import waves.planner.work.Storage;
import waves.site.Host;

/**
 * The book of what references and indexing may read from each storage. As on a link, a rate is
 * lowered at once, and raised only into what others are known to have given up.
 */
public final class ReadLeases {
  /**
   * While its storage has room, a move may read up to this many times the most that it was expected
   * to. Memory comes in stretches, so what it has found lately says little of what comes next.
   */
  private static final double MOST_SLACK = 2;

  private static final double SLACK_STEP = 0.25;

  /** Slack and indexing leave this share of a storage for moves that are about to begin. */
  private static final double KEPT_FREE = 0.1;

  /** Indexing leaves seeds this many times what they use, so that they can speed up. */
  private static final double SEED_GROWTH = 1.25;

  private static final class Account {
    double wantedBytesPerS;
    double heldBytesPerS;
    double indexingBytesPerS;
  }

  private static final class Lease {
    final List<Storage> storage;
    double wantedBytesPerS;
    double mostWantedBytesPerS;
    double grantedBytesPerS;

    /** The most that a grant which may still be in force allows. */
    double heldBytesPerS;

    long loweredSeq;

    Lease(List<Storage> storage) {
      this.storage = storage;
    }
  }

  private final Ledger ledger;

  /** By whether the storage is shared, and by its name. */
  private final Table<Boolean, String, Account> accounts = HashBasedTable.create();

  private final Map<LeaderAttempt, Lease> leases = new LinkedHashMap<>();
  private ToDoubleFunction<Storage> seedingBytesPerS = _ -> 0;

  public ReadLeases(Ledger ledger) {
    this.ledger = ledger;
  }

  /** See {@link Storage#readBy}. */
  public List<Storage> storageAt(Host destination, String name) {
    return ledger.fleet().find(name) instanceof VmState vm
            && IndexFacts.willHaveDisksIn(destination.hall(), vm, ledger.diskRules())
        ? Storage.readBy(
            destination, vm.host(), vm.vm(), ledger.diskRules().move(vm), ledger.fleet().site())
        : List.of();
  }

  private Account of(Storage storage) {
    return accounts.row(storage.shared()).computeIfAbsent(storage.name(), _ -> new Account());
  }

  /** What the grant with this number lets the move's references read. */
  double grant(LeaderAttempt flight, long seq) {
    double wanted =
        flight.compresses() && !flight.isSwitching() ? Math.ceil(flight.pace.readBytesPerS()) : 0;
    if (wanted == 0 && !leases.containsKey(flight)) {
      return 0;
    }
    List<Storage> storage = storageAt(flight.destination(), flight.vm.name());
    Lease lease = leases.computeIfAbsent(flight, _ -> new Lease(storage));
    // After new files, a lease is given up before it is taken on the new terms.
    wanted = storage.isEmpty() || !storage.equals(lease.storage) ? 0 : wanted;
    lease.mostWantedBytesPerS = wanted == 0 ? 0 : Math.max(wanted, lease.mostWantedBytesPerS);
    double granted = MOST_SLACK * lease.mostWantedBytesPerS;
    for (Storage each : lease.storage) {
      Account account = of(each);
      account.wantedBytesPerS += wanted - lease.wantedBytesPerS;
      double slack = (1 - KEPT_FREE) * each.bytesPerS() / Math.max(1, account.wantedBytesPerS);
      double free =
          Math.floor(each.bytesPerS()) - account.heldBytesPerS - account.indexingBytesPerS;
      if (wanted > 0) {
        granted =
            Math.min(granted, wanted * Math.max(1, SLACK_STEP * Math.floor(slack / SLACK_STEP)));
      }
      granted = Math.clamp(lease.heldBytesPerS + free, 0, granted);
    }
    lease.wantedBytesPerS = wanted;
    lease.loweredSeq = granted < lease.grantedBytesPerS ? seq : lease.loweredSeq;
    lease.grantedBytesPerS = granted;
    hold(lease, Math.max(granted, lease.heldBytesPerS));
    return granted;
  }

  private void hold(Lease lease, double bytesPerS) {
    lease.storage.forEach(each -> of(each).heldBytesPerS += bytesPerS - lease.heldBytesPerS);
    lease.heldBytesPerS = bytesPerS;
  }

  /** The host has this grant in force. Returns whether that has freed anything. */
  public boolean obeyed(Session session, long seq) {
    boolean freed = false;
    for (LeaderAttempt flight : session.sending) {
      if (leases.get(flight) instanceof Lease lease
          && seq >= lease.loweredSeq
          && lease.heldBytesPerS > lease.grantedBytesPerS) {
        hold(lease, lease.grantedBytesPerS);
        freed = true;
      }
    }
    return freed;
  }

  /**
   * Frees the leases that have ended, and notes the hosts that can now be granted what they lack.
   */
  public void review(Set<Session> toGrant, double nowS) {
    leases
        .entrySet()
        .removeIf(entry -> {
          LeaderAttempt flight = entry.getKey();
          Lease lease = entry.getValue();
          boolean over =
              flight.reports.source().getStreamClosed()
                  || nowS > flight.lease.endsAtS
                  || lease.wantedBytesPerS + lease.heldBytesPerS == 0;
          if (over) {
            hold(lease, 0);
            lease.storage.forEach(each -> of(each).wantedBytesPerS -= lease.wantedBytesPerS);
          }
          return over;
        });
    leases.forEach((flight, lease) -> {
      if (lease.grantedBytesPerS < lease.wantedBytesPerS
          && flight.streaming()
          && lease.storage.stream().allMatch(each -> each.bytesPerS() - heldBytesPerS(each) >= 1)) {
        toGrant.add(flight.sender);
      }
    });
  }

  /** What references and indexing may be reading from it now. */
  public double heldBytesPerS(Storage storage) {
    return accounts.get(storage.shared(), storage.name()) instanceof Account account
        ? account.heldBytesPerS + account.indexingBytesPerS
        : 0;
  }

  /** Notes what seeds use of each storage from now on. */
  public void seeding(ToDoubleFunction<Storage> bytesPerS) {
    seedingBytesPerS = bytesPerS;
  }

  /** What more indexing could read from it, after all other uses. */
  public double spareBytesPerS(Storage storage) {
    return (1 - KEPT_FREE) * storage.bytesPerS()
        - heldBytesPerS(storage)
        - SEED_GROWTH * seedingBytesPerS.applyAsDouble(storage);
  }

  public void addIndexing(Storage storage, double bytesPerS) {
    of(storage).indexingBytesPerS += bytesPerS;
  }
}
