package waves.lab.fault;

import java.io.IOException;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import waves.lab.cluster.GuestLocations;
import waves.lab.cluster.LabLayout;
import waves.net.ClusterFile.Scheduler;
import waves.scheduler.api.ApiClient;
import waves.scheduler.api.Replica;
import waves.scheduler.raft.ReplicaHealth.State;
import waves.world.Fault;

/** Finds whom a fault's target means at this moment. */
final class FaultTargets {
  /** A frozen scheduler never answers, and the others do well within this. */
  private static final long ANSWER_MS = 300;

  private final LabLayout layout;
  private final ApiClient api;

  FaultTargets(LabLayout layout, ApiClient api) {
    this.layout = layout;
    this.api = api;
  }

  /** Schedulers' ids or hosts' names; none if there is no such node just now. */
  List<String> resolve(Fault.Target target, GuestLocations.@Nullable Copy busy) {
    List<String> schedulers = layout.schedulers().stream().map(Scheduler::id).toList();
    return switch (target.kind()) {
      case LEADER -> replica(State.LEADER);
      case FOLLOWER -> replica(State.FOLLOWER);
      case SCHEDULER -> List.of(schedulers.get(Integer.parseInt(target.name())));
      case ALL_SCHEDULERS -> schedulers;
      case AGENT -> List.of(target.name());
      case RACK -> hosts(agent -> agent.host().rack().equals(target.name()));
      case HALLS -> hosts(_ -> true);
      case BUSY_SOURCE -> Stream.ofNullable(busy).map(GuestLocations.Copy::source).toList();
      case BUSY_DESTINATION ->
          Stream.ofNullable(busy).map(GuestLocations.Copy::destination).toList();
    };
  }

  private List<String> hosts(Predicate<LabLayout.Agent> which) {
    return layout.agents().stream().filter(which).map(agent -> agent.host().name()).toList();
  }

  /** Of those that claim the state, the one in the latest term. */
  private List<String> replica(State state) {
    List<CompletableFuture<Optional<Replica>>> asked =
        layout.schedulers().stream()
            .map(scheduler ->
                CompletableFuture.supplyAsync(() -> ask(scheduler), Thread::startVirtualThread)
                    .completeOnTimeout(Optional.empty(), ANSWER_MS, TimeUnit.MILLISECONDS))
            .toList();
    return asked.stream()
        .flatMap(answer -> answer.join().stream())
        .filter(replica -> replica.state() == state)
        .max(Comparator.comparingLong(Replica::term))
        .map(replica -> List.of(replica.id()))
        .orElse(List.of());
  }

  private Optional<Replica> ask(Scheduler scheduler) {
    try {
      return Optional.of(api.replica(scheduler.id()));
    } catch (IOException down) {
      return Optional.empty();
    }
  }
}
