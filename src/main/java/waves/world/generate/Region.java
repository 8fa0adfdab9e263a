package waves.world.generate;

import static waves.site.Units.GBPS;
import static waves.site.Units.GIB;

import com.google.common.primitives.Doubles;
import com.google.common.primitives.Longs;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import waves.site.BadInput;
import waves.site.Flow;
import waves.site.Host;
import waves.site.Link;
import waves.site.Site;
import waves.site.SiteCheck;
import waves.site.Vm;
import waves.world.GuestLoad;
import waves.world.Steps;
import waves.world.World;

/**
 * Other halls around a generated one, so that the site has this many VMs and hosts in all. They
 * take no part in its evacuation. Each is joined to the one before it, and has a quarter of its
 * room free.
 */
public record Region(int vms, int hosts) {
  private static final int VMS_A_HALL = 100_000;
  private static final int HOSTS_A_RACK = 16;
  private static final double FILL = 0.75;
  private static final double LINK_GBPS = 400;

  /** The recipe's world, with the other halls. Those are plain, whatever its traits. */
  public World around(Recipe recipe) {
    if (vms > SiteCheck.MOST_VMS || hosts > SiteCheck.MOST_HOSTS) {
      throw new BadInput(
          "a region has at most %,d VMs and %,d hosts"
              .formatted(SiteCheck.MOST_VMS, SiteCheck.MOST_HOSTS));
    }
    World own = Generator.generate(recipe);
    Site site = own.site();
    int moreVms = vms - site.vms().size();
    int moreHosts = hosts - site.hosts().size();
    int halls = Math.ceilDiv(moreVms, VMS_A_HALL);
    if (vms <= site.vms().size() || hosts < site.hosts().size() + HOSTS_A_RACK * halls) {
      throw new BadInput(
          "this region needs over %,d VMs, and %,d hosts or more"
              .formatted(
                  site.vms().size(), site.hosts().size() + HOSTS_A_RACK * Math.max(1, halls)));
    }
    List<World> parts = new ArrayList<>(List.of(own));
    parts.addAll(
        IntStream.range(0, halls)
            .parallel()
            .mapToObj(i ->
                hall(
                    i + 1,
                    Generator.generate(
                        new Recipe((moreVms + i) / halls, recipe.seed() + i + 1, Set.of())),
                    (moreHosts + i) / halls))
            .toList());
    Map<String, Steps<GuestLoad>> guests = new HashMap<>();
    parts.forEach(part -> guests.putAll(part.guests()));
    return new World(
        site.withLinks(all(parts, part -> part.site().links()))
            .withHosts(all(parts, part -> part.site().hosts()))
            .withVms(all(parts, part -> part.site().vms()))
            .withTraffic(all(parts, part -> part.site().traffic())),
        guests,
        own.links(),
        all(parts, World::traffic),
        own.faults(),
        own.counterRefreshS(),
        own.defects(),
        own.memories(),
        own.script(),
        own.disks());
  }

  private static <T> List<T> all(List<World> parts, Function<World, List<T>> each) {
    return parts.stream().flatMap(part -> each.apply(part).stream()).toList();
  }

  /** The model's VMs under new names, dealt out in turn, which keeps each spread group apart. */
  private static World hall(int number, World model, int hostCount) {
    UnaryOperator<String> own = name -> name.isEmpty() ? name : "h" + number + "-" + name;
    List<String> names =
        IntStream.range(0, hostCount).mapToObj(i -> own.apply("%05d".formatted(i))).toList();
    long[] bytes = new long[hostCount];
    double[] vcpus = new double[hostCount];
    List<Vm> vms = new ArrayList<>();
    Map<String, Steps<GuestLoad>> guests = new HashMap<>();
    for (Vm vm : model.site().vms()) {
      int host = vms.size() % hostCount;
      bytes[host] += vm.memoryBytes();
      vcpus[host] += vm.vcpus();
      vms.add(
          new Vm(
              own.apply(vm.name()),
              names.get(host),
              vm.memoryBytes(),
              vm.vcpus(),
              own.apply(vm.app()),
              own.apply(vm.affinityGroup()),
              own.apply(vm.spreadGroup()),
              vm.maxDowntimeS(),
              vm.maxThrottle(),
              null,
              null,
              List.of()));
      guests.put(vms.getLast().name(), model.guest(vm.name()));
    }
    long hostBytes = (long) (GIB * Math.ceil((double) Longs.max(bytes) / FILL / GIB));
    double cores = Math.ceil(Doubles.max(vcpus) / FILL / model.site().limits().vcpusPerCore());
    String hall = "hall-" + number;
    List<Host> hosts =
        IntStream.range(0, hostCount)
            .mapToObj(i ->
                new Host(
                    names.get(i),
                    hall,
                    own.apply("r%04d".formatted(i / HOSTS_A_RACK)),
                    hostBytes,
                    cores,
                    25 * GBPS))
            .toList();
    List<Flow> flows =
        model.traffic().stream()
            .map(flow -> new Flow(own.apply(flow.from()), own.apply(flow.to()), flow.bytesPerS()))
            .toList();
    var link =
        new Link(
            own.apply("link"),
            "hall-" + (number == 1 ? "b" : number - 1),
            hall,
            LINK_GBPS * GBPS,
            0);
    return new World(
        model.site().withLinks(List.of(link)).withHosts(hosts).withVms(vms).withTraffic(flows),
        guests,
        Map.of(),
        flows,
        List.of());
  }
}
