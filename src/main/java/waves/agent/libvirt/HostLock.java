package waves.agent.libvirt;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.Closeable;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.channels.OverlappingFileLockException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import waves.agent.qemu.Holder;
import waves.agent.qemu.Polling;
import waves.net.SecureSocket;

/**
 * Held for as long as an attachment has any connection to libvirt. libvirt cannot be asked to throw
 * a client off, so an earlier agent that does not let go, as when it is frozen, is killed.
 */
final class HostLock implements Closeable {
  private static final Duration GRACE = Duration.ofSeconds(2);
  private static final Duration EXIT_LIMIT = Duration.ofSeconds(30);

  private final Path file;
  private final FileChannel channel;

  HostLock(Path folder) throws IOException {
    file = folder.toRealPath().resolve("lock");
    Path holder = folder.resolve("lock-holder");
    channel = FileChannel.open(file, CREATE, WRITE);
    try {
      if (!Polling.holdsWithin(GRACE, this::take)) {
        Holder.kill(Files.readString(holder), file);
        Polling.await(EXIT_LIMIT, "the earlier agent", "let go of " + file, this::take);
      }
      Files.writeString(holder, Holder.self());
    } catch (IOException e) {
      close();
      throw e;
    }
  }

  private boolean take() throws IOException {
    try {
      return channel.tryLock() != null;
    } catch (OverlappingFileLockException heldInThisProcess) {
      return false;
    }
  }

  @Override
  public void close() {
    SecureSocket.closeQuietly(channel);
  }
}
