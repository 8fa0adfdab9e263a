package waves.scheduler.view;

import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.function.IntSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import waves.control.leader.LeaderView;
import waves.control.leader.moves.HypervisorTimes;
import waves.control.leader.seeds.SeedFacts;
import waves.control.leader.seeds.SeedFinding;
import waves.control.leader.storage.DiskFolders;
import waves.control.ledger.Ledger;
import waves.control.proto.AgentState;
import waves.control.proto.Listing;
import waves.control.proto.Step;
import waves.planner.api.AttemptView;
import waves.planner.api.Dispatcher;
import waves.planner.cost.Impediments;

/** The ledger and the moves under way. Only the decision loop may look at them. */
record LiveState(
    Ledger ledger,
    @Nullable Dispatcher dispatcher,
    double nowS,
    Collection<AttemptView> moves,
    List<LeaderView.Unsettled> unsettled,
    List<LeaderView.LinkLeases> links,
    Map<String, Double> slowHosts,
    HypervisorTimes hypervisorTimes,
    Impediments impediments,
    IntSupplier relisting,
    Supplier<SeedFacts> seeds,
    Supplier<List<DiskFolders.HostFolders>> diskFolders,
    Supplier<List<SeedFinding>> seedFindings,
    Supplier<List<String>> servedAfterwards,
    Supplier<Map<String, String>> diskClashes,
    Supplier<List<String>> silentHosts,
    Supplier<Map<String, Double>> roundTripsS) {

  static LiveState of(LeaderView view) {
    return new LiveState(
        view.ledger(),
        view.dispatcher(),
        view.nowS(),
        view.moves(),
        view.unsettled(),
        view.links(),
        view.slowHosts(),
        view.hypervisorTimes(),
        view.impediments(),
        view::relisting,
        view::seeds,
        view::diskFolders,
        view::seedFindings,
        view::disksServedAfterwards,
        view::diskClashes,
        () -> silentHosts(view),
        view::roundTripsS);
  }

  /** It goes by the agents that the log knows, so that it needs no inventory. */
  private static List<String> silentHosts(LeaderView view) {
    return view.ledger().agents().stream()
        .filter(agent -> !agent.getOff())
        .map(AgentState::getHost)
        .filter(host ->
            !view.reachable(host)
                || (view.listing(host) instanceof Listing listing && !listing.getAnswered()))
        .toList();
  }

  /** What a replica can guess with no word from any agent. */
  static LiveState guessed(Ledger ledger) {
    List<LeaderView.Unsettled> unsettled =
        ledger.attempts().all().stream()
            .map(attempt ->
                new LeaderView.Unsettled(
                    attempt, Step.COPYING, Step.PREPARED, 0, LeaderView.Hindrance.NONE))
            .toList();
    return new LiveState(
        ledger,
        null,
        0,
        List.of(),
        unsettled,
        List.of(),
        Map.of(),
        new HypervisorTimes(),
        Impediments.NONE,
        () -> 0,
        () -> SeedFacts.of(ledger),
        List::of,
        List::of,
        List::of,
        Map::of,
        List::of,
        Map::of);
  }
}
