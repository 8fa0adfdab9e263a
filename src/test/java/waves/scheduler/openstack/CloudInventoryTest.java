package waves.scheduler.openstack;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import waves.control.ledger.CloudRows;
import waves.control.proto.CloudChanges;
import waves.control.proto.CloudHost;
import waves.control.proto.CloudVm;
import waves.scheduler.CloudFollower;

class CloudInventoryTest {
  @AutoClose final MockCloud mock = new MockCloud();
  private final CloudRows rows = CloudRows.of(CloudChanges.getDefaultInstance());
  private final List<CloudChanges> records = new ArrayList<>();
  private final CloudClient client;
  private CloudFollower follower;
  private boolean commits = true;
  private String trouble = "";

  CloudInventoryTest(@TempDir Path folder) throws IOException {
    client = mock.client(folder);
    follower = follower();
    List.of("1", "2", "3", "4").forEach(id -> mock.boot(id, "a"));
    mock.pass(100);
    mock.boot("5", "a");
  }

  private CloudFollower follower() {
    return new CloudFollower(
        new CloudInventory(client, mock),
        new CloudFollower.Log() {
          @Override
          public Optional<Long> revision() {
            return Optional.of(rows.revision());
          }

          @Override
          public CloudChanges rows() {
            return rows.all();
          }

          @Override
          public boolean append(CloudChanges changes) {
            if (commits) {
              records.add(changes);
              rows.apply(changes);
            }
            return commits;
          }

          @Override
          public void trouble(String why) {
            trouble = why;
          }
        });
  }

  private void poll() {
    records.clear();
    mock.requests.clear();
    mock.pass(5);
    follower.poll();
    assertThat(trouble).isEmpty();
  }

  private CloudVm vm(String id) {
    return requireNonNull(rows.vm("instance-" + id));
  }

  private CloudHost host(String name) {
    return requireNonNull(rows.host(name));
  }

  private void group(String policy, String one, String other) {
    mock.groups.add(
        MockCloud.json(
            "{'id':'%s','name':'g','policy':'%1$s','members':['%s','%s']}", policy, one, other));
  }

  @Test
  void readsTheHostsThatFollowAShortPage() {
    poll();
    assertThat(rows.all().getHostsList())
        .map(CloudHost::getName)
        .containsExactlyInAnyOrder("a", "b", "c");
  }

  @Test
  void aServerNeedsAHostThatAllowsItsSizeHoweverMuchThatOvercommits() {
    poll();
    mock.boot("6", "a").withObjectProperty("flavor").put("ram", 6144);
    poll();

    assertThat(host("b").getMemoryBytes()).isGreaterThan(vm("6").getMemoryBytes());
    assertThat(vm("5").getNeedsList()).isEmpty();
    assertThat(vm("6").getNeedsList())
        .containsExactly("FITS_6144_MB_2_VCPUS")
        .isSubsetOf(host("c").getLabelsList());
    assertThat(host("b").getLabelsList()).doesNotContainAnyElementsOf(vm("6").getNeedsList());
  }

  @Test
  void aHostInACellThatIsDownIsKeptAndTakesNoGuests() {
    poll();
    mock.loseCellOf("c");
    mock.pass(30);
    poll();

    assertThat(host("c").getClosed()).isEqualTo("its cell of Nova does not answer");
  }

  @Test
  void readsEveryPageAndThenOnlyWhatHasChanged() {
    poll();
    assertThat(rows.vms()).hasSize(5);
    assertThat(vm("5").getMemoryBytes()).isEqualTo(1L << 30);
    assertThat(vm("5").getIpsList()).containsExactly("192.0.2.7");
    assertThat(vm("5").getMacsList()).containsExactly(MockCloud.MAC);
    assertThat(host("a").getMemoryBytes()).isEqualTo(12L << 30);

    poll();
    assertThat(records).isEmpty();
    assertThat(mock.requests)
        .filteredOn(line -> line.contains("/servers"))
        .singleElement()
        .asString()
        .contains("changes-since");

    mock.change("1").put("status", "DELETED");
    mock.change("2").put("status", "SHUTOFF");
    mock.place("3", "b");
    poll();
    assertThat(records)
        .flatMap(CloudRows::vmsOf)
        .containsExactly("instance-1", "instance-2", "instance-3");
    assertThat(vm("3").getHost()).isEqualTo("b");
    assertThat(rows.vm("instance-1")).isNull();
    assertThat(host("a").getMemoryBytes()).isEqualTo(11L << 30);
    assertThat(host("a").getVcpus()).isEqualTo(30);
  }

  @Test
  void pausedAndShutOffServersCanMoveUnlessTheLatterHaveVolumes() {
    mock.setState("1", "PAUSED", "paused");
    mock.setState("2", "RESIZE", "stopped").put("pinned_availability_zone", "z-a");
    mock.setState("3", "SHUTOFF", "stopped")
        .withArray("os-extended-volumes:volumes_attached")
        .addObject();
    mock.setState("4", "SUSPENDED", "suspended");
    poll();

    assertThat(List.of(vm("1"), vm("2"))).allMatch(vm -> vm.getObstacle().isEmpty());
    assertThat(vm("2").getNeedsList()).containsExactly("zone=z-a");
    assertThat(List.of(vm("2"), vm("3"))).allMatch(vm -> vm.getShutOff() && vm.getStopped());
    assertThat(vm("3").getObstacle()).contains("Cinder volumes");
    assertThat(vm("4")).returns(true, CloudVm::getStopped).returns(false, CloudVm::getShutOff);
  }

