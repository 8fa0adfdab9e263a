package waves.control.leader.cloud;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import waves.control.ledger.Ledger;
import waves.control.proto.CloudChanges;
import waves.control.proto.CloudVm;
import waves.control.proto.Command;
import waves.control.proto.Entry;
import waves.control.proto.Inventory;

class MisplacedGuestsTest {
  private final Ledger ledger = new Ledger();
  private final MisplacedGuests misplaced = new MisplacedGuests(ledger);

  private void log(Entry.Builder entry) {
    ledger.apply(entry.setVersion(Ledger.FORMAT_VERSION).build());
  }

  private void cloudHasItOn(String host) {
    log(
        Entry.newBuilder()
            .setCloud(
                CloudChanges.newBuilder()
                    .addVms(
                        CloudVm.newBuilder()
                            .setName("vm")
                            .setMemoryBytes(1)
                            .setVcpus(1)
                            .setHost(host))));
  }

  @Test
  void aWrongHostIsReportedOnceItHasLastedAndUntilItIsCorrected() {
    Inventory.Builder files = Inventory.newBuilder().setWithinS(1);
    files.addHostsBuilder().setName("b").setHall("hall");
    files.addVmsBuilder().setName("vm").setHost("b").setMemoryBytes(1).setVcpus(1);
    log(Entry.newBuilder().setCommand(Command.newBuilder().setSurvey(files)));
    cloudHasItOn("a");

    misplaced.tick(0);
    assertThat(misplaced.warnings()).isEmpty();
    misplaced.tick(20);
    assertThat(misplaced.warnings())
        .singleElement()
        .asString()
        .contains("vm needs an operator: waves has it on b, but the control plane on a");
    cloudHasItOn("b");
    assertThat(misplaced.warnings()).isEmpty();
  }
}
