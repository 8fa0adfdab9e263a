package waves.agent.qemu;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.net.StandardProtocolFamily;
import java.net.UnixDomainSocketAddress;
import java.nio.ByteBuffer;
import java.nio.channels.Channels;
import java.nio.channels.ClosedChannelException;
import java.nio.channels.ServerSocketChannel;
import java.nio.channels.SocketChannel;
import java.nio.file.Path;
import java.util.Random;
import java.util.concurrent.Callable;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DestinationSocketTest {
  private final ByteBuffer memory = ByteBuffer.allocate(8 << 20);
  private DestinationSocket socket;
  private SocketChannel qemu;

  @BeforeEach
  void connect(@TempDir Path folder) throws IOException {
    new Random(1).nextBytes(memory.array());
    try (var server = ServerSocketChannel.open(StandardProtocolFamily.UNIX)) {
      server.bind(UnixDomainSocketAddress.of(folder.resolve("s")));
      socket = new DestinationSocket();
      socket.connect(folder.resolve("s"));
      qemu = server.accept();
    }
  }

  @AfterEach
  void close() throws IOException {
    socket.close();
    qemu.close();
  }

  @Test
  void whatDoesNotFitAtOnceIsLeftToAWriteThatWaits() throws Exception {
    assertThat(socket.writeNow(memory)).isStrictlyBetween(0, memory.capacity());
    assertThat(socket.writeNow(memory)).isZero();

    Future<byte[]> loaded = begin(Channels.newInputStream(qemu)::readAllBytes);
    socket.write(memory);
    socket.close();
    assertThat(loaded.get()).isEqualTo(memory.array());
  }

  @Test
  void closingEndsAWriteAndARead() throws IOException {
    Future<Integer> read = begin(() -> socket.read(ByteBuffer.allocate(1)));
    Future<Integer> write = begin(() -> socket.write(memory));
    qemu.read(ByteBuffer.allocate(1));

    socket.close();
    assertThatThrownBy(read::get).hasCauseInstanceOf(ClosedChannelException.class);
    assertThatThrownBy(write::get).hasCauseInstanceOf(ClosedChannelException.class);
  }

  @Test
  void aQemuThatHasHungUpFailsTheWriteThatMayWait() throws IOException {
    qemu.close();
    assertThat(socket.writeNow(memory)).isZero();
    assertThatThrownBy(() -> socket.write(memory)).isInstanceOf(IOException.class);
  }

  private static <T> Future<T> begin(Callable<T> work) {
    var task = new FutureTask<>(work);
    Thread.startVirtualThread(task);
    return task;
  }
}
