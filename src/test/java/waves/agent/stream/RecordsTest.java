package waves.agent.stream;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import com.google.common.primitives.Bytes;
import com.google.common.primitives.Ints;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.OptionalDouble;
import java.util.Random;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import waves.agent.compression.Codecs;
import waves.agent.compression.CompressionStage;
import waves.agent.compression.Effort;
import waves.agent.compression.ZstdCodec;
import waves.agent.stream.Records.Kind;

/** The formats of a stream, of its frames and of its replies. */
@Timeout(30)
class RecordsTest {
  private static final byte[] END = record(Kind.END, new byte[0]);

  private final CompressionStage stage = new CompressionStage(64);
  private final MemoryChannel hypervisor = new MemoryChannel(new byte[0]);
  private final Reassembly reassembly =
      new Reassembly(1 << 20, 8 << 20, new BufferLimit(BufferLimit.AGENT_BYTES));

  @ParameterizedTest
  @ValueSource(ints = {1, 3, 4096})
  void recordsOfEachKindArriveInOrderWhereverTheyAreCut(int pieceBytes) throws Exception {
    var random = new Random(pieceBytes);
    byte[] memory = {};
    byte[] stream = {};
    for (int i = 0; i < 40; i++) {
      byte[] part = new byte[1 + random.nextInt(300)];
      random.nextBytes(part);
      memory = Bytes.concat(memory, part);
      stream =
          Bytes.concat(stream, random.nextBoolean() ? record(Kind.MEMORY, part) : compressed(part));
    }
    stream = Bytes.concat(stream, END);
    try (var thread = Executors.newSingleThreadExecutor()) {
      Future<Boolean> ended = thread.submit(this::deliver);
      for (int at = 0; at < stream.length; at += pieceBytes) {
        Pieces.accept(
            reassembly, at, ByteBuffer.wrap(stream, at, Math.min(pieceBytes, stream.length - at)));
        reassembly.push(stream.length);
        Thread.yield();
      }
      assertThat(ended.get()).isTrue();
    }
    assertThat(hypervisor.kept()).isEqualTo(memory);
    assertThat(reassembly.taken()).isEqualTo(stream.length);
  }

  @Test
  void onlyRawMemoryIsTakenBeforeItIsWritten() throws IOException {
    byte[] raw = record(Kind.MEMORY, new byte[100]);
    Pieces.accept(
        reassembly, 0, ByteBuffer.wrap(Bytes.concat(raw, raw, compressed(new byte[100]), raw)));
    assertThat(reassembly.taken()).isEqualTo(2L * raw.length);
  }

  @Test
  void anUnknownKindFailsTheStreamOnceAllBeforeItIsWritten() throws IOException {
    assertFails(
        Bytes.concat(record(Kind.MEMORY, new byte[5]), record(() -> 77, new byte[9]), END),
        "a record of kind 77, which this one does not know");
    assertThat(hypervisor.keptBytes()).isEqualTo(5);
  }

  @Test
  void anEndWithABodyFailsTheStream() throws IOException {
    assertFails(record(Kind.END, new byte[1]), "a record of kind END has 1 bytes, and not 0");
  }

  @ParameterizedTest
  @CsvSource({"0, 9", "1048576, 9", "16777211, 9", "9, 0", "9, 1048576", "9, 2147483647"})
  void aCompressedRecordOfAnImpossibleSizeIsRefusedBeforeItArrives(int zstdBytes, int memoryBytes)
      throws IOException {
    int header = Records.header(Kind.COMPRESSED_MEMORY, Records.BatchHeader.BYTES + zstdBytes);
    assertFails(
        Bytes.concat(Ints.toByteArray(header), Ints.toByteArray(memoryBytes)),
        zstdBytes == 9 ? memoryBytes + " bytes of memory" : zstdBytes + " bytes of zstd");
  }

