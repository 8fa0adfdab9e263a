package waves.scheduler;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.PrintStream;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

class QueuedOutputTest {
  @Test
  @Timeout(value = 30, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void aHungTargetHoldsUpNoWriterAndWhatWasDroppedIsCounted() throws IOException {
    var thawed = new CompletableFuture<Boolean>();
    var written = new ByteArrayOutputStream();
    var output =
        new QueuedOutput(
            new PrintStream(written, true, UTF_8) {
              @Override
              public void write(byte[] bytes, int from, int length) {
                thawed.join();
                super.write(bytes, from, length);
              }
            });

    output.write("first ".getBytes(UTF_8));
    output.write(new byte[QueuedOutput.MOST_BYTES]);
    output.write("last".getBytes(UTF_8));
    thawed.complete(true);

    await().until(() -> written.toString(UTF_8).endsWith("last"));
    assertThat(written.toString(UTF_8))
        .isEqualTo("first [4194304 bytes of output were dropped]\nlast");
  }
}
