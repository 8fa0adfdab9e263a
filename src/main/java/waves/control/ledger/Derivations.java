package waves.control.ledger;

import static java.util.Objects.requireNonNullElse;

import com.google.common.collect.Sets;
import java.util.Collection;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import waves.control.ledger.inventory.InventoryIntake.Difference;
import waves.control.ledger.rows.NamedRequests;
import waves.control.ledger.rows.VmState;
import waves.control.ledger.tables.RowChange;
import waves.control.proto.Request;

/**
 * Brings all that is derived up to date after a logged entry's rows have been stored: the states of
 * groups and VMs, and the controls. It changes no row, and visits only the VMs whose states can
 * depend on the stored ones.
 *
 * <p>If {@link VmStates#derive} or {@link Splits#derive} comes to read another table, say here
 * which VMs a change of that table concerns. The random logs fail until that is done.
 */
final class Derivations {
  private final Ledger ledger;
  private final Fleet fleet;

  /** The VMs to derive again, and more groups than theirs. */
  private final Set<String> vms = new LinkedHashSet<>();

  private final Set<String> groups = new HashSet<>();

  /** The hosts whose VMs are to be derived again, with the other members of their groups. */
  private final Set<String> hosts = new HashSet<>();

  private boolean allVms;
  private boolean drainsChanged;

  /** Whether any drain's hosts are concerned, and the VMs that are to move back. */
  private boolean allOut;

  private boolean movesBack;

  Derivations(Ledger ledger) {
    this.ledger = ledger;
    fleet = ledger.fleet();
  }

  void run() {
    Difference files = fleet.filesCodec().decoded();
    for (RowChange<String, VmState> change : fleet.changes()) {
      noteReplaced(change.old());
      vms.add(change.key());
    }
    groups.addAll(fleet.groups().changed());
    fleet.cloud().followStored().forEach(this::join);
    if (files != null) {
      follow(files);
    }
    fleet.requests().changes().forEach(this::follow);
    if (files != null || fleet.scopes().areChanged()) {
      allVms |= fleet.followClosedTargets();
      vms.addAll(fleet.index().askedBack);
      allOut = true;
      movesBack = true;
    }
    if (fleet.scopes().paused.isChanged()) {
      fleet.all().stream().filter(VmState::due).forEach(vm -> vms.add(vm.name()));
    }
    allOut |= fleet.hostDrains().beforeStart.isChanged();
    derive();
    if (drainsChanged) {
      ledger.followDrains();
    }
    ledger.followStored();
  }

  private void noteReplaced(@Nullable VmState old) {
    if (old != null) {
      groups.add(old.group());
      fleet.groups().noteChanged(old);
    }
  }

  /** Joins a VM's rows again, since the files or the cloud have changed its row or its host. */
  private void join(String name) {
    if (fleet.find(name) instanceof VmState vm && vms.add(name)) {
      noteReplaced(vm);
      fleet.replace(fleet.bare(vm.declared(), vm.observed(), vm.request()));
    }
  }

  private void follow(Difference files) {
    files.rows().forEach(this::join);
    files.hosts().forEach(host -> fleet.allOn(host).forEach(vm -> join(vm.name())));
    allVms |= !files.keepsHalls();
  }

  private void follow(RowChange<Long, Request> change) {
    Request old = requireNonNullElse(change.old(), Request.getDefaultInstance());
    Request next = requireNonNullElse(change.next(), Request.getDefaultInstance());
    if (old.getName().isEmpty() && next.getName().isEmpty()) {
      // Its members' rows change when it comes or goes, and the scopes follow its subject.
      allVms |=
          change.old() != null
              && change.next() != null
              && !old.toBuilder()
                  .clearSubject()
                  .build()
                  .equals(next.toBuilder().clearSubject().build());
      return;
    }
    boolean sameTerms = terms(old).equals(terms(next));
    if (sameTerms
        && old.getOutList().equals(next.getOutList())
        && old.getWaitingList().equals(next.getWaitingList())
        && old.getRunsList().equals(next.getRunsList())
        && old.getBackCount() == next.getBackCount()) {
      return;
    }
    drainsChanged = true;
    Set<String> was = new HashSet<>(old.getOutList());
    Set<String> now = new HashSet<>(next.getOutList());
    hosts.addAll(sameTerms ? Sets.symmetricDifference(was, now) : Sets.union(was, now));
    movesBack |= !sameTerms;
    // Other drains' guests follow those of a drain that has a whole hall out.
    allOut |=
        (isOfWholeHall(old) || isOfWholeHall(next))
            && (!sameTerms
                || (old.getBackCount() == 0) != (next.getBackCount() == 0)
                || !NamedRequests.hasHostsLeft(next));
  }

  private static boolean isOfWholeHall(Request drain) {
    return NamedRequests.emptiesAll(drain, drain.getSubject().getHall());
  }

  /** A request without its progress and its totals. A new field counts as one of its terms. */
  private static Request terms(Request request) {
    return request.toBuilder()
        .clearWaiting()
        .clearOut()
        .clearBack()
        .clearRuns()
        .clearWithRack()
        .clearGivenUp()
        .clearEmptied()
        .clearEmptiedEpochMs()
        .clearUnvouched()
        .clearMoved()
        .clearFirstMoveEpochMs()
        .clearLastSwitchEpochMs()
        .clearVmsGivenUp()
        .clearVmsLost()
        .clearFirstLost()
        .clearNotPutBack()
        .clearTurns()
        .clearWaitingLeastS()
        .build();
  }

  /** Groups come first, since they need only their members' rows, and a VM needs its group. */
  private void derive() {
    if (allOut) {
      hosts.addAll(fleet.hostDrains().out());
    }
    fleet.withMatesOn(hosts).forEach(vm -> vms.add(vm.name()));
    if (movesBack) {
      vms.addAll(fleet.index().undoing);
    }
    if (allOut || drainsChanged) {
      fleet.groups().open().forEach(split -> vms.addAll(fleet.members(split.getGroup())));
    }
    Collection<VmState> stale =
        allVms
            ? fleet.copyOfAll()
            : vms.stream().map(fleet::find).filter(Objects::nonNull).toList();
    stale.forEach(vm -> groups.add(vm.group()));
    groups.remove("");
    List<String> changed = groups.stream().filter(fleet.groups()::deriveStored).toList();
    stale.forEach(fleet::refresh);
    changed.forEach(group -> fleet.get(fleet.members(group)).forEach(fleet::refresh));
    fleet.groups().takeGoalsChanged();
  }
}
