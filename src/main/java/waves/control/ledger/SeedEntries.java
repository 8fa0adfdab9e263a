package waves.control.ledger;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.toMap;

import com.google.common.collect.Sets;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeSet;
import waves.control.ledger.rows.DiskCopies;
import waves.control.ledger.rows.VmState;
import waves.control.proto.Attempt;
import waves.control.proto.DeleteSetAside;
import waves.control.proto.DiskCopy;
import waves.control.proto.GuestDisk;
import waves.control.proto.HostSetAside;
import waves.control.proto.ObservedVm;
import waves.control.proto.Outcome;
import waves.control.proto.Reply;
import waves.control.proto.Seeding;
import waves.control.proto.SetAside;
import waves.control.proto.Transfer;
import waves.site.Host;

/** Applies the records and commands about copies of disks. One that no longer fits does nothing. */
record SeedEntries(Ledger ledger, long epochMs) {
  void apply(Seeding record, AttemptEntries moves) {
    record.getNotesList().forEach(this::note);
    record.getClearedList().forEach(this::settle);
    for (Seeding.End end : record.getEndsList()) {
      if (ledger.transfers().find(end.getTransfer()) instanceof Transfer seed
          && !seed.getEnded()
          && !seed.getMayHaveRun()) {
        end(seed, end.getReason());
        ledger.revise();
      }
    }
    record.getOpensList().forEach(this::open);
    if (record.getEndsCount() > 0) {
      moves.abortUnwanted("the copies of its disks were given up");
    }
  }

  private void open(Seeding.Open asked) {
    Fleet fleet = ledger.fleet();
    if (fleet.find(asked.getVm()) instanceof VmState vm
        && fleet.findHost(asked.getDestination()) instanceof Host host
        && Admissions.maySeed(ledger, vm, host)) {
      long id = ledger.attempts().lastId() + 1;
      ledger.attempts().setLastId(id);
      ledger
          .transfers()
          .put(
              Transfer.newBuilder()
                  .setId(id)
                  .setVm(vm.name())
                  .setSource(vm.host().name())
                  .setDestination(host.name())
                  .addAllDisks(ledger.diskRules().copies(vm))
                  .setDataBytes(requireNonNull(ledger.diskRules().move(vm)).bytes())
                  .setLocalBytes(vm.vm().disks().localBytes())
                  .build());
      ledger.revise();
    }
  }

  private void note(Seeding.Note note) {
    if (ledger.transfers().find(note.getTransfer()) instanceof Transfer seed) {
      long seededEpochMs = seed.getSeededEpochMs() != 0 ? seed.getSeededEpochMs() : epochMs;
      ledger
          .transfers()
          .put(
              seed.toBuilder()
                  .setWireBytes(seed.getWireBytes() + note.getMoreWireBytes())
                  .setSeededEpochMs(note.getSeeded() ? seededEpochMs : 0)
                  .build());
    }
  }

  private void settle(Seeding.Cleared cleared) {
    if (ledger.transfers().find(cleared.getTransfer()) instanceof Transfer transfer
        && transfer.getEnded()
        && DiskCopies.awaits(transfer, cleared.getHost())) {
      if (transfer.getSource().equals(cleared.getHost())) {
        ledger.attempts().freeAllowances(transfer.getId());
        ledger.transfers().put(transfer.toBuilder().setSourceSettled(true).build());
      } else {
        ledger.transfers().put(transfer.toBuilder().setDestinationSettled(true).build());
      }
    }
  }

  private void end(Transfer seed, String reason) {
    ledger.transfers().put(seed.toBuilder().setEnded(true).setEndReason(reason).build());
  }

  /**
   * Follows an attempt that has changed. Copies on which the guest may have run are kept until the
   * attempt's outcome is final, and are never a seed again.
   */
  void follow(Attempt attempt) {
    if (!attempt.hasDisks()
        || !(ledger.transfers().find(attempt.getDisks().getId()) instanceof Transfer seed)
        || seed.getEnded()) {
      return;
    }
    if (attempt.getDoubted() || attempt.getOutcome() == Outcome.COMMITTED) {
      ledger.transfers().put(seed.toBuilder().setMayHaveRun(true).build());
    } else if (attempt.getOutcome() == Outcome.LANDED) {
      end(seed, "its guest has moved");
      landed(attempt, seed);
    } else if (seed.getMayHaveRun()
        && ledger.attempts().ofVm(seed.getVm()).stream()
            .noneMatch(one -> one.getDoubted() || Attempts.isLive(one))) {
      end(seed, "its guest may have run on the copies");
      ledger.revise();
    }
  }

