package waves.agent.stream;

import com.google.common.collect.Maps;
import java.io.Closeable;
import java.io.IOException;
import java.net.ProtocolException;
import java.nio.channels.WritableByteChannel;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.function.Consumer;
import java.util.function.Supplier;
import waves.agent.compression.Codec;
import waves.net.Identity;

/**
 * The destination's end of a stream. It has an {@link IncomingChannel} for each channel of the
 * hypervisor, and each connection carries one of them.
 */
public final class IncomingStream implements Closeable {
  public static final int NOTE_BYTES = 28;

  private static final int MOST_NOTES = 256;

  /** A source opens up to 33 connections on each long path. */
  private static final int MAX_LANES = 512;

  private static final double HURRIED_FOR_S = 0.1;

  final Identity source;
  final StreamSettings settings;
  final Queue<byte[]> notes = new LinkedBlockingQueue<>(MOST_NOTES);

  private final List<IncomingChannel> channels = new ArrayList<>();
  private final Consumer<IOException> onFailure;
  private final Consumer<IncomingStream> onClose;
  private final Map<Frames.Opening, IncomingLane> lanes = new ConcurrentHashMap<>();
  private volatile double hurriedAtS = Double.NEGATIVE_INFINITY;
  private volatile boolean loaded;
  private volatile boolean closed;

  IncomingStream(
      StreamSettings settings,
      Identity source,
      List<WritableByteChannel> hypervisor,
      Supplier<Codec> codecs,
      Consumer<IOException> onFailure,
      Consumer<IncomingStream> onClose) {
    this.source = source;
    this.onFailure = onFailure;
    this.onClose = onClose;
    this.settings = settings;
    for (WritableByteChannel each : hypervisor) {
      channels.add(new IncomingChannel(this, channels.size(), each, codecs));
    }
    channels.forEach(IncomingChannel::start);
  }

  /**
   * The hypervisor has the full state. Once the stream has ended too, the source is told so on
   * every lane that it has or opens later.
   */
  public void confirm() {
    loaded = true;
    pokeLanes();
  }

  /**
   * Sends {@link #NOTE_BYTES} to the source's listener, without blocking. Notes go once, on any
   * connection that has a lease, so they may be lost or pass each other.
   */
  public void note(byte[] note) {
    if (notes.offer(note)) {
      channels.getFirst().tellTaken();
    }
  }

  /** Whether the source has lately sent bytes that it wanted written at once. */
  public boolean isHurried() {
    return settings.nowS() - hurriedAtS < HURRIED_FOR_S;
  }

  /** Resets every lane, refuses new ones, and closes the hypervisor's channels. */
  @Override
  public void close() {
    synchronized (this) {
      closed = true;
    }
    onClose.accept(this);
    channels.forEach(IncomingChannel::close);
  }

  /** Those on which it has a connection. */
  List<String> links() {
    return lanes.keySet().stream().map(Frames.Opening::link).distinct().toList();
  }

  /** Serves a connection from now on, in place of any earlier one that opened alike. */
  synchronized void adopt(
      Frames.Opening opening, TlsChannel channel, double acceptedAtS, Runnable onEnd)
      throws IOException {
    if (closed) {
      throw new ProtocolException("the stream is closed");
    }
    if (lanes.size() >= MAX_LANES) {
      throw new ProtocolException("a stream is limited to " + MAX_LANES + " connections");
    }
    if (opening.channel() >= channels.size()) {
      throw new ProtocolException("the hypervisor here has no channel " + opening.channel());
    }
    var lane =
        new IncomingLane(
            channels.get(opening.channel()), channel, opening.timed(), acceptedAtS, onEnd);
    IncomingLane replaced = lanes.put(opening, lane);
    if (replaced != null) {
      replaced.close();
    }
    settings.pumps.seat(channel, lane);
  }

  /** Resets its connections on these links, and waits until the kernel has dropped their bytes. */
  void reset(List<String> links) {
    List<IncomingLane> named =
        List.copyOf(Maps.filterKeys(lanes, opening -> links.contains(opening.link())).values());
    named.forEach(IncomingLane::close);
    named.forEach(IncomingLane::awaitSilence);
    named.forEach(this::forget);
  }

  void hurry() {
    hurriedAtS = settings.nowS();
  }

  void forget(IncomingLane lane) {
    lanes.values().remove(lane);
  }

  /**
   * Its hypervisor may then hold every channel up for the last bytes of one, so none waits for a
   * batch.
   */
  boolean hasSides() {
    return channels.size() > 1;
  }

  int laneCount() {
    return lanes.size();
  }

  boolean confirmed() {
    return loaded && channels.stream().allMatch(IncomingChannel::ended);
  }

  void pokeLanes() {
    lanes.values().forEach(IncomingLane::poke);
  }

  void fail(IOException cause) {
    if (!closed && !confirmed()) {
      onFailure.accept(cause);
    }
  }
}
