package waves.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static waves.site.Units.MB;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import waves.site.Host;
import waves.site.Site;
import waves.site.Units;
import waves.site.Vm;
import waves.site.VmDisks;
import waves.world.DiskLoad;
import waves.world.GuestLoad;
import waves.world.GuestMemory;
import waves.world.Steps;
import waves.world.World;

/**
 * A large group whose memory compresses, and whose disks' writes take most of its source's port.
 */
class BusyGroupTest {
  @Test
  void itsDisksDoNotWaitForTheOneCoreThatCompresses() {
    List<Vm> vms = new ArrayList<>();
    Map<String, Steps<GuestLoad>> guests = new HashMap<>();
    Map<String, DiskLoad> disks = new HashMap<>();
    Map<String, Steps<GuestMemory>> memories = new HashMap<>();
    for (int i = 0; i < 15; i++) {
      String name = "vm" + i;
      vms.add(
          new Vm(name, "a0", 1L << 30, 1, "", "group", "", 0.3, 0.99, null, null, List.of())
              .withDisks(new VmDisks("", 1L << 29, null)));
      guests.put(name, Steps.constant(new GuestLoad(1000 * MB / (1 + i), 1L << 28)));
      disks.put(name, new DiskLoad(new GuestLoad((4.5 + 1.5 * i) * MB, 1L << 25), 1));
      memories.put(name, Steps.constant(new GuestMemory(0.3, 280 * MB)));
    }
    World hall = Drill.hall(1);
    List<Host> hosts = new ArrayList<>(hall.site().hosts());
    hosts.set(0, new Host("a0", "a", "r0", 64L << 30, 16, 2.5 * Units.GBPS).withMigrationCores(1));
    Site site =
        hall.site()
            .withHosts(hosts)
            .withVms(vms)
            .withLimits(hall.site().limits().withCompression(true));
    World world =
        new World(site, guests, hall.links(), hall.traffic(), List.of())
            .withDisks(disks)
            .withMemories(memories);

    assertThat(new Drill(world).evacuate().pass(240).ledger().fleet().vmsLeft()).isZero();
  }
}
