package waves.agent.qemu;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.StandardProtocolFamily;
import java.net.UnixDomainSocketAddress;
import java.nio.ByteBuffer;
import java.nio.channels.ServerSocketChannel;
import java.nio.channels.SocketChannel;
import java.nio.file.Path;
import java.util.List;
import java.util.Random;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import waves.agent.reference.QemuPages;

@Timeout(60)
class SourceSocketTest {
  @TempDir Path folder;

  @Test
  void givesEveryByteInOrderAndTheLastOnlyOnceReleased() throws IOException {
    var random = new Random(1);
    for (int round = 0; round < 200; round++) {
      byte[] sent = new byte[2 + random.nextInt(2000)];
      random.nextBytes(sent);
      Path path = folder.resolve("stream");
      try (var qemu = SocketChannel.open(StandardProtocolFamily.UNIX)) {
        SourceSocket socket =
            SourceSocket.accept(
                "QEMU", path, _ -> qemu.connect(UnixDomainSocketAddress.of(path)), false);
        qemu.write(ByteBuffer.wrap(sent));
        qemu.shutdownOutput();
        var got = ByteBuffer.allocate(sent.length + 10);
        int releaseAt = round % 2 == 0 ? sent.length : random.nextInt(sent.length);
        while (got.position() < releaseAt && readSome(socket, got, random)) {
          assertThat(got.position()).isLessThan(sent.length);
        }
        socket.release();
        while (readSome(socket, got, random)) {
          assertThat(got.position()).isLessThanOrEqualTo(sent.length);
        }
        assertThat(got.flip()).isEqualTo(ByteBuffer.wrap(sent));
        socket.close();
      }
    }
  }

  @Test
  @Timeout(20)
  void theMarkOfASyncIsNotKeptShortThoughWhatFollowsIs() throws IOException {
    Path path = folder.resolve("stream");
    try (var server =
            ServerSocketChannel.open(StandardProtocolFamily.UNIX)
                .bind(UnixDomainSocketAddress.of(path));
        var qemu = SocketChannel.open(server.getLocalAddress());
        var main = server.accept();
        var side = SocketChannel.open(StandardProtocolFamily.UNIX)) {
      var socket = new SourceSocket(List.of(main, side));
      var got = ByteBuffer.allocate(100);
      qemu.write(ByteBuffer.allocate(20).putLong(12, QemuPages.MULTIFD_FLUSH));
      while (got.position() < 20) {
        socket.read(got);
      }
      qemu.write(ByteBuffer.allocate(5));
      qemu.shutdownOutput();
      while (socket.read(got) >= 0) {
        assertThat(got.position()).isLessThan(25);
      }
      assertThat(got.position()).isEqualTo(24);
      socket.close();
    }
  }

  @Test
  void aQemuThatHangsUpAtOnceOnItsReleaseHasSentAllAndIsKnownToBeReleased() throws Exception {
    Path path = folder.resolve("stream");
    try (ExecutorService threads = Executors.newFixedThreadPool(2)) {
      for (int round = 0; round < 3000; round++) {
        try (var qemu = SocketChannel.open(StandardProtocolFamily.UNIX)) {
          SourceSocket socket =
              SourceSocket.accept(
                  "QEMU", path, _ -> qemu.connect(UnixDomainSocketAddress.of(path)), false);
          qemu.write(ByteBuffer.allocate(2));
          var _ =
              threads.submit(() -> {
                qemu.read(ByteBuffer.allocate(8));
                return qemu.shutdownOutput();
              });
          Future<String> end =
              threads.submit(() -> {
                var got = ByteBuffer.allocate(8);
                while (socket.read(got) >= 0) {}
                return socket.isReleased() + " " + got.position();
              });
          socket.release();
          assertThat(end.get()).isEqualTo("true 2");
          socket.close();
        }
      }
    }
  }

  private static boolean readSome(SourceSocket socket, ByteBuffer into, Random random)
      throws IOException {
    return socket.read(into.limit(into.position() + 1 + random.nextInt(9))) > 0;
  }
}
