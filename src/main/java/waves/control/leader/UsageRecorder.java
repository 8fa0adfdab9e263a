package waves.control.leader;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import waves.control.ledger.Ledger;
import waves.control.proto.CountedLoad;
import waves.control.proto.Entry;
import waves.control.proto.LinkUsage;
import waves.control.proto.Usage;
import waves.planner.Dispatcher;
import waves.planner.Outlook;

/** Logs the links' use and the work left while VMs are moving, so that reports survive failover. */
final class UsageRecorder {
  private static final double EVERY_S = 5;

  private final Ledger ledger;
  private final Outbox outbox;
  private final Leases leases;
  private final Map<String, Double> carriedBytes = new HashMap<>();
  private double recordedAtS = Session.LONG_AGO;

  UsageRecorder(Ledger ledger, Outbox outbox, Leases leases) {
    this.ledger = ledger;
    this.outbox = outbox;
    this.leases = leases;
  }

  void tick(Dispatcher dispatcher, long epochMs, double nowS) {
    int left = ledger.fleet().vmsLeft();
    var points = ledger.history().usage();
    boolean lastPointDue = !points.isEmpty() && points.getLast().getVmsLeft() > 0;
    if (nowS - recordedAtS < (left == 0 ? 1 : EVERY_S) || (left == 0 && !lastPointDue)) {
      return;
    }
    Outlook outlook = dispatcher.outlook(nowS);
    Usage.Builder usage =
        Usage.newBuilder()
            .setEpochMs(epochMs)
            .setVmsLeft(left)
            .setBytesLeft((double) ledger.fleet().bytesLeft())
            .setForecastS(outlook.remainingS());
    for (LinkAccount account : leases.crossings()) {
      double sinceBytes = account.carriedBytes - carriedBytes.getOrDefault(account.name, 0.0);
      carriedBytes.put(account.name, account.carriedBytes);
      LinkUsage.Builder link =
          LinkUsage.newBuilder()
              .setLink(account.name)
              .setMigrationBytesPerS(sinceBytes / (nowS - recordedAtS))
              .setBudgetBytesPerS((double) account.budgetBytesPerS);
      for (Outlook.LinkOutlook seen : outlook.links()) {
        if (seen.link().equals(account.name)) {
          link.setTenantBytesPerS(seen.tenantBytesPerS())
              .setChatterBytesPerS(seen.chatterBytesPerS())
              .setRoomBytesPerS(seen.roomBytesPerS());
          Optional.ofNullable(counted(seen)).ifPresent(link::setCounted);
        }
      }
      usage.addLinks(link);
    }
    recordedAtS = nowS;
    outbox.submit(Entry.newBuilder().setUsage(usage), Outbox.Then.NOTHING);
  }

  /** A leader with no counters of its own hands on what it was left. */
  private @Nullable CountedLoad counted(Outlook.LinkOutlook seen) {
    if (!Double.isFinite(seen.countersAgeS())) {
      return lastCounted(ledger, seen.link());
    }
    return CountedLoad.newBuilder()
        .setCapacityBytesPerS(seen.state().capacityBytesPerS())
        .setOthersBytesPerS(seen.state().tenantBytesPerS() + seen.chatterBytesPerS())
        .build();
  }

  /** What the latest point of the log says of the link's counters, if anything. */
  static @Nullable CountedLoad lastCounted(Ledger ledger, String link) {
    List<Usage> points = ledger.history().usage();
    return points.isEmpty()
        ? null
        : points.getLast().getLinksList().stream()
            .filter(usage -> usage.getLink().equals(link) && usage.hasCounted())
            .map(LinkUsage::getCounted)
            .findAny()
            .orElse(null);
  }
}
