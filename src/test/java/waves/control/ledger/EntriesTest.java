package waves.control.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import waves.control.proto.Entry;
import waves.control.proto.EventRecord;
import waves.control.proto.Snapshot;

/** An entry means what its writer made of it, and is applied wholly or not at all. */
class EntriesTest {

  @Test
  void anAttemptHasTheIdThatWasLogged() {
    var log = new LedgerFixture();
    Entry.Builder entry = Entry.newBuilder();
    entry.getAdmitBuilder().addMovesBuilder().setAttempt(1).setVm("unknown").setDestination("b1");
    entry.getAdmitBuilder().addMovesBuilder().setAttempt(2).setVm("lone").setDestination("b1");
    entry.getAdmitBuilder().addMovesBuilder().setAttempt(2).setVm("spare").setDestination("b1");
    assertThat(log.apply(entry).attempts())
        .singleElement()
        .matches(one -> one.getId() == 2 && one.getVm().equals("lone"));
  }

  @Test
  void anEntryThatFailsMidwayChangesNothing() {
    var log = new LedgerFixture();
    long attempt = log.admit("lone", "b1", false);
    log.cancel("db1");
    Snapshot before = LedgerSnapshots.take(log.ledger);
    Entry.Builder entry = Entry.newBuilder().setVersion(Ledger.FORMAT_VERSION);
    entry.getFindingsBuilder().addEventsBuilder().setKind(EventRecord.Kind.BLOCKED).setVm("spare");
    entry.getFindingsBuilder().addEventsBuilder().setKind(EventRecord.Kind.LISTED);

    assertThat(log.ledger.apply(entry.build()).faults()).hasSize(1);

    assertThat(LedgerSnapshots.take(log.ledger)).isEqualTo(before);
    log.commit(attempt);
    assertThat(log.hostOf("lone")).isEqualTo("b1");
  }
}
