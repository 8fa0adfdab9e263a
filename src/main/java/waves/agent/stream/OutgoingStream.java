package waves.agent.stream;

import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.ReadableByteChannel;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Supplier;
import javax.net.ssl.SSLContext;
import org.jspecify.annotations.Nullable;
import waves.agent.compression.Codec;
import waves.agent.compression.Codecs;
import waves.agent.stream.StreamStatus.LaneStatus;
import waves.net.Identity;
import waves.net.SecureSocket;

/**
 * The source's end of a stream. One thread runs its {@link Intake}, which fills the outbox, and
 * each lane takes the earliest bytes that need sending when it has the tokens. With no lease or no
 * lane the stream waits, for as long as it takes.
 *
 * <p>One lock guards the stream, its intake, its outbox and its lanes. No I/O is done while it is
 * held.
 */
public final class OutgoingStream implements Closeable {
  /** Called on the stream's own threads. */
  public interface Listener {
    /** The hypervisor has given the last byte. */
    void ended();

    /** The lanes have taken the last byte. It may be said again, and must not block. */
    default void sentAll() {}

    /** The destination holds the full state. It may be said more than once. */
    void confirmed();

    /** Takes a {@linkplain IncomingStream#note note}. It must not block, or keep the buffer. */
    default void noted(ByteBuffer note) {}

    /**
     * Whether the channel's next read may wait for a note, so that what it has given is not held
     * back to fill a batch or a frame. It must not block.
     */
    default boolean awaitsNote() {
      return false;
    }

    /** The hypervisor's side failed. Lanes that fail are dialled again instead. */
    void failed(IOException cause);
  }

  final ReentrantLock lock = new BriefLock();
  final StreamId id;
  final StreamSettings settings;
  final SSLContext context;
  final Outbox outbox;
  final Listener listener;

  private final Intake intake;
  private final Map<Route, Lane> lanes = new LinkedHashMap<>();
  private final Map<String, Double> closedLanesBytes = new HashMap<>();
  private double closedLanesGivenBytes;
  private double closedLanesStalledBytes;
  private double owedUntilS = Double.NEGATIVE_INFINITY;
  private double heardAtS = Double.NEGATIVE_INFINITY;
  private volatile @Nullable ReadableByteChannel hypervisor;
  private double takenAtS = Double.NEGATIVE_INFINITY;
  private volatile boolean hurried;
  private boolean ended;
  private volatile boolean confirmed;
  private volatile boolean closed;

  /** Makes a stream with no lanes and no bytes yet. */
  public OutgoingStream(
      StreamSettings settings, StreamId id, String destinationHost, Listener listener) {
    this.settings = settings;
    this.id = id;
    this.context =
        TlsChannel.context(settings.credentials(), Identity.agent(destinationHost)::equals);
    this.listener = listener;
    this.outbox = new Outbox(settings.windowBytes(), settings.mostWindowBytes(), settings.buffers);
    this.intake = new Intake(this);
  }

  /** Starts sending what a hypervisor gives. The stream owns the channel, even if it is closed. */
  public void start(ReadableByteChannel channel, Supplier<Codec> codecs) {
    hypervisor = channel;
    if (closed) {
      SecureSocket.closeQuietly(channel);
    } else {
      StreamThreads.named("stream-reader").start(() -> readHypervisor(channel, codecs));
    }
  }

  /** Replaces all its leases, opening lanes to match and resetting those that are left out. */
  public void lease(Map<Route, Lease> leases) {
    List<Lane> dropped = new ArrayList<>();
    lock.lock();
    try {
      lanes.forEach((route, lane) -> {
        if (!leases.containsKey(route)) {
          close(lane);
          dropped.add(lane);
          owedUntilS = Math.max(owedUntilS, lane.pacer.owedUntilS());
          closedLanesGivenBytes += lane.pacer.givenBytes(settings.nowS());
          closedLanesStalledBytes += lane.pacer.forgoneForAnswersBytes();
          closedLanesBytes.merge(route.link(), lane.pacer.spentBytes(), Double::sum);
        }
      });
      lanes.keySet().retainAll(leases.keySet());
      if (!closed) {
        leases.forEach((route, lease) ->
            lanes.computeIfAbsent(route, _ -> new Lane(this, route, owedUntilS)).renew(lease));
      }
      planReading();
    } finally {
      lock.unlock();
    }
    dropped.forEach(Lane::awaitSilence);
  }

  private void close(Lane lane) {
    if (confirmed) {
      lane.fallSilent();
      Linger.SOURCE.then(() -> change(lane::close));
    } else {
      lane.close();
    }
  }

  /** Until when the rates that its lanes have lost must not go to others. See {@link Pacer}. */
  public double owedUntilS() {
    lock.lock();
    try {
      double untilS = owedUntilS;
      for (Lane lane : lanes.values()) {
        untilS = Math.max(untilS, lane.pacer.owedUntilS());
      }
      return untilS;
    } finally {
      lock.unlock();
    }
  }

  /** What it has sent on a link that may not have arrived, in modelled wire bytes. */
  public double unansweredBytes(String link) {
    lock.lock();
    try {
      return lanes.values().stream()
          .filter(lane -> lane.route.link().equals(link))
          .mapToDouble(lane -> lane.pacer.unansweredBytes())
          .sum();
    } finally {
      lock.unlock();
    }
  }

