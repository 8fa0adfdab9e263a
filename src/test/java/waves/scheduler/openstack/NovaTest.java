package waves.scheduler.openstack;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import waves.KnownBug;
import waves.control.ControlPlane;
import waves.control.ControlPlane.Standing;
import waves.control.ControlPlane.Vacancy;
import waves.control.proto.Booking;

class NovaTest {
  @AutoClose final MockCloud mock = new MockCloud();
  private final CloudClient client;
  private final Booking booking =
      Booking.newBuilder()
          .setId(1)
          .setVm("instance-s")
          .setUuid("s")
          .addMacs(MockCloud.MAC)
          .setSource("a")
          .setDestination("b")
          .setBookedEpochMs(mock.now().toEpochMilli())
          .build();
  private Nova nova;
  private boolean inherited;

  NovaTest(@TempDir Path folder) throws IOException {
    client = mock.client(folder);
    nova = new Nova(client, mock);
    mock.boot("s", "a");
  }

  private void failOver() {
    inherited = true;
    nova = new Nova(client, mock);
  }

  /** The conductor has claimed room on the host, and bound the port there. */
  private ObjectNode conduct(String status, String host) {
    int id = mock.migrations.size() + 1;
    ObjectNode migration =
        MockCloud.json(
                "{'id':%d,'uuid':'m%1$d','migration_type':'live-migration','status':'%s','source_compute':'a'}",
                id, status)
            .put("dest_compute", status.equals("accepted") ? null : host)
            .put("user_id", "u")
            .put("created_at", mock.now().toString().replace("Z", ".000000"));
    mock.migrations.add(migration);
    mock.task("s", "migrating");
    mock.allocations.putAll(Map.of("s", host, "m" + id, "a"));
    mock.bindings.put(host, "INACTIVE");
    return migration;
  }

  private ObjectNode askAndConduct(String status, boolean newLeader) throws IOException {
    nova.ask(booking, inherited);
    if (newLeader) {
      failOver();
    }
    return conduct(status, "b");
  }

  /** Repeats the call for so long, while the source reports every ten seconds. */
  private Standing during(int timeS, ControlPlane.Call call) throws IOException {
    for (int passed = 0; passed < timeS; passed += 10) {
      call.on(nova);
      mock.pass(10);
      mock.services.values().forEach(service -> service.put("updated_at", mock.now().toString()));
    }
    return call.on(nova);
  }

  private void assertAtRestOn(String host) {
    assertThat(mock.allocations).isEqualTo(Map.of("s", host));
    assertThat(mock.bindings).isEqualTo(Map.of(host, "ACTIVE"));
    Server server = Server.of(mock.change("s"));
    assertThat(List.of(server.status(), server.task())).containsExactly("ACTIVE", "");
  }

  @Test
  void asksOnceThroughALostAnswerAndAFailover() throws IOException {
    mock.losesAnswers = true;
    assertThatThrownBy(() -> nova.ask(booking, inherited)).isInstanceOf(IOException.class);
    assertThat(nova.ask(booking, inherited)).isEqualTo(Standing.DONE);
    failOver();
    assertThat(nova.ask(booking, inherited)).isEqualTo(Standing.DONE);
    conduct("queued", "b");

    assertThat(during(200, plane -> plane.ask(booking, inherited))).isEqualTo(Standing.DONE);
    assertThat(mock.writes()).containsExactly("POST /v2.1/servers/s/action");
  }

  private void shutOff() throws IOException {
    mock.setState("s", "SHUTOFF", "stopped");
    var _ = nova.inventory().changes();
  }

  @Test
  void aShutOffServerIsAskedForOnceAndNeverReset() throws IOException {
    shutOff();
    assertThat(nova.ask(booking, inherited)).isEqualTo(Standing.DONE);
    assertThat(Server.of(mock.change("s")).task()).isEqualTo("resize_prep");
    failOver();
    ObjectNode migration = conduct("pre-migrating", "b").put("migration_type", "migration");
    mock.task("s", "resize_prep");
    mock.bindings.remove("b");
    assertThat(nova.ask(booking, inherited)).isEqualTo(Standing.DONE);

    assertThat(during(100, plane -> plane.ask(booking, inherited)).why()).contains("lost");
    assertThat(during(100, plane -> plane.withdraw(booking, inherited)).kind())
        .isEqualTo(Standing.Kind.PENDING);
    assertThat(mock.writes()).containsExactly("POST /v2.1/servers/s/action");

    migration.put("status", "cancelled");
    mock.task("s", null);
    assertThat(during(20, plane -> plane.withdraw(booking, inherited))).isEqualTo(Standing.DONE);
    assertThat(mock.allocations).isEqualTo(Map.of("s", "a"));
    assertThat(Server.of(mock.change("s")).status()).isEqualTo("SHUTOFF");
  }

