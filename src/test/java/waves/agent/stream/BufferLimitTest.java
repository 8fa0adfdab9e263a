package waves.agent.stream;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.net.ProtocolException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import waves.agent.AgentJvm;

/** Streams with the windows of real bytes, which share one agent's memory. */
class BufferLimitTest {
  private static final int MIB = 1 << 20;
  private static final int WINDOW = 16 * MIB;
  private static final int STREAMS = 12;

  private final BufferLimit limit = new BufferLimit(20 * MIB);

  /** Backs up as many streams as a destination admits, and prints what they hold. */
  static final class Crowd {
    static final int STREAMS = 512;

    private Crowd() {}

    @SuppressWarnings("SystemOut")
    public static void main(String[] arguments) {
      var limit = new BufferLimit(BufferLimit.AGENT_BYTES);
      List<Outbox> all = Stream.generate(() -> filledOutbox(limit)).limit(STREAMS).toList();
      System.out.print(limit.heldBytes());
      all.forEach(Outbox::close);
    }
  }

  @Test
  void anAgentHoldsEveryAdmittedStreamThoughAllAreBackedUp() throws Exception {
    List<String> command = new ArrayList<>(List.of(AgentJvm.java()));
    command.addAll(AgentJvm.options());
    command.addAll(List.of("-cp", System.getProperty("java.class.path"), Crowd.class.getName()));
    Process agent = new ProcessBuilder(command).start();

    assertThat(agent.waitFor())
        .as(new String(agent.getErrorStream().readAllBytes(), UTF_8))
        .isZero();
    assertThat(Long.parseLong(new String(agent.getInputStream().readAllBytes(), UTF_8)))
        .isLessThan(BufferLimit.AGENT_BYTES + 2L * MIB * Crowd.STREAMS);
  }

  private static Outbox filledOutbox(BufferLimit limit) {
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
      Outbox outbox = filledOutbox(limit);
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
      outboxes.add(filledOutbox(limit));
    }
    assertThat(outboxes).allMatch(outbox -> outbox.undeliveredBytes() >= MIB);
    assertThat(limit.heldBytes()).isLessThan((20L + STREAMS) * MIB);
    outboxes.forEach(Outbox::close);
    assertThat(limit.heldBytes()).isZero();
  }

  @Test
  void aFullDestinationTakesOnlyWhatItsHypervisorNeedsNext() throws Exception {
    Pieces.accept(new Reassembly(WINDOW, 8 * WINDOW, limit), 0, ByteBuffer.allocate(20 * MIB));
    var reassembly = new Reassembly(WINDOW, 8 * WINDOW, limit);
    assertThatThrownBy(() -> Pieces.accept(reassembly, 8 * MIB, ByteBuffer.allocate(1000)))
        .hasMessageContaining("buffers are full");
    byte[] record =
        RecordsTest.record(Records.Kind.MEMORY, new byte[MIB / 4 - Records.HEADER_BYTES]);
    for (long offset = 0; offset < 10 * MIB; offset += MIB / 4) {
      Pieces.accept(reassembly, offset, ByteBuffer.wrap(record));
      reassembly.push(offset + MIB / 4);
      reassembly.written(reassembly.arrived(offset, Long.MAX_VALUE).remaining());
    }
    assertThat(reassembly.taken()).isEqualTo(10L * MIB);
  }
}
