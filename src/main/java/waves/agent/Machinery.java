package waves.agent;

import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import waves.agent.hypervisor.DiskMoves;
import waves.agent.hypervisor.GuestMonitoring;
import waves.agent.hypervisor.Hypervisor;
import waves.agent.hypervisor.ShutOffGuests;
import waves.control.proto.Attempt;

/** What every effect works with: it queues calls to the hypervisor, and answers on the loop. */
record Machinery(
    Hypervisor hypervisor,
    CommandQueues commands,
    AgentLoop loop,
    Uplink schedulers,
    PauseTimes pauses) {
  private static final int AGAIN_S = 2;

  /** The one that carries out an attempt. The leader gives a host only the kinds that it takes. */
  Hypervisor hypervisorOf(Attempt attempt) {
    return attempt.getShutOff() ? ShutOffGuests.moverOf(hypervisor).orElseThrow() : hypervisor;
  }

  /** Only a host that has listed disk folders is given disks to move. */
  DiskMoves diskMoves() {
    return hypervisor.capability(DiskMoves.class).orElseThrow();
  }

  /** For what has failed, and is to be tried again. */
  void later(Runnable onLoop) {
    CompletableFuture.delayedExecutor(AGAIN_S, TimeUnit.SECONDS, Thread::startVirtualThread)
        .execute(() -> loop.post((_, _) -> onLoop.run()));
  }

  @Nullable GuestMonitoring monitoring() {
    return hypervisor.capability(GuestMonitoring.class).orElse(null);
  }

  /**
   * Runs a stop or a resume, and tells the loop and the caller when within that call it took
   * effect.
   */
  Optional<Instant> turn(String vm, long attempt, CommandQueues.Command command)
      throws IOException {
    Instant began = Instant.now();
    double beganS = loop.clock().nowS();
    command.run();
    Instant turned = hypervisor.turnedAt(vm).orElse(Instant.MIN);
    if (turned.isAfter(began)) {
      double atS = beganS + (double) Duration.between(began, turned).toNanos() / 1e9;
      loop.post((core, nowS) -> core.turned(attempt, Math.min(nowS, atS)));
      return Optional.of(turned);
    }
    return Optional.empty();
  }
}
