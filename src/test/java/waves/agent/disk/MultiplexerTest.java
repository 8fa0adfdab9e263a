package waves.agent.disk;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import com.google.common.util.concurrent.Uninterruptibles;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.Channels;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(60)
class MultiplexerTest {
  @ParameterizedTest
  @ValueSource(ints = {3, 5000, 1 << 20})
  void memoryAndRecordsArriveWholeHoweverTheStreamIsCut(int readBytes) throws IOException {
    byte[] memory = new byte[20 * readBytes];
    new Random(1).nextBytes(memory);
    var stream = new Multiplexer();
    var memoryEnded = new CompletableFuture<Boolean>();
    stream.carry(
        Channels.newChannel(new ByteArrayInputStream(memory)), () -> memoryEnded.complete(true));
    List<Integer> lengths = List.of(0, 1, DiskRecord.MOST_DISK_BYTES, 7);
    Workers.start(
        "disks",
        () -> {
          for (int length : lengths) {
            stream.put(DiskRecord.DATA, ByteBuffer.allocate(length));
          }
          var _ = memoryEnded.join();
          stream.put(DiskRecord.END);
        },
        stream::fail);

    var arrived = new ByteArrayOutputStream();
    List<String> records = new ArrayList<>();
    var far =
        new Demultiplexer((kind, body) -> {
          if (kind == DiskRecord.MEMORY) {
            Channels.newChannel(arrived).write(body);
          } else {
            records.add(kind + " " + body.remaining());
          }
        });
    for (var buffer = ByteBuffer.allocateDirect(readBytes); stream.read(buffer.clear()) >= 0; ) {
      far.write(buffer.flip());
    }
    assertThat(arrived.toByteArray()).isEqualTo(memory);
    assertThat(records)
        .containsExactly(
            "DATA 0", "DATA 1", "DATA " + DiskRecord.MOST_DISK_BYTES, "DATA 7", "END 0");
  }

  @Test
  void aFailureReachesTheReaderAndIsNoEndOfTheStream() {
    var stream = new Multiplexer();
    stream.fail(new IOException("the disk is gone"));
    assertThatIOException()
        .isThrownBy(() -> stream.read(ByteBuffer.allocate(8)))
        .withMessage("the disk is gone");
  }

  @Test
  void aTrickleOfRecordsDoesNotKeepTheReaderFromSending() throws IOException {
    var stream = new Multiplexer();
    Workers.start(
        "trickle",
        () -> {
          for (int i = 0; i < 2000; i++) {
            stream.put(DiskRecord.IDLE);
            Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(2));
          }
          stream.put(DiskRecord.END);
        },
        stream::fail);
    int length;
    do {
      length = stream.read(ByteBuffer.allocate(4096));
    } while (length > 0);
    stream.close();
    assertThat(length).isZero();
  }
}
