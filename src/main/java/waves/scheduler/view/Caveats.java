package waves.scheduler.view;

import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Stream;
import waves.control.proto.Scope;
import waves.scheduler.api.DiskStatus;
import waves.scheduler.api.DrainStatus;
import waves.scheduler.api.HostStatus;
import waves.scheduler.api.RackStatus;
import waves.scheduler.api.SchedulerPlace;
import waves.scheduler.api.Status;
import waves.scheduler.api.Status.State;
import waves.scheduler.api.Verdict.Caveat;
import waves.scheduler.api.Verdict.Kind;

/**
 * Finds what will be amiss even when every VM that is due has moved. It reads the rows that say
 * which racks are safe, so whatever keeps an emptied rack from being safe is a caveat too.
 */
final class Caveats {
  private final StatusSnapshot.Facts facts;
  private final VmIndex index;
  private final HostRows.Sheet sheet;
  private final State state;
  private final Status.Counts vms;
  private final List<HostStatus> hall;

  /** The hosts that are to end empty. Where no VM stays, those are all of the hall's. */
  private final Predicate<String> toEmpty;

  private final List<Caveat> found = new ArrayList<>();

  Caveats(
      StatusSnapshot.Facts facts,
      VmIndex index,
      HostRows.Sheet sheet,
      State state,
      Status.Counts vms) {
    this.facts = facts;
    this.index = index;
    this.sheet = sheet;
    this.state = state;
    this.vms = vms;
    hall = sheet.hosts().stream().filter(host -> isInHall(host.hall())).toList();
    Scope emptying = facts.emptying();
    toEmpty =
        emptying.getWholeHall() || vms.staying() == 0
            ? _ -> true
            : Set.copyOf(emptying.getHostsList())::contains;
  }

  List<Caveat> list(
      EvacuationProgress errand,
      List<Status.Split> splits,
      List<DrainStatus> drains,
      DiskStatus disks) {
    ofVms(errand, splits);
    if (state == State.MOVING && facts.outlook().isStalled()) {
      add(Kind.STALLED, vms.waiting() + vms.moving(), "VM", "stalled", false, List.of());
    }
    if (disks.preparingSinceEpochMs() != null
        && (state == State.IDLE || state == State.SCHEDULED)) {
      int failed = disks.indexes() instanceof DiskStatus.Indexes indexes ? indexes.failed() : 0;
      add(
          Kind.UNPREPARED,
          disks.blocked() + failed,
          "VM",
          "that cannot be prepared",
          false,
          List.of());
    }
    List<String> ailing =
        drains.stream().filter(DrainStatus::needsAttention).map(DrainStatus::name).toList();
    boolean anyLost = drains.stream().anyMatch(drain -> drain.needsAttention() && drain.lost() > 0);
    String trouble = anyLost ? "in trouble, with VMs lost" : "paused, blocked or late";
    add(Kind.DRAINS, ailing.size(), "drain", trouble, false, ailing);
    List<String> brokenSpreads = index.brokenSpreads(facts.vms());
    add(Kind.BROKEN_SPREADS, brokenSpreads.size(), "spread rule", "broken", false, brokenSpreads);
    ofHosts();
    ofSchedulers(drains);
    // The record of an earlier evacuation calls no rack safe, so its racks say nothing.
    if (!facts.powerOff().closed() && found.stream().noneMatch(Caveat::doubt)) {
      ofRacks();
    }
    return List.copyOf(found);
  }

  private void ofVms(EvacuationProgress errand, List<Status.Split> splits) {
    add(Kind.CANCELLED, errand.givenUp(), "VM", "cancelled", false, List.of());
    // A pause with no evacuation is not idle, and yet nothing is meant to leave the hall.
    boolean asked = state != State.IDLE && (state != State.PAUSED || vms.due() > 0);
    if (asked && !facts.returnsUnswapped()) {
      String where = state == State.DONE ? "still in the hall" : "to stay in the hall";
      add(
          Kind.STAYING,
          vms.staying() - errand.givenUp() + errand.stranded(),
          "VM",
          where,
          false,
          List.of());
    }
    add(Kind.RETURNING, vms.returning(), "VM", "moving back", false, List.of());
    List<String> overdue =
        splits.stream().filter(one -> one.forS() > one.limitS()).map(Status.Split::group).toList();
    add(Kind.SPLIT_GROUPS, overdue.size(), "group", "split for too long", true, overdue);
    List<String> unwell = List.copyOf(facts.failedChecks().keySet());
    add(Kind.FAILED_CHECKS, unwell.size(), "VM", "unwell after moving", true, unwell);
    List<String> unchecked = facts.unchecked();
    add(Kind.UNCHECKED_VMS, unchecked.size(), "VM", "unchecked after moving", false, unchecked);
    add(Kind.UNKNOWN, vms.unknown(), "VM", "unknown", true, List.of());
    // The evacuation may be what ended a lost VM, so only the operator can call that done.
    add(Kind.LOST, vms.lost(), "VM", "lost", true, List.of());
    add(Kind.GONE, vms.gone() - vms.lost(), "VM", "gone", false, List.of());
    add(Kind.ON_SILENT_HOSTS, vms.onSilentHosts(), "VM", "on silent hosts", true, List.of());
  }

