package waves.control.ledger;

import static org.assertj.core.api.Assertions.assertThat;
import static waves.control.ledger.LedgerFixture.GIB;
import static waves.control.ledger.LedgerFixture.SITE;
import static waves.control.ledger.LedgerFixture.row;

import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import waves.control.ledger.inventory.Inventories;
import waves.control.proto.Booking;
import waves.control.proto.CloudChanges;
import waves.control.proto.CloudHost;
import waves.control.proto.CloudVm;
import waves.control.proto.Entry;
import waves.control.proto.Evacuate;
import waves.control.proto.Guest;
import waves.control.proto.Inventory;
import waves.control.proto.Listing;
import waves.planner.Plan;
import waves.planner.Planner;

class CloudRowsTest {
  private final LedgerFixture fixture = new LedgerFixture();

  private void log(CloudChanges.Builder changes) {
    fixture.apply(Entry.newBuilder().setCloud(changes));
  }

  private void book(String vm, String destination) {
    Entry.Builder entry = Entry.newBuilder();
    entry.getBookingsBuilder().addOpensBuilder().setVm(vm).setDestination(destination);
    fixture.apply(entry);
  }

  private static CloudChanges.Builder server(String name) {
    return CloudChanges.newBuilder()
        .addVms(
            CloudVm.newBuilder()
                .setName(name)
                .setUuid("u-" + name)
                .setMemoryBytes(2 * GIB)
                .setVcpus(1)
                .setSpreadGroup("anti"));
  }

  private static CloudChanges.Builder host(String name, long bytes, int vcpus) {
    return CloudChanges.newBuilder()
        .addHosts(CloudHost.newBuilder().setName(name).setMemoryBytes(bytes).setVcpus(vcpus));
  }

  @Test
  void neitherTheFilesNorTheCloudOverwriteTheOther() {
    log(server("db1"));
    log(server("lone"));
    fixture.survey(LedgerFixture.with(SITE, row("lone").withLimits(0.1, 0.5)));

    assertThat(fixture.get("db1").listed())
        .isEqualTo(row("db1").withMemory(2 * GIB).withUuid("u-db1"));
    assertThat(fixture.get("lone").vm().spreadGroup()).isEqualTo("anti");
    assertThat(fixture.get("lone").vm().maxDowntimeS()).isEqualTo(0.1);

    fixture.survey(LedgerFixture.without(SITE, "lone"));
    log(CloudChanges.newBuilder().addDeletedVms("lone"));
    assertThat(fixture.get("lone").listed()).isEqualTo(row("lone").withLimits(0.1, 0.5));
  }

  @Test
  void aFailedCheckThatPausesTheEvacuationWithdrawsItsBookings() {
    Inventory.Builder files = Inventories.encode(LedgerFixture.SITE).toBuilder();
    files.getLimitsBuilder().setMaxFailedChecks(0);
    fixture.evacuate(Evacuate.newBuilder().setInventory(files));
    book("spare", "b2");
    long attempt = fixture.admit("lone", "b1", false);
    fixture.commit(attempt);
    fixture.settle(attempt, "b1");
    assertThat(fixture.ledger.bookings().openOf("spare")).isNotNull();

    Entry.Builder failed = Entry.newBuilder();
    failed
        .getSettleBuilder()
        .setHost("a1")
        .setIncarnation(1)
        .addAttemptsBuilder()
        .setAttempt(attempt)
        .setCheckFailure("no answer");
    fixture.apply(failed);

    assertThat(fixture.boundFor("spare")).isEmpty();
    assertThat(fixture.ledger.bookings().all())
        .map(Booking::getStage)
        .containsExactly(Booking.Stage.WITHDRAWN);
  }

  @Test
  void aDefinitionOnAHostOfTheCloudIsAVmOnlyIfTheCloudCanMigrateItCold() {
    log(host("a1", 8 * GIB, 8));
    Listing.Builder listing = Listing.newBuilder().setAnswered(true);
    for (String name : List.of("off", "suspended", "unlisted")) {
      listing.addShutOff(name).addShutOffGuestsBuilder().setVm(name).setShutOff(true);
    }
    for (String name : List.of("off", "suspended")) {
      CloudChanges.Builder listed = server(name);
      listed.getVmsBuilder(0).setHost("a1").setStopped(true).setShutOff(name.equals("off"));
      log(listed);
    }

    // The cloud's record outweighs another host's definition of the same name.
    assertThat(
            new ShutOffDefinitions(fixture.ledger)
                .asInService("a1", listing.build(), _ -> Set.of("a1", "b1"))
                .getGuestsList())
        .map(Guest::getVm)
        .containsExactly("off");
  }

  @Test
  void aBookingKeepsThePortsOfAGuestThatIsDeleted() {
    CloudChanges.Builder listed = server("lone");
    listed.getVmsBuilder(0).addMacs("fa:16:3e:00:00:07");
    log(listed);
    fixture.move("lone", false);
    book("lone", "b1");
    log(CloudChanges.newBuilder().addDeletedVms("lone"));

    assertThat(fixture.ledger.bookings().all())
        .flatMap(Booking::getMacsList)
        .containsExactly("fa:16:3e:00:00:07");
  }

  @Test
  void aGuestOnAHostOfTheCloudIsManagedBeforeItIsListed() {
    log(host("a1", 8 * GIB, 8));
    fixture.list("a1", row("lone"), row("db1"), LedgerFixture.vm("new", "a1", "", ""));

    CloudRows cloud = fixture.ledger.fleet().cloud();
    assertThat(cloud.manages(fixture.get("new"))).isTrue();
    assertThat(cloud.manages(fixture.get("spare"))).isFalse();
    log(server("new"));
    assertThat(fixture.get("new").vm().uuid()).isEqualTo("u-new");
  }

