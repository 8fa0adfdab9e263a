package waves.agent.bare;

import com.google.common.util.concurrent.Uninterruptibles;
import java.io.Closeable;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import waves.agent.qemu.Claim;
import waves.agent.qemu.Holder;
import waves.agent.qemu.OutgoingMigration;
import waves.net.SecureSocket;

/**
 * A file that names the agent which reads a QEMU's stream, and that it keeps open meanwhile. QEMU
 * makes a final copy under its global lock, so a frozen reader keeps it from answering any monitor.
 */
record Sender(Path file, Claim claim) {
  private static final Duration POLL = Duration.ofMillis(250);

  /** Begins a stream. */
  interface Start {
    OutgoingMigration run() throws IOException;
  }

  /** An agent that is awake closes the stream by itself once another has attached. */
  OutgoingMigration hold(Start start) throws IOException {
    Closeable open = FileChannel.open(Files.writeString(file, Holder.self()));
    try {
      OutgoingMigration copy = start.run();
      Thread.startVirtualThread(() -> {
        while (!copy.isOver()) {
          if (!claim.holds()) {
            copy.close();
          }
          Uninterruptibles.sleepUninterruptibly(POLL);
        }
        SecureSocket.closeQuietly(open);
      });
      return copy;
    } catch (IOException e) {
      open.close();
      throw e;
    }
  }

  /** The claim is checked after the reading, so that no agent can kill a later one. */
  void evictEarlier() throws IOException {
    if (Files.exists(file)) {
      String pid = Files.readString(file);
      claim.require();
      Holder.kill(pid, file);
    }
  }
}
