package waves.agent.stream;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.net.ProtocolException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Streams with the windows of real bytes, which share one agent's memory. */
class BufferLimitTest {
  private static final int MIB = 1 << 20;
  private static final int WINDOW = 16 * MIB;
  private static final int STREAMS = 12;

  private final BufferLimit limit = new BufferLimit(20 * MIB);

  private Outbox filledOutbox() {
    var outbox = new Outbox(WINDOW, 8 * WINDOW, limit);
    while (outbox.room(MIB) > 0) {
      int bytes = outbox.space(MIB).remaining();
      outbox.begin(Records.Kind.MEMORY, bytes);
      outbox.filled(bytes);
      outbox.take(MIB, new ArrayList<>());
    }
    return outbox;
  }

  @Test
  void streamsThatWaitForTheirGroupDoNotKeepTheirPeaks() throws ProtocolException {
    for (int stream = 0; stream < STREAMS; stream++) {
      Outbox outbox = filledOutbox();
      assertThat(outbox.undeliveredBytes())
          .isBetween(WINDOW - 2L * Records.HEADER_BYTES, (long) WINDOW);
      outbox.delivered(outbox.filledBytes());
    }
    assertThat(limit.heldBytes()).isLessThan((5L + STREAMS) * MIB);
  }

  @Test
  void streamsThatAreAllBackedUpShareTheLimitAndEachCanGoOn() {
    List<Outbox> outboxes = new ArrayList<>();
    for (int stream = 0; stream < STREAMS; stream++) {
      outboxes.add(filledOutbox());
    }
    assertThat(outboxes).allMatch(outbox -> outbox.undeliveredBytes() >= MIB);
    assertThat(limit.heldBytes()).isLessThan((20L + STREAMS) * MIB);
    outboxes.forEach(Outbox::close);
    assertThat(limit.heldBytes()).isZero();
  }

  @Test
  void aFullDestinationTakesOnlyWhatItsHypervisorNeedsNext() throws Exception {
    new Reassembly(WINDOW, 8 * WINDOW, limit).accept(0, ByteBuffer.allocate(20 * MIB));
    var reassembly = new Reassembly(WINDOW, 8 * WINDOW, limit);
    assertThatThrownBy(() -> reassembly.accept(8 * MIB, ByteBuffer.allocate(1000)))
        .hasMessageContaining("buffers are full");
    byte[] record =
        RecordsTest.record(Records.Kind.MEMORY, new byte[MIB / 4 - Records.HEADER_BYTES]);
    for (long offset = 0; offset < 10 * MIB; offset += MIB / 4) {
      reassembly.accept(offset, ByteBuffer.wrap(record));
      reassembly.push(offset + MIB / 4);
      reassembly.written(reassembly.arrived(offset, Long.MAX_VALUE).remaining());
    }
    assertThat(reassembly.taken()).isEqualTo(10L * MIB);
  }
}
