package waves.agent.qemu;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.StandardProtocolFamily;
import java.nio.channels.ServerSocketChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;

/**
 * Opens the sockets on which the agent listens for a QEMU. Under SELinux, a QEMU that libvirt has
 * confined may not connect to a socket that has the agent's own label, and a socket takes its label
 * when it is created. This has not been run under SELinux. See journal/kvm.md.
 *
 * @param selinux a file that exists only where SELinux is on
 * @param nextLabel takes the label for the sockets that the writing thread goes on to create
 */
record SocketLabel(Path selinux, Path nextLabel) {
  static final SocketLabel OWN =
      new SocketLabel(
          Path.of("/sys/fs/selinux/enforce"), Path.of("/proc/thread-self/attr/sockcreate"));

  /** The policies of Fedora and RHEL let every confined QEMU connect to a socket of this type. */
  private static final String FOR_QEMU = "system_u:system_r:svirt_socket_t:s0";

  /** Returns a Unix socket that is not yet bound. */
  ServerSocketChannel openListener() throws IOException {
    if (Files.exists(selinux)) {
      try {
        // The setting stays with a thread of the kernel, so it gets one that ends with it.
        return CompletableFuture.supplyAsync(this::openLabelled, Thread.ofPlatform()::start).join();
      } catch (CompletionException refused) {
        // This policy has no such type, or keeps it from the agent. It may admit a plain socket.
      }
    }
    return ServerSocketChannel.open(StandardProtocolFamily.UNIX);
  }

  private ServerSocketChannel openLabelled() {
    try {
      Files.writeString(nextLabel, FOR_QEMU, StandardOpenOption.WRITE);
      return ServerSocketChannel.open(StandardProtocolFamily.UNIX);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
