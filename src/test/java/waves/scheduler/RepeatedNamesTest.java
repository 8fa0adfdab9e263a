package waves.scheduler;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Collections;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import waves.control.ledger.Ledger;
import waves.control.ledger.inventory.Inventories;
import waves.control.proto.Entry;
import waves.site.SiteCheck;
import waves.site.SiteReader;

class RepeatedNamesTest {
  private final Entry.Builder entry = Entry.newBuilder().setVersion(1).setEpochMs(1L << 40);

  private Entry decoded() throws IOException {
    return new Intakes(new Ledger().fleet()::files).decode(entry.build().toByteArray()).entry();
  }

  @Test
  void aLoggedCommandThatNamesOneVmOverAndOverIsReadWithItOnce() throws IOException {
    var exclude = entry.getCommandBuilder().setId("x").getExcludeBuilder().addVms("wiki");
    Entry once = entry.build();
    exclude.addAllVms(Collections.nCopies(1 << 20, "wiki"));
    assertThat(decoded()).isEqualTo(once);
  }

  @Test
  void moreNamesThanAHallCanHaveAreCutShort() throws IOException {
    var names = IntStream.range(0, 2 * SiteCheck.MOST_VMS).mapToObj(Integer::toString).toList();
    entry.getCommandBuilder().getMoveBuilder().addAllVms(names);
    assertThat(decoded().getCommand().getMove().getVmsCount()).isEqualTo(SiteCheck.MOST_VMS + 1);
  }

  @Test
  void anyOtherEntryStaysAsItIs() throws IOException {
    var inventory = Inventories.encode(SiteReader.read(Path.of("examples/demo")));
    var evacuate = entry.setVeto("no").getCommandBuilder().getEvacuateBuilder();
    evacuate.setInventory(inventory).addRacks("one").addHosts("one").setStartEpochMs(0);
    entry.getCommandBuilder().setUser("x".repeat(3 << 20));
    assertThat(decoded()).isEqualTo(entry.build());
  }
}
