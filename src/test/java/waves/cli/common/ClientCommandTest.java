package waves.cli.common;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import picocli.CommandLine;
import waves.net.CertificateAuthority;
import waves.net.Identity;
import waves.scheduler.api.ApiClient;
import waves.site.BadInput;

class ClientCommandTest {
  @TempDir Path folder;

  @CommandLine.Command(name = "plan-fails")
  private static final class PlanFails extends ClientCommand {
    @Override
    public int run(ApiClient client) {
      throw new BadInput("Use the same release.");
    }
  }

  @Test
  void nothingIsBadInputOnceTheClusterHasChanged() throws IOException {
    CertificateAuthority.open(folder.resolve("keys")).issue(List.of(Identity.operator("ana")));
    Path file =
        Files.writeString(
            folder.resolve("cluster.json"),
            """
            {"credentials": "keys", "schedulers":
              [{"id": "s0", "raft": "127.0.0.1:1", "agent": "127.0.0.1:2", "api": "127.0.0.1:3"}]}
            """);
    var command = CommandLine.populateCommand(new PlanFails(), "--cluster", file.toString());
    assertThatThrownBy(command::call).isInstanceOf(BadInput.class);

    command.committed = true;

    assertThatThrownBy(command::call)
        .isInstanceOf(IOException.class)
        .hasMessageContainingAll("was committed", "same release");
  }
}
