package waves.agent.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class DigestsTest {
  @Test
  void aVirtualThreadGivesUpItsCarrierWhileAFileIsRead(@TempDir Path folder) throws Exception {
    Path pipe = folder.resolve("pipe");
    assertThat(new ProcessBuilder("mkfifo", pipe.toString()).start().waitFor()).isZero();
    var digest = new FutureTask<>(() -> new Digests().of(pipe));
    Thread asking = Thread.startVirtualThread(digest);
    try {
      await().atMost(Duration.ofMinutes(1)).until(() -> asking.getState() == Thread.State.WAITING);
    } finally {
      Files.writeString(pipe, "abc");
    }
    assertThat(digest.get()).startsWith("ba7816bf");
  }
}
