package waves.control.ledger;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static waves.control.ledger.LedgerFixture.SITE;

import java.util.List;
import org.junit.jupiter.api.Test;
import waves.control.ledger.inventory.Inventories;
import waves.control.proto.Command;
import waves.control.proto.Entry;
import waves.control.proto.Evacuate;
import waves.control.proto.Outcome;
import waves.control.proto.PublishedMove;
import waves.control.proto.Reconcile;
import waves.planner.work.Goal;
import waves.site.Moment;
import waves.site.Site;
import waves.site.VmRules;

/** The ledger keeps rules and windows whatever a leader asks of it. */
class RulesTest {
  private static final VmRules GPU = VmRules.NONE.withPlacement(List.of("gpu"), false, "");
  private static final VmRules BY_RACK = VmRules.NONE.withPlacement(List.of(), true, "");

  private final LedgerFixture log = new LedgerFixture();

  @Test
  void aVmIsAdmittedOnlyWhereItsNeedsAreMetAndAbortedOnceTheyAreNot() {
    log.evacuate(labelled(with("lone", GPU)));
    assertThat(log.admit("lone", "b2", false)).isZero();
    long attempt = log.admit("lone", "b1", false);
    log.evacuate(with("lone", GPU));
    assertThat(log.outcome(attempt)).isEqualTo(Outcome.ABORTED);
  }

  @Test
  void aMoveUnderWayKeepsItsMatesOutOfTheRack() {
    log.evacuate(with("db", BY_RACK));
    assertThat(log.admit("db1", "b1", false)).isPositive();
    assertThat(log.admit("db2", "b2", false)).isZero();
  }

  @Test
  void aSplitGroupTurnsBackToItsHostThoughThatLacksItsLabels() {
    log.evacuate(labelled(with("db1", GPU)).withStaging());
    long attempt = log.admit("db1", "b1", true);
    log.commit(attempt);
    log.settle(attempt, "b1", "a1");
    log.apply(Entry.newBuilder().setRetreat("db"));
    assertThat(log.admit("db1", "a1", true)).isPositive();
  }

  @Test
  void aCommitOutsideAnyMembersWindowAbortsItsGroup() {
    log.evacuate(with("db2", VmRules.NONE.withWindow(Moment.after(100), Moment.after(200))));
    for (Outcome outcome : List.of(Outcome.ABORTED, Outcome.COMMITTED)) {
      long first = log.admit("db1", "b1", false);
      long second = log.admit("db2", "b2", false);
      log.commit(first, second);
      assertThat(log.outcome(first)).isEqualTo(outcome);
      log.settle(first, "b1", "a1");
      log.settle(second, "b2", "a2");
      log.pass(100_000);
    }
  }

  @Test
  void aPublishedPlanOutlastsSurveysAndRepeatsUntilAnotherIsGiven() {
    like("lone");
    log.command(Command.newBuilder().setSurvey(Inventories.encode(with("lone", GPU))));
    log.evacuate(SITE);
    assertThat(goal("lone")).isEqualTo(new Goal("new", "b2", 0).like("b2", 60));
    like("spare");
    assertThat(goal("lone").publishedS()).isNull();
  }

  @Test
  void aRunningVmKeepsItsRulesThoughLaterFilesLeaveItOut() {
    LedgerFixture idle = LedgerFixture.surveyed(with("lone", GPU));
    idle.apply(
        Entry.newBuilder().setReconcile(Reconcile.newBuilder().setHost("a1").addSeen("lone")));
    idle.evacuate(SITE.withVms(SITE.vms().subList(1, 4)));
    assertThat(idle.ledger.fleet().get("lone").vm().rules()).isEqualTo(GPU);
  }

  private void like(String vm) {
    var move = PublishedMove.newBuilder().setVm(vm).setHost("b2").setSwitchS(60);
    log.command(Command.newBuilder().setEvacuate(Evacuate.newBuilder().addLike(move)));
  }

  private Goal goal(String vm) {
    return requireNonNull(log.get(vm).goal());
  }

  private static Site with(String prefix, VmRules rules) {
    return SITE.withVms(
        SITE.vms().stream()
            .map(vm -> vm.name().startsWith(prefix) ? vm.withRules(rules) : vm)
            .toList());
  }

  private static Site labelled(Site site) {
    return site.withHosts(
        site.hosts().stream()
            .map(host -> host.name().equals("b1") ? host.withLabels(List.of("gpu")) : host)
            .toList());
  }
}
