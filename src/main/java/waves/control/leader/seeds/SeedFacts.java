package waves.control.leader.seeds;

import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import waves.control.leader.grants.IndexFacts;
import waves.control.ledger.DiskRules;
import waves.control.ledger.Ledger;
import waves.control.ledger.rows.DiskCopies;
import waves.control.ledger.rows.VmState;
import waves.control.proto.HostSetAside;
import waves.control.proto.Transfer;
import waves.planner.work.Obstacle;

/**
 * What the log and the leader know of disks at one moment. Any thread may read it.
 *
 * @param vms those that have disks
 * @param figures by transfer, for those that a leader follows
 * @param homeless by VM, why its disks have no place
 * @param leftS until the transfers that want a lease are seeded
 */
public record SeedFacts(
    DiskRules rules,
    long preparingSinceEpochMs,
    List<VmState> vms,
    List<Transfer> transfers,
    List<HostSetAside> setAside,
    Map<Long, Figures> figures,
    Map<String, Obstacle> homeless,
    IndexFacts indexes,
    double leftS) {
  /**
   * One transfer as its source last reported it.
   *
   * @param failure why it keeps failing, if it does
   */
  public record Figures(
      boolean seeded,
      double leftBytes,
      double packed,
      double leasedBytesPerS,
      @Nullable Obstacle failure) {}

  /** As the log alone has them. */
  public static SeedFacts of(Ledger ledger) {
    return of(
        ledger,
        Map.of(),
        Map.of(),
        new IndexFacts(ledger.fleet().site(), ledger.diskRules(), Map.of()),
        0);
  }

  static SeedFacts of(
      Ledger ledger,
      Map<Long, Figures> figures,
      Map<String, Obstacle> homeless,
      IndexFacts indexes,
      double leftS) {
    DiskCopies all = ledger.transfers();
    return new SeedFacts(
        ledger.diskRules(),
        all.preparingSinceEpochMs(),
        ledger.fleet().withDisks().stream().map(ledger.fleet()::get).toList(),
        List.copyOf(all.all()),
        List.copyOf(all.setAside()),
        figures,
        homeless,
        indexes,
        leftS);
  }

  public Figures figuresOf(Transfer transfer) {
    boolean seeded = transfer.getSeededEpochMs() != 0;
    return figures.get(transfer.getId()) instanceof Figures known
        ? known
        : new Figures(seeded, seeded ? 0 : (double) transfer.getDataBytes(), 1, 0, null);
  }
}
