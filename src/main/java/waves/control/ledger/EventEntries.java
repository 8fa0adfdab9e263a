package waves.control.ledger;

import com.google.common.base.Ascii;
import com.google.common.collect.Iterables;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import waves.control.ledger.inventory.HallRack;
import waves.control.ledger.rows.VmState;
import waves.control.ledger.rows.VmTable;
import waves.control.proto.Attempt;
import waves.control.proto.EventRecord;
import waves.control.proto.EventRecord.Kind;
import waves.control.proto.Findings;
import waves.control.proto.Outcome;
import waves.control.proto.Request;
import waves.planner.work.Goal;
import waves.site.Host;

/**
 * Adds the events of one entry to the history. Each that is about a VM names its owner, if it has
 * one.
 */
public record EventEntries(Ledger ledger, long epochMs) {
  private static final int MOST_REASON_CHARS = 400;

  /**
   * What the events up to an index add up to, for a reader that cannot have them all. Any thread
   * may read it.
   */
  public record Sum(long index, Iterable<EventRecord> events) {}

  public static Sum sum(Ledger ledger, long epochMs) {
    VmTable vms = ledger.fleet().copyOfAll();
    List<EventRecord> standing = new EventEntries(ledger, epochMs).standing();
    return new Sum(
        ledger.events().lastIndex(),
        Iterables.concat(
            Iterables.transform(vms, vm -> located(vm).setEpochMs(epochMs).build()), standing));
  }

  /** An event for all that has begun and not ended. */
  private List<EventRecord> standing() {
    List<EventRecord.Builder> open = openDrains();
    if (ledger.transfers().isPreparing()) {
      open.add(aboutPreparation());
    }
    for (Attempt attempt : ledger.attempts().all()) {
      boolean committed = attempt.getOutcome() == Outcome.COMMITTED;
      if (committed || attempt.getOutcome() == Outcome.UNDECIDED || attempt.getDoubted()) {
        open.add(about(Kind.ADMITTED, attempt).setHost(attempt.getSource()));
      }
      if (committed) {
        open.add(about(Kind.SWITCHOVER, attempt));
      }
    }
    for (VmState vm : ledger.fleet().unwell()) {
      open.add(
          about(Kind.CHECK_FAILED, vm.name())
              .setReason(vm.observed().getFailedCheck().getReason()));
    }
    return Stream.concat(
            open.stream().map(event -> event.setEpochMs(epochMs).build()),
            Stream.concat(ledger.events().standing().stream(), ledger.events().troubles().stream())
                .map(event -> withPresentOwner(event).build()))
        .toList();
  }

  private EventRecord.Builder withPresentOwner(EventRecord event) {
    return event.getVm().isEmpty() ? event.toBuilder() : withOwner(ledger, event.toBuilder());
  }

  private List<EventRecord.Builder> openDrains() {
    List<EventRecord.Builder> open = new ArrayList<>();
    for (Request drain : ledger.fleet().hostDrains().open()) {
      String name = drain.getName();
      open.add(aboutDrain(Kind.DRAIN, name).setReason("asked for"));
      drain.getOutList().forEach(host -> open.add(aboutDrain(Kind.HOST_OUT, name).setHost(host)));
      if (!drain.getPaused().isEmpty()) {
        open.add(aboutDrain(Kind.DRAIN, name).setReason("paused: " + drain.getPaused()));
      }
    }
    String paused = ledger.fleet().evacuationPaused();
    if (!paused.isEmpty()) {
      open.add(aboutDrain(Kind.DRAIN, Goal.EVACUATION).setReason("paused: " + paused));
    }
    return open;
  }

  void ofMove(Kind kind, Attempt attempt, String reason) {
    if (kind == Kind.ADMITTED || kind == Kind.SWITCHOVER) {
      unblock(attempt.getVm());
    }
    add(about(kind, attempt).setReason(reason));
  }

  void ofDrain(Kind kind, String drain, String host, String reason) {
    add(aboutDrain(kind, drain).setHost(host).setReason(reason));
  }

  /** Tells of a preparation that an entry has begun or ended, whichever command did that. */
  void ofPreparation(boolean wasPreparing) {
    if (wasPreparing != ledger.transfers().isPreparing()) {
      add(aboutPreparation());
    }
  }

  private EventRecord.Builder aboutPreparation() {
    return EventRecord.newBuilder()
        .setKind(Kind.PREPARATION)
        .setReason(ledger.transfers().isPreparing() ? "asked for" : "ended");
  }

  /** The event's host is the VM's owner as ever, and a shut-off VM has none. */
  void ofLeaving(String vm, String host, boolean undone) {
    ofVm(Kind.LEFT_SHUT_OFF, vm, (undone ? "no longer left on " : "left on ") + host);
  }

  void ofVm(Kind kind, String vm, String reason) {
    add(about(kind, vm).setReason(reason));
  }