  @ParameterizedTest
  @ValueSource(strings = {"a", "b"})
  void noColdMigrationIsAskedOfAnEarlierDriver(String host) throws IOException {
    shutOff();
    mock.oldDrivers.add(host);

    assertThat(nova.ask(booking, inherited).why()).startsWith("the driver of " + host);
    assertThat(mock.writes()).isEmpty();
  }

  @Test
  void aPausedServerWhoseRequestIsLostIsPausedAfterItsReset() throws IOException {
    mock.setState("s", "PAUSED", "paused");
    askAndConduct("accepted", /* newLeader= */ false);

    assertThat(during(120, plane -> plane.withdraw(booking, inherited))).isEqualTo(Standing.DONE);
    assertThat(Server.of(mock.change("s")))
        .returns("PAUSED", Server::status)
        .returns("", Server::task);
  }

  @Test
  void aRequestHasAnIdThatNovaAcceptsAndTheDriverKnows() throws IOException {
    assertThat(nova.ask(booking, inherited)).isEqualTo(Standing.DONE);
    String id = String.valueOf(mock.lastRequestId);

    assertThat(id)
        .matches("req-[a-f0-9]{8}(-[a-f0-9]{4}){3}-[a-f0-9]{12}")
        .endsWith("-0000-0000-000000000001");
    assertThat(Files.readString(Path.of("nova-driver/waves/offer.py")))
        .contains("REQUEST_MARK = '%s'".formatted(id.substring(0, 18)));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aServerThatIsShelvedInItsMoveKeepsNothingAtTheDestination(boolean newLeader)
      throws IOException {
    askAndConduct("cancelled", newLeader);
    mock.task("s", null);
    mock.place("s", "");
    mock.allocations.remove("s");

    assertThat(during(20, plane -> plane.withdraw(booking, inherited))).isEqualTo(Standing.DONE);
    assertThat(mock.allocations).isEmpty();
    assertThat(mock.bindings).doesNotContainKey("b");
  }

  @Test
  void hearsItsOwnRefusalAndNotAnEarlierOne() throws IOException {
    conduct("error", "b");
    mock.task("s", null);
    assertThat(during(20, plane -> plane.ask(booking, inherited))).isEqualTo(Standing.DONE);
    conduct("error", "b");

    assertThat(nova.ask(booking, inherited))
        .isEqualTo(
            Standing.hostRefused("Nova's migration 2 ended as error: No valid host was found"));
  }

  @Test
  void saysWhereToFindTheReasonThatAnOlderNovaWithholds() throws IOException {
    mock.version = "2.83";
    askAndConduct("error", /* newLeader= */ false);

    assertThat(nova.ask(booking, inherited).why()).contains("2.84", "search its logs for r");
  }

  @Test
  void aHostInACellThatIsDownIsNeitherDisabledNorCalledEmpty() throws IOException {
    mock.loseCellOf("c");
    Set<String> hosts = Set.of("c");

    assertThat(nova.closeHosts(hosts))
        .isEqualTo(Standing.pending("c is not yet disabled: its cell of Nova does not answer"));
    assertThat(nova.keepEmpty(hosts, hosts, Set.of()))
        .containsEntry(
            "c",
            Vacancy.of(Standing.pending("c may have servers: its cell of Nova does not answer")));
    assertThat(mock.writes()).isEmpty();
  }

  @Test
  void seldomLooksAtAMoveThatIsGoingWell() throws IOException {
    nova.ask(booking, inherited);
    conduct("accepted", "b");
    mock.requests.clear();
    for (int second = 0; second < 12; second++) {
      mock.pass(1);
      assertThat(nova.ask(booking, inherited)).isEqualTo(Standing.DONE);
    }
    assertThat(mock.requests).hasSize(3);
  }

  @ParameterizedTest
  @CsvSource({
    "running,c,u,false",
    "preparing,b,u,false",
    "accepted,b,u,false",
    "preparing,b,other,true",
    "accepted,b,other,true"
  })
  void leavesAnotherMigrationAlone(String status, String host, String user, boolean newLeader)
      throws IOException {
    inherited = newLeader;
    conduct(status, host).put("user_id", user);

    assertThat(nova.ask(booking, inherited).kind()).isEqualTo(Standing.Kind.GUEST_REFUSED);
    assertThat(during(200, plane -> plane.withdraw(booking, inherited))).isEqualTo(Standing.DONE);
    assertThat(mock.writes()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void abortsOnceAndMendsWhatTheRollbackLeaves(boolean newLeader) throws IOException {
    ObjectNode migration = askAndConduct("running", newLeader);
    mock.requests.clear();
    nova.withdraw(booking, inherited);
    assertThat(nova.withdraw(booking, inherited).kind()).isEqualTo(Standing.Kind.PENDING);
    assertThat(mock.writes()).containsExactly("DELETE /v2.1/servers/s/migrations/1");
    migration.put("status", "error");
    mock.task("s", null);

    assertThat(during(20, plane -> plane.withdraw(booking, inherited))).isEqualTo(Standing.DONE);
    assertAtRestOn("a");
  }

  @Test
  void aNewLeaderAbortsNoMigrationThatIsOlderThanItsBooking() throws IOException {
    conduct("preparing", "b").put("created_at", mock.now().minusSeconds(2).toString());
    failOver();

    assertThat(during(100, plane -> plane.withdraw(booking, inherited)))
        .isNotEqualTo(Standing.DONE);
    assertThat(mock.writes()).isEmpty();
  }

  @Test
  void keepsTheErrorOfAnothersMigration() throws IOException {
    ObjectNode migration = conduct("running", "b");
    nova.ask(booking, inherited);
    migration.put("status", "error");
    mock.change("s").put("status", "ERROR").put("OS-EXT-STS:vm_state", "error");
    mock.task("s", null);

    assertThat(during(20, plane -> plane.withdraw(booking, inherited))).isEqualTo(Standing.DONE);
    assertThat(mock.writes()).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({"queued,false", "preparing,false", "running,false", "queued,true", "preparing,true"})
  void mendsNothingUntilTheSourceHasEndedItsMigration(String status, boolean newLeader)
      throws IOException {
    ObjectNode migration = askAndConduct(status, newLeader);
    assertThat(during(100, plane -> plane.ask(booking, inherited))).isEqualTo(Standing.DONE);
    assertThat(during(100, plane -> plane.withdraw(booking, inherited)).kind())
        .isEqualTo(Standing.Kind.PENDING);
    assertThat(mock.writes())
        .containsOnly("POST /v2.1/servers/s/action", "DELETE /v2.1/servers/s/migrations/1")
        .containsOnlyOnce("POST /v2.1/servers/s/action");
    migration.put("status", "error");
    mock.task("s", null);

    assertThat(during(20, plane -> plane.withdraw(booking, inherited))).isEqualTo(Standing.DONE);
    assertAtRestOn("a");
  }

  @Test
  void givesUpOnADeadConductorOnlyWhileHeartbeatsArrive() throws IOException {
    nova.ask(booking, inherited);
    conduct("accepted", "b");
    nova.ask(booking, inherited);
    mock.pass(1000);
    assertThat(during(40, plane -> plane.ask(booking, inherited))).isEqualTo(Standing.DONE);
    assertThat(during(40, plane -> plane.ask(booking, inherited)).kind())
        .isEqualTo(Standing.Kind.GUEST_REFUSED);
    assertThat(during(10, plane -> plane.withdraw(booking, inherited))).isEqualTo(Standing.DONE);
    assertAtRestOn("a");

    mock.requests.clear();
    nova.ask(booking.toBuilder().setId(2).build(), inherited);
    assertThat(mock.writes()).containsExactly("POST /v2.1/servers/s/action");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void mendsALandingThatTheDestinationMissed(boolean newLeader) throws IOException {
    askAndConduct("error", newLeader);
    mock.place("s", "b").put("status", "ERROR").put("OS-EXT-STS:vm_state", "error");
    mock.task("s", null);

    assertThat(during(20, plane -> plane.record(booking))).isEqualTo(Standing.DONE);
    assertAtRestOn("b");
  }

  @Test
  void tellsOfAPortThatStaysDownWithoutHoldingItsBooking() throws IOException {
    nova.ask(booking, inherited);
    conduct("completed", "b");
    mock.place("s", "b");
    mock.task("s", null);
    mock.portStatus = "DOWN";
    assertThat(during(20, plane -> plane.record(booking))).isEqualTo(Standing.DONE);
    assertThat(nova.warnings()).isEmpty();
    mock.pass(30);
    assertThat(nova.warnings()).singleElement().asString().contains("instance-s", "is DOWN");

    mock.portStatus = "ACTIVE";
    mock.pass(30);
    assertThat(nova.warnings()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void keepsAnErrorThatATenantsActionCaused(boolean newLeader) throws IOException {
    askAndConduct("error", newLeader);
    mock.change("s").put("status", "ERROR").put("OS-EXT-STS:vm_state", "error");
    mock.task("s", null);
    mock.lastAction = "reboot";

    assertThat(during(20, plane -> plane.withdraw(booking, inherited))).isEqualTo(Standing.DONE);
    assertThat(mock.change("s").get("status").asText()).isEqualTo("ERROR");
  }

  @Test
  void saysThatItCannotCorrectTheHostButBindsThePorts() throws IOException {
    conduct("running", "b");
    mock.service("a").put("state", "down");

    Standing standing = nova.record(booking);
    assertThat(standing.kind()).isEqualTo(Standing.Kind.CANNOT_MEND);
    assertThat(standing.why()).contains("runs on b", "server s on a");
    assertThat(mock.writes()).containsExactly("PUT /v2.1/v2.0/ports/port/bindings/b/activate");
  }

  @Test
  void clearsUpAfterADeletedServer() throws IOException {
    nova.ask(booking, inherited);
    conduct("queued", "b");
    nova.ask(booking, inherited);
    mock.servers.clear();
    mock.migrations.clear();
    mock.allocations.remove("s");

    assertThat(during(10, plane -> plane.withdraw(booking, inherited))).isEqualTo(Standing.DONE);
    assertThat(mock.allocations).isEmpty();
  }

  @Test
  void aPortThatOutlivesItsServerKeepsNoBinding() throws IOException {
    assertNoBindingOutlivesADeletion(false);
  }

  @Test
  void norUnderANewLeader() throws IOException {
    assertNoBindingOutlivesADeletion(true);
  }

  private void assertNoBindingOutlivesADeletion(boolean failsOver) throws IOException {
    askAndConduct("queued", /* newLeader= */ false);
    nova.ask(booking, inherited);
    mock.servers.clear();
    mock.migrations.clear();
    mock.bindings.remove("a");
    if (failsOver) {
      failOver();
    }

    assertThat(during(failsOver ? 100 : 10, plane -> plane.withdraw(booking, inherited)))
        .isEqualTo(Standing.DONE);
    assertThat(mock.bindings).as("the bindings").isEmpty();
    assertThat(mock.portOwner).isEmpty();
  }

  @Test
  void anAbortNamesItsBookingSoThatTheDriverSparesSomebodyWhoSharesItsUser() throws IOException {
    failOver();
    conduct("running", "b");
    nova.withdraw(booking, inherited);

    assertThat(mock.abortIds).containsExactly(CloudClient.requestId(booking.getId()));
    assertThat(mock.writes()).hasSize(1);
  }

  @Test
  @KnownBug(value = "shared-user-has-its-migration-aborted", failsWith = "the server's task")
  void aNewLeaderResetsNoStalledRequestOfSomebodyWhoSharesItsUser() throws IOException {
    failOver();
    conduct("accepted", "b");
    var _ = during(100, plane -> plane.withdraw(booking, inherited));

    assertThat(mock.change("s").path("OS-EXT-STS:task_state").asText())
        .as("the server's task")
        .isEqualTo("migrating");
  }

  @Test
  void waitsForAConductorThatClaimsRoomForADeletedServer() throws IOException {
    nova.ask(booking, inherited);
    mock.servers.clear();
    mock.allocations.clear();
    assertThat(during(30, plane -> plane.withdraw(booking, inherited))).isNotEqualTo(Standing.DONE);
    mock.allocations.put("s", "b");

    assertThat(during(50, plane -> plane.withdraw(booking, inherited))).isEqualTo(Standing.DONE);
    assertThat(mock.allocations).isEmpty();
  }

  @Test
  void enablesOnlyTheHostsThatItDisabled() throws IOException {
    mock.service("b").put("status", "disabled").put("disabled_reason", "bad fan");
    assertThat(nova.closeHosts(Set.of("a", "b"))).isEqualTo(Standing.DONE);
    assertThat(mock.service("a").get("status").asText()).isEqualTo("disabled");
    failOver();
    assertThat(nova.closeHosts(Set.of())).isEqualTo(Standing.DONE);

    assertThat(mock.services.values())
        .extracting(one -> one.get("status").asText())
        .containsExactly("enabled", "disabled", "enabled");
  }
}