  @Test
  void hardAffinityHoldsAServerOnlyWhileItHasAMate() {
    group("anti-affinity", "2", "3");
    poll();
    assertThat(vm("2").getSpreadGroup()).isNotEmpty().isEqualTo(vm("3").getSpreadGroup());

    group("affinity", "6", "7");
    mock.boot("6", "a");
    poll();
    assertThat(vm("6").getObstacle()).isEmpty();
    mock.boot("7", "a");
    poll();
    assertThat(vm("6").getObstacle()).contains("hard affinity");
    mock.change("7").put("status", "DELETED");
    poll();
    assertThat(vm("6").getObstacle()).isEmpty();
  }

  @Test
  void aDeletedGroupSoonHoldsNoServer() {
    group("affinity", "1", "2");
    group("anti-affinity", "3", "4");
    poll();
    assertThat(List.of(vm("1").getObstacle(), vm("3").getSpreadGroup())).doesNotContain("");
    mock.groups.clear();
    mock.pass(20);
    poll();

    assertThat(List.of(vm("1").getObstacle(), vm("3").getSpreadGroup())).containsOnly("");
  }

  @Test
  void aNewLeaderFollowsASoftDeletedServerToItsEnd() {
    mock.task("1", "soft-deleting");
    poll();
    mock.change("1").put("status", "SOFT_DELETED");
    mock.task("1", null);
    mock.pass(100);
    mock.change("5");
    follower = follower();
    poll();
    poll();
    assertThat(vm("1").getTask()).isEmpty();
    mock.change("1").put("status", "DELETED");
    poll();

    assertThat(rows.vm("instance-1")).isNull();
  }

  @Test
  void zonesTraitsAndAggregatesBecomeNeedsAndLabels() {
    mock.aggregates.add(
        MockCloud.json("{'name':'ssd','metadata':{'ssd':'true'},'hosts':['a','c']}"));
    mock.change("1").put("pinned_availability_zone", "z-a");
    mock.change("2")
        .withObject("/flavor/extra_specs")
        .put("trait:CUSTOM_FAST", "required")
        .put("aggregate_instance_extra_specs:ssd", "true")
        .put("aggregate_instance_extra_specs:unenforced", "1");
    mock.change("3").put("status", "RESCUE");
    mock.service("b").put("status", "disabled").put("disabled_reason", ComputeServices.DRAINED);
    mock.service("c").put("status", "disabled").put("disabled_reason", "bad fan");
    poll();

    assertThat(vm("1").getNeedsList()).containsExactly("zone=z-a");
    assertThat(vm("2").getNeedsList()).containsExactly("CUSTOM_FAST", "ssd=true");
    assertThat(vm("3").getObstacle()).contains("RESCUE");
    assertThat(host("a").getLabelsList())
        .containsExactlyInAnyOrder("zone=z-a", "CUSTOM_FAST", "ssd=true");
    assertThat(host("b").getLabelsList()).containsExactly("CUSTOM_FAST");
    assertThat(rows.closed())
        .extracting(CloudHost::getClosed)
        .containsExactly("it is disabled in Nova (bad fan)");
  }

  @Test
  void aNewLeaderLogsOnlyWhatDiffersAndKeepsTheServersOfACellThatIsDown() {
    poll();
    mock.servers.remove("1");
    mock.hidden.add("2");
    follower = follower();
    poll();

    assertThat(records)
        .containsExactly(CloudChanges.newBuilder().addDeletedVms("instance-1").build());
  }

  @Test
  void aChangeThatDidNotCommitIsLoggedLater() {
    poll();
    mock.boot("6", "b");
    commits = false;
    poll();
    commits = true;
    poll();

    assertThat(records).flatMap(CloudRows::vmsOf).containsExactly("instance-6");
  }

  @Test
  void serversOfOneNameInLibvirtAreHeldUntilOneIsLeft() {
    mock.change("2").put("OS-EXT-SRV-ATTR:instance_name", "instance-1");
    poll();
    assertThat(vm("1").getObstacle()).contains("same name");
    mock.change("2").put("status", "DELETED");
    poll();

    assertThat(List.of(vm("1").getUuid(), vm("1").getObstacle())).containsExactly("1", "");
  }

  @Test
  void aServerIsListedOnlyOnceItHasAHost() {
    mock.boot("6", "").put("status", "BUILD").put(Server.DOMAIN, "");
    poll();
    assertThat(rows.vms()).hasSize(5);
    mock.boot("6", "a");
    poll();
    assertThat(rows.vms()).hasSize(6);
  }

  @Test
  void aUserWhoCannotSeeHostsIsToldSo() {
    mock.change("1").remove("OS-EXT-SRV-ATTR:instance_name");
    follower.poll();

    assertThat(trouble).contains("role admin");
    assertThat(rows.isEmpty()).isTrue();
  }
}
