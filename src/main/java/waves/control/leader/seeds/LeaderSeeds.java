package waves.control.leader.seeds;

import com.google.common.collect.Iterables;
import java.util.Collection;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;
import waves.control.SchedulerEffects;
import waves.control.leader.agents.AgentRegistry;
import waves.control.leader.leases.Leases;
import waves.control.leader.leases.Session;
import waves.control.leader.log.SubmittedEntries;
import waves.control.leader.moves.Urgency;
import waves.control.ledger.Ledger;
import waves.control.ledger.rows.DiskCopies;
import waves.control.proto.Assignments;
import waves.control.proto.DeleteDisks;
import waves.control.proto.Entry;
import waves.control.proto.HostSetAside;
import waves.control.proto.Listing;
import waves.control.proto.Report;
import waves.control.proto.Seeding;
import waves.control.proto.SetAside;
import waves.control.proto.ToAgent;
import waves.control.proto.Transfer;
import waves.control.proto.TransferReport;
import waves.planner.cost.Backlog;

/**
 * Keeps a {@link LeaderSeed} for each transfer, current with the log and the reports, and keeps the
 * hosts and the log current in turn.
 */
public final class LeaderSeeds {
  private static final double TELL_EVERY_S = 1;

  /** The log hears this often what the transfers that have leases have sent. */
  private static final double NOTE_EVERY_S = 60;

  private final long term;
  private final Ledger ledger;
  private final SubmittedEntries outbox;
  private final AgentRegistry registry;
  private final Leases leases;
  private final SchedulerEffects effects;
  private final Map<Long, LeaderSeed> byId = new LinkedHashMap<>();

  /** The hosts whose reports have yet to show that they know all their transfers. */
  private final Set<String> untold = new LinkedHashSet<>();

  /** Those that have changed since the leases were last chosen. */
  private final Set<LeaderSeed> stirred = new LinkedHashSet<>();

  private final Set<LeaderSeed> toNote = new LinkedHashSet<>();
  private final Set<Seeding.Cleared> cleared = new LinkedHashSet<>();
  private boolean logging;
  private double tellAtS;
  private double noteAtS;

  LeaderSeeds(
      long term,
      Ledger ledger,
      SubmittedEntries outbox,
      AgentRegistry registry,
      Leases leases,
      SchedulerEffects effects) {
    this.term = term;
    this.ledger = ledger;
    this.outbox = outbox;
    this.registry = registry;
    this.leases = leases;
    this.effects = effects;
    tellAtS = Session.LONG_AGO;
    noteAtS = Session.LONG_AGO;
  }

  /** Oldest first. */
  Collection<LeaderSeed> all() {
    return byId.values();
  }

  /** The VM's transfer that has not ended, if it has one. */
  @Nullable LeaderSeed of(String vm) {
    return ledger.transfers().seedOf(vm) instanceof Transfer seed ? byId.get(seed.getId()) : null;
  }

  void takeStirred(Consumer<LeaderSeed> taker) {
    stirred.removeIf(seed -> {
      taker.accept(seed);
      return true;
    });
  }

  /** Follows the log, and tells the hosts of the transfers that have begun or ended. */
  public void follow(Collection<Transfer> changed, double nowS) {
    Set<String> hosts = new LinkedHashSet<>();
    for (Transfer transfer : changed) {
      boolean isNew = !byId.containsKey(transfer.getId());
      LeaderSeed seed = byId.computeIfAbsent(transfer.getId(), _ -> new LeaderSeed(transfer, nowS));
      if (isNew || transfer.getEnded() != seed.transfer.getEnded()) {
        Collections.addAll(hosts, transfer.getDestination(), transfer.getSource());
        stirred.add(seed);
      }
      seed.transfer = transfer;
      if (transfer.getSourceSettled() && transfer.getDestinationSettled()) {
        byId.remove(transfer.getId());
      }
    }
    untold.addAll(hosts);
    hosts.forEach(this::tell);
  }

  /** A host that is told of a transfer reports at once. */
  void tell(String host) {
    if (registry.isConnected(host) && ledger.transfers().countAwaiting(host) > 0) {
      send(host, Assignments.newBuilder().addAllTransfers(ledger.transfers().awaiting(host)));
    }
  }

  private void send(String host, Assignments.Builder notice) {
    effects.send(
        host, ToAgent.newBuilder().setAssignments(notice.setEra(ledger.era().getNumber())).build());
  }

  /** Takes a fresh report. */
  public Urgency hear(String host, Report report, double nowS) {
    Urgency urgency = Urgency.NONE;
    int known = 0;
    for (int i = 0; i < report.getTransfersCount(); i++) {
      TransferReport part = report.getTransfers(i);
      boolean isClear = part.getStage() == TransferReport.Stage.CLEARED;
      if (!(byId.get(part.getTransfer()) instanceof LeaderSeed seed
          && DiskCopies.awaits(seed.transfer, host))) {
        dismiss(host, part.getTransfer(), isClear);
        continue;
      }
      known += isClear == seed.transfer.getEnded() ? 1 : 0;
      if (isClear) {
        cleared.add(
            Seeding.Cleared.newBuilder().setTransfer(part.getTransfer()).setHost(host).build());
      }
      if (seed.transfer.getSource().equals(host)) {
        urgency = urgency.or(hearSource(seed, report, part, nowS));
      }
    }
    if (known == ledger.transfers().countAwaiting(host)) {
      untold.remove(host);
    } else {
      untold.add(host);
    }
    return urgency;
  }

