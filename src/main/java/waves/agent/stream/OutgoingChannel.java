package waves.agent.stream;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.ReadableByteChannel;
import java.util.List;
import java.util.function.Supplier;
import waves.agent.compression.Codec;
import waves.agent.compression.Codecs;

/**
 * The source's end of one of a stream's channels: what one channel of the hypervisor gives, in
 * order. It has its own connections on each of the stream's lanes. Guarded by the stream's lock.
 */
final class OutgoingChannel {
  final OutgoingStream stream;

  /** The hypervisor's main channel is 0. */
  final int index;

  final Outbox outbox;
  final SourceReader intake;
  private double takenAtS = Double.NEGATIVE_INFINITY;
  private boolean ended;

  OutgoingChannel(OutgoingStream stream, int index) {
    this.stream = stream;
    this.index = index;
    StreamSettings settings = stream.settings;
    outbox = new Outbox(settings.windowBytes(), settings.mostWindowBytes(), settings.buffers);
    intake = new SourceReader(this);
  }

  void start(ReadableByteChannel hypervisor, Supplier<Codec> codecs) {
    StreamThreads.named("stream-reader").start(() -> read(hypervisor, codecs));
  }

  /** The part of the stream's rate that it is expected to carry. */
  double share() {
    int sides = stream.sideCount();
    return sides == 0 ? 1 : index == 0 ? 0 : 1.0 / sides;
  }

  /** Whether the hypervisor has given its last byte. */
  boolean ended() {
    return ended;
  }

  boolean hasSentAll() {
    return ended && outbox.unsentBytes() == 0;
  }

  /** When a connection last took bytes. */
  double takenAtS() {
    return takenAtS;
  }

  Outbox.Piece take(int bytes, List<ByteBuffer> views, double nowS) {
    takenAtS = nowS;
    Outbox.Piece piece = outbox.take(bytes, views);
    if (hasSentAll()) {
      stream.channelSent();
    }
    return piece;
  }

  void filled(int bytes) {
    outbox.filled(bytes);
    wakeIfFed();
  }

  void wakeIfFed() {
    for (Lane lane : stream.lanes()) {
      lane.wakeIfFed(this);
    }
  }

  /** Sizes its window and its reads for the lanes that it can send on now. */
  void sizeReads() {
    int frameBytes = 0;
    double bytesPerS = 0;
    double roundTripS = 0;
    double nowS = stream.settings.nowS();
    for (Lane lane : stream.lanes()) {
      if (lane.isSending(this, nowS)) {
        frameBytes = Math.max(frameBytes, lane.fullPayloadBytes());
        bytesPerS += share() * lane.pacer.bytesPerS() / stream.settings.scale();
        roundTripS = Math.max(roundTripS, lane.pacer.roundTrip().seconds());
      }
    }
    outbox.allowFor(2 * roundTripS * bytesPerS);
    intake.size(frameBytes, bytesPerS);
  }

  private void read(ReadableByteChannel hypervisor, Supplier<Codec> codecs) {
    try (var codec = new Codecs(codecs)) {
      intake.readAll(hypervisor, codec);
      stream.endChannel(() -> {
        outbox.begin(Records.Kind.END, 0);
        ended = true;
      });
    } catch (IOException e) {
      stream.fail(e);
    } catch (RuntimeException | Error e) {
      stream.fail(new IOException("reading the hypervisor failed: " + e, e));
    }
  }
}
