package waves.control.replica;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.TextFormat;
import java.io.IOException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import waves.control.ledger.Ledger;
import waves.control.ledger.LedgerReplica;
import waves.control.proto.Entry;
import waves.control.proto.Snapshot;

/** A replica of this release, under leaders of earlier ones and then of its own. */
class StoredLedgerTest {
  private static final String EVACUATE =
      """
      command { id: '1' evacuate { inventory {
        links { name: 'l' hall_a: 'a' hall_b: 'b' bytes_per_s: 1e9 }
        limits { migration_share: 1 max_downtime_s: 1 max_split_s: 600 vcpus_per_core: 4 }
        from_hall: 'a' to_hall: 'b' within_s: 600
        hosts { name: 'a1' hall: 'a' rack: 'r' memory_bytes: 8 cores: 8 }
        hosts { name: 'b1' hall: 'b' rack: 'r' memory_bytes: 8 cores: 8 }
        vms { name: 'web' host: 'a1' memory_bytes: 1 vcpus: 1 }
      } } }\
      """;
  private static final String COMMIT = "commit { attempts { attempt: 1 } }";

  private final StoredLedger stored = new StoredLedger();

  private static Ledger.Applied apply(StoredLedger to, int version, String body)
      throws IOException {
    Entry entry =
        TextFormat.parse("version: %d epoch_ms: 1 %s".formatted(version, body), Entry.class);
    if (version == Ledger.FORMAT_VERSION) {
      entry = to.takeOver().propose(entry);
    }
    if (LedgerReplica.isToHold(entry)) {
      to.hold(entry, null);
      entry = to.takeOver().decideHeld(entry);
    }
    return to.apply(entry).applied();
  }

  private void admitIn(int version) throws IOException {
    apply(stored, version, EVACUATE);
    apply(stored, version, "joined { host: 'a1' }");
    apply(stored, version, "joined { host: 'b1' }");
    apply(stored, version, "admit { moves { vm: 'web' destination: 'b1' } }");
  }

  private StoredLedger restarted() throws IOException {
    var again = new StoredLedger();
    again.restore(Snapshot.parseFrom(stored.snapshot().get().toByteString()));
    return again;
  }

  @Test
  void anEarlierReleaseMayLeadAgainUntilAnEntryOfThisOneCommits() throws IOException {
    admitIn(3);
    assertThat(stored.attempts().awaiting("b1")).hasSize(1);
    stored.takeOver();
    StoredLedger again = restarted();

    assertThat(apply(again, 3, COMMIT).attempts())
        .isEqualTo(apply(stored, 3, COMMIT).attempts())
        .hasSize(1);

    assertThat(stored.get().fleet().get("web").host().name()).isEqualTo("b1");
    assertThat(again.snapshot().get()).isEqualTo(stored.snapshot().get());
    assertThat(stored.snapshot().get().getVersion()).isEqualTo(3);
  }

  @Test
  void anEntryOfABuildThatLoggedNoRowsStopsTheSchedulerAndIsNotLostInSilence() throws IOException {
    Entry command = TextFormat.parse("version: 6 seq: 1 " + EVACUATE, Entry.class);
    assertThat(LedgerReplica.isToHold(command)).isTrue();
    assertThatThrownBy(() -> stored.hold(command, null)).hasMessageContaining("unreleased build");
  }

  @Test
  void aLeadersLedgerIsTheOneThatItsEntriesChange() throws IOException {
    admitIn(2);
    Ledger leaders = stored.takeOver().committed();

    apply(stored, Ledger.FORMAT_VERSION, COMMIT);

    assertThat(leaders.fleet().get("web").host().name()).isEqualTo("b1");
    assertThat(stored.snapshot().get().getVersion()).isEqualTo(Ledger.FORMAT_VERSION);
  }

  @Test
  void theEventsOfFormat1BeginOnlyOnceNoSuchEntryCanFollow() throws IOException {
    admitIn(1);
    assertThat(stored.get().events().lastIndex()).isZero();

    apply(stored, Ledger.FORMAT_VERSION, "proof {}");

    assertThat(stored.lastEvent()).isOne();
  }

  @Test
  void anEarlierEntryAfterOneOfThisReleaseIsAFaultAndChangesNothing() throws IOException {
    admitIn(Ledger.FORMAT_VERSION);
    StoredLedger again = restarted();

    assertThat(apply(again, 3, COMMIT).faults()).hasSize(1);

    assertThat(again.snapshot().get()).isEqualTo(stored.snapshot().get());
  }

  @ParameterizedTest
  @ValueSource(ints = {4, 5})
  void aLaterReleaseMayLeadAgainUntilAnEntryOfThisOneCommits(int format) throws IOException {
    admitIn(format - 1);
    apply(stored, format, "proof {}");
    stored.takeOver();
    StoredLedger again = restarted();

    assertThat(apply(again, format, COMMIT).attempts())
        .isEqualTo(apply(stored, format, COMMIT).attempts())
        .hasSize(1);
    assertThat(stored.snapshot().get().getVersion()).isEqualTo(format);
    assertThat(apply(stored, format - 1, COMMIT).faults()).hasSize(1);

    apply(stored, Ledger.FORMAT_VERSION, "proof {}");
    apply(again, Ledger.FORMAT_VERSION, "proof {}");
    assertThat(apply(stored, format, COMMIT).faults()).hasSize(1);
    assertThat(again.snapshot().get()).isEqualTo(stored.snapshot().get());
    assertThat(stored.get().fleet().get("web").host().name()).isEqualTo("b1");
  }
}
