package waves.scheduler.view;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.toSet;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.Supplier;
import waves.control.flows.TrafficEstimate;
import waves.control.leader.LeaderView;
import waves.control.ledger.Supposition;
import waves.control.ledger.rows.NamedRequests;
import waves.control.proto.Command;
import waves.control.proto.Rebalance;
import waves.control.proto.Request;
import waves.planner.PlanInput;
import waves.planner.cost.Backlog;
import waves.planner.model.PastMoves;
import waves.planner.preview.DrainPreview;
import waves.planner.preview.Preview;
import waves.planner.preview.RebalancePreview;
import waves.site.Host;
import waves.site.Shell;
import waves.site.Vm;

/** Previews a drain or a rebalance from what the leader knows. */
public final class Previews {
  private Previews() {}

  /**
   * Copies what it needs on the decision loop, and leaves the rest to another thread. A command
   * that would be refused is {@link BadInput}.
   */
  public static Supplier<Preview> of(LeaderView view, Command command, long epochMs) {
    Supposition supposed = Supposition.of(view.ledger(), command, epochMs);
    Request request = supposed.request();
    Supplier<PlanInput> measured = view.input(supposed.backlog(), epochMs);
    Set<String> silent =
        view.ledger().fleet().site().hosts().stream()
            .map(Host::name)
            .filter(host -> !view.reachable(host))
            .collect(toSet());
    var pastMoves =
        PastMoves.of(
            requireNonNull(view.dispatcher()).emptyShare(),
            view.hypervisorTimes().startS(),
            view.hypervisorTimes().sweepS(),
            List.of());
    TrafficEstimate traffic = view.traffic();
    return () -> {
      PlanInput known = measured.get();
      Backlog backlog = known.backlog().withoutDestinations(silent);
      if (command.hasRebalance()) {
        return RebalancePreview.of(
            new PlanInput(backlog.withTraffic(traffic.likely()), known.writes(), known.links()),
            pastMoves,
            Set.copyOf(request.getWaitingList()));
      }
      List<Preview.Unmoved> held = new ArrayList<>();
      supposed
          .excluded()
          .get()
          .forEach(vm ->
              held.add(
                  new Preview.Unmoved(
                      vm,
                      "it is excluded from all moves: "
                          + Shell.command("waves exclude --undo", vm))));
      for (Vm vm : silent.isEmpty() ? List.<Vm>of() : backlog.site().vms()) {
        if (silent.contains(vm.host()) && backlog.goals().containsKey(vm.name())) {
          held.add(
              new Preview.Unmoved(
                  vm.name(),
                  "the agent of its host \"%s\" does not answer; start it".formatted(vm.host())));
        }
      }
      Backlog rest = backlog.without(held.stream().map(Preview.Unmoved::vm).collect(toSet()));
      Preview drain =
          DrainPreview.of(
              new PlanInput(rest, known.writes(), known.links()),
              pastMoves,
              request.getWaitingList(),
              NamedRequests.atOnce(request),
              request.getPutBack());
      held.addAll(drain.blocked());
      return new Preview(drain.moves(), held, drain.turns(), drain.timeS(), drain.halls());
    };
  }

  /** The rebalance as it is logged, with the moves that its preview has chosen. */
  public static Rebalance withMoves(Rebalance asked, Preview preview) {
    Rebalance.Builder logged = asked.toBuilder();
    preview
        .moves()
        .forEach(move ->
            logged
                .addMovesBuilder()
                .setVm(move.vm())
                .setFromHost(move.fromHost())
                .setToHost(move.toHost())
                .setStage(move.turn() - 1));
    return logged.build();
  }
}
