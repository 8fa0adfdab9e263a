package waves.agent.sflow;

import java.io.Closeable;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.ProtocolException;
import java.net.StandardSocketOptions;
import java.nio.ByteBuffer;
import java.nio.channels.ClosedChannelException;
import java.nio.channels.ClosedSelectorException;
import java.nio.channels.DatagramChannel;
import java.nio.channels.SelectionKey;
import java.nio.channels.Selector;
import java.util.ArrayList;
import java.util.List;
import java.util.function.DoubleSupplier;
import java.util.function.Predicate;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import waves.control.flows.FlowSamples;
import waves.net.Address;
import waves.net.SecureSocket;

/**
 * Listens for sFlow on a thread of its own. What comes waits here to be taken, up to a bound, so no
 * flood of datagrams can hold up the agent's decisions.
 */
public final class SflowCollector implements Closeable {
  /** The port is sFlow's own. */
  public static final Address USUAL = new Address("127.0.0.1", 6343);

  private static final Logger LOG = LoggerFactory.getLogger(SflowCollector.class);
  private static final int MOST_DATAGRAM_BYTES = 65_535;
  private static final int MOST_WAITING = 4096;
  private static final int SOCKET_BYTES = 1 << 20;

  /** Waking costs far more than reading, so datagrams are left to gather in the socket. */
  private static final double LONGEST_NAP_S = 0.25;

  /** A nap lasts for about so many datagrams, a quarter of what Linux lets a socket hold. */
  private static final int A_NAPS_WORTH = 40;

  /** Samples gather for this long, so that they seldom wake the agent's decisions. */
  private static final double BATCH_S = 0.9;

  /** A switch that is silent for longer was not sampling. One that is sends counters, at least. */
  private static final double SILENT_S = 65;

  /** All that the switch sampled in a span of time, and the datagrams that were dropped as bad. */
  public record Batch(List<FlowSamples> samples, double spanS, long badDatagrams) {}

  private final DatagramChannel channel = DatagramChannel.open();
  private final Selector selector = Selector.open();
  private final DoubleSupplier clockS;
  private final Predicate<InetSocketAddress> isSwitch;
  private List<FlowSamples> waiting = new ArrayList<>();
  private double spanS;
  private long badDatagrams;
  private double heardAtS = Double.NEGATIVE_INFINITY;
  private double announceAtS = Double.NEGATIVE_INFINITY;
  private Runnable listener = () -> {};
  private boolean announced;
  private boolean warned;

  public SflowCollector(Address address, DoubleSupplier clockS) throws IOException {
    this(address, clockS, Senders.to(address.resolve()));
  }

  SflowCollector(Address address, DoubleSupplier clockS, Predicate<InetSocketAddress> isSwitch)
      throws IOException {
    this.isSwitch = isSwitch;
    this.clockS = clockS;
    try {
      channel.setOption(StandardSocketOptions.SO_RCVBUF, SOCKET_BYTES).bind(address.resolve());
      channel.configureBlocking(false).register(selector, SelectionKey.OP_READ);
    } catch (IOException e) {
      close();
      throw e;
    }
    Thread.ofPlatform().daemon().name("sflow").start(this::listen);
  }

  public int port() {
    return channel.socket().getLocalPort();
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
    ByteBuffer buffer = ByteBuffer.allocate(MOST_DATAGRAM_BYTES);
    long sinceNanos = System.nanoTime();
    try {
      while (true) {
        selector.select(_ -> {});
        int lately = 0;
        for (; channel.receive(buffer.clear()) instanceof InetSocketAddress sender; lately++) {
          try {
            if (!isSwitch.test(sender)) {
              throw new ProtocolException(
                  sender + " is no socket of root, the switch or the agent's user");
            }
            keep(Datagram.read(buffer.flip()));
          } catch (ProtocolException e) {
            drop(e);
          }
        }
        double sinceS = (System.nanoTime() - sinceNanos) / 1e9;
        sinceNanos = System.nanoTime();
        Thread.sleep((long) (1000 * Math.min(LONGEST_NAP_S, sinceS * A_NAPS_WORTH / (lately + 1))));
      }
    } catch (ClosedChannelException | ClosedSelectorException e) {
      LOG.debug("no longer listening", e);
    } catch (IOException | InterruptedException e) {
      LOG.warn("takes no more flow samples cause=\"{}\"", e.toString());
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
    SecureSocket.closeQuietly(selector);
    SecureSocket.closeQuietly(channel);
  }
}
