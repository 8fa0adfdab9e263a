package waves.control.ledger;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static waves.control.ledger.LedgerFixture.SITE;

import java.util.List;
import java.util.Objects;
import org.junit.jupiter.api.Test;
import waves.control.ledger.history.Details;
import waves.control.proto.Abort;
import waves.control.proto.AllowStaging;
import waves.control.proto.Allowance;
import waves.control.proto.Cancel;
import waves.control.proto.Command;
import waves.control.proto.Commit;
import waves.control.proto.Cordon;
import waves.control.proto.Cost;
import waves.control.proto.Entry;
import waves.control.proto.Exclude;
import waves.control.proto.Guest;
import waves.control.proto.GuestState;
import waves.control.proto.Join;
import waves.control.proto.Joined;
import waves.control.proto.Listing;
import waves.control.proto.MoveVms;
import waves.control.proto.Outcome;
import waves.control.proto.Proof;
import waves.control.proto.Reconcile;
import waves.control.proto.Reply;
import waves.control.proto.Revert;
import waves.control.proto.Settle;
import waves.control.proto.Snapshot;
import waves.site.Site;

class LedgerTest {
  private final LedgerFixture f = new LedgerFixture();
  private final Ledger ledger = f.ledger;

  private Reply cancel(String vm) {
    return f.command(Command.newBuilder().setCancel(Cancel.newBuilder().addVms(vm)));
  }

  private void splitTheGroup() {
    f.command(
        Command.newBuilder()
            .setAllowStaging(AllowStaging.newBuilder().setGroup("db").setAllowed(true)));
    long first = f.admit("db1", "b1", true);
    f.commit(first);
    f.settle(first, "b1", "a1");
  }

  @Test
  void anExclusionAndItsHostOutliveFilesThatLeaveThemOut() {
    f.command(
        Command.newBuilder().setExclude(Exclude.newBuilder().addVms("spare").setExcluded(true)));
    f.command(Command.newBuilder().setCancel(Cancel.newBuilder().setEverything(true)));
    Site all = LedgerFixture.SITE;
    Site without = all.withVms(all.vms().subList(0, 2));
    f.evacuate(without);
    assertThat(ledger.fleet().get("spare").excluded()).isTrue();
    assertThat(ledger.fleet().get("spare").due()).isFalse();

    var hosts = all.hosts().stream().filter(host -> !host.name().equals("a2")).toList();
    var smaller =
        new Site(all.links(), all.limits(), all.evacuation(), hosts, without.vms(), List.of());
    assertThat(f.evacuate(smaller).getMessage()).contains("a2", "must stay in the inventory");
  }

  @Test
  void anAttemptIsChargedOnceWhoeverAbortsIt() {
    long cancelled = f.admit("lone", "b1", false);
    cancel("lone");
    long failed = f.admit("spare", "b2", false);
    Cost.Builder cost = Cost.newBuilder().setSentBytes(5);
    f.apply(Entry.newBuilder().setAbort(Abort.newBuilder().addAttempts(cost.setAttempt(failed))));
    Settle.Builder settle = Settle.newBuilder().setIncarnation(1);
    f.apply(Entry.newBuilder().setSettle(settle.clone().setHost("a2").addAttempts(cost)));
    f.apply(
        Entry.newBuilder().setSettle(settle.setHost("a1").addAttempts(cost.setAttempt(cancelled))));
    assertThat(ledger.fleet().get("lone").journey().getSentBytes()).isEqualTo(5);
    assertThat(ledger.fleet().get("spare").journey().getSentBytes()).isEqualTo(5);
  }

  private static Listing listing(long finished, String... running) {
    Listing.Builder listing =
        Listing.newBuilder().setIncarnation(1).setFinished(finished).setAnswered(true);
    for (String vm : running) {
      listing.addGuests(
          Guest.newBuilder().setVm(vm).setState(GuestState.RUNNING).setMemoryBytes(1));
    }
    return listing.build();
  }

  @Test
  void aGroupCommitsWholeOrNotAtAll() {
    long one = f.admit("db1", "b1", false);
    long two = f.admit("db2", "b2", false);
    f.commit(one);
    assertThat(f.hostOf("db1")).isEqualTo("a1");
    f.commit(one, two);
    assertThat(List.of(f.hostOf("db1"), f.hostOf("db2"))).containsExactly("b1", "b2");
    assertThat(ledger.fleet().splits()).isEmpty();
  }