  @Test
  void aChangeOfTaskOrHostCallsForNoNewPlan() {
    CloudChanges.Builder changes = server("lone");
    log(changes);
    long revision = fixture.ledger.revision();
    changes.getVmsBuilder(0).setTask("migrating").setHost("b");
    log(changes);
    assertThat(fixture.ledger.revision()).isEqualTo(revision);
    changes.getVmsBuilder(0).setObstacle("it is locked");
    log(changes);
    assertThat(fixture.ledger.revision()).isGreaterThan(revision);
  }

  @Test
  void aHostIsNotEmptyWhileTheCloudBuildsAServerThere() {
    CloudChanges.Builder changes = server("new");
    changes.getVmsBuilder(0).setTask("spawning").setHost("a1");
    log(changes);
    assertThat(stateWithNoGuests("a1")).isEqualTo(PowerOff.State.RESERVED);

    changes.getVmsBuilder(0).clearTask();
    log(changes);
    assertThat(stateWithNoGuests("a1")).isEqualTo(PowerOff.State.EMPTY);
  }

  private PowerOff.State stateWithNoGuests(String host) {
    var sight = new PowerOff.Sight(false, true, false, 0, "");
    return PowerOff.of(fixture.ledger, false)
        .judge(fixture.ledger.fleet().host(host), sight, 0, 0)
        .state();
  }

  @Test
  void aHostHasNoMoreRoomThanTheCloudGivesIt() {
    log(host("b1", 3 * GIB, 8));
    assertThat(fixture.admit("lone", "b1", false)).isZero();
    log(host("b1", 8 * GIB, 1));
    assertThat(fixture.admit("lone", "b1", false)).isPositive();
    assertThat(fixture.admit("spare", "b1", false)).isZero();
  }

  /** The server has 2 GiB and one vCPU, and both the cloud and the host's agent say it is off. */
  private void shutOff(String name, String host) {
    logShutOff(name, host);
    Entry.Builder found = Entry.newBuilder();
    found
        .getReconcileBuilder()
        .setHost(host)
        .setIncarnation(1)
        .addPowersBuilder()
        .setVm(name)
        .setShutOff(true);
    fixture.apply(found);
    assertThat(fixture.get(name).shutOff()).isTrue();
  }

  private void logShutOff(String name, String host) {
    CloudChanges.Builder listed = server(name);
    listed.getVmsBuilder(0).clearSpreadGroup().setHost(host).setStopped(true).setShutOff(true);
    log(listed);
  }

  @ParameterizedTest
  @CsvSource({"3, 8, 1", "8, 1, 1", "4, 2, 2"})
  void plansAndBookingsGiveAShutOffServerTheRoomThatPlacementDoes(long gib, int vcpus, int fit) {
    fixture.cancel("db1", "db2");
    shutOff("lone", "a1");
    shutOff("spare", "a2");
    log(host("b1", gib * GIB, vcpus));
    log(host("b2", 0, 0));

    Plan plan = Planner.plan(fixture.ledger.backlog(fixture.nowMs()).get(), Map.of(), Map.of());
    assertThat(plan.destinations()).hasSize(fit);
    assertThat(plan.blocked())
        .hasSize(2 - fit)
        .allSatisfy(one -> assertThat(one.toString()).contains("2 GiB and 1 vCPUs"));
    book("lone", "b1");
    book("spare", "b1");
    assertThat(fixture.ledger.bookings().all()).hasSize(fit);
  }

  @Test
  void aShutOffServerCountsOnceAtItsDestinationBeforeAndAfterTheCloudRecordsIt() {
    shutOff("lone", "a1");
    log(host("b1", 7 * GIB, 8));
    book("lone", "b1");
    fixture.cross("lone", "b1", false);
    assertThat(freeBytes("b1")).isEqualTo(5 * GIB);

    logShutOff("lone", "b1");
    log(host("b1", 5 * GIB, 7));
    assertThat(freeBytes("b1")).isEqualTo(5 * GIB);
  }

  @Test
  void aServerWhoseDomainNovaIsMakingAnewIsNotSaidToHaveEnded() {
    shutOff("lone", "a1");
    fixture.list("a1", row("db1"));
    LedgerFixture.assertRefused(fixture.move("lone", false), "may be restarting; ask again");

    fixture.pass(Presences.REBOOT_MS);
    LedgerFixture.assertRefused(fixture.move("lone", false), "is no longer running");

    fixture.list("a1", row("db1"), row("lone"));
    LedgerFixture.assertAccepted(fixture.move("lone", false));
  }

  private long freeBytes(String host) {
    Fleet fleet = fixture.ledger.fleet();
    return fleet.freeBytes(fixture.ledger.usable(fleet.host(host)));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aServerThatIsDeletedJustAfterItsMoveIsNotLost(boolean cloudFirst) {
    fixture.cross("lone", "b1", false);
    List<Runnable> news =
        List.of(
            () -> log(CloudChanges.newBuilder().addDeletedVms("lone")), () -> fixture.list("b1"));
    (cloudFirst ? news : news.reversed()).forEach(Runnable::run);
    log(CloudChanges.newBuilder());

    assertThat(fixture.get("lone").deleted()).isTrue();
  }

  @Test
  void onlyItsUuidShowsThatAVmWhichWasNeverSeenHasBeenDeleted() {
    fixture.survey(LedgerFixture.with(SITE, row("lone").withUuid("u-lone")));
    fixture.list("a1");
    log(host("a1", 8 * GIB, 8));

    assertThat(fixture.get("lone").missing()).isFalse();
    assertThat(fixture.get("db1").missing()).isTrue();
  }
}
