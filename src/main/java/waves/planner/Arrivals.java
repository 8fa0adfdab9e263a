package waves.planner;

import com.google.common.collect.Iterators;
import com.google.common.collect.Maps;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import waves.site.Host;
import waves.site.Site;
import waves.site.Vm;

/** Guests that drains bring into the hall before its night, and that must then leave with it. */
public final class Arrivals {
  private Arrivals() {}

  /** The work once these VMs have arrived: where their places are held, or else spread evenly. */
  public static Backlog after(Set<String> arriving, Backlog backlog) {
    Site site = backlog.site();
    if (arriving.isEmpty()) {
      return backlog;
    }
    List<String> hall =
        site.hosts().stream()
            .filter(host -> host.hall().equals(site.evacuation().from()))
            .map(Host::name)
            .toList();
    Iterator<String> inTurn = Iterators.cycle(hall);
    Map<String, Goal> goals = new LinkedHashMap<>(backlog.goals());
    List<Vm> vms = new ArrayList<>(site.vms());
    vms.replaceAll(vm -> {
      if (!arriving.contains(vm.name()) || hall.isEmpty()) {
        return vm;
      }
      String held = backlog.reservedHost(vm.name());
      String host = hall.contains(held) ? held : inTurn.next();
      goals.put(vm.name(), new Goal(site.evacuation().targets(), host, 0, null, Goal.EVACUATION));
      return vm.on(host);
    });
    Site later = site.withVms(vms);
    Map<String, DiskMove> disks = new LinkedHashMap<>(backlog.disks());
    disks.keySet().removeAll(arriving);
    disks.putAll(Maps.filterKeys(DiskMove.of(later), arriving::contains));
    return new Backlog(
        later,
        goals,
        Maps.filterKeys(backlog.inFlight(), vm -> !arriving.contains(vm)),
        backlog.controls(),
        backlog.epochMs(),
        backlog.impediments(),
        backlog.compressions(),
        backlog.roundTripsS(),
        disks);
  }
}
