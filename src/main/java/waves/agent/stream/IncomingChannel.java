package waves.agent.stream;

import java.io.IOException;
import java.nio.channels.WritableByteChannel;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import waves.agent.compression.Codec;
import waves.agent.compression.Codecs;
import waves.net.SecureSocket;

/**
 * The destination's end of one of a stream's channels. Its connections put their frames in order,
 * and one thread at a time writes them to the hypervisor. On a fast lane that is the pump that has
 * just decrypted them. The channel's own thread writes whenever the hypervisor may keep it waiting,
 * so a slow guest holds up no connection.
 */
final class IncomingChannel {
  final IncomingStream stream;
  final Reassembly reassembly;

  /** The hypervisor's main channel is 0. */
  final int index;

  private final WritableByteChannel hypervisor;
  private final Decompressor decompressor;
  private final RecordDelivery delivery;
  private volatile @Nullable IncomingLane latestLane;
  private volatile double slowWriteAtS = Double.NEGATIVE_INFINITY;
  private volatile boolean ended;

  IncomingChannel(
      IncomingStream stream, int index, WritableByteChannel hypervisor, Supplier<Codec> codecs) {
    this.stream = stream;
    this.index = index;
    this.hypervisor = hypervisor;
    StreamSettings settings = stream.settings;
    reassembly =
        new Reassembly(settings.windowBytes(), settings.mostWindowBytes(), settings.buffers);
    decompressor = new Decompressor(reassembly, settings.compression(), new Codecs(codecs));
    delivery = new RecordDelivery(reassembly, decompressor, hypervisor, this::tellTaken);
  }

  void start() {
    StreamThreads.named("stream-writer").start(this::writeAll);
  }

  /** Whether all of it has been written. */
  boolean ended() {
    return ended;
  }

  void close() {
    reassembly.close();
    SecureSocket.closeQuietly(hypervisor);
  }

  /** A frame has arrived on this connection. */
  void heardOn(IncomingLane lane) {
    latestLane = lane;
  }

  /** One connection is enough to say how much is taken, and each that is woken costs the same. */
  void tellTaken() {
    if (latestLane instanceof IncomingLane lane) {
      lane.poke();
    }
  }

  /** Whether a pump has raw memory to write, for a hypervisor that has lately taken it promptly. */
  boolean hasWorkForPump(double nowS) {
    return nowS >= slowWriteAtS + Pumps.WARY_S && reassembly.hasRawWork();
  }

  /** A pump's errand: writes what has arrived, unless another thread is doing so. */
  void writeForPump() {
    double beganAtS = stream.settings.nowS();
    try {
      for (double nowS = beganAtS; delivery.deliverRaw(); ) {
        double lastAtS = nowS;
        nowS = stream.settings.nowS();
        slowWriteAtS = nowS > lastAtS + Pumps.PROMPT_CALL_S ? nowS : slowWriteAtS;
        if (nowS > beganAtS + Pumps.PROMPT_CALL_S / 4) {
          break; // The pump's connections are waiting.
        }
      }
      var _ = reassembly.push(0);
    } catch (IOException | RuntimeException | Error e) {
      fail(e);
    }
  }

  private void writeAll() {
    try (decompressor) {
      ended = delivery.deliverAll();
      stream.pokeLanes();
    } catch (IOException | InterruptedException | RuntimeException | Error e) {
      fail(e);
    }
  }

  private void fail(Throwable cause) {
    stream.fail(
        cause instanceof IOException known
            ? known
            : new IOException("writing to the hypervisor failed: " + cause, cause));
  }
}
