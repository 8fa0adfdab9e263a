package waves.agent.libvirt;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.DataInputStream;
import java.io.IOException;
import java.net.StandardProtocolFamily;
import java.net.UnixDomainSocketAddress;
import java.nio.channels.Channels;
import java.nio.channels.ServerSocketChannel;
import java.nio.channels.SocketChannel;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import waves.agent.qemu.Watchdog;

/** Plays libvirt's daemon, for an upload from a process of its own. */
@Timeout(120)
final class VolumeUploadTest {
  /** Sends one piece, and then waits for the end of its input. */
  static final class Uploader {
    private Uploader() {}

    public static void main(String[] args) throws IOException {
      try (var upload = new VolumeUpload(Path.of(args[0]), new byte[0], 8)) {
        upload.send(new byte[4]);
        var _ = System.in.read();
      }
    }
  }

  /** A real daemon deadlocks if the connection ends before it has written that piece. */
  @Test
  void theConnectionOutlivesAnAgentThatIsKilledInMidUpload(@TempDir Path folder)
      throws IOException {
    Path socket = folder.resolve("sock");
    try (var server = ServerSocketChannel.open(StandardProtocolFamily.UNIX)) {
      server.bind(UnixDomainSocketAddress.of(socket));
      Process agent =
          new ProcessBuilder(Watchdog.java(Uploader.class, List.of(socket.toString())))
              .redirectError(ProcessBuilder.Redirect.INHERIT)
              .start();
      try (SocketChannel line = server.accept()) {
        var in = new DataInputStream(Channels.newInputStream(line));
        answerUntilData(in, line);
        long killedAtNanos = System.nanoTime();
        agent.destroyForcibly();
        assertThat(in.read()).as("the end of the connection").isEqualTo(-1);
        assertThat(Duration.ofNanos(System.nanoTime() - killedAtNanos))
            .isGreaterThan(Duration.ofMillis(1500));
      } finally {
        agent.destroyForcibly();
      }
    }
  }

  private static void answerUntilData(DataInputStream in, SocketChannel line) throws IOException {
    for (Packet call = Packet.read(in); call.type() == Packet.CALL; call = Packet.read(in)) {
      new Packet(
              call.program(), call.procedure(), Packet.REPLY, call.serial(), Packet.OK, new byte[4])
          .write(line);
    }
  }
}
