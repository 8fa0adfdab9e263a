package waves.control.replica;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Lists;
import com.google.protobuf.MessageLite;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import waves.control.ledger.Archive;
import waves.control.ledger.Cluster;
import waves.control.ledger.Invariants;
import waves.control.ledger.Journeys;
import waves.control.ledger.Ledger;
import waves.control.ledger.LedgerSnapshots;
import waves.control.ledger.RandomEntries;
import waves.control.ledger.rows.NamedRequests;
import waves.control.ledger.rows.VmState;
import waves.control.proto.Journey;
import waves.control.proto.Request;
import waves.control.proto.Snapshot;
import waves.released.ReleasedLedger;
import waves.released.format3.Recording;
import waves.released.format5.RecordedLogs;

/** Replays each release's recorded logs as a scheduler does, and converts states along the way. */
class Format5ConversionTest {
  private static final int EVERY = 100;

  private interface Check {
    /** The first has read the log through today's messages, and the second has read it directly. */
    void of(StoredLedger stored, ReleasedLedger released, String where) throws IOException;
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4, 5})
  void everyVmIsWhereItWasAndIsBoundWhereItWas(int format) throws IOException {
    eachState(
        format,
        (stored, released, where) -> {
          var then = waves.released.format5.Snapshots.restore(released.handOver(true));
          Ledger now = stored.takeOver().committed();
          assertThat(now.fleet().all()).as(where).hasSameSizeAs(then.fleet().all());
          for (var old : then.fleet().all()) {
            var vm = now.fleet().get(old.name());
            // A member that only files say runs again no longer takes its group through a cancel.
            boolean held =
                vm.cancelled()
                    && vm.goal() == null
                    && now.fleet().members(vm.group()).stream()
                        .anyMatch(mate -> now.fleet().get(mate).observed().getPresumed());
            // A pause now holds a split group until a member's restarted agent has listed it.
            held |=
                !now.fleet().evacuationPaused().isEmpty()
                    && vm.goal() == null
                    && now.fleet().isSplit(vm.group())
                    && now.fleet().members(vm.group()).stream()
                        .anyMatch(mate -> now.fleet().get(mate).unwatched());
            assertThat(
                    List.of(
                        vm.host().name(),
                        vm.present(),
                        vm.excluded(),
                        vm.goal() == null ? List.of() : vm.goal().halls()))
                .as("%s, %s", where, old.name())
                .isEqualTo(
                    List.of(
                        old.host().name(),
                        old.present(),
                        old.excluded(),
                        old.goal() == null || held ? List.of() : old.goal().halls()));
          }
          checkRequestsAndRecords(then, now, where);
          assertThat(now.archive().records()).hasSameSizeAs(then.archive().records());
          now.archive().records().forEach(Archive::open);
        });
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4, 5})
  void aFollowerServesWithoutAConversionWhatItWouldServeAfterOne(int format) throws IOException {
    eachState(
        format,
        (stored, _, where) -> {
          var attempts = List.copyOf(stored.attempts().all());
          long from = Math.max(0, stored.lastEvent() - 10);
          var events = stored.eventsAfter(from, 10);
          Ledger converted = stored.get();
          assertThat(converted.attempts().all()).as(where).containsExactlyElementsOf(attempts);
          assertThat(converted.events().after(from, 10)).as(where).isEqualTo(events);
          assertThat(converted.era().getNumber()).as(where).isEqualTo(stored.era());
        });
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4, 5})
  void aReplicaThatRestoredASnapshotAgreesWithOneThatReplayedAndGoesOn(int format)
      throws IOException {
    eachState(
        format,
        (stored, released, where) -> {
          var saved = stored.snapshot().get().toByteString();
          assertThat(new ReleasedLedger(saved).handOver(true)).isEqualTo(released.handOver(true));
          var restored = new StoredLedger();
          restored.restore(Snapshot.parseFrom(saved));
          Ledger ledger = restored.takeOver().committed();
          assertThat(LedgerSnapshots.take(ledger))
              .as(where)
              .isEqualTo(LedgerSnapshots.take(stored.takeOver().committed()));
          var cluster = new Cluster(LedgerSnapshots.take(ledger));
          var entries = new RandomEntries(where.hashCode(), cluster.shadow).withEverything();
          for (int i = 0; i < 30; i++) {
            assertThat(Invariants.ofAll(cluster.shadow)).as(where).isEmpty();
            assertThat(cluster.take(entries.next()).faults()).as(where).isEmpty();
          }
        });
  }

  private static void checkRequestsAndRecords(
      waves.released.format5.Ledger then, Ledger now, String where) {
    var oldDrains = then.fleet().hostDrains().all();
    List<Request> drains = now.fleet().hostDrains().all();
    assertThat(drains).as(where).hasSameSizeAs(oldDrains);
    for (int i = 0; i < drains.size(); i++) {
      var old = oldDrains.get(i);
      Request drain = drains.get(i);
      assertThat(
              List.of(
                  drain.getName(),
                  drain.getWaitingList(),
                  drain.getOutList(),
                  drain.getBackList(),
                  drain.getPaused(),
                  drain.getMoved(),
                  drain.getRunsCount(),
                  NamedRequests.deadlineEpochMs(drain)))
          .as(where)
          .isEqualTo(
              List.of(
                  old.getAsked().getName(),
                  old.getWaitingList(),
                  old.getOutList(),
                  old.getBackList(),
                  old.getPaused(),
                  old.getMoved(),
                  old.getRunsCount(),
                  waves.released.format5.HostDrains.deadlineEpochMs(old)));
      for (var oldVm : then.fleet().all()) {
        VmState vm = now.fleet().get(oldVm.name());
        assertThat(vm.drains().contains(drain.getId()))
            .as(where)
            .isEqualTo(oldVm.drains().contains(old.getId()));
        if (waves.released.format5.DrainJourneys.of(oldVm, old.getId())
            instanceof waves.released.format5.proto.Journey journey) {
          assertThat(Journeys.of(vm, drain.getId()))
              .as(where)
              .returns(journey.getAttempts(), Journey::getAttempts)
              .returns(journey.getSwitchedEpochMs(), Journey::getSwitchedEpochMs)
              .returns(journey.getSentBytes(), Journey::getSentBytes);
        }
      }
    }
    for (var oldVm : then.fleet().all()) {
      VmState vm = now.fleet().get(oldVm.name());
      assertThat(List.of(vm.askedHall(), vm.move().hall(), vm.move().home(), vm.undoing()))
          .as("%s, %s", where, vm.name())
          .isEqualTo(
              List.of(
                  oldVm.askedHall(),
                  oldVm.request().getUndo().getToHall(),
                  oldVm.request().getUndo().getToHost(),
                  oldVm.undoing()));
    }
  }

  private static void eachState(int format, Check check) throws IOException {
    List<List<MessageLite>> logs =
        format < 4
            ? Lists.transform(
                Recording.of(format).logs(), log -> Lists.transform(log, Recording.Step::entry))
            : Lists.transform(
                RecordedLogs.of(format).logs(),
                log -> Lists.transform(log.steps(), RecordedLogs.Step::entry));
    for (int log = 0; log < logs.size(); log++) {
      var stored = new StoredLedger();
      var released = new ReleasedLedger();
      int applied = 0;
      for (MessageLite entry : logs.get(log)) {
        assertThat(stored.apply(StoredLedger.parse(entry.toByteArray())).applied().faults())
            .isEmpty();
        released.apply(entry.toByteString());
        if (++applied % EVERY == 0) {
          check.of(stored, released, "log %d after %d".formatted(log, applied));
        }
      }
    }
  }
}
