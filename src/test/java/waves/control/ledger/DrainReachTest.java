package waves.control.ledger;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static waves.control.ledger.HostDrainsTest.INTO_TWO;
import static waves.control.ledger.HostDrainsTest.SITE;
import static waves.control.ledger.HostDrainsTest.surveyed;
import static waves.control.ledger.LedgerFixture.GIB;
import static waves.control.ledger.LedgerFixture.assertAccepted;
import static waves.control.ledger.LedgerFixture.with;
import static waves.control.ledger.LedgerFixture.without;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import waves.control.ledger.inventory.HallRack;
import waves.control.proto.Entry;
import waves.control.proto.Outcome;
import waves.control.proto.Request;
import waves.site.Evacuation;
import waves.site.Host;
import waves.site.Moment;
import waves.site.Site;
import waves.site.Store;
import waves.site.Vm;
import waves.site.VmDisks;

/** What a drain empties, takes down and may fill, whatever cancels and files follow it. */
class DrainReachTest {
  /** The empty a3 has a rack to itself. */
  private static final Site RACKS = with(SITE, host("a3", "last"));

  private LedgerFixture log = surveyed(RACKS);

  private static Host host(String name, String rack) {
    return new Host(name, name.substring(0, 1), rack, 32 * GIB, 8, 3e9);
  }

  private @Nullable String objection() {
    return new SafeRacks(log.ledger)
        .objectionInLog(new HallRack(log.ledger.fleet().files().fromHall(), "last"));
  }

  private Request drain() {
    return log.ledger.fleet().hostDrains().all().getLast();
  }

