package waves.control.leader.impediments;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import waves.control.ledger.Ledger;
import waves.control.proto.CloudChanges;
import waves.control.proto.CloudHost;
import waves.control.proto.CloudVm;
import waves.control.proto.Command;
import waves.control.proto.Entry;
import waves.control.proto.Inventory;

class CloudLimitsTest {
  private final Ledger ledger = new Ledger();
  private final ImpedimentTracker tracker = new ImpedimentTracker(ledger, _ -> true);

  private void log(CloudChanges.Builder changes) {
    ledger.apply(Entry.newBuilder().setVersion(Ledger.FORMAT_VERSION).setCloud(changes).build());
    tracker.followLedger();
  }

  private List<String> hostsFor(String vm) {
    return Stream.of("fast", "plain", "outside").filter(host -> tracker.mayGoTo(vm, host)).toList();
  }

  @Test
  void thePlannerIsKeptToWhatTheCloudWouldAccept() {
    Inventory.Builder files = Inventory.newBuilder().setWithinS(1);
    hostsFor("any").forEach(host -> files.addHostsBuilder().setName(host).setHall("hall"));
    ledger.apply(
        Entry.newBuilder()
            .setVersion(Ledger.FORMAT_VERSION)
            .setCommand(Command.newBuilder().setSurvey(files))
            .build());
    CloudHost.Builder fast = CloudHost.newBuilder().setName("fast").addLabels("ssd");
    CloudVm.Builder needy = CloudVm.newBuilder().setName("needy").addNeeds("ssd");
    log(
        CloudChanges.newBuilder()
            .addVms(needy)
            .addVms(CloudVm.newBuilder().setName("easy"))
            .addHosts(fast)
            .addHosts(CloudHost.newBuilder().setName("plain")));
    assertThat(hostsFor("needy")).containsExactly("fast");
    assertThat(hostsFor("easy")).containsExactly("fast", "plain");
    assertThat(tracker.current().refusals()).containsOnlyKeys("needy", "easy");

    log(CloudChanges.newBuilder().addHosts(fast.setClosed("it is disabled")));
    assertThat(hostsFor("needy")).isEmpty();
    assertThat(tracker.current().hosts()).containsOnlyKeys("fast");

    log(CloudChanges.newBuilder().addVms(needy.clearNeeds().setObstacle("it is paused")));
    assertThat(hostsFor("needy")).containsExactly("plain");
    assertThat(tracker.current().guests()).containsOnlyKeys("needy");

    log(CloudChanges.newBuilder().addDeletedVms("needy"));
    assertThat(tracker.current().guests()).isEmpty();
  }
}
