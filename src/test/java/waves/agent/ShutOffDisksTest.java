package waves.agent;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.util.List;
import java.util.Map;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import waves.agent.hypervisor.HostStorage;
import waves.agent.hypervisor.RememberedDefinitions.Examination;
import waves.control.proto.GuestDisk;

final class ShutOffDisksTest {
  private static final List<GuestDisk> DISKS = List.of(GuestDisk.newBuilder().setName("a").build());

  private final Semaphore mayEnd = new Semaphore(0);
  private final AtomicInteger measurements = new AtomicInteger();
  private final ShutOffDisks disks =
      new ShutOffDisks(_ -> {
        measurements.incrementAndGet();
        mayEnd.acquireUninterruptibly();
        return DISKS;
      });

  private static Examination examination(long number, long version) {
    return new Examination(number, version, new HostStorage.Opened(List.of(), List.of()));
  }

  @Test
  void aSlowMeasurementHoldsUpNoListingAndIsMadeOnce() {
    Examination first = examination(1, 1);
    disks.renew(Map.of("db", first), false);
    assertThat(disks.of("db", first)).isEmpty();

    mayEnd.release();
    await().until(disks::hasNews);
    disks.renew(Map.of("db", first), false);

    assertThat(disks.of("db", first)).contains(DISKS);
    assertThat(measurements).hasValue(1);
  }

  @Test
  void aMeasurementStandsOnlyUntilItsDefinitionChanges() {
    mayEnd.release();
    disks.renew(Map.of("db", examination(1, 1)), false);

    await().until(() -> disks.of("db", examination(2, 1)).isPresent());
    assertThat(disks.of("db", examination(2, 2))).isEmpty();
  }
}
