package waves.scheduler.view;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Set;
import org.junit.jupiter.api.Test;
import waves.control.ledger.Ledger;
import waves.control.ledger.inventory.Inventories;
import waves.control.proto.Admit;
import waves.control.proto.Admitted;
import waves.control.proto.Command;
import waves.control.proto.Entry;
import waves.control.proto.Evacuate;
import waves.control.proto.Joined;
import waves.site.Site;
import waves.site.Vm;
import waves.world.generate.Generator;
import waves.world.generate.Recipe;

class DryRunTest {
  private final Ledger ledger = new Ledger();
  private final DryRun dryRun = new DryRun(new VmIndex());

  @Test
  void readsALargeHallWithNoLeaderOnceAMoveIsUnderWay() {
    assertThat(dryRun.snapshot(ledger, 1)).isEmpty();
    Site site = Generator.generate(new Recipe(15_000, 1, Set.of())).site();
    var evacuate = Evacuate.newBuilder().setInventory(Inventories.encode(site));
    apply(Entry.newBuilder().setCommand(Command.newBuilder().setId("1").setEvacuate(evacuate)));
    assertThat(dryRun.snapshot(ledger, 1)).isEmpty();

    Vm vm =
        site.moving().stream().filter(one -> one.affinityGroup().isEmpty()).findAny().orElseThrow();
    String to = site.hosts().getLast().name();
    for (String host : new String[] {vm.host(), to}) {
      apply(Entry.newBuilder().setJoined(Joined.newBuilder().setHost(host)));
    }
    var move = Admitted.newBuilder().setVm(vm.name()).setDestination(to);
    apply(Entry.newBuilder().setAdmit(Admit.newBuilder().addMoves(move)));

    assertThat(dryRun.snapshot(ledger, 1).orElseThrow().status().vms().moving()).isOne();
  }

  private void apply(Entry.Builder entry) {
    ledger.apply(entry.setVersion(Ledger.FORMAT_VERSION).setEpochMs(1).build());
  }
}
