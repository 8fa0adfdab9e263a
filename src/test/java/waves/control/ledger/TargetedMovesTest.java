package waves.control.ledger;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static waves.control.ledger.LedgerFixture.GIB;
import static waves.control.ledger.LedgerFixture.assertAccepted;
import static waves.control.ledger.LedgerFixture.assertRefused;
import static waves.control.ledger.LedgerFixture.surveyed;
import static waves.control.ledger.LedgerFixture.vm;
import static waves.control.ledger.LedgerFixture.with;

import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import waves.control.proto.Request;
import waves.planner.work.Obstacle;
import waves.site.Host;
import waves.site.Site;
import waves.site.Vm;

/** A target only narrows a VM's rules, and a drain that puts its VMs back moves each twice. */
class TargetedMovesTest {
  private static final Site SITE =
      LedgerFixture.SITE
          .withStaging()
          .withHosts(
              List.of(
                  host("a1", "old", "r1"),
                  host("a2", "old", "r1"),
                  host("a3", "old", "r2"),
                  host("a4", "old", "r2"),
                  host("b1", "new", "r1"),
                  host("b2", "new", "r3")));

  private LedgerFixture log = joined(SITE);

  private static Host host(String name, String hall, String rack) {
    return new Host(name, hall, rack, 12 * GIB, 8, 3e9);
  }

  private static LedgerFixture joined(Site site) {
    LedgerFixture log = surveyed(site);
    List.of("a3", "a4").forEach(log::restart);
    return log;
  }

  private Request request(String name) {
    return requireNonNull(log.ledger.fleet().hostDrains().find(name));
  }

  @ParameterizedTest
  @CsvSource({"a3, a4, a3", "r2, a2, a4", "old/r2, b1, a3", "rack:new/r1, b2, b1", "new, a3, b2"})
  void aVmIsAdmittedOnlyToItsTarget(String target, String outside, String inside) {
    log.give("move { vms: 'lone' to: '%s' }".formatted(target));
    assertThat(log.admit("lone", outside, false)).isZero();
    log.cross("lone", inside, false);
    assertThat(log.get("lone").hasOpenRequest()).isFalse();
    assertThat(request("move-lone").getEndedEpochMs()).isPositive();
    assertThat(request("move-lone").getMoved()).isOne();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '~',
      textBlock =
          """
          set_paused: false | vms: 'db1' to: 'a2' | spread group apart
          set_paused: false | vms: ['db1', 'db2'] to: 'a3' | spread group apart
          set_paused: false | vms: 'lone' to: 'r1' | `--to rack:old/r1` or `--to rack:new/r1`
          set_paused: false | vms: 'lone' to: 'nowhere' | no host, rack or hall named "nowhere"
          cordon { host: 'a3' cordoned: true } | vms: 'lone' to: 'a3' | waves cordon --undo a3
          drain { racks: 'r2' } | vms: 'lone' to: 'r2' | is out for a drain
          drain { hosts: 'a1' } | vms: 'lone' to: 'a1' | is out for a drain
          resolve_host_off: 'a3' | vms: 'lone' to: 'a3' | was declared off
          evacuate { racks: 'r2' } | vms: 'lone' to: 'a3' | is being evacuated
          evacuate { hosts: 'a1' } | vms: 'lone' to: 'a3' | waves cancel lone
          exclude { vms: 'lone' excluded: true } | vms: 'lone' to: 'a3' | waves exclude --undo lone
          move { vms: 'lone' to: 'a3' } | vms: 'lone' back: true | has yet to move to host "a3"
          """)
  void aRefusalNamesTheRule(String before, String move, String words) {
    log.give(before);
    assertRefused(log.send("move { %s }".formatted(move)), words);
  }

  @Test
  void aMoveToItsOwnRackStandsWhileItsHostIsDrained() {
    log.give("drain { hosts: 'a1' }");
    log.give("move { vms: 'lone' to: 'old/r1' }");
    assertThat(log.admit("lone", "a3", false)).isZero();
    log.cross("lone", "a2", false);
    assertThat(log.get("lone").hasOpenRequest()).isFalse();
    assertThat(request("move-lone").getMoved()).isOne();
  }

  @Test
  void aTargetWaivesNeitherNeedsNorRoom() {
    Vm lone = LedgerFixture.row("lone");
    log =
        joined(
            with(
                with(SITE, lone.withRules(lone.rules().withPlacement(List.of("gpu"), false, ""))),
                vm("big", "a3", "", "").withMemory(6 * GIB)));
    assertRefused(log.send("move { vms: 'lone' to: 'a4' }"), "its needs (gpu)");
    assertRefused(
        log.send("move { vms: ['spare', 'db1'] to: 'a3' }"),
        "no room for its 4 GiB",
        "2 GiB",
        "beside the other VMs");
  }