  /** Says how many more modelled bytes the hypervisor has, at least. It is only a hint. */
  public void expect(long remainingBytes) {
    change(() -> intake.expect(remainingBytes / settings.scale()));
  }

  /** Says whether to compress what it reads from now on. At first it does not. */
  public void compress(boolean on) {
    change(() -> intake.compress(on));
  }

  /** The guest is being stopped, so from now on nothing is held back to make a batch. */
  public void hurry() {
    change(() -> hurried = true);
  }

  public StreamStatus status() {
    lock.lock();
    try {
      double nowS = settings.nowS();
      List<LaneStatus> open = new ArrayList<>();
      double leasedBytes = closedLanesGivenBytes;
      double carriedBytes = closedLanesBytes.values().stream().mapToDouble(bytes -> bytes).sum();
      double travellingBytes = 0;
      double stalledBytes = closedLanesStalledBytes;
      for (Lane lane : lanes.values()) {
        Pacer pacer = lane.pacer;
        String link = lane.route.link();
        leasedBytes += pacer.givenBytes(nowS);
        carriedBytes += pacer.spentBytes();
        travellingBytes += lane.isSending(nowS) ? lane.travellingPayloadBytes() : 0;
        stalledBytes += pacer.forgoneForAnswersBytes();
        open.add(
            new LaneStatus(
                link,
                pacer.heldBytes(),
                pacer.spentBytes() + closedLanesBytes.getOrDefault(link, 0.0),
                lane.stalledS(nowS),
                pacer.roundTrip().isFresh(nowS) ? pacer.roundTrip().seconds() : 0));
      }
      long undeliveredBytes = outbox.undeliveredMemoryBytes() * settings.scale();
      long bufferedBytes =
          intake.heldBytes() * settings.scale()
              + Math.max(0, undeliveredBytes - (long) (travellingBytes / outbox.packed()));
      return new StreamStatus(
          nowS - heardAtS,
          bufferedBytes,
          outbox.deliveredBytes() * settings.scale(),
          leasedBytes,
          carriedBytes,
          stalledBytes,
          outbox.isBackedUp(),
          intake.isShortOfCores(nowS),
          intake.compressed(),
          open);
    } finally {
      lock.unlock();
    }
  }

  /** Resets every lane and closes the hypervisor's channel. */
  @Override
  public void close() {
    closed = true;
    lease(Map.of());
    change(outbox::close);
    ReadableByteChannel channel = hypervisor;
    if (channel != null) {
      SecureSocket.closeQuietly(channel);
    }
  }

  void confirmed() {
    confirmed = true;
    listener.confirmed();
  }

  int laneCount() {
    return lanes.size();
  }

  boolean ended() {
    return ended;
  }

  /** Whether more is known to come, and no stopped guest or note waits for any one frame. */
  boolean bulk() {
    return intake.hasExpected() && !hurried && !ended && !listener.awaitsNote();
  }

  void answered(double sentAtS) {
    heardAtS = Math.max(heardAtS, sentAtS);
  }

  /** When a lane last took bytes. */
  double takenAtS() {
    return takenAtS;
  }

  Outbox.Piece take(int bytes, List<ByteBuffer> views, double nowS) {
    takenAtS = nowS;
    Outbox.Piece piece = outbox.take(bytes, views);
    if (ended && outbox.unsentBytes() == 0) {
      listener.sentAll();
    }
    return piece;
  }

  /** Something has changed how far ahead it should read. */
  void planReading() {
    sizeReads();
    wantMore();
  }

  /** Wakes the reader, if that is worth it. */
  void wantMore() {
    intake.wantMore();
  }

  void wakeLanes() {
    lanes.values().forEach(Lane::wake);
  }

  void rescueStalled(LaneConnection rescuer, double nowS) {
    for (Lane lane : lanes.values()) {
      lane.giveBackIfStalled(rescuer, nowS);
    }
  }

  boolean isHurried() {
    return hurried;
  }

  boolean isClosed() {
    return closed;
  }

  void filled(int bytes) {
    outbox.filled(bytes);
    lanes.values().forEach(Lane::wakeIfFed);
  }

  void fail(IOException cause) {
    if (!closed) {
      listener.failed(cause);
    }
  }

  void sizeReads() {
    int frameBytes = 0;
    double bytesPerS = 0;
    double roundTripS = 0;
    double nowS = settings.nowS();
    for (Lane lane : lanes.values()) {
      if (lane.isSending(nowS)) {
        frameBytes = Math.max(frameBytes, lane.fullPayloadBytes());
        bytesPerS += lane.pacer.bytesPerS() / settings.scale();
        roundTripS = Math.max(roundTripS, lane.pacer.roundTrip().seconds());
      }
    }
    outbox.allowFor(2 * roundTripS * bytesPerS);
    intake.size(frameBytes, bytesPerS);
  }

  private void readHypervisor(ReadableByteChannel channel, Supplier<Codec> codecs) {
    try (var codec = new Codecs(codecs)) {
      intake.readAll(channel, codec);
      change(() -> {
        outbox.begin(Records.Kind.END, 0);
        ended = true;
        wakeLanes();
      });
      listener.ended();
    } catch (IOException e) {
      fail(e);
    } catch (RuntimeException | Error e) {
      fail(new IOException("reading the hypervisor failed: " + e, e));
    }
  }

  private void change(Runnable change) {
    lock.lock();
    try {
      change.run();
      planReading();
    } finally {
      lock.unlock();
    }
  }
}
