package waves.scheduler.view;

import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import waves.control.flows.SampleQuality;
import waves.control.flows.Samples;
import waves.control.flows.TrafficEstimate;
import waves.control.leader.LeaderView;
import waves.control.ledger.rows.VmState;
import waves.control.ledger.rows.VmTable;
import waves.control.proto.FlowSummary;
import waves.scheduler.api.SampledFlows;
import waves.scheduler.api.SampledFlows.BadDatagrams;
import waves.scheduler.api.SampledFlows.Coverage;

/** The leader's traffic estimate, as the API gives it. */
public final class FlowReport {
  private FlowReport() {}

  /** Copies what it needs on the decision loop, and leaves the rest to another thread. */
  public static Supplier<SampledFlows> of(LeaderView view) {
    if (!view.ledger().hasInventory()) {
      var none = new Coverage(0, 0, 0, new SampleQuality(0, 0, 0, 0), List.of(), List.of());
      return () -> new SampledFlows(none, List.of(), Samples.NONE);
    }
    TrafficEstimate traffic = view.traffic();
    VmTable vms = view.ledger().fleet().copyOfAll();
    return () -> new SampledFlows(coverage(traffic, vms), traffic.likely(), traffic.samples());
  }

  private static Coverage coverage(TrafficEstimate traffic, VmTable all) {
    Map<String, FlowSummary> summaries = traffic.summaries();
    List<String> hosts = all.stream().filter(VmState::present).map(vm -> vm.host().name()).toList();
    List<String> unwatched =
        hosts.stream()
            .filter(host ->
                summaries.getOrDefault(host, FlowSummary.getDefaultInstance()).getWatchedS() == 0)
            .toList();
    // A flow is out of sight if both of its ends are.
    double blindShare = Math.pow((double) unwatched.size() / Math.max(1, hosts.size()), 2);
    return new Coverage(
        traffic.quality().seenShare() * (1 - blindShare),
        hosts.size(),
        hosts.size() - unwatched.size(),
        traffic.quality(),
        unwatched.stream().distinct().sorted().toList(),
        summaries.entrySet().stream()
            .map(entry -> new BadDatagrams(entry.getKey(), entry.getValue().getBadDatagrams()))
            .filter(bad -> bad.count() > 0)
            .toList());
  }
}