  @Test
  void needsThatComeLaterStillBarTheTarget() {
    log.give("move { vms: 'lone' to: 'a3' }");
    Vm lone = LedgerFixture.row("lone");
    assertAccepted(
        log.survey(
            with(SITE, lone.withRules(lone.rules().withPlacement(List.of("gpu"), false, "")))));
    assertThat(log.admit("lone", "a3", false)).isZero();
  }

  @Test
  void aMoveBackUndoesIt() {
    log.give("move { vms: 'lone' to: 'a3' }");
    log.cross("lone", "a3", false);
    log.give("move { vms: 'lone' back: true }");
    assertThat(requireNonNull(log.get("lone").goal()).home()).isEqualTo("a1");
  }

  @Test
  void aRebalancesNextStageBeginsOnceTheLastHasLandedAndObeysACancel() {
    log.give(
"""
rebalance { moves { vm: 'lone' from_host: 'a1' to_host: 'a3' }
  moves { vm: 'spare' from_host: 'a2' to_host: 'a1' stage: 1 }
  moves { vm: 'db2' from_host: 'a2' to_host: 'a4' stage: 1 } }
""",
        "cancel { vms: 'db2' }");
    assertThat(log.boundFor("spare")).isEmpty();
    assertRefused(log.send("rebalance {}"), "under way");
    log.cross("lone", "a3", false);
    assertThat(log.boundFor("db2")).isEmpty();
    log.cross("spare", "a1", false);
    assertThat(request("rebalance").getEndedEpochMs()).isPositive();
  }

  @Test
  void filesThatPutAVmsHostInItsTargetMeetItsRequest() {
    log.give("move { vms: 'lone' to: 'r2' }");
    assertAccepted(log.survey(with(SITE, host("a1", "old", "r2"))));
    assertThat(request("move-lone").getEndedEpochMs()).isPositive();
  }

  @ParameterizedTest
  @CsvSource({"a3, a1", "a1, a3"})
  void aVmThatTwoDrainsMovedReturnsToItsFirstHost(String first, String second) {
    log.give("drain { hosts: 'a1' put_back: true }");
    log.cross("lone", "a3", false);
    log.give("drain { hosts: 'a3' put_back: true }");
    log.cross("lone", "a4", false);
    for (String host : List.of(first, second)) {
      log.give("steer_drain { skip: '%s' }".formatted(host));
      if (host.equals("a1")) {
        log.cross("lone", "a1", false);
      }
      assertThat(log.get("lone").hasMove()).isFalse();
    }
  }

  @Test
  void aDrainWithNoStartIsNoRepeatOfOneThatHasOne() {
    String later = "id: 'one' drain { hosts: 'a1' start_epoch_ms: %d }";
    log.give(later.formatted(log.nowMs() + 36_000_000), later.formatted(log.nowMs() + 36_001_000));
    assertRefused(log.send("id: 'one' drain { hosts: 'a1' }"), "was used for");
  }

  @Test
  void aLaterMoveDoesNotTakeTheRoomOfAnEarlierOne() {
    log = joined(with(SITE, vm("big", "a4", "", "").withMemory(10 * GIB)));
    log.give("move { vms: 'big' to: 'a3' }");
    assertRefused(log.send("move { vms: 'lone' to: 'a3' }"), "that are to move there");
  }

  @Test
  void aMoveOpensNoClosedHost() {
    log.give("evacuate { racks: 'r2' }", "cancel { everything: true }");
    assertRefused(log.send("move { vms: 'lone' to: 'a3' }"), "may have lost its power");
    log.give("cordon { host: 'a3' }", "move { vms: 'lone' to: 'a3' }");
    log.cross("lone", "a3", false);
  }

  @Test
  void aGroupGoesAlongOnlyToAnotherHall() {
    log.give("move { vms: 'db1' to: 'a3' }");
    assertThat(log.boundFor("db2")).isEmpty();
    log.give("move { vms: 'db1' to: 'b2' }");
    log.cross("db2", "b1", true);
    assertThat(log.admit("db1", "a3", true)).isZero();
    log.cross("db1", "b2", true);
    assertThat(log.ledger.fleet().hostDrains().open()).isEmpty();
  }

  @Test
  void aLaterDrainIsNotHeldUpByATargetThatIsClosed() {
    log.give(
        "move { vms: 'lone' to: 'a3' }",
        "cordon { host: 'a3' cordoned: true }",
        "drain { hosts: 'a1' }");
    log.cross("lone", "a4", false);
    log.give("cordon { host: 'a3' }");
    log.cross("lone", "a3", false);
    assertThat(request("move-lone").getEndedEpochMs()).isPositive();
  }

