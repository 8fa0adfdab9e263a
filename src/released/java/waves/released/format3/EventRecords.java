package waves.released.format3;

import com.google.common.base.Ascii;
import java.util.List;
import org.jspecify.annotations.Nullable;
import waves.released.format3.proto.Attempt;
import waves.released.format3.proto.EventRecord;
import waves.released.format3.proto.EventRecord.Kind;
import waves.released.format3.proto.Findings;
import waves.released.site.Host;

/**
 * Adds the events of one entry to the history. Each that is about a VM names its owner, if it has
 * one.
 */
final class EventRecords {
  private static final int MOST_REASON_CHARS = 400;

  private final Ledger ledger;
  private final EventHistory history;
  private final long epochMs;

  EventRecords(Ledger ledger, long epochMs) {
    this.ledger = ledger;
    this.history = ledger.events();
    this.epochMs = epochMs;
  }

  /**
   * Format 1 had no events, and its snapshots were taken at any point. So that all replicas count
   * alike, the history begins after those entries, with where each VM is.
   */
  void beginIfDue() {
    if (!history.hasBegun() && ledger.hasInventory() && ledger.format().atLeast(Format.V2)) {
      history.begin();
      ledger.fleet().all().forEach(vm -> add(located(vm)));
    }
  }

  void ofMove(Kind kind, Attempt attempt, String reason) {
    if (kind == Kind.ADMITTED || kind == Kind.SWITCHOVER) {
      unblock(attempt.getVm());
    }
    add(
        about(kind, attempt.getVm())
            .setAttempt(attempt.getId())
            .setSource(attempt.getSource())
            .setDestination(attempt.getDestination())
            .setReason(reason));
  }

  void ofVm(Kind kind, String vm, String reason) {
    add(about(kind, vm).setReason(reason));
  }

  /** Tells where a new inventory differs from the old on a VM's owner. */
  void ofInventory(Fleet old) {
    Fleet fleet = ledger.fleet();
    int carried = 0;
    for (Tracked vm : fleet.all()) {
      Tracked known = old.find(vm.name(), carried);
      carried += known == null ? 0 : 1;
      if (known == null || !owner(known).equals(owner(vm))) {
        add(located(vm));
      }
    }
    if (carried < old.all().size()) {
      for (Tracked vm : old.all()) {
        if (vm.present() && fleet.find(vm.name()) == null) {
          ofVm(Kind.GONE, vm.name(), "the inventory no longer lists it");
        }
      }
    }
  }

  /** Takes what a leader has found, as far as it is news and the ledger bears it out. */
  void ofFindings(Findings findings) {
    var racks = new SafeRacks(ledger);
    for (EventRecord found : findings.getEventsList()) {
      String rack = found.getRack();
      boolean here = found.getHall().equals(ledger.fleet().inventory().getFromHall());
      switch (found.getKind()) {
        case BLOCKED -> {
          if (ledger.fleet().isToMove(found.getVm())
              && !history.blocked().contains(found.getVm())) {
            ofVm(Kind.BLOCKED, found.getVm(), found.getReason());
          }
        }
        case UNBLOCKED -> unblock(found.getVm());
        case RACK_SAFE -> {
          if (here && !history.safeRacks().contains(rack) && racks.objectionInLog(rack) == null) {
            add(found.toBuilder());
          }
        }
        case RACK_UNSAFE -> {
          if (here && history.safeRacks().contains(rack)) {
            add(found.toBuilder());
          }
        }
        default -> throw new IllegalStateException("no leader finds " + found.getKind());
      }
    }
  }

  /**
   * Withdraws what the entry has made untrue, so that readers hear of it before any move that
   * follows from it.
   */
  void review() {
    List<EventRecord> standing = history.standing();
    if (standing.isEmpty()) {
      return;
    }
    var racks = new SafeRacks(ledger);
    for (EventRecord event : standing) {
      if (event.getKind() == Kind.RACK_SAFE) {
        String why =
            event.getHall().equals(ledger.fleet().inventory().getFromHall())
                ? racks.objectionInLog(event.getRack())
                : event.getHall() + " is no longer being emptied";
        if (why != null) {
          add(event.toBuilder().setKind(Kind.RACK_UNSAFE).setReason(why));
        }
      } else if (!ledger.fleet().isToMove(event.getVm())) {
        unblock(event.getVm());
      }
    }
  }

  private void unblock(String vm) {
    if (history.blocked().contains(vm)) {
      add(about(Kind.UNBLOCKED, vm));
    }
  }

  private EventRecord.Builder about(Kind kind, String vm) {
    return withOwner(ledger, EventRecord.newBuilder().setKind(kind).setVm(vm));
  }

  private static EventRecord.Builder withOwner(Ledger ledger, EventRecord.Builder event) {
    return event.setHost(owner(ledger.fleet().find(event.getVm())));
  }

  private static EventRecord.Builder located(Tracked vm) {
    return EventRecord.newBuilder()
        .setKind(vm.present() ? Kind.LISTED : Kind.GONE)
        .setVm(vm.name())
        .setHost(owner(vm));
  }

  private static String owner(@Nullable Tracked vm) {
    return vm != null && vm.present() ? vm.host().name() : "";
  }

  /** No reader is to hear of a guest in a rack that it still takes to be safe. */
  private boolean entersSafeRack(EventRecord.Builder event) {
    return ledger.format().atLeast(Format.V3)
        && (event.getKind() == Kind.FOUND || event.getKind() == Kind.LISTED)
        && ledger.fleet().findHost(event.getHost()) instanceof Host host
        && history.safeRacks().contains(host.rack());
  }

  private void add(EventRecord.Builder event) {
    if (history.hasBegun()) {
      if (entersSafeRack(event)) {
        review();
      }
      event
          .setEpochMs(epochMs)
          .setReason(Ascii.truncate(event.getReason(), MOST_REASON_CHARS, "..."));
      history.add(event.build(), ledger.fleet().all().size());
    }
  }
}
