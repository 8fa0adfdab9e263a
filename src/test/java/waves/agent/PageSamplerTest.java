package waves.agent;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.google.common.reflect.Reflection;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Semaphore;
import org.junit.jupiter.api.Test;
import waves.agent.compression.CompressionStage;
import waves.agent.hypervisor.GuestMonitoring;
import waves.agent.hypervisor.Hypervisor;
import waves.net.ProcessClock;

class PageSamplerTest {
  @Test
  void aHostOfManyGuestsSamplesEachOnceAndTwoAtATime() {
    List<Object> sampled = new CopyOnWriteArrayList<>();
    var gate = new Semaphore(0);
    GuestMonitoring monitoring =
        Reflection.newProxy(
            GuestMonitoring.class,
            (_, _, arguments) -> {
              sampled.add(arguments[0]);
              gate.acquire();
              return new byte[0];
            });
    var machinery =
        new Machinery(
            Reflection.newProxy(Hypervisor.class, (_, _, _) -> Optional.of(monitoring)),
            new CommandQueues(),
            new AgentLoop(ProcessClock.machine()),
            Reflection.newProxy(Uplink.class, (_, _, _) -> null),
            new PauseTimes(_ -> Optional.empty()));
    var sampler = new PageSampler(machinery, new CompressionStage(1), () -> {});
    for (int i = 0; i < 300; i++) {
      sampler.sample("vm-" + i % 100);
    }
    await().during(Duration.ofMillis(100)).until(() -> sampled.size() == 2);
    gate.release(300);
    await().during(Duration.ofMillis(100)).until(() -> sampled.size() == 100);
    assertThat(sampled).doesNotHaveDuplicates();
  }
}