  /** Tells of a VM if new files have changed its owner. Either is null if the ledger lacks it. */
  void ofFiles(@Nullable VmState old, @Nullable VmState vm) {
    if (vm != null && (old == null || !owner(old).equals(owner(vm)))) {
      add(located(vm));
    } else if (vm == null && old != null && old.present()) {
      ofVm(Kind.GONE, old.name(), "the inventory no longer lists it");
    }
  }

  /** Tells of the beginning or the end of the operator's pause of all moves. */
  void ofPause(boolean paused, String user) {
    ofTrouble(
        EventRecord.newBuilder()
            .setKind(paused ? Kind.TROUBLE : Kind.TROUBLE_OVER)
            .setTrouble(EventRecord.Trouble.PAUSED)
            .setReason((paused ? "paused by " : "resumed by ") + user)
            .build());
  }

  private void ofTrouble(EventRecord event) {
    if (ledger.events().hasTrouble(event) != (event.getKind() == Kind.TROUBLE)) {
      add(withPresentOwner(event));
    }
  }

  /** Takes what a leader has found, as far as it is news and the ledger bears it out. */
  void ofFindings(Findings findings) {
    var racks = new SafeRacks(ledger);
    for (EventRecord found : findings.getEventsList()) {
      switch (found.getKind()) {
        case BLOCKED -> {
          String vm = found.getVm();
          boolean isDue =
              ledger.fleet().isToMove(vm) || FurtherHalls.leftApart(ledger.fleet()).containsKey(vm);
          if (isDue && !ledger.events().blocked().contains(vm)) {
            ofVm(Kind.BLOCKED, vm, found.getReason());
          }
        }
        case UNBLOCKED -> unblock(found.getVm());
        case RACK_SAFE, RACK_UNSAFE -> {
          boolean safe = found.getKind() == Kind.RACK_SAFE;
          HallRack rack = HallRack.of(found);
          boolean news = safe != ledger.events().isSafe(rack);
          if (news && (!safe || racks.objectionInLog(rack) == null)) {
            add(found.toBuilder());
          }
        }
        case TROUBLE, TROUBLE_OVER -> ofTrouble(found);
        default -> throw new IllegalStateException("no leader finds " + found.getKind());
      }
    }
  }

  /**
   * Withdraws what the entry has made untrue, so that readers hear of it before any move that
   * follows from it.
   */
  void review() {
    List<EventRecord> standing = ledger.events().standing();
    if (standing.isEmpty()) {
      return;
    }
    var racks = new SafeRacks(ledger);
    for (EventRecord event : standing) {
      if (event.getKind() == Kind.RACK_SAFE) {
        String why = racks.objectionInLog(HallRack.of(event));
        if (why != null) {
          add(event.toBuilder().setKind(Kind.RACK_UNSAFE).setReason(why));
        }
      } else if (!ledger.fleet().isToMove(event.getVm())) {
        unblock(event.getVm());
      }
    }
  }

  private void unblock(String vm) {
    if (ledger.events().blocked().contains(vm)) {
      add(about(Kind.UNBLOCKED, vm));
    }
  }

  private static EventRecord.Builder aboutDrain(Kind kind, String name) {
    return EventRecord.newBuilder().setKind(kind).setDrain(name);
  }

  private EventRecord.Builder about(Kind kind, Attempt attempt) {
    return about(kind, attempt.getVm())
        .setAttempt(attempt.getId())
        .setSource(attempt.getSource())
        .setDestination(attempt.getDestination());
  }

  private EventRecord.Builder about(Kind kind, String vm) {
    return withOwner(ledger, EventRecord.newBuilder().setKind(kind).setVm(vm));
  }

  private static EventRecord.Builder withOwner(Ledger ledger, EventRecord.Builder event) {
    return event.setHost(owner(ledger.fleet().find(event.getVm())));
  }

  private static EventRecord.Builder located(VmState vm) {
    return EventRecord.newBuilder()
        .setKind(vm.present() ? Kind.LISTED : Kind.GONE)
        .setVm(vm.name())
        .setHost(owner(vm));
  }

  private static String owner(@Nullable VmState vm) {
    return vm != null && vm.present() ? vm.host().name() : "";
  }

  /** No reader is to hear of a guest in a rack that it still takes to be safe. */
  private boolean entersSafeRack(EventRecord.Builder event) {
    return (event.getKind() == Kind.FOUND || event.getKind() == Kind.LISTED)
        && ledger.fleet().findHost(event.getHost()) instanceof Host host
        && ledger.events().isSafe(HallRack.of(host));
  }

  private void add(EventRecord.Builder event) {
    if (entersSafeRack(event)) {
      review();
    }
    event
        .setEpochMs(epochMs)
        .setReason(Ascii.truncate(event.getReason(), MOST_REASON_CHARS, "..."));
    ledger.events().add(event.build(), ledger.fleet().all().size());
  }
}