  private void survey(Site files, String added) {
    assertAccepted(log.survey(files));
    log.restart(added);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"cancel { everything: true }", "steer_drain { name: 'evacuation' end: true }", ""})
  void aRackThatTheEvacuationEmptiedStaysSafeOnceThatIsOver(String ending) {
    log.give("evacuate { racks: 'last' }", "drain { hosts: 'a1' }");
    assertThat(objection()).isNull();

    assertAccepted(
        ending.isEmpty()
            ? log.survey(RACKS.withEvacuation(INTO_TWO.evacuation()))
            : log.send(ending));
    log.give(
        "steer_drain { name: 'a1' resume: true }",
        "drain { hosts: 'a1' }",
        "drain { hosts: 'a2' }",
        "drain { hosts: 'b1' }",
        "drain { hosts: 'b2' to_halls: 'a' }");
    assertThat(objection()).isNull();
    assertThat(log.get("lone").vm().rules().emptiedHosts()).containsExactly("a3");
    assertThat(log.admit("lone", "a3", false)).isZero();

    log.give(ending.isEmpty() ? "cordon { host: 'a3' }" : "cordon { hall: 'a' }");
    assertThat(objection()).contains("may send guests");
    assertThat(log.admit("lone", "a3", false)).isPositive();
  }

  @Test
  void aHostThatFilesAddToASafeRackComesCordoned() {
    log.give("drain { hosts: 'a3' }", "drain { hosts: 'a1' }");
    survey(with(RACKS, host("a4", "last")), "a4");

    assertThat(log.admit("lone", "a4", false)).isZero();
    assertThat(objection()).isNull();
  }

  @ParameterizedTest
  @CsvSource({"old, false", "new, false", "old, true"})
  void aHostThatIsOutTakesNoGuestUnderANewName(String rack, boolean inTwoSteps) {
    log = surveyed(with(SITE, host("b1", "old")));
    log.give("drain { hosts: 'b1' }", "move { vms: 'lone' }");
    if (inTwoSteps) {
      assertAccepted(log.survey(without(SITE, "b1")));
    }
    survey(with(without(SITE, "b1"), host("b01", rack)), "b01");

    assertThat(log.admit("lone", "b01", false)).isZero();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "racks: 'rack-b' at_once: 3 | true",
        "racks: 'rack-b' | true",
        "racks: 'rack-b' at_once: 2 | false",
        "hall: 'b' at_once: 9 | true",
        "hall: 'b' at_once: 2 | false"
      })
  void aStoreGoesDownIfItsWholeRackIsOutAtOnce(String scope, boolean down) {
    log = surveyed(SITE.withStores(List.of(new Store("nfs", "b", List.of("rack-b"), 0, ""))));
    log.give("drain { to_halls: 'c' " + scope + " }");
    assertThat(log.ledger.diskRules().drained().containsValue("nfs")).isEqualTo(down);

    survey(
        with(inRenamedRack(), host("b4", "new"))
            .withStores(List.of(new Store("nfs", "b", List.of("new"), 0, ""))),
        "b4");
    assertThat(log.ledger.diskRules().drained().containsValue("nfs")).isEqualTo(down);
  }

  private static Site inRenamedRack() {
    return with(with(with(SITE, host("b1", "new")), host("b2", "new")), host("b3", "new"));
  }

  @Test
  void aRollingDrainKeepsItsHostsThroughARenameAndDoesNotCountADroppedOneAsDone() {
    log.give("drain { racks: 'rack-b' at_once: 1 }");
    assertAccepted(log.survey(inRenamedRack()));
    assertThat(drain().getWaitingList()).containsExactly("b2", "b3");

    // Only the operator can tell a new name from another machine, which must not be taken out.
    assertThat(log.survey(with(without(inRenamedRack(), "b3"), host("b03", "new"))).getMessage())
        .contains("lack b3");
    assertThat(drain().getWaitingList()).containsExactly("b2");

    assertThat(log.survey(without(inRenamedRack(), "b2", "b3")).getMessage())
        .contains("drain rack-b");
    log.give("steer_drain { done: 'b1' }");
    assertThat(drain().getGivenUp()).isEqualTo(2);
  }

  @Test
  void aNewReaderOfEventsIsToldOfOpenDrains() {
    log.give(
        "drain { hosts: 'b1' }",
        "steer_drain { name: 'b1' pause: 'why' }",
        "drain { hosts: 'b2' }",
        "steer_drain { name: 'b2' end: true }");

    assertThat(EventEntries.sum(log.ledger, 1).events())
        .filteredOn(event -> !event.getDrain().isEmpty())
        .map(event -> event.getKind() + " " + event.getHost() + event.getReason())
        .containsExactly("DRAIN asked for", "HOST_OUT b1", "DRAIN paused: why");
  }

  @Test
  void aDrainStaysInItsHallUntilALaterNightStarts() {
    log.give("drain { hosts: 'a1' }", "evacuate { start_epoch_ms: 100000 }");
    assertThat(log.boundFor("db1")).containsExactly("a");
    assertThat(objection()).isNotNull();
    long attempt = log.admit("lone", "a3", false);

    log.pass(100_000);
    log.restart("c1");
    assertThat(log.outcome(attempt)).isEqualTo(Outcome.ABORTED);
    assertThat(log.boundFor("db1")).containsExactly("b");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"steer_drain { name: 'evacuation' end: true }", "cancel { everything: true }"})
  void itsEndOpensNoHostThatWasEvacuatedMeanwhile(String end) {
    log.give(
        "drain { hosts: 'a1' }", "evacuate { start_epoch_ms: 100000 }", "evacuate { hosts: 'a3' }");
    log.give(end, "steer_drain { name: 'a1' resume: true }");

    assertThat(log.admit("lone", "a3", false)).isZero();
    log.cross("lone", "a2", false);
  }

  @Test
  void thatOpensNoHostWhichWasEvacuatedBefore() {
    log.give(
        "evacuate { hosts: 'a3' }", "drain { hosts: 'a1' }", "evacuate { start_epoch_ms: 100000 }");
    log.give("drain { hosts: 'b1' to_halls: 'a' }");

    assertThat(Admissions.fits(log.ledger, log.get("lone"), log.ledger.fleet().host("a3")))
        .isFalse();
  }

  @ParameterizedTest
  @ValueSource(strings = {"move { vms: 'lone' }", "drain { name: 'd' hosts: 'a1' to_halls: 'b' }"})
  void aGuestThatADrainBringsInUntilThenLeavesWithTheNight(String out) {
    log.give(out);
    log.cross("lone", "b1", false);
    log.send("steer_drain { name: 'd' end: true }");
    log.give("drain { hosts: 'b1' to_halls: 'a' }", "evacuate { start_epoch_ms: 100000 }");
    log.cross("lone", "a3", false);

    assertThat(log.get("lone").due()).isTrue();
  }

  @Test
  void aMemberThatMayBeRebootingKeepsItsMateToItsWindow() {
    Vm db2 = LedgerFixture.row("db2");
    log =
        surveyed(
            LedgerFixture.with(
                HostDrainsTest.SITE,
                db2.withRules(db2.rules().withWindow(Moment.after(9000), null))));
    log.list("a2", LedgerFixture.row("spare"), db2);
    log.give("drain { hosts: 'a1' }");
    log.list("a2", LedgerFixture.row("spare"));
    assertThat(maySwitch("db1")).isFalse();

    log.resolveGone("db2");
    assertThat(maySwitch("db1")).isTrue();
  }

  private boolean maySwitch(String vm) {
    return Admissions.window(log.ledger, log.get(vm).vm(), false).allowsCommit(log.nowMs());
  }

  @Test
  void aPlanMayTakeASplitGroupBackToTheEvacuatedHostThatItLeft() {
    log = surveyed(HostDrainsTest.SITE.withStaging());
    log.give("evacuate { start_epoch_ms: 100000 }", "drain { hosts: 'a1' to_halls: 'c' }");
    log.cross("db1", "c1", true);
    log.apply(Entry.newBuilder().setRetreat("db"));

    assertThat(log.ledger.backlog(log.nowMs()).get().site().vms())
        .filteredOn(vm -> vm.name().equals("db1"))
        .flatMap(vm -> vm.rules().emptiedHosts())
        .containsExactly("a2", "a3");
  }

  @Test
  void aNightThatWasScheduledBesideADrainRefusesNoLaterOne() {
    log.give(
        "drain { hosts: 'a1' }", "evacuate { start_epoch_ms: 100000 }", "drain { hosts: 'a2' }");
    assertThat(log.boundFor("spare")).containsExactly("b");

    log.give("evacuate {}");
    assertThat(log.boundFor("lone")).containsExactly("a");
    assertThat(log.boundFor("spare")).containsExactly("b");

    log.give(
        "steer_drain { name: 'a1' end: true }",
        "steer_drain { name: 'a2' end: true }",
        "drain { hosts: 'a2' }");
    assertThat(log.boundFor("spare")).containsExactly("b");
  }

  @Test
  void aDrainOfRacksTakesDownOnlyTheStoresOfThoseWhoseTurnHasCome() {
    log =
        surveyed(
            RACKS.withStores(
                List.of(
                    new Store("first", "a", List.of("rack-a"), 0, ""),
                    new Store("later", "a", List.of("last"), 0, ""),
                    new Store("everywhere", "a", List.of(), 0, ""))));
    log.give("drain { racks: ['rack-a', 'last'] at_once: 2 }");

    assertThat(log.ledger.diskRules().drained().values()).containsExactly("first");
  }

  @ParameterizedTest
  @ValueSource(strings = {"b", "c"})
  void filesWhoseTargetIsTheEmptiedHallOpenItToNoDiskAndNoGuest(String from) {
    Site site =
        RACKS
            .withVms(
                List.of(
                    LedgerFixture.row("spare").on("c1"),
                    LedgerFixture.row("lone")
                        .on(from + 2)
                        .withDisks(new VmDisks("old", GIB, null))))
            .withStores(
                List.of(
                    new Store("old", from, List.of(), 0, "new"),
                    new Store("new", "a", List.of("last"), 0, "")));
    log = surveyed(site);
    log.give("drain { hosts: 'c1' to_halls: 'a' }", "evacuate {}");
    assertThat(objection()).isNull();

    assertAccepted(log.survey(site.withEvacuation(new Evacuation(from, "a", 3600.0, null))));
    log.give("set_preparing: true");
    assertThat(log.admit("spare", "a3", false)).isZero();
    assertThat(requireNonNull(log.ledger.diskRules().move(log.get("lone"))).obstacle()).isNotNull();

    log.give("evacuate { hosts: '%s2' }".formatted(from));
    if (from.equals("c")) {
      assertThat(log.admit("spare", "a3", false)).isZero();
      log.give("cordon { host: 'a3' }");
    }
    assertThat(requireNonNull(log.ledger.diskRules().move(log.get("lone"))).obstacle()).isNull();
    log.cross("spare", "a3", false);
  }

  @Test
  void noDiskGoesToTheStoreOfARackThatIsKeptEmpty() {
    log =
        surveyed(
            with(RACKS, LedgerFixture.row("lone").withDisks(new VmDisks("old", GIB, null)))
                .withStores(
                    List.of(
                        new Store("old", "a", List.of("rack-a"), 0, "new"),
                        new Store("new", "a", List.of("last"), 0, ""))));
    log.give(
        "evacuate { racks: 'last' }",
        "drain { racks: 'rack-a' to_halls: 'b' }",
        "cancel { everything: true }",
        "steer_drain { name: 'rack-a' resume: true }");
    assertThat(requireNonNull(log.ledger.diskRules().move(log.get("lone"))).obstacle()).isNotNull();

    log.give("cordon { host: 'a3' }");
    assertThat(requireNonNull(log.ledger.diskRules().move(log.get("lone"))).obstacle()).isNull();
  }

  @Test
  void aHostThatOnlyAProgramHoldsIsReservedForTheDrainThatMayThenFillIt() {
    log.give(
        "drain { hosts: 'a3' }",
        "steer_drain { name: 'a3' program_starts { host: 'a3' id: 'run' } }",
        "drain { hosts: 'a1' }");
    assertThat(objection()).isNull();

    log.give("steer_drain { name: 'a3' end: true }");
    assertThat(objection()).contains("drain a1");
  }

  @Test
  void aHostThatFilesLackedWhenTheHallsTurnedTakesTheNightsGuestsAndDisks() {
    Vm withDisk = LedgerFixture.vm("far", "b1", "", "").withDisks(new VmDisks("old", GIB, null));
    Site turned =
        with(with(RACKS, withDisk), LedgerFixture.vm("near", "b1", "", ""))
            .withEvacuation(new Evacuation("b", "a", 3600.0, null))
            .withStores(
                List.of(
                    new Store("old", "b", List.of(), 0, "new"),
                    new Store("new", "a", List.of(), 0, "")));
    log.give("evacuate { racks: 'last' }");
    assertAccepted(log.evacuate(without(turned, "a3")));
    survey(turned, "a3");

    assertThat(requireNonNull(log.ledger.diskRules().move(log.get("far"))).obstacle()).isNull();
    log.cross("near", "a3", false);
  }

  private static Site withStores(Site site, String hall, String rack, String movesTo) {
    return site.withStores(
        List.of(
            new Store("old", "a", List.of("rack-a"), 0, movesTo),
            new Store("new", hall, List.of(rack), 0, "")));
  }

  @Test
  void noFilesOpenTheStoreOfAnEmptyRackToADrain() {
    Site site = with(RACKS, LedgerFixture.row("lone").withDisks(new VmDisks("old", GIB, null)));
    log = surveyed(withStores(site, "a", "last", ""));
    log.give("drain { racks: 'rack-a' to_halls: 'b' }");
    assertAccepted(log.survey(withStores(site, "a", "last", "new")));
    assertThat(requireNonNull(log.ledger.diskRules().move(log.get("lone"))).obstacle()).isNotNull();

    log.give("cordon { host: 'a3' }");
    assertThat(log.ledger.diskRules().filled()).containsOnlyKeys("new");
  }

  @Test
  void noDrainTakesDownTheStoreThatACrossingGroupIsBoundFor() {
    Site site =
        with(SITE.withStaging(), LedgerFixture.row("db2").withDisks(new VmDisks("old", GIB, null)));
    log = surveyed(withStores(site, "b", "rack-b", "new"));
    log.give("evacuate {}");
    log.cross("db1", "b1", true);

    LedgerFixture.assertRefused(log.send("drain { racks: 'rack-b' to_halls: 'c' }"), "store new");
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "elsewhere"})
  void norDoFilesTakeItAway(String movesTo) {
    Site site =
        with(SITE.withStaging(), LedgerFixture.row("db2").withDisks(new VmDisks("old", GIB, null)));
    Site before = withStores(site, "b", "rack-b", "new");
    log = surveyed(before);
    log.give("evacuate {}");
    log.cross("db1", "b1", true);
    Site after =
        site.withStores(
            List.of(
                new Store("old", "a", List.of("rack-a"), 0, movesTo),
                before.stores().getLast(),
                new Store("elsewhere", "b", List.of(), 0, "")));

    LedgerFixture.assertRefused(log.survey(after), "is split", "store old");
    log.pass(600_000);
    assertAccepted(log.survey(after));
  }

  @Test
  void aStoreStaysDownWhileAProgramWorksInItsRack() {
    log = surveyed(withStores(RACKS, "a", "last", "new"));
    log.give(
        "drain { racks: 'last' }",
        "steer_drain { name: 'last' program_starts { host: 'a3' id: 'run' } }",
        "steer_drain { name: 'last' end: true }");
    assertThat(log.ledger.diskRules().down()).containsOnlyKeys("new");

    log.give("steer_drain { program_ended { host: 'a3' id: 'run' } }");
    assertThat(log.ledger.diskRules().down()).isEmpty();
  }
}