  /** The copies are the VM's disks now, which its new host's next listing will bear out. */
  private void landed(Attempt attempt, Transfer seed) {
    Map<String, DiskCopy> copies =
        seed.getDisksList().stream()
            .collect(toMap(DiskCopy::getName, copy -> copy, (first, _) -> first));
    ledger
        .fleet()
        .observe(
            seed.getVm(),
            row -> {
              for (GuestDisk.Builder disk : row.getDisksBuilderList()) {
                if (copies.get(disk.getName()) instanceof DiskCopy copy) {
                  disk.setStore(copy.getStore());
                }
              }
            });
    ledger
        .fleet()
        .changeJourney(
            attempt,
            journey ->
                journey
                    .setDiskBytes(seed.getDataBytes())
                    .setSeedWireBytes(journey.getSeedWireBytes() + seed.getWireBytes()));
  }

  Reply.Builder prepare(boolean on, boolean reindex) throws Refusal {
    DiskCopies transfers = ledger.transfers();
    if (on) {
      Evacuations.requireOne(ledger.fleet().files());
    }
    if (on != transfers.isPreparing() || reindex) {
      transfers.setPreparingSince(on ? epochMs : 0);
      ledger.revise();
    }
    Fleet fleet = ledger.fleet();
    return Reply.newBuilder()
        .setVms(
            (int)
                fleet.withDisks().stream()
                    .filter(vm -> ledger.diskRules().move(fleet.get(vm)) != null)
                    .count());
  }

  /** Marks the images that are set aside now. Any that come later need a command of their own. */
  Reply.Builder delete(DeleteSetAside asked) throws Refusal {
    if (asked.getEverything() == asked.getVmsCount() > 0) {
      throw new Refusal("name some VMs, or all of them, but not both");
    }
    Set<String> named = Set.copyOf(asked.getVmsList());
    Set<String> found = new HashSet<>();
    SortedSet<String> kept = new TreeSet<>();
    List<HostSetAside> marked = new ArrayList<>();
    for (HostSetAside host : ledger.transfers().setAside()) {
      Set<SetAside> images = new LinkedHashSet<>(host.getToDeleteList());
      for (SetAside image : host.getImagesList()) {
        if (asked.getEverything() && image.getKept()) {
          kept.add(image.getVm());
        } else if (asked.getEverything() || named.contains(image.getVm())) {
          requireSpare(image, asked);
          found.add(image.getVm());
          images.add(image);
        }
      }
      marked.add(host.toBuilder().clearToDelete().addAllToDelete(images).build());
    }
    if (!found.containsAll(named)) {
      throw new Refusal(
          "no disk of %s is set aside; see `waves disks`"
              .formatted(Collections.min(Sets.difference(named, found))));
    }
    marked.forEach(ledger.transfers()::put);
    Reply.Builder reply = Reply.newBuilder().setVms(found.size());
    return kept.isEmpty()
        ? reply
        : reply.setMessage(
            "the files of %s stay, since somebody may have used them while an agent was away; check them in `waves disks`, then run `waves disks --delete %s`"
                .formatted(
                    kept.size() == 1 ? kept.getFirst() : kept.size() + " VMs", kept.getFirst()));
  }

  private void requireSpare(SetAside image, DeleteSetAside asked) throws Refusal {
    if (asked.getEverything()
        && ledger.fleet().find(image.getVm()) instanceof VmState vm
        && vm.observed().getPresence() == ObservedVm.Presence.LOST) {
      throw new Refusal(
          "%s is lost, so its set-aside disks may be the last copies; name the VMs whose disks are to go"
              .formatted(vm.name()));
    }
  }
}