  @Test
  void aRestartAbortsItsHostsAttemptsAndSoTheGroupsCommit() {
    long one = f.admit("db1", "b1", false);
    long two = f.admit("db2", "b2", false);
    f.restart("b2");
    f.commit(one, two);
    assertThat(List.of(f.outcome(one), f.outcome(two)))
        .containsExactly(Outcome.UNDECIDED, Outcome.ABORTED);
  }

  @Test
  void aLateJoinOfAnEarlierProcessIsIgnored() {
    long attempt = f.admit("lone", "b1", false);
    f.apply(
        Entry.newBuilder()
            .setJoined(Joined.newBuilder().setHost("a1").setJoin(Join.newBuilder().setFollows(0))));
    assertThat(f.outcome(attempt)).isEqualTo(Outcome.UNDECIDED);
  }

  @Test
  void theNextAttemptWaitsForTheSourceAndAvoidsAnUnsettledDestination() {
    long first = f.admit("lone", "b1", false);
    f.restart("b1");
    assertThat(f.admit("lone", "b2", false)).isZero();
    f.settle(first, "a1");
    assertThat(f.admit("lone", "b1", false)).isZero();
    assertThat(f.admit("lone", "b2", false)).isGreaterThan(first);
  }

  @Test
  void admissionCountsRoomHeldByAttemptsAndSpreadGroups() {
    f.admit("db1", "b1", false);
    assertThat(f.admit("db2", "b1", false)).as("spread").isZero();
    assertThat(f.admit("lone", "b1", false)).isPositive();
    assertThat(f.admit("spare", "b1", false)).as("memory").isZero();
    assertThat(f.admit("spare", "a1", false)).as("wrong hall").isZero();
    assertThat(f.admit("db2", "b2", true)).as("staging is not allowed").isZero();
  }

  @Test
  void theFirstOfACancelAndACommitStands() {
    long cancelled = f.admit("lone", "b1", false);
    cancel("lone");
    f.commit(cancelled);
    long committed = f.admit("spare", "b1", false);
    f.commit(committed);
    assertThat(cancel("spare").getVms()).isZero();
    assertThat(List.of(f.hostOf("lone"), f.hostOf("spare"))).containsExactly("a1", "b1");
  }

  @Test
  void aCancelTakesTheWholeGroupButNeverASplitOne() {
    assertThat(cancel("db2").getVms()).isEqualTo(2);
    f.evacuate(SITE);
    splitTheGroup();
    assertThat(cancel("db2").getResult()).isEqualTo(Reply.Result.REFUSED);
    Reply all = f.command(Command.newBuilder().setCancel(Cancel.newBuilder().setEverything(true)));
    assertThat(all.getContinuingList()).containsExactly("db2");
    assertThat(ledger.backlog(0).get().goals()).containsOnlyKeys("db2");
  }

  @Test
  void aRetreatBringsTheGroupBackAndQueuesItAgain() {
    splitTheGroup();
    long forward = f.admit("db2", "b2", true);
    f.apply(Entry.newBuilder().setRetreat("db"));
    assertThat(f.outcome(forward)).isEqualTo(Outcome.ABORTED);
    f.commit(f.admit("db1", "a1", true));
    assertThat(ledger.fleet().splits()).isEmpty();
    assertThat(ledger.backlog(0).get().goals()).containsKeys("db1", "db2");
  }

  @Test
  void repeatingAnEvacuationKeepsTheClockAndTheMovedVms() {
    long deadline = ledger.settings().getDeadlineEpochMs();
    f.commit(f.admit("lone", "b1", false));
    assertThat(f.evacuate(SITE).getVms()).isEqualTo(3);
    f.evacuate(SITE.withVms(SITE.vms().subList(0, 3)));
    assertThat(f.hostOf("lone")).isEqualTo("b1");
    assertThat(ledger.fleet().get("spare").due()).as("left out of the files").isTrue();
    assertThat(ledger.settings().getDeadlineEpochMs()).isEqualTo(deadline);
  }

