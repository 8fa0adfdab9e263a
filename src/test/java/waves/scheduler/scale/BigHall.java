package waves.scheduler.scale;

import com.google.common.base.Splitter;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import waves.site.Host;
import waves.site.Site;
import waves.world.World;
import waves.world.WorldReader;
import waves.world.generate.Generator;
import waves.world.generate.Recipe;
import waves.world.generate.Region;

/** A plain generated hall, with spare destinations added until there is a host for 9 VMs. */
record BigHall(int vms, int shrink) {
  /** Whether hosts give flow samples: off, on, or blind, which also leaves out the traffic data. */
  static final String FLOWS = System.getenv().getOrDefault("FLOWS", "on");

  /** The VMs and hosts of a region around the hall, with a comma between, or empty for none. */
  static final String REGION = System.getenv().getOrDefault("REGION", "");

  /** How many hosts of a region's hall are empty, as they are late in an evacuation. */
  private static final int EMPTY_HOSTS =
      Integer.parseInt(System.getenv().getOrDefault("EMPTY_HOSTS", "0"));

  /** The folder of a site to take in place of a generated hall, or empty. */
  private static final String SITE = System.getenv().getOrDefault("SITE", "");

  private static final int VMS_A_HOST = 9;
  private static final int HOSTS_A_RACK = 4;

  private static World withEmptyRacks(World world) {
    Site site = world.site();
    List<Host> hosts = new ArrayList<>(site.hosts());
    Host like = hosts.getFirst();
    for (int i = 0; i < EMPTY_HOSTS; i++) {
      hosts.add(
          new Host(
              "emptied-" + i,
              site.evacuation().from(),
              "emptied-rack-" + i / HOSTS_A_RACK,
              like.memoryBytes(),
              like.cores(),
              like.migrationBytesPerS()));
    }
    return EMPTY_HOSTS == 0 ? world : world.withSite(site.withHosts(hosts));
  }

  World world() throws IOException {
    if (!SITE.isEmpty()) {
      return WorldReader.read(Path.of(SITE)).shrink(shrink);
    } else if (!REGION.isEmpty()) {
      List<String> sizes = Splitter.on(',').splitToList(REGION);
      return withEmptyRacks(
          new Region(Integer.parseInt(sizes.getFirst()), Integer.parseInt(sizes.getLast()))
              .around(new Recipe(vms, 1, Set.of())));
    }
    World world = Generator.generate(new Recipe(vms, 1, Set.of())).shrink(shrink);
    Site site = world.site();
    List<Host> hosts = new ArrayList<>(site.hosts());
    Host like = hosts.getLast();
    for (int i = 0; hosts.size() < vms / VMS_A_HOST; i++) {
      hosts.add(
          new Host(
              "spare-" + i,
              like.hall(),
              "spare-rack-" + i / HOSTS_A_RACK,
              like.memoryBytes(),
              like.cores(),
              like.migrationBytesPerS()));
    }
    return world.withSite(
        new Site(
            site.links(),
            site.limits(),
            site.evacuation(),
            hosts,
            site.vms(),
            FLOWS.equals("blind") ? List.of() : site.traffic()));
  }
}
