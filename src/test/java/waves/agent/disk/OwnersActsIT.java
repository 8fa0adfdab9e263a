package waves.agent.disk;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledIf;
import org.junit.jupiter.api.io.TempDir;
import waves.KnownBug;
import waves.agent.qemu.QemuCommands;
import waves.agent.qemu.StorageProbe;

/** What a seed keeps in its guest's QEMU does not turn an ordinary act into a loss. */
@EnabledIf(value = "waves.lab.qemu.QemuDriverIT#installed", disabledReason = "needs QEMU 10")
@Timeout(240)
final class OwnersActsIT {
  @TempDir Path folder;
  private DiskPair pair;

  @BeforeEach
  void bootGuest() throws IOException {
    pair = new DiskPair(folder, folder, "qcow2", "qcow2");
    pair.write();
  }

  @AfterEach
  void endGuest() throws IOException {
    pair.close();
  }

  @Test
  void aGuestOutlivesAPivotInARound() throws IOException {
    QemuCommands qmp = pair.qmp();
    List<Drive> drives = pair.source.manifest(pair.transfer, qmp).drives();
    Exports exports = Exports.open(qmp, folder.resolve("nbd"));
    try (var _ =
        exports.serve(0, drives.getFirst(), Bitmaps.begin(exports, drives).rotate(), () -> {})) {
      qmp.call(
          "drive-mirror",
          Map.of("job-id", "j", "device", "node0", "target", folder + "/mirror", "sync", "full"));
      await().until(() -> qmp.call("query-block-jobs").path(0).path("ready").asBoolean());
      qmp.call("job-complete", Map.of("id", "j"));
      await().until(() -> qmp.call("query-block-jobs").isEmpty());
      qmp.call("blockdev-del", Map.of("node-name", "node0"));
    }
    assertThat(qmp.call("query-block").findValuesAsText("file")).contains(folder + "/mirror");
  }

  @Test
  void aDumpThatEndsAtAnyStepOfASeedsStartHarmsNoGuestAndIsNamed() throws IOException {
    List<Drive> drives = pair.source.manifest(pair.transfer, pair.qmp()).drives().subList(0, 1);
    List<String> failures = new ArrayList<>();
    var callsLeft = new AtomicInteger();
    for (int step = 1; callsLeft.get() <= 0; step++) {
      callsLeft.set(step);
      QemuCommands qmp = dumpedAfter(callsLeft);
      Exports exports = Exports.open(qmp, folder.resolve("nbd"));
      try {
        var _ = Bitmaps.begin(exports, drives).dirtyBytes();
        exports.requireSoundTables(drives.getFirst(), 0, DiskPair.DISK_BYTES);
      } catch (IOException e) {
        failures.add(String.valueOf(e.getMessage()));
      }
      Exports.close(pair.qmp(), exports.socket());
      pair.qmp().call("blockdev-set-active", Map.of("active", true));
    }
    assertThat(failures).isNotEmpty().allMatch(failure -> failure.startsWith("a dump"));
    pair.copy(2);
    pair.assertWhole("b");
  }

  /** Leaves every node inactive after so many calls, as the end of a dump does. */
  private QemuCommands dumpedAfter(AtomicInteger calls) {
    return new QemuCommands() {
      @Override
      public JsonNode call(String command, Map<String, ?> arguments) throws IOException {
        JsonNode result = pair.qmp().call(command, arguments);
        if (calls.decrementAndGet() == 0) {
          pair.qmp().call("blockdev-set-active", Map.of("active", false));
        }
        return result;
      }

      @Override
      public void close() {}
    };
  }

  @Test
  void aSnapshotOfASeededGuestCanBeLoaded() throws IOException {
    pair.seed();
    pair.qmp()
        .call(
            "snapshot-save",
            Map.of(
                "job-id",
                "save",
                "tag",
                "good",
                "vmstate",
                "node0",
                "devices",
                List.of("node0", "node1")));
    await()
        .until(
            () -> pair.qmp().call("query-jobs").findValuesAsText("status").contains("concluded"));
    assertThatIOException()
        .isThrownBy(() -> pair.source.backlog(pair.transfer))
        .withMessageContaining("snapshots");
    assertThat(pair.qmp().human("loadvm good")).isBlank();
  }

  @Test
  @EnabledIf(value = "waves.agent.disk.FaultyStorage#available", disabledReason = "needs FUSE")
  void qemuIsNotAskedForItsImagesWhileTheStorageOfOneHangs() throws IOException {
    try (var storage = new FaultyStorage(folder)) {
      Path iso = storage.folder.resolve("install.iso");
      var wary = new StorageProbe(pair.qmp(), new StorageProbe.Images(_ -> List.of(iso)));
      storage.signal("STOP");
      try {
        assertThatIOException()
            .isThrownBy(() -> wary.call("query-block"))
            .withMessageContaining(iso + " does not answer");
      } finally {
        storage.signal("CONT");
      }
      await().ignoreExceptions().until(() -> wary.call("query-block").size() == 2);
    }
  }

  @Test
  void qemuRefusesToSaveOrLoadASnapshotUntilTheSeedHasEnded() throws IOException {
    pair.seed();
    pair.restartAgents();
    for (String command : List.of("savevm good", "loadvm good")) {
      assertThat(pair.qmp().human(command)).contains("waves-is-copying-its-disks");
    }
    pair.source.end(pair.transfer);
    assertThat(pair.qmp().human("savevm good")).isBlank();
    assertThat(pair.qmp().human("loadvm good")).isBlank();
  }

  @Test
  @EnabledIf(value = "waves.agent.disk.FaultyStorage#available", disabledReason = "needs FUSE")
  @KnownBug(
      value = "agent-freezes-guest-whose-idle-cd-is-on-a-hung-store",
      failsWith = "QEMU's answer")
  void aStoreThatHangsJustAfterTheAgentsLookDoesNotHoldQemu() throws IOException {
    try (var storage = new FaultyStorage(folder)) {
      Path iso = Files.write(storage.folder.resolve("install.iso"), new byte[512]);
      pair.qmp()
          .call(
              "blockdev-add",
              Map.of("driver", "file", "node-name", "cd", "filename", iso.toString()));
      var hung = new AtomicBoolean();
      StorageProbe.Finder look =
          _ -> {
            storage.signal("STOP");
            hung.set(true);
            return List.of();
          };
      var wary = new StorageProbe(pair.qmp(), new StorageProbe.Images(look));
      try {
        assertThat(Workers.begin(() -> wary.call("query-named-block-nodes")))
            .as("QEMU's answer")
            .succeedsWithin(Duration.ofSeconds(2));
      } finally {
        await().until(hung::get);
        storage.signal("CONT");
        pair.kill();
      }
    }
  }

  @Test
  void aServerWhoseSocketWasDeletedIsReplaced() throws IOException {
    Files.delete(Exports.open(pair.qmp(), folder.resolve("nbd")).socket());
    pair.copy(2);
    pair.assertWhole("b");
  }
}
