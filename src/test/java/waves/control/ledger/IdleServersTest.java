package waves.control.ledger;

import static org.assertj.core.api.Assertions.assertThat;
import static waves.control.ledger.LedgerFixture.SITE;
import static waves.control.ledger.LedgerFixture.row;

import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import waves.control.leader.storage.DiskDependents;
import waves.control.leader.storage.Finding;
import waves.control.proto.CloudChanges;
import waves.control.proto.CloudVm;
import waves.control.proto.Entry;
import waves.control.proto.Guest;
import waves.control.proto.GuestState;
import waves.control.proto.Listing;
import waves.control.proto.Reconcile;
import waves.control.proto.StorageUse;
import waves.site.Store;

class IdleServersTest {
  private static final String LEAVE = "leave { vms: 'lone' }";

  private final LedgerFixture fixture = LedgerFixture.surveyed(SITE);

  private static CloudVm.Builder onA1() {
    return CloudVm.newBuilder().setName("lone").setHost("a1").setMemoryBytes(1 << 30).setVcpus(1);
  }

  private static CloudVm.Builder stopped() {
    return onA1().setStopped(true).setShutOff(true);
  }

  private void cloudHas(CloudVm.Builder server) {
    fixture.apply(Entry.newBuilder().setCloud(CloudChanges.newBuilder().addVms(server)));
  }

  private void loseDomain() {
    fixture.list("a1", row("lone"), row("db1"));
    fixture.list("a1", row("db1"));
  }

  private List<String> occupants() {
    return new ShutOffVms(fixture.ledger).notLeft("a1", null);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aServerWithNoDomainOccupiesItsHostUntilItIsLeft(boolean inError) {
    loseDomain();
    cloudHas(inError ? onA1().setFailed(true) : stopped());
    assertThat(occupants()).containsExactly("lone");

    fixture.give(LEAVE);
    fixture.list("a1", row("db1"));
    assertThat(occupants()).isEmpty();
  }

  @Test
  void aDecisionToLeaveItEndsWithItsNextStart() {
    loseDomain();
    cloudHas(stopped());
    fixture.give(LEAVE);
    cloudHas(stopped().setTask("powering-on"));
    cloudHas(stopped());

    assertThat(occupants()).containsExactly("lone");
  }

  @Test
  void itCountsThoughTheLedgerHasItsVmOnAnotherHost() {
    fixture.list("a2", row("spare"), row("db2"));
    cloudHas(stopped().setName("spare"));

    assertThat(occupants()).containsExactly("spare");
  }

  @Test
  void oneThatNeverHadADomainMayUseAnyStoreUntilItIsLeft() {
    var disks = new DiskDependents(fixture.ledger);
    var store = new Store("nfs", "a", List.of("r9"), 0, "");
    for (var host : SITE.hosts()) {
      disks.listed(host.name(), Listing.newBuilder().setAnswered(true).build());
    }
    assertThat(disks.testify(Set.of()).ofStore(store)).isEqualTo(Finding.CLEAR);

    cloudHas(stopped().setName("unseen"));
    assertThat(disks.testify(Set.of()).ofStore(store).reason())
        .contains("has unseen on a1, where it has no definition");
    assertThat(disks.testify(Set.of()).ofHost("a2").reason()).doesNotContain("unseen");

    fixture.give("leave { vms: 'unseen' }");
    assertThat(disks.testify(Set.of()).ofStore(store)).isEqualTo(Finding.CLEAR);
  }

  @Test
  void itsStorageCountsUntilTheCloudDeletesIt() {
    cloudHas(stopped());
    Listing.Builder listing =
        Listing.newBuilder()
            .setAnswered(true)
            .setIncarnation(fixture.ledger.agent("a1").getIncarnation());
    listing
        .addGuestsBuilder()
        .setVm("lone")
        .setState(GuestState.RUNNING)
        .addDiskServers("192.0.2.9")
        .setStorage(StorageUse.getDefaultInstance());
    if (ListingCheck.compare(fixture.ledger, "a1", listing.build()) instanceof Reconcile record) {
      fixture.apply(Entry.newBuilder().setReconcile(record));
    }
    fixture.list("a1");
    fixture.list("a1");
    assertThat(fixture.ledger.agent("a1").getStayingList())
        .flatMap(Guest::getDiskServersList)
        .containsExactly("192.0.2.9");

    fixture.apply(Entry.newBuilder().setCloud(CloudChanges.newBuilder().addDeletedVms("lone")));
    assertThat(fixture.ledger.agent("a1").getStayingList()).isEmpty();
    assertThat(occupants()).isEmpty();
  }
}
