package waves.planner.preview;

import com.google.common.base.Stopwatch;
import com.google.protobuf.TextFormat;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import waves.control.ledger.Ledger;
import waves.control.ledger.Supposition;
import waves.control.ledger.inventory.Inventories;
import waves.control.proto.Command;
import waves.control.proto.Entry;
import waves.control.proto.Request;
import waves.planner.PlanInput;
import waves.planner.model.PastMoves;
import waves.site.Flow;
import waves.site.Host;
import waves.site.Link;
import waves.site.Site;
import waves.site.Units;
import waves.site.Vm;

/**
 * Times dry runs in a region of eleven uneven halls. It calls the scheduler's own code on a ledger,
 * with no agents and no network. {@code bench/rebalance} starts it.
 */
final class PreviewBench {
  private static final int HALLS = 11;
  private static final int RUNS = 4;

  private PreviewBench() {}

  static void main() throws TextFormat.ParseException {
    var ledger = new Ledger();
    Site site = region();
    ledger.apply(
        Entry.newBuilder()
            .setVersion(Ledger.FORMAT_VERSION)
            .setEpochMs(1)
            .setCommand(Command.newBuilder().setSurvey(Inventories.encode(site)))
            .build());
    System.out.printf(
        "%,d VMs on %,d hosts. Each run gives its ms on the decision thread + elsewhere.%n",
        site.vms().size(), site.hosts().size());
    for (String text :
        List.of(
            "drain { hosts: 'z0-h3' }",
            "drain { hall: 'z0' racks: 'r1' }",
            "drain { hall: 'z0' racks: 'r1' at_once: 1 put_back: true }",
            "drain { hall: 'z0' at_once: 10 put_back: true }",
            "drain { hall: 'z0' at_once: 1 put_back: true }",
            "drain { hall: 'z0' to_halls: ['z1', 'z2', 'z3'] }",
            "rebalance { hall: 'z0' }",
            "rebalance {}")) {
      Command command = TextFormat.parse(text, Command.class);
      var line = new StringBuilder("%-62s".formatted(text));
      for (int run = 0; run < RUNS; run++) {
        Stopwatch watch = Stopwatch.createStarted();
        Supposition supposed = Supposition.of(ledger, command, 1);
        long heldMs = watch.elapsed().toMillis();
        var input = new PlanInput(supposed.backlog().get(), Map.of(), Map.of());
        Request request = supposed.request();
        Preview preview =
            command.hasRebalance()
                ? RebalancePreview.of(input, PastMoves.NONE, Set.copyOf(request.getWaitingList()))
                : DrainPreview.of(
                    input,
                    PastMoves.NONE,
                    request.getWaitingList(),
                    request.getAtOnce(),
                    request.getPutBack());
        line.append(" %3d + %4d".formatted(heldMs, watch.elapsed().toMillis() - heldMs));
        line.append(
            run < RUNS - 1
                ? ";"
                : "  (%,d moves, %,d blocked)"
                    .formatted(preview.moves().size(), preview.blocked().size()));
      }
      System.out.println(line);
    }
  }

  private static Site region() {
    List<Host> hosts = new ArrayList<>();
    List<Vm> vms = new ArrayList<>();
    List<Flow> flows = new ArrayList<>();
    List<Link> links = new ArrayList<>();
    for (int number = 0; number < HALLS; number++) {
      String hall = "z" + number;
      String prefix = hall + "-";
      Site one = UnevenHalls.draw(UnevenHalls.History.RANDOM, 9_100, number);
      one.hosts()
          .forEach(host ->
              hosts.add(
                  new Host(
                      prefix + host.name(),
                      hall,
                      host.rack(),
                      host.memoryBytes(),
                      host.cores(),
                      host.migrationBytesPerS())));
      one.vms()
          .forEach(vm ->
              vms.add(
                  new Vm(
                      prefix + vm.name(),
                      prefix + vm.host(),
                      vm.memoryBytes(),
                      vm.vcpus(),
                      "",
                      "",
                      vm.spreadGroup().isEmpty() ? "" : prefix + vm.spreadGroup(),
                      vm.maxDowntimeS(),
                      vm.maxThrottle(),
                      vm.dirtyBytesPerS(),
                      null,
                      List.of())));
      one.traffic()
          .forEach(flow ->
              flows.add(new Flow(prefix + flow.from(), prefix + flow.to(), flow.bytesPerS())));
      if (number > 0) {
        links.add(new Link("to-" + hall, "z0", hall, 100 * Units.GBPS, 0));
      }
    }
    return UnevenHalls.draw(UnevenHalls.History.RANDOM, 1, 0)
        .withHosts(hosts)
        .withVms(vms)
        .withTraffic(flows)
        .withLinks(links);
  }
}
