package waves.agent.qemu;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.UnixDomainSocketAddress;
import java.nio.channels.SocketChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Plain files stand in for the kernel's. None of this ran under SELinux. */
final class SocketLabelTest {
  @TempDir Path folder;

  @Test
  void underSelinuxTheKernelIsGivenTheLabelThatQemuMayConnectTo() throws IOException {
    Path nextLabel = Files.createFile(folder.resolve("sockcreate"));
    assertListens(new SocketLabel(Files.createFile(folder.resolve("enforce")), nextLabel));
    assertThat(nextLabel).hasContent("system_u:system_r:svirt_socket_t:s0");
  }

  @Test
  void withoutSelinuxNoLabelIsSet() throws IOException {
    Path nextLabel = Files.createFile(folder.resolve("sockcreate"));
    assertListens(new SocketLabel(folder.resolve("enforce"), nextLabel));
    assertThat(nextLabel).isEmptyFile();
  }

  @Test
  void aLabelThatIsRefusedLeavesAPlainSocket() throws IOException {
    assertListens(new SocketLabel(Files.createFile(folder.resolve("enforce")), folder));
  }

  private void assertListens(SocketLabel label) throws IOException {
    var address = UnixDomainSocketAddress.of(folder.resolve("s"));
    try (var server = label.openListener().bind(address);
        var _ = SocketChannel.open(address);
        var accepted = server.accept()) {
      assertThat(accepted.isConnected()).isTrue();
    }
  }
}
