package waves.scheduler.http;

import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;
import waves.control.proto.Command;
import waves.control.proto.PastEvacuation;
import waves.planner.preview.Preview;
import waves.scheduler.api.Cpus;
import waves.scheduler.api.Cursor;
import waves.scheduler.api.FleetFilter;
import waves.scheduler.api.FoundHosts;
import waves.scheduler.api.LedgerCopy;
import waves.scheduler.api.Measurements;
import waves.scheduler.api.Paths;
import waves.scheduler.api.SampledFlows;
import waves.scheduler.api.VmStatus;
import waves.scheduler.raft.ReplicaHealth;
import waves.scheduler.view.FleetLists;
import waves.scheduler.view.StatusSnapshot;

/** What only a leader can tell. Elsewhere each call ends with {@link HttpRefusal.NotLeader}. */
final class Leading {
  private final Backend backend;

  Leading(Backend backend) {
    this.backend = backend;
  }

  boolean leads() {
    return backend.log().health().state() == ReplicaHealth.State.LEADER;
  }

  void require() {
    if (!leads()) {
      throw new HttpRefusal.NotLeader();
    }
  }

  StatusSnapshot snapshot() {
    return led(backend.snapshot());
  }

  StatusSnapshot snapshotOfRacksAndDisks() {
    return led(backend.snapshotOfRacksAndDisks());
  }

  StatusSnapshot snapshotOfRacks() {
    return led(backend.snapshotOfRacks());
  }

  Function<FleetFilter, FleetLists> fleet() {
    return led(backend.fleet());
  }

  List<PastEvacuation> past() {
    return led(backend.past());
  }

  VmStatus vm(String name) {
    return led(backend.vm(name));
  }

  Measurements measurements() {
    return led(backend.measurements());
  }

  LedgerCopy ledger() {
    return led(backend.ledger());
  }

  Cursor lastEvent() {
    return led(backend.lastEvent());
  }

  SampledFlows traffic() {
    return led(backend.traffic());
  }

  Supplier<Preview> preview(Command command) {
    return led(backend.preview(command));
  }

  FoundHosts found() {
    return led(backend.found());
  }

  Paths paths() {
    return led(backend.paths());
  }

  Cpus cpus() {
    return led(backend.cpus());
  }

  private static <T> T led(CompletableFuture<Optional<T>> read) {
    return HttpWaits.await(read, HttpWaits.COMMIT).orElseThrow(HttpRefusal.NotLeader::new);
  }
}
