package waves.lab.qemu;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import jdk.jfr.consumer.RecordingStream;

/** Sees which files this process syncs. */
final class Syncs {
  private Syncs() {}

  interface Step {
    void run() throws IOException;
  }

  static List<Path> during(Step step) throws IOException {
    List<Path> synced = new CopyOnWriteArrayList<>();
    try (var recording = new RecordingStream()) {
      recording.enable("jdk.FileForce").withoutThreshold();
      recording.onEvent(event -> synced.add(Path.of(event.getString("path"))));
      recording.startAsync();
      step.run();
      recording.stop();
    }
    return synced;
  }
}
