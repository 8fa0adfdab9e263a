package waves.agent.libvirt;

import com.google.common.io.MoreFiles;
import java.io.Closeable;
import java.io.IOException;
import java.net.StandardProtocolFamily;
import java.net.UnixDomainSocketAddress;
import java.nio.channels.SocketChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import waves.agent.qemu.StreamKeeper;

/**
 * Sends libvirt the content of one volume. To close it before {@link #finish} gives the upload up.
 *
 * <p>libvirt's daemon can deadlock if a client disconnects while packets of an upload are queued.
 * So each upload has a connection of its own, which a shell keeps open for a moment if the agent
 * dies or hangs up before libvirt has answered. See journal/bugs/upload-deadlocks-libvirt.md.
 */
final class VolumeUpload implements Closeable {
  /**
   * libvirt needs milliseconds to empty its queue. A long wait would let those packets land on the
   * file of a later attempt.
   */
  private static final List<String> LINGER = List.of("sh", "-c", "exec sleep 2");

  private static final AtomicInteger UNDER_WAY = new AtomicInteger();

  private final Libvirt libvirt;
  private final RpcConnection.Upload upload;
  private final StreamKeeper keeper;

  /** {@code volume} is as a reply of the daemon at {@code socket} has given it. */
  VolumeUpload(Path socket, byte[] volume, long bytes) throws IOException {
    SocketChannel channel = SocketChannel.open(StandardProtocolFamily.UNIX);
    UNDER_WAY.incrementAndGet();
    try {
      Path address = name(channel);
      channel.connect(UnixDomainSocketAddress.of(socket));
      libvirt = Libvirt.logIn(socket, channel, Libvirt.PATIENCE);
      XdrWriter arguments = new XdrWriter().encoded(volume).hyper(0).hyper(bytes).integer(0);
      upload = libvirt.connection.upload(Procedure.VOLUME_UPLOAD, arguments, Libvirt.PATIENCE);
      keeper = new StreamKeeper(address, LINGER, Path.of("/dev/null"));
    } catch (IOException e) {
      UNDER_WAY.decrementAndGet();
      channel.close();
      throw e;
    }
  }

  /** How many uploads this process has open. */
  static int underWay() {
    return UNDER_WAY.get();
  }

  /** Gives a socket an address, by which the keeper finds it. The address outlasts its file. */
  private static Path name(SocketChannel channel) throws IOException {
    Path folder = Files.createTempDirectory("waves-upload");
    try (Closeable _ = () -> MoreFiles.deleteRecursively(folder)) {
      Path address = folder.resolve("socket");
      channel.bind(UnixDomainSocketAddress.of(address));
      return address;
    }
  }

  void send(byte[] piece) throws IOException {
    upload.send(piece);
  }

  /** Returns once libvirt has written everything. */
  void finish() throws IOException {
    libvirt.await(upload.finish());
  }

  @Override
  public void close() throws IOException {
    try (libvirt) {
      upload.close();
    } finally {
      UNDER_WAY.decrementAndGet();
      keeper.end(!upload.isAnswered());
    }
  }
}
