package waves.agent.sflow;

import java.io.Closeable;
import java.io.IOException;
import java.net.DatagramPacket;
import java.net.DatagramSocket;
import java.net.ProtocolException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.function.DoubleSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import waves.control.flows.FlowSamples;
import waves.net.Address;

/**
 * Listens for sFlow on a thread of its own. What comes waits here to be taken, up to a bound, so no
 * flood of datagrams can hold up the agent's decisions.
 */
public final class Collector implements Closeable {
  /** The port is sFlow's own. */
  public static final Address USUAL = new Address("127.0.0.1", 6343);

  private static final Logger LOG = LoggerFactory.getLogger(Collector.class);
  private static final int MOST_DATAGRAM_BYTES = 65_535;
  private static final int MOST_WAITING = 4096;
  private static final int SOCKET_BYTES = 1 << 20;

  /** Samples gather for this long, so that they seldom wake the agent's decisions. */
  private static final double BATCH_S = 0.5;

  /** A switch that is silent for longer was not sampling. One that is sends counters, at least. */
  private static final double SILENT_S = 65;

  /** All that the switch sampled in a span of time, and the datagrams that were dropped as bad. */
  public record Batch(List<FlowSamples> samples, double spanS, long badDatagrams) {}

  private final DatagramSocket socket;
  private final DoubleSupplier clockS;
  private List<FlowSamples> waiting = new ArrayList<>();
  private double spanS;
  private long badDatagrams;
  private double heardAtS = Double.NEGATIVE_INFINITY;
  private double announceAtS = Double.NEGATIVE_INFINITY;
  private Runnable listener = () -> {};
  private boolean announced;
  private boolean warned;

  public Collector(Address address, DoubleSupplier clockS) throws IOException {
    this.clockS = clockS;
    socket = new DatagramSocket(address.resolve());
    socket.setReceiveBufferSize(SOCKET_BYTES);
    Thread.ofPlatform().daemon().name("sflow").start(this::listen);
  }

  public int port() {
    return socket.getLocalPort();
  }

  /** The listener is told when there is something to {@link #take}, once until that is done. */
  public synchronized void announceTo(Runnable next) {
    listener = next;
    announced = false;
  }

  public synchronized Batch take() {
    var batch = new Batch(waiting, spanS, badDatagrams);
    waiting = new ArrayList<>();
    spanS = 0;
    badDatagrams = 0;
    announced = false;
    return batch;
  }

  private void listen() {
    byte[] bytes = new byte[MOST_DATAGRAM_BYTES];
    while (!socket.isClosed()) {
      var packet = new DatagramPacket(bytes, bytes.length);
      try {
        socket.receive(packet);
        keep(Datagram.read(ByteBuffer.wrap(bytes, 0, packet.getLength())));
      } catch (ProtocolException e) {
        drop(e);
      } catch (IOException e) {
        LOG.debug("no datagram", e);
      }
    }
  }

  /** Samples are left out together with the time that they cover, so rates stay true. */
  private synchronized void keep(List<FlowSamples> samples) {
    double nowS = clockS.getAsDouble();
    if (nowS - heardAtS <= SILENT_S && waiting.size() < MOST_WAITING) {
      waiting.addAll(samples);
      spanS += nowS - heardAtS;
    }
    heardAtS = nowS;
    if (nowS >= announceAtS || waiting.size() >= MOST_WAITING / 2) {
      announceAtS = nowS + BATCH_S;
      announce();
    }
  }

  private synchronized void drop(ProtocolException fault) {
    if (!warned) {
      warned = true;
      LOG.warn(
          "dropped a bad sFlow datagram, and will only count others cause=\"{}\"",
          fault.getMessage());
    }
    badDatagrams++;
    announce();
  }

  private void announce() {
    if (!announced) {
      announced = true;
      listener.run();
    }
  }

  @Override
  public void close() {
    socket.close();
  }
}
