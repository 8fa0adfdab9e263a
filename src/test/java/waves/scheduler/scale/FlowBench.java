package waves.scheduler.scale;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.mapping;
import static java.util.stream.Collectors.toSet;
import static waves.scheduler.scale.ScaleBench.show;

import java.lang.management.ManagementFactory;
import java.lang.ref.Reference;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import waves.control.flows.FlowKey;
import waves.control.flows.FlowSamples;
import waves.control.flows.FlowSummaries;
import waves.control.flows.FlowTable;
import waves.control.flows.TrafficEstimate;
import waves.control.proto.FlowSummary;
import waves.control.proto.Guest;
import waves.control.proto.Listing;
import waves.planner.order.HallTraffic;
import waves.site.Addresses;
import waves.site.Site;
import waves.site.Vm;
import waves.world.VirtualSwitches;
import waves.world.World;

/** What the flow samples of a very large hall cost its leader, with nothing else running. */
public final class FlowBench {
  private static final double SAMPLED_S = 1800;
  private static final int ROUNDS = 4;

  private FlowBench() {}

  /** Arguments: as for {@link ScaleBench}. */
  public static void main(String[] args) throws Exception {
    World world = new BigHall(Integer.parseInt(args[2]), 1).world();
    measure(world, 0);
    // Enough clients outside the site to fill every summary.
    measure(world, 1000);
  }

  private static void measure(World world, int clients) throws Exception {
    Site site = world.site();
    double emptyMib = heapMib();
    FlowSummaries leader = summaries(world, clients);
    show("the summaries take", heapMib() - emptyMib, "MiB");
    List<Object> kept = new ArrayList<>();
    for (int round = 0; round < ROUNDS; round++) {
      double beganS = cpuS();
      TrafficEstimate estimate = leader.latest(site);
      double copiedS = cpuS();
      // The plan holds an earlier estimate's flows, while the review holds the latest.
      kept.subList(Math.min(1, kept.size()), kept.size()).clear();
      kept.add(
          List.of(
              estimate.likely(), estimate, HallTraffic.of(site.withTraffic(estimate.measured()))));
      show("an estimate: on the decision loop", 1000 * (copiedS - beganS), "ms");
      show("  and off it", cpuS() - copiedS, "CPU s");
    }
    show("with two estimates, it all takes", heapMib() - emptyMib, "MiB");
    Reference.reachabilityFence(kept);
    Reference.reachabilityFence(leader);
  }

  private static FlowSummaries summaries(World world, int clients) throws Exception {
    VirtualSwitches<FlowKey> switches = VirtualSwitches.keyed(world);
    var random = new SplittableRandom(1);
    var leader = new FlowSummaries();
    Map<String, Set<String>> byHost =
        world.site().vms().stream().collect(groupingBy(Vm::host, mapping(Vm::name, toSet())));
    long flows = 0;
    for (Map.Entry<String, Set<String>> host : byHost.entrySet()) {
      Listing.Builder listing = Listing.newBuilder().setAnswered(true);
      for (String vm : host.getValue()) {
        long mac = Addresses.key(VirtualSwitches.macOf(vm));
        listing.addGuests(Guest.newBuilder().setVm(vm).addAddresses(mac));
      }
      List<FlowSamples> drawn = new ArrayList<>();
      switches.draw(
          host.getValue(),
          SAMPLED_S,
          random,
          (key, count) -> drawn.add(VirtualSwitches.samples(key, count)));
      for (int client = 0; client < clients; client++) {
        var key = new FlowKey(1, random.nextLong(), listing.getGuests(0).getAddresses(0), 1);
        drawn.add(VirtualSwitches.samples(key, 1));
      }
      var table = new FlowTable();
      table.follow(List.copyOf(host.getValue()));
      table.add(drawn, SAMPLED_S);
      FlowSummary summary = FlowSummary.parseFrom(table.summarize().toByteString());
      flows += summary.getFlowsCount();
      leader.listed(host.getKey(), listing.build());
      leader.received(host.getKey(), summary, 0);
    }
    System.out.printf("%n%,d hosts with guests report %,d flows%n", byHost.size(), flows);
    return leader;
  }

  private static double cpuS() {
    return ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime() / 1e9;
  }

  private static double heapMib() {
    System.gc();
    return ManagementFactory.getMemoryMXBean().getHeapMemoryUsage().getUsed() / 0x1p20;
  }
}
