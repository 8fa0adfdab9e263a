package waves.control.ledger;

import static org.assertj.core.api.Assertions.assertThat;
import static waves.control.ledger.LedgerFixture.SITE;
import static waves.control.ledger.LedgerFixture.row;
import static waves.control.ledger.LedgerFixture.with;
import static waves.control.ledger.LedgerFixture.without;

import java.util.List;
import org.junit.jupiter.api.Test;
import waves.control.proto.AllowStaging;
import waves.control.proto.Command;
import waves.control.proto.Entry;
import waves.control.proto.Evacuate;
import waves.control.proto.EventRecord;
import waves.control.proto.Snapshot;
import waves.site.Vm;
import waves.site.VmRules;

/** An entry means what its writer made of it, and is applied wholly or not at all. */
class EntriesTest {
  @Test
  void format1IgnoresWhatALaterClientSent() {
    Vm needy = row("lone").withRules(VmRules.NONE.withPlacement(List.of("avx512"), false, ""));
    var log = LedgerFixture.surveyed(with(SITE, needy), Format.V1);
    log.move("lone", false);
    log.cross("lone", "b1", false);
    log.evacuate(Evacuate.newBuilder().setBack(true).setAllowStaging(true));
    assertThat(log.ledger.fleet().inventory().getFromHall()).isEqualTo("old");
    assertThat(log.get("spare").due()).isTrue();
    assertThat(log.ledger.controls().stagingAll()).isFalse();
  }

  @Test
  void aGroupThatFormat1SplitGetsItsWayBack() {
    var log = LedgerFixture.surveyed(without(SITE, "lone"), Format.V1);
    log.command(
        Command.newBuilder()
            .setAllowStaging(AllowStaging.newBuilder().setGroup("db").setAllowed(true)));
    log.move("db1", false);
    log.cross("db1", "b1", true);
    log.upgrade();
    assertThat(Inbound.of(log.ledger).groupByHost()).containsEntry("a1", "db");
    log.apply(Entry.newBuilder().setRetreat("db"));
    log.cross("db1", "a1", true);
  }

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
    Snapshot before = Snapshots.take(log.ledger);
    Entry.Builder entry = Entry.newBuilder().setVersion(Ledger.FORMAT_VERSION);
    entry.getFindingsBuilder().addEventsBuilder().setKind(EventRecord.Kind.BLOCKED).setVm("spare");
    entry.getFindingsBuilder().addEventsBuilder().setKind(EventRecord.Kind.LISTED);

    assertThat(log.ledger.apply(entry.build()).faults()).hasSize(1);

    assertThat(Snapshots.take(log.ledger)).isEqualTo(before);
    log.commit(attempt);
    assertThat(log.hostOf("lone")).isEqualTo("b1");
  }
}
