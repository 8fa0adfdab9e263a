package waves.agent.qemu;

import static java.net.StandardSocketOptions.SO_SNDBUF;

import com.google.common.util.concurrent.Uninterruptibles;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.UnixDomainSocketAddress;
import java.nio.ByteBuffer;
import java.nio.channels.SocketChannel;
import java.nio.file.Path;
import java.time.Duration;
import waves.net.SecureSocket;

/**
 * Passes a stream from QEMU to the agent, in the one process that holds QEMU's socket. While the
 * {@link SyncTimer} runs, that socket must not block for long, nor break while QEMU is frozen.
 *
 * <p>So if the agent stalls or hangs up, the stream is drained until QEMU has been seen to send. If
 * this process stalls, the kernel kills it, which ends the migration before the timer is due.
 */
final class Relay {
  /** With the time between two looks for dirty pages, it must stay under the timer's period. */
  private static final Duration LONGEST_BLOCK = Duration.ofSeconds(4);

  /** QEMU can look for dirty pages once it has sent this much more. */
  private static final int STRETCH_BYTES = 256 << 10;

  private static final Duration SLICE = Duration.ofMillis(50);

  /** A tick that came due while QEMU was frozen is over once it has sent in this many slices. */
  private static final int DRAIN_SLICES = 20;

  private final SocketChannel qemu;
  private final SocketChannel agent;
  private final DeadMansSwitch deadMan;
  private final Thread keeper;

  /** The guest is stopped, and the timer with it, so the agent may take as long as it likes. */
  private volatile boolean released;

  private volatile boolean givenUp;

  /** How long the agent has kept the current stretch waiting, before the write under way. */
  private long waitedNanos;

  private long writeBeganNanos;
  private boolean writing;
  private int passedBytes;

  private boolean passesScraps;

  private Relay(SocketChannel qemu, SocketChannel agent, DeadMansSwitch deadMan) {
    this.qemu = qemu;
    this.agent = agent;
    this.deadMan = deadMan;
    keeper = Thread.ofPlatform().unstarted(this::keepTime);
  }

  /** Waits for QEMU at one path, and then dials the agent at the other. */
  static Relay start(Path from, Path to, Runnable onListening) throws IOException {
    var deadMan = new DeadMansSwitch();
    deadMan.killIn(Duration.ZERO); // The first call is slow.
    SocketChannel qemu =
        SourceSocket.awaitCallers(
                "QEMU",
                from,
                1,
                onListening::run,
                // QEMU's timer runs from its connection, which may come at any moment.
                () -> deadMan.killIn(LONGEST_BLOCK))
            .getFirst();
    var relay = new Relay(qemu, SocketChannel.open(UnixDomainSocketAddress.of(to)), deadMan);
    relay.keeper.start();
    Thread.ofPlatform().daemon().start(relay::forward);
    Thread.ofPlatform().daemon().start(relay::passBack);
    return relay;
  }

  /** Whether QEMU still sends what nobody will get. */
  boolean isDraining() {
    return givenUp && qemu.isOpen();
  }

  /** Hangs up on the agent, unless the final copy has begun. */
  void giveUp() {
    if (!released) {
      givenUp = true;
      SecureSocket.closeQuietly(agent);
    }
  }

  /** Returns once QEMU's socket is closed, and the agent has all that it will get. */
  void awaitEnd() {
    Uninterruptibles.joinUninterruptibly(keeper);
  }

  private void forward() {
    ByteBuffer buffer = ByteBuffer.allocateDirect(STRETCH_BYTES);
    long sliceEndNanos = System.nanoTime();
    try (agent;
        qemu) {
      for (int slices = 0; slices < DRAIN_SLICES && qemu.read(room(buffer)) >= 0; ) {
        if (!givenUp) {
          pass(buffer.flip());
        } else if (System.nanoTime() - sliceEndNanos > 0) {
          sliceEndNanos = System.nanoTime() + SLICE.toNanos();
          slices++;
        }
      }
    } catch (IOException hungUp) {
      // The agent finds the stream short.
    }
  }

  private ByteBuffer room(ByteBuffer buffer) {
    return buffer.clear().limit(passesScraps && !givenUp ? Scraps.MOST_BYTES : STRETCH_BYTES);
  }

  /** A socket full of scraps would take a small lease many seconds to free, so it is made small. */
  private void pass(ByteBuffer bytes) {
    beginWrite();
    try {
      if (passesScraps != Scraps.end(bytes)) {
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

  /** The agent says nothing but the end of the return path. */
  private void passBack() {
    ByteBuffer buffer = ByteBuffer.allocateDirect(64);
    try {
      while (agent.read(buffer.clear()) >= 0) {
        released = true;
        qemu.write(buffer.flip());
      }
    } catch (IOException hungUp) {
      // As at its end.
    }
    loseAgent();
  }

  private void loseAgent() {
    if (released) {
      SecureSocket.closeQuietly(qemu);
    }
    giveUp();
  }

  private void keepTime() {
    try {
      while (qemu.isOpen() || agent.isOpen()) {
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

  private synchronized void beginWrite() {
    writing = true;
    writeBeganNanos = System.nanoTime();
  }

  private synchronized void endWrite(int bytes) {
    writing = false;
    waitedNanos += System.nanoTime() - writeBeganNanos;
    passedBytes += bytes;
    if (passedBytes >= STRETCH_BYTES || passesScraps) {
      passedBytes = 0;
      waitedNanos = 0;
    }
  }

  private synchronized Duration blocked() {
    return released || givenUp
        ? Duration.ZERO
        : Duration.ofNanos(waitedNanos + (writing ? System.nanoTime() - writeBeganNanos : 0));
  }
}
