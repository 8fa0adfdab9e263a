package waves.agent.qemu;

import static java.net.StandardSocketOptions.SO_SNDBUF;

import com.google.common.util.concurrent.Uninterruptibles;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.ProtocolException;
import java.net.UnixDomainSocketAddress;
import java.nio.ByteBuffer;
import java.nio.channels.SocketChannel;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import waves.net.SecureSocket;

/**
 * Passes a stream from QEMU to the agent, in the one process that holds QEMU's sockets. While the
 * {@link SyncTimer} runs, none of them may block for long, or break while QEMU is frozen.
 *
 * <p>So if the agent stalls or hangs up, the stream is drained until QEMU has been seen to send. If
 * this process stalls, the kernel kills it, which ends the migration before the timer is due.
 */
final class QemuRelay {
  /** With the time between two looks for dirty pages, it must stay under the timer's period. */
  private static final Duration LONGEST_BLOCK = Duration.ofSeconds(4);

  /** QEMU can look for dirty pages once it has sent this much more. */
  private static final int STRETCH_BYTES = 256 << 10;

  /** A multifd channel may first have to finish one packet of 512 KiB and send another. */
  private static final int MULTIFD_STRETCH_BYTES = 1 << 20;

  private static final Duration SLICE = Duration.ofMillis(50);

  /** A tick that came due while QEMU was frozen is over once it has sent in this many slices. */
  private static final int DRAIN_SLICES = 20;

  /** The main channel, and then any multifd channels. */
  private final List<Channel> channels = new ArrayList<>();

  private final DeadMansSwitch deadMan;
  private final Thread keeper;

  /** The guest is stopped, and the timer with it, so the agent may take as long as it likes. */
  private volatile boolean released;

  private volatile boolean givenUp;

  private QemuRelay(List<SocketChannel> qemu, Path to, DeadMansSwitch deadMan) throws IOException {
    for (SocketChannel socket : qemu) {
      SocketChannel agent = SocketChannel.open(UnixDomainSocketAddress.of(to));
      channels.add(new Channel(socket, agent, channels.isEmpty() ? null : new MultifdPackets()));
    }
    this.deadMan = deadMan;
    keeper = Thread.ofPlatform().unstarted(this::keepTime);
  }

  /** Waits for QEMU at one path, and then dials the agent at the other, once for each channel. */
  static QemuRelay start(Path from, Path to, int multifdChannels, Runnable onListening)
      throws IOException {
    var deadMan = new DeadMansSwitch();
    deadMan.killIn(Duration.ZERO); // The first call is slow.
    List<SocketChannel> qemu =
        SourceSocket.awaitCallers(
            "QEMU",
            from,
            1 + multifdChannels,
            onListening::run,
            // QEMU's timer runs from its connection, which may come at any moment.
            () -> deadMan.killIn(LONGEST_BLOCK));
    var relay = new QemuRelay(qemu, to, deadMan);
    relay.keeper.start();
    relay.channels.forEach(channel -> Thread.ofPlatform().daemon().start(channel::forward));
    Thread.ofPlatform().daemon().start(relay::passBack);
    return relay;
  }

  /** Whether QEMU still sends what nobody will get. */
  boolean isDraining() {
    return givenUp && channels.getFirst().qemu.isOpen();
  }

  /** Hangs up on the agent, unless the final copy has begun. */
  void giveUp() {
    if (!released) {
      givenUp = true;
      channels.forEach(channel -> SecureSocket.closeQuietly(channel.agent));
    }
  }

  /** Returns once QEMU's sockets are closed, and the agent has all that it will get. */
  void awaitEnd() {
    Uninterruptibles.joinUninterruptibly(keeper);
  }

  /** The agent says nothing but the end of the return path. */
  private void passBack() {
    Channel main = channels.getFirst();
    ByteBuffer buffer = ByteBuffer.allocateDirect(64);
    try {
      while (main.agent.read(buffer.clear()) >= 0) {
        released = true;
        main.qemu.write(buffer.flip());
      }
    } catch (IOException hungUp) {
      // As at its end.
    }
    // If it was QEMU that ended the main channel, the others may still hold pages for the agent.
    if (!main.finished) {
      loseAgent();
    }
  }