  private Urgency hearSource(LeaderSeed seed, Report report, TransferReport part, double nowS) {
    boolean news = part.getStage() != seed.stage() || !seed.isHeard();
    seed.hear(part, report.getIncarnation(), nowS);
    stirred.add(seed);
    if (!seed.transfer.getEnded() && seed.isSeeded() == (seed.transfer.getSeededEpochMs() == 0)) {
      toNote.add(seed);
    }
    boolean freed = false;
    if (seed.lease instanceof SeedLease lease) {
      news |= !lease.flight.reports.sourceHeard();
      freed = lease.hear(report, part, term, leases.receipts(), nowS);
    } else if (seed.unloggedWireBytes > 0) {
      toNote.add(seed);
    }
    return news ? Urgency.STEER : freed ? Urgency.FOLLOW_UP : Urgency.NONE;
  }

  /**
   * A host may hold a transfer that a restored log has lost. One with a later id than this ledger
   * knows is a newer leader's, and is left alone.
   */
  private void dismiss(String host, long id, boolean isClear) {
    if (id <= ledger.attempts().lastId()) {
      Transfer.Builder ended =
          Transfer.newBuilder()
              .setId(id)
              .setEnded(true)
              .setSourceSettled(true)
              .setDestinationSettled(true);
      send(
          host,
          isClear
              ? Assignments.newBuilder().addSettled(id)
              : Assignments.newBuilder().addTransfers(ended));
    }
  }

  void note(LeaderSeed seed) {
    toNote.add(seed);
  }

  public void tick(double nowS) {
    if (nowS >= tellAtS) {
      tellAtS = nowS + TELL_EVERY_S;
      untold.removeIf(host -> ledger.transfers().countAwaiting(host) == 0);
      untold.forEach(this::remind);
      var gate = new DeletionGate(ledger);
      ledger.transfers().setAside().forEach(host -> orderDeletions(host, gate));
    }
    if (nowS >= noteAtS) {
      noteAtS = nowS + NOTE_EVERY_S;
      all().stream().filter(seed -> seed.unloggedWireBytes > 0).forEach(toNote::add);
    }
    if (!logging && toNote.size() + cleared.size() > 0) {
      log();
    }
  }

  /** Nobody will clear up on a host that files have dropped and that has no agent. */
  private void remind(String host) {
    tell(host);
    if (ledger.fleet().findHost(host) == null
        && !registry.isConnected(host)
        && !registry.isCallingRoll()) {
      ledger.transfers().awaiting(host).stream()
          .filter(Transfer::getEnded)
          .forEach(transfer ->
              cleared.add(
                  Seeding.Cleared.newBuilder()
                      .setTransfer(transfer.getId())
                      .setHost(host)
                      .build()));
    }
  }

  private void orderDeletions(HostSetAside host, DeletionGate gate) {
    if (!(registry.find(host.getHost()) instanceof Session session
        && session.listing instanceof Listing listing)) {
      return;
    }
    for (SetAside image :
        Iterables.filter(host.getToDeleteList(), one -> gate.lets(listing, one))) {
      DeleteDisks.Builder order =
          DeleteDisks.newBuilder()
              .setVm(image.getVm())
              .setAttempt(image.getAttempt())
              .setPath(image.getPath())
              .setEvenIfKept(image.getKept())
              .setWrittenEpochNs(image.getWrittenEpochNs());
      effects.send(host.getHost(), ToAgent.newBuilder().setDeleteDisks(order).build());
    }
  }

  private void log() {
    Seeding.Builder record = Seeding.newBuilder().addAllCleared(cleared);
    for (LeaderSeed seed : toNote) {
      record
          .addNotesBuilder()
          .setTransfer(seed.transfer.getId())
          .setSeeded(seed.isSeeded())
          .setMoreWireBytes(seed.unloggedWireBytes);
      seed.unloggedWireBytes = 0;
    }
    cleared.clear();
    toNote.clear();
    logging = true;
    outbox.submit(Entry.newBuilder().setSeeding(record), (_, _) -> logging = false);
  }

  /** {@code byItsHost} says whether a seed fails where another destination might do better. */
  List<SeedFinding> findings(Predicate<LeaderSeed> byItsHost, double nowS) {
    return all().stream()
        .filter(seed -> !seed.transfer.getEnded())
        .map(seed ->
            new SeedFinding(
                seed.transfer.getVm(),
                seed.isSeeded(),
                seed.leftBytes(),
                seed.packed(),
                seed.failure(nowS),
                byItsHost.test(seed)))
        .toList();
  }

  /** Copies the seeds' progress now. The night deals with their failures as they come. */
  UnaryOperator<Backlog> measured() {
    List<SeedFinding> progress = findings(_ -> false, Session.LONG_AGO);
    return backlog -> SeedFinding.appliedTo(backlog, progress);
  }
}
