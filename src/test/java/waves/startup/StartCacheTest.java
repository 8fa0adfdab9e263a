package waves.startup;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.util.ArrayList;
import java.util.List;
import jdk.jfr.Recording;
import jdk.jfr.consumer.RecordingFile;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class StartCacheTest {
  @Test
  void anOldBuildIsKeptWhileAProcessRunsFromIt(@TempDir Path folder) throws IOException {
    List<Path> homes = new ArrayList<>();
    for (int build = 0; build < 4; build++) {
      homes.add(Files.createDirectories(folder.resolve("build-" + build + "/agent")));
      Files.setLastModifiedTime(homes.getLast(), FileTime.fromMillis(build * 1_000L));
    }
    Process running =
        new ProcessBuilder("sh", "-c", "echo; read line", homes.getFirst() + "/waves.jar").start();
    try {
      assertThat(running.getInputStream().read()).isEqualTo('\n');
      StartCache.AGENT.dropOldBuilds(folder.resolve("build-4"));
    } finally {
      running.destroyForcibly();
    }

    assertThat(homes).map(Files::exists).containsExactly(true, false, true, true);
  }

  @Test
  void everyCopiedJarAndItsNameAreOnDisk(@TempDir Path folder) throws IOException {
    Files.createFile(Files.createDirectory(folder.resolve("lib")).resolve("guava.jar"));
    Path home = folder.resolve("cache");
    Path events = folder.resolve("events.jfr");
    try (var recording = new Recording()) {
      recording.enable("jdk.FileForce").withoutThreshold();
      recording.start();
      StartCache.AGENT.copyProduct(Files.createFile(folder.resolve("waves.jar")), home);
      recording.dump(events);
    }
    assertThat(RecordingFile.readAllEvents(events))
        .extracting(event -> Path.of(event.getString("path")))
        .contains(
            home, home.resolve("waves.jar"), home.resolve("lib"), home.resolve("lib/guava.jar"));
  }
}
