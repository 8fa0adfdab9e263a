package waves.agent.disk;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledIf;
import org.junit.jupiter.api.io.TempDir;

/** What a seed does before it changes QEMU's exports, while the store of another disk hangs. */
@EnabledIf(value = "waves.lab.qemu.QemuDriverIT#installed", disabledReason = "needs QEMU 10")
@Timeout(240)
final class HungStoreIT {
  @TempDir Path folder;

  @Test
  @EnabledIf(value = "waves.agent.disk.FaultyStorage#available", disabledReason = "needs FUSE")
  void itWaitsOutsideQemuThoughThatDiskHasNoVirtioQueue() throws IOException {
    try (var storage = new FaultyStorage(folder);
        var pair = new DiskPair(folder, folder, "qcow2", "raw")) {
      Path image = Files.write(storage.folder.resolve("ide.raw"), new byte[1 << 20]);
      pair.kill();
      pair.boot("-drive if=ide,id=other,format=raw,file=" + image);
      pair.qmp().call("cont");
      storage.signal("STOP");
      var waiting =
          Workers.begin(() -> {
            DiskQueues.awaitFlow(pair.qmp());
            return true;
          });
      try {
        assertThat(waiting.copy()).as("the wait").failsWithin(Duration.ofSeconds(3));
        assertThat(pair.qmp().call("query-status").path("running").asBoolean()).isTrue();
      } finally {
        storage.signal("CONT");
      }
      assertThat(waiting).succeedsWithin(Duration.ofSeconds(60));
    }
  }
}
