package waves.lab.qemu;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.util.concurrent.RateLimiter;
import java.io.IOException;
import java.net.URI;
import java.nio.ByteBuffer;
import java.nio.channels.ReadableByteChannel;
import java.nio.channels.WritableByteChannel;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Executors;
import java.util.function.Consumer;
import org.awaitility.Awaitility;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledIf;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import waves.agent.hypervisor.Hypervisor;
import waves.agent.hypervisor.HypervisorDriver;
import waves.audit.evidence.Event;
import waves.lab.hypervisor.Traps;
import waves.world.GuestLoad;

/**
 * The guest writes to the same few pages all the time. If emulation once stops tracking them,
 * nothing that the guest does makes it begin again.
 */
@EnabledIf(
    value = "waves.lab.qemu.QemuDriverIT#installed",
    disabledReason = "needs QEMU 10 and binutils")
@Timeout(120)
class MovedMemoryIT {
  private static final String VM = "vm";
  private static final long MEMORY_BYTES = 16 << 20;
  private static final GuestLoad LOAD = new GuestLoad(8e6, 16 << 10);
  private static final double STREAM_BYTES_PER_S = 16e6;

  @TempDir Path root;

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void anEmulatedGuestLosesNoWrite(boolean mayThrottle) throws Exception {
    Event.Compared move = move(mayThrottle, _ -> {});
    assertThat(move.stalePages()).isZero();
    assertThat(move.sameStream()).isTrue();
  }

  @Test
  void aByteThatChangesBetweenTheQemusIsNotBlamedOnThem() throws Exception {
    Event.Compared move = move(false, MovedMemoryIT::spoilThePageAt12Mib);
    assertThat(move.stalePages()).isZero();
    assertThat(move.sameStream()).isFalse();
  }

  private static void spoilThePageAt12Mib(ByteBuffer bytes) {
    for (int at = 0; at + Long.BYTES <= bytes.limit(); at++) {
      if (bytes.getLong(at) == 0x0000c000_0000c000L) {
        bytes.put(at, (byte) 1);
      }
    }
  }

  private Event.Compared move(boolean mayThrottle, Consumer<ByteBuffer> onTheWay) throws Exception {
    List<Event> events = new CopyOnWriteArrayList<>();
    try (var hosts = new QemuHosts(root, List.of("a", "b"), root.resolve("log"), events::add)) {
      hosts.tap(new Traps(_ -> {}));
      hosts.compareMoves();
      assertThat(hosts.boot(VM, "a", MEMORY_BYTES, 0, LOAD).join()).isTrue();
      try (var threads = Executors.newVirtualThreadPerTaskExecutor();
          Hypervisor source = attach("a");
          Hypervisor destination = attach("b")) {
        if (mayThrottle) {
          source.expectThrottle(VM);
        }
        WritableByteChannel in = destination.startReceiving(VM, 1, MEMORY_BYTES);
        ReadableByteChannel out = source.startSending(VM, 1);
        var relay = threads.submit(() -> relay(out, in, onTheWay));
        Awaitility.await()
            .atMost(Duration.ofMinutes(1))
            .until(() -> source.progress(VM).round() > 1);
        source.stopAndFinish(VM);
        destination.awaitFullState(VM);
        assertThat(relay.get()).isGreaterThan(MEMORY_BYTES / 2);
        source.destroy(VM, 1);
      }
    }
    assertThat(events).filteredOn(Event.Compared.class::isInstance).hasSize(1);
    return (Event.Compared)
        events.stream().filter(Event.Compared.class::isInstance).findAny().orElseThrow();
  }

  private Hypervisor attach(String host) throws IOException {
    URI uri = QemuHosts.uri(root, host);
    return HypervisorDriver.of(uri).attach(uri, host, () -> {});
  }

  private static long relay(
      ReadableByteChannel from, WritableByteChannel to, Consumer<ByteBuffer> onTheWay)
      throws IOException {
    var pace = RateLimiter.create(STREAM_BYTES_PER_S);
    var buffer = ByteBuffer.allocate(64 << 10);
    long bytes = 0;
    while (from.read(buffer.clear()) >= 0) {
      onTheWay.accept(buffer.flip());
      pace.acquire(buffer.limit());
      while (buffer.hasRemaining()) {
        bytes += to.write(buffer);
      }
    }
    return bytes;
  }
}
