package waves.control.ledger;

import static java.util.stream.Collectors.toSet;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashSet;
import java.util.Set;
import java.util.function.UnaryOperator;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import waves.control.ledger.inventory.InventoryIntake;
import waves.control.ledger.rows.VmState;
import waves.control.proto.Attempt;
import waves.control.proto.Entry;
import waves.control.proto.Proof;
import waves.control.proto.Reply;
import waves.control.proto.Snapshot;
import waves.site.Host;

/** What replay does, for logs of every kind of entry in any order. */
class RandomLogsTest {
  private static final int ENTRIES = 300;

  /** {@code -Dreplay.seeds=N} runs more. */
  @Test
  void theLedgerStaysWholeAndASnapshotLosesNothing() {
    LongStream.range(0, Long.getLong("replay.seeds", 100))
        .forEach(seed -> replayTwice(seed, UnaryOperator.identity()));
  }

  @Test
  void andWithDisksCloudsAndMovesThatLand() {
    LongStream.range(0, Long.getLong("replay.seeds", 60))
        .forEach(seed -> replayTwice(seed, RandomEntries::withLandings));
  }

  @Test
  void soItDoesWithDrainsOfHostsWhichGetNoGuestOnceEmpty() {
    LongStream.range(0, Long.getLong("replay.seeds", 200))
        .forEach(seed -> replayTwice(seed, RandomEntries::withDrains));
  }

  @Test
  void soItDoesWithVmsThatAreShutOffStartedAndLeft() {
    LongStream.range(0, Long.getLong("replay.seeds", 60))
        .forEach(seed -> replayTwice(seed, RandomEntries::withShutOffVms));
  }

  @Test
  void soItDoesWithTargetsAndDrainsThatPutTheirVmsBack() {
    LongStream.range(0, Long.getLong("replay.seeds", 20))
        .forEach(seed -> replayTwice(seed, RandomEntries::withTargets));
  }

  /** The hosts that a read could call empty, of those that are out or in the hall to evacuate. */
  static Set<String> emptyHosts(Ledger ledger) {
    if (!ledger.hasInventory()) {
      return Set.of();
    }
    PowerOff rule = PowerOff.of(ledger, false);
    var sight = new PowerOff.Sight(false, true, false, 0, "");
    return ledger.fleet().site().hosts().stream()
        .filter(host -> rule.drained().contains(host.name()) || host.hall().equals(rule.hall()))
        .filter(host ->
            rule.judge(host, sight, ledger.fleet().allOn(host.name()).size(), 0).reason() == null)
        .map(Host::name)
        .collect(toSet());
  }

  /** The open attempts that a rule forbids, or whose destinations lack the room. */
  private static Set<Long> unsoundAttempts(Ledger ledger) {
    Set<Long> unsound = new HashSet<>();
    for (Attempt attempt : ledger.attempts().undecided()) {
      VmState vm = ledger.fleet().get(attempt.getVm());
      Host to = ledger.fleet().host(attempt.getDestination());
      if (vm.heldBy() != null
          || !Admissions.isWanted(ledger, vm, to, attempt.getStaged())
          || !Admissions.hasRoom(ledger, vm, to)) {
        unsound.add(attempt.getId());
      }
    }
    return unsound;
  }

  private static void replayTwice(long seed, UnaryOperator<RandomEntries> kinds) {
    var ledger = new Ledger();
    var restored = new Ledger();
    var entries = kinds.apply(new RandomEntries(seed, ledger));
    Set<String> empty = new HashSet<>();
    for (int i = 0; i < ENTRIES; i++) {
      Entry entry = entries.next();
      empty.addAll(emptyHosts(ledger));
      InventoryIntake intake = InventoryIntake.of(entry.getCommand());
      if (intake != null && ledger.hasInventory()) {
        intake.compareWith(ledger.fleet().files());
      }
      Snapshot before = LedgerSnapshots.take(ledger);
      boolean endsAWait = ledger.hasInventory() && ledger.fleet().hasSpentWait(entry.getEpochMs());
      Set<Long> unsound = unsoundAttempts(ledger);
      Ledger.Applied applied = ledger.apply(entry, intake);
      assertThat(applied.faults()).as("seed %d", seed).isEmpty();
      assertThat(Invariants.ofAll(ledger)).as("seed %d, %s", seed, entry).isEmpty();
      if (!endsAWait
          && entry.getReconcile().getFoundCount() + entry.getReconcile().getGoneCount() > 0) {
        assertThat(unsoundAttempts(ledger)).as("seed %d, %s", seed, entry).isSubsetOf(unsound);
      }
      if (entry.hasCommand() || entry.hasReconcile()) {
        // Only a drain's hosts stay closed whatever else is asked for, and a tenant may boot
        // anywhere.
        empty.retainAll(ledger.controls().emptied());
        empty.removeIf(host -> !ledger.fleet().allOn(host).isEmpty());
      }
      assertThat(ledger.attempts().undecided())
          .as("seed %d, %s", seed, entry)
          .noneMatch(attempt -> empty.contains(attempt.getDestination()));
      restored = i % 3 == 0 ? LedgerSnapshots.restore(before) : restored;
      assertThat(restored.apply(entry)).as("seed %d", seed).isEqualTo(applied);
      Snapshot after = LedgerSnapshots.take(ledger);
      assertThat(LedgerSnapshots.take(restored)).as("seed %d", seed).isEqualTo(after);
      if (applied.reply() != null && applied.reply().getResult() == Reply.Result.REFUSED) {
        assertThat(after.toBuilder().clearActions().build())
            .as("seed %d: a refusal changes nothing", seed)
            .isEqualTo(at(entry.getEpochMs(), before));
      }
    }
  }

  /** What time alone makes of it, without the history. */
  private static Snapshot at(long epochMs, Snapshot before) {
    Ledger ledger = LedgerSnapshots.restore(before);
    ledger.apply(
        Entry.newBuilder()
            .setVersion(Ledger.FORMAT_VERSION)
            .setEpochMs(epochMs)
            .setProof(Proof.getDefaultInstance())
            .build());
    return LedgerSnapshots.take(ledger).toBuilder().clearActions().build();
  }
}
