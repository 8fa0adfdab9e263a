package waves.world;

import com.google.common.collect.Maps;
import java.util.Map;
import waves.site.BadInput;
import waves.site.Evacuation;
import waves.site.Host;
import waves.site.HostDisks;
import waves.site.Site;
import waves.site.Vm;

/** Makes a night shorter by a factor. Guests round down and hosts up, so what fitted still fits. */
record Shrink(int factor, long nowMs) {
  Shrink(int factor) {
    this(factor, System.currentTimeMillis());
  }

  Shrink {
    if (factor < 1) {
      throw new BadInput("--shrink must be 1 or more");
    }
  }

  World of(World world) {
    return new World(
        of(world.site()),
        Maps.transformValues(world.guests(), steps -> steps.shrink(factor, this::of)),
        Maps.transformValues(world.links(), steps -> steps.shrink(factor, load -> load)),
        world.traffic(),
        world.faults().stream().map(fault -> fault.at(fault.atS() / factor)).toList(),
        world.counterRefreshS(),
        world.defects().shrink(factor),
        Map.copyOf(
            Maps.transformValues(world.memories(), steps -> steps.shrink(factor, same -> same))),
        world.script().shrink(factor),
        Map.copyOf(
            Maps.transformValues(
                world.disks(), disk -> new DiskLoad(of(disk.writes()), disk.packed()))));
  }

  private Site of(Site site) {
    return new Site(
        site.links(),
        site.limits().withMaxSplit(site.limits().maxSplitS() / factor),
        of(site.evacuation()),
        site.hosts().stream().map(this::of).toList(),
        site.vms().stream().map(this::of).toList(),
        site.traffic(),
        site.stores(),
        site.paths());
  }

  /** A date becomes the time left until it, which is what can be divided. */
  private Evacuation of(Evacuation evacuation) {
    double withinS = Math.max(1, evacuation.deadlineEpochMs(nowMs) - nowMs) / 1000.0;
    return evacuation.equals(Evacuation.NONE)
        ? evacuation
        : new Evacuation(evacuation.from(), evacuation.targets(), withinS / factor, null);
  }

  private Host of(Host host) {
    Long diskBytes =
        host.disks().bytes() instanceof Long bytes ? Math.ceilDiv(bytes, factor) : null;
    return host.withMemory(Math.ceilDiv(host.memoryBytes(), factor))
        .withDisks(new HostDisks(diskBytes, host.disks().bytesPerS()));
  }

  private Vm of(Vm vm) {
    return vm.withMemory(Math.max(1, vm.memoryBytes() / factor))
        .withGuesses(vm.dirtyBytesPerS(), vm.hotBytes() == null ? null : vm.hotBytes() / factor)
        .withRules(vm.rules().countedFrom(nowMs, factor))
        .withDisks(vm.disks().withBytes(vm.disks().bytes() / factor));
  }

  private GuestLoad of(GuestLoad load) {
    return new GuestLoad(load.dirtyBytesPerS(), load.hotBytes() / factor, load.tailBytesPerS());
  }
}