  @Test
  void aGroupWaitsForAMemberThatALaterDrainMovesAndIsBlockedWithIt() {
    log.give("move { vms: 'db1' to: 'b2' }", "drain { hosts: 'a2' }");
    Fleet fleet = log.ledger.fleet();
    assertThat(fleet.waitingForMovesBack()).isEqualTo(Map.of("db1", "db2"));
    assertThat(fleet.withWaitingMates(Map.of("db2", new Obstacle("no room", null))))
        .containsKey("db1");
    assertThat(fleet.isToMove("db1")).as("whether its block can be an event").isTrue();
    log.cross("db2", "a3", false);
    assertThat(List.of("db1", "db2")).map(log::boundFor).containsOnly(List.of("new"));
  }

  @Test
  void aHostsTurnLastsUntilItsVmsAreBack() {
    log.give("drain { name: 'd' hosts: ['a1', 'a2'] at_once: 1 put_back: true }");
    log.cross("lone", "a2", false);
    log.cross("db1", "a3", false);
    assertThat(log.get("lone").hasMove()).isFalse();
    log.give("steer_drain { done: 'a1' }");
    assertThat(log.admit("lone", "a4", false)).isZero();
    log.cross("db1", "a1", false);
    assertThat(request("d").getOutList()).isEmpty();
    log.cross("lone", "a1", false);
    assertThat(request("d").getOutList()).containsExactly("a2");
    log.cross("db2", "a3", false);
    log.cross("spare", "a1", false);
    log.give("steer_drain { done: 'a2' }");
    log.cross("db2", "a2", false);
    assertThat(request("d").getEndedEpochMs()).isZero();
    log.cross("spare", "a2", false);
    assertThat(request("d").getEndedEpochMs()).isPositive();
    assertThat(request("d").getMoved()).isEqualTo(8);
  }

  @Test
  void aHostThatSheltersGuestsOfOneThatIsOutIsPassedOver() {
    log.give("drain { name: 'd' hosts: ['a1', 'a3', 'a2', 'a4'] at_once: 2 put_back: true }");
    log.cross("lone", "a2", false);
    log.give("steer_drain { done: 'a3' }");
    assertThat(request("d").getOutList()).containsExactly("a1", "a4");
  }

  @Test
  void aVmThatItsHostCannotTakeHoldsUpNoTurnAndASecondEndCallsItOff() {
    log.give("drain { name: 'd' hosts: ['a1', 'a4'] at_once: 1 put_back: true }");
    log.cross("lone", "a3", false);
    log.give("steer_drain { skip: 'a1' }", "cordon { host: 'a1' cordoned: true }");
    assertThat(request("d").getOutList()).containsExactly("a4");
    log.give("steer_drain { name: 'd' end: true }");
    assertThat(log.get("lone").hasMove()).isTrue();
    assertRefused(
        log.send("drain { name: 'd' hosts: ['a1', 'a4'] at_once: 1 put_back: true }"),
        "still putting its VMs back");
    log.give("steer_drain { name: 'd' end: true }");
    assertThat(log.get("lone").hasMove()).isFalse();
    assertThat(request("d").getNotPutBack()).isOne();
  }

  @Test
  void aVmThatTheOperatorHasSinceMovedIsNotPutBack() {
    log.give("drain { hosts: 'a1' put_back: true }");
    log.cross("lone", "a3", false);
    log.cross("db1", "a3", false);
    log.give("move { vms: 'lone' to: 'a4' }");
    log.cross("lone", "a4", false);
    assertThat(log.send("steer_drain { name: 'a1' end: true }").getMessage())
        .contains("puts back 1", "leaves 1");
    assertThat(log.boundFor("lone")).isEmpty();
    log.cross("db1", "a1", false);
  }

  @Test
  void aGroupThatLeftItsHallReturnsWithTheLastOfItsHosts() {
    log.give("drain { name: 'd' hosts: ['a1', 'a2'] to_halls: 'new' put_back: true }");
    log.cross("db1", "b1", true);
    log.cross("db2", "b2", true);
    log.give("steer_drain { skip: 'a1' }");
    assertThat(log.boundFor("db1")).isEmpty();
    log.give("steer_drain { skip: 'a2' }");
    log.cross("db1", "a1", true);
    assertThat(log.admit("db2", "a3", true)).isZero();
    log.cross("db2", "a2", true);
  }

  @Test
  void noEmptyRackIsSafeWhileVmsMayBePutBackInItsHall() {
    log.give("drain { hosts: 'a1' to_halls: 'new' put_back: true }");
    assertThat(RandomLogsTest.emptyHosts(log.ledger)).isEmpty();
  }

  @Test
  void aVmThatWasDeletedOnItsWayBackDoesNotHoldTheDrainsName() {
    log.give("drain { hosts: 'a1' put_back: true }");
    log.cross("lone", "a3", false);
    log.give("steer_drain { skip: 'a1' }");
    log.list("a3");
    log.give("drain { hosts: 'a1' put_back: true }");
    assertThat(request("a1").getOutList()).containsExactly("a1");
  }
}
