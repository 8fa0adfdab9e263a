package waves.agent.stream;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.ByteArrayOutputStream;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import waves.agent.stream.Outbox.Piece;

class ReassemblyTest {
  private static final int WINDOW = 100;

  private record InFlight(Piece piece, byte[] bytes) {}

  private final MemoryChannel sink = new MemoryChannel(new byte[0]);
  private final Reassembly reassembly =
      new Reassembly(WINDOW, WINDOW, new BufferLimit(BufferLimit.AGENT_BYTES));

  @Test
  void anOutboxArrivesIntactThroughLossRepeatsAndReordering() throws Exception {
    Random random = new Random(1);
    byte[] memory = new byte[100_000];
    random.nextBytes(memory);
    MemoryChannel source = new MemoryChannel(memory);
    var expected = new ByteArrayOutputStream();
    Outbox outbox = new Outbox(WINDOW, WINDOW, new BufferLimit(BufferLimit.AGENT_BYTES));
    List<InFlight> network = new ArrayList<>();
    for (int step = 0;
        source.givenBytes() < memory.length
            || outbox.undeliveredBytes() > 0
            || sink.keptBytes() < expected.size();
        step++) {
      assertThat(step).isLessThan(1_000_000);
      int read = source.read(outbox.space(random.nextInt(60)));
      if (read > 0) {
        outbox.begin(Records.Kind.MEMORY, read);
        outbox.filled(read);
        expected.writeBytes(
            RecordsTest.record(
                Records.Kind.MEMORY,
                Arrays.copyOfRange(memory, source.givenBytes() - read, source.givenBytes())));
      }
      if (outbox.readyBytes() > 0) {
        List<ByteBuffer> views = new ArrayList<>();
        Piece piece = outbox.take(1 + random.nextInt(30), views);
        ByteBuffer bytes = ByteBuffer.allocate(piece.length());
        views.forEach(bytes::put);
        network.add(new InFlight(piece, bytes.array()));
      }
      while (!network.isEmpty() && random.nextBoolean()) {
        InFlight frame = network.remove(random.nextInt(network.size()));
        Piece piece = frame.piece();
        int fate = random.nextInt(10);
        if (fate < 3) {
          outbox.giveBack(piece);
        }
        if (fate == 0) {
          network.add(frame);
        } else if (fate > 1) {
          Pieces.accept(reassembly, piece.offset(), ByteBuffer.wrap(frame.bytes()));
          reassembly.push(
              random.nextBoolean() || source.givenBytes() == memory.length ? piece.end() : 0);
        }
      }
      while (reassembly.hasWork() && random.nextInt(4) > 0) {
        writeNext();
      }
      outbox.delivered(reassembly.taken());
    }
    assertThat(sink.kept()).isEqualTo(expected.toByteArray());
  }

  @Test
  void aCopyThatItsRepeatOvertakesSpoilsNoLaterBytes() throws Exception {
    byte[] memory = new byte[3 * WINDOW - Records.HEADER_BYTES];
    new Random(1).nextBytes(memory);
    byte[] stream = RecordsTest.record(Records.Kind.MEMORY, memory);
    int half = WINDOW / 2;
    Reassembly.Gap slow = requireNonNull(reassembly.claim(0, half));
    for (int at = 0; at < stream.length; at += half) {
      Pieces.accept(reassembly, at, ByteBuffer.wrap(stream, at, half));
      slow.space().rewind().put(stream, 0, slow.space().remaining());
      reassembly.push(stream.length);
      while (reassembly.hasWork()) {
        writeNext();
      }
    }
    reassembly.filled(slow);
    assertThat(reassembly.taken()).isEqualTo(stream.length);
    assertThat(sink.kept()).isEqualTo(stream);
  }

  @Test
  void refusesAPiecePastItsWindow() {
    assertThatThrownBy(() -> Pieces.accept(reassembly, WINDOW, ByteBuffer.allocate(1)))
        .hasMessageContaining("more than 100 bytes ahead");
  }

  private void writeNext() {
    reassembly.written(sink.write(reassembly.arrived(sink.keptBytes(), Long.MAX_VALUE)));
  }
}
