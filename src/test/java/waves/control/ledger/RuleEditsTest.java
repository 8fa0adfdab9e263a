package waves.control.ledger;

import static org.assertj.core.api.Assertions.assertThat;
import static waves.control.ledger.LedgerFixture.SITE;
import static waves.control.ledger.LedgerFixture.assertAccepted;
import static waves.control.ledger.LedgerFixture.assertRefused;
import static waves.control.ledger.LedgerFixture.host;
import static waves.control.ledger.LedgerFixture.row;
import static waves.control.ledger.LedgerFixture.with;

import org.junit.jupiter.api.Test;
import waves.control.ledger.inventory.Inventories;
import waves.control.proto.Command;
import waves.control.proto.Evacuate;
import waves.control.proto.FilesOrigin;
import waves.control.proto.Reply;
import waves.site.Site;

class RuleEditsTest {
  private static final Site TIGHTER = with(SITE, row("lone").withLimits(0.1, 0.99));

  private final LedgerFixture fixture = LedgerFixture.surveyed(SITE);

  private Reply survey(String user, FilesOrigin.Builder origin, Site site) {
    return fixture.command(
        Command.newBuilder().setUser(user).setOrigin(origin).setSurvey(Inventories.encode(site)));
  }

  private static FilesOrigin.Builder copy(String name) {
    return FilesOrigin.newBuilder().setCopy(name);
  }

  @Test
  void theAnswerSaysWhatTheFilesChanged() {
    Site next = with(with(TIGHTER, host("b3", "new")), row("spare").withMemory(1L << 30));

    assertThat(survey("ana", copy("a"), next).getChangesList())
        .containsExactly(
            "host \"b3\" is added",
            "VM \"lone\": max_downtime_ms goes from the default to \"100\"",
            "vms.csv: changes the memory_gib of 1 VM");
    assertThat(survey("ana", copy("a"), next).getChangesList()).isEmpty();
  }

  @Test
  void anotherOperatorsOlderCopyIsRefusedEvenWithEditsOfItsOwn() {
    assertAccepted(survey("ana", copy("a"), TIGHTER));
    Site stale = with(SITE, row("spare").withLimits(0.5, 0.99));

    assertRefused(survey("bo", copy("b"), stale), "\"ana\"", "VM \"lone\"", "--write-site");
    assertRefused(
        fixture.command(
            Command.newBuilder()
                .setEvacuate(Evacuate.newBuilder().setInventory(Inventories.encode(stale)))),
        "would undo");
    assertThat(fixture.get("lone").vm().maxDowntimeS()).isEqualTo(0.1);

    assertAccepted(survey("bo", copy("b").setOverwrite(true), stale));
    assertThat(fixture.get("lone").vm().maxDowntimeS()).isEqualTo(0.3);
  }

  @Test
  void aCopyThatLacksAHostThatAnotherAddedIsRefused() {
    assertAccepted(survey("ana", copy("a"), with(SITE, host("b3", "new"))));

    assertRefused(survey("bo", copy("b"), SITE), "host \"b3\" is dropped");
  }

  @Test
  void anOldValueIsRefusedAfterSeveralEdits() {
    assertAccepted(survey("ana", copy("a"), TIGHTER));
    assertAccepted(survey("cy", copy("c"), with(SITE, row("lone").withLimits(0.2, 0.99))));

    assertRefused(survey("bo", copy("b"), SITE), "\"ana\"");
    assertRefused(survey("ana", copy("a"), TIGHTER), "\"cy\"");
  }

  @Test
  void aCopyThatHasHeldAnEditMayUndoIt() {
    assertAccepted(survey("ana", copy("a"), TIGHTER));
    assertAccepted(survey("bo", copy("b"), TIGHTER));

    assertRefused(survey("bo", copy("older"), SITE), "would undo");
    assertAccepted(survey("bo", copy("b"), SITE));
  }

  @Test
  void anExportKnowsOfTheEditsBeforeItAndOfNoLaterOne() {
    long beforeMs = fixture.nowMs();
    assertAccepted(survey("ana", copy("a"), TIGHTER));

    assertRefused(survey("ana", copy("b").setExportedEpochMs(beforeMs), SITE), "would undo");
    assertAccepted(survey("bo", copy("c").setExportedEpochMs(fixture.nowMs()), SITE));
  }

  @Test
  void anOperatorMayGoBackToHandWrittenFilesOfTheirOwn() {
    assertAccepted(survey("ana", copy("a"), TIGHTER));

    assertAccepted(survey("ana", copy("b"), SITE));
  }

  @Test
  void factsThatChangeByThemselvesAreNoEdit() {
    assertAccepted(survey("ana", copy("a"), with(SITE, row("lone").withMemory(1L << 30))));

    assertAccepted(survey("bo", copy("b"), SITE));
  }
}