  private void ofSchedulers(List<DrainStatus> drains) {
    List<String> atRisk =
        SchedulersAtRisk.ifMajority(facts, drains).stream().map(SchedulerPlace::words).toList();
    String rest = "of %d in what is being emptied".formatted(facts.schedulers().size());
    add(Kind.SCHEDULERS, atRisk.size(), "scheduler", rest, false, atRisk);
  }

  private void ofHosts() {
    List<Status.Stray> strays =
        facts.hosts().stream()
            .filter(host -> !host.strays().isEmpty() && isInHall(host.host().hall()))
            .flatMap(host -> host.strays().stream())
            .toList();
    add(
        Kind.STRAYS,
        strays.size(),
        "stray guest",
        "in the hall",
        strays.stream().map(Status.Stray::host).anyMatch(toEmpty),
        strays.stream().map(Status.Stray::guest).toList());

    // Such a host could stand in any rack.
    List<String> unlisted = facts.unlisted();
    boolean doubt = hall.stream().map(HostStatus::host).anyMatch(toEmpty);
    add(Kind.UNLISTED_HOSTS, unlisted.size(), "host", "not in the inventory", doubt, unlisted);

    List<String> silent = hall.stream().filter(HostStatus::overdue).map(HostStatus::host).toList();
    doubt = silent.stream().anyMatch(toEmpty);
    add(Kind.SILENT_HOSTS, silent.size(), "host", "of the hall silent", doubt, silent);

    List<String> unchecked =
        sheet.hosts().stream().filter(this::isUnchecked).map(HostStatus::host).toList();
    add(Kind.UNCHECKED_HOSTS, unchecked.size(), "host", "yet to report", true, unchecked);
  }

  /**
   * A new leader has yet to hear some agents. The last step of a move counts only at the end, since
   * some host is always taking one during the night.
   */
  private boolean isUnchecked(HostStatus host) {
    if (!host.connected()) {
      return host.awaited();
    }
    return state == State.DONE
        && isInHall(host.hall())
        && !host.overdue()
        && !facts.powerOff().closed()
        && (host.awaited() || facts.powerOff().settling().contains(host.host()));
  }

  private void ofRacks() {
    List<RackStatus> racks = sheet.racks().stream().filter(this::isUnsafeThoughEmptied).toList();
    Map<String, String> storage = racksOfStoresInUse();
    List<String> reasons =
        Stream.concat(
                racks.stream().flatMap(rack -> rack.reasons().stream()), storage.values().stream())
            .distinct()
            .toList();
    add(
        Kind.UNSAFE_RACKS,
        racks.size() + storage.size(),
        "rack",
        "not safe to power off",
        true,
        reasons);
  }

  /** By rack, why one that has only storage must stay on in an emptied hall. */
  private Map<String, String> racksOfStoresInUse() {
    Map<String, String> reasons = new TreeMap<>();
    if (state != State.DONE || !facts.emptying().getWholeHall()) {
      return reasons;
    }
    new StorageRacks(facts, sheet.racks())
        .uses()
        .forEach((rack, use) -> {
          if (!use.isClear()) {
            reasons.put(rack, "in %s, %s".formatted(rack, use.reason()));
          }
        });
    return reasons;
  }

  /** During the night, a rack that is occupied or reserved may only be waiting for a move. */
  private boolean isUnsafeThoughEmptied(RackStatus rack) {
    return rack.state() != HostStatus.State.EMPTY
        && (state == State.DONE || rack.state() == HostStatus.State.UNKNOWN)
        && rack.hosts().stream().allMatch(host -> host.vms() == 0 && !host.awaited())
        && rack.hosts().stream().map(HostStatus::host).anyMatch(toEmpty);
  }

  private boolean isInHall(String name) {
    return name.equals(facts.rows().fromHall());
  }

  private void add(
      Kind kind, int count, String noun, String rest, boolean doubt, Collection<String> details) {
    if (count > 0) {
      String words = "%,d %s%s %s".formatted(count, noun, count == 1 ? "" : "s", rest);
      List<String> first = details.stream().limit(Status.MOST_LISTED).toList();
      found.add(new Caveat(kind, count, words, doubt, first));
    }
  }
}
