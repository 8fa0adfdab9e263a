package waves.scheduler.http;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.reflect.Reflection;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import waves.scheduler.raft.ReplicaHealth;
import waves.scheduler.raft.ReplicaHealth.State;
import waves.scheduler.raft.ReplicatedLog;

class MonitoringRoutesTest {
  @Test
  void aStoppedReplicaIsUnhealthyThoughItsLoopStillTurns() {
    assertThat(monitoring(State.WAITING).healthy()).isEqualTo("ok\n");
    assertThatThrownBy(monitoring(State.STOPPED)::healthy)
        .isInstanceOf(HttpRefusal.class)
        .hasMessageContaining("stopped");
  }

  private static MonitoringRoutes monitoring(State state) {
    var health = new ReplicaHealth(state, "", List.of(), List.of(), 1, 1);
    ReplicatedLog log = Reflection.newProxy(ReplicatedLog.class, (_, _, _) -> health);
    Backend backend =
        Reflection.newProxy(
            Backend.class,
            (_, method, _) ->
                method.getName().equals("log") ? log : CompletableFuture.completedFuture(true));
    return new MonitoringRoutes(backend, () -> "");
  }
}
