package waves.control.ledger;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import waves.control.ledger.Ledger.Applied;
import waves.control.ledger.inventory.InventoryIntake;
import waves.control.ledger.inventory.SiteIndex;
import waves.control.ledger.tables.Changes;
import waves.control.proto.Attempt;
import waves.control.proto.Entry;
import waves.control.proto.Reply;

/**
 * Decides what an entry does. The rules check the entry's body against the state that they find, so
 * the first decision stands whatever its proposer believed. They run once, on the leader, and never
 * at replay, so a release may change them without changing what its stored logs mean.
 */
final class LedgerRules {
  /**
   * What the rules made of one entry.
   *
   * @param intake that of the entry's command, if it has an inventory
   */
  record Decided(Applied applied, Changes changes, @Nullable InventoryIntake intake) {}

  private LedgerRules() {}

  /**
   * Throws only for an entry of another format. If a rule throws, the replaced rows are put back,
   * the fault is returned, and the ledger is repaired.
   *
   * @param prepared the intake of the entry's command, if the caller has made it already
   */
  static Decided decide(Ledger ledger, Entry entry, @Nullable InventoryIntake prepared) {
    Ledger.requireFormat(entry.getVersion(), "log entry");
    long epochMs = entry.getEpochMs();
    SiteIndex files = ledger.fleet().files();
    List<Attempt> changed = new ArrayList<>();
    List<RuntimeException> faults = new ArrayList<>(0);
    InventoryIntake intake = prepared;
    Reply reply;
    ledger.tables().begin();
    try {
      ledger.archive().mayClose(entry.getCommand().hasSurvey() || entry.getCommand().hasEvacuate());
      intake = prepared != null ? prepared : InventoryIntake.of(entry, files);
      reply = carryOut(ledger, entry, intake, changed);
    } catch (RuntimeException e) {
      faults.add(new IllegalStateException("a " + entry.getBodyCase() + " entry failed", e));
      ledger.tables().end().undo();
      ledger.forgetNotes();
      ledger.tables().begin();
      changed.clear();
      reply = entry.hasCommand() ? Commands.refusal(Commands.FAILED, epochMs).build() : null;
    }
    ledger.archive().mayClose(false);
    boolean local = faults.isEmpty() && files.equals(ledger.fleet().files());
    Repairs.check(
        ledger,
        new AttemptEntries(
            ledger,
            epochMs,
            entry.getUnconfirmedList(),
            changed,
            new EventEntries(ledger, epochMs)),
        local ? changed : ledger.attempts().all(),
        breach -> faults.add(new IllegalStateException(breach)));
    var applied = new Applied(changed, ledger.transfers().takeChanged(), reply, faults);
    return new Decided(applied, ledger.tables().end(), intake);
  }

  private static @Nullable Reply carryOut(
      Ledger ledger, Entry entry, @Nullable InventoryIntake intake, List<Attempt> changed) {
    Fleet fleet = ledger.fleet();
    long epochMs = entry.getEpochMs();
    long workBefore = ledger.workRevision();
    boolean wasPreparing = ledger.transfers().isPreparing();
    var told = new EventEntries(ledger, epochMs);
    var presences = new Presences(ledger, told, epochMs);
    var moves = new AttemptEntries(ledger, epochMs, entry.getUnconfirmedList(), changed, told);
    var hosts = new HostEntries(ledger, moves, presences);
    var copies = new SeedEntries(ledger, epochMs);
    var booked = new BookingEntries(ledger, epochMs);
    presences.expire();
    if (new DrainCommands(ledger, epochMs).startScheduled()) {
      ledger.followDrains();
      moves.abortUnwanted("a drain has started");
    }
    Reply reply = null;
    switch (entry.getBodyCase()) {
      case COMMAND -> reply = new Commands(ledger, moves, hosts, epochMs).apply(entry, intake);
      case PROOF -> {
        entry.getProof().getAllowancesList().forEach(moves::allow);
        entry.getProof().getCostsList().forEach(moves::noteCost);
      }
      case JOINED -> hosts.join(entry.getJoined());
      case ADMIT -> entry.getAdmit().getMovesList().forEach(moves::admit);
      case COMMIT -> moves.commit(entry.getCommit());
      case ABORT -> moves.abort(entry.getAbort());
      case SETTLE -> moves.settle(entry.getSettle());
      case REVERT -> moves.revert(entry.getRevert());
      case DISKS -> Eras.apply(ledger, entry.getDisks(), moves, entry.getEpochMs());
      case SEEDING -> copies.apply(entry.getSeeding(), moves);
      case BOOKINGS -> booked.apply(entry.getBookings());
      case HOST_KEY -> ledger.hostKeys().offered(entry.getHostKey(), ledger.settings());
      case RULING -> moves.rule(entry.getRuling());
      case RECONCILE -> hosts.reconcile(entry.getReconcile());
      case RETREAT -> moves.retreat(entry.getRetreat(), entry.getWaysBackList());
      case ADVANCE -> moves.advance(entry.getAdvance());
      case CLOUD -> new CloudEntries(ledger, moves, presences).apply(entry.getCloud());
      case USAGE ->
          ledger.history().add(entry.getUsage(), !fleet.hostDrains().wholeHalls().isEmpty());
      case FINDINGS -> {
        told.ofFindings(entry.getFindings());
        entry.getFindings().getSilentList().forEach(hosts::fellSilent);
        new DrainCommands(ledger, epochMs).noteEmptied(entry.getFindings().getEmptiedList());
      }
      case BODY_NOT_SET -> throw new IllegalStateException("a log entry of an unknown kind");
    }
    told.ofPreparation(wasPreparing);
    if (entry.hasCommand()) {
      new ShutOffVms(ledger).releaseLeft(moves, presences);
    }
    boolean started = fleet.setBeforeStart(epochMs < ledger.settings().getStartEpochMs());
    boolean mayChangeRoom =
        (reply != null && reply.getResult() == Reply.Result.ACCEPTED)
            || entry.hasFindings()
            || entry.hasSettle()
            || ledger.workRevision() != workBefore;
    if ((mayChangeRoom || entry.hasDisks() || entry.hasReconcile())
        && new ProgramRuns(ledger).presumeLost()) {
      ledger.followDrains();
      moves.abortUnwanted("a program may be working on its destination");
    }
    if ((mayChangeRoom || entry.hasCommit()) && new PutBacks(ledger, epochMs).takeTurns()) {
      ledger.followDrains();
      moves.abortUnwanted("a drain has taken its destination out");
    }
    if (new TargetedMoves(ledger, epochMs).beginNextStage()) {
      ledger.followDrains();
    }
    boolean redirected = mayChangeRoom && new FullHalls(ledger).review();
    if (fleet.groups().takeGoalsChanged() || started || redirected) {
      ledger.revise();
      moves.abortUnwanted("its group is no longer to move that way");
    }
    FinishedTimes.review(ledger);
    ledger.followDeadline();
    new DrainReturns(ledger, epochMs).endFinished();
    changed.forEach(copies::follow);
    changed.forEach(booked::follow);
    fleet.requests().dropUnused();
    if (entry.hasCommand() || entry.hasReconcile() || ledger.workRevision() != workBefore) {
      booked.reviewAll();
      told.review();
    }
    return reply;
  }
}
