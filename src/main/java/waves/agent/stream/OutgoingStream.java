package waves.agent.stream;

import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.ReadableByteChannel;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;
import waves.agent.compression.Codec;
import waves.agent.compression.EffortChooser;
import waves.agent.stream.StreamStatus.LaneStatus;
import waves.control.proto.LaneReading;
import waves.net.Identity;
import waves.net.SecureSocket;

/**
 * The source's end of a stream. It has an {@link OutgoingChannel} for each channel of the
 * hypervisor, and a {@link Lane} for each link. Each connection takes its channel's earliest bytes
 * that need sending when its lane has the tokens, so all channels are under the same leases. With
 * no lease or no lane the stream waits, for as long as it takes.
 *
 * <p>One lock guards the stream, its channels and its lanes. No I/O is done while it is held.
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
  final Identity destination;
  final Listener listener;

  private final List<OutgoingChannel> channels = new ArrayList<>();
  private final Map<Route, Lane> lanes = new LinkedHashMap<>();
  private final Map<String, Double> closedLanesBytes = new HashMap<>();
  private double closedLanesGivenBytes;
  private double closedLanesStalledBytes;
  private double owedUntilS = Double.NEGATIVE_INFINITY;
  private double heardAtS = Double.NEGATIVE_INFINITY;
  private volatile List<ReadableByteChannel> hypervisor = List.of();
  private long readBytes;
  private long expectedBytes;
  private boolean compressing;
  private volatile boolean hurried;
  private volatile boolean confirmed;
  private volatile boolean closed;

  /** Makes a stream with no lanes and no bytes yet. */
  public OutgoingStream(
      StreamSettings settings, StreamId id, String destinationHost, Listener listener) {
    this.settings = settings;
    this.id = id;
    this.destination = Identity.agent(destinationHost);
    this.listener = listener;
    channels.add(new OutgoingChannel(this, 0));
  }

  /** Starts sending what a hypervisor gives. The stream owns the channel, even if it is closed. */
  public void start(ReadableByteChannel channel, Supplier<Codec> codecs) {
    start(channel, List.of(), codecs);
  }

  /**
   * The same for a hypervisor that sends most of its bytes on side channels. The destination must
   * expect as many. Each channel arrives in order, and nothing orders one against another.
   */
  public void start(
      ReadableByteChannel main, List<ReadableByteChannel> sides, Supplier<Codec> codecs) {
    hypervisor = Stream.concat(Stream.of(main), sides.stream()).toList();
    if (closed) {
      hypervisor.forEach(SecureSocket::closeQuietly);
      return;
    }
    change(() -> {
      while (channels.size() < hypervisor.size()) {
        channels.add(new OutgoingChannel(this, channels.size()));
      }
      lanes.values().forEach(Lane::openStrands);
      channels.forEach(channel -> channel.start(hypervisor.get(channel.index), codecs));
    });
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

  /** How each lane stands at this moment, for a leader that overbooks its links. */
  public List<LaneReading> readLanes() {
    lock.lock();
    try {
      double nowS = settings.nowS();
      return lanes.values().stream()
          .map(lane ->
              lane.pacer
                  .read(closedLanesBytes.getOrDefault(lane.route.link(), 0.0), nowS)
                  .setLink(lane.route.link())
                  .setStalledS(lane.stalledS(nowS))
                  .build())
          .toList();
    } finally {
      lock.unlock();
    }
  }

  /** Says how many more modelled bytes the hypervisor has, at least. It is only a hint. */
  public void expect(long remainingBytes) {
    change(() -> expectedBytes = readBytes + remainingBytes / settings.scale());
  }

  /** Says whether to compress what it reads from now on. At first it does not. */
  public void compress(boolean on) {
    change(() -> compressing = on);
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
        travellingBytes +=
            lane.isSending(channels.getFirst(), nowS) ? lane.travellingPayloadBytes() : 0;
        stalledBytes += pacer.forgoneForAnswersBytes();
        open.add(
            new LaneStatus(
                link,
                pacer.heldBytes(),
                pacer.spentBytes() + closedLanesBytes.getOrDefault(link, 0.0),
                lane.stalledS(nowS),
                pacer.roundTrip().isFresh(nowS) ? pacer.roundTrip().seconds() : 0));
      }
      long undeliveredMemoryBytes = total(channel -> channel.outbox.undeliveredMemoryBytes());
      double packed =
          (total(channel -> channel.outbox.undeliveredBytes()) + 1.0)
              / (undeliveredMemoryBytes + 1);
      long bufferedBytes =
          total(channel -> channel.intake.heldBytes())
              + Math.max(0, undeliveredMemoryBytes - (long) (travellingBytes / packed));
      return new StreamStatus(
          nowS - heardAtS,
          bufferedBytes,
          total(channel -> channel.outbox.deliveredBytes()),
          leasedBytes,
          carriedBytes,
          stalledBytes,
          channels.stream().anyMatch(channel -> channel.outbox.isBackedUp()),
          channels.stream().anyMatch(channel -> channel.intake.isShortOfCores(nowS)),
          channels.stream()
              .map(channel -> channel.intake.compressed())
              .reduce(EffortChooser.Totals::plus)
              .orElseThrow(),
          open);
    } finally {
      lock.unlock();
    }
  }

  /** Adds up real bytes over its channels, and returns modelled ones. */
  private long total(ToLongFunction<OutgoingChannel> bytes) {
    return channels.stream().mapToLong(bytes).sum() * settings.scale();
  }

  /** Resets every lane and closes the hypervisor's channels. */
  @Override
  public void close() {
    closed = true;
    lease(Map.of());
    change(() -> channels.forEach(channel -> channel.outbox.close()));
    hypervisor.forEach(SecureSocket::closeQuietly);
  }

  void confirmed() {
    confirmed = true;
    listener.confirmed();
  }

  Collection<Lane> lanes() {
    return lanes.values();
  }

  List<OutgoingChannel> channels() {
    return channels;
  }

  int sideCount() {
    return channels.size() - 1;
  }

  boolean isCompressing() {
    return compressing;
  }

  /** Whether more is known to come, and no stopped guest or note waits for any one frame. */
  boolean bulk(OutgoingChannel channel) {
    return expectedBytes > 0 && !hurried && !channel.ended() && !listener.awaitsNote();
  }

  /** One of the hypervisor's channels has given so many real bytes. */
  void gave(int bytes) {
    readBytes += bytes;
  }

  long readBytes() {
    return readBytes;
  }

  /** What the hypervisor is known to have left, while no stopped guest waits for it. */
  long restBytes() {
    return hurried ? 0 : Math.max(0, expectedBytes - readBytes);
  }

  void answered(double sentAtS) {
    heardAtS = Math.max(heardAtS, sentAtS);
  }

  /** Has a channel add its end, under the lock, and tells the listener if it was the last. */
  void endChannel(Runnable addEnd) {
    var last = new AtomicBoolean();
    change(() -> {
      addEnd.run();
      wakeLanes();
      last.set(channels.stream().allMatch(OutgoingChannel::ended));
    });
    if (last.get()) {
      listener.ended();
    }
  }

  /** The lanes have taken the last byte of a channel. */
  void channelSent() {
    if (channels.stream().allMatch(OutgoingChannel::hasSentAll)) {
      listener.sentAll();
    }
  }

  /** Something has changed how far ahead it should read. */
  void planReading() {
    for (OutgoingChannel channel : channels) {
      channel.sizeReads();
      channel.intake.wantMore();
    }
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

  void fail(IOException cause) {
    if (!closed) {
      listener.failed(cause);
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