  @ParameterizedTest
  @ValueSource(longs = {0, 1 << 30, (1L << 40) - 1, 1L << 40, 5L << 50})
  void aFrameKeepsItsPlaceInAStreamOfAnyLength(long nearOffset) {
    int longest = (1 << 23) - 1;
    for (long offset : new long[] {Math.max(0, nearOffset - (1 << 28)), nearOffset + (1 << 28)}) {
      for (boolean bulk : new boolean[] {false, true}) {
        long header = Frames.header(offset, longest, bulk);
        assertThat(Frames.offset(header, nearOffset)).isEqualTo(offset);
        assertThat(Frames.length(header)).isEqualTo(longest);
        assertThat(Frames.isBulk(header)).isEqualTo(bulk);
      }
    }
  }

  @Test
  void repliesAreReadWhereverTheyAreCut() throws IOException {
    var bytes = ByteBuffer.allocate(3 * Replies.MOST_BYTES);
    Replies.putAck(bytes, Replies.MOST_FRAMES_AN_ACK, 1L << 45);
    Replies.putConfirmed(bytes);
    Replies.putNote(bytes, new byte[IncomingStream.NOTE_BYTES]);
    Replies.putAck(bytes, 0, 7);
    Replies.putConfirmed(bytes);
    Replies.putNote(bytes, new byte[IncomingStream.NOTE_BYTES]);
    Replies.putTimedAck(bytes, 1, 8, 2.5);
    for (int cut = 0; cut <= bytes.position(); cut++) {
      assertThat(
              replies(
                  Arrays.copyOf(bytes.array(), cut),
                  Arrays.copyOfRange(bytes.array(), cut, bytes.position())))
          .containsExactly(
              "65535 frames, " + (1L << 45),
              "confirmed",
              "a note of 28",
              "0 frames, 7",
              "confirmed",
              "a note of 28",
              "1 frames, 8 at 2.5");
    }
  }

  @Test
  void anUnknownOrMisshapenReplyIsAnError() {
    assertThatIOException()
        .isThrownBy(() -> replies(record(() -> 77, new byte[0])))
        .withMessageContaining("kind 77");
    assertThatIOException()
        .isThrownBy(() -> replies(record(Replies.Kind.ACK, new byte[99])))
        .withMessageContaining("ACK has 99 bytes");
  }

  static byte[] record(Records.Coded kind, byte[] body) {
    return Bytes.concat(Ints.toByteArray(Records.header(kind, body.length)), body);
  }

  /** The replies in these pieces of a connection, in words. */
  static List<String> replies(byte[]... pieces) throws IOException {
    List<String> heard = new ArrayList<>();
    var reader =
        new Replies(
            new Replies.Listener() {
              @Override
              public void acknowledged(int frames, long takenBytes, OptionalDouble atS) {
                heard.add(
                    frames
                        + " frames, "
                        + takenBytes
                        + (atS.isPresent() ? " at " + atS.getAsDouble() : ""));
              }

              @Override
              public void confirmed() {
                heard.add("confirmed");
              }

              @Override
              public void noted(ByteBuffer note) {
                heard.add("a note of " + note.remaining());
              }
            });
    for (byte[] piece : pieces) {
      reader.read(ByteBuffer.wrap(piece));
    }
    return heard;
  }

  private static byte[] compressed(byte[] memory) throws IOException {
    ByteBuffer body = ByteBuffer.allocateDirect(1024).putInt(memory.length);
    try (var codec = new ZstdCodec()) {
      codec.compress(
          ByteBuffer.allocateDirect(memory.length).put(memory).flip(), body, Effort.USUAL);
    }
    byte[] bytes = new byte[body.position()];
    body.get(0, bytes);
    return record(Kind.COMPRESSED_MEMORY, bytes);
  }

  private void assertFails(byte[] stream, String words) throws IOException {
    Pieces.accept(reassembly, 0, ByteBuffer.wrap(stream));
    assertThatIOException().isThrownBy(this::deliver).withMessageContaining(words);
  }

  private boolean deliver() throws IOException, InterruptedException {
    try (var decompressor = new Decompressor(reassembly, stage, new Codecs(ZstdCodec::new))) {
      return new RecordDelivery(reassembly, decompressor, hypervisor, () -> {}).deliverAll();
    }
  }
}