  @Test
  void aRepeatedCommandGetsItsFirstReplyAndDoesNothing() {
    Command.Builder cancel =
        Command.newBuilder().setId("x").setCancel(Cancel.newBuilder().addVms("lone"));
    Reply first = f.command(cancel);
    f.evacuate(SITE);
    assertThat(f.command(cancel)).isEqualTo(first);
    assertThat(ledger.fleet().get("lone").due()).isTrue();
  }

  @Test
  void anotherCommandWithATakenIdIsRefused() {
    f.command(Command.newBuilder().setId("x").setSetPaused(true));
    Reply reply = f.command(Command.newBuilder().setId("x").setSetPaused(false));
    assertThat(reply.getResult()).isEqualTo(Reply.Result.REFUSED);
    assertThat(reply.getMessage()).contains("`pause`");
  }

  @Test
  void aRepeatMayWorkOutItsTimeAfresh() {
    long deadline = ledger.settings().getDeadlineEpochMs();
    Command.Builder command = Command.newBuilder().setId("x");
    command.getSetScheduleBuilder().setDeadlineEpochMs(deadline + 1000);
    Reply first = f.command(command);
    command.getSetScheduleBuilder().setDeadlineEpochMs(deadline + 2000);
    assertThat(f.command(command)).isEqualTo(first);
    assertThat(ledger.settings().getDeadlineEpochMs()).isEqualTo(deadline + 1000);
  }

  @Test
  void aCommitRecordsTheFinalCopyThatItsLeaderExpected() {
    Cost.Builder cost = Cost.newBuilder().setAttempt(f.admit("lone", "b1", false));
    f.apply(
        Entry.newBuilder().setCommit(Commit.newBuilder().addAttempts(cost).setFinalCopyS(0.04)));
    assertThat(ledger.fleet().get("lone").journey().getFinalCopyS()).isEqualTo(0.04);
  }

  @Test
  void aCancelThatComesTooLateSaysSo() {
    f.commit(f.admit("lone", "b1", false));
    Reply reply = f.command(Command.newBuilder().setCancel(Cancel.newBuilder().addVms("lone")));
    assertThat(reply.getMessage()).contains("no move was called off");
  }

  @Test
  void theHistorySpeaksInTheOperatorsUnits() {
    Command.Builder command = Command.newBuilder();
    command.getSetBudgetBuilder().setLink("north").setBytesPerS(1.25e9);
    assertThat(Details.of(command.build())).isEqualTo("budget north 10");
    command.getSetVmLimitsBuilder().setVm("lone").setMaxThrottle(0.29);
    assertThat(Details.of(command.build())).isEqualTo("limits lone --max-throttle-pct 29");
    command.getSetScheduleBuilder().setDeadlineEpochMs(60_500);
    assertThat(Details.of(command.build())).isEqualTo("schedule --deadline 1970-01-01T00:01:00Z");
  }

  @Test
  void onlyTheDestinationsPresentIncarnationCanRevert() {
    long attempt = f.admit("lone", "b1", false);
    f.commit(attempt);
    f.restart("b1");
    f.apply(
        Entry.newBuilder().setRevert(Revert.newBuilder().setAttempt(attempt).setIncarnation(1)));
    assertThat(f.outcome(attempt)).isEqualTo(Outcome.COMMITTED);
    f.command(Command.newBuilder().setResolveHostOff("b1"));
    assertThat(f.outcome(attempt)).isEqualTo(Outcome.COMMITTED);
    f.apply(
        Entry.newBuilder().setRevert(Revert.newBuilder().setAttempt(attempt).setIncarnation(3)));
    assertThat(f.outcome(attempt)).isEqualTo(Outcome.REVERTED);
    assertThat(f.hostOf("lone")).isEqualTo("a1");
  }

  @Test
  void aResolveCountsOnlyForTheAgentThatWasInDoubt() {
    long attempt = f.admit("lone", "b1", false);
    f.commit(attempt);
    f.restart("b1");
    for (long incarnation : List.of(1L, 2L)) {
      assertThat(f.outcome(attempt)).isEqualTo(Outcome.COMMITTED);
      f.apply(
          Entry.newBuilder()
              .setCommand(Command.newBuilder().setResolveVm("lone"))
              .setResolves(Revert.newBuilder().setAttempt(attempt).setIncarnation(incarnation)));
    }
    assertThat(f.outcome(attempt)).isEqualTo(Outcome.REVERTED);
  }

