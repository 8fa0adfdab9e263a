package waves.lab.qemu;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.util.concurrent.RateLimiter;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Executors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledIf;
import org.junit.jupiter.api.io.TempDir;
import waves.agent.qemu.OutgoingMigration;
import waves.agent.qemu.Pacing;
import waves.agent.qemu.Polling;
import waves.agent.qemu.QemuCommands;
import waves.agent.qemu.QemuFolder;
import waves.agent.qemu.QemuVersion;
import waves.agent.qemu.Qmp;
import waves.agent.qemu.Watchdog;
import waves.site.Json;
import waves.world.GuestLoad;

/**
 * The agent is told that an emulated guest runs under KVM, and so holds its copy as it would there.
 * QEMU decides in the same way under both when it looks for dirty pages.
 */
@EnabledIf(
    value = "waves.lab.qemu.QemuDriverIT#installed",
    disabledReason = "needs QEMU 10 and binutils")
@Timeout(120)
class RestingCopyIT {
  private static final long MEMORY_BYTES = 32 << 20;
  private static final double STREAM_BYTES_PER_S = 32e6;
  private static final Duration POLL = Duration.ofMillis(250);

  @TempDir Path root;

  @Test
  void aCopyThatHasCaughtUpRestsLooksAgainAndCanEndInARest() throws Exception {
    try (var hosts = new QemuHosts(root, List.of("a"), root.resolve("log"), _ -> {})) {
      assertThat(hosts.boot("vm", "a", MEMORY_BYTES, 0, new GuestLoad(1e5, 1 << 20)).join())
          .isTrue();
      var monitor = new QemuFolder(root.resolve("@a")).connect("vm", QemuFolder.MONITOR);
      try (var threads = Executors.newVirtualThreadPerTaskExecutor();
          var qmp = Qmp.over(requireNonNull(monitor), "QEMU", Duration.ofMinutes(1), _ -> {});
          var copy = startAsUnderKvm(qmp)) {
        assumeTrue(!QemuVersion.of(qmp.call("query-version")).isAtLeast(11, 1));
        var drained = threads.submit(() -> drain(copy));
        while (copy.progress().round() < 2) {
          Polling.sleep(POLL);
        }
        for (boolean looking : List.of(true, false, true, false)) {
          Polling.await(
              Duration.ofSeconds(30),
              qmp,
              looking ? "look" : "rest",
              () -> looksInAPoll(qmp, copy) > 0 == looking);
        }
        // The last poll may have ended the rest.
        qmp.call("migrate-set-parameters", Map.of("downtime-limit", 0));
        copy.stop(() -> qmp.call("stop"));
        assertThat(drained.get()).isGreaterThan(MEMORY_BYTES / 2);
      }
    }
  }

  private OutgoingMigration startAsUnderKvm(Qmp qmp) throws IOException {
    var underKvm =
        new QemuCommands() {
          @Override
          public JsonNode call(String command, Map<String, ?> arguments) throws IOException {
            return command.equals("query-kvm")
                ? Json.MAPPER.valueToTree(Map.of("enabled", true))
                : qmp.call(command, arguments);
          }

          @Override
          public void close() {}
        };
    Path socket = root.resolve("stream");
    var unused = new Watchdog(Object.class, List.of(), root.resolve("watchdog"));
    return OutgoingMigration.start(
        underKvm,
        socket,
        OutgoingMigration.launch(qmp, socket),
        new Pacing(),
        MEMORY_BYTES,
        unused);
  }

  private static long looksInAPoll(Qmp qmp, OutgoingMigration copy) throws IOException {
    var _ = copy.progress();
    long before = looks(qmp);
    Polling.sleep(POLL);
    return looks(qmp) - before;
  }

  private static long looks(Qmp qmp) throws IOException {
    return qmp.call("query-migrate").at("/ram/dirty-sync-count").asLong();
  }

  /** It throws unless QEMU sends the whole of its final copy. */
  private static long drain(OutgoingMigration copy) throws IOException {
    var pace = RateLimiter.create(STREAM_BYTES_PER_S);
    var buffer = ByteBuffer.allocate(64 << 10);
    long bytes = 0;
    while (copy.read(buffer.clear()) >= 0) {
      pace.acquire(buffer.position());
      bytes += buffer.position();
    }
    return bytes;
  }
}