  private void loseAgent() {
    if (released) {
      breakStream();
    }
    giveUp();
  }

  private void breakStream() {
    channels.forEach(channel -> SecureSocket.closeQuietly(channel.qemu));
  }

  private void keepTime() {
    try {
      while (channels.stream().anyMatch(Channel::isOpen)) {
        Duration blocked = blocked();
        if (blocked.compareTo(Watchdog.LONGEST_STALL) > 0) {
          giveUp();
        } else {
          deadMan.killIn(LONGEST_BLOCK.minus(blocked));
        }
        Polling.sleep(SLICE);
      }
      deadMan.killIn(Duration.ZERO);
    } catch (IOException e) {
      throw new UncheckedIOException(e); // The switch is still set.
    }
  }

  private Duration blocked() {
    return released || givenUp
        ? Duration.ZERO
        : Duration.ofNanos(channels.stream().mapToLong(Channel::blockedNanos).max().orElse(0));
  }

  private final class Channel {
    final SocketChannel qemu;
    final SocketChannel agent;

    /** QEMU has ended it after the release, and all of it has been passed on. */
    volatile boolean finished;

    /** Null on the main channel. */
    private final @Nullable MultifdPackets packets;

    /** How long the agent has kept the current stretch waiting, before the write under way. */
    private long waitedNanos;

    private long writeBeganNanos;
    private boolean writing;
    private int passedBytes;
    private boolean passesScraps;

    Channel(SocketChannel qemu, SocketChannel agent, @Nullable MultifdPackets packets) {
      this.qemu = qemu;
      this.agent = agent;
      this.packets = packets;
    }

    boolean isOpen() {
      return qemu.isOpen() || agent.isOpen();
    }

    /** Only the main channel times a drain, and the others are drained for as long as it is. */
    void forward() {
      ByteBuffer buffer = ByteBuffer.allocateDirect(STRETCH_BYTES);
      long sliceEndNanos = System.nanoTime();
      try (agent;
          qemu) {
        for (int slices = 0; slices < DRAIN_SLICES && qemu.read(room(buffer)) >= 0; ) {
          if (!givenUp) {
            pass(buffer.flip());
          } else if (packets == null && System.nanoTime() - sliceEndNanos > 0) {
            sliceEndNanos = System.nanoTime() + SLICE.toNanos();
            slices++;
          }
        }
        finished = released;
      } catch (IOException hungUp) {
        // The agent finds the stream short.
      }
      if (packets == null && !finished) {
        breakStream();
      }
    }

    private ByteBuffer room(ByteBuffer buffer) {
      return buffer.clear().limit(passesScraps && !givenUp ? Scraps.MOST_BYTES : STRETCH_BYTES);
    }

    /**
     * A socket full of scraps would take a small lease many seconds to free, so it is made small.
     */
    private void pass(ByteBuffer bytes) {
      beginWrite();
      try {
        if (passesScraps != areScraps(bytes)) {
          passesScraps = !passesScraps;
          agent.setOption(SO_SNDBUF, passesScraps ? Scraps.MOST_BYTES / 4 : STRETCH_BYTES / 2);
        }
        while (bytes.hasRemaining()) {
          agent.write(bytes);
        }
      } catch (IOException e) {
        loseAgent();
      }
      endWrite(bytes.position());
    }

    /** On a multifd channel they are the syncs that end QEMU's empty passes. */
    private boolean areScraps(ByteBuffer bytes) throws ProtocolException {
      return packets == null ? Scraps.end(bytes) : packets.countSyncs(bytes) > 0;
    }

    private synchronized void beginWrite() {
      writing = true;
      writeBeganNanos = System.nanoTime();
    }

    private synchronized void endWrite(int bytes) {
      writing = false;
      waitedNanos += System.nanoTime() - writeBeganNanos;
      passedBytes += bytes;
      if (passesScraps
          || passedBytes >= (packets == null ? STRETCH_BYTES : MULTIFD_STRETCH_BYTES)) {
        passedBytes = 0;
        waitedNanos = 0;
      }
    }

    synchronized long blockedNanos() {
      return waitedNanos + (writing ? System.nanoTime() - writeBeganNanos : 0);
    }
  }
}