  @Test
  void aCommitThatFollowsAPauseIsAnAbort() {
    long attempt = f.admit("lone", "b1", false);
    f.command(Command.newBuilder().setSetPaused(true));
    f.commit(attempt);
    assertThat(f.outcome(attempt)).isEqualTo(Outcome.ABORTED);
  }

  @Test
  void aRevertLeavesTheSwitchoverBeforeItStanding() {
    long there = f.admit("lone", "b1", false);
    f.commit(there);
    f.settle(there, "b1", "a1");
    long switchedEpochMs = ledger.fleet().get("lone").journey().getSwitchedEpochMs();
    f.command(Command.newBuilder().setMove(MoveVms.newBuilder().addVms("lone").setBack(true)));
    long back = f.admit("lone", "a1", false);
    f.commit(back);
    f.apply(Entry.newBuilder().setRevert(Revert.newBuilder().setAttempt(back).setIncarnation(1)));
    assertThat(f.outcome(back)).isEqualTo(Outcome.REVERTED);
    assertThat(f.hostOf("lone")).isEqualTo("b1");
    assertThat(ledger.fleet().get("lone").journey().getSwitchedEpochMs())
        .isPositive()
        .isEqualTo(switchedEpochMs);
  }

  @Test
  void anAllowanceOutlastsAnAbortUntilItsStreamIsKnownClosed() {
    long attempt = f.admit("lone", "b1", false);
    Allowance.Builder lane = Allowance.newBuilder().setAttempt(attempt).setLink("link").setBytes(9);
    f.apply(Entry.newBuilder().setProof(Proof.newBuilder().addAllowances(lane)));
    f.command(Command.newBuilder().setCordon(Cordon.newBuilder().setHost("b1").setCordoned(true)));
    assertThat(f.outcome(attempt)).isEqualTo(Outcome.ABORTED);
    assertThat(ledger.attempts().allowances(attempt)).containsEntry("link", 9L);
    f.settle(attempt, "a1");
    assertThat(ledger.attempts().allowances(attempt)).isEmpty();
  }

  @Test
  void aListingAddsNewVmsAndDropsDeletedOnes() {
    Reconcile record =
        Objects.requireNonNull(ListingCheck.compare(ledger, "a1", listing(0, "db1", "fresh")));
    f.apply(Entry.newBuilder().setReconcile(record));
    assertThat(ledger.backlog(0).get().goals()).containsOnlyKeys("db1", "db2", "spare", "fresh");
  }

  @Test
  void aListingFromBeforeAMoveProvesNothing() {
    long attempt = f.admit("lone", "b1", false);
    f.commit(attempt);
    assertThat(ListingCheck.compare(ledger, "b1", listing(0))).isNull();
    f.settle(attempt, "b1", "a1");
    assertThat(ListingCheck.compare(ledger, "b1", listing(0))).isNull();
    assertThat(ListingCheck.compare(ledger, "b1", listing(1))).isNotNull();
  }

  @Test
  void aNewDiskIsLoggedThoughOtherMovesHaveOvertakenTheListing() {
    long attempt = f.admit("lone", "b1", false);
    f.commit(attempt);
    f.settle(attempt, "b1", "a1");
    Listing.Builder listing = listing(0, "db1", "lone").toBuilder();
    listing.addDiskFoldersBuilder();
    listing.getGuestsBuilderList().forEach(guest -> guest.addDisksBuilder().setName("plugged"));
    Reconcile record =
        Objects.requireNonNull(ListingCheck.changedDisks(ledger, "a1", listing.build()));
    f.apply(Entry.newBuilder().setReconcile(record));
    assertThat(ledger.fleet().get("db1").observed().getDisksList()).hasSize(1);
    assertThat(ledger.fleet().get("lone").observed().getDisksList()).isEmpty();
    assertThat(ListingCheck.changedDisks(ledger, "a1", listing.build())).isNull();
  }

  @Test
  void dataOfAnotherFormatIsRefused() {
    int next = Ledger.FORMAT_VERSION + 1;
    assertThatThrownBy(
            () -> LedgerSnapshots.restore(Snapshot.newBuilder().setVersion(next).build()))
        .hasMessageContaining("format version " + next);
    assertThatThrownBy(() -> ledger.apply(Entry.newBuilder().setVersion(next).build()))
        .hasMessageContaining("format version " + next);
  }
}
