package waves.control.leader.grants;

import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import waves.control.leader.leases.Leases;
import waves.control.leader.leases.LinkAccount;
import waves.control.leader.leases.Session;
import waves.control.leader.log.SubmittedEntries;
import waves.control.ledger.Ledger;
import waves.control.ledger.rows.VmState;
import waves.control.ledger.rows.VmTable;
import waves.control.proto.CountedLoad;
import waves.control.proto.Entry;
import waves.control.proto.LinkUsage;
import waves.control.proto.Usage;
import waves.planner.api.Dispatcher;
import waves.planner.api.Outlook;
import waves.planner.links.LinkState;
import waves.planner.work.Goal;

/** Logs the links' use and the work left while VMs are moving, so that reports survive failover. */
public final class UsageRecorder {
  private static final double EVERY_S = 5;

  private final Ledger ledger;
  private final SubmittedEntries outbox;
  private final Leases leases;
  private final Map<LinkAccount, Double> carriedBytes = new HashMap<>();
  private final Map<Long, VmState> cancelled = new HashMap<>();
  private VmTable followed = new VmTable();
  private double recordedAtS = Session.LONG_AGO;

  public UsageRecorder(Ledger ledger, SubmittedEntries outbox, Leases leases) {
    this.ledger = ledger;
    this.outbox = outbox;
    this.leases = leases;
  }

  public void tick(Dispatcher dispatcher, long epochMs, double nowS) {
    int left = ledger.fleet().vmsLeft();
    var points = ledger.history().usage();
    boolean lastPointDue = !points.isEmpty() && points.getLast().getVmsLeft() > 0;
    boolean drainsOnly = left == 0 && !lastPointDue;
    if (nowS - recordedAtS < (left == 0 && lastPointDue ? 1 : EVERY_S)
        || (drainsOnly && !ledger.fleet().hasWork())) {
      return;
    }
    Outlook outlook = dispatcher.outlook(nowS);
    Usage.Builder usage =
        Usage.newBuilder()
            .setEpochMs(epochMs)
            .setVmsLeft(left)
            .setDrainsOnly(drainsOnly)
            .setBytesLeft((double) ledger.fleet().bytesLeft())
            .setForecastS(outlook.remainingS(Goal.EVACUATION));
    countCancelled(usage);
    for (LinkAccount account : leases.accounts().busierWays(this::sinceBytes)) {
      LinkUsage.Builder link =
          LinkUsage.newBuilder()
              .setLink(account.name)
              .setMigrationBytesPerS(sinceBytes(account) / (nowS - recordedAtS))
              .setBudgetBytesPerS((double) account.budgetBytesPerS);
      // A leader with no counters of its own hands on what it was left.
      Optional.ofNullable(lastCounted(ledger, account.name, false)).ifPresent(link::setCounted);
      Optional.ofNullable(lastCounted(ledger, account.name, true)).ifPresent(link::setCountedIn);
      for (Outlook.LinkOutlook seen : outlook.links()) {
        if (seen.link().equals(account.name)) {
          link.setTenantBytesPerS(seen.tenantBytesPerS())
              .setChatterBytesPerS(seen.chatterBytesPerS())
              .setRoomBytesPerS(seen.roomBytesPerS());
          load(seen.countedOut()).ifPresent(link::setCounted);
          load(seen.countedIn()).ifPresent(link::setCountedIn);
        }
      }
      usage.addLinks(link);
    }
    leases.accounts().links().forEach(way -> carriedBytes.put(way, way.carriedBytes));
    recordedAtS = nowS;
    outbox.submit(Entry.newBuilder().setUsage(usage), SubmittedEntries.Then.NOTHING);
  }

  private void countCancelled(Usage.Builder usage) {
    VmTable latest = ledger.fleet().copyOfAll();
    latest.changesFrom(
        followed,
        (old, next) -> {
          if (old != null) {
            cancelled.remove(old.id());
          }
          if (next != null
              && next.cancelled()
              && next.present()
              && !next.due()
              && !next.excluded()) {
            cancelled.put(next.id(), next);
          }
        });
    followed = latest;
    for (VmState vm : cancelled.values()) {
      if (vm.host().hall().equals(ledger.fleet().site().evacuation().from())) {
        usage
            .setVmsCancelled(usage.getVmsCancelled() + 1)
            .setBytesCancelled(usage.getBytesCancelled() + (double) vm.vm().memoryBytes());
      }
    }
  }

  private double sinceBytes(LinkAccount way) {
    return way.carriedBytes - carriedBytes.getOrDefault(way, 0.0);
  }

  private static Optional<CountedLoad> load(@Nullable LinkState counted) {
    return Optional.ofNullable(counted)
        .map(state ->
            CountedLoad.newBuilder()
                .setCapacityBytesPerS(state.capacityBytesPerS())
                .setOthersBytesPerS(state.tenantBytesPerS())
                .build());
  }

  /** What the latest point of the log says of one direction's counters, if anything. */
  public static @Nullable CountedLoad lastCounted(Ledger ledger, String link, boolean inward) {
    return ledger.history().latestUsage().getLinksList().stream()
        .filter(usage -> usage.getLink().equals(link))
        .filter(inward ? LinkUsage::hasCountedIn : LinkUsage::hasCounted)
        .map(inward ? LinkUsage::getCountedIn : LinkUsage::getCounted)
        .findAny()
        .orElse(null);
  }
}
